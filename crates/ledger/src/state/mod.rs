//! The records, and how they go to and from disk as pages.

mod copyset;
mod damage;
mod data_roots;
mod debt;
mod fresh;
mod holding;
mod inspection;
mod lane;
mod lease;
mod node;
mod packed;
mod pad;
mod pages;
mod paging;
mod past;
mod repair;
mod restorer;
mod round;
mod sector;
mod table;
mod tail;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;

use proof::Layout;
use protocol::calls::faults::Faults;
use protocol::calls::question::Time;
use protocol::{
    Committee, Credits, Effect, Genesis, LaneBatch, NodeId, Profile, PublicKey, Rejection, Release,
    ReplicaId, RoundId, Scope, SectorId, Tick, TransactionId, Window,
};
use serde::{Deserialize, Serialize};

pub(crate) use copyset::{Copyset, CopysetId, Rotation};
pub(crate) use damage::{ReplicaDamage, Retired, RetiredKind, SectorDamage, Suspension};
use data_roots::DataRoots;
pub(crate) use debt::{Arrears, Debt};
pub(crate) use fresh::{Fresh, FreshBytes, FreshKey};
pub(crate) use holding::{Health, Holding, Place, Turn, Urgency};
pub(crate) use inspection::Progress;
pub use inspection::{Inspection, Requester, Subject};
pub use lane::Lane;
pub(crate) use lane::{Journal, ListedBatch, Reached, Stranded, Unused};
pub(crate) use lease::{Lease, UnheededByLease};
#[cfg(feature = "laboratory")]
pub(crate) use node::NodeQuota;
pub(crate) use node::{Node, Operator, Roster};
use packed::{PackedSet, PackedTable};
pub(crate) use pad::{Pad, PadPool, PadUsage, PadWait, PoolOf};
pub(crate) use past::PastRestores;
pub(crate) use repair::Repair;
pub use restorer::Restorer;
pub use round::Round;
pub(crate) use round::{Claim, Debut, Lap, Outage, Purpose, WindowDates};
pub(crate) use sector::{Avoided, Seat, Sector};
pub(crate) use table::Table;
pub(crate) use tail::{
    BatchKey, Commit, MaskedSegment, ReplicaTail, SavedBatch, SealCheck, SlotCount, Tail,
};

use crate::RULES_VERSION;
use crate::rules::Genuine;
use crate::upgrade::Ballot;

/// The whole state of a network. Cloning it is cheap, whatever its size.
#[derive(Clone)]
pub struct Ledger {
    genesis: Arc<Genesis>,
    pub(crate) head: Head,
    pub(crate) tables: Tables,
    /// Signatures that need no second check. All clones share them, and they are not state.
    pub(crate) genuine: Arc<Genuine>,
    /// The votes for the next version of the rules. It is not state either.
    pub(crate) ballot: Ballot,
}

/// Whatever there is only one of.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Head {
    pub(crate) height: u64,
    /// The digest of the block at that height.
    pub(crate) block: [u8; 32],
    /// The version of the rules that is in force.
    pub(crate) rules: u32,
    /// See [`Ledger::update_digest`].
    pub(crate) digest: [u8; 32],
    /// How full new sectors may make a node, as of the latest slot or registration.
    pub(crate) fill_limits: FillLimits,
    pub(crate) past: PastRestores,
    pub(crate) tick: Tick,
    pub(crate) slots: SlotCount,
    pub(crate) window: Window,
    pub(crate) lap: Lap,
    pub(crate) committee: Committee,
    pub(crate) next_committee: Option<Committee>,
    /// Whether consensus is only waiting for the lanes to close before it hands over.
    pub(crate) is_handover_due: bool,
    /// The key that now has the treasury's powers and takes the fees.
    pub(crate) treasury: PublicKey,
    /// The key that the treasury has named as its successor, until that key accepts.
    pub(crate) next_treasury: Option<PublicKey>,
    /// By seat: the number that the verifier last said it had started with.
    pub(crate) runs: BTreeMap<usize, u64>,
    /// Every seal that sectors have had. New sectors get the last.
    pub(crate) seals: Vec<seal::Params>,
    /// The window in which the last of them was added.
    pub(crate) seal_changed: Window,
    pub(crate) next_sector: SectorId,
    pub(crate) next_copyset: CopysetId,
    pub(crate) next_round: RoundId,
    pub(crate) next_inspection: u64,
    /// All the credit that was ever issued.
    pub(crate) supply: Credits,
    /// What payers have put down for windows that are not yet settled.
    pub(crate) escrow: Credits,
    /// The latest slot whose free room was used, and how many KiB of it.
    pub(crate) free_room_used: (Tick, u32),
    /// Where the rolling review of retired replicas goes on.
    pub(crate) next_retired: SectorId,
    /// Where dealing goes on in the repair queue, while replicas at its front have no place.
    pub(crate) next_turn: Option<Turn>,
    /// How many repairs had been done when the queue was last empty.
    pub(crate) repairs_before_flood: u64,
    /// Batches saved up to this round were checked whole under the previous rules. Their nodes may
    /// run that release still, and so need only open them against their commitments.
    pub(crate) sampled_after: RoundId,
    pub(crate) totals: Totals,
}

/// What the repair reserve leaves for new sectors, in percent of each node.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FillLimits {
    /// Among the nodes that answer. Placement goes by this.
    pub(crate) present_percent: u64,
    /// Among all nodes. Fees go by this, so that an outage raises no price.
    pub(crate) registered_percent: u64,
}

/// Counts that would otherwise take a pass over every sector.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub(crate) saved_sectors: u64,
    pub(crate) under_replicated: u64,
    pub(crate) void_challenges: u64,
    pub(crate) repairs_without_a_place: u64,
    pub(crate) repairs_unchecked: u64,
    pub(crate) repairs_done: u64,
    /// The filled pages of the segments that seated replicas have yet to seal.
    pub(crate) masked_pages: u64,
}

/// One page of one table.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageId {
    /// Which table.
    pub table: u8,
    /// Which of its pages.
    pub number: u64,
}

/// The page of the [`Head`]. Each version of the rules has its own, so no build reads a later one's pages.
fn head_page(rules: u32) -> PageId {
    PageId { table: 0, number: rules.into() }
}

/// Pages that do not make a ledger.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("ledger page {}/{} is missing, damaged or of another version", .0.table, .0.number)]
pub struct RestoreError(pub PageId);

/// `KEY => VALUE` is a plain [`Table`], and any other type is itself.
macro_rules! table_type {
    ($key:ty => $value:ty) => { Table<$key, $value> };
    ($table:ty) => { $table };
}

macro_rules! tables {
    ($($(#[$doc:meta])* $id:literal $name:ident: $key:ty $(=> $value:ty)?,)*) => {
        #[derive(Clone, Default)]
        pub(crate) struct Tables {
            $($(#[$doc])* pub(crate) $name: table_type!($key $(=> $value)?),)*
        }

        impl Tables {
            fn changed_pages(&self, earlier: Option<&Self>) -> Vec<PageId> {
                let mut changed = Vec::new();
                $(let numbers = self.$name.changed_pages(earlier.map(|tables| &tables.$name));
                changed.extend(numbers.into_iter().map(|number| PageId { table: $id, number }));)*
                changed
            }

            fn hash_changes(&self, earlier: &Self, hasher: &mut blake3::Hasher) {
                $(self.$name.visit_changes(&earlier.$name, |key, value| {
                    hasher.update(&codec::encode(&($id as u8, key, value)));
                });)*
            }

            fn encode_page(&self, id: PageId) -> Option<Vec<u8>> {
                match id.table {
                    $($id => self.$name.encode_page(id.number),)*
                    _ => None,
                }
            }

            fn absorb(&mut self, part: Self) -> Result<(), RestoreError> {
                $(self.$name.absorb(part.$name).map_err(|number| RestoreError(PageId { table: $id, number }))?;)*
                Ok(())
            }

            pub(crate) fn restore_page(&mut self, id: PageId, bytes: &[u8]) -> Result<(), codec::Malformed> {
                match id.table {
                    $($id => self.$name.restore_page(id.number, bytes),)*
                    _ => Err(codec::Malformed),
                }
            }
        }
    };
}

const DATA_ROOTS_TABLE: u8 = 26;

tables! {
    1 accounts: PublicKey => Credits,
    2 operators: PublicKey => Operator,
    3 node_ids: PublicKey => NodeId,
    4 nodes: NodeId => Node,
    /// What each node last said that it runs. One that joined under these rules may not have said.
    28 releases: NodeId => Release,
    /// Each node's replicas, in the order in which challenges count them.
    5 holdings: PackedTable<Place, Holding, { holding::HOLDING_NUMBERS }>,
    /// Holdings that were replaced, and stay to be challenged and paid until the window closes.
    6 departed: Place => (),
    7 sectors: PackedTable<SectorId, Sector, { sector::SECTOR_NUMBERS }>,
    /// The data root of each segment of a sector that no longer has a tail. No segment can be checked
    /// without all of them, and the last holder may never have had some. No rule reads this.
    26 data_roots: DataRoots,
    /// How the sectors that changed in this window stood when it opened.
    8 frozen: SectorId => Sector,
    /// The last window in which each open sector takes appends. Those not yet placed are here too.
    9 open: SectorId => Window,
    /// Sectors by their last window.
    10 endings: PackedSet<(Window, SectorId)>,
    /// By the replica that each is making.
    11 repairs: ReplicaId => Repair,
    12 rounds: RoundId => Round,
    13 inspections: (Scope, ReplicaId) => Inspection,
    /// When to look for stalemates among a sector's inspections. A timer may outlive its reason.
    25 stalemate_timers: (SlotCount, SectorId) => (),
    /// Replicas that are due, and that nobody is replacing yet.
    14 repair_queue: Turn => (),
    /// What came of recent transactions, by their expiry. It also stops replays.
    15 outcomes: (Tick, TransactionId) => Result<Effect, Rejection>,
    /// For each closed window, the nodes that had faulty replicas, and how many.
    16 verdicts: Window => Vec<(NodeId, u32)>,
    /// The windows between a node's leaving and its coming back with a last copy.
    80 membership_gaps: NodeId => Vec<Range<Window>>,
    /// When the open window and each remembered one took place. No rule reads this.
    32 dates: Window => WindowDates,
    /// Replicas that were still void when a window closed, until they are proved or miss.
    50 debts: (NodeId, ReplicaId) => Debt,
    /// The nodes whose verdicts wait for those.
    51 arrears: NodeId => Arrears,
    /// For each recent window, what every node was paid.
    30 payroll: Window => Vec<(NodeId, Credits)>,
    /// For each recent window, the nodes that had faults, and why.
    31 faults: Window => Vec<(NodeId, Faults)>,
    /// Repairs and seals that are committed and wait for a round, with the round that was next at the time.
    17 debuts: (RoundId, ReplicaId) => (),
    /// Only the sectors that have unreadable replicas, placeholders or lost segments.
    18 damage: SectorId => SectorDamage,
    /// The copies that have no seat and are listed as sources.
    19 retired: ReplicaId => Retired,
    /// The retired replicas whose collateral is neither redeemed nor forfeited yet.
    20 suspensions: (NodeId, ReplicaId) => Suspension,
    /// The last window of some suspension in a sector. A timer may outlive its reason.
    21 suspension_timers: (Window, SectorId) => (),
    /// The suspensions that have outlasted their time, because verifiers are busy with the node's copies.
    81 overtime: (NodeId, ReplicaId) => (),
    22 copysets: CopysetId => Copyset,
    23 rotations: PublicKey => Rotation,
    /// The nodes that are taking over a seat in a copyset, and may have more of it to repair.
    24 successions: (NodeId, CopysetId) => (),
    /// Each gateway key's lease.
    40 leases: PublicKey => Lease,
    /// The last window in which each key got into a crowded slot for nothing.
    41 passes: PublicKey => Window,
    42 unheeded: PublicKey => UnheededByLease,
    /// Sectors that were open in a backup that release 0.1 restored. See [`PastRestores`].
    90 open_at_backup: SectorId => (),
    60 pads: PoolOf => PadPool,
    /// Shared, so that a change to one does not copy the others on its page.
    62 tails: SectorId => Arc<Tail>,
    63 batches: BatchKey => SavedBatch,
    /// When to review a sector's tail. A timer may outlive its reason.
    64 tail_timers: (SlotCount, SectorId) => (),
    /// When to forget the batches of so many of a sector's first segments.
    65 batch_timers: (SlotCount, SectorId) => u32,
    66 fresh: FreshKey => Fresh,
    /// Replicas with fresh bytes that lost their seats in this window.
    67 fresh_departed: ReplicaId => (),
    /// The lanes that have not closed.
    68 lanes: SectorId => Lane,
    /// By verifier.
    69 journals: PublicKey => Journal,
    /// When each of the lanes was opened, unless that was under rules 10.
    70 lanes_opened: SectorId => Tick,
    /// By payer.
    71 pad_waits: PublicKey => PadWait,
    /// The nodes that a sector's owner cannot upload to, until the sector is placed.
    72 avoided: SectorId => Avoided,
    /// What was withheld for a repair that was replaced before its decode. It waits in escrow for as
    /// long as that copy's suspension.
    73 suspended_pay: (NodeId, ReplicaId) => Credits,
    /// The last window in which each node redeemed a copy.
    100 last_redeemed: NodeId => Window,
    /// The sectors that outlive their terms, because their nodes may yet show that they kept them.
    101 kept_for_proof: SectorId => (),
    /// The outage that the open window has forgiven, if any.
    102 outages: Window => Outage,
    /// What the owner of a stranded lane has listed beyond the ledger's batches, up to its last receipt.
    103 receipted: SectorId => Arc<[LaneBatch]>,
    /// By verifier: how often it has lately replaced its journal, and when it last did.
    104 lost_journals: PublicKey => (u32, Tick),
}

impl Ledger {
    /// An empty ledger under the latest rules. The genesis must have passed its check.
    /// A network's own blocks follow [`Self::founding`].
    pub fn new(genesis: Genesis) -> Self {
        let head = Head {
            height: 0,
            block: [0; 32],
            rules: RULES_VERSION,
            digest: [0; 32],
            fill_limits: FillLimits::default(),
            past: PastRestores::default(),
            tick: Tick(0),
            slots: SlotCount(0),
            window: Window(0),
            lap: Lap::default(),
            committee: genesis.committee.clone(),
            next_committee: None,
            is_handover_due: false,
            treasury: genesis.treasury,
            next_treasury: None,
            runs: BTreeMap::new(),
            seals: vec![genesis.profile.seal],
            seal_changed: Window(0),
            next_sector: SectorId(0),
            next_copyset: CopysetId(NonZeroU32::MIN),
            next_round: RoundId(0),
            next_inspection: 0,
            supply: Credits::ZERO,
            escrow: Credits::ZERO,
            free_room_used: (Tick(0), 0),
            next_retired: SectorId(0),
            next_turn: None,
            repairs_before_flood: 0,
            sampled_after: RoundId(0),
            totals: Totals::default(),
        };
        Self::resuming(genesis, head, Tables::default())
    }

    fn resuming(genesis: Genesis, head: Head, tables: Tables) -> Self {
        let ballot = Ballot::new(head.rules + 1, head.height);
        Self { genesis: Arc::new(genesis), head, tables, genuine: Arc::default(), ballot }
    }

    /// What a [`Restorer`] makes of these pages, on one thread.
    pub fn restore<B: AsRef<[u8]>>(
        genesis: Genesis,
        pages: impl IntoIterator<Item = (PageId, B)>,
    ) -> Result<Self, RestoreError> {
        let restorer = Restorer::default();
        restorer.add(pages)?;
        restorer.finish(genesis)
    }

    /// Extends the state digest by one block, given a clone from before that block.
    ///
    /// The new digest hashes the previous one and every record that the block changed. Two ledgers
    /// with the same digest have therefore passed through the same states at every height.
    pub fn update_digest(&mut self, before: &Self) {
        let mut hasher = blake3::Hasher::new_derive_key("lanternvault state 1");
        hasher.update(&codec::encode(&self.head));
        self.tables.hash_changes(&before.tables, &mut hasher);
        self.head.digest = hasher.finalize().into();
    }

    /// The state digest. See [`Self::update_digest`].
    pub fn digest(&self) -> [u8; 32] {
        self.head.digest
    }

    /// The version of the rules that is in force.
    pub fn rules_version(&self) -> u32 {
        self.head.rules
    }

    /// The pages that may differ from those of an earlier clone, or all of them. Some may be gone.
    pub fn changed_page_ids(&self, since: Option<&Self>) -> impl Iterator<Item = PageId> + use<> {
        let changed = self.tables.changed_pages(since.map(|earlier| &earlier.tables));
        let head = head_page(self.head.rules);
        let old_head = since.map(|earlier| head_page(earlier.head.rules)).filter(|&it| it != head);
        old_head.into_iter().chain([head]).chain(changed)
    }

    /// Each of those with its [page](Self::page), for a ledger that has dropped no rows.
    pub fn changed_pages(
        &self,
        since: Option<&Self>,
    ) -> impl Iterator<Item = (PageId, Option<Vec<u8>>)> {
        self.changed_page_ids(since).map(|id| (id, self.page(id)))
    }

    /// One page. Ledgers at the same height have the same pages, byte for byte.
    ///
    /// # Panics
    ///
    /// If it [has dropped rows](Self::has_dropped_from) from this page.
    pub fn page(&self, id: PageId) -> Option<Vec<u8>> {
        match id == head_page(self.head.rules) {
            true => Some(codec::encode(&self.head)),
            false => self.tables.encode_page(id),
        }
    }

    /// What the network started from.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The network's sizes, times and prices.
    pub fn profile(&self) -> &Profile {
        &self.genesis.profile
    }

    /// How a segment is laid out in leaves.
    pub fn layout(&self) -> Layout {
        Layout::new(self.profile().segment_bytes()).expect("a checked profile has a layout")
    }

    /// The height of the last block applied.
    pub fn height(&self) -> u64 {
        self.head.height
    }

    /// The tick and the window.
    pub fn time(&self) -> Time {
        Time { tick: self.head.tick, window: self.head.window }
    }

    /// The treasury's current key. The genesis has only its first.
    pub fn treasury(&self) -> PublicKey {
        self.head.treasury
    }

    /// The verifiers whose votes count.
    pub fn committee(&self) -> &Committee {
        &self.head.committee
    }

    /// The verifiers that the treasury has named, until the key has been reshared to them.
    pub fn next_committee(&self) -> Option<&Committee> {
        self.head.next_committee.as_ref()
    }
}
