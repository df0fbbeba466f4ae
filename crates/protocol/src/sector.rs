//! Sectors, as those outside the ledger see them.

use std::ops::Range;

use proof::{Commitment, DataRoot, SectorRoot};
use serde::{Deserialize, Serialize};

use crate::{Peer, PublicKey, ReplicaId, SectorId, SegmentSet, Statement, Tick, Window};

/// How many copies of everything there are.
pub const REPLICAS: usize = 3;

/// A sector as it stands.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SectorInfo {
    /// Its name.
    pub id: SectorId,
    /// Who opened it, may append to it, and may grant reads.
    pub owner: PublicKey,
    /// How its segments are sealed.
    pub seal: seal::Params,
    /// How many segments are saved.
    pub segments: u32,
    /// How many of the first of them the network would certify as sealed.
    pub sealed_segments: u32,
    /// The root over the data roots of all that are saved.
    pub data_root: SectorRoot,
    /// Whether it still takes appends. A closed sector never opens again.
    pub open: bool,
    /// The last window that is paid for.
    pub ends: Window,
    /// Where it lives.
    pub seats: [SeatInfo; REPLICAS],
    /// Replaced copies that their nodes may not delete yet, and copies that nodes have offered.
    pub retired: Vec<SeatInfo>,
}

impl SectorInfo {
    /// Every copy that can be read from, the seated ones first.
    pub fn holders(&self) -> impl Iterator<Item = &SeatInfo> {
        self.seats.iter().chain(&self.retired)
    }
}

/// One of a sector's three places.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatInfo {
    /// The copy that sits here.
    pub replica: ReplicaId,
    /// The node that holds it.
    pub node: Peer,
    /// The root over its sealed segments.
    pub commitment: Commitment,
    /// How many segments at the sector's end that root does not cover yet. They are its tail.
    pub unsealed: u32,
    /// Whether the node answers and the replica passed its latest challenge.
    pub passing: bool,
    /// The segments that the ledger knows it to be unable to serve.
    pub unreadable: SegmentSet,
    /// The segments that were lost when it was made. It holds sealed zeros in their place.
    pub placeholders: SegmentSet,
}

impl SectorId {
    /// The seat whose node keeps an unsealed copy of this segment, if it has room.
    pub fn unsealed_seat(self, segment: u32) -> usize {
        (self.0.wrapping_add(segment.into()) % REPLICAS as u64) as usize
    }
}

impl ReplicaId {
    /// Whether a repair made it, and so it is not one of its sector's first three.
    pub fn is_repair(self) -> bool {
        self.number >= REPLICAS as u32
    }

    /// The key that seals one of its segments on this node.
    pub fn seal_key(
        self,
        seal: &seal::Params,
        node: &PublicKey,
        segment: u32,
        data: &DataRoot,
    ) -> seal::Key {
        let binding = seal::Binding {
            node: node.0,
            sector: self.sector.0,
            replica: self.number,
            segment,
            data_root: data.0,
        };
        seal::Key::derive(seal, &binding)
    }
}

/// A new replica that the ledger has asked a node to make.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairTerms {
    /// The new replica, which also names the repair.
    pub replica: ReplicaId,
    /// Who owns the sector.
    pub owner: PublicKey,
    /// How to seal.
    pub seal: seal::Params,
    /// How many segments the sector has.
    pub segments: u32,
    /// The root over their data roots.
    pub data_root: SectorRoot,
    /// The lost segments, in whose place it is to seal zeros, under the usual keys.
    pub placeholders: SegmentSet,
    /// When the ledger stops waiting.
    pub expires: Tick,
}

/// An owner's leave to read part of a batch, for whoever holds it. It travels in receipts.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    /// The batch's hash, wherever it lives.
    pub batch: DataRoot,
    /// The chunks that may be read.
    pub chunks: Range<u32>,
}

impl Statement for Grant {
    const KIND: &'static str = "grant 1";
}
