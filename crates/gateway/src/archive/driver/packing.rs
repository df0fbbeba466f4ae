//! The bytes of the uploads that the planner knows by their sizes, and how they become a batch.

use std::collections::HashMap;
use std::sync::Arc;

use proof::{CHUNK_BYTES, PAGE_BYTES};
use protocol::{Piece, Record};
use tokio::sync::{SetOnce, oneshot};

use crate::archive::SaveError;
use crate::archive::budget::Reservation;
use crate::archive::planner::{Slice, UploadId};
use crate::archive::segment::{Ciphertext, Contents, Cut, Fate, Filing, Keys, Laid};

/// Where the end of a file went, once all of it is in batches.
pub(in crate::archive) type Placement = Arc<SetOnce<Result<Vec<Laid>, SaveError>>>;

/// An upload that is in no batch yet.
pub(super) enum Parcel {
    /// A piece that is a batch by itself.
    Full(Contents),
    End(End),
    Record(UnfiledRecord),
}

/// What is left of the end of a file.
pub(super) struct End {
    pub(super) rest: Cut,
    pub(super) laid: Vec<Laid>,
    pub(super) memory: Reservation,
    pub(super) placement: Placement,
}

/// A record whose last part may still lack its last pieces.
pub(super) struct UnfiledRecord {
    pub(super) record: Record,
    /// Those pieces. They are in batches by the time that the record is.
    pub(super) end: Option<Placement>,
    pub(super) memory: Reservation,
    pub(super) filed: oneshot::Sender<Result<Filing, SaveError>>,
}

#[derive(Default)]
pub(super) struct Parcels(HashMap<UploadId, Parcel>);

/// A batch whose pieces are laid, and whose records are not yet written.
pub(super) struct Unpacked {
    contents: Contents,
    records: Vec<UnfiledRecord>,
}

impl Parcels {
    pub(super) fn insert(&mut self, id: UploadId, parcel: Parcel) {
        self.0.insert(id, parcel);
    }

    pub(super) fn refuse(&mut self, id: UploadId, error: SaveError) {
        match self.0.remove(&id) {
            Some(Parcel::Full(contents)) => _ = contents.fate.outcome.set(Err(error)),
            Some(Parcel::End(end)) => _ = end.placement.set(Err(error)),
            Some(Parcel::Record(record)) => _ = record.filed.send(Err(error)),
            None => {}
        }
    }

    pub(super) fn gather(&mut self, pages: u32, slices: &[Slice]) -> Unpacked {
        let mut contents = Contents::new(pages as usize * PAGE_BYTES);
        let mut records = Vec::new();
        for slice in slices {
            match self.0.remove(&slice.upload).expect("the planner names each upload until its end")
            {
                Parcel::Full(full) => contents = full,
                Parcel::Record(record) => records.push(record),
                Parcel::End(mut end) => {
                    let bytes = end.rest.bytes.split_to(slice.size_bytes);
                    let number = end.rest.number + end.laid.len();
                    end.laid.push(contents.lay(Cut { bytes, number, key: end.rest.key }));
                    if end.rest.bytes.is_empty() {
                        contents.hold(end.memory);
                        _ = end.placement.set(Ok(end.laid));
                    } else {
                        debug_assert!(slice.size_bytes.is_multiple_of(CHUNK_BYTES));
                        self.insert(slice.upload, Parcel::End(end));
                    }
                }
            }
        }
        Unpacked { contents, records }
    }
}

impl Unpacked {
    pub(super) fn fate(&self) -> Arc<Fate> {
        self.contents.fate.clone()
    }

    /// Writes the records and has the batch encrypted. It waits only for the hashes of earlier
    /// batches. A record is left out if one of its pieces has been refused.
    pub(super) async fn pack(self, keys: Arc<Keys>) -> Ciphertext {
        let Self { mut contents, records } = self;
        for UnfiledRecord { mut record, end, memory, filed } in records {
            let fate = contents.fate.clone();
            let filing = name_pieces(end, &fate).await.map(|pieces| {
                extend(&mut record, pieces);
                contents.hold(memory);
                Filing { position: contents.file(record.to_bytes()), record, fate }
            });
            _ = filed.send(filing);
        }
        contents.encrypt(keys).await
    }
}

/// The pieces of a file's end, as a record in the batch `here` names them.
async fn name_pieces(end: Option<Placement>, here: &Arc<Fate>) -> Result<Vec<Piece>, SaveError> {
    let Some(end) = end else { return Ok(Vec::new()) };
    let mut pieces = Vec::new();
    for laid in end.wait().await.clone()? {
        let is_here = Arc::ptr_eq(&laid.fate, here);
        let segment = if is_here { None } else { Some(laid.fate.root().await?) };
        pieces.push(Piece { segment, first_chunk: laid.first_chunk, size_bytes: laid.size_bytes });
    }
    Ok(pieces)
}

/// Adds pieces to a record's last part.
pub(super) fn extend(record: &mut Record, pieces: impl IntoIterator<Item = Piece>) {
    let last_part = match record {
        Record::Entry(entry) => entry.content.as_mut().and_then(|parts| parts.last_mut()),
        Record::Spilled(part) => Some(part),
    };
    if let Some(part) = last_part {
        part.pieces.extend(pieces);
    }
}
