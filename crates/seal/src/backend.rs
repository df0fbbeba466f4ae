//! What a kernel must provide.

use std::ops::Range;

use crate::lanes::Lanes;
use crate::{Graph, Key, Label, PARENTS, Waits};

/// What differs from one kind of processor to another.
pub(crate) trait Backend: Sync {
    fn name(&self) -> &'static str;

    fn waits(&self) -> Waits {
        &[(1, 1.0)]
    }

    fn lanes(&self) -> usize {
        self.waits().last().map_or(1, |&(width, _)| width)
    }

    /// Takes these steps in each of these lanes, which are transposed and have one of its widths.
    fn seal(&self, graph: &Graph, lanes: &mut Lanes, steps: Range<u64>);

    /// Undoes this many steps from the start: a whole number of rounds.
    fn unseal(&self, graph: &Graph, key: &Key, labels: &mut [Label], steps: u64);

    fn mix(&self, key: &Key, step: u64, parents: &[Label; PARENTS]) -> Label;

    fn root(&self, x: Label) -> Label;
}
