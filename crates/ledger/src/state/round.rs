//! Rounds: one beacon each, and what waits for it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use proof::Commitment;
use protocol::threshold::NetworkSignature;
use protocol::{Miss, NodeId, PublicKey, ReplicaId, RoundOpened, SectorId, UnixTime, Window};
use serde::{Deserialize, Serialize};

/// A round that is open: its beacon may be made, and it is not yet decided.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    /// What verifiers sign to make its beacon.
    pub opened: RoundOpened,
    pub(crate) purpose: Purpose,
    /// Known from the first report on.
    pub(crate) beacon: Option<NetworkSignature>,
    /// The seats that reported a false beacon before the true one was known.
    pub(crate) forgers: BTreeSet<usize>,
    /// By the verifiers' seats.
    pub(crate) reports: BTreeMap<usize, Report>,
    /// The wall clocks of those that did not abstain.
    pub(crate) clocks: BTreeMap<usize, UnixTime>,
    pub(crate) cutoffs: BTreeSet<usize>,
}

/// A verifier's misses, or `None` if it abstained from the whole round.
pub(crate) type Report = Option<Arc<[(NodeId, Miss)]>>;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// Challenge the first `nodes` nodes in this turn of the lap.
    Slot { turn: u32, nodes: u32 },
    /// Challenge what nodes have just committed to: one batch, or many repairs and seals.
    FirstChallenge(Arc<BTreeMap<NodeId, Debut>>),
    /// Pick a new sector's nodes.
    Placement { sector: SectorId, owner: PublicKey, ends: Window },
}

/// What one node has committed to, and has yet to be challenged on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Debut {
    pub(crate) claim: Claim,
    pub(crate) replica: ReplicaId,
    pub(crate) segments: Range<u32>,
    pub(crate) commitment: Commitment,
}

/// What waits for a first challenge.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Claim {
    Repair,
    /// Never made. It keeps the encoding of the next variant.
    Retired,
    /// The check of a background seal that has this serial number.
    Seal {
        serial: u64,
    },
}

impl Purpose {
    /// The nodes that are challenged, unless they have left, in the order of their ids.
    pub(crate) fn nodes(&self) -> Vec<NodeId> {
        match self {
            Self::Slot { nodes, .. } => (0..*nodes).map(NodeId).collect(),
            Self::FirstChallenge(debuts) => debuts.keys().copied().collect(),
            Self::Placement { .. } => Vec::new(),
        }
    }
}

impl Round {
    /// Whether it is one of a window's slots, which verifiers pace by their own clocks.
    pub fn is_slot(&self) -> bool {
        matches!(self.purpose, Purpose::Slot { .. })
    }

    /// The beacon, once any verifier has reported it.
    pub fn beacon(&self) -> Option<&NetworkSignature> {
        self.beacon.as_ref()
    }

    /// Whether the verifier in this seat has reported.
    pub fn has_report(&self, seat: usize) -> bool {
        self.reports.contains_key(&seat)
    }

    /// Whether the verifier in this seat has called for the cutoff.
    pub fn has_cutoff(&self, seat: usize) -> bool {
        self.cutoffs.contains(&seat)
    }

    /// How many verifiers have called for the cutoff.
    pub fn cutoffs(&self) -> usize {
        self.cutoffs.len()
    }
}

/// When a window's last whole sweep began, and when its latest slot counted, by the verifiers' clocks.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WindowDates {
    pub(crate) first_slot_at: UnixTime,
    pub(crate) last_slot_at: UnixTime,
}

/// A run of slots in which verifiers heard too few nodes, and that faults nobody.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outage {
    /// How many slots have counted since it began.
    pub(crate) counted_slots: u32,
    /// Whether the lap that makes up for it has begun.
    pub(crate) has_lap: bool,
}

/// A run of slots, all of which must count before the next lap or window begins.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lap {
    /// Its length if it makes up void parts. A window's first lap has a turn for every part.
    pub(crate) make_up_slots: Option<u32>,
    /// How many of this window's laps were for a minority of the nodes.
    pub(crate) for_stragglers: u32,
    /// The first turn that has had no slot yet.
    pub(crate) next_turn: u32,
    /// Turns whose slot did not count.
    pub(crate) repeats: Vec<u32>,
    pub(crate) open_slots: u32,
}

impl Lap {
    /// The turn of the next slot to open, if there is one.
    pub(crate) fn take_turn(&mut self, parts: u32) -> Option<u32> {
        let turn = match self.repeats.pop() {
            Some(turn) => turn,
            None if self.has_had_every_turn(parts) => return None,
            None => {
                self.next_turn += 1;
                self.next_turn - 1
            }
        };
        self.open_slots += 1;
        Some(turn)
    }

    pub(crate) fn is_over(&self, parts: u32) -> bool {
        self.has_had_every_turn(parts) && self.repeats.is_empty() && self.open_slots == 0
    }

    fn has_had_every_turn(&self, parts: u32) -> bool {
        self.next_turn == self.make_up_slots.unwrap_or(parts)
    }
}
