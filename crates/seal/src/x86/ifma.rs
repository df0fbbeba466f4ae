//! Eight words to a vector, multiplied with AVX-512's 52-bit multiply-add.

use std::arch::x86_64::*;

use super::vector::{Vector, instructions};
use crate::Label;
use crate::field::FOLD;

impl Vector for __m512i {
    const LANES: usize = 8;
    const SIGNED: bool = false;

    instructions! {
        splat(word: u64) = _mm512_set1_epi64(word as i64);
        add(self: Self, other: Self) = _mm512_add_epi64(self, other);
        sub(self: Self, other: Self) = _mm512_sub_epi64(self, other);
        and(self: Self, other: Self) = _mm512_and_si512(self, other);
        or(self: Self, other: Self) = _mm512_or_si512(self, other);
        xor(self: Self, other: Self) = _mm512_xor_si512(self, other);
        shl(self: Self, bits: u32) = _mm512_sllv_epi64(self, Self::splat(bits.into()));
        shr(self: Self, bits: u32) = _mm512_srlv_epi64(self, Self::splat(bits.into()));
        add_fold(self: Self, small: Self, shift: u32) =
            _mm512_madd52lo_epu64(self, small, Self::splat(FOLD << shift));
    }

    #[inline(always)]
    fn is_zero(self) -> bool {
        // SAFETY: AVX-512 is present (see the parent module).
        unsafe { _mm512_test_epi64_mask(self, self) == 0 }
    }

    #[inline(always)]
    fn load(labels: &[Label]) -> [Self; 4] {
        // SAFETY: eight labels are four vectors.
        transpose(unsafe { labels[..8].as_ptr().cast::<[Self; 4]>().read_unaligned() })
    }

    #[inline(always)]
    fn store(words: [Self; 4], labels: &mut [Label]) {
        // SAFETY: eight labels are four vectors.
        unsafe { labels[..8].as_mut_ptr().cast::<[Self; 4]>().write_unaligned(transpose(words)) }
    }

    /// The multiplier itself ignores the other bits.
    #[inline(always)]
    fn factor(self) -> Self {
        self
    }

    #[inline(always)]
    fn doubled(self) -> Self {
        self.add(self)
    }

    #[inline(always)]
    fn add_product([low, high]: [Self; 2], a: Self, b: Self) -> [Self; 2] {
        // SAFETY: IFMA is present (see the parent module).
        unsafe { [_mm512_madd52lo_epu64(low, a, b), _mm512_madd52hi_epu64(high, a, b)] }
    }

    #[inline(always)]
    fn add_multiple(columns: [Self; 2], word: Self, constant: u64) -> [Self; 2] {
        Self::add_product(columns, word, Self::splat(constant))
    }
}

/// Transposes the four-by-four words in each half of these vectors, which is its own inverse.
#[inline(always)]
fn transpose([a, b, c, d]: [__m512i; 4]) -> [__m512i; 4] {
    // SAFETY: AVX-512 is present (see the parent module).
    unsafe {
        let even = (_mm512_unpacklo_epi64(a, b), _mm512_unpacklo_epi64(c, d));
        let odd = (_mm512_unpackhi_epi64(a, b), _mm512_unpackhi_epi64(c, d));
        let low = _mm512_setr_epi64(0, 1, 8, 9, 4, 5, 12, 13);
        let high = _mm512_setr_epi64(2, 3, 10, 11, 6, 7, 14, 15);
        [
            _mm512_permutex2var_epi64(even.0, low, even.1),
            _mm512_permutex2var_epi64(odd.0, low, odd.1),
            _mm512_permutex2var_epi64(even.0, high, even.1),
            _mm512_permutex2var_epi64(odd.0, high, odd.1),
        ]
    }
}
