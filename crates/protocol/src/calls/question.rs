//! What gateways and nodes ask the ledger in the course of their work.
//!
//! Each question goes to every verifier, and an answer is believed when f+1 give the same one. It
//! may be a moment old, so whatever cannot be undone (such as a refusal) rests on
//! answers that are marked *final*: once true, they stay true.

use proof::Commitment;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::asks;
use crate::{
    Call, Credits, Effect, LeaseId, PublicKey, Rejection, RepairTerms, ReplicaId, SectorId,
    SectorInfo, SegmentSet, Tick, TrafficClass, TransactionId, Window,
};

/// The most items that are asked about, or listed, at once.
pub const PAGE_ITEMS: usize = 2048;

/// A call that the ledger answers. A verifier that has no answer yet waits a few seconds for one,
/// and then replies `None`, which means to ask again.
pub trait Question: Call<Reply = Option<Self::Answer>> + Clone {
    /// The answer.
    type Answer: Serialize + DeserializeOwned + Clone + Eq + Send + Sync + 'static;
}

/// What time is it on the ledger?
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Now;

/// The ledger's time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Time {
    /// Slots judged.
    pub tick: Tick,
    /// The window that is open.
    pub window: Window,
}

asks!(Now, "ledger/now/1" => Time);

/// What came of a transaction? Waits until it applies or expires. *Final*, until forgotten.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct OutcomeOf {
    /// The transaction.
    pub id: TransactionId,
    /// When it expires.
    pub expires: Tick,
}

/// The answer to [`OutcomeOf`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It applied.
    Applied(Effect),
    /// It changed nothing, and never will.
    Rejected(Rejection),
    /// It expired too long ago to tell.
    Forgotten,
}

asks!(OutcomeOf, "ledger/outcome/1" => Outcome);

/// How much credit has this key?
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct BalanceOf(pub PublicKey);

asks!(BalanceOf, "ledger/balance/1" => Credits);

/// Which lease was the last to be taken for this key?
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct LeaseOf(pub PublicKey);

asks!(LeaseOf, "ledger/lease/1" => Option<LeaseId>);

/// The same, with all that a gateway must know before it answers a request. Even a verifier that has
/// fallen behind answers this, for [`Leeway::SLOTS`]. Its answer never goes back in time.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ConfirmLease(pub PublicKey);

/// The answer to [`ConfirmLease`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseConfirmation {
    /// The key's lease, if it has one.
    pub lease: Option<LeaseId>,
    /// The key's leeway, if it has any.
    pub leeway: Option<Leeway>,
    /// Whether a gateway with another catalogue is waiting for the lease, or lately was.
    pub has_rival: bool,
    /// The window that is open.
    pub window: Window,
    /// The epoch of the verifier's committee.
    pub epoch: u32,
    /// How old this answer may be.
    pub currency: Currency,
}

/// How long ago the ledger may have moved on from a [`LeaseConfirmation`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Currency {
    /// At most [`LeaseConfirmation::CURRENT_FOR`] ago.
    #[default]
    Current,
    /// At most [`Leeway::SLOTS`] longer ago.
    Aged,
    /// At any time. A new committee is named, and may have taken over without this verifier's knowing.
    Unknown,
}

/// The right of a key's gateways to answer on [`Currency::Aged`] confirmations, so that reads outlast
/// a halt of the ledger. It passes from one lease to the next, and a successor must wait it out.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leeway {
    /// When it was granted.
    pub since: Tick,
    /// The committee whose confirmations it covers.
    pub epoch: u32,
}

impl Leeway {
    /// For how long a verifier goes on confirming leases once its answers are no longer current.
    pub const SLOTS: u32 = 300;
}

impl LeaseConfirmation {
    /// For how long a verifier is current, once 2f+1 have said that it has executed all that they have.
    pub const CURRENT_FOR: std::time::Duration = std::time::Duration::from_secs(3);
}

asks!(ConfirmLease, "ledger/confirm-lease/3" => LeaseConfirmation, CLASS: TrafficClass = TrafficClass::Lease);

/// Verifiers, as one bit for each seat. A seat beyond the 63rd is never among them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatBits(pub u64);

impl SeatBits {
    /// The catalogue keeps them in a signed integer.
    const SEATS: usize = 63;

    /// In order.
    pub fn seats(self) -> impl Iterator<Item = usize> {
        (0..Self::SEATS).filter(move |seat| self.0 >> seat & 1 == 1)
    }
}

impl FromIterator<usize> for SeatBits {
    fn from_iter<I: IntoIterator<Item = usize>>(seats: I) -> Self {
        let kept = seats.into_iter().filter(|seat| *seat < Self::SEATS);
        Self(kept.fold(0, |bits, seat| bits | 1 << seat))
    }
}

/// Verifiers on whose word no gateway uses a grant of leeway.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unheeded {
    /// When the leeway was granted.
    pub since: Tick,
    /// Their seats in its committee.
    pub seats: SeatBits,
}

/// Which verifiers had the gateways of all earlier leases stopped heeding? Waits until the key has
/// this lease.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct UnheededBefore(pub PublicKey, pub LeaseId);

asks!(UnheededBefore, "ledger/unheeded-before/1" => Option<Unheeded>);

/// Where is this sector? Waits until it has been placed. `None` is *final*: it has ended, closed
/// empty, or found no place.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Locate(pub SectorId);

asks!(Locate, "ledger/locate/1" => Option<SectorInfo>);

/// Does this replica have a seat, and have verifiers decoded all that it has sealed? A repair takes
/// its seat on a sample, and a faked segment can pass its challenges until it is decoded.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct IsDecoded(pub ReplicaId);

asks!(IsDecoded, "ledger/decoded/1" => bool);

/// Which sectors does this key own, from this id on?
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct SectorsOf {
    /// The owner.
    pub owner: PublicKey,
    /// Where to start looking.
    pub from: SectorId,
}

/// The answer to [`SectorsOf`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SectorList {
    /// Ascending. It may be empty although more follow.
    pub sectors: Vec<SectorId>,
    /// Where to go on, if there is more to look through.
    pub next: Option<SectorId>,
}

asks!(SectorsOf, "ledger/sectors/1" => SectorList);

/// Which of this key's sectors have lost segments, from this id on?
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct LossesOf {
    /// The owner.
    pub owner: PublicKey,
    /// Where to start looking.
    pub from: SectorId,
}

/// The answer to [`LossesOf`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossList {
    /// Ascending, each with its lost segments. It may be empty although more follow.
    pub sectors: Vec<(SectorId, SegmentSet)>,
    /// Where to go on, if there is more to look through.
    pub next: Option<SectorId>,
}

asks!(LossesOf, "ledger/losses/1" => LossList);

/// Waits until the repair that is to make this replica is over, saved or not. *Final*.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct EndOfRepair(pub ReplicaId);

asks!(EndOfRepair, "ledger/end-of-repair/1" => ());

/// Which repairs has this node yet to commit? Waits until there is one that is not in `known`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RepairsFor {
    /// The node.
    pub node: PublicKey,
    /// The repairs that it is already working on.
    pub known: Vec<ReplicaId>,
}

asks!(RepairsFor, "ledger/repairs/2" => Vec<RepairTerms>);

/// Does this node hold this sector, or is it repairing it? Then it may read from the others.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Keeps {
    /// The node.
    pub node: PublicKey,
    /// The sector.
    pub sector: SectorId,
}

asks!(Keeps, "ledger/keeps/1" => bool);

/// What does this node owe, from this position in its roster on? Positions shift only when a
/// window closes, so a listing is whole if all its pages are of the same window.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct RosterOf {
    /// The node.
    pub node: PublicKey,
    /// Where to start.
    pub from: u32,
}

/// The answer to [`RosterOf`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterPage {
    /// The window that is open.
    pub window: Window,
    /// The replicas, without those that were given up or replaced, or have nothing sealed yet.
    pub owed: Vec<Owed>,
    /// Where to go on, if there is more.
    pub next: Option<u32>,
}

/// A replica that a node must be able to prove.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owed {
    /// The copy.
    pub replica: ReplicaId,
    /// How many segments it has sealed.
    pub segments: u32,
    /// The root over them.
    pub commitment: Commitment,
    /// The last window that is paid for.
    pub ends: Window,
}

asks!(RosterOf, "ledger/roster/1" => RosterPage);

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
    /// How many copies a node may offer in one [`crate::Action::Redeem`].
    pub const AT_ONCE: usize = 8;
}

/// A replaced copy, and what verifiers will ask for if its node offers it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Redeemable {
    /// The copy.
    pub replica: ReplicaId,
    /// How many segments it has.
    pub segments: u32,
    /// How many of the first must be shown sealed. The others are only read.
    pub sealed_segments: u32,
}

asks!(RedeemableBy, "ledger/redeemable/2" => Vec<Redeemable>);

/// What may be deleted of these replicas? At most [`PAGE_ITEMS`]. A node acts on a release only
/// once it is [certified](super::verifier::CertifyFates).
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FateOf(pub Vec<ReplicaId>);

/// What may be deleted of a replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// Nothing, for now. [`RolesOf`] says why.
    Keep,
    /// Whatever lies beyond these segments, since the sector is closed. *Final*.
    Closed {
        /// How many were saved.
        segments: u32,
    },
    /// All of it. It will never be challenged again, but if its sector becomes degraded before it has
    /// been deleted, it is to be kept after all.
    Released,
}

impl Fate {
    /// How many segments, from the start, are still wanted, if that is settled.
    pub fn segments_wanted(self) -> Option<u32> {
        match self {
            Self::Keep => None,
            Self::Closed { segments } => Some(segments),
            Self::Released => Some(0),
        }
    }
}

asks!(FateOf, "ledger/fate/1" => Vec<Fate>);

/// What are these copies kept for? At most [`PAGE_ITEMS`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RolesOf(pub Vec<ReplicaId>);

/// What a copy is kept for. A repair of the same sector may reseal any but the first kind in place.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It has a seat, is being made, is still challenged, or has collateral to redeem.
    InUse,
    /// It has been replaced, and is still listed as a source. The ledger allows for its room.
    Replaced,
    /// Its sector is degraded, so its node keeps it and offers whatever is [wanted](WantedFrom). The
    /// ledger does not allow for its room.
    Standby {
        /// The last window that is paid for.
        ends: Window,
    },
    /// Nothing.
    Released,
}

asks!(RolesOf, "ledger/roles/1" => Vec<Role>);

/// Which segments of this sector would the ledger take an [offer](crate::Action::OfferSegments) of
/// from this node? If there are any, it waits while verifiers have enough of the node's in hand.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct WantedFrom {
    /// The node.
    pub node: PublicKey,
    /// The sector.
    pub sector: SectorId,
}

asks!(WantedFrom, "ledger/wanted/1" => SegmentSet);
