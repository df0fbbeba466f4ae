//! What is known to be wrong with a sector, and the old copies that are kept for it. A healthy
//! sector has none of these records.

use std::collections::BTreeMap;

use proof::Commitment;
use protocol::{Credits, NodeId, SegmentSet, Window};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SectorDamage {
    /// The segments that no holder could serve, and that none has served since.
    pub(crate) lost: SegmentSet,
    /// By replica number, for seated and retired replicas alike.
    pub(crate) replicas: BTreeMap<u32, ReplicaDamage>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReplicaDamage {
    /// The segments that its node reported as damaged or failed to serve, and has not served since.
    pub(crate) unreadable: SegmentSet,
    /// Those of them that verifiers tried to read and could not.
    pub(crate) confirmed: SegmentSet,
    /// The segments that were lost when it was made. It holds sealed zeros in their place. For
    /// an offered copy, those that were not offered.
    pub(crate) placeholders: SegmentSet,
}

/// A replica that has been replaced, or segments that a node has offered. It is
/// neither challenged nor paid, but it is a source for reads and repairs.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Retired {
    pub(crate) node: NodeId,
    /// The index of the seat that it had, if it had one.
    pub(crate) seat: u8,
    pub(crate) commitment: Commitment,
    /// Whether its node still has collateral on it: it was replaced without being due, and the
    /// replacement has yet to be decoded in full.
    pub(crate) handed_over: bool,
    /// The longest prefix of the sector that a later replica in its seat was decoded to hold.
    pub(crate) confirmed_segments: u32,
    pub(crate) kind: RetiredKind,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RetiredKind {
    /// It once had a seat, and takes the room of a whole replica.
    Replaced,
    /// Verifiers have read these segments from a node that offered them.
    Offered,
}

/// The collateral on a retired replica, which its node can still get back by proving its copy.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Suspension {
    pub(crate) amount: Credits,
    /// The last window in which it can be redeemed.
    pub(crate) until: Window,
    /// False if the replica was replaced only because a segment that it lacks was found again, and
    /// its node has not failed to deliver it.
    pub(crate) was_due: bool,
}

impl SectorDamage {
    pub(crate) fn of(&self, number: u32) -> ReplicaDamage {
        self.replicas.get(&number).copied().unwrap_or_default()
    }

    pub(crate) fn of_mut(&mut self, number: u32) -> &mut ReplicaDamage {
        self.replicas.entry(number).or_default()
    }
}

impl ReplicaDamage {
    /// The segments that it is known not to serve, on more than its node's word.
    pub(crate) fn unavailable(&self) -> SegmentSet {
        self.confirmed | self.placeholders
    }
}
