//! The tree over a sealed segment, and how a node stores it so that one opening costs one read.
//!
//! A stored segment is a run of records. Each is one block of sealed bytes followed by that
//! block's path to the segment's root. Hashes within a block are recomputed when it is opened.

use std::ops::Range;

use crate::error::{check_length, ensure};
use crate::hash::{Domain, HASH_BYTES, Hash};
use crate::sector::replica_tree;
use crate::tree::{self, Tree};
use crate::{Error, Opening};

/// What a challenge picks and an opening shows: two labels of the seal.
pub const LEAF_BYTES: usize = 64;
/// The sealed bytes that are read for one opening.
pub const BLOCK_BYTES: usize = 16 << 10;
/// Batches are measured in pages of this size.
pub const PAGE_BYTES: usize = 4 << 10;

/// The widest that BLAKE3 hashes.
const PARTS_AT_ONCE: usize = 16;
const LEAVES_PER_BLOCK: u64 = (BLOCK_BYTES / LEAF_BYTES) as u64;
/// A shared segment's index page has a bit for each of so many bytes' pages.
pub(crate) const MAX_SEGMENT_BYTES: usize = 8 * PAGE_BYTES * PAGE_BYTES;

codec::byte_string!(
    /// Binds one sealed segment.
    SealedRoot,
    32
);

impl SealedRoot {
    /// The root of a sealed segment.
    pub fn of(sealed: &[u8]) -> Result<Self, Error> {
        Layout::new(sealed.len())?;
        Ok(Self(over_blocks(sealed).root()))
    }
}

pub(crate) fn leaf_tree(block: &[u8]) -> Tree {
    Tree::new(Domain::LEAF.hash_each(block.as_chunks().0))
}

/// The root of the [`leaf_tree`] of each whole part. Many are hashed side by side, since the top of
/// one tree would leave most SIMD lanes empty.
pub(crate) fn leaf_roots(bytes: &[u8], part_bytes: usize) -> Vec<Hash> {
    let whole = &bytes[..bytes.len() - bytes.len() % part_bytes];
    let height = (part_bytes / LEAF_BYTES).ilog2();
    let roots = |parts: &[u8]| {
        let leaves = Domain::LEAF.hash_each(parts.as_chunks().0);
        (0..height).fold(leaves, |level, _| tree::parents(&level))
    };
    whole.chunks(PARTS_AT_ONCE * part_bytes).flat_map(roots).collect()
}

fn over_blocks(sealed: &[u8]) -> Tree {
    Tree::new(leaf_roots(sealed, BLOCK_BYTES))
}

/// The shape of sealed segments of one size, in the tree and on disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Layout {
    segment_bytes: usize,
}

impl Layout {
    /// The layout under which the leaves of a masked batch are counted and their openings checked.
    pub const PAGE: Self = Self { segment_bytes: PAGE_BYTES };

    /// The layout for segments of this size: a power of two from 16 KiB to 128 MiB.
    pub fn new(segment_bytes: usize) -> Result<Self, Error> {
        let fits = (BLOCK_BYTES..=MAX_SEGMENT_BYTES).contains(&segment_bytes);
        ensure(fits && segment_bytes.is_power_of_two(), Error::SegmentSize(segment_bytes))?;
        Ok(Self { segment_bytes })
    }

    /// The size of a segment, plain or sealed.
    pub fn segment_bytes(&self) -> usize {
        self.segment_bytes
    }

    /// The leaves in one segment.
    pub fn leaves_per_segment(&self) -> u64 {
        (self.segment_bytes / LEAF_BYTES) as u64
    }

    /// The leaves in a replica of so many segments.
    pub fn leaves(&self, segments: u32) -> u64 {
        u64::from(segments) * self.leaves_per_segment()
    }

    /// The size of a segment on disk. For segments of 1 MiB or more it is a multiple of 4 KiB.
    pub fn stored_bytes(&self) -> usize {
        self.blocks() * self.record_bytes()
    }

    fn blocks(&self) -> usize {
        self.segment_bytes / BLOCK_BYTES
    }

    fn record_bytes(&self) -> usize {
        BLOCK_BYTES + self.blocks().ilog2() as usize * HASH_BYTES
    }

    /// A sealed segment's root, and the bytes that a node writes for it.
    pub fn store(&self, sealed: &[u8]) -> Result<(SealedRoot, Vec<u8>), Error> {
        check_length(sealed.len(), self.segment_bytes)?;
        let tree = over_blocks(sealed);
        let mut stored = Vec::with_capacity(self.stored_bytes());
        for (index, block) in sealed.chunks(BLOCK_BYTES).enumerate() {
            stored.extend_from_slice(block);
            tree.path(index).for_each(|sibling| stored.extend_from_slice(&sibling));
        }
        Ok((SealedRoot(tree.root()), stored))
    }

    /// The sealed bytes within a stored segment, unchecked, in the same memory.
    pub fn sealed(&self, stored: impl Into<Vec<u8>>) -> Result<Vec<u8>, Error> {
        let mut stored = stored.into();
        check_length(stored.len(), self.stored_bytes())?;
        for block in 1..self.blocks() {
            let start = block * self.record_bytes();
            stored.copy_within(start..start + BLOCK_BYTES, block * BLOCK_BYTES);
        }
        stored.truncate(self.segment_bytes);
        Ok(stored)
    }

    /// Checks every byte of a stored segment, paths included.
    pub fn check(&self, stored: &[u8], root: &SealedRoot) -> Result<(), Error> {
        check_length(stored.len(), self.stored_bytes())?;
        (0..)
            .zip(stored.chunks(self.record_bytes()))
            .try_for_each(|(block, record)| check_record(record, block, root).map(drop))
    }

    /// The one read that opens a replica's leaf: a segment, and bytes within its stored form.
    pub fn locate(&self, leaf: u64) -> (u32, Range<usize>) {
        // No replica has a segment `u32::MAX`, so a leaf beyond every replica stays out of range.
        let segment = u32::try_from(leaf / self.leaves_per_segment()).unwrap_or(u32::MAX);
        let start = self.block_of(leaf) as usize * self.record_bytes();
        (segment, start..start + self.record_bytes())
    }

    fn block_of(&self, leaf: u64) -> u64 {
        leaf % self.leaves_per_segment() / LEAVES_PER_BLOCK
    }

    /// Opens a leaf against `Commitment::of(segments)`, from the bytes that [`Self::locate`] named.
    ///
    /// [`Error::Mismatch`] means that those bytes have rotted.
    pub fn open(&self, leaf: u64, read: &[u8], segments: &[SealedRoot]) -> Result<Opening, Error> {
        let segment = self.locate(leaf).0 as usize;
        let root = segments.get(segment).ok_or(Error::OutOfRange)?;
        check_length(read.len(), self.record_bytes())?;
        let block_tree = check_record(read, self.block_of(leaf), root)?;
        let (block, to_segment) = split(read);
        let index = (leaf % LEAVES_PER_BLOCK) as usize;
        Ok(Opening::new(
            &block.as_chunks().0[index],
            (block_tree.path(index))
                .chain(to_segment.iter().copied())
                .chain(replica_tree(segments).path(segment)),
        ))
    }
}

fn split(record: &[u8]) -> (&[u8], &[Hash]) {
    let (block, path) = record.split_at(BLOCK_BYTES);
    (block, path.as_chunks().0)
}

/// The tree within a record's block, if the record leads to the root.
fn check_record(record: &[u8], index: u64, root: &SealedRoot) -> Result<Tree, Error> {
    let (block, path) = split(record);
    let block_tree = leaf_tree(block);
    ensure(tree::climb(block_tree.root(), index, path) == root.0, Error::Mismatch)?;
    Ok(block_tree)
}
