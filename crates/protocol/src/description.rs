//! What a file is, without what opens it, and how a certificate comes to cover that.
//!
//! Each record in a batch is followed by a salted hash of its entry's [`Description`]. The batch's
//! hash covers those 32 bytes like any others, and nodes cannot tell them from ciphertext. Whoever
//! is given the description and the salt can check them against a certificate, and gains no key.

use codec::byte_string;
use serde::{Deserialize, Serialize};

use crate::{Checksum, FileKey, Piece, Sha256};

/// An [`Entry`](crate::Entry) without its keys and its gateway's metadata.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Description {
    /// Whose it is.
    pub tenant: String,
    /// Its bucket.
    pub bucket: String,
    /// Its name in the bucket.
    pub key: String,
    /// Of two entries with one name, the greater is the later.
    pub version: u64,
    /// Of the whole file, if the entry has it.
    #[serde(deserialize_with = "Option::deserialize")]
    pub sha256: Option<Sha256>,
    /// `None` for what is not a file.
    #[serde(deserialize_with = "Option::deserialize")]
    pub content: Option<Vec<DescribedPart>>,
}

/// A [`Part`](crate::Part) without its key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DescribedPart {
    /// Of the plaintext.
    pub blake3: Checksum,
    /// Where the ciphertext lies, in order.
    pub pieces: Vec<Piece>,
}

byte_string! {
    /// The hash of an encoded [`Description`]. It is not salted, so it is never stored in the clear.
    DescriptionHash, 32
}

byte_string! {
    /// Keeps those who see a [`NameCommitment`] from testing guesses at what it is for.
    Salt, 32
}

byte_string! {
    /// Binds one [`Description`], and hides it from whoever lacks the [`Salt`].
    NameCommitment, 32
}

impl Description {
    /// What a commitment is made from.
    pub fn hash(&self) -> DescriptionHash {
        DescriptionHash(blake3::derive_key("lanternvault description 1", &codec::encode(self)))
    }

    /// The file's parts, if it has any.
    pub fn parts(&self) -> &[DescribedPart] {
        self.content.as_deref().unwrap_or_default()
    }

    /// The file's size.
    pub fn size_bytes(&self) -> u64 {
        self.parts().iter().map(DescribedPart::size_bytes).sum()
    }
}

impl DescribedPart {
    /// The size of its plaintext.
    pub fn size_bytes(&self) -> u64 {
        self.pieces.iter().map(|piece| u64::from(piece.size_bytes)).sum()
    }
}

impl DescriptionHash {
    /// The commitment to it under this salt.
    pub fn commit(&self, salt: &Salt) -> NameCommitment {
        let salted = [salt.0, self.0];
        NameCommitment(blake3::derive_key("lanternvault name commitment 1", salted.as_flattened()))
    }
}

impl Salt {
    /// That of the record with this key. It does not give the key away.
    pub fn of(record: &FileKey) -> Self {
        Self(blake3::derive_key("lanternvault name salt 1", &record.0))
    }
}
