//! One segment, from the first piece that is put in it until it is saved or refused.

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
use super::metrics::Journey;

/// What it takes to pack a segment, or to open one.
pub(super) struct Keys {
    owner: SecretKey,
    network: NetworkKey,
    pub(super) directory: DirectoryKey,
}

/// What becomes of a segment, for the files that wait on it. It does not hold the bytes.
#[derive(Default)]
pub(super) struct Fate {
    pub(super) packed: SetOnce<Packed>,
    pub(super) outcome: SetOnce<Result<Berth, SaveError>>,
}

/// A finished segment's root, and the proofs for what is in it, in the order of arrival.
pub(super) struct Packed {
    pub(super) root: DataRoot,
    pub(super) pieces: Vec<(Option<Within>, Signature)>,
    pub(super) records: Vec<RecordEdges>,
}

/// Where a segment is saved.
pub(super) struct Berth {
    pub(super) place: Place,
    pub(super) certificate: Arc<Certified<Saved>>,
    /// `None` if it was saved for an earlier file.
    pub(super) journey: Option<Journey>,
}

/// A record in a segment that is on its way.
pub(super) struct Filing {
    pub(super) record: Record,
    pub(super) fate: Arc<Fate>,
    /// Its position in [`Packed::records`].
    pub(super) position: usize,
}

/// Plaintext that is to be the `number`th piece under `key`.
pub(super) struct Cut {
    pub(super) bytes: Bytes,
    pub(super) key: FileKey,
    pub(super) number: usize,
}

/// A piece that has been given its place.
#[derive(Clone)]
pub(super) struct Laid {
    pub(super) fate: Arc<Fate>,
    /// Its position in [`Packed::pieces`].
    pub(super) position: usize,
    pub(super) first_chunk: u32,
    pub(super) size_bytes: u32,
}

/// A segment that is being filled. Nothing is copied, encrypted or hashed until it closes.
pub(super) struct Contents {
    pub(super) fate: Arc<Fate>,
    segment_bytes: usize,
    cuts: Vec<(Range<u32>, Cut)>,
    records: Vec<Vec<u8>>,
    reservations: Vec<Reservation>,
}

/// A batch as nodes get it. Its memory stays reserved until this is dropped.
pub(super) struct Ciphertext {
    pub(super) bytes: Bytes,
    pub(super) hash: DataRoot,
    _reservations: Vec<Reservation>,
}

impl Keys {
    pub(super) fn new(owner: &SecretKey, network: NetworkKey) -> Self {
        Self { owner: owner.clone(), network, directory: DirectoryKey::of(owner) }
    }

    pub(super) fn grant(&self, segment: DataRoot, chunks: Range<u32>) -> Signature {
        Signed::new(Grant { segment, chunks }, &self.network, &self.owner).signature
    }
}

impl Contents {
    pub(super) fn new(segment_bytes: usize) -> Self {
        let (cuts, records, reservations) = Default::default();
        Self { fate: Arc::default(), segment_bytes, cuts, records, reservations }
    }

    pub(super) fn lay(&mut self, cut: Cut) -> Laid {
        let (first_chunk, size_bytes) = (self.next_chunk(), cut.bytes.len() as u32);
        self.cuts.push((first_chunk..first_chunk + size_bytes.div_ceil(CHUNK_BYTES as u32), cut));
        Laid { fate: self.fate.clone(), position: self.cuts.len() - 1, first_chunk, size_bytes }
    }

    /// Returns the record's position in [`Packed::records`].
    pub(super) fn file(&mut self, record: Vec<u8>) -> usize {
        self.records.push(record);
        self.records.len() - 1
    }

    /// Keeps memory reserved until the segment is saved or refused.
    pub(super) fn hold(&mut self, reservation: Reservation) {
        self.reservations.push(reservation);
    }

    /// Encrypts and hashes the batch on another thread, and gives the waiting files their proofs.
    pub(super) async fn encrypt(self, keys: Arc<Keys>) -> Ciphertext {
        let encrypt = move || {
            let (packed, bytes) = self.pack(&keys);
            let hash = packed.root;
            _ = self.fate.packed.set(packed);
            Ciphertext { bytes: bytes.into(), hash, _reservations: self.reservations }
        };
        daemon::blocking(encrypt).await
    }

    fn pack(&self, keys: &Keys) -> (Packed, Vec<u8>) {
        let mut segment = vec![0; self.segment_bytes];
        for (chunks, Cut { bytes, key, number }) in &self.cuts {
            let piece = &mut segment[chunks.start as usize * CHUNK_BYTES..];
            piece[..bytes.len()].copy_from_slice(bytes);
            key.apply(*number, 0, &mut piece[..chunks.len() * CHUNK_BYTES]);
        }
        let rest = &mut segment[self.next_chunk() as usize * CHUNK_BYTES..];
        if rest.is_empty() {
            let root = DataRoot::of(&segment);
            let pieces = vec![(None, keys.grant(root, 0..self.next_chunk()))];
            return (Packed { root, pieces, records: Vec::new() }, segment);
        }
        rand::fill(rest);
        let filed = keys.directory.write(&self.records, &mut segment);

        let tree = DataTree::build(&segment).expect("the profile's segment size is checked");
        let root = tree.root();
        let prove = |(chunks, _): &(Range<u32>, _)| {
            (within(&tree, chunks.clone()), keys.grant(root, chunks.clone()))
        };
        let pieces = self.cuts.iter().map(prove).collect();
        let records = filed.iter().map(|filed| filed.edges(&segment, &tree)).collect();
        (Packed { root, pieces, records }, segment)
    }

    fn next_chunk(&self) -> u32 {
        self.cuts.last().map_or(0, |(chunks, _)| chunks.end)
    }
}

/// The proof for some chunks, if the tree has them.
pub(super) fn within(tree: &DataTree, chunks: Range<u32>) -> Option<Within> {
    Some(Within { digest: tree.digest(chunks.clone()).ok()?, proof: tree.prove(chunks).ok()? })
}

impl Fate {
    pub(super) fn refusal(&self) -> Option<SaveError> {
        self.outcome.get()?.as_ref().err().copied()
    }

    /// Waits for its hash, unless it is refused first.
    pub(super) async fn root(&self) -> Result<DataRoot, SaveError> {
        tokio::select! {
            biased;
            Err(error) = self.saved() => Err(error),
            packed = self.packed.wait() => Ok(packed.root),
        }
    }

    pub(super) async fn saved(&self) -> Result<(&Packed, &Berth), SaveError> {
        let berth = self.outcome.wait().await.as_ref().map_err(|error| *error)?;
        Ok((self.packed.wait().await, berth))
    }
}
