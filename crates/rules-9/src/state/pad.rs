//! Each node's pads.

use std::collections::BTreeMap;

use crate::proof::DataRoot;
use crate::protocol::{NodeId, PadId, ReplicaId};
use serde::{Deserialize, Serialize};

/// The key of a [`PadPool`]. Pools change often and are large, so each has a page to itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PoolOf(pub NodeId);

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PadPool {
    pub pads: BTreeMap<PadId, Pad>,
    /// Grows whenever a pad, or the stage of a segment that one masks, changes.
    pub version: u64,
    /// How much of its quota of offers the node has used. Each window gives some back.
    pub recent_offers: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pad {
    pub seal: crate::seal::Params,
    pub root: DataRoot,
    pub usage: PadUsage,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PadUsage {
    Unchecked,
    Free,
    Lent { replica: ReplicaId, segment: u32 },
}

impl Pad {
    pub(crate) fn is_free_for(&self, seal: &crate::seal::Params) -> bool {
        self.usage == PadUsage::Free && self.seal == *seal
    }

    pub(crate) fn is_lent(&self) -> bool {
        matches!(self.usage, PadUsage::Lent { .. })
    }
}
