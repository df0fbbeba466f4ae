//! Checking a receipt offline, with nothing but the network's key.

use std::collections::{HashSet, VecDeque};
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};

use daemon::lock;
use proof::{Batch, CHUNK_BYTES, DataRoot, RangeDigest};
use protocol::{
    Certified, Grant, NetworkKey, Part, Place, PlacedPiece, Receipt, Saved, Signed, Within,
};
use sha2::Digest;

const CERTIFICATES_REMEMBERED: usize = 4096;
/// The most threads that check one file.
const MAX_THREADS: usize = 8;
const READ_BYTES: u64 = 1 << 20;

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
    /// Encoded whole, with their signatures.
    genuine: Arc<Mutex<HashSet<Vec<u8>>>>,
}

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
        Self { network, genuine: Arc::default() }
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
        DataCheck::of_parts(receipt, std::slice::from_ref(spill), placed)
            .check_all(&codec::encode(&claim.entry)[..])
            .map_err(|_| VerifyError::Entry)
    }

    /// As [`verify_with_data`].
    pub fn verify_with_data(&self, receipt: &Receipt, data: impl Read) -> Result<(), VerifyError> {
        self.verify(receipt)?;
        DataCheck::new(receipt)?.check_all(data)
    }

    /// As [`verify_with_data`], for a file that has just been opened. Its parts are checked on
    /// several threads, unless a SHA-256 of the whole is stated too.
    pub fn verify_with_file(&self, receipt: &Receipt, file: &File) -> Result<(), VerifyError> {
        let (entry, found) = (&receipt.claim.entry, file.metadata()?);
        let parts = entry.parts();
        if parts.len() < 2 || entry.label.sha256.is_some() || !found.is_file() {
            return self.verify_with_data(receipt, file);
        }
        self.verify(receipt)?;
        let (mut pieces, mut offset) = (receipt.claim.placed_pieces(), 0);
        std::thread::scope(|scope| {
            let start = |parts| {
                let check = DataCheck::of_parts(receipt, parts, &mut pieces);
                let size_bytes = check.pieces.iter().map(|it| u64::from(it.piece.size_bytes)).sum();
                let stretch = ReadAt { file, offset }.take(size_bytes);
                offset += size_bytes;
                scope.spawn(move || check.check_all(stretch))
            };
            let threads =
                Vec::from_iter(parts.chunks(parts.len().div_ceil(MAX_THREADS)).map(start));
            threads.into_iter().try_for_each(|it| it.join().expect("a check does not panic"))
        })?;
        ensure(file.metadata()?.len() == offset, VerifyError::OtherBytes)
    }

    /// Checks that the network signed it, and that it names three distinct nodes.
    pub fn check_certificate(&self, certified: &Certified<Saved>) -> Result<(), VerifyError> {
        let encoded = codec::encode(certified);
        if !lock(&self.genuine).contains(&encoded) {
            ensure(certified.is_genuine(&self.network), VerifyError::Forged)?;
            let mut genuine = lock(&self.genuine);
            if genuine.len() >= CERTIFICATES_REMEMBERED {
                genuine.clear();
            }
            genuine.insert(encoded);
        }
        let [a, b, c] = certified.statement.replicas.map(|replica| replica.node);
        ensure(a != b && b != c && c != a, VerifyError::NotThreeNodes)
    }
}

/// Reads on from an offset, without moving the file's own, which threads share.
struct ReadAt<'a> {
    file: &'a File,
    offset: u64,
}

impl Read for ReadAt<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.offset).inspect(|&length| self.offset += length as u64)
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
    /// What has arrived of the first of them.
    buffer: Vec<u8>,
    /// Of the current part, up to the buffer.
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
            buffer: Vec::new(),
            checksum: blake3::Hasher::new(),
            empty_parts_match: empty_parts.all(|part| blake3::hash(&[]) == part.checksum.0),
            sha256: None,
        }
    }

    /// Takes the next bytes of the file.
    pub fn update(&mut self, mut bytes: &[u8]) -> Result<(), VerifyError> {
        self.sha256.iter_mut().for_each(|(_, hasher)| hasher.update(bytes));
        while let Some(&placed) = self.pieces.front() {
            let missing = placed.piece.size_bytes as usize - self.buffer.len();
            let Some((last, rest)) = bytes.split_at_checked(missing) else {
                self.buffer.extend_from_slice(bytes);
                return Ok(());
            };
            self.buffer.extend_from_slice(last);
            self.check_buffer(&placed)?;
            self.pieces.pop_front();
            bytes = rest;
        }
        ensure(bytes.is_empty(), VerifyError::OtherBytes)
    }

    /// How many of the last bytes are of a piece that is not whole yet. All before them have passed.
    pub fn unchecked_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Succeeds only if exactly the file's bytes were given.
    pub fn finish(mut self) -> Result<(), VerifyError> {
        self.update(&[])?;
        ensure(self.pieces.is_empty() && self.empty_parts_match, VerifyError::OtherBytes)?;
        let is_true = self.sha256.is_none_or(|(stated, hasher)| hasher.finalize()[..] == stated.0);
        ensure(is_true, VerifyError::OtherBytes)
    }

    fn check_buffer(&mut self, placed: &PlacedPiece) -> Result<(), VerifyError> {
        let plain = std::mem::take(&mut self.buffer);
        self.checksum.update(&plain);
        let encrypted = placed.part.key.encrypt_piece(placed.number, plain);
        ensure(is_piece(self.receipt, placed, &encrypted), VerifyError::OtherBytes)?;
        if placed.number + 1 == placed.part.pieces.len() {
            let checksum = std::mem::take(&mut self.checksum).finalize();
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

fn is_piece(receipt: &Receipt, placed: &PlacedPiece, encrypted: &[u8]) -> bool {
    let Some(within) = &placed.proof.within else {
        return DataRoot::of(encrypted) == placed.batch;
    };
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
