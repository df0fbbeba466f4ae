//! Everything that can change the ledger.

use codec::byte_string;
use proof::{DataRoot, SealedRoot};
use serde::{Deserialize, Serialize};

use crate::calls::question::Unheeded;
use crate::{
    Certified, Credits, LaneBatch, LaneId, LeaseId, Locked, PadId, PublicKey, Release, ReplicaId,
    Saved, SectorId, SegmentSet, Signed, Statement, StoredBatch, Tick, Verifier, Vote, Window,
};

byte_string! {
    /// The hash of a transaction and its author.
    TransactionId, 32
}

/// How long a lease lasts if it is not kept.
pub const LEASE_TICKS: u32 = 6;

/// The most nodes in an [`Action::OpenSectorAvoiding`].
pub const MAX_AVOIDED_NODES: usize = 16;

/// A request to the ledger. It applies at most once, and never after it expires.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    /// The last tick at which it may apply: at most [`Transaction::MAX_LIFE_TICKS`] ahead.
    pub expires: Tick,
    /// Tells apart two requests for the same thing.
    pub salt: u64,
    /// What is asked.
    pub action: Action,
}

impl Transaction {
    /// How far ahead a transaction may expire. Its outcome is kept for as long again after that.
    pub const MAX_LIFE_TICKS: u32 = 600;
}

impl Statement for Transaction {
    const KIND: &'static str = "transaction 2";
}

impl Signed<Transaction> {
    /// The name under which its outcome is kept.
    pub fn id(&self) -> TransactionId {
        let bytes = codec::encode(&(&self.author, &self.statement));
        TransactionId(blake3::derive_key("lanternvault transaction id 1", &bytes))
    }
}

/// What a transaction asks for. Earlier releases still send these, so a new one goes at the end.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Action {
    /// The treasury makes new credit, against payment outside the network.
    Issue { to: PublicKey, amount: Credits },
    /// The treasury lets an operator run up to `nodes` nodes in a region, and vouches for its name.
    AdmitOperator { operator: PublicKey, name: String, region: String, nodes: u32 },
    /// The treasury gives a verifier's seat to another, once the key has been reshared. Until
    /// then it may name another for that seat, and newcomers for up to f seats in all.
    ReplaceVerifier { old: PublicKey, new: Verifier },
    /// The treasury changes the seal for sectors opened from now on.
    ChangeSeal(seal::Params),

    /// Anyone gives credit to anyone.
    Transfer { to: PublicKey, amount: Credits },
    /// Anyone asks for a sector whose files are each kept for at least `term_windows`.
    OpenSector { term_windows: u32 },
    /// A sector's owner closes it. If it has a lane, that is frozen and closes first.
    CloseSector(SectorId),
    /// Anyone pays to keep a sector until a later window.
    Renew { sector: SectorId, ends: Window },

    /// An operator adds a node, which has agreed to it, in a region that the treasury has assigned
    /// to the operator, and stakes collateral on it.
    RegisterNode { consent: Signed<Consent>, region: String, offer: NodeOffer, stake: Credits },
    /// An operator adds to a node's collateral.
    Stake { node: PublicKey, amount: Credits },
    /// An operator moves a node's earnings to its own account.
    Withdraw { node: PublicKey },
    /// An operator gives notice. The node hands over every replica, then gets its collateral back.
    Leave { node: PublicKey },

    /// A node has moved, or has more or less room. It may have left the network.
    Offer(NodeOffer),
    /// A node has sealed and synced a new replica that it was asked to make, with these roots.
    CommitRepair { replica: ReplicaId, roots: Vec<SealedRoot> },
    /// A node cannot make a new replica that it was asked to.
    DeclineRepair(ReplicaId),
    /// A node has lost these replicas, and asks for their repair at once.
    GiveUp(Vec<ReplicaId>),

    /// A verifier says what it saw. Votes count once by their nature, and leave no outcome.
    Vote(Vote),

    /// A gateway takes its key's lease: by naming the last, or by naming none once that has lapsed.
    TakeLease { lease: LeaseId, after: Option<LeaseId> },
    /// A gateway keeps its key's lease from lapsing. Unless it has a rival, that grants it leeway.
    KeepLease(LeaseId),

    /// The treasury keeps the verifiers as they are, unless the newcomers have taken over already.
    CancelReplacement,
    /// The treasury names the key that is to replace its own. Naming its own cancels that.
    NameTreasury(PublicKey),
    /// The key that was named takes over the treasury's powers and balance.
    AcceptTreasury,

    /// A sector's owner, for a fee, or a node that is repairing it has verifiers read a segment from
    /// its holders, and keep it for collection. A node that does not serve it is faulted.
    Demand { sector: SectorId, segment: u32 },
    /// A node cannot heal these segments. Its replica is faulty until it has served each of them.
    ReportDamage { replica: ReplicaId, segments: SegmentSet },

    /// A node has sealed and synced a pad, whose bytes have this BLAKE3 hash.
    OfferPad { pad: PadId, seal: seal::Params, root: DataRoot },
    /// A node takes back a pad that is not lent.
    WithdrawPad(PadId),
    /// Always rejected. It keeps the encodings of the later variants.
    RetiredAppend,
    /// The same.
    RetiredCompletion,
    /// A node has sealed and synced these complete segments of its tails.
    CommitSeals(Vec<SealCommit>),

    /// An operator announces that a node may be away for the rest of this window and so many more.
    AnnounceMaintenance { node: PublicKey, windows: u32 },
    /// A node still has these replaced copies, and asks verifiers to decode them. It gets back the
    /// suspended collateral of each one that is sound, and forfeits that of each one that is forged.
    Redeem(Vec<ReplicaId>),
    /// The treasury gives notice for a node that has stopped answering.
    Evict { node: PublicKey },

    /// A gateway with another catalogue says that it is waiting for its key's lease.
    AwaitLease,
    /// A gateway keeps its lease, and gives up the leeway that was granted at this tick.
    RenounceLeeway { lease: LeaseId, since: Tick },

    /// A node cannot finish a new replica, and offers the segments that it has sealed and synced.
    AbandonRepair { replica: ReplicaId, held: SegmentSet },

    /// A node says which release it runs.
    AnnounceRelease(Release),
    /// A node has these segments of a degraded sector, in copies that the ledger does not list. They
    /// are listed as a source once verifiers have read them.
    OfferSegments { sector: SectorId, segments: SegmentSet },

    /// A sector's owner opens its next segment as a lane, under the lease that its key has now, if
    /// any. For a lane that is open and unused, this pays the rent anew.
    OpenLane { lane: LaneId, lease: Option<LeaseId> },
    /// A lane's owner, or one of its nodes, has it closed. Freezing it again changes nothing.
    Freeze(LaneId),
    /// A node of a stranded lane lists the batches that it holds beyond the ledger's, up to
    /// [`crate::MAX_BATCHES_AHEAD`]. Its first list stands.
    ListStored { lane: LaneId, batches: Vec<StoredBatch> },
    /// The treasury closes a sector's stranded lane on the batches that two of its nodes list, or that
    /// a lock certificate or a receipt covers.
    CloseStranded(SectorId),

    /// A gateway says that nobody heeds these verifiers, under its lease or an earlier one.
    StopHeeding { lease: LeaseId, unheeded: Unheeded },
    /// Like [`Action::ListStored`], with the node's highest lock certificate. The batches that this
    /// covers are kept, whatever the other nodes list.
    ListLocked { batches: Vec<StoredBatch>, lock: Box<Certified<Locked>> },

    /// A sector's owner finds that others' unused lanes have all of a node's pads. One of those is
    /// closed, and a pad on each of the sector's nodes is kept for the owner's next lane.
    AwaitPads(SectorId),
    /// Like `OpenSector`, from a payer that cannot upload to these nodes. It may name up to
    /// [`MAX_AVOIDED_NODES`]. They are left out only if they are few, and there is a place without them.
    /// With `region_of`, that node's whole region is left out first, however large it is.
    OpenSectorAvoiding { term_windows: u32, nodes: Vec<PublicKey>, region_of: Option<PublicKey> },

    /// The owner of a stranded lane lists its batches beyond the ledger's, up to the last that has a
    /// receipt, and shows that receipt. The lane does not close without them. Its first list stands.
    ListReceipted { lane: LaneId, batches: Vec<LaneBatch>, receipt: Box<Certified<Saved>> },
}

/// One segment in an [`Action::CommitSeals`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealCommit {
    /// The node's copy.
    pub replica: ReplicaId,
    /// The segment's index.
    pub segment: u32,
    /// The root of its sealed bytes.
    pub root: SealedRoot,
}

/// A node's word that it works for this operator, so that nobody can register another's key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Consent {
    /// The operator.
    pub operator: PublicKey,
}

impl Statement for Consent {
    const KIND: &'static str = "consent 1";
}

/// What a node offers the network.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeOffer {
    /// Where it listens, as `host:port`.
    pub address: String,
    /// How many segments it can hold in all.
    pub capacity_segments: u64,
}

/// What came of a transaction that applied.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    /// It did what it said.
    Done,
    /// This sector will be placed by the next beacon.
    Opening(SectorId),
    /// A renewal took this much, which depends on how the sector stood at that moment.
    Paid(Credits),
}
