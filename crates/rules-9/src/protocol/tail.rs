//! Pads and tails: how a batch is saved before it is sealed.
//!
//! A *pad* is a segment of zeros that a node has sealed in advance. A node stores a new batch masked
//! with a pad, which takes no time, and seals it later. A replica's masked segments are its *tail*.

use crate::proof::{Batch, Commitment};
use serde::{Deserialize, Serialize};

use crate::protocol::{PadId, ReplicaId, Statement, Tick};

/// A batch, and the segment of its sector that it lies in.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlacedBatch {
    /// The segment's index.
    pub segment: u32,
    /// The batch.
    pub batch: Batch,
}

/// A node's word that it has masked a batch and synced the result. It reserves nothing: only the
/// owner's [`crate::protocol::Action::AppendBatch`] lends the pad.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Masked {
    /// The node's copy.
    pub replica: ReplicaId,
    /// What was masked, and for where.
    pub placed: PlacedBatch,
    /// The pad.
    pub pad: PadId,
    /// The root over the masked pages.
    pub commitment: Commitment,
    /// The last tick at which an append may use this.
    pub expires: Tick,
}

impl Masked {
    /// How far ahead one may expire.
    pub(crate) const MAX_LIFE_TICKS: u32 = 60;
}

impl Statement for Masked {
    const KIND: &'static str = "masked 1";
}
