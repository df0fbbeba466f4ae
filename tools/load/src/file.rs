//! A file of the traffic.

use serde::{Deserialize, Serialize};

pub(crate) const BUCKET: &str = "load";

/// A file is made from its name, so none need be kept to check a read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct File {
    pub(crate) name: u128,
    pub(crate) size_bytes: usize,
}

impl File {
    pub(crate) fn fresh(size_bytes: usize) -> Self {
        Self { name: rand::random(), size_bytes }
    }

    pub(crate) fn key(&self) -> String {
        format!("{:032x}", self.name)
    }

    pub(crate) fn bytes(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.size_bytes];
        blake3::Hasher::new().update(&self.name.to_le_bytes()).finalize_xof().fill(&mut bytes);
        bytes
    }
}
