//! What the gateway knows of a sector because it alone appends to it.
//!
//! The ledger forgets a segment's batches once that is sealed. A gateway that was cut off for so long
//! can still tell what became of its last append, by comparing data roots, without asking any node.

use proof::{Batch, DataRoot, Layout};
use protocol::PlacedBatch;

/// The batches that are known to be saved in one sector.
#[derive(Clone, Default)]
pub(crate) struct SectorContents {
    /// The data roots of all its segments but the last.
    earlier: Vec<DataRoot>,
    last: Vec<Batch>,
}

impl SectorContents {
    /// Takes in the sector's next batch.
    pub(crate) fn push(&mut self, layout: &Layout, placed: PlacedBatch) {
        if placed.segment as usize > self.earlier.len() {
            self.earlier.push(layout.data_root(&std::mem::take(&mut self.last)));
        }
        self.last.push(placed.batch);
    }

    /// The data root of each segment, if no more batches come.
    pub(crate) fn roots(&self, layout: &Layout) -> Vec<DataRoot> {
        let last = (!self.last.is_empty()).then(|| layout.data_root(&self.last));
        self.earlier.iter().copied().chain(last).collect()
    }

    /// The batches of the last segment.
    pub(crate) fn last_batches(&self) -> &[Batch] {
        &self.last
    }
}
