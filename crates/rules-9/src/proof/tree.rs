//! A full binary tree of hashes, and the climb from one of its leaves to its root.

use crate::proof::hash::{Domain, HASH_BYTES, Hash};

/// Every level, from the leaves up to the root.
#[derive(Clone)]
pub(crate) struct Tree(Vec<Vec<Hash>>);

impl Tree {
    /// Pads the leaves with zeros to a power of two, so that every path has the same length.
    pub(crate) fn new(mut leaves: Vec<Hash>) -> Self {
        leaves.resize(leaves.len().next_power_of_two(), [0; HASH_BYTES]);
        let above = |level: &Vec<Hash>| {
            (level.len() > 1).then(|| Domain::PARENT.hash_each(level.as_flattened().as_chunks().0))
        };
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
}
