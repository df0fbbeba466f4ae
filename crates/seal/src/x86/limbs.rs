//! Multiplying one number in each lane of a vector, as five limbs of 52 bits.

use super::vector::{LIMB_BITS, Vector};
use crate::field::{FOLD, Field};

/// The bits of the top limb, in a number below 2^256.
pub(super) const TOP_BITS: u32 = 48;

/// What the sixth column is worth in the first: it starts at bit 260.
const FOLD_260: u64 = FOLD << 4;

/// Least significant first. Bits 52 to 61 are junk, left by carries. The top limb is below 2^49.
pub(super) type Limbs<V> = [V; 5];

/// A double-length number whose columns may exceed 52 bits.
type Columns<V> = [V; 10];

/// `N` vectors of numbers, so that one's products fill the others' waits.
///
/// A carry goes only one limb, which shortens the wait for a product. About one in 2^43 is then
/// wrong, so check whatever comes of them.
#[derive(Clone, Copy)]
pub(super) struct Hasty<V, const N: usize>(pub(super) [Limbs<V>; N]);

impl<V: Vector, const N: usize> Field for Hasty<V, N> {
    #[inline(always)]
    fn mul(mut self, other: Self) -> Self {
        for (a, b) in self.0.iter_mut().zip(other.0) {
            *a = carry::<V, false, 5>(fold::<V, false>(product(*a, b)));
        }
        self
    }

    #[inline(always)]
    fn square(mut self, times: u32) -> Self {
        for _ in 0..times {
            for a in &mut self.0 {
                *a = carry::<V, false, 5>(fold::<V, false>(square(*a)));
            }
        }
        self
    }
}

/// Five columns that sum to the square modulo p, each below 2^60. The top one is below 2^48.
#[inline(always)]
pub(super) fn exact_square<V: Vector>(a: Limbs<V>) -> [V; 5] {
    fold::<V, true>(square(a))
}

#[inline(always)]
fn factors<V: Vector>([a0, a1, a2, a3, a4]: Limbs<V>) -> [V; 5] {
    [a0.factor(), a1.factor(), a2.factor(), a3.factor(), a4.factor()]
}

#[inline(always)]
fn product<V: Vector>(a: Limbs<V>, b: Limbs<V>) -> Columns<V> {
    let (a, b, mut columns) = (factors(a), factors(b), [V::splat(0); 10]);
    macro_rules! rows {
        ($($i:literal)*) => { $(for j in (0..5).rev() {
            add_product(&mut columns, $i + j, a[$i], b[j]);
        })* };
    }
    rows!(4 3 2 1 0);
    columns
}

#[inline(always)]
fn square<V: Vector>(a: Limbs<V>) -> Columns<V> {
    let (a, mut columns) = (factors(a), [V::splat(0); 10]);
    for (i, j) in [(2, 3), (1, 3), (1, 2), (0, 3), (0, 2), (0, 1)] {
        add_product(&mut columns, i + j, a[i], a[j]);
    }
    for column in &mut columns {
        *column = column.add(*column);
    }
    // The tallest columns are summed in two halves, side by side.
    let aside = [columns[4], columns[5]];
    [columns[4], columns[5]] = [V::splat(0); 2];
    for i in (0..5).rev() {
        add_product(&mut columns, 2 * i, a[i], a[i]);
    }
    // Only the top limb has room to be doubled beforehand.
    for i in (0..4).rev() {
        add_product(&mut columns, 4 + i, a[i], a[4].doubled());
    }
    [columns[4], columns[5]] = [columns[4].add(aside[0]), columns[5].add(aside[1])];
    columns
}

/// Folds the upper five columns into the lower five.
#[inline(always)]
fn fold<V: Vector, const EXACT: bool>(mut columns: Columns<V>) -> [V; 5] {
    if V::SIGNED {
        for (column, padding) in columns.iter_mut().zip(PADDING) {
            *column = column.add(V::splat(padding));
        }
    }
    let top = columns[9];
    add_multiple(&mut columns, 4, top);
    if !EXACT {
        fold_top(&mut columns);
    }
    let [_, _, _, _, _, high @ .., _] = columns;
    let carried = carry::<V, EXACT, 4>(high);
    let excess = if EXACT { carried[3] } else { high[3] }.shr(LIMB_BITS);
    columns[4] = columns[4].add_fold(excess, 4);
    for (at, column) in carried.into_iter().enumerate() {
        add_multiple(&mut columns, at, column);
    }
    if EXACT {
        fold_top(&mut columns);
    }
    let [low @ .., _, _, _, _, _] = columns;
    low
}

/// Folds what lies above bit 256 in the fifth column into the first.
#[inline(always)]
pub(super) fn fold_top<V: Vector>(columns: &mut [V]) {
    columns[0] = columns[0].add_fold(columns[4].shr(TOP_BITS), 0);
    columns[4] = columns[4].and(V::splat((1 << TOP_BITS) - 1));
}

/// Adds each column's excess to the next, and leaves it behind as junk.
#[inline(always)]
pub(super) fn carry<V: Vector, const EXACT: bool, const N: usize>(before: [V; N]) -> [V; N] {
    let mut after = before;
    for i in 1..N {
        after[i] = before[i].add(if EXACT { after[i - 1] } else { before[i - 1] }.shr(LIMB_BITS));
    }
    after
}

#[inline(always)]
fn add_product<V: Vector>(columns: &mut Columns<V>, at: usize, a: V, b: V) {
    [columns[at], columns[at + 1]] = V::add_product([columns[at], columns[at + 1]], a, b);
}

#[inline(always)]
fn add_multiple<V: Vector>(columns: &mut Columns<V>, at: usize, high: V) {
    [columns[at], columns[at + 1]] =
        V::add_multiple([columns[at], columns[at + 1]], high, FOLD_260);
}

/// A multiple of p that outweighs the signed halves in every column, of which there are at most six.
const PADDING: [u64; 10] = {
    let (full, top) = ((1 << LIMB_BITS) - 1, (1 << TOP_BITS) - 1);
    let (p, mut columns, mut i) = ([full + 1 - FOLD, full, full, full, top], [0; 10], 0);
    while i < 5 {
        (columns[i], columns[i + 5]) = (64 * p[i], 4 * p[i]);
        i += 1;
    }
    columns
};
