//! The slow permutation on many labels at once.
//!
//! The vector code handles only ordinary numbers: those whose top limb is not all ones, on the way
//! in or out. About one number in 2^40 is not, and then scalar code takes over.

use super::limbs::{Hasty, Limbs, TOP_BITS, carry, exact_square, split_top};
use super::mulx::Mulx;
use super::vector::{LIMB_BITS, Vector};
use crate::Label;
use crate::field::{FOLD, Words, power};
use crate::sloth::{self, SEPARATOR};

/// Takes both roots of `N` vectors' worth of labels. Returns whether the vector code sufficed.
#[inline(always)]
pub(super) fn forward<V: Vector, const N: usize>(labels: &mut [Label]) -> bool {
    let mut numbers = Numbers::<V, N>::load(labels);
    // A loop and not two calls, each of which would be a great deal of code.
    for first in [true, false] {
        numbers.root();
        if first {
            numbers.separate();
        }
    }
    let ordinary = numbers.store(labels);
    if !ordinary {
        one_by_one(labels, sloth::forward::<Mulx>);
    }
    ordinary
}

/// Undoes [`forward`], from `sealed` into `labels`. Returns whether the vector code sufficed.
#[inline(always)]
pub(super) fn backward<V: Vector, const N: usize>(sealed: &[Label], labels: &mut [Label]) -> bool {
    let mut numbers = Numbers::<V, N>::load(sealed);
    numbers.inverse();
    numbers.separate();
    numbers.inverse();
    let ordinary = numbers.store(labels);
    if !ordinary {
        labels.copy_from_slice(sealed);
        one_by_one(labels, sloth::backward::<Mulx>);
    }
    ordinary
}

#[cold]
#[inline(never)]
fn one_by_one(labels: &mut [Label], permute: fn(Words) -> Words) {
    labels.iter_mut().for_each(|label| *label = permute((*label).into()).into());
}

/// `N` vectors of numbers below 2^256.
struct Numbers<V, const N: usize> {
    limbs: [Limbs<V>; N],
    doubts: Doubts<V>,
}

impl<V: Vector, const N: usize> Numbers<V, N> {
    #[inline(always)]
    fn load(labels: &[Label]) -> Self {
        let mut limbs = [[V::splat(0); 5]; N];
        for (group, limbs) in limbs.iter_mut().enumerate() {
            *limbs = from_words(V::load(&labels[group * V::LANES..]));
        }
        Self { limbs, doubts: Doubts(V::splat(0)) }
    }

    /// Stores nothing, and returns false, if any number was not ordinary.
    #[inline(always)]
    fn store(self, labels: &mut [Label]) -> bool {
        let ordinary = self.doubts.0.shr(TOP_BITS).is_zero();
        if ordinary {
            for (group, limbs) in self.limbs.into_iter().enumerate() {
                V::store(to_words(limbs), &mut labels[group * V::LANES..]);
            }
        }
        ordinary
    }

    /// A number whose inverse is x is the root of x, however it was found.
    #[inline(always)]
    fn root(&mut self) {
        let powers = power(self.limbs.map(Hasty));
        for (x, Hasty(power)) in self.limbs.iter_mut().zip(powers) {
            let ([y0, y1, y2, y3, _], [y4, spill]) = (without_junk(power), split_top(power[4]));
            let y = self.doubts.settle([y0.add_fold(spill, 0), y1, y2, y3, y4], V::splat(0));
            // If y has the wrong sign, its inverse is p - x, which differs from x in its lowest bit.
            let inverse = self.doubts.inverse(y);
            let wrong_sign = is_odd(inverse[0].xor(x[0]));
            let y = self.doubts.settle(without_junk(y), wrong_sign);
            let inverse = self.doubts.settle(without_junk(inverse), wrong_sign);
            for (found, given) in inverse.into_iter().zip(*x) {
                self.doubts.unless_zero(found.xor(given));
            }
            self.doubts.unless_below_p(*x);
            *x = y;
        }
    }

    #[inline(always)]
    fn inverse(&mut self) {
        for y in &mut self.limbs {
            *y = self.doubts.inverse(*y);
        }
    }

    #[inline(always)]
    fn separate(&mut self) {
        let [a, b, c, d] = SEPARATOR.0;
        let separator = from_words([V::splat(a), V::splat(b), V::splat(c), V::splat(d)]);
        for limbs in &mut self.limbs {
            for (limb, separator) in limbs.iter_mut().zip(separator) {
                *limb = limb.xor(separator);
            }
        }
    }
}

/// Has a bit above the 48th once any number was not ordinary, after which none is to be trusted.
struct Doubts<V>(V);

impl<V: Vector> Doubts<V> {
    #[inline(always)]
    fn inverse(&mut self, y: Limbs<V>) -> Limbs<V> {
        self.unless_below_p(y);
        self.settle(exact_square(y), is_odd(y[0]))
    }

    /// The least residue of these columns' sum, or p less that in the lanes that `negate` fills.
    #[inline(always)]
    fn settle(&mut self, mut columns: [V; 5], negate: V) -> Limbs<V> {
        // p - x is the complement of x + FOLD - 1.
        columns[0] = columns[0].add(negate.and(V::splat(FOLD - 1)));
        let mut limbs = carry::<V, true, 5>(columns);
        self.unless_below_p(limbs);
        for (limb, bits) in limbs.iter_mut().zip(BITS) {
            *limb = limb.xor(negate.shr(64 - bits));
        }
        limbs
    }

    #[inline(always)]
    fn unless_below_p(&mut self, limbs: Limbs<V>) {
        self.0 = self.0.or(limbs[4].add(V::splat(1)));
    }

    #[inline(always)]
    fn unless_zero(&mut self, limb: V) {
        self.0 = self.0.or(V::splat(0).sub(limb.and(V::splat((1 << LIMB_BITS) - 1))));
    }
}

const BITS: [u32; 5] = [LIMB_BITS, LIMB_BITS, LIMB_BITS, LIMB_BITS, TOP_BITS];

/// All ones in the lanes whose word is odd.
#[inline(always)]
fn is_odd<V: Vector>(word: V) -> V {
    V::splat(0).sub(word.and(V::splat(1)))
}

#[inline(always)]
fn without_junk<V: Vector>(mut limbs: Limbs<V>) -> Limbs<V> {
    for limb in &mut limbs[..4] {
        *limb = limb.and(V::splat((1 << LIMB_BITS) - 1));
    }
    limbs
}

#[inline(always)]
fn from_words<V: Vector>([w0, w1, w2, w3]: [V; 4]) -> Limbs<V> {
    without_junk([
        w0,
        w0.shr(52).or(w1.shl(12)),
        w1.shr(40).or(w2.shl(24)),
        w2.shr(28).or(w3.shl(36)),
        w3.shr(16),
    ])
}

#[inline(always)]
fn to_words<V: Vector>(limbs: Limbs<V>) -> [V; 4] {
    let [l0, l1, l2, l3, l4] = without_junk(limbs);
    [
        l0.or(l1.shl(52)),
        l1.shr(12).or(l2.shl(40)),
        l2.shr(24).or(l3.shl(28)),
        l3.shr(36).or(l4.shl(16)),
    ]
}
