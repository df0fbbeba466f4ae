//! Copysets: trios of nodes that hold several sectors together.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use crate::protocol::{NodeId, REPLICAS, SectorId};
use serde::{Deserialize, Serialize};

/// It is never zero, so an optional one fits in the padding of a sector's row.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CopysetId(pub NonZeroU32);

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copyset {
    /// By seat: the node that new sectors and repairs go to. A replica that is elsewhere stays
    /// there until it has to be replaced.
    pub nodes: [NodeId; REPLICAS],
    pub sectors: Vec<SectorId>,
    /// How many more sectors it will be given.
    pub unplaced: u32,
}

/// The copysets that one owner's new sectors go to in turn.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rotation {
    /// How many sectors have been placed for this owner.
    pub placed: u64,
    /// Those that are to be given more sectors, by their place in the rotation.
    pub copysets: BTreeMap<u64, CopysetId>,
}
