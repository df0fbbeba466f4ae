//! Unreadable replicas and lost segments.
//!
//! One bad bit makes a whole segment undecodable, while nearly every opening of it still passes. So
//! a replica that could not serve a segment stays faulty, whatever it proves, until verifiers have
//! read that segment from it in a *recheck*.
//!
//! A segment is *lost* when every holder has either failed verifiers' reads of it or gone away.
//! Repair then goes on without it. Loss is a record and not a deletion: it is undone as soon as any
//! holder serves the segment.

use proof::{Dice, Seed};
use protocol::{NodeId, PublicKey, Rejection, ReplicaId, Scope, SectorId, SegmentSet};

use super::require;
use super::retired::Holder;
use super::roster::Cause;
use crate::Ledger;
use crate::state::{Inspection, Place, ReplicaDamage, Seat, SectorDamage};

/// Bounds the work that one node can give verifiers by reporting damage.
const RECHECKS_PER_NODE: usize = 16;

/// One of these segments at random, unless there are none.
pub(super) fn draw_segment(dice: &mut Dice, segments: SegmentSet) -> Option<u32> {
    let count = Some(segments.len()).filter(|&count| count > 0)?;
    segments.iter().nth(dice.below(count.into()) as usize)
}

impl Ledger {
    pub(crate) fn damage_of(&self, replica: ReplicaId) -> ReplicaDamage {
        let damage = self.tables.damage.get(replica.sector);
        damage.map(|damage| damage.of(replica.number)).unwrap_or_default()
    }

    pub(crate) fn lost_segments(&self, sector: SectorId) -> SegmentSet {
        self.tables.damage.get(sector).map(|damage| damage.lost).unwrap_or_default()
    }

    /// The segments that a replica has placeholders for, although they have since been found.
    pub(crate) fn missing_segments(&self, replica: ReplicaId) -> SegmentSet {
        self.damage_of(replica).placeholders - self.lost_segments(replica.sector)
    }

    /// The segments of which a replica should hold the real data.
    pub(super) fn real_segments(&self, replica: ReplicaId) -> SegmentSet {
        let segments = self.tables.sectors.at(replica.sector).segments;
        SegmentSet::first(segments) - self.damage_of(replica).placeholders
    }

    /// The replica that is being challenged at this place, if it has unreadable segments.
    pub(super) fn unreadable_at(&self, place: Place) -> Option<ReplicaId> {
        let sector = self.tables.holdings.at(place).sector;
        let damage = self.tables.damage.get(sector)?;
        let seat = self.as_window_opened(sector).seat_at(place);
        let seat = seat.or_else(|| self.tables.sectors.at(sector).seat_at(place))?;
        (!damage.of(seat.number).unreadable.is_empty()).then(|| seat.replica(sector))
    }

    /// A node's word is enough to fault its own replica, but never to call a segment lost.
    pub(super) fn report_damage(
        &mut self,
        key: PublicKey,
        replica: ReplicaId,
        segments: SegmentSet,
    ) -> Result<(), Rejection> {
        let seat = self.check_damage_report(key, replica, segments)?;
        self.change_damage(replica.sector, |damage| {
            let damage = damage.of_mut(replica.number);
            damage.unreadable = damage.unreadable | segments;
        });
        self.record_miss(seat.place, Cause::Unserved);
        self.recheck(replica);
        Ok(())
    }

    pub(super) fn check_damage_report(
        &self,
        key: PublicKey,
        replica: ReplicaId,
        segments: SegmentSet,
    ) -> Result<Seat, Rejection> {
        let node = self.as_node(key)?;
        let seat = self.seat_of(replica).filter(|seat| seat.node() == node);
        let seat = seat.ok_or(Rejection::NotFound)?;
        let are_its_own = (segments - self.real_segments(replica)).is_empty();
        require(are_its_own && !segments.is_empty(), Rejection::Malformed)?;
        Ok(seat)
    }

    /// Records whether a holder served a segment to verifiers.
    pub(super) fn settle_read(&mut self, replica: ReplicaId, segment: u32, served: bool) {
        let segment = SegmentSet::only(segment);
        let is_news = self.change_damage(replica.sector, |sector| {
            let damage = sector.of_mut(replica.number);
            if served {
                damage.unreadable = damage.unreadable - segment;
                damage.confirmed = damage.confirmed - segment;
                sector.lost = sector.lost - segment;
            } else {
                damage.unreadable = damage.unreadable | segment;
                damage.confirmed = damage.confirmed | segment;
            }
        });
        if let Some(seat) = self.seat_of(replica).filter(|_| !served) {
            self.record_miss(seat.place, Cause::Unserved);
        }
        if is_news {
            self.record_losses(replica.sector);
            self.queue_repairs(replica.sector);
            self.recheck(replica);
        }
    }

    /// Once a window, notices holders that have gone away or come back. The order rotates, so that
    /// hopeless segments do not always take a node's rechecks.
    pub(super) fn review_damage(&mut self) {
        let mut sectors: Vec<_> = self.tables.damage.keys().collect();
        let start = self.head.window.0 as usize * RECHECKS_PER_NODE % sectors.len().max(1);
        sectors.rotate_left(start);
        for sector in sectors {
            self.record_losses(sector);
            self.recheck_holders(sector);
        }
    }

    pub(super) fn recheck_holders(&mut self, sector: SectorId) {
        for holder in self.holders(sector).collect::<Vec<_>>() {
            self.recheck(holder.replica);
        }
    }

    /// Has verifiers read one segment that is in question from this holder, if there is one.
    pub(super) fn recheck(&mut self, replica: ReplicaId) {
        let Some(holder) = self.holder(replica) else { return };
        if self.is_present(holder.node)
            && self.inspection(Scope::Recheck, replica).is_none()
            && self.open_rechecks(holder.node).count() < RECHECKS_PER_NODE
            && let Some(segment) = self.segment_to_recheck(&holder)
        {
            self.request_recheck(self.inspection_of(Scope::Recheck, replica, segment..segment + 1));
        }
    }

    pub(super) fn open_rechecks(&self, node: NodeId) -> impl Iterator<Item = ReplicaId> {
        let rechecks = self.tables.nodes[node].rechecks.iter().copied();
        rechecks.filter(|&replica| self.inspection(Scope::Recheck, replica).is_some())
    }

    pub(super) fn request_recheck(&mut self, inspection: Inspection) {
        let open = self.open_rechecks(inspection.node).chain([inspection.replica]).collect();
        self.tables.nodes[inspection.node].rechecks = open;
        self.request(inspection);
    }

    /// What only the node's word stands for goes first. A holder gains nothing by predicting the rest.
    fn segment_to_recheck(&self, holder: &Holder) -> Option<u32> {
        let damage = self.damage_of(holder.replica);
        let own = if holder.place.is_some() { damage.unreadable } else { SegmentSet::EMPTY };
        let wanted = own | (self.segments_in_doubt(holder.replica.sector) - damage.placeholders);
        // A recheck copies the segment's data root, which changes until its lane has closed.
        let filling = self.filling(holder.replica.sector).filter(|_| self.has_rules_11());
        let [own, wanted] = [own, wanted].map(|it| it - filling.into_iter().collect());
        let seed = Seed::of(&self.head.next_inspection.to_le_bytes());
        let reported = (own - damage.confirmed).iter().next();
        reported.or_else(|| draw_segment(&mut Dice::new(&seed, "recheck", &[]), wanted))
    }

    /// The segments that are lost, or that one holder cannot serve and no passing replica has.
    fn segments_in_doubt(&self, sector: SectorId) -> SegmentSet {
        let seats = self.tables.sectors.at(sector).seats.into_iter();
        let passing = seats.filter(|seat| self.tables.holdings.at(seat.place).is_passing());
        let held = passing.map(|seat| self.real_segments(seat.replica(sector)));
        held.fold(self.unavailable_somewhere(sector), |doubted, held| doubted - held)
            | self.lost_segments(sector)
    }

    fn unavailable_somewhere(&self, sector: SectorId) -> SegmentSet {
        let each = self.holders(sector).map(|holder| self.damage_of(holder.replica).unavailable());
        each.fold(SegmentSet::EMPTY, |all, one| all | one)
    }

    /// The segments that no holder can serve now. Absence alone puts none here: a sector whose
    /// holders are all away shows as having no passing replica.
    pub(super) fn unavailable_everywhere(&self, sector: SectorId) -> SegmentSet {
        if !self.tables.damage.contains(sector) {
            return SegmentSet::EMPTY;
        }
        let remaining = self.holders(sector).filter(|holder| !self.is_gone(holder));
        let each = remaining.map(|holder| self.damage_of(holder.replica).unavailable());
        each.fold(self.unavailable_somewhere(sector), |all, one| all & one)
    }

    /// Whether a holder has been away for so long that repair does not wait for it.
    fn is_gone(&self, holder: &Holder) -> bool {
        let node = &self.tables.nodes[holder.node];
        let profile = self.profile();
        match holder.place {
            _ if node.is_present() => false,
            Some(place) => {
                self.tables.holdings.at(place).is_due(self.head.window, profile.repair_after)
            }
            None => node.has_left() || node.is_away(profile),
        }
    }

    pub(super) fn record_losses(&mut self, sector: SectorId) {
        let lost = self.unavailable_everywhere(sector);
        if self.change_damage(sector, |damage| damage.lost = damage.lost | lost) {
            self.queue_repairs(sector);
        }
    }

    /// Edits a sector's record, keeping a row only while there is damage. Says whether it changed.
    pub(super) fn change_damage(
        &mut self,
        sector: SectorId,
        change: impl FnOnce(&mut SectorDamage),
    ) -> bool {
        let before = self.tables.damage.get(sector).cloned().unwrap_or_default();
        let mut after = before.clone();
        change(&mut after);
        after.replicas.retain(|_, damage| *damage != ReplicaDamage::default());
        let is_changed = after != before;
        if is_changed {
            self.recounting(sector, |ledger| match after == SectorDamage::default() {
                true => drop(ledger.tables.damage.remove(sector)),
                false => ledger.tables.damage.insert(sector, after),
            });
        }
        is_changed
    }

    /// Makes a change to a sector, and keeps the count of under-replicated sectors true.
    pub(super) fn recounting(&mut self, sector: SectorId, change: impl FnOnce(&mut Self)) {
        let count = |ledger: &Self| u64::from(ledger.is_under_replicated(sector));
        let before = count(self);
        change(self);
        self.head.totals.under_replicated =
            self.head.totals.under_replicated + count(self) - before;
    }
}
