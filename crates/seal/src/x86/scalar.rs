//! Sealing one segment, as soon as one core can.

use std::arch::x86_64::__m128i;
use std::ops::Range;

use super::aesni::Halves;
use super::masks::{States, masked};
use super::mulx::Mulx;
use super::window::prefetch;
use crate::lanes::Lanes;
use crate::mix::mix;
use crate::{Graph, Key, Label, PARENTS, sloth};

type One = Halves<__m128i, 1>;

#[target_feature(enable = "adx,aes,avx2,bmi2")]
pub(super) fn seal(graph: &Graph, lanes: &mut Lanes, steps: Range<u64>) {
    for step in steps {
        let masked = masked::<One>(graph, step, lanes, 0).label(0);
        prefetch(graph, step + 1, lanes);
        lanes.row_mut(graph.position(step))[0] = sloth::forward::<Mulx>(masked.into()).into();
    }
}

#[target_feature(enable = "adx,aes,avx2,bmi2")]
pub(super) fn mask(key: &Key, step: u64, parents: &[Label; PARENTS]) -> Label {
    let start = One::gather(|_| key.bytes()).numbered(step, 0);
    mix(start, |parent| One::gather(|_| &parents[parent])).label(0)
}

#[target_feature(enable = "adx,aes,avx2,bmi2")]
pub(super) fn root(x: Label) -> Label {
    sloth::root::<Mulx>(x.into()).into()
}
