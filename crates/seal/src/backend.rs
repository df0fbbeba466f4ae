//! What a kernel must provide.

use std::ops::Range;

use crate::{Graph, Key, Label, PARENTS};

/// A segment of the right length that is being sealed.
pub(crate) struct Lane<'a> {
    pub(crate) key: Key,
    pub(crate) labels: &'a mut [Label],
}

/// What differs from one kind of processor to another.
pub(crate) trait Backend: Sync {
    fn name(&self) -> &'static str;

    /// Each width that it seals at, narrowest first, and about how many lone seals that lasts.
    fn waits(&self) -> &'static [(usize, f64)] {
        &[(1, 1.0)]
    }

    fn lanes(&self) -> usize {
        self.waits().last().map_or(1, |&(width, _)| width)
    }

    /// Takes these steps in each of these segments, which are no more than its widest.
    fn seal(&self, graph: &Graph, lanes: &mut [Lane], steps: Range<u64>);

    /// Undoes this many steps from the start: a whole number of rounds.
    fn unseal(&self, graph: &Graph, key: &Key, labels: &mut [Label], steps: u64);

    fn mix(&self, key: &Key, step: u64, parents: &[Label; PARENTS]) -> Label;

    fn root(&self, x: Label) -> Label;
}
