//! Every hash that the trees use, one at a time or many at once in SIMD lanes.
//!
//! All are plain BLAKE3. Its documented interface uses lanes only within one long input, so this
//! file, alone, calls the library's undocumented `hash_many`. The tests hold it to the documented one.

use blake3::IncrementCounter;
use blake3::hazmat::{self, Mode};
use blake3::platform::{Platform, words_from_le_bytes_32};

pub(crate) const HASH_BYTES: usize = 32;
pub(crate) type Hash = [u8; HASH_BYTES];
/// One block of BLAKE3's input: two hashes, or a leaf.
pub(crate) type Pair = [u8; 2 * HASH_BYTES];

// From section 2 of the BLAKE3 specification.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const PARENT: u8 = 4;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;
const IV: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

/// A hash function with one use, so that no hash can be passed off as one of another kind.
#[derive(Clone, Copy)]
pub(crate) struct Domain(&'static [u8; 32]);

impl Domain {
    pub(crate) const LEAF: Self = Self(b"lanternvault 1 sealed leaf......");
    pub(crate) const PARENT: Self = Self(b"lanternvault 1 parent...........");
    pub(crate) const COMMITMENT: Self = Self(b"lanternvault 1 commitment.......");
    pub(crate) const SECTOR: Self = Self(b"lanternvault 1 sector root......");
    pub(crate) const BATCH: Self = Self(b"lanternvault 1 batch............");
    pub(crate) const SHARED_SEGMENT: Self = Self(b"lanternvault 1 shared segment...");
    pub(crate) const SEED: Self = Self(b"lanternvault 1 seed.............");

    pub(crate) fn hash(self, input: &[u8]) -> Hash {
        blake3::keyed_hash(self.0, input).into()
    }

    pub(crate) fn hash_each(self, inputs: &[Pair]) -> Vec<Hash> {
        let flags = KEYED_HASH | CHUNK_START | CHUNK_END | ROOT;
        in_lanes(inputs, &words_from_le_bytes_32(self.0), None, [flags, 0, 0])
    }
}

/// The lowest level of BLAKE3's own tree, for chunks that start at chunk `first` of an input.
pub(crate) fn data_chunks(chunks: &[[u8; blake3::CHUNK_LEN]], first: u32) -> Vec<Hash> {
    in_lanes(chunks, &IV, Some(first), [0, CHUNK_START, CHUNK_END])
}

/// The next level of BLAKE3's own tree, below its root.
pub(crate) fn data_parents(children: &[Pair]) -> Vec<Hash> {
    in_lanes(children, &IV, None, [PARENT, 0, 0])
}

pub(crate) fn data_parent(left: &Hash, right: &Hash) -> Hash {
    hazmat::merge_subtrees_non_root(left, right, Mode::Hash)
}

pub(crate) fn data_root(left: &Hash, right: &Hash) -> Hash {
    hazmat::merge_subtrees_root(left, right, Mode::Hash).into()
}

fn in_lanes<const N: usize>(
    inputs: &[[u8; N]],
    key: &[u32; 8],
    count_from: Option<u32>,
    [every_block, first_block, last_block]: [u8; 3],
) -> Vec<Hash> {
    let inputs: Vec<&[u8; N]> = inputs.iter().collect();
    let mut hashes = vec![[0; HASH_BYTES]; inputs.len()];
    Platform::detect().hash_many(
        &inputs,
        key,
        count_from.unwrap_or(0).into(),
        if count_from.is_some() { IncrementCounter::Yes } else { IncrementCounter::No },
        every_block,
        first_block,
        last_block,
        hashes.as_flattened_mut(),
    );
    hashes
}

#[cfg(test)]
mod tests {
    use blake3::hazmat::HasherExt;

    use super::*;

    #[test]
    fn lanes_agree_with_the_documented_interface_at_every_width() {
        let mut bytes = [0; 40 * blake3::CHUNK_LEN];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        for count in 0..40 {
            let (pairs, chunks) = (&bytes.as_chunks().0[..count], &bytes.as_chunks().0[..count]);
            let leaves = Domain::LEAF.hash_each(pairs);
            let (parents, values) = (data_parents(pairs), data_chunks(chunks, 3));
            for i in 0..count {
                assert_eq!(leaves[i], Domain::LEAF.hash(&pairs[i]));
                let halves = pairs[i].as_chunks().0;
                assert_eq!(parents[i], data_parent(&halves[0], &halves[1]));
                let mut hasher = blake3::Hasher::new();
                hasher.set_input_offset(((3 + i) * blake3::CHUNK_LEN) as u64);
                assert_eq!(values[i], hasher.update(&chunks[i]).finalize_non_root());
            }
        }
    }
}
