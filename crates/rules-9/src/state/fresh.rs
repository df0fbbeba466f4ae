//! *Fresh* bytes: whatever a node holds that this window's roster does not cover.

use crate::proof::Commitment;
use crate::protocol::{NodeId, PadId, ReplicaId, RoundId};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FreshKey {
    pub node: NodeId,
    pub replica: ReplicaId,
    pub first_segment: u32,
    /// A segment is listed in both forms while rounds from before its seal are open.
    pub is_masked: bool,
}

/// A round's targets must not change while it is open, so each entry says which rounds draw it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fresh {
    pub from: RoundId,
    /// The first round that no longer draws it.
    pub until: Option<RoundId>,
    pub bytes: FreshBytes,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum FreshBytes {
    /// The batches of one segment.
    Masked(PadId),
    /// A run of segments, and the commitment to the prefix that ends with them.
    Sealed { end: u32, commitment: Commitment },
}

impl FreshKey {
    pub(crate) fn masked(node: NodeId, replica: ReplicaId, segment: u32) -> Self {
        Self { node, replica, first_segment: segment, is_masked: true }
    }

    pub(crate) fn sealed(node: NodeId, replica: ReplicaId, first_segment: u32) -> Self {
        Self { node, replica, first_segment, is_masked: false }
    }
}

impl Fresh {
    pub(crate) fn is_drawn_in(&self, round: RoundId) -> bool {
        self.from <= round && self.until.is_none_or(|until| round < until)
    }
}
