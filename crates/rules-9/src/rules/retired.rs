//! Retired replicas: old copies that have been replaced, and may not be deleted yet.
//!
//! A repair is saved on a sample, so its replica may yet prove forged, and it may have placeholders
//! for segments that the old copy still holds on a disk that is only offline. Any of the three
//! seated replicas may also have been lost since. The old copy is therefore released only at a
//! moment when its replacement and at least one other replica are known to be sound. Waiting for
//! all three could leave the third with no room to be repaired into.
//!
//! What was made of a repair that ended unsaved is retired too, since its sources may yet die.

use crate::proof::Commitment;
use crate::protocol::Standing;
use crate::protocol::{NodeId, ReplicaId, Scope, SectorId};

use super::placement::Host;
use crate::Ledger;
use crate::state::{Place, Retired, RetiredKind, Seat, Sector};

/// At full size, the copies that a lost region leaves behind are all reviewed within ten windows.
const REVIEWS_PER_SLOT: usize = 512;
/// Every reader is told of all of a sector's leftovers, however many repairs of it have failed.
/// While no sound replica covers any of them, there can be one more for each segment.
const LEFTOVERS_PER_SECTOR: usize = 8;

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
        let seated = self.tables.sectors[sector].seats.map(|seat| Holder::seated(sector, seat));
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
            RetiredKind::Leftover => node.leftovers += 1,
            _ => node.retired_segments += u64::from(self.tables.sectors[replica.sector].segments),
        }
        node.handed_over += u32::from(retired.handed_over);
        self.tables.retired.insert(replica, retired);
    }

    fn take_retired(&mut self, replica: ReplicaId) -> Option<Retired> {
        let retired = self.tables.retired.remove(replica)?;
        let node = &mut self.tables.nodes[retired.node];
        match retired.kind {
            RetiredKind::Leftover => node.leftovers -= 1,
            _ => node.retired_segments -= u64::from(self.tables.sectors[replica.sector].segments),
        }
        node.handed_over -= u32::from(retired.handed_over);
        Some(retired)
    }

    /// Whether a node has been told to keep this copy, although it has no seat.
    pub(crate) fn is_retired_and_kept(&self, replica: ReplicaId) -> bool {
        self.tables.retired.get(replica).is_some_and(|it| it.kind != RetiredKind::Leftover)
    }

    /// Whether a replica that has no seat had one in this window, whose slots go on asking for it.
    pub(crate) fn is_still_challenged(&self, replica: ReplicaId) -> bool {
        let frozen = self.tables.frozen.get(replica.sector);
        frozen.is_some_and(|sector| sector.seat_numbered(replica.number).is_some())
            || self.tables.fresh_departed.contains(replica)
    }

    fn retired_as(&self, sector: SectorId, kind: RetiredKind) -> Vec<ReplicaId> {
        self.retired_of(sector).filter(|(_, it)| it.kind == kind).map(|(id, _)| id).collect()
    }

    /// Whether a sound replica has sealed every segment that this copy may have. The one in the seat
    /// with the index `replaced` does not count, since it may be losing that seat at this moment.
    fn is_spare(&self, copy: ReplicaId, replaced: u8) -> bool {
        let seats = (0..).zip(&self.tables.sectors[copy.sector].seats);
        seats.filter(|(index, _)| *index != replaced).any(|(_, seat)| {
            let only_here =
                self.real_segments(copy) - self.real_segments(seat.replica(copy.sector));
            only_here.is_empty()
                && self.is_sound(copy.sector, seat)
                && self.unsealed_segments(seat.replica(copy.sector)) == 0
        })
    }

    /// The oldest leftover is the likeliest to have been deleted, so it goes first if it is spare.
    /// Otherwise no old one goes, or failed attempts could push out the source that they all need.
    /// The new one then stays only if its node has said what it has, and that is something further.
    pub(super) fn limit_leftovers(&mut self, new: ReplicaId, is_claimed: bool) {
        let leftovers = self.retired_as(new.sector, RetiredKind::Leftover);
        if leftovers.len() <= LEFTOVERS_PER_SECTOR || !leftovers.contains(&new) {
            return;
        }
        let seat = self.tables.retired[new].seat;
        if let Some(&spare) = leftovers.iter().find(|&&it| self.is_spare(it, seat)) {
            self.release(spare);
        } else if self.has_previous_rules() || !is_claimed || !self.adds_a_segment(new, &leftovers)
        {
            self.release(new);
        }
    }

    /// Whether a new leftover has a segment that no other beyond the limit has. Those within it do
    /// not count, since one whose node never said what it has is listed with everything.
    fn adds_a_segment(&self, new: ReplicaId, leftovers: &[ReplicaId]) -> bool {
        let further = leftovers.iter().filter(|&&it| it != new).skip(LEFTOVERS_PER_SECTOR);
        !further.fold(self.real_segments(new), |own, &it| own - self.real_segments(it)).is_empty()
    }

    /// Called when a repair has no place. An old copy that takes the only room would do so for good,
    /// since it waits for that very repair. This finds a node that `suits` once such a copy has made
    /// way. That node deletes each of the copy's segments only after it has sealed it again.
    pub(super) fn make_way_for_repair(
        &mut self,
        old: ReplicaId,
        suits: impl Fn(&Host) -> bool,
    ) -> Option<NodeId> {
        if self.has_previous_rules() {
            self.demote_rescued(old.sector);
            return None;
        }
        let Sector { seats, segments, .. } = self.tables.sectors[old.sector];
        let seat = seats.iter().position(|seat| seat.number == old.number)? as u8;
        let (copy, retired) =
            self.retired_of(old.sector).find(|&(copy, Retired { node, kind, .. })| {
                let size = match kind {
                    // The node has taken what is in its trash off its offer.
                    RetiredKind::Leftover => self.real_segments(copy).len(),
                    RetiredKind::Rescued => segments,
                    // It had a seat, so it is kept until two replicas are sound.
                    RetiredKind::Replaced if self.is_superseded(copy) => segments,
                    RetiredKind::Replaced => return false,
                };
                self.is_spare(copy, seat)
                    && self.has_a_hand(node)
                    && suits(&self.host_after_freeing(node, size.into()))
            })?;
        if retired.kind == RetiredKind::Rescued {
            self.demote(copy);
        }
        Some(retired.node)
    }

    /// All that the previous rules do for a repair that has no place.
    fn demote_rescued(&mut self, sector: SectorId) {
        let segments = u64::from(self.tables.sectors[sector].segments);
        for copy in self.retired_as(sector, RetiredKind::Rescued) {
            let Retired { node, seat, .. } = self.tables.retired[copy];
            let node = &self.tables.nodes[node];
            if node.is_present()
                && node.room(self.profile()) < segments
                && self.is_spare(copy, seat)
            {
                self.demote(copy);
            }
        }
    }

    /// Makes a copy a leftover.
    fn demote(&mut self, copy: ReplicaId) {
        if self.is_retired_and_kept(copy)
            && let Some(retired) = self.take_retired(copy)
        {
            self.retire(copy, Retired { kind: RetiredKind::Leftover, ..retired });
        }
    }

    /// Whether an old copy's seat and another have sound replicas, unless it may hold a segment that
    /// some seat lacks, or its node may yet need it to redeem its collateral.
    fn is_superseded(&self, copy: ReplicaId) -> bool {
        let Retired { node, seat, .. } = self.tables.retired[copy];
        let sector = copy.sector;
        let seats = self.tables.sectors[sector].seats;
        let is_sound = seats.map(|seat| self.is_sound(sector, &seat));
        let has_a_spare = is_sound.iter().filter(|&&it| it).count() > 1;
        let placeholders = seats.map(|seat| self.damage_of(seat.replica(sector)).placeholders);
        let wanted =
            placeholders.into_iter().fold(self.lost_segments(sector), |all, one| all | one);
        is_sound[usize::from(seat)]
            && has_a_spare
            && (wanted & self.real_segments(copy)).is_empty()
            && !self.tables.suspensions.contains((node, copy))
    }

    /// Releases each old copy that is superseded.
    pub(super) fn release_superseded(&mut self, sector: SectorId) {
        let may_be_named =
            !self.has_previous_rules() && self.needs_old_copies_for_certificate(sector);
        let seats = self.tables.sectors[sector].seats;
        for (replica, retired) in self.retired_of(sector).collect::<Vec<_>>() {
            if may_be_named && retired.kind == RetiredKind::Replaced {
                continue;
            }
            let seat = &seats[usize::from(retired.seat)];
            if self.is_decoded(sector, seat) {
                self.confirm_replacement(replica, seat);
            }
            if !self.is_superseded(replica) {
                continue;
            }
            if !self.stays_listed(replica) {
                self.release(replica);
            } else if !self.is_still_challenged(replica) {
                self.demote(replica);
            }
        }
    }

    /// Whether a superseded copy becomes a leftover. Its node keeps it in the trash until all three
    /// replicas are sound, and the third may need that room. A leftover has no stake and no pads.
    fn stays_listed(&self, copy: ReplicaId) -> bool {
        let Retired { node, handed_over, .. } = self.tables.retired[copy];
        let sector = copy.sector;
        !self.tables.sectors[sector].seats.iter().all(|seat| self.is_sound(sector, seat))
            && self.tables.nodes[node].standing == Standing::Active
            && !handed_over
            && self.replica_tail(copy).is_none_or(|tail| tail.masked.is_empty())
            && self.retired_of(sector).count() <= LEFTOVERS_PER_SECTOR
            && !self.may_hold_lost_data(sector)
            && !self.has_previous_rules()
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
        let confirmed_segments = if self.has_previous_rules() {
            let sealed = self.replica_tail(old).map_or(0, |tail| tail.sealed_segments());
            let known = sealed.max(before.confirmed_segments);
            let first_gap = self.damage_of(new).placeholders.iter().find(|&lost| lost >= known);
            first_gap.unwrap_or(self.tables.sectors[old.sector].segments)
        } else {
            self.sealed_prefix(new).max(before.confirmed_segments)
        };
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
            && !self.tables.holdings[seat.place].health.is_lost()
    }

    /// Releases every old copy of a sector that is ending.
    pub(super) fn release_all_retired(&mut self, sector: SectorId) {
        for (replica, _) in self.retired_of(sector).collect::<Vec<_>>() {
            self.release(replica);
        }
    }

    fn release(&mut self, replica: ReplicaId) {
        self.take_retired(replica);
        self.cancel_reads_of(replica);
        self.review_soon(replica.sector);
        self.change_damage(replica.sector, |damage| _ = damage.replicas.remove(&replica.number));
    }
}
