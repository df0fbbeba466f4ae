//! Roots over a sector's segments: one for its plaintext, and one for each replica.

use crate::proof::hash::{Domain, HASH_BYTES, Hash};
use crate::proof::tree::Tree;
use crate::proof::{DataRoot, SealedRoot};

codec::byte_string!(
    /// Binds a sector's plaintext: how many segments it has, and the data root of each.
    SectorRoot,
    32
);

codec::byte_string!(
    /// Binds one replica: how many segments it has, and the sealed root of each.
    Commitment,
    32
);

impl SectorRoot {
    /// The root of a sector with these segments, which may be none.
    pub(crate) fn of(segments: &[DataRoot]) -> Self {
        Self(counted(Domain::SECTOR, segments.len() as u64, &sector_tree(segments).root()))
    }
}

impl Commitment {
    /// The commitment to a replica with these segments, which may be none.
    pub(crate) fn of(segments: &[SealedRoot]) -> Self {
        Self::over(segments.len() as u64, &replica_tree(segments).root())
    }

    pub(crate) fn over(segments: u64, top: &Hash) -> Self {
        Self(counted(Domain::COMMITMENT, segments, top))
    }
}

fn sector_tree(segments: &[DataRoot]) -> Tree {
    Tree::new(segments.iter().map(|root| root.0).collect())
}

pub(crate) fn replica_tree(segments: &[SealedRoot]) -> Tree {
    Tree::new(segments.iter().map(|root| root.0).collect())
}

/// The count fixes the length of every path, and tells segments from padding.
pub(crate) fn counted(domain: Domain, segments: u64, top: &Hash) -> Hash {
    let mut input = [0; 8 + HASH_BYTES];
    input[..8].copy_from_slice(&segments.to_le_bytes());
    input[8..].copy_from_slice(top);
    domain.hash(&input)
}

codec::byte_string!(
    /// An inner hash of a tree, as it travels in a proof.
    Node,
    32
);
