//! The tree over a batch's plaintext, which is BLAKE3's own, and proofs for ranges of its chunks.
//!
//! A range cuts the tree into a few whole subtrees. The hashes of those inside it are its
//! [`RangeDigest`], the hashes of those outside are its [`RangeProof`], and together they give the root.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Error;
use crate::error::{check_length, ensure};
use crate::hash::{self, HASH_BYTES, Hash};
use crate::layout::{MAX_SEGMENT_BYTES, PAGE_BYTES};
use crate::sector::Node;

/// Ranges are proved in whole chunks of this size.
pub const CHUNK_BYTES: usize = blake3::CHUNK_LEN;
const CHUNKS_PER_PAGE: u32 = (PAGE_BYTES / CHUNK_BYTES) as u32;

codec::byte_string!(
    /// Binds the plaintext of a batch or a segment. A batch's is the ordinary BLAKE3 hash, as `b3sum`
    /// prints it. Check a whole segment with [`DataRoot::matches`].
    DataRoot,
    32
);

impl DataRoot {
    /// The hash of a batch or a pad.
    pub fn of(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }
}

/// All the hashes over one batch or pad, a sixteenth of its size, from which any range is proved.
#[derive(Clone)]
pub struct DataTree(Vec<Vec<Hash>>);

impl DataTree {
    /// Hashes a batch or a pad: any whole number of pages up to the largest segment.
    pub fn build(bytes: &[u8]) -> Result<Self, Error> {
        count_chunks(bytes.len())?;
        Ok(Self::over(bytes, 0))
    }

    fn over(bytes: &[u8], first_chunk: u32) -> Self {
        Self::above(hash::data_chunks(bytes.as_chunks().0, first_chunk))
    }

    /// BLAKE3 pairs the nodes of each level from the left, and carries an odd one up as it is.
    fn above(lowest: Vec<Hash>) -> Self {
        let above = |level: &Vec<Hash>| {
            let (pairs, odd) = level.as_flattened().as_chunks();
            let odd = odd.as_chunks().0.iter().copied();
            (level.len() > 1).then(|| hash::data_parents(pairs).into_iter().chain(odd).collect())
        };
        Self(std::iter::successors(Some(lowest), above).collect())
    }

    /// The same as [`DataRoot::of`].
    pub fn root(&self) -> DataRoot {
        let halves = &self.0[self.0.len() - 2];
        DataRoot(hash::data_root(&halves[0], &halves[1]))
    }

    /// The proof for a range of chunks.
    pub fn prove(&self, chunks: Range<u32>) -> Result<RangeProof, Error> {
        self.hashes(&chunks, Side::Outside).map(RangeProof)
    }

    /// The same as [`RangeDigest::of`], without hashing again.
    pub fn digest(&self, chunks: Range<u32>) -> Result<RangeDigest, Error> {
        self.hashes(&chunks, Side::Inside).map(RangeDigest)
    }

    fn hashes(&self, chunks: &Range<u32>, side: Side) -> Result<Vec<Node>, Error> {
        let cut = Cut::new(self.0[0].len() * CHUNK_BYTES, chunks)?;
        Ok(cut.on(side).map(|part| subtree_hash(&self.0, part.start, part.len())).collect())
    }
}

fn subtree_hash(levels: &[Vec<Hash>], first_leaf: u32, leaves: usize) -> Node {
    let height = leaves.next_power_of_two().ilog2();
    Node(levels[height as usize][(first_leaf >> height) as usize])
}

/// The part of a [`DataTree`] from the pages up, which is a quarter of it. With one page in hand it
/// proves any chunk of that page.
#[derive(Clone)]
pub struct PageTree(Vec<Vec<Hash>>);

impl From<&DataTree> for PageTree {
    fn from(tree: &DataTree) -> Self {
        Self(tree.0[CHUNKS_PER_PAGE.ilog2() as usize..].to_vec())
    }
}

impl PageTree {
    /// The hashes of the pages, one after another.
    pub fn page_hashes(&self) -> &[u8] {
        self.0[0].as_flattened()
    }

    /// The tree with these [hashes](Self::page_hashes). Only a proof that verifies shows that they are right.
    pub fn from_page_hashes(hashes: &[u8]) -> Result<Self, Error> {
        let pages = hashes.as_chunks().0;
        check_length(hashes.len(), pages.len() * HASH_BYTES)?;
        count_chunks(pages.len() * PAGE_BYTES)?;
        Ok(Self(DataTree::above(pages.to_vec()).0))
    }

    /// The proof for one chunk, given its page. [`Error::Mismatch`] means that the page is wrong.
    pub fn prove(&self, chunk: u32, page: &[u8]) -> Result<RangeProof, Error> {
        self.prove_range(chunk..chunk.saturating_add(1), page)
    }

    /// All the chunks of the pages in which these lie.
    pub fn whole_pages(chunks: &Range<u32>) -> Range<u32> {
        let end = chunks.end.div_ceil(CHUNKS_PER_PAGE).saturating_mul(CHUNKS_PER_PAGE);
        chunks.start / CHUNKS_PER_PAGE * CHUNKS_PER_PAGE..end
    }

    /// Like [`Self::prove`] for a range of chunks, given [their pages](Self::whole_pages).
    pub fn prove_range(&self, chunks: Range<u32>, pages: &[u8]) -> Result<RangeProof, Error> {
        let cut = Cut::new(self.0[0].len() * PAGE_BYTES, &chunks)?;
        let given = Self::whole_pages(&chunks);
        check_length(pages.len(), given.len() * CHUNK_BYTES)?;
        // Above the pages, this tree need not line up with the whole one.
        let DataTree(within) = DataTree::over(pages, given.start);
        let expected = &self.0[0][(given.start / CHUNKS_PER_PAGE) as usize..];
        ensure(expected.starts_with(&within[CHUNKS_PER_PAGE.ilog2() as usize]), Error::Mismatch)?;
        let hash = |part: &Range<u32>| match part.len() / CHUNKS_PER_PAGE as usize {
            0 => subtree_hash(&within, part.start - given.start, part.len()),
            pages => subtree_hash(&self.0, part.start / CHUNKS_PER_PAGE, pages),
        };
        Ok(RangeProof(cut.on(Side::Outside).map(hash).collect()))
    }
}

fn count_chunks(size_bytes: usize) -> Result<u32, Error> {
    let fits =
        (1..=MAX_SEGMENT_BYTES).contains(&size_bytes) && size_bytes.is_multiple_of(PAGE_BYTES);
    ensure(fits, Error::SegmentSize(size_bytes))?;
    Ok((size_bytes / CHUNK_BYTES) as u32)
}

/// Stands in for a range's bytes, so that a proof can be checked without them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeDigest(Vec<Node>);

impl RangeDigest {
    /// The digest of `bytes`, taken to be these chunks of a batch of this size.
    pub fn of(batch_bytes: usize, chunks: Range<u32>, bytes: &[u8]) -> Result<Self, Error> {
        let cut = Cut::new(batch_bytes, &chunks)?;
        check_length(bytes.len(), chunks.len() * CHUNK_BYTES)?;
        let hash = |part: &Range<u32>| {
            let start = (part.start - chunks.start) as usize * CHUNK_BYTES;
            let tree = DataTree::over(&bytes[start..][..part.len() * CHUNK_BYTES], part.start);
            tree.0[tree.0.len() - 1][0]
        };
        Ok(Self(cut.on(Side::Inside).map(hash).map(Node).collect()))
    }
}

/// Shows that some bytes are a given range of a batch or a pad. It holds hashes only.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeProof(Vec<Node>);

impl RangeProof {
    /// The proof for `chunks`, from those of a range that starts with it and one that ends with it.
    pub fn spanning(
        first: &Self,
        last: &Self,
        batch_bytes: usize,
        chunks: Range<u32>,
    ) -> Result<Self, Error> {
        let cut = Cut::new(batch_bytes, &chunks)?;
        let before = cut.parts.iter().filter(|part| part.end <= chunks.start).count();
        let after = cut.parts.iter().filter(|part| part.start >= chunks.end).count();
        let after = last.0.iter().rev().take(after).rev();
        Ok(Self(first.0.iter().take(before).chain(after).copied().collect()))
    }

    /// Checks that `bytes` are exactly these chunks of the batch with this hash and size.
    pub fn verify(
        &self,
        root: &DataRoot,
        batch_bytes: usize,
        chunks: Range<u32>,
        bytes: &[u8],
    ) -> Result<(), Error> {
        let digest = RangeDigest::of(batch_bytes, chunks.clone(), bytes)?;
        self.verify_digest(root, batch_bytes, chunks, &digest)
    }

    /// Checks that any bytes with this digest are these chunks of the batch with this hash.
    ///
    /// Take `batch_bytes` from what the network certified: hashes alone do not show a tree's shape.
    pub fn verify_digest(
        &self,
        root: &DataRoot,
        batch_bytes: usize,
        chunks: Range<u32>,
        digest: &RangeDigest,
    ) -> Result<(), Error> {
        let cut = Cut::new(batch_bytes, &chunks)?;
        for (side, nodes) in [(Side::Outside, &self.0), (Side::Inside, &digest.0)] {
            check_length(nodes.len() * HASH_BYTES, cut.on(side).count() * HASH_BYTES)?;
        }
        let (before, after) =
            self.0.split_at(cut.parts.partition_point(|part| part.start < chunks.start));
        let mut hashes = before.iter().chain(&digest.0).chain(after).map(|node| node.0);
        let [left, right] = halves(0..cut.total).map(|half| cut.join(half, &mut hashes));
        let found = left.zip(right).map(|(left, right)| hash::data_root(&left, &right));
        ensure(found == Some(root.0), Error::Mismatch)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Side {
    Inside,
    Outside,
}

/// The two children of a subtree. The left has the largest power of two that leaves the right some.
fn halves(subtree: Range<u32>) -> [Range<u32>; 2] {
    let middle = subtree.start + (subtree.len() as u32).next_power_of_two() / 2;
    [subtree.start..middle, middle..subtree.end]
}

/// The largest subtrees that lie wholly on one side of a range, from left to right. BLAKE3 hashes
/// the root differently, so the whole tree is never one of them.
struct Cut {
    total: u32,
    range: Range<u32>,
    parts: Vec<Range<u32>>,
}

impl Cut {
    fn new(batch_bytes: usize, chunks: &Range<u32>) -> Result<Self, Error> {
        let total = count_chunks(batch_bytes)?;
        ensure(!chunks.is_empty() && chunks.end <= total, Error::OutOfRange)?;
        let mut cut = Self { total, range: chunks.clone(), parts: Vec::new() };
        halves(0..total).into_iter().for_each(|half| cut.add(half));
        Ok(cut)
    }

    fn add(&mut self, subtree: Range<u32>) {
        match self.side_of(&subtree) {
            Some(_) => self.parts.push(subtree),
            None => halves(subtree).into_iter().for_each(|half| self.add(half)),
        }
    }

    /// `None` if an end of the range falls within the subtree.
    fn side_of(&self, subtree: &Range<u32>) -> Option<Side> {
        if subtree.end <= self.range.start || self.range.end <= subtree.start {
            return Some(Side::Outside);
        }
        (self.range.start <= subtree.start && subtree.end <= self.range.end).then_some(Side::Inside)
    }

    fn on(&self, side: Side) -> impl Iterator<Item = &Range<u32>> {
        self.parts.iter().filter(move |part| self.side_of(part) == Some(side))
    }

    /// A subtree's hash, taking one of `hashes` for each part within it.
    fn join(&self, subtree: Range<u32>, hashes: &mut impl Iterator<Item = Hash>) -> Option<Hash> {
        if self.side_of(&subtree).is_some() {
            return hashes.next();
        }
        let [left, right] = halves(subtree).map(|half| self.join(half, hashes));
        Some(hash::data_parent(&left?, &right?))
    }
}
