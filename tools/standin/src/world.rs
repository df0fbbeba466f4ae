//! As much of a ledger as a gateway can tell apart from the real one.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use bytes::Bytes;
use proof::{Batch, Commitment, DataRoot, SectorRoot};
use protocol::calls::report::{NodeStatus, Standing};
use protocol::{
    Action, Certified, Committee, Contents, Credits, Effect, Form, Genesis, LaneId, LeaseId, Peer,
    Profile, PublicKey, REPLICAS, Rejection, ReplicaId, Saved, SavedReplica, SeatInfo, SectorId,
    SectorInfo, SegmentSet, Signed, Tick, Transaction, TransactionId, Window,
};

use crate::lanes::Lane;

/// How a verifier or a node behaves.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Conduct {
    /// As it should.
    #[default]
    Honest,
    /// It answers nothing until it is told otherwise.
    Paused,
    /// A node that answers at once, and never finishes a mask.
    Dawdling,
    /// A node that signs for a batch, and never answers its first challenge.
    Evasive,
    /// A node that answers a first challenge, and cannot keep the certificate.
    Forgetful,
    /// A node that answers the relay with the openings of the other such node in its lane.
    Impostor,
    /// A node that takes appends, and serves no reads.
    Hoarding,
    /// A node that refuses labs' reads as overloaded, unless they are patient.
    Overloaded,
    /// A node that answers any read with as much as a reply can hold.
    Gushing,
    /// A verifier that answers at once, and does not list any sector yet.
    Behind,
    /// A verifier that gives wrong answers, or a node that takes no append, claims to hold every
    /// sector, and alters what it reads.
    Lying,
}

/// Everything that the verifiers and the nodes know.
#[expect(missing_docs, reason = "the names are the ledger's own")]
pub struct World {
    pub committee: Committee,
    pub nodes: Vec<Peer>,
    /// What a lying node gives as its directory.
    pub false_nodes: Vec<Peer>,
    pub sectors: BTreeMap<SectorId, Sector>,
    /// Sectors that the ledger says it does not have, although their nodes do.
    pub forgotten: BTreeSet<SectorId>,
    /// Sectors whose renewal the ledger rejects.
    pub unrenewable: BTreeSet<SectorId>,
    /// Sectors of which no replica passes its challenges.
    pub failing: BTreeSet<SectorId>,
    /// Sectors whose segments the ledger knows to be lost, and no node serves.
    pub lost: BTreeSet<SectorId>,
    /// Sectors that stay open, because the verifiers give no tips in their lanes.
    pub held_back: BTreeSet<SectorId>,
    /// Nodes that are silent, and have been evicted.
    pub evicted: BTreeSet<PublicKey>,
    /// Nodes that are silent, and are still members.
    pub absent: BTreeSet<PublicKey>,
    /// While it does, no node says whether it has kept a certificate that was brought to it.
    pub withholds_receipts: bool,
    /// Whether nodes get certificates from the verifiers, and so need none brought.
    pub nodes_certify: bool,
    /// How often nodes have been asked whether they hold a sector.
    pub inquiries: usize,
    /// How far the verifiers' clocks are behind this machine's.
    pub clocks_behind: Duration,
    /// Every account has this much.
    pub balance: Credits,
    pub window: Window,
    /// It moves only when a test moves it.
    pub tick: Tick,
    /// While it is, no transaction applies.
    pub halted: bool,
    /// While it does, nodes cannot reach the verifiers.
    pub needs_relay: bool,
    /// The nodes that have answered the first challenge of each batch, by its lane and index.
    pub opened: HashMap<(LaneId, u32), BTreeSet<PublicKey>>,
    /// While it does, a batch that fills its segment is never locked.
    pub stalls_full_batches: bool,
    pub(crate) refuses_full_batches: bool,
    /// A batch that the ledger does not list yet, although it has its receipt.
    pub unreported: Option<DataRoot>,
    /// How many pads every node has free.
    pub free_pads: u32,
    /// While it does, every batch stays masked.
    pub holds_seals: bool,
    /// Whether the ledger forgets a segment's batches as soon as it is sealed.
    pub forgets_batches: bool,
    /// While this is a number, no node lists a segment's batches, and it counts the refusals.
    pub withheld_lists: Option<usize>,
    /// Every batch that a node has signed for, by its hash.
    pub(crate) masked: HashMap<DataRoot, Bytes>,
    /// The certificates of masked batches that nodes hold.
    pub certificates: Vec<Certified<Saved>>,
    /// How many reads each node has been asked for.
    pub reads: HashMap<PublicKey, usize>,
    /// While it does not, a demand is rejected.
    pub serves_demands: bool,
    /// Every demand that has applied.
    pub demands: Vec<(SectorId, u32)>,
    /// How many transactions have been offered, each counted once.
    pub offers: BTreeSet<TransactionId>,
    pub(crate) outcomes: HashMap<TransactionId, Result<Effect, Rejection>>,
    pub(crate) conduct: HashMap<PublicKey, Conduct>,
    /// The latest of each key.
    pub(crate) leases: HashMap<PublicKey, LeaseId>,
    pub(crate) profile: Profile,
}

/// A sector, with its plaintext.
#[derive(Clone)]
#[expect(missing_docs, reason = "the names are the ledger's own")]
pub struct Sector {
    pub owner: PublicKey,
    pub nodes: [Peer; REPLICAS],
    pub open: bool,
    /// Whether a replica was replaced, before it had sealed anything, while the first segment was lost.
    pub has_placeholder: bool,
    pub segments: Vec<Bytes>,
    /// Those of each segment.
    pub batches: Vec<Vec<Batch>>,
    pub(crate) lane: Option<Lane>,
    pub ends: Window,
    pub(crate) roots: Vec<DataRoot>,
}

impl World {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        Self {
            committee: genesis.committee.clone(),
            nodes: Vec::new(),
            false_nodes: Vec::new(),
            sectors: BTreeMap::new(),
            forgotten: BTreeSet::new(),
            unrenewable: BTreeSet::new(),
            failing: BTreeSet::new(),
            lost: BTreeSet::new(),
            held_back: BTreeSet::new(),
            evicted: BTreeSet::new(),
            absent: BTreeSet::new(),
            withholds_receipts: false,
            nodes_certify: false,
            inquiries: 0,
            clocks_behind: Duration::ZERO,
            balance: Credits::MAX_SUPPLY,
            window: Window(0),
            tick: Tick(0),
            halted: false,
            needs_relay: false,
            opened: HashMap::new(),
            stalls_full_batches: false,
            refuses_full_batches: false,
            unreported: None,
            free_pads: genesis.profile.max_pads,
            holds_seals: false,
            forgets_batches: false,
            withheld_lists: None,
            masked: HashMap::new(),
            certificates: Vec::new(),
            reads: HashMap::new(),
            serves_demands: false,
            demands: Vec::new(),
            offers: BTreeSet::new(),
            outcomes: HashMap::new(),
            conduct: HashMap::new(),
            leases: HashMap::new(),
            profile: genesis.profile.clone(),
        }
    }

    /// Takes a sector's batches off the ledger, as if they were in a lane that cannot close.
    pub fn hold_back(&mut self, id: SectorId) {
        let (segments, batches, roots) = Default::default();
        let sector = Sector { open: true, segments, batches, roots, ..self.sectors[&id].clone() };
        self.sectors.insert(id, sector);
        self.held_back.insert(id);
    }

    /// Every saved segment.
    pub fn segments(&self) -> impl Iterator<Item = &Bytes> {
        self.sectors.values().flat_map(|sector| &sector.segments)
    }

    /// A sector as the ledger describes it, unless it closed empty.
    pub fn locate(&self, id: SectorId) -> Option<SectorInfo> {
        let sector = self.sectors.get(&id).filter(|it| it.open || !it.roots.is_empty());
        let sector = sector.filter(|_| !self.forgotten.contains(&id))?;
        let seat = |number: usize| SeatInfo {
            replica: ReplicaId { sector: id, number: number as u32 },
            node: sector.nodes[number].clone(),
            commitment: Commitment(sector.nodes[number].key.0),
            unsealed: (sector.roots.len() - self.sealed_segments(sector)) as u32,
            passing: !self.failing.contains(&id),
            unreadable: self.lost_segments(id),
            placeholders: SegmentSet::first((number == 0 && sector.has_placeholder).into()),
        };
        Some(SectorInfo {
            id,
            owner: sector.owner,
            seal: self.profile.seal,
            segments: sector.roots.len() as u32,
            sealed_segments: self.sealed_segments(sector) as u32,
            data_root: SectorRoot::of(&sector.roots),
            open: sector.open,
            ends: sector.ends,
            seats: std::array::from_fn(seat),
            retired: Vec::new(),
        })
    }

    /// Only a node that is silent has one.
    pub(crate) fn status_of(&self, id: PublicKey) -> Option<NodeStatus> {
        (self.evicted.contains(&id) || self.absent.contains(&id)).then(|| NodeStatus {
            id,
            index: protocol::NodeId(0),
            address: String::new(),
            operator: id,
            region: String::new(),
            standing: if self.evicted.contains(&id) { Standing::Leaving } else { Standing::Active },
            present: false,
            evidence: <_>::default(),
            replicas: 0,
            faulty_replicas: 0,
            segments: 0,
            capacity_segments: 0,
            balance: Credits::ZERO,
            withheld: Credits::ZERO,
            collateral: Credits::ZERO,
            suspended: Credits::ZERO,
            maintenance_until: None,
        })
    }

    pub(crate) fn lost_segments(&self, id: SectorId) -> SegmentSet {
        let count = self.lost.get(&id).map_or(0, |id| self.sectors[id].roots.len());
        SegmentSet::first(count as u32)
    }

    /// The statement for all of a sector that is sealed.
    pub(crate) fn saved(&self, id: SectorId) -> Option<Saved> {
        let sector = self.sectors.get(&id)?;
        let roots = &sector.roots[..self.sealed_segments(sector)];
        let data_root = SectorRoot::of(roots);
        self.statement(
            id,
            Contents::Segments { count: roots.len() as u32, data_root },
            Form::Sealed,
        )
    }

    pub(crate) fn statement(&self, id: SectorId, contents: Contents, form: Form) -> Option<Saved> {
        let SectorInfo { owner, ends, seats, .. } = self.locate(id)?;
        let contacts = seats.iter().map(|seat| seat.node.clone()).collect();
        let replicas = seats.map(|SeatInfo { replica, node, commitment, .. }| SavedReplica {
            node: node.key,
            number: replica.number,
            commitment,
            form,
        });
        let segment_bytes = self.profile.segment_bytes() as u32;
        Some(Saved { sector: id, owner, segment_bytes, contents, replicas, ends, contacts })
    }

    pub(crate) fn conduct_of(&self, party: &PublicKey) -> Conduct {
        self.conduct.get(party).copied().unwrap_or_default()
    }

    pub(crate) fn offer(&mut self, transaction: &Signed<Transaction>) {
        let id = transaction.id();
        self.offers.insert(id);
        if !self.halted && !self.outcomes.contains_key(&id) {
            let outcome = self.apply(transaction.author, &transaction.statement.action);
            self.outcomes.insert(id, outcome);
        }
    }

    fn apply(&mut self, author: PublicKey, action: &Action) -> Result<Effect, Rejection> {
        match action {
            Action::OpenSector { term_windows } => return self.open(author, *term_windows),
            &Action::OpenLane { lane, .. } => return self.open_lane(lane),
            &Action::Freeze(lane) => self.close_lane(lane),
            Action::CloseSector(id) if self.held_back.contains(id) => {}
            Action::CloseSector(id) => {
                self.sectors.get_mut(id).ok_or(Rejection::NotFound)?.open = false;
            }
            &Action::Renew { sector, ends } if !self.unrenewable.contains(&sector) => {
                let sector = self.sectors.get_mut(&sector).ok_or(Rejection::NotFound)?;
                sector.ends = ends.max(sector.ends);
                return Ok(Effect::Paid(Credits::ZERO));
            }
            &Action::Demand { sector, segment } if self.serves_demands => {
                self.demands.push((sector, segment));
            }
            Action::TakeLease { lease, .. } | Action::KeepLease(lease) => {
                self.leases.insert(author, *lease);
            }
            _ => return Err(Rejection::Unauthorised),
        }
        Ok(Effect::Done)
    }

    /// Placement goes round the nodes, and takes no notice of how they behave.
    fn open(&mut self, owner: PublicKey, term_windows: u32) -> Result<Effect, Rejection> {
        if self.nodes.len() < REPLICAS {
            return Err(Rejection::TooFewNodes);
        }
        let (id, first) = (SectorId(self.sectors.len() as u64), self.sectors.len() * REPLICAS);
        let nodes =
            std::array::from_fn(|seat| self.nodes[(first + seat) % self.nodes.len()].clone());
        let ends = self.window.after(self.profile.open_windows + term_windows);
        let sector = Sector {
            owner,
            nodes,
            open: true,
            has_placeholder: false,
            segments: Vec::new(),
            batches: Vec::new(),
            lane: None,
            ends,
            roots: Vec::new(),
        };
        self.sectors.insert(id, sector);
        Ok(Effect::Opening(id))
    }
}
