//! Checking a receipt offline, with nothing but the network's key.

use std::collections::{HashMap, VecDeque};
use std::io::{self, Read};
use std::mem::take;
use std::slice;
use std::sync::{Arc, Mutex, OnceLock};

use daemon::lock;
use proof::{Batch, CHUNK_BYTES, DataRoot, RangeDigest};
use protocol::{
    Certified, Grant, NetworkKey, Part, Place, PlacedPiece, Receipt, Saved, Signed, Within,
};
use sha2::Digest;

const CERTIFICATES_REMEMBERED: usize = 4096;
/// The most threads that check one file.
const MAX_THREADS: usize = 16;
/// This much stays in a core's own cache through the passes over it.
const READ_BYTES: u64 = 256 << 10;

/// Why a receipt shows nothing.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says what it means")]
pub enum VerifyError {
    #[error(
        "a certificate was not signed by this network: check that the genesis is the right one"
    )]
    Forged,
    #[error("a certificate does not name three distinct nodes")]
    NotThreeNodes,
    #[error("the certificates and proofs are not those that the file needs")]
    Mismatched,
    #[error("a batch is not in the sector that was certified")]
    Batch,
    #[error("the file's entry is not the one that was saved")]
    Entry,
    #[error("a piece of the file is not in its batch")]
    Piece,
    #[error("a grant to read was not signed by the sector's owner")]
    Grant,
    #[error("the receipt is for other bytes")]
    OtherBytes,
    #[error("cannot read the file: {0}")]
    Io(#[from] io::Error),
}

/// Checks receipts against one network's key. A folder's files share a few certificates, and the
/// signature on one is most of a receipt's work, so it and its clones check each only once.
#[derive(Clone)]
pub struct Checker {
    network: NetworkKey,
    /// By the whole certificate, with its signature.
    verdicts: Arc<Mutex<HashMap<Vec<u8>, IsGenuine>>>,
}

/// A batch's files arrive together, so all but one wait for this.
type IsGenuine = Arc<OnceLock<bool>>;

/// Checks that the entry in the receipt is saved, along with every piece that it names.
pub fn verify(receipt: &Receipt, network: &NetworkKey) -> Result<(), VerifyError> {
    Checker::new(*network).verify(receipt)
}

/// Like [`verify`], and also checks that the file which is saved has exactly these bytes.
pub fn verify_with_data(
    receipt: &Receipt,
    network: &NetworkKey,
    data: impl Read,
) -> Result<(), VerifyError> {
    Checker::new(*network).verify_with_data(receipt, data)
}

impl Checker {
    /// One that has seen no certificate yet.
    pub fn new(network: NetworkKey) -> Self {
        Self { network, verdicts: Arc::default() }
    }

    /// As [`verify`].
    pub fn verify(&self, receipt: &Receipt) -> Result<(), VerifyError> {
        let claim = &receipt.claim;
        let certified = receipt.certificates.iter().map(|c| c.statement.id());
        ensure(certified.eq(claim.certificates()), VerifyError::Mismatched)?;
        let pieces: usize = claim.parts().map(|part| part.pieces.len()).sum();
        ensure(pieces == claim.pieces.len(), VerifyError::Mismatched)?;

        receipt.certificates.iter().try_for_each(|certified| self.check_certificate(certified))?;
        check_record(receipt)?;
        claim
            .placed_pieces()
            .try_for_each(|placed| check_piece(receipt, &placed, &self.network))?;
        let Some(spill) = &claim.spill else { return Ok(()) };
        let placed = claim.placed_pieces().skip(pieces - spill.pieces.len());
        DataCheck::of_parts(receipt, slice::from_ref(spill), placed)
            .check_all(&codec::encode(&claim.entry)[..])
            .map_err(|_| VerifyError::Entry)
    }

    /// As [`verify_with_data`].
    pub fn verify_with_data(&self, receipt: &Receipt, data: impl Read) -> Result<(), VerifyError> {
        self.verify(receipt)?;
        DataCheck::new(receipt)?.check_all(data)
    }

    /// As [`verify_with_data`], for bytes that `read_from` gives from any offset on. Several threads
    /// take the parts in order, unless a SHA-256 of the whole is stated too.
    pub fn verify_with_ranges<R: Read>(
        &self,
        receipt: &Receipt,
        read_from: impl Fn(u64) -> R + Sync,
    ) -> Result<(), VerifyError> {
        let (entry, parts) = (&receipt.claim.entry, receipt.claim.entry.parts());
        if parts.len() < 2 || entry.label.sha256.is_some() {
            return self.verify_with_data(receipt, read_from(0));
        }
        self.verify(receipt)?;
        let (mut pieces, mut offset) = (receipt.claim.placed_pieces(), 0);
        let mut waiting = VecDeque::new();
        for part in parts {
            waiting.push_back((
                part,
                Vec::from_iter(pieces.by_ref().take(part.pieces.len())),
                offset,
            ));
            offset += part.size_bytes();
        }
        let waiting = Mutex::new(waiting);
        let next = || lock(&waiting).pop_front();
        let work = || {
            while let Some((part, pieces, start)) = next() {
                let check = DataCheck::of_parts(receipt, slice::from_ref(part), pieces.into_iter());
                let bytes = read_from(start).take(part.size_bytes());
                check.check_all(bytes).inspect_err(|_| lock(&waiting).clear())?;
            }
            Ok::<_, VerifyError>(())
        };
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        std::thread::scope(|scope| {
            let threads = (0..parts.len().min(cores).min(MAX_THREADS)).map(|_| scope.spawn(work));
            let threads = Vec::from_iter(threads);
            threads.into_iter().try_for_each(|it| it.join().expect("a check does not panic"))
        })?;
        let beyond = read_from(offset).take(1).read_to_end(&mut Vec::new())?;
        ensure(beyond == 0, VerifyError::OtherBytes)
    }

    /// Checks that the network signed it, and that it names three distinct nodes.
    pub fn check_certificate(&self, certified: &Certified<Saved>) -> Result<(), VerifyError> {
        let encoded = codec::encode(certified);
        let mut verdicts = lock(&self.verdicts);
        if verdicts.len() >= CERTIFICATES_REMEMBERED && !verdicts.contains_key(&encoded) {
            verdicts.clear();
        }
        let is_genuine = verdicts.entry(encoded).or_default().clone();
        drop(verdicts);
        ensure(
            *is_genuine.get_or_init(|| certified.is_genuine(&self.network)),
            VerifyError::Forged,
        )?;
        let [a, b, c] = certified.statement.replicas.map(|replica| replica.node);
        ensure(a != b && b != c && c != a, VerifyError::NotThreeNodes)
    }
}

fn check_record(receipt: &Receipt) -> Result<(), VerifyError> {
    let (claim, at) = (&receipt.claim, &receipt.claim.record);
    let (_, batch) = check_place(receipt, &at.place, at.batch)?;
    let bytes = [&at.before[..], &claim.encrypted_record(), &at.after].concat();
    let chunks = at.first_chunk..at.first_chunk.saturating_add((bytes.len() / CHUNK_BYTES) as u32);
    at.proof.verify(&batch.hash, batch.size_bytes(), chunks, &bytes).map_err(|_| VerifyError::Entry)
}

fn check_piece(
    receipt: &Receipt,
    placed: &PlacedPiece,
    network: &NetworkKey,
) -> Result<(), VerifyError> {
    let (saved, batch) = check_place(receipt, &placed.proof.place, placed.batch)?;
    let chunks = placed.piece.chunks();
    let whole = chunks.start == 0 && chunks.len() * CHUNK_BYTES == batch.size_bytes();
    let inside = placed.proof.within.as_ref().map_or(whole, |Within { digest, proof }| {
        proof.verify_digest(&batch.hash, batch.size_bytes(), chunks.clone(), digest).is_ok()
    });
    ensure(inside, VerifyError::Piece)?;
    let statement = Grant { batch: placed.batch, chunks };
    let grant = Signed { author: saved.owner, statement, signature: placed.proof.grant };
    ensure(grant.is_genuine(network), VerifyError::Grant)
}

fn check_place<'a>(
    receipt: &'a Receipt,
    place: &Place,
    hash: DataRoot,
) -> Result<(&'a Saved, Batch), VerifyError> {
    let saved = &receipt.certificate(place).ok_or(VerifyError::Mismatched)?.statement;
    ensure(place.is_under(saved, hash), VerifyError::Batch)?;
    Ok((saved, place.batch(hash, saved.segment_bytes as usize)))
}

/// Checks a stream of bytes against a receipt. It encrypts them again and compares the result with
/// the certified roots, since a checksum alone would be the gateway's word.
pub struct DataCheck<'a> {
    receipt: &'a Receipt,
    /// The pieces still to come. They have been verified, so none is larger than a segment.
    pieces: VecDeque<PlacedPiece<'a>>,
    /// How much of the first of them has arrived.
    arrived_bytes: usize,
    /// The ciphertext of that, if the piece shares its batch.
    buffer: Vec<u8>,
    /// Its hash, if not.
    batch: blake3::Hasher,
    /// Of the current part so far.
    checksum: blake3::Hasher,
    /// A part with no pieces has no bytes to trigger the check of its checksum.
    empty_parts_match: bool,
    /// The SHA-256 that the entry states, if any, and that of the bytes so far.
    sha256: Option<(protocol::Sha256, sha2::Sha256)>,
}

impl<'a> DataCheck<'a> {
    /// The receipt must have been verified.
    pub fn new(receipt: &'a Receipt) -> Result<Self, VerifyError> {
        let parts = receipt.claim.entry.content.as_ref().ok_or(VerifyError::OtherBytes)?;
        let sha256 = receipt.claim.entry.label.sha256.map(|stated| (stated, sha2::Sha256::new()));
        Ok(Self { sha256, ..Self::of_parts(receipt, parts, receipt.claim.placed_pieces()) })
    }

    fn of_parts(
        receipt: &'a Receipt,
        parts: &[Part],
        pieces: impl Iterator<Item = PlacedPiece<'a>>,
    ) -> Self {
        let mut empty_parts = parts.iter().filter(|part| part.pieces.is_empty());
        Self {
            receipt,
            pieces: pieces.take(parts.iter().map(|part| part.pieces.len()).sum()).collect(),
            arrived_bytes: 0,
            buffer: Vec::new(),
            batch: blake3::Hasher::new(),
            checksum: blake3::Hasher::new(),
            empty_parts_match: empty_parts.all(|part| blake3::hash(&[]) == part.checksum.0),
            sha256: None,
        }
    }

    /// Takes the next bytes of the file.
    pub fn update(&mut self, mut bytes: &[u8]) -> Result<(), VerifyError> {
        self.sha256.iter_mut().for_each(|(_, hasher)| hasher.update(bytes));
        while let Some(&placed) = self.pieces.front() {
            let missing = placed.piece.size_bytes as usize - self.arrived_bytes;
            let Some((last, rest)) = bytes.split_at_checked(missing) else {
                self.absorb(&placed, bytes);
                return Ok(());
            };
            self.absorb(&placed, last);
            self.check_piece(&placed)?;
            self.pieces.pop_front();
            bytes = rest;
        }
        ensure(bytes.is_empty(), VerifyError::OtherBytes)
    }

    /// How many of the last bytes are of a piece that is not whole yet. All before them have passed.
    pub fn unchecked_bytes(&self) -> usize {
        self.arrived_bytes
    }

    /// Succeeds only if exactly the file's bytes were given.
    pub fn finish(mut self) -> Result<(), VerifyError> {
        self.update(&[])?;
        ensure(self.pieces.is_empty() && self.empty_parts_match, VerifyError::OtherBytes)?;
        let is_true = self.sha256.is_none_or(|(stated, hasher)| hasher.finalize()[..] == stated.0);
        ensure(is_true, VerifyError::OtherBytes)
    }

    /// Takes bytes of the first piece.
    fn absorb(&mut self, placed: &PlacedPiece, plain: &[u8]) {
        self.checksum.update(plain);
        self.buffer.extend_from_slice(plain);
        self.encrypt_last(placed, plain.len());
    }

    /// A piece that is its whole batch is hashed at once, so that it needs no room.
    fn encrypt_last(&mut self, placed: &PlacedPiece, count: usize) {
        let start = self.buffer.len() - count;
        placed.part.key.apply(placed.number, self.arrived_bytes as u32, &mut self.buffer[start..]);
        self.arrived_bytes += count;
        if placed.proof.within.is_none() {
            self.batch.update(&self.buffer);
            self.buffer.clear();
        }
    }

    fn check_piece(&mut self, placed: &PlacedPiece) -> Result<(), VerifyError> {
        let padding = self.arrived_bytes.next_multiple_of(CHUNK_BYTES) - self.arrived_bytes;
        self.buffer.resize(self.buffer.len() + padding, 0);
        self.encrypt_last(placed, padding);
        let is_piece = match &placed.proof.within {
            None => take(&mut self.batch).finalize() == placed.batch.0,
            Some(within) => is_within(self.receipt, placed, within, &self.buffer),
        };
        ensure(is_piece, VerifyError::OtherBytes)?;
        self.buffer.clear();
        self.arrived_bytes = 0;
        if placed.number + 1 == placed.part.pieces.len() {
            let checksum = take(&mut self.checksum).finalize();
            ensure(checksum == placed.part.checksum.0, VerifyError::OtherBytes)?;
        }
        Ok(())
    }

    fn check_all(mut self, mut data: impl Read) -> Result<(), VerifyError> {
        let mut bytes = Vec::new();
        while data.by_ref().take(READ_BYTES).read_to_end(&mut bytes)? > 0 {
            self.update(&bytes)?;
            bytes.clear();
        }
        self.finish()
    }
}

fn is_within(receipt: &Receipt, placed: &PlacedPiece, within: &Within, encrypted: &[u8]) -> bool {
    receipt.certificate(&placed.proof.place).is_some_and(|certified| {
        let segment_bytes = certified.statement.segment_bytes as usize;
        let batch = placed.proof.place.batch(placed.batch, segment_bytes);
        RangeDigest::of(batch.size_bytes(), placed.piece.chunks(), encrypted)
            .is_ok_and(|digest| digest == within.digest)
    })
}

fn ensure(holds: bool, otherwise: VerifyError) -> Result<(), VerifyError> {
    if holds { Ok(()) } else { Err(otherwise) }
}
