//! Fair choices that everyone derives alike from a beacon.

use crate::proof::hash::Domain;

/// Sixteen blocks of BLAKE3's output, which its widest lanes make at once.
const BUFFER_WORDS: usize = 128;

codec::byte_string!(
    /// The hash of a beacon: randomness that nobody knew in advance.
    Seed,
    32
);

impl Seed {
    /// The seed of a beacon, given in its one encoding.
    pub(crate) fn of(beacon: &[u8]) -> Self {
        Self(Domain::SEED.hash(beacon))
    }
}

/// An endless stream of uniform numbers. Streams that differ in any input are independent.
pub struct Dice {
    stream: blake3::OutputReader,
    words: [[u8; 8]; BUFFER_WORDS],
    used: usize,
}

impl Dice {
    /// The stream for one `purpose`, such as "placement", applied to whatever `context` names.
    pub(crate) fn new(seed: &Seed, purpose: &str, context: &[u8]) -> Self {
        let stream = blake3::Hasher::new_keyed(&seed.0)
            .update(&(purpose.len() as u64).to_le_bytes())
            .update(purpose.as_bytes())
            .update(context)
            .finalize_xof();
        Self { stream, words: [[0; 8]; BUFFER_WORDS], used: BUFFER_WORDS }
    }

    /// One of `0..n`, each exactly as likely as the others; 0 if there are none.
    #[inline]
    pub(crate) fn below(&mut self, n: u64) -> u64 {
        loop {
            // Lemire's method: scale a word, and reject the 2^64 mod n words that would favour some.
            let scaled = u128::from(self.word()) * u128::from(n);
            let fraction = scaled as u64;
            if fraction >= n || fraction >= n.wrapping_neg() % n {
                return (scaled >> 64) as u64;
            }
        }
    }

    #[inline]
    pub(crate) fn word(&mut self) -> u64 {
        if self.used == BUFFER_WORDS {
            self.stream.fill(self.words.as_flattened_mut());
            self.used = 0;
        }
        self.used += 1;
        u64::from_le_bytes(self.words[self.used - 1])
    }
}
