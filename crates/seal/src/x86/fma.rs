//! Four words to a vector, multiplied with AVX2's fused multiply-add on doubles.
//!
//! A factor is a limb divided by 2^52, so a product of two is below 1. Adding 1 to it rounds its low
//! half away, and a second multiply-add recovers just what was lost. Each half lands between two
//! fixed powers of two, where a double's bits are an integer plus a constant. Nothing is inexact.

use std::arch::x86_64::*;
use std::mem::transmute;

use super::vector::{Vector, instructions};
use crate::Label;
use crate::field::FOLD;

/// What the low half is subtracted from: halfway between 2^-52 and 2^-51.
const MIDDLE: f64 = 1.5 * f64::EPSILON;

impl Vector for __m256i {
    const LANES: usize = 4;
    const SIGNED: bool = true;

    instructions! {
        splat(word: u64) = _mm256_set1_epi64x(word as i64);
        add(self: Self, other: Self) = _mm256_add_epi64(self, other);
        sub(self: Self, other: Self) = _mm256_sub_epi64(self, other);
        and(self: Self, other: Self) = _mm256_and_si256(self, other);
        or(self: Self, other: Self) = _mm256_or_si256(self, other);
        xor(self: Self, other: Self) = _mm256_xor_si256(self, other);
        shl(self: Self, bits: u32) = _mm256_sllv_epi64(self, Self::splat(bits.into()));
        shr(self: Self, bits: u32) = _mm256_srlv_epi64(self, Self::splat(bits.into()));
        factor(self: Self) = bits(_mm256_sub_pd(one_plus(self), _mm256_set1_pd(1.0)));
        doubled(self: Self) = bits(_mm256_add_pd(double(self), double(self)));
        add_fold(self: Self, small: Self, shift: u32) = self
            .add(small.shl(32 + shift))
            .add(_mm256_mul_epu32(small, Self::splat((FOLD - (1 << 32)) << shift)));
    }

    #[inline(always)]
    fn is_zero(self) -> bool {
        // SAFETY: AVX2 is present (see the parent module).
        unsafe { _mm256_testz_si256(self, self) == 1 }
    }

    #[inline(always)]
    fn load(labels: &[Label]) -> [Self; 4] {
        let [a, b] = super::aesni::Register::load(|index| &labels[index]);
        let [c, d] = super::aesni::Register::load(|index| &labels[2 + index]);
        let ([w0, w1], [w2, w3]) = (transpose(a, c), transpose(b, d));
        [w0, w1, w2, w3]
    }

    #[inline(always)]
    fn store([w0, w1, w2, w3]: [Self; 4], labels: &mut [Label]) {
        let ([a, c], [b, d]) = (transpose(w0, w1), transpose(w2, w3));
        for (index, label) in labels[..4].iter_mut().enumerate() {
            *label = super::aesni::Register::label([[a, b], [c, d]][index / 2], index % 2);
        }
    }

    #[inline(always)]
    fn add_product(columns: [Self; 2], a: Self, b: Self) -> [Self; 2] {
        add_halves(columns, double(a), double(b), 0.0)
    }

    #[inline(always)]
    fn add_multiple(columns: [Self; 2], word: Self, constant: u64) -> [Self; 2] {
        let constant = constant as f64 * f64::EPSILON;
        add_halves(columns, one_plus(word), double(Self::splat(constant.to_bits())), constant)
    }
}

/// Adds the halves of `a` × `b` − `less`.
#[inline(always)]
fn add_halves([low, high]: [__m256i; 2], a: __m256d, b: __m256d, less: f64) -> [__m256i; 2] {
    // SAFETY: AVX2 and FMA are present (see the parent module).
    let (rounded, lost) = unsafe {
        let rounded = _mm256_fmadd_pd(a, b, _mm256_set1_pd(1.0 - less));
        let above = _mm256_sub_pd(rounded, _mm256_set1_pd(1.0 - less - MIDDLE));
        (bits(rounded), bits(_mm256_fnmadd_pd(a, b, above)))
    };
    // The compiler gathers each column's constants into one.
    [
        low.sub(lost).add(__m256i::splat(MIDDLE.to_bits())),
        high.add(rounded).sub(__m256i::splat(1f64.to_bits())),
    ]
}

/// 1 plus a word's lowest 52 bits divided by 2^52. The exponent's ones cover the next ten bits.
#[inline(always)]
fn one_plus(word: __m256i) -> __m256d {
    double(word.or(__m256i::splat(1f64.to_bits())))
}

/// Transposes the two-by-two words in each half of these vectors.
#[inline(always)]
fn transpose(a: __m256i, b: __m256i) -> [__m256i; 2] {
    // SAFETY: AVX2 is present (see the parent module).
    unsafe { [_mm256_unpacklo_epi64(a, b), _mm256_unpackhi_epi64(a, b)] }
}

#[inline(always)]
fn double(bits: __m256i) -> __m256d {
    // SAFETY: any 32 bytes are either kind of vector.
    unsafe { transmute(bits) }
}

#[inline(always)]
fn bits(double: __m256d) -> __m256i {
    // SAFETY: any 32 bytes are either kind of vector.
    unsafe { transmute(double) }
}
