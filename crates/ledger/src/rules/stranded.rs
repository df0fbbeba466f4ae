//! Closing a lane that cannot get 2f+1 tips, because over f verifiers have lost their journals or are
//! being replaced.
//!
//! Every other verifier has given its tip, so no further batch can earn a receipt. One that has a
//! receipt was synced and opened by all three nodes. So the lane keeps what they all list, and
//! whatever one shows a lock certificate for. It closes unless any of them may have opened more. The
//! ledger cannot tell who is right in that case, and leaves it to the treasury.
//!
//! The only honest node may be away, so the owner lists its batches too, up to its last receipt. A
//! receipt covers one batch, and those before it rest on the owner's word. So the treasury's close
//! keeps them, but otherwise they only hold the lane open.

use std::ops::Range;

use proof::Commitment;
use protocol::calls::report::Standing;
use protocol::{
    Certified, Contents, LaneBatch, LaneId, Locked, MAX_BATCHES_AHEAD, Peer, PublicKey, REPLICAS,
    Rejection, Saved, SectorId, StoredBatch,
};

use super::require;
use crate::state::{ListedBatch, Reached, Stranded};
use crate::{Lane, Ledger};

/// No batch is taken on one node's word.
const FEWEST_LISTS: usize = 2;
/// Stands for the commitment of a node that did not list a batch.
const NO_COPY: Commitment = Commitment([0; 32]);

/// How many nodes must list a batch that none has locked.
#[derive(Clone, Copy)]
struct Needed {
    lists: usize,
    /// If its owner has listed it.
    if_receipted: usize,
}

impl Ledger {
    /// Whether a handover must wait, because some lane has yet to get this committee's tips.
    pub fn needs_committee(&self) -> bool {
        self.lanes().any(|lane| lane.stranded.is_none())
    }

    /// An unclosed lane's nodes with their seats, but for any that is leaving and has fallen silent.
    pub fn awaited_nodes(&self, id: LaneId) -> impl Iterator<Item = (usize, Peer)> {
        let seats = self.lane(id).map(|_| self.tables.sectors.at(id.sector).seats);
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

    pub(super) fn check_owners_list(
        &self,
        author: PublicKey,
        id: LaneId,
        batches: &[LaneBatch],
    ) -> Result<(), Rejection> {
        let lane = self.lane(id).filter(|it| it.stranded.is_some()).ok_or(Rejection::NotFound)?;
        require(lane.terms.owner == author, Rejection::Unauthorised)?;
        require(batches.len() <= MAX_BATCHES_AHEAD as usize, Rejection::Malformed)?;
        require(!self.tables.receipted.contains(id.sector), Rejection::Busy)
    }

    /// A list that its receipt does not bear out stands as an empty one, so each lane costs one check.
    pub(super) fn list_receipted(
        &mut self,
        author: PublicKey,
        id: LaneId,
        batches: &[LaneBatch],
        receipt: &Certified<Saved>,
    ) -> Result<(), Rejection> {
        self.check_owners_list(author, id, batches)?;
        let (known, layout) = (self.tables.lanes[id.sector].chain, self.layout());
        let new = &batches[batches.partition_point(|it| it.batch.first_page < known.end_page)..];
        let is_receipted = |last: &LaneBatch| {
            let Certified { statement: saved, signature } = receipt;
            (saved.sector, saved.contents) == (id.sector, Contents::Batch(id.place(last.batch)))
                && saved.replicas.map(|it| it.commitment) == last.commitments
                && self.is_certified(saved, signature)
        };
        let follows = new.iter().try_fold(known, |chain, it| chain.then(id, &layout, it)).is_some();
        let stands = follows && new.last().is_some_and(is_receipted);
        self.tables.receipted.insert(id.sector, if stands { new } else { &[] }.into());
        Ok(())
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
        self.take_listed(lane.terms.id, &stranded, Needed { lists: FEWEST_LISTS, if_receipted: 0 });
        self.close_lane(sector);
        Ok(())
    }

    fn close_if_agreed(&mut self, id: LaneId) {
        let Some(stranded) = self.tables.lanes[id.sector].stranded.clone() else { return };
        if self.awaited_nodes(id).any(|(seat, _)| stranded.lists[seat].is_none()) {
            return;
        }
        let lists = stranded.lists().count().max(FEWEST_LISTS);
        self.take_listed(id, &stranded, Needed { lists, if_receipted: lists });
        let chain = self.tables.lanes[id.sector].chain;
        let is_settled = |it: &ListedBatch| {
            it.reached == Reached::Unopened || it.batch.first_page < chain.end_page
        };
        let has_receipted =
            self.receipted(id).iter().all(|it| it.batch.first_page < chain.end_page);
        if chain.is_last || has_receipted && stranded.lists().flatten().all(is_settled) {
            self.close_lane(id.sector);
        }
    }

    fn receipted(&self, id: LaneId) -> &[LaneBatch] {
        self.tables.receipted.get(id.sector).map_or(&[], |list| list)
    }

    /// Extends the lane for as long as enough nodes list the same next batch, or one has it locked.
    fn take_listed(&mut self, id: LaneId, stranded: &Stranded, needed: Needed) {
        let (mut chain, mut new) = (self.tables.lanes[id.sector].chain, Vec::new());
        let (layout, receipted) = (self.layout(), self.receipted(id));
        while let Some(next) =
            stranded.agreed_at(chain.end_page, receipted, needed, layout.shared_pages())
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

    /// A lock certificate goes first, then all three nodes, then the owner, and then fewer nodes.
    fn agreed_at(
        &self,
        page: u32,
        receipted: &[LaneBatch],
        needed: Needed,
        shared_pages: u32,
    ) -> Option<LaneBatch> {
        let listed = self
            .lists
            .each_ref()
            .map(|list| list.as_deref()?.iter().find(|it| it.batch.first_page == page));
        let copies = |batch| listed.map(|it| it.filter(|it| it.batch == batch));
        let count = |batch| copies(batch).iter().flatten().count();
        let all = || listed.into_iter().flatten();
        let locked = all().find(|it| it.reached == Reached::Locked).map(|it| it.batch);
        let listed_by = |nodes| all().map(|it| it.batch).find(|&it| count(it) >= nodes);
        let owners = receipted.iter().find(|it| it.batch.first_page == page);
        let batch = locked.or_else(|| listed_by(REPLICAS)).or_else(|| match owners {
            Some(owners) => Some(owners.batch).filter(|&it| count(it) >= needed.if_receipted),
            None => listed_by(needed.lists),
        })?;
        let unlisted =
            owners.filter(|it| it.batch == batch).map_or([NO_COPY; _], |it| it.commitments);
        let commitment =
            |seat: usize| copies(batch)[seat].map_or(unlisted[seat], |it| it.commitment);
        Some(LaneBatch {
            batch,
            is_last: batch.end_page() >= shared_pages,
            commitments: std::array::from_fn(commitment),
        })
    }
}
