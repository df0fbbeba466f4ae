//! The bytes of the uploads that the planner knows by their sizes, and how they become a batch.

use std::collections::HashMap;
use std::sync::Arc;

use proof::{CHUNK_BYTES, PAGE_BYTES};
use protocol::{Piece, Record};
use tokio::sync::{SetOnce, oneshot};

use crate::SaveError;
use crate::batch::{BatchBuilder, BatchStatus, Ciphertext, Keys, PieceRef, PlainPiece, RecordRef};
use crate::budget::Reservation;
use crate::planner::{Slice, UploadId};

/// Where the end of a file went, once all of it is in batches.
pub(crate) type Placement = Arc<SetOnce<Result<Vec<PieceRef>, SaveError>>>;

/// An upload that is in no batch yet.
pub(super) enum QueuedUpload {
    /// A piece that is a batch by itself.
    Full(BatchBuilder),
    End(End),
    Record(UnfiledRecord),
}

/// What is left of the end of a file.
pub(super) struct End {
    pub(super) rest: PlainPiece,
    pub(super) pieces: Vec<PieceRef>,
    pub(super) memory: Reservation,
    pub(super) placement: Placement,
}

/// A record whose last part may still lack its last pieces.
pub(super) struct UnfiledRecord {
    pub(super) record: Record,
    /// Those pieces. They are in batches by the time that the record is.
    pub(super) end: Option<Placement>,
    pub(super) memory: Reservation,
    pub(super) filed: oneshot::Sender<Result<RecordRef, SaveError>>,
}

#[derive(Default)]
pub(super) struct QueuedUploads(HashMap<UploadId, QueuedUpload>);

/// A batch whose pieces have their places, and whose records are not yet written.
pub(super) struct Unpacked {
    builder: BatchBuilder,
    records: Vec<UnfiledRecord>,
}

impl QueuedUploads {
    pub(super) fn insert(&mut self, id: UploadId, queued: QueuedUpload) {
        self.0.insert(id, queued);
    }

    pub(super) fn refuse(&mut self, id: UploadId, error: SaveError) {
        match self.0.remove(&id) {
            Some(QueuedUpload::Full(builder)) => _ = builder.status.outcome.set(Err(error)),
            Some(QueuedUpload::End(end)) => _ = end.placement.set(Err(error)),
            Some(QueuedUpload::Record(record)) => _ = record.filed.send(Err(error)),
            None => {}
        }
    }

    pub(super) fn gather(&mut self, pages: u32, slices: &[Slice]) -> Unpacked {
        let mut builder = BatchBuilder::new(pages as usize * PAGE_BYTES);
        let mut records = Vec::new();
        for slice in slices {
            match self.0.remove(&slice.upload).expect("the planner names each upload until its end")
            {
                QueuedUpload::Full(full) => builder = full,
                QueuedUpload::Record(record) => records.push(record),
                QueuedUpload::End(mut end) => {
                    let bytes = end.rest.bytes.split_to(slice.size_bytes);
                    let number = end.rest.number + end.pieces.len();
                    end.pieces.push(builder.lay(PlainPiece { bytes, number, key: end.rest.key }));
                    if end.rest.bytes.is_empty() {
                        builder.hold(end.memory);
                        _ = end.placement.set(Ok(end.pieces));
                    } else {
                        debug_assert!(slice.size_bytes.is_multiple_of(CHUNK_BYTES));
                        self.insert(slice.upload, QueuedUpload::End(end));
                    }
                }
            }
        }
        Unpacked { builder, records }
    }
}

impl Unpacked {
    pub(super) fn status(&self) -> Arc<BatchStatus> {
        self.builder.status.clone()
    }

    /// Writes the records and has the batch encrypted. It waits only for the hashes of earlier
    /// batches. A record is left out if one of its pieces has been refused.
    pub(super) async fn pack(self, keys: Arc<Keys>) -> Ciphertext {
        let Self { mut builder, records } = self;
        for UnfiledRecord { mut record, end, memory, filed } in records {
            let status = builder.status.clone();
            let filing = name_pieces(end, &status).await.map(|pieces| {
                extend(&mut record, pieces);
                builder.hold(memory);
                RecordRef { position: builder.file(record.clone()), record, status }
            });
            _ = filed.send(filing);
        }
        builder.encrypt(keys).await
    }
}

/// The pieces of a file's end, as a record in the batch `here` names them.
async fn name_pieces(
    end: Option<Placement>,
    here: &Arc<BatchStatus>,
) -> Result<Vec<Piece>, SaveError> {
    let Some(end) = end else { return Ok(Vec::new()) };
    let mut pieces = Vec::new();
    for piece in end.wait().await.clone()? {
        let is_here = Arc::ptr_eq(&piece.status, here);
        let batch = if is_here { None } else { Some(piece.status.hash().await?) };
        pieces.push(Piece { batch, first_chunk: piece.first_chunk, size_bytes: piece.size_bytes });
    }
    Ok(pieces)
}

/// Adds pieces to a record's last part.
pub(super) fn extend(record: &mut Record, pieces: impl IntoIterator<Item = Piece>) {
    let last_part = match record {
        Record::Entry(entry) => entry.content.as_mut().and_then(|parts| parts.last_mut()),
        Record::Spilled(part, _) => Some(part),
    };
    if let Some(part) = last_part {
        part.pieces.extend(pieces);
    }
}
