//! Multiplying four numbers to a vector, with AVX2's fused multiply-add on doubles.
//!
//! A double holds 53 bits, and a product of two limbs has 102. Adding the product to a large
//! constant rounds its low half away, and a second multiply-add recovers just what was lost.
//!
//! About one squaring in a million overfills a column and is wrong. No root is taken on trust.

use std::arch::x86_64::*;
use std::mem::transmute;

use super::batch::Group;
use super::turns::Turn;
use crate::field::{FOLD, Words};

/// Four numbers. Each is the sum of five signed limbs, which carry their own weight:
/// limb `i` is a multiple of 2^`start(i)`, and hardly larger than half of 2^`start(i + 1)`.
#[derive(Clone, Copy)]
pub(super) struct Doubles([__m256d; 5]);

/// The bit at which a limb or a column starts. The sixth starts at 256.
const fn start(column: usize) -> u32 {
    (256 * column as u32).div_ceil(5)
}

const fn two_to(exponent: i32) -> f64 {
    f64::from_bits(((1023 + exponent) as u64) << 52)
}

impl Group for Doubles {
    const LANES: usize = 4;

    #[inline(always)]
    fn new(number: impl Fn(usize) -> Words) -> Self {
        let numbers = [0, 1, 2, 3].map(|lane| to_limbs(number(lane)));
        let limbs =
            std::array::from_fn(|i| numbers.map(|limbs| limbs[i] as f64 * two_to(start(i) as i32)));
        // SAFETY: any four doubles are a vector.
        Self(unsafe { transmute::<[[f64; 4]; 5], [__m256d; 5]>(limbs) })
    }

    #[inline(always)]
    fn number(&self, lane: usize) -> Words {
        // SAFETY: any vector is four doubles.
        let limbs: &[[f64; 4]; 5] = unsafe { transmute(&self.0) };
        from_limbs(std::array::from_fn(|i| (limbs[i][lane] * two_to(-(start(i) as i32))) as i64))
    }
}

/// The limbs of this number, or of the number less p if it is in the upper half.
#[inline(always)]
fn to_limbs(Words(words): Words) -> [i64; 5] {
    let mut rest = i128::from(words[0]) + i128::from((words[3] >> 63) * FOLD);
    std::array::from_fn(|i| {
        let bits = start(i + 1) - start(i);
        if let 1..=3 = i {
            rest += i128::from(words[i]) << (64 * i as u32 - start(i));
        }
        let limb = (rest as i64) << (64 - bits) >> (64 - bits);
        rest = (rest - i128::from(limb)) >> bits;
        limb
    })
}

/// The sum of these limbs, with p added if it is negative.
#[inline(always)]
fn from_limbs(limbs: [i64; 5]) -> Words {
    let mut rest = i128::from(limbs[0]) - i128::from(u64::from(limbs[4] < 0) * FOLD);
    Words(std::array::from_fn(|i| {
        rest += i128::from(limbs[i + 1]) << (start(i + 1) - 64 * i as u32);
        let word = rest as u64;
        rest >>= 64;
        word
    }))
}

impl Turn for Doubles {
    #[inline(always)]
    fn product(self, other: Self) -> Self {
        // SAFETY: the features are present (see the parent module).
        Self(unsafe { multiply(&self.0, &other.0) })
    }

    #[inline(always)]
    fn square_once(self) -> Self {
        // SAFETY: the features are present (see the parent module).
        Self(unsafe { square(self.0) })
    }
}

#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn multiply(a: &[__m256d; 5], b: &[__m256d; 5]) -> [__m256d; 5] {
    reduce(|at| {
        let top = at.min(4);
        let mut column = Column::new(at, a[top], b[at - top]);
        for i in (at - top..top).rev() {
            column.add_product(a[i], b[at - i]);
            // The low part has room for three products, and the reduction brings one more.
            if top - i == 2 || i == 0 && at > 2 {
                column.settle();
            }
        }
        column
    })
}

#[inline]
#[target_feature(enable = "avx2,fma")]
fn square(mut a: [__m256d; 5]) -> [__m256d; 5] {
    reduce(|at| {
        let top = at.min(4);
        let mut column = Column::new(at, a[top], a[at - top]);
        for i in (at.div_ceil(2)..top).rev() {
            column.add_product(a[i], a[at - i]);
        }
        // Once a limb has been squared, it meets only lower limbs, and each of them twice.
        if at % 2 == 0 {
            a[at / 2] = _mm256_add_pd(a[at / 2], a[at / 2]);
        }
        column
    })
}

/// Sums a product's nine columns into five limbs. Going down from the top needs fewest registers.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn reduce(mut column: impl FnMut(usize) -> Column) -> [__m256d; 5] {
    // Adding to minus zero changes nothing, so the compiler leaves it out.
    let mut totals = [splat(-0.0); 10];
    // The compiler would not unroll a loop.
    macro_rules! take_each {
        ($($at:literal)*) => { $(take(&mut totals, $at, column($at));)* };
    }
    take_each!(8 7 6 5 4 3 2 1 0);
    carry(&mut totals, 0);
    let [limbs @ .., _, _, _, _, _] = totals;
    limbs
}

/// Adds a column to the totals, once those above it are in.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn take(totals: &mut [__m256d; 10], at: usize, mut column: Column) {
    if at < 5 {
        column.add_product(totals[at + 5], splat(FOLD as f64 * two_to(-256)));
    }
    totals[at] = column.low;
    totals[at + 1] = _mm256_add_pd(totals[at + 1], _mm256_sub_pd(column.high, OFFSETS[at]));
    if at < 4 {
        carry(totals, at + 1);
    }
}

#[inline]
#[target_feature(enable = "avx2,fma")]
fn carry(totals: &mut [__m256d; 10], limb: usize) {
    let excess = _mm256_sub_pd(_mm256_add_pd(totals[limb], ROUNDERS[limb]), ROUNDERS[limb]);
    totals[limb] = _mm256_sub_pd(totals[limb], excess);
    totals[limb + 1] = _mm256_add_pd(totals[limb + 1], excess);
}

/// A sum of products, kept in two parts.
struct Column {
    /// What belongs to the next column, on top of this column's offset.
    high: __m256d,
    low: __m256d,
}

impl Column {
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn new(at: usize, a: __m256d, b: __m256d) -> Self {
        let mut column = Self { high: OFFSETS[at], low: splat(-0.0) };
        column.add_product(a, b);
        column
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn add_product(&mut self, a: __m256d, b: __m256d) {
        let high = _mm256_fmadd_pd(a, b, self.high);
        let lost = _mm256_fmsub_pd(a, b, _mm256_sub_pd(high, self.high));
        *self = Self { high, low: _mm256_add_pd(self.low, lost) };
    }

    /// Moves what it can of the low part into the high part.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn settle(&mut self) {
        let high = _mm256_add_pd(self.high, self.low);
        *self = Self { high, low: _mm256_add_pd(self.low, _mm256_sub_pd(self.high, high)) };
    }
}

/// For each column, what rounds away its lowest 52 bits.
static OFFSETS: [__m256d; 9] = rounders(0, 52);

/// For each limb, what rounds away all that belongs in it.
static ROUNDERS: [__m256d; 5] = rounders(1, 0);

/// Whatever is added to one of these is rounded to `above` bits past the start of a column.
const fn rounders<const N: usize>(first: usize, above: u32) -> [__m256d; N] {
    let (mut all, mut i) = ([splat(0.0); N], 0);
    while i < N {
        all[i] = splat(1.5 * two_to((start(first + i) + above + 52) as i32));
        i += 1;
    }
    all
}

const fn splat(number: f64) -> __m256d {
    // SAFETY: any four doubles are a vector.
    unsafe { transmute([number; 4]) }
}
