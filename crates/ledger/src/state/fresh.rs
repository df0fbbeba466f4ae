//! *Fresh* bytes: whatever a node holds that this window's roster does not cover.

use proof::Commitment;
use protocol::{NodeId, PadId, ReplicaId, RoundId};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct FreshKey {
    pub(crate) node: NodeId,
    pub(crate) replica: ReplicaId,
    pub(crate) first_segment: u32,
    /// A segment is listed in both forms while rounds from before its seal are open.
    pub(crate) is_masked: bool,
}

/// A round's targets must not change while it is open, so each entry says which rounds draw it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fresh {
    pub(crate) from: RoundId,
    /// The first round that no longer draws it.
    pub(crate) until: Option<RoundId>,
    pub(crate) bytes: FreshBytes,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum FreshBytes {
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
