//! Each node's pads.

use std::collections::BTreeMap;

use proof::DataRoot;
use protocol::{NodeId, PadId, ReplicaId, SectorId, Tick};
use serde::{Deserialize, Serialize};

/// The key of a [`PadPool`]. Pools change often and are large, so each has a page to itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PoolOf(pub(crate) NodeId);

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PadPool {
    pub(crate) pads: BTreeMap<PadId, Pad>,
    /// Grows whenever a pad, or the stage of a segment that one masks, changes.
    pub(crate) version: u64,
    /// How much of its quota of offers the node has used. Each window gives some back.
    pub(crate) recent_offers: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pad {
    pub(crate) seal: seal::Params,
    pub(crate) root: DataRoot,
    pub(crate) usage: PadUsage,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PadUsage {
    Unchecked,
    Free,
    Lent { replica: ReplicaId, segment: u32 },
}

/// A payer's place in the queue for the pads of a sector's nodes.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PadWait {
    pub(crate) sector: SectorId,
    /// The height at which it joined.
    pub(crate) since: u64,
    /// When the place is lost, once all three pads have been there for it.
    pub(crate) lapses: Option<Tick>,
}

impl Pad {
    pub(crate) fn is_free_for(&self, seal: &seal::Params) -> bool {
        self.usage == PadUsage::Free && self.seal == *seal
    }

    pub(crate) fn is_lent(&self) -> bool {
        matches!(self.usage, PadUsage::Lent { .. })
    }
}
