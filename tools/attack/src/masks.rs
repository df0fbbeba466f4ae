//! Attacks on the mask, by an uploader who knows an accomplice's pad and wants it to store less.
//!
//! Each attack also runs against a cipher that is weak on purpose, to show that it can succeed.

use aes::Aes256;
use aes::cipher::{Array, BlockCipherEncrypt, KeyInit};
use proof::{Batch, DataRoot, Mask};
use serde::Serialize;

const BLOCK_BYTES: usize = 16;
/// How many bits of each block grinding tries to make zero. It expects `2^(b * 2^b)` tries for `b`
/// bits, so two take 256 tries, and three would take 16 million.
const GROUND_BITS: u32 = 2;
/// Sixteen times what [`GROUND_BITS`] is expected to take.
const TRIES: u64 = 4096;
/// Picking the best of [`TRIES`] random strings saves about 12 bits in all, whatever the cipher.
pub const CHANCE_BITS: f64 = 40.0;
const PLACE: &[u8] = b"an accomplice's pad and replica";

/// A way to mask a batch `D` with a pad `P`, under keys that depend on the hash of `D`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cipher {
    /// The one that nodes use.
    Real,
    /// `P[j] ^ D[j] ^ AES(k, j)`.
    Stream,
    /// `P[j] ^ AES(k, D[j] ^ j)`.
    PublicTweak,
}

impl Cipher {
    fn mask(self, pad: &[u8], data: &[u8], hash: DataRoot) -> Vec<u8> {
        let mut masked = data.to_vec();
        let aes = Aes256::new(&hash.0.into());
        let encrypt = |bytes: &mut [u8]| {
            aes.encrypt_blocks(Array::cast_slice_from_core_mut(bytes.as_chunks_mut().0));
        };
        match self {
            Self::Real => real_mask(pad, hash).apply(pad, &mut masked).expect("equal sizes"),
            Self::Stream => {
                let mut stream = counters(pad.len());
                encrypt(&mut stream);
                xor(&mut masked, &stream);
                xor(&mut masked, pad);
            }
            Self::PublicTweak => {
                xor(&mut masked, &counters(pad.len()));
                encrypt(&mut masked);
                xor(&mut masked, pad);
            }
        }
        masked
    }

    /// Uploads the pad itself, in the hope that the two cancel. Returns the share of the masked
    /// blocks that the node can then make from the batch's public hash alone.
    pub fn upload_the_pad(self, pad: &[u8]) -> f64 {
        let hash = DataRoot::of(pad);
        let zeros = vec![0; pad.len()];
        share_of_equal_blocks(&self.mask(pad, pad, hash), &self.mask(&zeros, &zeros, hash))
    }

    /// Uploads blocks that depend only on the top bits of the pad's, and changes the last block
    /// until the keys happen to cancel those bits. Returns how many bits the best try saves in all.
    pub fn grind(self, pad: &[u8]) -> f64 {
        let mut data = counters(pad.len());
        for (block, pad) in data.chunks_mut(BLOCK_BYTES).zip(pad.chunks(BLOCK_BYTES)) {
            block[0] ^= top_bits(pad);
        }
        let last_block = pad.len() - BLOCK_BYTES;
        let saved_by = |nonce: u64| {
            data[last_block..][..8].copy_from_slice(&nonce.to_le_bytes());
            redundant_top_bits(&self.mask(pad, &data, DataRoot::of(&data))[..last_block])
        };
        (0..TRIES).map(saved_by).fold(0.0, f64::max)
    }
}

/// Uploads what would mask to zeros under the keys for a guessed hash. Returns the share of blocks
/// that are zero if the keys ignored the upload's true hash, and under the real keys.
pub fn upload_unmasked_zeros(pad: &[u8]) -> [f64; 2] {
    let guess = DataRoot([0; 32]);
    let zeros = vec![0; pad.len()];
    let mut data = zeros.clone();
    real_mask(pad, guess).remove(pad, &mut data).expect("equal sizes");
    [guess, DataRoot::of(&data)]
        .map(|hash| share_of_equal_blocks(&Cipher::Real.mask(pad, &data, hash), &zeros))
}

fn real_mask(pad: &[u8], hash: DataRoot) -> Mask {
    Mask::new(PLACE, &Batch::full(pad.len(), hash))
}

fn counters(size_bytes: usize) -> Vec<u8> {
    (0..(size_bytes / BLOCK_BYTES) as u128).flat_map(u128::to_le_bytes).collect()
}

fn xor(bytes: &mut [u8], other: &[u8]) {
    bytes.iter_mut().zip(other).for_each(|(byte, other)| *byte ^= other);
}

fn top_bits(block: &[u8]) -> u8 {
    block[0] >> (u8::BITS - GROUND_BITS)
}

fn share_of_equal_blocks(one: &[u8], other: &[u8]) -> f64 {
    let pairs = one.chunks(BLOCK_BYTES).zip(other.chunks(BLOCK_BYTES));
    pairs.filter(|(one, other)| one == other).count() as f64 / (one.len() / BLOCK_BYTES) as f64
}

/// What an ideal entropy coder would save on the top bits of all blocks.
fn redundant_top_bits(masked: &[u8]) -> f64 {
    let mut counts = [0.0; 1 << GROUND_BITS];
    masked.chunks(BLOCK_BYTES).for_each(|block| counts[usize::from(top_bits(block))] += 1.0);
    let expected = counts.iter().sum::<f64>() / counts.len() as f64;
    counts.iter().filter(|&&count| count > 0.0).map(|count| count * (count / expected).log2()).sum()
}

#[cfg(test)]
mod tests {
    use seal::{Key, Params};

    use super::*;

    fn pad() -> Vec<u8> {
        let params = Params::new(16 << 10, 2).unwrap();
        let mut pad = vec![0; params.segment_bytes()];
        seal::seal(&params, &Key::for_pad(&params, PLACE), &mut pad).unwrap();
        pad
    }

    #[test]
    fn uploading_the_pad_saves_everything_with_a_stream_cipher_and_nothing_with_the_real_one() {
        assert_eq!([Cipher::Stream, Cipher::Real].map(|it| it.upload_the_pad(&pad())), [1.0, 0.0]);
    }

    #[test]
    fn grinding_saves_two_bits_a_block_with_a_public_tweak_and_nothing_with_the_real_one() {
        let pad = pad();
        assert_eq!(Cipher::PublicTweak.grind(&pad), 2.0 * (pad.len() / BLOCK_BYTES - 1) as f64);
        assert!(Cipher::Real.grind(&pad) < CHANCE_BITS);
    }

    #[test]
    fn no_upload_masks_to_zeros_unless_the_keys_ignore_its_hash() {
        assert_eq!(upload_unmasked_zeros(&pad()), [1.0, 0.0]);
    }
}
