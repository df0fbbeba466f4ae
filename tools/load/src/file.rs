//! A file of the traffic.

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub(crate) const BUCKET: &str = "load";
const CHUNK_BYTES: usize = 128 << 10;

/// A file is made from its name, so none need be kept to check a read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct File {
    pub(crate) name: u128,
    pub(crate) size_bytes: usize,
}

impl File {
    pub(crate) fn fresh(size_bytes: usize) -> Self {
        Self { name: rand::random(), size_bytes }
    }

    pub(crate) fn key(&self) -> String {
        format!("{:032x}", self.name)
    }

    pub(crate) fn bytes(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.size_bytes];
        self.contents().fill(&mut bytes);
        bytes
    }

    /// The same bytes, made as they are needed.
    pub(crate) fn chunks(self) -> impl Iterator<Item = Vec<u8>> + Send {
        self.chunks_of(0..self.size_bytes)
    }

    pub(crate) fn chunks_of(self, part: Range<usize>) -> impl Iterator<Item = Vec<u8>> + Send {
        let mut contents = self.contents();
        contents.set_position(part.start as u64);
        part.clone().step_by(CHUNK_BYTES).map(move |start| {
            let mut chunk = vec![0; CHUNK_BYTES.min(part.end - start)];
            contents.fill(&mut chunk);
            chunk
        })
    }

    /// Whether the file has these bytes at this offset.
    pub(crate) fn has_at(&self, offset: usize, bytes: &[u8]) -> bool {
        let mut contents = self.contents();
        contents.set_position(offset as u64);
        let mut expected = vec![0; bytes.len()];
        contents.fill(&mut expected);
        offset + bytes.len() <= self.size_bytes && expected == bytes
    }

    fn contents(&self) -> blake3::OutputReader {
        blake3::Hasher::new().update(&self.name.to_le_bytes()).finalize_xof()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_the_same_whole_or_in_chunks_and_any_other_bytes_are_noticed() {
        let file = File::fresh(2 * CHUNK_BYTES + 77);
        let mut bytes = file.bytes();
        assert_eq!(file.chunks().flatten().collect::<Vec<_>>(), bytes);
        assert!(file.has_at(1001, &bytes[1001..]));
        assert!(!file.has_at(1000, &bytes[1001..]));
        assert!(!File { size_bytes: bytes.len() - 1, ..file }.has_at(0, &bytes));
        bytes[CHUNK_BYTES] ^= 1;
        assert!(!file.has_at(0, &bytes));
    }
}
