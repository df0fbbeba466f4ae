//! A lane's life on the ledger. Its batches are certified elsewhere, and only reported here.
//!
//! ```text
//! opened -> advances -> a lock certificate marked last ---> closed
//!       \___________\_> frozen -> 2f+1 tips ______________/
//! ```
//!
//! Until the close, receipts may exist that the ledger has not heard of. So whatever needs the
//! segment's final contents freezes the lane and waits, and no timeout closes it. One that can no
//! longer get its tips closes by the rules in `stranded.rs`.

use std::collections::BTreeSet;

use protocol::{
    Chain, LaneBatch, LaneId, LaneNode, LaneTerms, LeaseId, Locked, LockedBatches,
    MAX_BATCHES_AHEAD, PublicKey, Rejection, SectorId,
};

use super::require;
use crate::state::{Journal, PadUsage, Seat};
use crate::{Lane, Ledger};

/// A verifier may replace its journal so often, a window apart, before each wait is twice the last.
const PROMPT_JOURNALS: u32 = 4;
/// One replacement is forgotten in so many windows, so in the long run a liar has one a day on
/// `production`. That also keeps the wait to 64 windows at most.
const FORGET_JOURNAL_WINDOWS: u32 = 48;

impl Ledger {
    pub(super) fn open_lane(
        &mut self,
        owner: PublicKey,
        id: LaneId,
        lease: Option<LeaseId>,
    ) -> Result<(), Rejection> {
        let sector = self.own_sector(owner, id.sector)?;
        require(self.tables.open.contains(id.sector), Rejection::Closed)?;
        require(self.tables.leases.get(owner).map(|it| it.id) == lease, Rejection::KeyInUse)?;
        if let Some(lane) = self.tables.lanes.get(id.sector) {
            require(lane.terms.id == id && !lane.is_frozen, Rejection::Busy)?;
            return self.renew_rent(id.sector);
        }
        require(!self.head.is_handover_due, Rejection::Busy)?;
        require(id.segment == sector.segments, Rejection::Misplaced)?;

        let seal = self.head.seals[sector.seal as usize];
        let [first, second, third] = sector.seats.map(|seat: Seat| {
            let free = self.pad_for(&sector, seat.node());
            let (pad, free) = free.ok_or(Rejection::PadUnavailable)?;
            Ok(LaneNode { peer: self.peer(seat.node()), pad, pad_root: free.root })
        });
        let nodes = [first?, second?, third?];
        let (unused, fees) = self.prepay_lane(&sector)?;

        for (seat, LaneNode { pad, .. }) in nodes.iter().enumerate() {
            let usage = PadUsage::Lent { replica: id.replica(seat), segment: id.segment };
            self.set_pad_usage(sector.seats[seat].node(), *pad, usage);
        }
        let contacts = self.contacts(id.sector, sector.seats.map(|seat| seat.node()));
        let (committee, ends) = (self.committee().clone(), sector.ends);
        let lane = Lane {
            terms: LaneTerms { id, owner, lease, committee, nodes, seal, ends, contacts }.into(),
            chain: Chain::EMPTY,
            is_frozen: false,
            tips: BTreeSet::new(),
            excluded: BTreeSet::new(),
            forgers: BTreeSet::new(),
            accusers: Default::default(),
            stranded: None,
            ends_sector: false,
            demand: None,
            fees,
            unused: Some(unused),
        };
        self.tables.lanes.insert(id.sector, lane);
        if self.has_rules_11() {
            self.tables.lanes_opened.insert(id.sector, self.head.tick);
            self.tables.pad_waits.remove(owner);
        }
        Ok(())
    }

    /// Whether this verifier's advance would be checked.
    pub(super) fn wants_advance(&self, seat: usize, id: LaneId, shown: &LockedBatches) -> bool {
        self.lane(id)
            .is_some_and(|it| !it.forgers.contains(&seat) && it.chain.batches < shown.end())
    }

    pub(super) fn wants_tip(&self, seat: usize, id: LaneId) -> bool {
        self.lane(id).is_some_and(|it| {
            it.is_frozen && !it.has_tip(seat) && !it.excludes(seat) && !it.forgers.contains(&seat)
        })
    }

    pub(super) fn advance_lane(&mut self, seat: usize, id: LaneId, shown: &LockedBatches) {
        if self.wants_advance(seat, id, shown) && self.take_batches(seat, id, shown) {
            self.close_lane_if_final(id.sector);
        }
    }

    pub(super) fn count_tip(&mut self, seat: usize, id: LaneId, shown: Option<&LockedBatches>) {
        if self.wants_tip(seat, id) && shown.is_none_or(|it| self.take_batches(seat, id, it)) {
            self.tables.lanes[id.sector].tips.insert(seat);
            self.close_lane_if_final(id.sector);
        }
    }

    /// What the lock certificate of these batches must sign, if they extend the lane.
    pub(super) fn locked_by(&self, id: LaneId, shown: &LockedBatches) -> Option<Locked> {
        let lane = self.lane(id).filter(|_| shown.batches.len() <= MAX_BATCHES_AHEAD as usize)?;
        let (known, layout) = (lane.chain.batches.checked_sub(shown.first)?, self.layout());
        let mut new = shown.batches.iter().skip(known as usize);
        let chain = new.try_fold(lane.chain, |chain, next| chain.then(id, &layout, next))?;
        (chain != lane.chain).then(|| lane.terms.locked(chain))
    }

    /// Adds whichever of these batches are new. Returns `false` if they are not certified.
    fn take_batches(&mut self, seat: usize, id: LaneId, shown: &LockedBatches) -> bool {
        let known = self.tables.lanes[id.sector].chain.batches;
        if shown.end() <= known {
            return true;
        }
        let locked = self.locked_by(id, shown).filter(|it| self.is_certified(it, &shown.lock));
        let Some(locked) = locked else {
            self.tables.lanes[id.sector].forgers.insert(seat);
            return false;
        };
        self.extend_lane(id, &shown.batches[(known - shown.first) as usize..], locked.chain);
        true
    }

    /// Adds the batches that lead to this chain.
    pub(super) fn extend_lane(&mut self, id: LaneId, new: &[LaneBatch], chain: Chain) {
        let lane = &mut self.tables.lanes[id.sector];
        let known = std::mem::replace(&mut lane.chain, chain).batches;
        let pads = lane.terms.nodes.each_ref().map(|node| node.pad);
        self.charge_for_batches(id.sector, new.len() as u32);
        if known == 0 {
            self.start_segment(id.sector, pads);
        }
        self.extend_tail(id, new);
    }

    pub(super) fn wants_accusation(&self, seat: usize, id: LaneId, accused: usize) -> bool {
        let accusers = self.lane(id).and_then(|lane| lane.accusers.get(accused));
        accusers.is_some_and(|it| !it.contains(&seat) && it.len() < self.committee().one_honest())
    }

    /// A false copy costs its node one segment's collateral, once in a lane.
    pub(super) fn accuse(&mut self, seat: usize, id: LaneId, accused: usize) {
        if !self.wants_accusation(seat, id, accused) {
            return;
        }
        let accusers = &mut self.tables.lanes[id.sector].accusers[accused];
        accusers.insert(seat);
        if accusers.len() == self.committee().one_honest() {
            self.forfeit_for_forgery(self.tables.sectors.at(id.sector).seats[accused].node(), 1);
        }
    }

    /// Freezing a lane that has closed with batches changes nothing either.
    pub(super) fn freeze_own_lane(&mut self, key: PublicKey, id: LaneId) -> Result<(), Rejection> {
        let Some(lane) = self.lane(id) else {
            let segments = self.own_sector(key, id.sector)?.segments;
            return require(id.segment < segments, Rejection::NotFound);
        };
        require(may_freeze(lane, key), Rejection::Unauthorised)?;
        self.freeze_lane(id.sector);
        Ok(())
    }

    /// Whether this would be the lane's first freeze.
    pub(super) fn is_first_freeze(&self, key: PublicKey, id: LaneId) -> bool {
        self.lane(id).is_some_and(|lane| !lane.is_frozen && may_freeze(lane, key))
    }

    pub(super) fn freeze_lane(&mut self, sector: SectorId) -> &mut Lane {
        let lane = &mut self.tables.lanes[sector];
        lane.is_frozen = true;
        lane
    }

    pub(super) fn freeze_lanes(&mut self, is_wanted: impl Fn(&Self, &Lane) -> bool) {
        let wanted = self.lanes().filter(|lane| !lane.is_frozen && is_wanted(self, lane));
        for sector in wanted.map(|lane| lane.terms.id.sector).collect::<Vec<_>>() {
            self.freeze_lane(sector);
        }
    }

    /// Freezes the lanes whose rent has run out, or that have a node which is not waited for.
    pub(super) fn freeze_useless_lanes(&mut self) {
        self.freeze_lanes(|ledger, lane| {
            let seats = ledger.tables.sectors.at(lane.terms.id.sector).seats;
            lane.unused.is_some_and(|unused| unused.expires <= ledger.head.tick)
                || seats.iter().any(|seat| ledger.is_given_up_on(seat.node()))
        });
    }

    /// Consensus is ready to hand over, and waits while a lane [needs this committee](Self::needs_committee).
    /// To be called before the block that says so is applied.
    pub fn expect_handover(&mut self) {
        self.head.is_handover_due = true;
        self.freeze_lanes(|_, _| true);
    }

    pub(super) fn wants_journal(&self, seat: usize, id: u64, replaces: Option<u64>) -> bool {
        let last = self.tables.journals.get(self.committee().verifiers[seat].peer.key);
        last.map(|last| last.id) == replaces
            && last.is_none_or(|last| last.id != id && last.replaceable_from <= self.head.tick)
    }

    /// A verifier votes only under a journal that the ledger shows, so its first has forgotten nothing.
    pub(super) fn begin_journal(&mut self, seat: usize, id: u64, replaces: Option<u64>) {
        if !self.wants_journal(seat, id, replaces) {
            return;
        }
        let verifier = self.committee().verifiers[seat].peer.key;
        let mut replaceable_from = self.head.tick;
        if replaces.is_some() {
            replaceable_from = replaceable_from.after(self.count_lost_journal(verifier));
            for sector in self.tables.lanes.keys().collect::<Vec<_>>() {
                self.freeze_lane(sector).excluded.insert(seat);
            }
        }
        self.tables.journals.insert(verifier, Journal { id, replaceable_from });
    }

    /// Returns for how many ticks the verifier must keep its new one.
    fn count_lost_journal(&mut self, verifier: PublicKey) -> u32 {
        let (now, window_slots) = (self.head.tick, self.profile().window_slots);
        if !self.has_rules_12() {
            return window_slots;
        }
        let (count, last) = self.tables.lost_journals.get(verifier).copied().unwrap_or((0, now));
        let forgotten = (now.0 - last.0) / u64::from(FORGET_JOURNAL_WINDOWS * window_slots);
        let count = u64::from(count).saturating_sub(forgotten) as u32 + 1;
        self.tables.lost_journals.insert(verifier, (count, now));
        window_slots << count.saturating_sub(PROMPT_JOURNALS)
    }

    fn close_lane_if_final(&mut self, sector: SectorId) {
        let lane = &self.tables.lanes[sector];
        if !lane.chain.is_last && lane.tips.len() < self.committee().quorum() {
            return;
        }
        self.close_lane(sector);
    }

    pub(super) fn close_lane(&mut self, sector: SectorId) {
        let Some(lane) = self.tables.lanes.remove(sector) else { return };
        self.tables.lanes_opened.remove(sector);
        self.tables.receipted.remove(sector);
        self.refund_lane(&lane);
        if lane.chain.batches == 0 {
            for (seat, node) in
                self.tables.sectors.at(sector).seats.into_iter().zip(&lane.terms.nodes)
            {
                self.set_pad_usage(seat.node(), node.pad, PadUsage::Free);
            }
        } else {
            self.complete_last_segment(sector);
        }
        let segments = self.tables.sectors.at(sector).segments;
        let is_full = segments == self.profile().sector_segments;
        if lane.ends_sector || lane.chain.batches == 0 || is_full {
            self.close_sector(sector);
        }
        if let Some(requester) = lane.demand.filter(|_| lane.chain.batches > 0) {
            self.ask_holders(sector, lane.terms.id.segment, requester);
        }
        if self.has_rules_11() && self.tables.damage.contains(sector) {
            self.recheck_holders(sector);
        }
        if segments > 0 {
            self.queue_repairs(sector);
        }
    }
}

fn may_freeze(lane: &Lane, key: PublicKey) -> bool {
    lane.terms.owner == key || lane.terms.seat_of(&key).is_some()
}
