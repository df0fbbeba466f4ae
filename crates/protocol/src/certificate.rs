//! What the network signs.

use proof::{Commitment, SectorRoot};
use serde::{Deserialize, Serialize};

use crate::threshold::NetworkSignature;
use crate::{NetworkKey, Peer, PublicKey, REPLICAS, RoundId, SectorId, Statement, Window};

/// The most nodes whose addresses a [`Saved`] carries.
pub const CONTACTS: usize = 16;

/// A statement that 2f+1 verifiers signed. Anyone can check it offline with the network key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Certified<T> {
    /// What the network is said to have signed.
    pub statement: T,
    /// The evidence.
    pub signature: NetworkSignature,
}

impl<T: Statement> Certified<T> {
    /// Whether this network really signed it.
    pub fn is_genuine(&self, network: &NetworkKey) -> bool {
        network.signed(&self.statement, &self.signature)
    }
}

/// The heart of a receipt: these segments are sealed on these three nodes, each of which passed
/// its first challenge, and are paid for until the end of this window.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Saved {
    /// Where the segments are.
    pub sector: SectorId,
    /// Who paid, and may grant reads.
    pub owner: PublicKey,
    /// How many segments the sector had then. It may have grown since.
    pub segments: u32,
    /// The size of each.
    pub segment_bytes: u32,
    /// The root over their data roots.
    pub data_root: SectorRoot,
    /// The three copies as they were then. The ledger says where they live now.
    pub replicas: [SavedReplica; REPLICAS],
    /// The last window that is paid for.
    pub ends: Window,
    /// Where the three holders and some other nodes listened then. If the verifiers are ever gone,
    /// any one of these that still runs can lead a reader to the sector's present holders.
    pub contacts: Vec<Peer>,
}

/// One of a sector's three copies.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedReplica {
    /// Who holds it.
    pub node: PublicKey,
    /// See [`crate::ReplicaId::number`].
    pub number: u32,
    /// The root over its sealed segments.
    pub commitment: Commitment,
}

impl Statement for Saved {
    const KIND: &'static str = "saved 1";
}

/// The network's signature on this is the round's beacon.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundOpened {
    /// The round.
    pub round: RoundId,
    /// The digest of the finalized block that opened it.
    pub block: [u8; 32],
}

impl Statement for RoundOpened {
    const KIND: &'static str = "round 1";
}
