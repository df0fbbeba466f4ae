//! What the rules share with calls and certificates.

use serde::{Deserialize, Serialize};

use crate::protocol::*;

/// The right of a key's gateways to answer on [`Currency::Aged`] confirmations, so that reads outlast
/// a halt of the ledger. It passes from one lease to the next, and a successor must wait it out.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leeway {
    /// When it was granted.
    pub since: Tick,
    /// The committee whose confirmations it covers.
    pub epoch: u32,
}

/// Which replaced copies could this node redeem, from this one on? It lists some of them, ascending.
/// Waits while verifiers have enough of the node's in hand.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct RedeemableBy {
    /// The node.
    pub node: PublicKey,
    /// Where to start.
    pub from: ReplicaId,
}

impl RedeemableBy {
    /// How many copies a node may offer in one [`crate::protocol::Action::Redeem`].
    pub(crate) const AT_ONCE: usize = 8;
}

/// One node's troubles in one window. A faulty replica counts once, under its first fault.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Faults {
    /// Replicas that were challenged in a slot for which no usable proof came in time.
    pub silent: u32,
    /// Replicas that were challenged in a slot in which verifiers heard from hardly any node. That
    /// costs the window's pay, but never counts towards repair.
    pub unheard: u32,
    /// Replicas whose opening was missing or wrong, in a proof that came.
    pub unopened: u32,
    /// Replicas that were faulty because the node did not hand over a segment.
    pub unserved: u32,
    /// Replicas with a segment whose seal was not committed within a window of its first batch.
    pub overdue: u32,
    /// Replicas that had been given up, or had failed their full check.
    pub lost: u32,
    /// Replicas that were silent in announced maintenance, while their sectors' other two passed.
    pub maintenance: u32,
    /// Collateral that paid for replacing replicas which the node may still have.
    pub repair_fees: Credits,
    /// The rest of the collateral on those, which was suspended until the node proves its copies.
    pub suspended: Credits,
    /// Suspended collateral that was given back.
    pub redeemed: Credits,
    /// Collateral taken for replicas that were lost, or were not redeemed.
    pub forfeit_for_loss: Credits,
    /// Collateral taken for committing to bytes that were not the seal of the data.
    pub forfeit_for_forgery: Credits,
}

/// Whether a node is staying.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It takes new replicas.
    Active,
    /// It is handing its replicas over.
    Leaving,
    /// It handed them all over, and this was its last window.
    Left(Window),
}

/// What one window brought one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaySlip {
    /// The window.
    pub window: Window,
    /// When its last slot was, by the verifiers' clocks.
    pub closed_at: UnixTime,
    /// As in its [`Verdict`].
    pub passed: bool,
    /// How many of its replicas were faulty, and so unpaid.
    pub faulty_replicas: u32,
    /// After the fee, and with what is withheld until a repair has been decoded in full. It includes
    /// what was made up of earlier windows.
    pub pay: Credits,
}

impl PaySlip {
    /// Two days of `production` windows.
    pub(crate) const KEPT_WINDOWS: u32 = 96;
}

/// The most openings in one [`Challenge`].
pub(crate) const MAX_TARGETS: usize = 8192;

/// One leaf to open.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Target {
    /// The copy.
    pub replica: ReplicaId,
    /// Open against the commitment to this many segments. The copy may have grown since.
    pub segments: u32,
    /// The leaf, counted from the start of the copy.
    pub leaf: u64,
    /// If the leaf is in a masked batch, `segments` counts that batch's pages, and `leaf` counts
    /// from its start.
    pub masked: Option<MaskedTarget>,
}

/// The masked batch that a [`Target`] lies in.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MaskedTarget {
    /// The batch.
    pub placed: PlacedBatch,
    /// The pad that it was masked with.
    pub pad: PadId,
}

impl Target {
    /// A leaf of a sealed replica.
    pub(crate) fn sealed(replica: ReplicaId, segments: u32, leaf: u64) -> Self {
        Self { replica, segments, leaf, masked: None }
    }

    /// A leaf of a masked batch.
    pub(crate) fn masked(replica: ReplicaId, placed: PlacedBatch, pad: PadId, leaf: u64) -> Self {
        let masked = Some(MaskedTarget { placed, pad });
        Self { replica, segments: placed.batch.pages, leaf, masked }
    }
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

/// Someone who can be called.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Peer {
    /// The key that the other end must prove it holds.
    pub key: PublicKey,
    /// Where it listens, as `host:port`.
    pub address: String,
}

/// How many copies of everything there are.
pub(crate) const REPLICAS: usize = 3;

impl ReplicaId {
    /// Whether a repair made it, and so it is not one of its sector's first three.
    pub(crate) fn is_repair(self) -> bool {
        self.number >= REPLICAS as u32
    }
}
