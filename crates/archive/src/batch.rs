//! One batch, from the first piece that is put in it until it is saved or refused.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use proof::{CHUNK_BYTES, DataRoot, DataTree};
use protocol::{
    Certified, FileKey, Grant, NetworkKey, Place, Record, Saved, SecretKey, Signature, Signed,
    Within,
};
use tokio::sync::SetOnce;

use super::SaveError;
use super::budget::Reservation;
use super::directory::{DirectoryKey, RecordEdges};
use super::metrics::StageTimes;

/// What it takes to pack a batch, or to open one.
pub(crate) struct Keys {
    owner: SecretKey,
    network: NetworkKey,
    pub(crate) directory: DirectoryKey,
}

/// How far a batch has got, for the files that wait on it. It does not hold the bytes.
#[derive(Default)]
pub(crate) struct BatchStatus {
    pub(crate) packed: SetOnce<BatchProofs>,
    pub(crate) outcome: SetOnce<Result<SavedBatch, SaveError>>,
}

/// A finished batch's hash, and the proofs for what is in it, in the order of arrival.
pub(crate) struct BatchProofs {
    pub(crate) hash: DataRoot,
    pub(crate) pieces: Vec<(Option<Within>, Signature)>,
    pub(crate) records: Vec<RecordEdges>,
}

/// Where a batch is saved.
pub(crate) struct SavedBatch {
    pub(crate) place: Place,
    pub(crate) certificate: Arc<Certified<Saved>>,
    /// `None` if it was saved for an earlier file.
    pub(crate) stages: Option<StageTimes>,
}

/// A record in a batch that is on its way.
pub(crate) struct RecordRef {
    pub(crate) record: Record,
    pub(crate) status: Arc<BatchStatus>,
    /// Its position in [`BatchProofs::records`].
    pub(crate) position: usize,
}

/// Plaintext that is to be the `number`th piece under `key`.
pub(crate) struct PlainPiece {
    pub(crate) bytes: Bytes,
    pub(crate) key: FileKey,
    pub(crate) number: usize,
}

/// A piece that has been given its place.
#[derive(Clone)]
pub(crate) struct PieceRef {
    pub(crate) status: Arc<BatchStatus>,
    /// Its position in [`BatchProofs::pieces`].
    pub(crate) position: usize,
    pub(crate) first_chunk: u32,
    pub(crate) size_bytes: u32,
}

/// A batch that is being filled. Nothing is copied, encrypted or hashed until it is complete.
pub(crate) struct BatchBuilder {
    pub(crate) status: Arc<BatchStatus>,
    size_bytes: usize,
    pieces: Vec<(Range<u32>, PlainPiece)>,
    records: Vec<Record>,
    reservations: Vec<Reservation>,
}

/// A batch as nodes get it. Its memory stays reserved until this is dropped.
pub(crate) struct Ciphertext {
    pub(crate) bytes: Bytes,
    pub(crate) hash: DataRoot,
    _reservations: Vec<Reservation>,
}

impl Ciphertext {
    /// A batch that was read back from its nodes.
    pub(crate) fn read_back(bytes: Bytes, hash: DataRoot) -> Self {
        Self { bytes, hash, _reservations: Vec::new() }
    }
}

impl Keys {
    pub(crate) fn new(owner: &SecretKey, network: NetworkKey) -> Self {
        Self { owner: owner.clone(), network, directory: DirectoryKey::of(owner) }
    }

    pub(crate) fn grant(&self, batch: DataRoot, chunks: Range<u32>) -> Signature {
        Signed::new(Grant { batch, chunks }, &self.network, &self.owner).signature
    }
}

impl BatchBuilder {
    pub(crate) fn new(size_bytes: usize) -> Self {
        let (pieces, records, reservations) = Default::default();
        Self { status: Arc::default(), size_bytes, pieces, records, reservations }
    }

    pub(crate) fn lay(&mut self, piece: PlainPiece) -> PieceRef {
        let (first_chunk, size_bytes) = (self.next_chunk(), piece.bytes.len() as u32);
        self.pieces
            .push((first_chunk..first_chunk + size_bytes.div_ceil(CHUNK_BYTES as u32), piece));
        PieceRef {
            status: self.status.clone(),
            position: self.pieces.len() - 1,
            first_chunk,
            size_bytes,
        }
    }

    /// Returns the record's position in [`BatchProofs::records`].
    pub(crate) fn file(&mut self, record: Record) -> usize {
        self.records.push(record);
        self.records.len() - 1
    }

    /// Keeps memory reserved until the batch is saved or refused.
    pub(crate) fn hold(&mut self, reservation: Reservation) {
        self.reservations.push(reservation);
    }

    /// Encrypts and hashes the batch on another thread, and gives the waiting files their proofs.
    pub(crate) async fn encrypt(mut self, keys: Arc<Keys>) -> Ciphertext {
        let encrypt = move || {
            let (packed, bytes) = self.pack(&keys);
            let hash = packed.hash;
            _ = self.status.packed.set(packed);
            Ciphertext { bytes: bytes.into(), hash, _reservations: self.reservations }
        };
        daemon::blocking(encrypt).await
    }

    /// A piece that fills the batch becomes the batch, and is not copied.
    fn encrypt_pieces(&mut self) -> Vec<u8> {
        if let [(_, PlainPiece { bytes, key, number })] = &mut self.pieces[..]
            && bytes.len() == self.size_bytes
        {
            return key.encrypt_piece(*number, std::mem::take(bytes).into());
        }
        let mut batch = vec![0; self.size_bytes];
        for (chunks, PlainPiece { bytes, key, number }) in &self.pieces {
            let piece = &mut batch[chunks.start as usize * CHUNK_BYTES..];
            piece[..bytes.len()].copy_from_slice(bytes);
            key.apply(*number, 0, &mut piece[..chunks.len() * CHUNK_BYTES]);
        }
        batch
    }

    fn pack(&mut self, keys: &Keys) -> (BatchProofs, Vec<u8>) {
        let mut batch = self.encrypt_pieces();
        let rest = &mut batch[self.next_chunk() as usize * CHUNK_BYTES..];
        if rest.is_empty() {
            let hash = DataRoot::of(&batch);
            let pieces = vec![(None, keys.grant(hash, 0..self.next_chunk()))];
            return (BatchProofs { hash, pieces, records: Vec::new() }, batch);
        }
        rand::fill(rest);
        let filed = keys.directory.write(&self.records, &mut batch);

        let tree = DataTree::build(&batch).expect("a batch is a whole number of pages");
        let hash = tree.root();
        let prove = |(chunks, _): &(Range<u32>, _)| {
            (within(&tree, chunks.clone()), keys.grant(hash, chunks.clone()))
        };
        let pieces = self.pieces.iter().map(prove).collect();
        let records = filed.iter().map(|filed| filed.edges(&batch, &tree)).collect();
        (BatchProofs { hash, pieces, records }, batch)
    }

    fn next_chunk(&self) -> u32 {
        self.pieces.last().map_or(0, |(chunks, _)| chunks.end)
    }
}

/// The proof for some chunks, if the tree has them.
pub(crate) fn within(tree: &DataTree, chunks: Range<u32>) -> Option<Within> {
    Some(Within { digest: tree.digest(chunks.clone()).ok()?, proof: tree.prove(chunks).ok()? })
}

impl BatchStatus {
    pub(crate) fn refusal(&self) -> Option<SaveError> {
        self.outcome.get()?.as_ref().err().copied()
    }

    /// Waits for its hash, unless it is refused first.
    pub(crate) async fn hash(&self) -> Result<DataRoot, SaveError> {
        tokio::select! {
            biased;
            Err(error) = self.saved() => Err(error),
            packed = self.packed.wait() => Ok(packed.hash),
        }
    }

    pub(crate) async fn saved(&self) -> Result<(&BatchProofs, &SavedBatch), SaveError> {
        let saved = self.outcome.wait().await.as_ref().map_err(|error| *error)?;
        Ok((self.packed.wait().await, saved))
    }
}
