//! The parts that gateways and nodes play when a [`World`] takes batches.

use proof::{Batch, Commitment, DataRoot, SealedRoot};
use protocol::calls::faults::{Faults, FaultsOf};
use protocol::calls::node::Target;
use protocol::calls::question::LeaseOf;
use protocol::calls::tails::{BatchesOf, CertifyBatch, Tails, TailsOf, Uncertified};
use protocol::*;

use super::world::{self, Conduct, World, key, payer};

pub(crate) const PADS: u32 = 8;
pub(crate) const WINDOW_SLOTS: u32 = 16;

pub(crate) fn profile() -> Profile {
    Profile { max_pads: PADS, window_slots: WINDOW_SLOTS, repair_ticks: 60, ..world::profile() }
}

pub(crate) fn pad_root(node: u32, pad: PadId) -> DataRoot {
    DataRoot::of(&codec::encode(&(node, pad)))
}

pub(crate) fn sealed_root(segment: u32) -> SealedRoot {
    world::sealed_roots(segment + 1)[segment as usize]
}

/// A commitment that differs for each node and batch.
pub(crate) fn masked_commitment(node: u32, placed: &PlacedBatch) -> Commitment {
    Commitment(DataRoot::of(&codec::encode(&(node, placed))).0)
}

pub(crate) fn batch_at(segment: u32, first_page: u32, pages: u32) -> PlacedBatch {
    let hash = DataRoot::of(&codec::encode(&(segment, first_page, pages)));
    PlacedBatch { segment, batch: Batch { first_page, pages, hash } }
}

impl World {
    /// So many nodes in three regions, each with all the pads that it may have.
    pub(crate) fn with_pads(nodes: u32) -> Self {
        let mut world = Self::on(profile(), nodes, 3);
        (0..nodes).for_each(|node| world.add_pads(node, 0..PADS));
        world
    }

    pub(crate) fn offering(&self, node: u32, pad: u32) -> Action {
        let pad = PadId(pad);
        Action::OfferPad { pad, seal: self.status().seal, root: pad_root(node, pad) }
    }

    pub(crate) fn add_pads(&mut self, node: u32, pads: std::ops::Range<u32>) {
        pads.for_each(|pad| _ = self.must(&key("node", node), self.offering(node, pad)));
        self.inspect(Scope::Pad, Finding::Sound);
    }

    /// Gives every node so many pads that lending one more neither raises the price nor keeps new
    /// sectors away from it.
    pub(crate) fn top_up_pads(&mut self) {
        for node in 0..self.conduct.len() as u32 {
            let Tails { pads, seal, .. } = self.tails(node);
            let lent = pads.iter().filter(|pad| pad.state == PadState::Lent).count();
            let is_spare = |pad: &&PadInfo| pad.state != PadState::Lent && Some(pad.seal) == seal;
            let lacking = (lent + 2).saturating_sub(pads.iter().filter(is_spare).count());
            for pad in (pads.len() as u32..self.ledger.profile().max_pads).take(lacking) {
                self.must(&key("node", node), self.offering(node, pad));
            }
        }
        self.inspect(Scope::Pad, Finding::Sound);
    }

    pub(crate) fn tails(&self, node: u32) -> Tails {
        self.ask(TailsOf { node: key("node", node).public(), known: None })
    }

    pub(crate) fn free_pads(&self, node: u32) -> Vec<PadId> {
        let pads = self.tails(node).pads.into_iter();
        pads.filter(|pad| pad.state == PadState::Free).map(|pad| pad.id).collect()
    }

    pub(crate) fn stages(&self, node: u32) -> Vec<Stage> {
        self.tails(node).segments.iter().map(|segment| segment.stage).collect()
    }

    /// Where a gateway would put the sector's next batch.
    pub(crate) fn next_batch(&self, sector: SectorId, pages: u32) -> PlacedBatch {
        let segments = self.sector(sector).segments;
        let last = segments.saturating_sub(1);
        match self.ask(BatchesOf { sector, segment: last }).filter(|it| !it.is_complete) {
            Some(saved) => batch_at(last, saved.batches.last().unwrap().end_page(), pages),
            None => batch_at(segments, 0, pages),
        }
    }

    pub(crate) fn opening_lane(&self, sector: SectorId) -> Action {
        let lane = LaneId { sector, segment: self.sector(sector).segments };
        Action::OpenLane { lane, lease: self.ask(LeaseOf(payer().public())) }
    }

    pub(crate) fn open_lane(&mut self, sector: SectorId) -> LaneId {
        self.must(&payer(), self.opening_lane(sector));
        LaneId { sector, segment: self.sector(sector).segments }
    }

    /// A batch with the commitments of its three nodes. It is the last only if it has to be.
    pub(crate) fn committed(&self, sector: SectorId, placed: PlacedBatch) -> LaneBatch {
        LaneBatch {
            batch: placed.batch,
            is_last: placed.batch.end_page() >= self.ledger.layout().shared_pages(),
            commitments: self.holders(sector).map(|node| masked_commitment(node, &placed)),
        }
    }

    /// These batches under a lock certificate, if they can follow those that the ledger has.
    pub(crate) fn locked(&self, id: LaneId, batches: &[LaneBatch]) -> Option<LockedBatches> {
        let (lane, layout) = (self.ledger.lane(id)?, self.ledger.layout());
        let chain = batches.iter().try_fold(lane.chain, |it, next| it.then(id, &layout, next))?;
        let lock = self.network_signature(&lane.terms.locked(chain));
        Some(LockedBatches { first: lane.chain.batches, batches: batches.to_vec(), lock })
    }

    /// Tells the ledger of a batch, if it can come next in an unclosed lane.
    pub(crate) fn advance(&mut self, sector: SectorId, placed: PlacedBatch) -> Option<PlacedBatch> {
        let id = self.ledger.lane(LaneId { sector, segment: placed.segment })?.terms.id;
        let locked = self.locked(id, &[self.committed(sector, placed)])?;
        self.vote(self.voters[0], Vote::Advance(id, locked));
        Some(placed)
    }

    /// Every voter answers each freeze, with nothing beyond the ledger.
    pub(crate) fn give_tips(&mut self) {
        let frozen = self.ledger.lanes().filter(|lane| lane.is_frozen);
        for lane in frozen.map(|lane| lane.terms.id).collect::<Vec<_>>() {
            self.voters.clone().into_iter().for_each(|it| self.vote(it, Vote::Tip(lane, None)));
        }
    }

    pub(crate) fn save_batch(&mut self, sector: SectorId, pages: u32) -> PlacedBatch {
        let placed = self.next_batch(sector, pages);
        if placed.batch.first_page == 0 {
            self.open_lane(sector);
        }
        self.advance(sector, placed).expect("the batch fits")
    }

    /// A batch that fills the sector's next segment, whose root is then among [`world::data_roots`].
    pub(crate) fn next_segment(&self, sector: SectorId) -> PlacedBatch {
        let segment = self.sector(sector).segments;
        let root = world::data_roots(segment + 1)[segment as usize];
        PlacedBatch { segment, batch: Batch::full(self.ledger.profile().segment_bytes(), root) }
    }

    pub(crate) fn save_segment(&mut self, sector: SectorId) -> PlacedBatch {
        self.top_up_pads();
        self.open_lane(sector);
        self.advance(sector, self.next_segment(sector)).expect("the lane is empty")
    }

    /// Saves so many full segments, and has all three nodes commit to their seals.
    pub(crate) fn commit_segments(&mut self, sector: SectorId, segments: u32) {
        for _ in 0..segments {
            self.save_segment(sector);
        }
        self.holders(sector).into_iter().for_each(|node| self.commit_seals(node));
    }

    /// Saves and seals so many full segments.
    pub(crate) fn grow(&mut self, sector: SectorId, segments: u32) {
        self.commit_segments(sector, segments);
        self.pass_seal_checks();
    }

    /// A new sector with one small batch.
    pub(crate) fn save_tail(&mut self) -> (SectorId, PlacedBatch) {
        let sector = self.open();
        (sector, self.save_batch(sector, 3))
    }

    pub(crate) fn complete(&mut self, sector: SectorId, segment: u32) {
        self.must(&payer(), Action::Freeze(LaneId { sector, segment }));
    }

    pub(crate) fn batch_outcome(
        &self,
        sector: SectorId,
        placed: PlacedBatch,
    ) -> Option<Result<Saved, Uncertified>> {
        self.ledger.saved_batch(&CertifyBatch { sector, placed })
    }

    pub(crate) fn is_kept(
        &self,
        sector: SectorId,
        PlacedBatch { segment, batch }: PlacedBatch,
    ) -> bool {
        self.ask(BatchesOf { sector, segment }).is_some_and(|it| it.batches.contains(&batch))
    }

    /// The node commits every segment that it is asked to seal.
    pub(crate) fn commit_seals(&mut self, node: u32) {
        let listed = self.tails(node).segments.into_iter();
        let complete = listed.filter(|it| matches!(it.stage, Stage::Complete(_)));
        let commit = |TailSegment { replica, segment, .. }| SealCommit {
            replica,
            segment,
            root: sealed_root(segment),
        };
        let commits: Vec<_> = complete.map(commit).collect();
        if !commits.is_empty() {
            self.must(&key("node", node), Action::CommitSeals(commits));
        }
    }

    pub(crate) fn pass_seal_checks(&mut self) {
        // Those that found no round free have one by the second time.
        (0..2).for_each(|_| self.other_rounds());
        self.inspect(Scope::Seal, Finding::Sound);
    }

    /// Every live node but these seals what it can, and passes.
    pub(crate) fn seal_all_but(&mut self, idle: &[u32]) {
        for node in (0..self.conduct.len() as u32).filter(|node| !idle.contains(node)) {
            if self.conduct[node as usize] != Conduct::Dead {
                self.commit_seals(node);
            }
        }
        self.pass_seal_checks();
    }

    /// Runs slots, in each of which every live node but these seals and repairs what it can.
    pub(crate) fn slots_sealing(&mut self, slots: u32, idle: &[u32]) {
        for _ in 0..slots {
            self.slot();
            self.seal_all_but(idle);
            self.commit_repairs();
            self.pass_checks();
            self.inspect(Scope::Backlog, Finding::Sound);
            self.ledger.assert_invariants();
        }
    }

    /// Every voter finds the same in one inspection.
    pub(crate) fn inspect_one(&mut self, scope: Scope, replica: ReplicaId, finding: Finding) {
        self.inspect_by(&self.voters.clone(), scope, replica, finding);
    }

    pub(crate) fn inspect_by(
        &mut self,
        voters: &[u32],
        scope: Scope,
        replica: ReplicaId,
        finding: Finding,
    ) {
        let serial = self.ledger.inspection(scope, replica).expect("it is asked for").serial;
        for &voter in voters {
            self.vote(voter, Vote::Inspected { scope, replica, serial, finding });
        }
    }

    /// Runs a slot in which this node opens all but the targets that it `lacks`.
    pub(crate) fn slot_lacking(&mut self, node: u32, lacks: impl Fn(&Target) -> bool) {
        let round = self.next_slot();
        let targets = (0..).zip(self.summonses(round).swap_remove(node as usize).challenge.targets);
        let missed: Vec<u32> =
            targets.filter(|(_, it)| lacks(it)).map(|(index, _)| index).collect();
        let miss = (!missed.is_empty()).then_some((NodeId(node), Miss::Openings(missed)));
        self.report(round, Some(miss.into_iter().collect()));
    }

    pub(crate) fn slots(&mut self, slots: u32) {
        (0..slots).for_each(|_| self.slot());
        self.ledger.assert_invariants();
    }

    pub(crate) fn faults(&self, node: u32) -> Vec<(Window, Faults)> {
        self.ask(FaultsOf(key("node", node).public()))
    }

    #[track_caller]
    pub(crate) fn assert_no_faults_but(&self, excepted: &[u32]) {
        for node in (0..self.conduct.len() as u32).filter(|node| !excepted.contains(node)) {
            assert_eq!(self.faults(node), [], "node {node} was faulted");
        }
    }
}
