//! The masks of several steps at once.

use crate::lanes::Lanes;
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

/// The input to this step's roots, in as many lanes from `first` on as there are states.
#[inline(always)]
pub(super) fn masked<S: States>(graph: &Graph, step: u64, lanes: &Lanes, first: usize) -> S {
    let mask = mix(
        S::gather(|index| lanes.key(first + index).bytes()).numbered(step, 0),
        #[inline(always)]
        |parent| load(&lanes.row(graph.parent_position(step, parent))[first..]),
    );
    mask.xor(load(&lanes.row(graph.position(step))[first..]))
}

#[inline(always)]
fn load<S: States>(labels: &[Label]) -> S {
    let labels = &labels[..S::LABELS];
    S::gather(|index| &labels[index])
}
