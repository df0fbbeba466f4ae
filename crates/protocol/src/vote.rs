//! What verifiers tell the ledger.

use serde::{Deserialize, Serialize};

use crate::threshold::NetworkSignature;
use crate::{LaneId, LockedBatches, NodeId, ReplicaId, RoundId, UnixTime};

/// One verifier's word.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vote {
    /// How the nodes answered a round. Only a verifier's first report counts.
    Report {
        /// The round.
        round: RoundId,
        /// Its beacon.
        beacon: NetworkSignature,
        /// The verifier's wall clock when it made the beacon. This dates the proofs.
        clock: UnixTime,
        /// How these fell short, in the order of their ids, and a yes for all else.
        /// `None` abstains from the whole round.
        misses: Option<Vec<(NodeId, Miss)>>,
    },
    /// Every live verifier has had time to report. It counts only after the voter's own report.
    Cutoff(RoundId),
    /// What came of fetching whole segments from a node.
    Inspected {
        /// Why they were fetched.
        scope: Scope,
        /// From which copy.
        replica: ReplicaId,
        /// Tells this inspection from earlier ones of the same copy.
        serial: u64,
        /// What was found.
        finding: Finding,
    },
    /// The verifier has started, and drew this number. Whatever the ledger opens once it shows the
    /// number is certain to be news to it, whichever disk it came back with.
    Started(u64),
    /// A lane has batches that the ledger lacks.
    Advance(LaneId, LockedBatches),
    /// The verifier has synced a lane's freeze. This is its highest lock certificate, unless the
    /// ledger already has that batch.
    Tip(LaneId, Option<LockedBatches>),
    /// The verifier has begun a new journal of its votes in lanes. If it had one before, every lane
    /// is frozen and excludes it. That counts at most once in a window.
    Journal {
        /// Drawn at random.
        id: u64,
        /// The id that the ledger shows, so that an old vote cannot be replayed.
        replaces: Option<u64>,
    },
    /// The node in this seat of a lane has itself shown that it committed to a false copy of a batch.
    FalseCopy(LaneId, u8),
}

/// How a node fell short in a round.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Miss {
    /// No proof came in time.
    Silent,
    /// These openings, by their place in the challenge, were missing or wrong. Ascending.
    Openings(Vec<u32>),
    /// These were missing or wrong. The rest were right, but late by no more than the verifier's
    /// own stalls, so to them it says neither yes nor no.
    Excused(Vec<u32>),
    /// No proof came in time, and so few nodes replied that the verifier may have been cut off.
    Unheard,
}

impl Miss {
    /// Whether the verifier that made this report may have been cut off from the nodes.
    pub fn suspects_outage(report: &[(NodeId, Self)]) -> bool {
        report.iter().any(|(_, miss)| *miss == Self::Unheard)
    }

    /// The openings that it lists.
    pub fn openings(&self) -> &[u32] {
        match self {
            Self::Silent | Self::Unheard => &[],
            Self::Openings(places) | Self::Excused(places) => places,
        }
    }
}

/// Why verifiers fetch whole segments.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Scope {
    /// Decode one segment of a new replica, before it takes its seat.
    Repair,
    /// Read a segment as a lab would, since proving but not serving is a fault.
    Service,
    /// Decode the whole of a repaired replica, or of a replaced one that its node wants to redeem.
    Backlog,
    /// Read a segment for its owner or a repairer, whom the nodes would not serve.
    Demand,
    /// Read a segment that was unreadable or lost, to see whether it still is, or all that a node
    /// has offered of a degraded sector.
    Recheck,
    /// Never asked for. It keeps the encodings of the later variants.
    Retired,
    /// Decode segments of a tail that a node has sealed in the background.
    Seal,
    /// Decode a pad.
    Pad,
}

impl Scope {
    /// The scopes in which verifiers read plaintext, and decode nothing themselves.
    pub const READS: [Self; 3] = [Self::Demand, Self::Service, Self::Recheck];
}

/// What an inspection found.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    /// The right bytes.
    Sound,
    /// Bytes that the node committed to, and that are not the seal of the data.
    Forged,
    /// Nothing, or bytes that the node never committed to, after a fair wait.
    Undelivered,
}
