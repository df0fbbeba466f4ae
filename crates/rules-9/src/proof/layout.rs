//! The tree over a sealed segment, and how a node stores it so that one opening costs one read.
//!
//! A stored segment is a run of records. Each is one block of sealed bytes followed by that
//! block's path to the segment's root. Hashes within a block are recomputed when it is opened.

use crate::proof::Error;
use crate::proof::error::ensure;

/// What a challenge picks and an opening shows: two labels of the seal.
pub(crate) const LEAF_BYTES: usize = 64;
/// The sealed bytes that are read for one opening.
pub(crate) const BLOCK_BYTES: usize = 16 << 10;
/// Batches are measured in pages of this size.
pub(crate) const PAGE_BYTES: usize = 4 << 10;

/// A shared segment's index page has a bit for each of so many bytes' pages.
pub(crate) const MAX_SEGMENT_BYTES: usize = 8 * PAGE_BYTES * PAGE_BYTES;

codec::byte_string!(
    /// Binds one sealed segment.
    SealedRoot,
    32
);

/// The shape of sealed segments of one size, in the tree and on disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Layout {
    segment_bytes: usize,
}

impl Layout {
    /// The layout under which the leaves of a masked batch are counted and their openings checked.
    pub(crate) const PAGE: Self = Self { segment_bytes: PAGE_BYTES };

    /// The layout for segments of this size: a power of two from 16 KiB to 128 MiB.
    pub(crate) fn new(segment_bytes: usize) -> Result<Self, Error> {
        let fits = (BLOCK_BYTES..=MAX_SEGMENT_BYTES).contains(&segment_bytes);
        ensure(fits && segment_bytes.is_power_of_two(), Error::SegmentSize(segment_bytes))?;
        Ok(Self { segment_bytes })
    }

    /// The size of a segment, plain or sealed.
    pub(crate) fn segment_bytes(&self) -> usize {
        self.segment_bytes
    }

    /// The leaves in one segment.
    pub(crate) fn leaves_per_segment(&self) -> u64 {
        (self.segment_bytes / LEAF_BYTES) as u64
    }

    /// The leaves in a replica of so many segments.
    pub(crate) fn leaves(&self, segments: u32) -> u64 {
        u64::from(segments) * self.leaves_per_segment()
    }
}
