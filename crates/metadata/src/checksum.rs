//! The checksums that S3 clients send with their bytes, and expect to get back.

use std::fmt;

use base64::prelude::{BASE64_STANDARD, Engine};
use crc_fast::CrcAlgorithm;
use s3s::crypto::{self, Checksum as _};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Algorithm {
    Crc32,
    Crc32c,
    Crc64Nvme,
    Sha1,
    Sha256,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    pub algorithm: Algorithm,
    digest: Vec<u8>,
    /// If it is a checksum of the checksums of parts, how many there are.
    parts: Option<u32>,
}

/// How the checksum of a multipart upload follows from those of its parts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scheme {
    pub algorithm: Algorithm,
    /// A checksum of checksums, and not of the file's bytes.
    pub composite: bool,
}

/// Works out one checksum.
pub struct Hasher(Algorithm, Box<dyn Running>);

trait Running: Send {
    fn add(&mut self, bytes: &[u8]);
    fn digest(self: Box<Self>) -> Vec<u8>;
}

impl<C: crypto::Checksum + Send> Running for C {
    fn add(&mut self, bytes: &[u8]) {
        self.update(bytes);
    }

    fn digest(self: Box<Self>) -> Vec<u8> {
        self.finalize().as_ref().to_vec()
    }
}

impl Algorithm {
    pub const ALL: [Self; 5] =
        [Self::Crc32, Self::Crc32c, Self::Crc64Nvme, Self::Sha1, Self::Sha256];

    /// The header or trailer that carries it.
    pub fn header(self) -> &'static str {
        match self {
            Self::Crc32 => "x-amz-checksum-crc32",
            Self::Crc32c => "x-amz-checksum-crc32c",
            Self::Crc64Nvme => "x-amz-checksum-crc64nvme",
            Self::Sha1 => "x-amz-checksum-sha1",
            Self::Sha256 => "x-amz-checksum-sha256",
        }
    }

    /// As S3 spells it, such as `CRC32C`.
    pub fn name(self) -> String {
        self.header().trim_start_matches("x-amz-checksum-").to_ascii_uppercase()
    }

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|one| one.name().eq_ignore_ascii_case(name))
    }

    pub fn hasher(self) -> Hasher {
        let running: Box<dyn Running> = match self {
            Self::Crc32 => Box::new(crypto::Crc32::new()),
            Self::Crc32c => Box::new(crypto::Crc32c::new()),
            Self::Crc64Nvme => Box::new(crypto::Crc64Nvme::new()),
            Self::Sha1 => Box::new(crypto::Sha1::new()),
            Self::Sha256 => Box::new(crypto::Sha256::new()),
        };
        Hasher(self, running)
    }

    /// Only a CRC of the whole follows from those of the parts.
    pub fn crc(self) -> Option<CrcAlgorithm> {
        match self {
            Self::Crc32 => Some(CrcAlgorithm::Crc32IsoHdlc),
            Self::Crc32c => Some(CrcAlgorithm::Crc32Iscsi),
            Self::Crc64Nvme => Some(CrcAlgorithm::Crc64Nvme),
            Self::Sha1 | Self::Sha256 => None,
        }
    }
}

impl Hasher {
    pub fn update(&mut self, bytes: &[u8]) {
        self.1.add(bytes);
    }

    pub fn finish(self) -> Checksum {
        Checksum { algorithm: self.0, digest: self.1.digest(), parts: None }
    }
}

impl Checksum {
    /// Whether a client means this checksum. It may leave out the count of parts.
    pub fn is(&self, text: &str) -> bool {
        text == self.to_string() || text == self.base64()
    }

    pub fn base64(&self) -> String {
        BASE64_STANDARD.encode(&self.digest)
    }

    pub fn scheme(&self) -> Scheme {
        Scheme { algorithm: self.algorithm, composite: self.parts.is_some() }
    }

    pub(crate) fn xor(&mut self, mask: &[u8; 32]) {
        self.digest.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
    }

    fn as_crc(&self) -> u64 {
        self.digest.iter().fold(0, |crc, &byte| crc << 8 | u64::from(byte))
    }
}

impl Scheme {
    /// The checksum of parts that have these checksums and sizes.
    pub fn combine(self, parts: &[(&Checksum, u64)]) -> Checksum {
        let mut hasher = self.algorithm.hasher();
        let Some(crc) = self.algorithm.crc().filter(|_| !self.composite) else {
            parts.iter().for_each(|(part, _)| hasher.update(&part.digest));
            return Checksum { parts: Some(parts.len() as u32), ..hasher.finish() };
        };
        let empty = hasher.finish();
        let whole = parts.iter().fold(empty.as_crc(), |so_far, (part, size_bytes)| {
            crc_fast::checksum_combine(crc, so_far, part.as_crc(), *size_bytes)
        });
        Checksum { digest: whole.to_be_bytes()[8 - empty.digest.len()..].to_vec(), ..empty }
    }

    /// As S3 spells it.
    pub fn type_name(self) -> &'static str {
        if self.composite { "COMPOSITE" } else { "FULL_OBJECT" }
    }
}

impl fmt::Display for Checksum {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.base64())?;
        self.parts.map_or(Ok(()), |parts| write!(f, "-{parts}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(algorithm: Algorithm, bytes: &[u8]) -> Checksum {
        let mut hasher = algorithm.hasher();
        hasher.update(bytes);
        hasher.finish()
    }

    #[test]
    fn the_crc_of_the_parts_is_the_crc_of_the_whole() {
        for algorithm in Algorithm::ALL.into_iter().filter(|one| one.crc().is_some()) {
            let [first, second, none] = [&b"1234"[..], b"56789", b""].map(|b| of(algorithm, b));
            let parts = [(&first, 4), (&second, 5), (&none, 0)];
            let whole = Scheme { algorithm, composite: false }.combine(&parts);
            assert_eq!(whole, of(algorithm, b"123456789"));
        }
        assert_eq!(of(Algorithm::Crc32, b"123456789").as_crc(), 0xcbf4_3926);
    }
}
