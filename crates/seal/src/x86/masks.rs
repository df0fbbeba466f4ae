//! The masks of several steps at once.

use crate::backend::Lane;
use crate::mix::{State, mix};
use crate::{Graph, Label};

/// The states of several mixes, side by side in registers.
pub(super) trait States: State {
    const LABELS: usize;

    fn gather<'a>(label: impl Fn(usize) -> &'a Label) -> Self;
    /// XORs step numbers into the labels: from `first`, each `stride` more than the last.
    fn numbered(self, first: u64, stride: u64) -> Self;
    fn label(&self, index: usize) -> Label;
}

/// The input to this step's roots in each of these segments. Spare states repeat the last one.
#[inline(always)]
pub(super) fn masked<S: States>(graph: &Graph, step: u64, lanes: &[Lane]) -> S {
    let lane = |index: usize| &lanes[index.min(lanes.len() - 1)];
    let mask = mix(
        S::gather(|index| lane(index).key.bytes()).numbered(step, 0),
        #[inline(always)]
        |parent| S::gather(|index| &lane(index).labels[graph.parent_position(step, parent)]),
    );
    mask.xor(S::gather(|index| &lane(index).labels[graph.position(step)]))
}
