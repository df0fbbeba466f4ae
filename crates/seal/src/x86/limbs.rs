//! Multiplying one number in each lane of a vector, as five limbs of 52 bits.

use super::turns::Turn;
use super::vector::{LIMB_BITS, Vector};
use crate::field::FOLD;

/// The bits of the top limb, in a number below 2^256.
pub(super) const TOP_BITS: u32 = 48;

/// What the sixth column is worth in the first: it starts at bit 260.
const FOLD_260: u64 = FOLD << 4;

/// Least significant first. Bits 52 to 61 are junk, left by carries. The top limb is below 2^49.
pub(super) type Limbs<V> = [V; 5];

/// A product whose tenth column has been folded in. The columns may exceed 52 bits.
type Columns<V> = [V; 9];

/// Numbers whose carries go only one limb, which shortens the wait for a product. About one in 2^45
/// is then wrong, so check whatever comes of them.
#[derive(Clone, Copy)]
pub(super) struct Hasty<V>(pub(super) Limbs<V>);

impl<V: Vector> Turn for Hasty<V> {
    #[inline(always)]
    fn product(self, other: Self) -> Self {
        Self(carry::<V, false, 5>(fold::<V, false>(product(self.0, other.0))))
    }

    #[inline(always)]
    fn square_once(self) -> Self {
        Self(carry::<V, false, 5>(fold::<V, false>(square(self.0))))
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
    for i in (0..5).rev() {
        for j in (0..5).rev() {
            add_product(&mut columns, i + j, a[i], b[j]);
        }
    }
    let [mut columns @ .., tenth] = columns;
    [columns[4], columns[5]] = V::add_multiple([columns[4], columns[5]], tenth, FOLD_260);
    columns
}

/// The order and the grouping are the best that a search found for one vector on Zen 5.
#[inline(always)]
fn square<V: Vector>(a: Limbs<V>) -> Columns<V> {
    let (a, zero) = (factors(a), V::splat(0));
    let mut columns = [zero; 9];
    add_product(&mut columns, 1, a[0], a[1]);
    add_product(&mut columns, 3, a[1], a[2]);
    add_product(&mut columns, 4, a[1], a[3]);
    add_product(&mut columns, 3, a[0], a[3]);
    add_product(&mut columns, 5, a[2], a[3]);
    add_product(&mut columns, 2, a[0], a[2]);
    for column in &mut columns {
        *column = column.add(*column);
    }
    // Only the top limb has room to be doubled beforehand.
    let top = a[4].doubled();
    // The three tallest columns are summed in two halves, side by side.
    let [c0, c1, c2, c3, c4, c5, c6, c7, c8] = columns;
    let [aside4, aside5] = V::add_product([zero, zero], a[2], a[2]);
    let [c8, c9] = V::add_product([c8, zero], a[4], a[4]);
    let [c0, c1] = V::add_product([c0, c1], a[0], a[0]);
    let [aside5, c6] = V::add_product([aside5, c6], a[1], top);
    let [c2, c3] = V::add_product([c2, c3], a[1], a[1]);
    let [aside6, c7] = V::add_product([zero, c7], a[3], a[3]);
    let [aside6, c7] = V::add_product([aside6, c7], a[2], top);
    let [c7, c8] = V::add_product([c7, c8], a[3], top);
    let [aside4, c5] = V::add_product([aside4, c5], a[0], top);
    let [c4, aside5] = V::add_multiple([c4, aside5], c9, FOLD_260);
    [c0, c1, c2, c3, c4.add(aside4), c5.add(aside5), c6.add(aside6), c7, c8]
}

/// Folds the upper four columns into the lower five.
#[inline(always)]
fn fold<V: Vector, const EXACT: bool>(mut columns: Columns<V>) -> [V; 5] {
    if V::SIGNED {
        for (column, padding) in columns.iter_mut().zip(&PADDING) {
            *column = column.add(V::splat(*padding));
        }
    }
    let [c0, c1, c2, c3, c4, high @ ..] = columns;
    let [h0, h1, h2, h3] = carry::<V, EXACT, 4>(high);
    // Taken this early, the spill is off the longest path, but leaves a little above bit 256.
    let [kept, spill] = if EXACT { [c4, V::splat(0)] } else { split_top(c4) };
    let [c2, c3] = V::add_multiple([c2, c3], h2, FOLD_260);
    let [c3, c4] = V::add_multiple([c3, kept], h3, FOLD_260);
    let [c0, c1] = V::add_multiple([c0, c1], h0, FOLD_260);
    let [c1, c2] = V::add_multiple([c1, c2], h1, FOLD_260);
    let c4 = c4.add_fold(if EXACT { h3 } else { high[3] }.shr(LIMB_BITS), 4);
    let [kept, spill] = if EXACT { split_top(c4) } else { [c4, spill] };
    [c0.add_fold(spill, 0), c1, c2, c3, kept]
}

/// What the fifth column holds below bit 256, and above it.
#[inline(always)]
pub(super) fn split_top<V: Vector>(column: V) -> [V; 2] {
    [column.and(V::splat((1 << TOP_BITS) - 1)), column.shr(TOP_BITS)]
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
fn add_product<V: Vector>(columns: &mut [V], at: usize, a: V, b: V) {
    [columns[at], columns[at + 1]] = V::add_product([columns[at], columns[at + 1]], a, b);
}

/// 16p in the lower five columns and again in the upper five. Signed halves, of which a column has
/// at most six and the last only one, then leave none of them negative.
const PADDING: [u64; 9] = {
    let (full, top) = ((1 << LIMB_BITS) - 1, (1 << TOP_BITS) - 1);
    let (p, mut columns, mut i) = ([full + 1 - FOLD, full, full, full, top], [0; 9], 0);
    while i < 5 {
        columns[i] += 16 * p[i];
        columns[i + 4] += 16 * p[i];
        i += 1;
    }
    columns
};
