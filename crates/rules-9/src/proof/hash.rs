//! Every hash that the trees use, one at a time or many at once in SIMD lanes.
//!
//! All are plain BLAKE3. Its documented interface uses lanes only within one long input, so this
//! file, alone, calls the library's undocumented `hash_many`. The tests hold it to the documented one.

use blake3::IncrementCounter;
use blake3::platform::{Platform, words_from_le_bytes_32};

pub(crate) const HASH_BYTES: usize = 32;
pub(crate) type Hash = [u8; HASH_BYTES];
/// One block of BLAKE3's input: two hashes, or a leaf.
pub(crate) type Pair = [u8; 2 * HASH_BYTES];

// From section 2 of the BLAKE3 specification.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

/// A hash function with one use, so that no hash can be passed off as one of another kind.
#[derive(Clone, Copy)]
pub(crate) struct Domain(&'static [u8; 32]);

impl Domain {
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
