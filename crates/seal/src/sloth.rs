//! The slow permutation of labels: Sloth's square root, twice.

use crate::field::{Field, Words, power};

/// XORed in between the two roots, so that they do not collapse into one fourth root.
pub(crate) const SEPARATOR: Words =
    Words([0x243f6a8885a308d3, 0x13198a2e03707344, 0xa4093822299f31d0, 0x082efa98ec4e6c89]);

/// A way to multiply one number at a time.
pub(crate) trait Scalar: Field + From<Words> + Into<Words> {}

impl<F: Field + From<Words> + Into<Words>> Scalar for F {}

#[inline(always)]
pub(crate) fn forward<F: Scalar>(x: Words) -> Words {
    root::<F>(root::<F>(x).xor(SEPARATOR))
}

#[inline(always)]
pub(crate) fn backward<F: Scalar>(y: Words) -> Words {
    inverse::<F>(inverse::<F>(y).xor(SEPARATOR))
}

/// The even root of x if it has one, and otherwise the odd root of -x.
#[inline(always)]
pub(crate) fn root<F: Scalar>(x: Words) -> Words {
    if !x.is_below_p() {
        return x;
    }
    let y = power(F::from(x));
    let is_square = y.square(1).into().reduced() == x;
    let y = y.into().reduced();
    y.negated_if(y.is_odd() == is_square)
}

/// The root of x, if y squares to x or -x. That leaves no doubt, however y was found.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub(crate) fn checked_root<F: Scalar>(x: Words, y: Words) -> Option<Words> {
    let square = F::from(y).square(1).into().reduced();
    let is_square = square.is_odd() == x.is_odd();
    let y = y.reduced();
    (square.negated_if(!is_square) == x).then(|| y.negated_if(y.is_odd() == is_square))
}

#[inline(always)]
pub(crate) fn inverse<F: Scalar>(y: Words) -> Words {
    if !y.is_below_p() {
        return y;
    }
    F::from(y).square(1).into().reduced().negated_if(y.is_odd())
}
