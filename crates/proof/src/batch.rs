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

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::error::{check_length, ensure};
use crate::hash::{Domain, HASH_BYTES, Hash};
use crate::sector::{Node, counted};
use crate::tree::{self, Tree};
use crate::{CHUNK_BYTES, DataRoot, DataTree, Error, Layout, PAGE_BYTES};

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
    /// The batch that these bytes make, starting at this page. They must be whole pages.
    pub fn of(first_page: u32, bytes: &[u8]) -> Result<Self, Error> {
        check_length(bytes.len(), bytes.len().max(1).next_multiple_of(PAGE_BYTES))?;
        let pages = u32::try_from(bytes.len() / PAGE_BYTES).map_err(|_| Error::OutOfRange)?;
        Ok(Self { first_page, pages, hash: DataRoot::of(bytes) })
    }

    /// The batch that fills a whole segment.
    pub fn full(segment_bytes: usize, hash: DataRoot) -> Self {
        Self { first_page: 0, pages: (segment_bytes / PAGE_BYTES) as u32, hash }
    }

    /// The page after its last.
    pub fn end_page(&self) -> u32 {
        self.first_page.saturating_add(self.pages)
    }

    /// Its size.
    pub fn size_bytes(&self) -> usize {
        self.pages as usize * PAGE_BYTES
    }

    /// Its bytes' positions in the segment, and in the pad that masks it.
    pub fn bytes(&self) -> Range<usize> {
        self.first_page as usize * PAGE_BYTES..self.end_page() as usize * PAGE_BYTES
    }

    /// The same in chunks.
    pub fn chunks(&self) -> Range<u32> {
        let chunk = |page: u32| page.saturating_mul((PAGE_BYTES / CHUNK_BYTES) as u32);
        chunk(self.first_page)..chunk(self.end_page())
    }

    fn leaf(&self) -> Hash {
        let position = [self.first_page, self.pages].map(u32::to_le_bytes);
        Domain::BATCH.hash(&[position.as_flattened(), &self.hash.0].concat())
    }
}

impl Layout {
    /// The pages in a segment.
    pub fn pages(&self) -> u32 {
        (self.segment_bytes() / PAGE_BYTES) as u32
    }

    /// The pages of a shared segment that batches may use: all but the index page.
    pub fn shared_pages(&self) -> u32 {
        self.pages() - 1
    }

    /// Whether a batch can lie where it says, alone or in a shared segment.
    pub fn fits(&self, batch: &Batch) -> bool {
        batch.pages > 0 && (self.is_full(batch) || batch.end_page() <= self.shared_pages())
    }

    fn is_full(&self, batch: &Batch) -> bool {
        batch.first_page == 0 && batch.pages == self.pages()
    }

    /// The data root of the segment that these batches make. They must follow on from page 0.
    pub fn data_root(&self, batches: &[Batch]) -> DataRoot {
        match batches {
            [only] if self.is_full(only) => only.hash,
            _ => shared_root(batches.len() as u32, &batch_tree(batches).root()),
        }
    }

    /// The plaintext of the segment that these batches make, in this order.
    pub fn compose<B: AsRef<[u8]>>(&self, batches: &[B]) -> Result<Vec<u8>, Error> {
        if let [only] = batches
            && only.as_ref().len() == self.segment_bytes()
        {
            return Ok(only.as_ref().to_vec());
        }
        let mut segment = vec![0; self.segment_bytes()];
        let (body, index) = segment.split_at_mut(self.shared_pages() as usize * PAGE_BYTES);
        let mut end = 0;
        for bytes in batches.iter().map(AsRef::as_ref) {
            check_length(bytes.len(), bytes.len().max(1).next_multiple_of(PAGE_BYTES))?;
            body.get_mut(end..end + bytes.len()).ok_or(Error::OutOfRange)?.copy_from_slice(bytes);
            end += bytes.len();
            let last_page = end / PAGE_BYTES - 1;
            index[last_page / 8] |= 1 << (last_page % 8);
        }
        Ok(segment)
    }
}

impl DataRoot {
    /// The batches of a segment's plaintext, if every byte of it is what this root binds.
    pub fn batches(&self, segment: &[u8]) -> Option<Vec<Batch>> {
        self.check(segment, |bytes| Some((Self::of(bytes), ()))).map(|(batches, _)| batches)
    }

    /// The same with each batch's tree, which costs no further hashing.
    pub fn batches_with_trees(&self, segment: &[u8]) -> Option<Vec<(Batch, DataTree)>> {
        let hash = |bytes: &[u8]| DataTree::build(bytes).ok().map(|tree| (tree.root(), tree));
        self.check(segment, hash).map(|(batches, trees)| batches.into_iter().zip(trees).collect())
    }

    /// Reads a segment as a shared one, and failing that as one batch.
    fn check<T>(
        &self,
        segment: &[u8],
        hash: impl Fn(&[u8]) -> Option<(Self, T)>,
    ) -> Option<(Vec<Batch>, Vec<T>)> {
        let layout = Layout::new(segment.len()).ok()?;
        let batch = |(first_page, &end): (u32, &u32)| {
            let bytes = first_page as usize * PAGE_BYTES..end as usize * PAGE_BYTES;
            let (hash, by_product) = hash(&segment[bytes])?;
            Some((Batch { first_page, pages: end - first_page, hash }, by_product))
        };
        shared_ends(&layout, segment).into_iter().chain([vec![layout.pages()]]).find_map(|ends| {
            let pages = [0].into_iter().chain(ends.iter().copied()).zip(&ends);
            let found: (Vec<_>, Vec<_>) = pages.map(batch).collect::<Option<_>>()?;
            (layout.data_root(&found.0) == *self).then_some(found)
        })
    }

    /// Whether this is the root of a segment with exactly this plaintext.
    pub fn matches(&self, segment: &[u8]) -> bool {
        self.batches(segment).is_some()
    }
}

/// The page after each batch of a shared segment, if its index and its zeros are in order.
fn shared_ends(layout: &Layout, segment: &[u8]) -> Option<Vec<u32>> {
    let (body, index) = segment.split_at(layout.shared_pages() as usize * PAGE_BYTES);
    let is_set = |page: &u32| index[*page as usize / 8] >> (page % 8) & 1 == 1;
    let ends: Vec<u32> = (0..8 * PAGE_BYTES as u32).filter(is_set).map(|page| page + 1).collect();
    let unused = body.get(*ends.last()? as usize * PAGE_BYTES..)?;
    (unused.iter().fold(0, |any, byte| any | byte) == 0).then_some(ends)
}

fn batch_tree(batches: &[Batch]) -> Tree {
    Tree::new(batches.iter().map(Batch::leaf).collect())
}

fn shared_root(batches: u32, top: &Hash) -> DataRoot {
    DataRoot(counted(Domain::SHARED_SEGMENT, batches.into(), top))
}

/// Places a batch in a shared segment.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BatchPath {
    first_page: u32,
    pages: u32,
    /// How many batches the segment has.
    batches: u32,
    /// Which of them this is.
    position: u32,
    siblings: Vec<Node>,
}

impl BatchPath {
    /// The path for each of a segment's batches, in order. A batch that fills it needs none.
    pub fn for_each(layout: &Layout, batches: &[Batch]) -> Vec<Option<Self>> {
        let tree = batch_tree(batches);
        let path = |(position, batch): (usize, &Batch)| {
            (!layout.is_full(batch)).then(|| Self {
                first_page: batch.first_page,
                pages: batch.pages,
                batches: batches.len() as u32,
                position: position as u32,
                siblings: tree.path(position).map(Node).collect(),
            })
        };
        batches.iter().enumerate().map(path).collect()
    }

    /// The batch that it places, if that has this hash.
    pub fn batch(&self, hash: DataRoot) -> Batch {
        Batch { first_page: self.first_page, pages: self.pages, hash }
    }

    /// The data root that it leads to from a batch with this hash.
    pub fn segment_root(&self, hash: DataRoot) -> Result<DataRoot, Error> {
        ensure(self.position < self.batches, Error::OutOfRange)?;
        check_length(self.siblings.len() * HASH_BYTES, tree::height(self.batches) * HASH_BYTES)?;
        let siblings: Vec<Hash> = self.siblings.iter().map(|node| node.0).collect();
        let top = tree::climb(self.batch(hash).leaf(), self.position.into(), &siblings);
        Ok(shared_root(self.batches, &top))
    }
}
