//! A full binary tree of hashes, and the climb from one of its leaves to its root.

use crate::hash::{Domain, HASH_BYTES, Hash};

/// Every level, from the leaves up to the root.
#[derive(Clone)]
pub(crate) struct Tree(Vec<Vec<Hash>>);

impl Tree {
    /// Pads the leaves with zeros to a power of two, so that every path has the same length.
    pub(crate) fn new(mut leaves: Vec<Hash>) -> Self {
        leaves.resize(leaves.len().next_power_of_two(), [0; HASH_BYTES]);
        let above = |level: &Vec<Hash>| (level.len() > 1).then(|| parents(level));
        Self(std::iter::successors(Some(leaves), above).collect())
    }

    pub(crate) fn height(&self) -> u32 {
        self.0.len() as u32 - 1
    }

    pub(crate) fn node(&self, height: u32, index: usize) -> Hash {
        self.0[height as usize][index]
    }

    pub(crate) fn root(&self) -> Hash {
        self.node(self.height(), 0)
    }

    /// The siblings on the way up from a leaf.
    pub(crate) fn path(&self, leaf: usize) -> impl Iterator<Item = Hash> {
        (0..self.height()).map(move |height| self.node(height, (leaf >> height) ^ 1))
    }
}

/// The level above one that has an even number of hashes.
pub(crate) fn parents(level: &[Hash]) -> Vec<Hash> {
    Domain::PARENT.hash_each(level.as_flattened().as_chunks().0)
}

/// The length of a path in a tree with so many leaves.
pub(crate) fn height(leaves: u32) -> usize {
    u64::from(leaves).next_power_of_two().ilog2() as usize
}

/// A node beside its sibling, in the order that the last bit of its index gives.
pub(crate) fn beside(node: &Hash, index: u64, sibling: &Hash) -> [Hash; 2] {
    let mut pair = [*sibling; 2];
    pair[(index & 1) as usize] = *node;
    pair
}

/// The root that a path leads to from the node at `index`.
pub(crate) fn climb(mut node: Hash, mut index: u64, path: &[Hash]) -> Hash {
    for sibling in path {
        node = Domain::PARENT.hash(beside(&node, index, sibling).as_flattened());
        index >>= 1;
    }
    node
}
