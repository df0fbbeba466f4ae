//! The mix: a step's key, number and parents become the 256-bit mask for its label.
//!
//! Every parent but the last is absorbed by two rounds of Haraka-256 v2, after which each bit of
//! the state depends on each bit of that parent. The last goes through the whole published hash,
//! whose feed-forward keeps a known mask from giving a parent away. That hash's input does give one
//! away: see [`crate::mix_state`].

use crate::{Label, PARENTS};

/// Haraka v2's round constants: for each round, two AES rounds on each of two halves.
#[rustfmt::skip]
pub(crate) const CONSTANTS: [[[u128; 2]; 2]; 5] = [
    [[0x0684704ce620c00ab2c5fef075817b9d, 0x8b66b4e188f3a06b640f6ba42f08f717],
     [0x3402de2d53f28498cf029d609f029114, 0x0ed6eae62e7b4f08bbf3bcaffd5b4f79]],
    [[0xcbcfb0cb4872448b79eecd1cbe397044, 0x7eeacdee6e9032b78d5335ed2b8a057b],
     [0x67c28f435e2e7cd0e2412761da4fef1b, 0x2924d9b0afcacc07675ffde21fc70b3b]],
    [[0xab4d63f1e6867fe9ecdb8fcab9d465ee, 0x1c30bf84d4b7cd645b2a404fad037e33],
     [0xb2cc0bb9941723bf69028b2e8df69800, 0xfa0478a6de6f55724aaa9ec85c9d2d8a]],
    [[0xdfb49f2b6b772a120efa4f2e29129fd4, 0x1ea10344f449a23632d611aebb6a12ee],
     [0xaf0449884b0500845f9600c99ca8eca6, 0x21025ed89d199c4f78a2c7e327e593ec]],
    [[0xbf3aaaf8a759c9b7b9282ecd82d40173, 0x6260700d6186b01737f2efd910307d6b],
     [0x5aca45c22130044381c29153f6fc9ac6, 0x9223973c226b68bb2caf92e836d1943a]],
];

pub(crate) const ABSORBING_ROUNDS: usize = 2;

/// One or more 256-bit Haraka states, each two AES blocks.
pub(crate) trait State: Copy {
    fn xor(self, other: Self) -> Self;
    /// One AES round on each half, with that half's round key.
    fn aes_round(self, keys: [u128; 2]) -> Self;
    /// Deals the halves' 32-bit words out alternately: `a0 b0 a1 b1`, `a2 b2 a3 b3`.
    fn interleave(self) -> Self;
}

/// The mask for a step that starts from `start` and whose parents `parent` fetches.
#[inline(always)]
pub(crate) fn mix<S: State>(start: S, mut parent: impl FnMut(usize) -> S) -> S {
    let mut state = start;
    for index in 0..PARENTS - 1 {
        state = permute(state.xor(parent(index)), ABSORBING_ROUNDS);
    }
    haraka(state.xor(parent(PARENTS - 1)))
}

#[inline(always)]
pub(crate) fn haraka<S: State>(input: S) -> S {
    permute(input, CONSTANTS.len()).xor(input)
}

#[inline(always)]
pub(crate) fn permute<S: State>(mut state: S, rounds: usize) -> S {
    for &[first, second] in &CONSTANTS[..rounds] {
        state = state.aes_round(first).aes_round(second).interleave();
    }
    state
}

impl State for Label {
    #[inline]
    fn xor(self, other: Self) -> Self {
        std::array::from_fn(|byte| self[byte] ^ other[byte])
    }

    fn aes_round(mut self, keys: [u128; 2]) -> Self {
        for (half, key) in self.as_chunks_mut::<16>().0.iter_mut().zip(keys) {
            aes::hazmat::cipher_round(half.into(), &key.to_le_bytes().into());
        }
        self
    }

    fn interleave(self) -> Self {
        let words = self.as_chunks::<4>().0;
        let dealt = [0, 4, 1, 5, 2, 6, 3, 7].map(|word| words[word]);
        std::array::from_fn(|byte| dealt.as_flattened()[byte])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn haraka_gives_its_published_test_vector() {
        let input: Label = std::array::from_fn(|byte| byte as u8);
        let published = "8027ccb87949774b78d0545fb72bf70c695c2a0923cbd47bba1159efbf2b2c1c";
        assert_eq!(hex::encode(haraka(input)), published);
    }
}
