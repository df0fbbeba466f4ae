//! Closing a lane that cannot get 2f+1 tips, because over f verifiers have lost their journals or are
//! being replaced.
//!
//! Every other verifier has given its tip, so no further batch can earn a receipt. One that has a
//! receipt was synced and opened by all three nodes. So the lane keeps what they all list, and
//! whatever one shows a lock certificate for. It closes unless any of them may have opened more. The
//! ledger cannot tell who is right in that case, and leaves it to the treasury.

use std::ops::Range;

use proof::Commitment;
use protocol::calls::report::Standing;
use protocol::{
    Certified, LaneBatch, LaneId, Locked, MAX_BATCHES_AHEAD, Peer, PublicKey, REPLICAS, Rejection,
    SectorId, StoredBatch,
};

use super::require;
use crate::state::{ListedBatch, Reached, Stranded};
use crate::{Lane, Ledger};

/// No batch is taken on one node's word.
const FEWEST_LISTS: usize = 2;
/// Stands for the commitment of a node that did not list a batch.
const NO_COPY: Commitment = Commitment([0; 32]);

impl Ledger {
    /// Whether a handover must wait, because some lane has yet to get this committee's tips.
    pub fn needs_committee(&self) -> bool {
        self.lanes().any(|lane| lane.stranded.is_none())
    }

    /// An unclosed lane's nodes with their seats, but for any that is leaving and has fallen silent.
    pub fn awaited_nodes(&self, id: LaneId) -> impl Iterator<Item = (usize, Peer)> {
        let seats = self.lane(id).map(|_| self.tables.sectors[id.sector].seats);
        seats.into_iter().flatten().enumerate().filter_map(|(seat, holder)| {
            let node = &self.tables.nodes[holder.node()];
            let is_gone = node.standing == Standing::Leaving && node.is_away(self.profile());
            (!is_gone).then(|| (seat, self.peer(holder.node())))
        })
    }

    pub(super) fn review_stranded_lanes(&mut self) {
        let stranded = self.lanes().filter(|it| it.stranded.is_some() || self.expects_no_tip(it));
        for id in stranded.map(|lane| lane.terms.id).collect::<Vec<_>>() {
            let new = Stranded { since: self.head.tick, lists: Default::default() };
            self.tables.lanes[id.sector].stranded.get_or_insert(new);
            self.close_if_agreed(id);
        }
    }

    fn expects_no_tip(&self, lane: &Lane) -> bool {
        let staying = self.next_committee().unwrap_or(self.committee());
        let mut verifiers = lane.terms.committee.verifiers.iter().enumerate();
        !lane.excluded.is_empty()
            && verifiers.all(|(seat, it)| {
                lane.has_tip(seat) || lane.excludes(seat) || staying.seat_of(&it.peer.key).is_none()
            })
    }

    /// A newcomer knows nothing of the lanes that outlast a handover, so its tip must not count.
    pub(super) fn exclude_all_verifiers(&mut self) {
        let seats = 0..self.committee().verifiers.len();
        for sector in self.tables.lanes.keys().collect::<Vec<_>>() {
            self.freeze_lane(sector).excluded.extend(seats.clone());
        }
    }

    /// Returns the author's seat.
    pub(super) fn check_list(
        &self,
        author: PublicKey,
        id: LaneId,
        batches: &[StoredBatch],
    ) -> Result<usize, Rejection> {
        let lane = self.lane(id).ok_or(Rejection::NotFound)?;
        let seat = lane.terms.seat_of(&author).ok_or(Rejection::Unauthorised)?;
        let stranded = lane.stranded.as_ref().ok_or(Rejection::NotFound)?;
        require(batches.len() <= MAX_BATCHES_AHEAD as usize, Rejection::Malformed)?;
        require(stranded.lists[seat].is_none(), Rejection::Busy).map(|()| seat)
    }

    pub(super) fn list_stored(
        &mut self,
        author: PublicKey,
        id: LaneId,
        batches: &[StoredBatch],
        lock: Option<&Certified<Locked>>,
    ) -> Result<(), Rejection> {
        let seat = self.check_list(author, id, batches)?;
        let mut batches = Vec::from_iter(batches.iter().map(ListedBatch::from));
        let locked = lock.and_then(|lock| self.covered_by(lock, &batches)).unwrap_or_default();
        batches[locked].iter_mut().for_each(|it| it.reached = Reached::Locked);
        if let Some(stranded) = &mut self.tables.lanes[id.sector].stranded {
            stranded.lists[seat] = Some(batches.into());
        }
        self.close_if_agreed(id);
        Ok(())
    }

    /// Which of a node's batches lead from the ledger's chain to this certificate. Their headers settle
    /// that, so the other nodes' commitments are not needed.
    fn covered_by(&self, lock: &Certified<Locked>, list: &[ListedBatch]) -> Option<Range<usize>> {
        let Locked { lane: id, chain: locked, .. } = lock.statement;
        let (known, layout) = (self.lane(id)?.chain, self.layout());
        let first = list.iter().position(|it| it.batch.first_page == known.end_page)?;
        let covered = first..first + locked.batches.checked_sub(known.batches)? as usize;
        let chain = list.get(covered.clone())?.iter().try_fold(known, |chain, it| {
            let is_last = locked.is_last && chain.batches + 1 == locked.batches;
            chain.then(
                id,
                &layout,
                &LaneBatch { batch: it.batch, is_last, commitments: [NO_COPY; _] },
            )
        })?;
        (chain.headers == locked.headers && self.is_certified(&lock.statement, &lock.signature))
            .then_some(covered)
    }

    /// Nodes that are up have listed their batches long before a window is over.
    pub(super) fn close_stranded(
        &mut self,
        author: PublicKey,
        sector: SectorId,
    ) -> Result<(), Rejection> {
        self.require_treasury(author)?;
        let lane = self.tables.lanes.get(sector).ok_or(Rejection::NotFound)?;
        let stranded = lane.stranded.clone().ok_or(Rejection::NotFound)?;
        let has_waited = stranded.since.after(self.profile().window_slots) <= self.head.tick;
        // Two nodes that lie must not be able to get ahead of the third.
        let enough = if self.has_rules_11() { REPLICAS } else { FEWEST_LISTS };
        require(has_waited || stranded.lists().count() >= enough, Rejection::Busy)?;
        self.take_listed(lane.terms.id, &stranded, FEWEST_LISTS);
        self.close_lane(sector);
        Ok(())
    }

    fn close_if_agreed(&mut self, id: LaneId) {
        let Some(stranded) = self.tables.lanes[id.sector].stranded.clone() else { return };
        if self.awaited_nodes(id).any(|(seat, _)| stranded.lists[seat].is_none()) {
            return;
        }
        self.take_listed(id, &stranded, stranded.lists().count().max(FEWEST_LISTS));
        let chain = self.tables.lanes[id.sector].chain;
        let is_settled = |it: &ListedBatch| {
            it.reached == Reached::Unopened || it.batch.first_page < chain.end_page
        };
        if chain.is_last || stranded.lists().flatten().all(is_settled) {
            self.close_lane(id.sector);
        }
    }

    /// Extends the lane for as long as so many nodes list the same next batch, or one has it locked.
    fn take_listed(&mut self, id: LaneId, stranded: &Stranded, nodes: usize) {
        let (mut chain, mut new) = (self.tables.lanes[id.sector].chain, Vec::new());
        let layout = self.layout();
        while let Some(next) = stranded.agreed_at(chain.end_page, nodes, layout.shared_pages())
            && let Some(longer) = chain.then(id, &layout, &next)
        {
            chain = longer;
            new.push(next);
        }
        if !new.is_empty() {
            self.extend_lane(id, &new, chain);
        }
    }
}

impl Stranded {
    fn lists(&self) -> impl Iterator<Item = &[ListedBatch]> {
        self.lists.iter().filter_map(Option::as_deref)
    }

    fn agreed_at(&self, page: u32, nodes: usize, shared_pages: u32) -> Option<LaneBatch> {
        let listed = self
            .lists
            .each_ref()
            .map(|list| list.as_deref()?.iter().find(|it| it.batch.first_page == page));
        let copies = |batch| listed.map(|it| it.filter(|it| it.batch == batch));
        let is_locked = |it: &&ListedBatch| it.reached == Reached::Locked;
        let is_agreed = |it: &&ListedBatch| copies(it.batch).iter().flatten().count() >= nodes;
        let all = || listed.into_iter().flatten();
        let batch = all().find(is_locked).or_else(|| all().find(is_agreed))?.batch;
        Some(LaneBatch {
            batch,
            is_last: batch.end_page() >= shared_pages,
            commitments: copies(batch).map(|it| it.map_or(NO_COPY, |it| it.commitment)),
        })
    }
}
