//! Openings of a masked copy, which tie it to its pad and to its batch's hash.
//!
//! A node could commit to anything, so a path to the commitment shows only that it kept something.
//! A masked opening is the leaf's ordinary [`Opening`], and then the chunk around that leaf in the
//! copy and in the pad, with the proofs of the pad's chunk and of the plaintext that the two give.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::error::{check_length, ensure};
use crate::layout::leaf_tree;
use crate::{
    CHUNK_BYTES, Commitment, DataRoot, DataTree, Error, LEAF_BYTES, Layout, Mask, Opening,
    PAGE_BYTES, PageRoots, PageTree, RangeProof,
};

const LEAVES_PER_CHUNK: u64 = (CHUNK_BYTES / LEAF_BYTES) as u64;

/// What a masked copy must be made of.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Tie {
    /// It names the batch too.
    pub mask: Mask,
    /// The root of the whole pad.
    pub pad_root: DataRoot,
}

#[derive(Serialize, Deserialize)]
struct Sample {
    masked: Bytes,
    pad: Bytes,
    pad_proof: RangeProof,
    batch_proof: RangeProof,
}

impl Tie {
    /// No masked opening is longer, whatever the size of a segment.
    pub const MAX_OPENING_BYTES: usize = 4 << 10;

    /// Checks that the chunk around a leaf is committed to, and is the batch's, masked with the pad.
    /// `layout` is that of the network's segments.
    pub fn verify(
        &self,
        opening: &Opening,
        commitment: &Commitment,
        layout: &Layout,
        leaf: u64,
    ) -> Result<(), Error> {
        ensure(self.is_of_batch(opening, commitment, layout, leaf)?, Error::Mismatch)
    }

    /// Whether a chunk that is committed to unmasks to the batch's. A damaged copy or pad gives an
    /// error instead, so `false` comes only from a node that has made up its copy or its opening.
    pub fn is_of_batch(
        &self,
        opening: &Opening,
        commitment: &Commitment,
        layout: &Layout,
        leaf: u64,
    ) -> Result<bool, Error> {
        let batch = self.mask.batch;
        let path = opening.without_tie(batch.pages);
        path.verify(commitment, &Layout::PAGE, batch.pages, leaf)?;
        let Sample { masked, pad, pad_proof, batch_proof } =
            codec::decode(&opening.bytes()[path.bytes().len()..]).map_err(|_| Error::Mismatch)?;

        check_length(masked.len(), CHUNK_BYTES)?;
        let index = (leaf % LEAVES_PER_CHUNK) as usize;
        let within = Opening::new(&masked.as_chunks().0[index], leaf_tree(&masked).path(index));
        ensure(path.bytes().starts_with(within.bytes()), Error::Mismatch)?;

        let chunk = (leaf / LEAVES_PER_CHUNK) as u32;
        let in_pad = batch.chunks().start.saturating_add(chunk);
        let in_pad = in_pad..in_pad.saturating_add(1);
        pad_proof.verify(&self.pad_root, layout.segment_bytes(), in_pad, &pad)?;
        let mut plaintext = Vec::from(masked);
        self.mask.remove_at(chunk, &pad, &mut plaintext)?;
        Ok(batch_proof
            .verify(&batch.hash, batch.size_bytes(), chunk..chunk + 1, &plaintext)
            .is_ok())
    }
}

/// The hashes with which one opening costs one page of the copy and one of the pad.
pub struct MaskedTrees<'a> {
    /// The copy's mask.
    pub mask: Mask,
    /// Over the masked pages.
    pub copy: &'a PageRoots,
    /// Over the whole pad.
    pub pad: &'a PageTree,
    /// Over the batch.
    pub plaintext: &'a PageTree,
}

impl MaskedTrees<'_> {
    /// Opens a leaf, given its page in the copy and in the pad. [`Error::Mismatch`] means that one
    /// of them is corrupt.
    pub fn open(&self, leaf: u64, page: &[u8], pad_page: &[u8]) -> Result<Opening, Error> {
        let first_chunk = PageRoots::page_of(leaf) * (PAGE_BYTES / CHUNK_BYTES) as u64;
        let mut plaintext = page.to_vec();
        self.mask.remove_at(first_chunk as u32, pad_page, &mut plaintext)?;
        self.open_pages(leaf, [page, pad_page, &plaintext])
    }

    fn open_pages(&self, leaf: u64, [page, pad, plaintext]: [&[u8]; 3]) -> Result<Opening, Error> {
        let path = self.copy.open(leaf, page)?;
        let chunk = (leaf / LEAVES_PER_CHUNK) as u32;
        let pad_proof =
            self.pad.prove(self.mask.batch.chunks().start.saturating_add(chunk), pad)?;
        let batch_proof = self.plaintext.prove(chunk, plaintext)?;
        let start = chunk as usize * CHUNK_BYTES % PAGE_BYTES;
        let [masked, pad] = [page, pad].map(|it| it[start..][..CHUNK_BYTES].to_vec().into());
        let sample = codec::encode(&Sample { masked, pad, pad_proof, batch_proof });
        Ok(Bytes::from([path.bytes(), &sample].concat()).into())
    }
}

impl Mask {
    /// Opens a leaf from the whole copy, pad and batch, by hashing all three. It does not check that
    /// they belong together.
    pub fn open(
        self,
        leaf: u64,
        copy: &[u8],
        pad: &[u8],
        plaintext: &[u8],
    ) -> Result<Opening, Error> {
        let trees = MaskedTrees {
            mask: self,
            copy: &PageRoots::of(copy),
            pad: &(&DataTree::build(pad)?).into(),
            plaintext: &(&DataTree::build(plaintext)?).into(),
        };
        let parts = [copy, pad.get(self.batch.bytes()).ok_or(Error::OutOfRange)?, plaintext];
        let page = PageRoots::page_of(leaf) as usize;
        trees.open_pages(leaf, parts.map(|it| it.chunks(PAGE_BYTES).nth(page).unwrap_or_default()))
    }
}
