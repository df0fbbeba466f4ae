//! Retired replicas: old copies that have been replaced, and may not be deleted yet.
//!
//! A repair is saved on a sample, so its replica may yet prove forged, and it may have placeholders
//! for segments that the old copy still holds on a disk that is only offline. Any of the three
//! seated replicas may also have been lost since. The old copy is therefore taken off the list only at a
//! moment when its replacement and at least one other replica are known to be sound. If the third
//! is not, the copy goes on standby (see `offer.rs`).

use proof::Commitment;
use protocol::calls::question::Role;
use protocol::{NodeId, REPLICAS, ReplicaId, Scope, SectorId, SegmentSet};

use super::placement::Host;
use crate::Ledger;
use crate::state::{Place, Retired, RetiredKind, Seat};

/// At full size, the copies that a lost region leaves behind are all reviewed within ten windows.
const REVIEWS_PER_SLOT: usize = 512;

/// A seated or retired replica.
#[derive(Clone, Copy)]
pub(crate) struct Holder {
    pub(crate) replica: ReplicaId,
    pub(crate) node: NodeId,
    pub(crate) commitment: Commitment,
    /// `None` if it is retired.
    pub(crate) place: Option<Place>,
}

impl Holder {
    pub(crate) fn seated(sector: SectorId, seat: Seat) -> Self {
        let Seat { place, commitment, .. } = seat;
        Self { replica: seat.replica(sector), node: place.node, commitment, place: Some(place) }
    }
}

impl Ledger {
    /// Every copy of a sector that a node is meant to have, the seated ones first.
    pub(crate) fn holders(&self, sector: SectorId) -> impl Iterator<Item = Holder> {
        let seated = self.tables.sectors.at(sector).seats.map(|seat| Holder::seated(sector, seat));
        let retired = self.retired_of(sector).map(|(replica, Retired { node, commitment, .. })| {
            Holder { replica, node, commitment, place: None }
        });
        seated.into_iter().chain(retired)
    }

    pub(crate) fn holder(&self, replica: ReplicaId) -> Option<Holder> {
        self.holders(replica.sector).find(|holder| holder.replica == replica)
    }

    pub(super) fn retired_of(
        &self,
        sector: SectorId,
    ) -> impl Iterator<Item = (ReplicaId, Retired)> {
        let from = self.tables.retired.starting_at(ReplicaId { sector, number: 0 });
        from.take_while(move |(id, _)| id.sector == sector).map(|(id, retired)| (id, *retired))
    }

    pub(super) fn retire(&mut self, replica: ReplicaId, retired: Retired) {
        let node = &mut self.tables.nodes[retired.node];
        match retired.kind {
            RetiredKind::Offered => node.offered_copies += 1,
            _ => {
                node.retired_segments += u64::from(self.tables.sectors.at(replica.sector).segments)
            }
        }
        node.handed_over += u32::from(retired.handed_over);
        self.tables.retired.insert(replica, retired);
    }

    fn take_retired(&mut self, replica: ReplicaId) -> Option<Retired> {
        let retired = self.tables.retired.remove(replica)?;
        let node = &mut self.tables.nodes[retired.node];
        match retired.kind {
            RetiredKind::Offered => node.offered_copies -= 1,
            _ => {
                node.retired_segments -= u64::from(self.tables.sectors.at(replica.sector).segments)
            }
        }
        node.handed_over -= u32::from(retired.handed_over);
        Some(retired)
    }

    /// What a copy is kept for, if anything.
    pub(crate) fn role(&self, copy: ReplicaId) -> Role {
        let sector = self.tables.sectors.get(copy.sector);
        let replaced = self.tables.retired.get(copy).filter(|it| it.kind == RetiredKind::Replaced);
        if sector.is_some_and(|it| it.seat_numbered(copy.number).is_some())
            || !self.is_repair_over(copy)
            || self.is_still_challenged(copy)
            || replaced.is_some_and(|it| self.tables.suspensions.contains((it.node, copy)))
        {
            return Role::InUse;
        }
        match sector {
            _ if replaced.is_some() => Role::Replaced,
            Some(sector) if self.is_degraded(copy.sector) => Role::Standby { ends: sector.ends },
            _ => Role::Released,
        }
    }

    /// Whether any copy of this sector, listed or not, may turn out to be needed.
    fn is_degraded(&self, sector: SectorId) -> bool {
        self.is_short_of_replicas(sector) || !self.gaps(sector).is_empty()
    }

    /// Whether fewer than three replicas pass, or fewer than two are sound.
    pub(super) fn is_short_of_replicas(&self, sector: SectorId) -> bool {
        self.passing_replicas(sector) < REPLICAS || self.sound_seats(sector).count() < 2
    }

    /// The segments that are lost, or that some seated replica has a placeholder for.
    pub(super) fn gaps(&self, sector: SectorId) -> SegmentSet {
        let seats = self.tables.sectors.at(sector).seats.into_iter();
        let placeholders = seats.map(|seat| self.damage_of(seat.replica(sector)).placeholders);
        placeholders.fold(self.lost_segments(sector), |all, one| all | one)
    }

    fn sound_seats(&self, sector: SectorId) -> impl Iterator<Item = Seat> {
        self.tables
            .sectors
            .at(sector)
            .seats
            .into_iter()
            .filter(move |seat| self.is_sound(sector, seat))
    }

    /// Whether a replica that has no seat had one in this window, whose slots go on asking for it.
    pub(crate) fn is_still_challenged(&self, replica: ReplicaId) -> bool {
        let frozen = self.tables.frozen.get(replica.sector);
        frozen.is_some_and(|sector| sector.seat_numbered(replica.number).is_some())
            || self.tables.fresh_departed.contains(replica)
    }

    /// Called when a repair has no place. An old copy that takes the only room would do so for good,
    /// since it waits for that very repair. This finds a node that `suits` if it reseals its copies in
    /// place. It deletes each old segment only after it has sealed the same data again.
    pub(super) fn node_to_reseal_in_place(
        &self,
        sector: SectorId,
        suits: impl Fn(&Host) -> bool,
    ) -> Option<NodeId> {
        let mut nodes = self.retired_of(sector).map(|(_, it)| it.node);
        nodes.find(|&node| {
            let reusable = self.reusable_segments(sector, node);
            self.has_a_hand(node) && suits(&self.host_after_freeing(node, reusable.len().into()))
        })
    }

    /// The sealed segments of a node's old copies, apart from any copy that is in use or has a segment
    /// which no sound replica has.
    fn reusable_segments(&self, sector: SectorId, node: NodeId) -> SegmentSet {
        let sound = self.sound_seats(sector).map(|seat| self.real_segments(seat.replica(sector)));
        let covered = sound.fold(SegmentSet::EMPTY, |all, one| all | one);
        let own = self.retired_of(sector).filter(|(_, it)| it.node == node).map(|(copy, _)| copy);
        own.filter(|&it| self.role(it) != Role::InUse)
            .filter(|&it| (self.real_segments(it) - covered).is_empty())
            .fold(SegmentSet::EMPTY, |all, copy| {
                let sealed = self.tables.sectors.at(sector).segments - self.unsealed_segments(copy);
                all | (self.real_segments(copy) & SegmentSet::first(sealed))
            })
    }

    /// Whether an old copy can leave the list. It may hold no segment that some seat lacks.
    fn is_superseded(&self, copy: ReplicaId) -> bool {
        let Retired { node, seat, kind, .. } = self.tables.retired[copy];
        let sector = copy.sector;
        let has_stand_ins = match kind {
            RetiredKind::Offered => !self.is_short_of_replicas(sector),
            RetiredKind::Replaced => {
                self.is_sound(sector, &self.tables.sectors.at(sector).seats[usize::from(seat)])
                    && self.sound_seats(sector).count() >= 2
                    && !self.tables.suspensions.contains((node, copy))
            }
        };
        has_stand_ins && (self.gaps(sector) & self.real_segments(copy)).is_empty()
    }

    /// Takes each old copy that is superseded off the list.
    pub(super) fn release_superseded(&mut self, sector: SectorId) {
        let may_be_named = self.needs_old_copies_for_certificate(sector);
        let seats = self.tables.sectors.at(sector).seats;
        for (replica, retired) in self.retired_of(sector).collect::<Vec<_>>() {
            if retired.kind == RetiredKind::Replaced {
                if may_be_named {
                    continue;
                }
                let seat = &seats[usize::from(retired.seat)];
                if self.is_decoded(sector, seat) {
                    self.confirm_replacement(replica, seat);
                }
            }
            if self.is_superseded(replica) {
                self.release(replica);
            }
        }
    }

    /// Comes back to every sector that has old copies in turn, since what kept one from being
    /// released can end in many ways: a node answers again, a replica passes, a segment is found.
    pub(super) fn review_retired(&mut self) {
        let from = ReplicaId { sector: self.head.next_retired, number: 0 };
        let onwards = self.tables.retired.starting_at(from).map(|(replica, _)| replica.sector);
        let mut sectors: Vec<_> = onwards.take(REVIEWS_PER_SLOT).collect();
        self.head.next_retired =
            sectors.get(REVIEWS_PER_SLOT - 1).map_or(SectorId(0), |last| last.after(1));
        sectors.dedup();
        sectors.into_iter().for_each(|sector| self.release_superseded(sector));
    }

    /// Records that the replica which now has an old copy's seat was decoded in full.
    fn confirm_replacement(&mut self, old: ReplicaId, seat: &Seat) {
        let before = self.tables.retired[old];
        let new = seat.replica(old.sector);
        let confirmed_segments = self.sealed_prefix(new).max(before.confirmed_segments);
        let after = Retired { handed_over: false, confirmed_segments, ..before };
        if after != before {
            self.tables.nodes[before.node].handed_over -= u32::from(before.handed_over);
            self.tables.retired[old] = after;
        }
    }

    /// Whether all the evidence, up to the latest slot, says that this replica can be read.
    fn is_sound(&self, sector: SectorId, seat: &Seat) -> bool {
        self.is_present(seat.node())
            && !self.tables.nodes[seat.node()].refuses_to_serve(self.profile())
            && self.is_healthy(seat.replica(sector), seat.place)
            && self.is_decoded(sector, seat)
    }

    /// Whether verifiers have decoded all of the repaired replica in this seat, and it is not lost.
    pub(crate) fn is_decoded(&self, sector: SectorId, seat: &Seat) -> bool {
        self.inspection(Scope::Backlog, seat.replica(sector)).is_none()
            && !self.tables.holdings.at(seat.place).health.is_lost()
    }

    /// Releases every old copy of a sector that is ending.
    pub(super) fn release_all_retired(&mut self, sector: SectorId) {
        for (replica, _) in self.retired_of(sector).collect::<Vec<_>>() {
            self.release(replica);
        }
        self.cancel_offers(sector);
    }

    fn release(&mut self, replica: ReplicaId) {
        self.take_retired(replica);
        self.cancel_reads_of(replica);
        self.review_soon(replica.sector);
        self.change_damage(replica.sector, |damage| _ = damage.replicas.remove(&replica.number));
    }
}
