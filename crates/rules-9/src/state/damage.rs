//! What is known to be wrong with a sector, and the old copies that are kept for it. A healthy
//! sector has none of these records.

use std::collections::BTreeMap;

use crate::proof::Commitment;
use crate::protocol::{Credits, NodeId, SegmentSet, Window};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SectorDamage {
    /// The segments that no holder could serve, and that none has served since.
    pub lost: SegmentSet,
    /// By replica number, for seated and retired replicas alike.
    pub replicas: BTreeMap<u32, ReplicaDamage>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaDamage {
    /// The segments that its node reported as damaged or failed to serve, and has not served since.
    pub unreadable: SegmentSet,
    /// Those of them that verifiers tried to read and could not.
    pub confirmed: SegmentSet,
    /// Those that verifiers found before its node had reported them or given the replica up.
    pub concealed: SegmentSet,
    /// The segments that were lost when it was made. It holds sealed zeros in their place. For
    /// a replica that was retired unfinished, also those that it never got.
    pub placeholders: SegmentSet,
}

/// A replica that has been replaced or was never saved, and that its node may still have. It is
/// neither challenged nor paid, but it is a source for reads and repairs.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retired {
    pub node: NodeId,
    /// The index of the seat that it had, or was made for.
    pub seat: u8,
    pub commitment: Commitment,
    /// Whether its node still has collateral on it: it was replaced without being due, and the
    /// replacement has yet to be decoded in full.
    pub handed_over: bool,
    /// The longest prefix of the sector that a later replica in its seat was decoded to hold.
    pub confirmed_segments: u32,
    pub kind: RetiredKind,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RetiredKind {
    /// It once had a seat. Its node may not delete it.
    Replaced,
    /// A failed repair that had a segment which no holder could serve. Its node may not delete it.
    Rescued,
    /// Any other repair that ended unsaved, or a copy that sound replicas stand in for. Its node is
    /// told that it is released, so it can make way for a repair. But it stays in that node's trash
    /// for a while, and for the whole term if it had a seat or becomes the last copy.
    Leftover,
}

/// The collateral on a retired replica, which its node can still get back by proving its copy.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspension {
    pub amount: Credits,
    /// The last window in which it can be redeemed.
    pub until: Window,
    /// False if the replica was replaced only because a segment that it lacks was found again.
    pub was_due: bool,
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
