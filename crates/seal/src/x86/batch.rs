//! The roots of a few labels at once without AVX-512. Only their powers are taken side by side.

use super::mulx::Mulx;
use super::turns::Turn;
use crate::Label;
use crate::field::{Words, power};
use crate::sloth::{self, SEPARATOR};

/// Numbers that are multiplied as one. A product may be wrong now and then, since every root is
/// checked.
pub(super) trait Group: Turn {
    const LANES: usize;

    fn new(number: impl Fn(usize) -> Words) -> Self;
    fn number(&self, lane: usize) -> Words;
}

/// Takes both roots of `N` groups' worth of labels. Returns whether every power was right.
#[target_feature(enable = "adx,avx2,bmi2,fma")]
pub(super) fn forward<G: Group, const N: usize>(labels: &mut [Label]) -> bool {
    let first = roots::<G, N>(labels);
    labels.iter_mut().for_each(|label| *label = SEPARATOR.xor((*label).into()).into());
    first & roots::<G, N>(labels)
}

#[inline(never)]
#[target_feature(enable = "adx,avx2,bmi2,fma")]
fn roots<G: Group, const N: usize>(labels: &mut [Label]) -> bool {
    let group = |index: usize| G::new(|lane| labels[index * G::LANES + lane].into());
    let powers = power::<[G; N]>(std::array::from_fn(group));
    let mut all_right = true;
    for (lane, label) in labels.iter_mut().enumerate() {
        let (x, y) = (Words::from(*label), powers[lane / G::LANES].number(lane % G::LANES));
        let root = sloth::checked_root::<Mulx>(x, y);
        all_right &= root.is_some();
        *label = root.unwrap_or_else(|| alone(x)).into();
    }
    all_right
}

#[cold]
#[inline(never)]
fn alone(x: Words) -> Words {
    sloth::root::<Mulx>(x)
}

impl Group for Mulx {
    const LANES: usize = 1;

    #[inline(always)]
    fn new(number: impl Fn(usize) -> Words) -> Self {
        number(0).into()
    }

    #[inline(always)]
    fn number(&self, _: usize) -> Words {
        (*self).into()
    }
}
