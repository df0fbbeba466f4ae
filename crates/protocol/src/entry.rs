//! Files, as their gateway describes them. The ledger and the nodes never see any of this in the
//! clear. `docs/design/files.md` has the formats.

use std::fmt;
use std::ops::Range;

use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher, StreamCipherSeek};
use codec::byte_string;
use proof::{CHUNK_BYTES, DataRoot};
use serde::{Deserialize, Serialize};

use crate::{DescribedPart, Description, DescriptionHash, NameCommitment, Salt};

/// Any ciphertext decrypts to something under some key. This makes that something no record.
const RECORD_MARK: [u8; 8] = *b"record 1";

byte_string! {
    /// The BLAKE3 hash of some plaintext, as `b3sum` prints it.
    Checksum, 32
}

byte_string! {
    /// The SHA-256 of a whole file, as `sha256sum` prints it.
    Sha256, 32
}

byte_string! {
    /// A random value that a client sends with a deletion, by which it can recognize the tombstone.
    DeletionId, 32
}

/// One version of one name. It exists once it is saved, along with every batch that it names.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    /// What it is called.
    pub label: Label,
    /// The file's bytes, in order. `None` for what is not a file, such as a bucket or a deletion.
    #[serde(deserialize_with = "Option::deserialize")]
    pub content: Option<Vec<Part>>,
}

/// What a file is called, and whatever else its gateway wants back after losing its disk.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Label {
    /// Whose it is.
    pub tenant: String,
    /// Its bucket.
    pub bucket: String,
    /// Its name in the bucket.
    pub key: String,
    /// Of two entries with one name, the greater is the later.
    pub version: u64,
    /// Of the whole file, unless its gateway never saw all of it in order. A tombstone has no
    /// bytes to hash, and keeps its [`DeletionId`] here.
    #[serde(deserialize_with = "Option::deserialize")]
    pub sha256: Option<Sha256>,
    /// Only the gateway knows what this means.
    #[serde(with = "codec::blob")]
    pub metadata: Vec<u8>,
}

/// A version, which prints as S3 writes it.
#[derive(Debug, Clone, Copy)]
pub struct VersionId(pub u64);

/// Bytes that were written in one go, under a key of their own: a whole file, or one part of a
/// multipart upload.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Part {
    /// Opens these bytes and no others.
    pub key: FileKey,
    /// Of the plaintext.
    pub checksum: Checksum,
    /// Where the ciphertext lies, in order.
    pub pieces: Vec<Piece>,
}

/// A run of chunks in one batch. Its last chunk is filled with zeros before it is encrypted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Piece {
    /// The batch's hash. `None` is the one that holds the entry, which cannot contain its own hash.
    #[serde(deserialize_with = "Option::deserialize")]
    pub batch: Option<DataRoot>,
    /// Where it starts.
    pub first_chunk: u32,
    /// How long it is, without the zeros.
    pub size_bytes: u32,
}

/// What a batch's directory holds for each entry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// The entry itself.
    Entry(Entry),
    /// An entry with too many pieces for a directory is encoded, and written as a file is.
    Spilled(Part, DescriptionHash),
}

/// A ChaCha20 key for one part or one record. It cannot be printed by accident.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileKey(#[serde(with = "codec::byte_string")] pub [u8; 32]);

impl Entry {
    /// The file's parts, if it has any.
    pub fn parts(&self) -> &[Part] {
        self.content.as_deref().unwrap_or_default()
    }

    /// The file's size.
    pub fn size_bytes(&self) -> u64 {
        self.parts().iter().map(Part::size_bytes).sum()
    }

    /// All of it that can be shown to others.
    pub fn description(&self) -> Description {
        let Label { tenant, bucket, key, version, sha256, metadata: _ } = self.label.clone();
        let describe =
            |part: &Part| DescribedPart { blake3: part.checksum, pieces: part.pieces.clone() };
        let content = self.content.as_ref().map(|parts| parts.iter().map(describe).collect());
        Description { tenant, bucket, key, version, sha256, content }
    }
}

impl Part {
    /// The size of its plaintext.
    pub fn size_bytes(&self) -> u64 {
        self.pieces.iter().map(|piece| u64::from(piece.size_bytes)).sum()
    }
}

impl Label {
    /// Its version, as S3 writes it.
    pub fn version_id(&self) -> VersionId {
        VersionId(self.version)
    }
}

impl fmt::Display for VersionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl Piece {
    /// The chunks that it takes up.
    pub fn chunks(&self) -> Range<u32> {
        let count = self.size_bytes.div_ceil(CHUNK_BYTES as u32);
        self.first_chunk..self.first_chunk.saturating_add(count)
    }
}

impl Record {
    /// The bytes that go before a record's body: the mark, and the body's length.
    pub const HEAD_BYTES: usize = RECORD_MARK.len() + size_of::<u32>();

    /// The bytes that follow a record's body, and are not encrypted.
    pub const COMMITMENT_BYTES: usize = size_of::<NameCommitment>();

    /// The record of an entry that was written as this part.
    pub fn spilled(entry: &Entry, spill: Part) -> Self {
        Self::Spilled(spill, entry.description().hash())
    }

    /// How much of a directory it takes.
    pub fn size_bytes(&self) -> usize {
        Self::HEAD_BYTES + codec::encode(self).len() + Self::COMMITMENT_BYTES
    }

    /// The record as it lies in a directory: its ciphertext, and then the commitment to its
    /// entry's description.
    pub fn encrypt(&self, key: &FileKey) -> Vec<u8> {
        let body = codec::encode(self);
        let mut bytes = [&RECORD_MARK[..], &(body.len() as u32).to_le_bytes(), &body].concat();
        key.apply(0, 0, &mut bytes);
        let description = match self {
            Self::Entry(entry) => entry.description().hash(),
            Self::Spilled(_, description) => *description,
        };
        bytes.extend(description.commit(&Salt::of(key)).0);
        bytes
    }

    /// The length of the body that follows a decrypted head, if it is one.
    pub fn body_bytes(head: &[u8]) -> Option<usize> {
        let length = head.strip_prefix(&RECORD_MARK)?.try_into().ok()?;
        Some(u32::from_le_bytes(length) as usize)
    }
}

impl FileKey {
    /// Makes a fresh key.
    pub fn generate() -> Self {
        Self(rand::random())
    }

    /// Encrypts or decrypts bytes that lie so far into a part's `piece`th piece. A record is
    /// piece 0 of its own key. Integrity comes from the data root.
    pub fn apply(&self, piece: usize, offset_bytes: u32, bytes: &mut [u8]) {
        let mut nonce = [0; 12];
        nonce[..8].copy_from_slice(&(piece as u64).to_le_bytes());
        let mut cipher = ChaCha20::new(&self.0.into(), &nonce.into());
        cipher.seek(offset_bytes);
        cipher.apply_keystream(bytes);
    }

    /// A part's `piece`th piece as it lies in a segment, from its plaintext.
    pub fn encrypt_piece(&self, piece: usize, mut bytes: Vec<u8>) -> Vec<u8> {
        bytes.resize(bytes.len().next_multiple_of(CHUNK_BYTES), 0);
        self.apply(piece, 0, &mut bytes);
        bytes
    }
}

impl fmt::Debug for FileKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("FileKey(…)")
    }
}
