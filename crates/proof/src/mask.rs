//! Masking a batch with a pad, and opening the leaves of the result.
//!
//! With `j` counting 16-byte blocks, a batch `D` and the same pages `P` of a pad give
//!
//! ```text
//! R[j] = P[j] ^ AES256(k1, D[j] ^ AES256(k2, j))
//! ```
//!
//! Both keys depend on the hash of the whole batch and on its place. An uploader who knows the pad
//! therefore cannot choose bytes that make `R` compressible, as it could with a stream cipher.

use aes::Aes256;
use aes::cipher::{Array, BlockCipherDecrypt, BlockCipherEncrypt, KeyInit};

use crate::error::{check_length, ensure};
use crate::layout::{leaf_roots, leaf_tree};
use crate::sector::replica_tree;
use crate::{
    Batch, CHUNK_BYTES, Commitment, Error, LEAF_BYTES, Layout, Opening, PAGE_BYTES, SealedRoot,
};

const AES_BLOCK_BYTES: usize = 16;
const BLOCKS_PER_PAGE: usize = PAGE_BYTES / AES_BLOCK_BYTES;

/// The two keys that mask one batch in one place on one node. They are public.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Mask {
    keys: [[u8; 32]; 2],
    pub(crate) batch: Batch,
}

impl Mask {
    /// `place` must name the network, the node, the pad, the replica and the segment.
    pub fn new(place: &[u8], batch: &Batch) -> Self {
        let mut keys = [[0; 32]; 2];
        blake3::Hasher::new_derive_key("lanternvault mask")
            .update(&batch.first_page.to_le_bytes())
            .update(&batch.pages.to_le_bytes())
            .update(&batch.hash.0)
            .update(place)
            .finalize_xof()
            .fill(keys.as_flattened_mut());
        Self { keys, batch: *batch }
    }

    /// Turns the batch into its masked form, in place. `pad` is the pad's pages at the batch's place.
    pub fn apply(&self, pad: &[u8], bytes: &mut [u8]) -> Result<(), Error> {
        check_length(bytes.len(), self.batch.size_bytes())?;
        self.for_each_page(0, pad, bytes, |outer, page, pad, tweaks| {
            xor(page, tweaks);
            outer.encrypt_blocks(Array::cast_slice_from_core_mut(page.as_chunks_mut().0));
            xor(page, pad);
        })
    }

    /// Undoes [`Self::apply`]. Wrong input gives noise and no error, so check the batch's hash.
    pub fn remove(&self, pad: &[u8], bytes: &mut [u8]) -> Result<(), Error> {
        check_length(bytes.len(), self.batch.size_bytes())?;
        self.remove_at(0, pad, bytes)
    }

    /// The same for some whole chunks, from this chunk of the batch on.
    pub fn remove_at(&self, first_chunk: u32, pad: &[u8], bytes: &mut [u8]) -> Result<(), Error> {
        self.for_each_page(first_chunk, pad, bytes, |outer, page, pad, tweaks| {
            xor(page, pad);
            outer.decrypt_blocks(Array::cast_slice_from_core_mut(page.as_chunks_mut().0));
            xor(page, tweaks);
        })
    }

    fn for_each_page(
        &self,
        first_chunk: u32,
        pad: &[u8],
        bytes: &mut [u8],
        change: impl Fn(&Aes256, &mut [u8], &[u8], &[u8]),
    ) -> Result<(), Error> {
        check_length(pad.len(), bytes.len())?;
        let [outer, tweak] = self.keys.map(|key| Aes256::new(&key.into()));
        let first_block = first_chunk as usize * (CHUNK_BYTES / AES_BLOCK_BYTES);
        let pages = bytes.chunks_mut(PAGE_BYTES).zip(pad.chunks(PAGE_BYTES));
        for (start, (page, pad)) in (first_block..).step_by(BLOCKS_PER_PAGE).zip(pages) {
            let counter = |block| ((start + block) as u128).to_le_bytes();
            let mut tweaks: [_; BLOCKS_PER_PAGE] = std::array::from_fn(counter);
            tweak.encrypt_blocks(Array::cast_slice_from_core_mut(&mut tweaks));
            change(&outer, page, pad, tweaks.as_flattened());
        }
        Ok(())
    }
}

fn xor(bytes: &mut [u8], other: &[u8]) {
    bytes.iter_mut().zip(other).for_each(|(byte, other)| *byte ^= other);
}

/// The root of each page of a masked batch. With them, one opening costs one read of one page.
///
/// A masked batch is committed to and opened like a replica whose segments are single pages, so
/// its leaves are counted with [`Layout::PAGE`]. A [`crate::Tie`] shows that they are the right ones.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PageRoots(pub Vec<SealedRoot>);

impl PageRoots {
    /// Hashes masked pages.
    pub fn of(masked: &[u8]) -> Self {
        Self(leaf_roots(masked, PAGE_BYTES).into_iter().map(SealedRoot).collect())
    }

    /// The commitment to those pages.
    pub fn commitment(&self) -> Commitment {
        Commitment::of(&self.0)
    }

    /// The page of a batch that has this leaf.
    pub fn page_of(leaf: u64) -> u64 {
        leaf / Layout::PAGE.leaves_per_segment()
    }

    /// Opens a leaf, given its page. [`Error::Mismatch`] means that the page is corrupt.
    pub fn open(&self, leaf: u64, page: &[u8]) -> Result<Opening, Error> {
        let number = usize::try_from(Self::page_of(leaf)).map_err(|_| Error::OutOfRange)?;
        let root = self.0.get(number).ok_or(Error::OutOfRange)?;
        check_length(page.len(), PAGE_BYTES)?;
        let tree = leaf_tree(page);
        ensure(tree.root() == root.0, Error::Mismatch)?;
        let index = (leaf % Layout::PAGE.leaves_per_segment()) as usize;
        let pages = replica_tree(&self.0);
        let path = tree.path(index).chain(pages.path(number));
        Ok(Opening::new(&page.as_chunks::<LEAF_BYTES>().0[index], path))
    }
}
