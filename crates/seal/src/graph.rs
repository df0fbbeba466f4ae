//! Which earlier labels each step depends on.

use std::sync::OnceLock;

use crate::distances::{self, PARENTS};
use crate::{Label, Params};

/// The distances repeat after this many steps, which keeps their table in cache.
const ROWS: usize = 4096;

/// The public graph, the same for every key.
pub struct Graph {
    rows: Box<[[u32; PARENTS]; ROWS]>,
    labels: usize,
}

impl Graph {
    /// The graph for segments of this size, which is built once.
    pub fn of(params: &Params) -> &'static Self {
        static BUILT: [OnceLock<Graph>; 32] = [const { OnceLock::new() }; _];
        BUILT[params.labels().ilog2() as usize].get_or_init(|| Self::new(params.labels()))
    }

    fn new(labels: usize) -> Self {
        let rows = distances::table(labels, ROWS);
        Self { rows: rows.try_into().expect("the table has every row"), labels }
    }

    /// How many steps back each parent of this step was written, in the order they are mixed. A
    /// parent from before step 0 is the plaintext at that place in the ring.
    #[inline]
    pub fn distances(&self, step: u64) -> &[u32; PARENTS] {
        &self.rows[step as usize % ROWS]
    }

    /// The distances of the first steps. Those of later steps repeat them.
    #[inline]
    pub fn table(&self) -> &[[u32; PARENTS]] {
        &*self.rows
    }

    /// Which label this step rewrites.
    #[inline]
    pub fn position(&self, step: u64) -> usize {
        step as usize & (self.labels - 1)
    }

    /// The parents of this step, read from a segment that has been sealed up to it.
    #[inline]
    pub fn parents(&self, step: u64, labels: &[Label]) -> [Label; PARENTS] {
        std::array::from_fn(|parent| labels[self.parent_position(step, parent)])
    }

    #[inline]
    pub(crate) fn parent_position(&self, step: u64, parent: usize) -> usize {
        self.position(step.wrapping_sub(self.distances(step)[parent].into()))
    }
}
