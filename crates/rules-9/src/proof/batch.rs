//! Batches, and how they make up a segment.
//!
//! A *batch* is what a gateway sends in one append: a whole number of pages. A segment is either
//! one batch that fills it, or a *shared* segment:
//!
//! ```text
//! batch 0 | batch 1 | … | zeros | index page
//! ```
//!
//! The index page has one bit for each page of the segment, which is set if a batch ends there. So
//! a decoded segment can be checked against its root with nothing else in hand.
//!
//! A full batch's segment has the batch's hash as its data root. A shared segment's root is a tree
//! over its batches' positions and hashes, which the ledger can compute without seeing any bytes.

use serde::{Deserialize, Serialize};

use crate::proof::hash::{Domain, Hash};
use crate::proof::sector::counted;
use crate::proof::tree::Tree;
use crate::proof::{DataRoot, Layout, PAGE_BYTES};

/// A run of pages in a segment, and what they hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    /// Where it starts in its segment.
    pub first_page: u32,
    /// How long it is.
    pub pages: u32,
    /// The BLAKE3 hash of its bytes, which does not depend on where they lie.
    pub hash: DataRoot,
}

impl Batch {
    /// The page after its last.
    pub(crate) fn end_page(&self) -> u32 {
        self.first_page.saturating_add(self.pages)
    }

    fn leaf(&self) -> Hash {
        let position = [self.first_page, self.pages].map(u32::to_le_bytes);
        Domain::BATCH.hash(&[position.as_flattened(), &self.hash.0].concat())
    }
}

impl Layout {
    /// The pages in a segment.
    pub(crate) fn pages(&self) -> u32 {
        (self.segment_bytes() / PAGE_BYTES) as u32
    }

    /// The pages of a shared segment that batches may use: all but the index page.
    pub(crate) fn shared_pages(&self) -> u32 {
        self.pages() - 1
    }

    /// Whether a batch can lie where it says, alone or in a shared segment.
    pub(crate) fn fits(&self, batch: &Batch) -> bool {
        batch.pages > 0 && (self.is_full(batch) || batch.end_page() <= self.shared_pages())
    }

    fn is_full(&self, batch: &Batch) -> bool {
        batch.first_page == 0 && batch.pages == self.pages()
    }

    /// The data root of the segment that these batches make. They must follow on from page 0.
    pub(crate) fn data_root(&self, batches: &[Batch]) -> DataRoot {
        match batches {
            [only] if self.is_full(only) => only.hash,
            _ => shared_root(batches.len() as u32, &batch_tree(batches).root()),
        }
    }
}

fn batch_tree(batches: &[Batch]) -> Tree {
    Tree::new(batches.iter().map(Batch::leaf).collect())
}

fn shared_root(batches: u32, top: &Hash) -> DataRoot {
    DataRoot(counted(Domain::SHARED_SEGMENT, batches.into(), top))
}
