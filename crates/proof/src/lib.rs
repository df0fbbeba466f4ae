//! Merkle trees, challenges and openings: what a node must show, and how anyone checks it.
//!
//! A segment's plaintext has a [`DataRoot`], under which a [`RangeProof`] places the bytes of a
//! read. Its sealed form has a [`SealedRoot`], and a replica's sealed roots have a [`Commitment`],
//! under which an [`Opening`] places the leaf that a [`challenge`] picked. There is no I/O here.
//! `docs/design/proofs.md` has the formats.
//!
//! ```
//! use proof::{Commitment, Layout, Seed, challenge};
//!
//! // A node stores a replica of one segment and commits to it.
//! let layout = Layout::new(1 << 20)?;
//! let (root, stored) = layout.store(&vec![7; 1 << 20])?;
//! let commitment = Commitment::of(&[root]);
//!
//! // It answers each pick of a slot with one read.
//! for pick in challenge::slot(&Seed::of(b"a beacon"), &[1; 32], 1, 0, 20) {
//!     let leaf = pick.leaf(layout.leaves(1));
//!     let (_segment, read) = layout.locate(leaf);
//!     let opening = layout.open(leaf, &stored[read], &[root])?;
//!     opening.verify(&commitment, &layout, 1, leaf)?;
//! }
//! # Ok::<(), proof::Error>(())
//! ```

#![forbid(unsafe_code)]

mod batch;
pub mod challenge;
mod data;
mod dice;
mod error;
mod hash;
mod layout;
mod mask;
mod opening;
mod sector;
mod tie;
mod tree;

pub use batch::{Batch, BatchPath};
pub use challenge::Pick;
pub use data::{CHUNK_BYTES, DataRoot, DataTree, PageTree, RangeDigest, RangeProof};
pub use dice::{Dice, Seed};
pub use error::Error;
pub use layout::{BLOCK_BYTES, LEAF_BYTES, Layout, PAGE_BYTES, SealedRoot};
pub use mask::{Mask, PageRoots};
pub use opening::{Claim, Opening};
pub use sector::{Commitment, SectorRoot, SegmentPath};
pub use tie::{MaskedTrees, Tie};
