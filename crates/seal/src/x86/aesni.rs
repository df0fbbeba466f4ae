//! The mix's state with each half in a register of its own, for processors without AVX-512.

use std::arch::x86_64::*;
use std::mem::transmute;

use super::masks::States;
use crate::Label;
use crate::mix::State;

/// A register that holds the same half of one or more labels.
pub(super) trait Register: Copy {
    const LABELS: usize;

    /// The low halves and the high halves of these labels.
    fn load<'a>(label: impl Fn(usize) -> &'a Label) -> [Self; 2];
    /// One of the labels that were loaded.
    fn label(halves: [Self; 2], index: usize) -> Label;
    /// Numbers from `first`, each `stride` more than the last.
    fn counting(first: u64, stride: u64) -> Self;
    fn xor(self, other: Self) -> Self;
    fn aes_round(self, key: u128) -> Self;
    fn interleave(halves: [Self; 2]) -> [Self; 2];
}

/// `N` pairs of registers side by side, so that one's rounds fill the others' waits.
#[derive(Clone, Copy)]
pub(super) struct Halves<R, const N: usize>([[R; 2]; N]);

impl<R: Register, const N: usize> States for Halves<R, N> {
    const LABELS: usize = N * R::LABELS;

    #[inline(always)]
    fn gather<'a>(label: impl Fn(usize) -> &'a Label) -> Self {
        let mut state = Self([[R::counting(0, 0); 2]; N]);
        for (pair, halves) in state.0.iter_mut().enumerate() {
            *halves = R::load(|index| label(pair * R::LABELS + index));
        }
        state
    }

    #[inline(always)]
    fn numbered(mut self, first: u64, stride: u64) -> Self {
        for (pair, [low, _]) in self.0.iter_mut().enumerate() {
            *low = low.xor(R::counting(first + (pair * R::LABELS) as u64 * stride, stride));
        }
        self
    }

    #[inline(always)]
    fn label(&self, index: usize) -> Label {
        R::label(self.0[index / R::LABELS], index % R::LABELS)
    }
}

impl<R: Register, const N: usize> State for Halves<R, N> {
    #[inline(always)]
    fn xor(mut self, other: Self) -> Self {
        for (half, other) in self.0.as_flattened_mut().iter_mut().zip(other.0.as_flattened()) {
            *half = half.xor(*other);
        }
        self
    }

    #[inline(always)]
    fn aes_round(mut self, [left, right]: [u128; 2]) -> Self {
        for [a, b] in &mut self.0 {
            (*a, *b) = (a.aes_round(left), b.aes_round(right));
        }
        self
    }

    #[inline(always)]
    fn interleave(mut self) -> Self {
        for halves in &mut self.0 {
            *halves = R::interleave(*halves);
        }
        self
    }
}

impl Register for __m128i {
    const LABELS: usize = 1;

    #[inline(always)]
    fn load<'a>(label: impl Fn(usize) -> &'a Label) -> [Self; 2] {
        // SAFETY: any 32 bytes are two vectors.
        unsafe { label(0).as_ptr().cast::<[Self; 2]>().read_unaligned() }
    }

    #[inline(always)]
    fn label(halves: [Self; 2], _: usize) -> Label {
        // SAFETY: any two vectors are 32 bytes.
        unsafe { transmute(halves) }
    }

    #[inline(always)]
    fn counting(first: u64, _: u64) -> Self {
        // SAFETY: every x86-64 has SSE2.
        unsafe { _mm_cvtsi64_si128(first as i64) }
    }

    #[inline(always)]
    fn xor(self, other: Self) -> Self {
        // SAFETY: every x86-64 has SSE2.
        unsafe { _mm_xor_si128(self, other) }
    }

    #[inline(always)]
    fn aes_round(self, key: u128) -> Self {
        // SAFETY: any 16 bytes are a vector, and AES-NI is present (see the parent module).
        unsafe { _mm_aesenc_si128(self, transmute::<u128, Self>(key)) }
    }

    #[inline(always)]
    fn interleave([a, b]: [Self; 2]) -> [Self; 2] {
        // SAFETY: every x86-64 has SSE2.
        unsafe { [_mm_unpacklo_epi32(a, b), _mm_unpackhi_epi32(a, b)] }
    }
}

impl Register for __m256i {
    const LABELS: usize = 2;

    #[inline(always)]
    fn load<'a>(label: impl Fn(usize) -> &'a Label) -> [Self; 2] {
        let ([a, b], [c, d]) = (__m128i::load(|_| label(0)), __m128i::load(|_| label(1)));
        // SAFETY: AVX2 is present (see the parent module).
        unsafe { [_mm256_setr_m128i(a, c), _mm256_setr_m128i(b, d)] }
    }

    #[inline(always)]
    fn label([low, high]: [Self; 2], index: usize) -> Label {
        // SAFETY: any vector is 32 bytes, and AVX2 is present (see the parent module).
        unsafe {
            transmute(match index {
                0 => _mm256_permute2x128_si256::<0x20>(low, high),
                _ => _mm256_permute2x128_si256::<0x31>(low, high),
            })
        }
    }

    #[inline(always)]
    fn counting(first: u64, stride: u64) -> Self {
        // SAFETY: AVX2 is present (see the parent module).
        unsafe { _mm256_setr_epi64x(first as i64, 0, (first + stride) as i64, 0) }
    }

    #[inline(always)]
    fn xor(self, other: Self) -> Self {
        // SAFETY: AVX2 is present (see the parent module).
        unsafe { _mm256_xor_si256(self, other) }
    }

    #[inline(always)]
    fn aes_round(self, key: u128) -> Self {
        // SAFETY: any 32 bytes are a vector, and VAES is present (see the parent module).
        unsafe { _mm256_aesenc_epi128(self, transmute::<[u128; 2], Self>([key; 2])) }
    }

    #[inline(always)]
    fn interleave([a, b]: [Self; 2]) -> [Self; 2] {
        // SAFETY: AVX2 is present (see the parent module).
        unsafe { [_mm256_unpacklo_epi32(a, b), _mm256_unpackhi_epi32(a, b)] }
    }
}
