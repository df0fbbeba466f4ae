//! Retired replicas: old copies that have been replaced, and may not be deleted yet.
//!
//! A repair is saved on a sample, so its replica may yet prove forged, and it may have placeholders
//! for segments that the old copy still holds on a disk that is only offline. The old copy is
//! therefore released only when neither can be the case.

use proof::Commitment;
use protocol::{NodeId, ReplicaId, Scope, SectorId};

use crate::Ledger;
use crate::state::{Place, Retired, Seat};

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
        node.retired_segments += u64::from(self.tables.sectors[replica.sector].segments);
        node.handed_over += u32::from(retired.handed_over);
        self.tables.retired.insert(replica, retired);
    }

    /// Releases each old copy whose seat has a fully decoded replica, unless it may hold a segment
    /// that some seat lacks, or its node may yet need it to redeem its collateral.
    pub(super) fn release_superseded(&mut self, sector: SectorId) {
        let seats = self.tables.sectors[sector].seats;
        let placeholders = seats.map(|seat| self.damage_of(seat.replica(sector)).placeholders);
        let wanted =
            placeholders.into_iter().fold(self.lost_segments(sector), |all, one| all | one);
        for (replica, retired) in self.retired_of(sector).collect::<Vec<_>>() {
            let is_decoded = self.is_decoded(sector, &seats[usize::from(retired.seat)]);
            if !is_decoded || !(wanted & self.real_segments(replica)).is_empty() {
                continue;
            }
            if self.tables.suspensions.contains((retired.node, replica)) {
                self.tables.retired[replica].is_superseded = true;
            } else {
                self.release(replica);
            }
        }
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
        let Some(retired) = self.tables.retired.remove(replica) else { return };
        let node = &mut self.tables.nodes[retired.node];
        node.retired_segments -= u64::from(self.tables.sectors[replica.sector].segments);
        node.handed_over -= u32::from(retired.handed_over);
        self.cancel_reads_of(replica);
        self.review_soon(replica.sector);
        self.change_damage(replica.sector, |damage| _ = damage.replicas.remove(&replica.number));
    }
}
