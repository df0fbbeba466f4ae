//! Inspections, and how far the checks of newly committed bytes have come.

use std::ops::Range;

use proof::{Commitment, DataRoot, SealedRoot, SectorRoot};
use protocol::{Finding, NodeId, PadId, PublicKey, ReplicaId, Scope, SegmentSet, Tick};
use serde::{Deserialize, Serialize};

use super::SlotCount;

/// A new commitment counts once it has passed both its first challenge and its inspection.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub(crate) commitment: Commitment,
    pub(crate) challenged: bool,
    pub(crate) inspected: bool,
}

impl Progress {
    pub(crate) fn unchecked(commitment: Commitment) -> Self {
        Self { commitment, challenged: false, inspected: false }
    }

    pub(crate) fn has_passed(&self) -> bool {
        self.challenged && self.inspected
    }
}

/// A request that verifiers fetch whole segments from a node, with all that checking them takes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inspection {
    /// Why.
    pub scope: Scope,
    /// Which copy.
    pub replica: ReplicaId,
    /// Unique to this inspection.
    pub serial: u64,
    /// Who holds the copy.
    pub node: NodeId,
    /// How it is sealed.
    pub seal: seal::Params,
    /// The segments to fetch.
    pub segments: Range<u32>,
    /// How many segments the two roots are over.
    pub sector_segments: u32,
    /// The root over the data roots.
    pub data_root: SectorRoot,
    /// The root over the sealed roots.
    pub commitment: Commitment,
    /// The segments that must decode to zeros, since the data was lost when the copy was made.
    pub placeholders: SegmentSet,
    /// Who is waiting for the segment, if this is a demand.
    pub requester: Option<Requester>,
    /// What is inspected, if it is not sealed segments.
    pub subject: Subject,
    /// By the verifiers' seats.
    pub(crate) findings: Vec<(usize, Finding)>,
    /// If 2f+1 have voted without deciding it, when the others are no longer waited for.
    pub(crate) stalemate_at: Option<SlotCount>,
    /// How often it has been asked again after that.
    pub(crate) retries: u32,
}

/// The owner or repairer that made a demand.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Requester {
    /// The only key that may collect the segment.
    pub key: PublicKey,
    pub(crate) since: Tick,
    pub(crate) is_repairer: bool,
}

/// What an inspection looks at.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    /// Sealed segments, under the inspection's two roots.
    Sealed,
    /// Complete segments, from a holder that has not sealed all of the sector and so cannot list
    /// its roots. Those after its sealed prefix can only be read.
    Unsealed {
        /// Of all of the sector's segments.
        data: Vec<DataRoot>,
        /// Of the holder's sealed prefix. For a redemption, also of the seals after it that the
        /// holder committed and never showed.
        sealed: Vec<SealedRoot>,
    },
    /// Never asked for. It keeps the encoding of the next variant.
    Retired,
    /// A pad. It belongs to no replica, so the inspection's `replica` is only a unique name.
    Pad {
        /// Its number.
        pad: PadId,
        /// Its root.
        root: DataRoot,
    },
}

impl Inspection {
    /// Whether the verifier in this seat has said what it found.
    pub fn has_vote(&self, seat: usize) -> bool {
        self.findings.iter().any(|(voter, _)| *voter == seat)
    }
}
