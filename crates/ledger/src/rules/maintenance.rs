//! Announced maintenance.
//!
//! A node in maintenance is challenged as ever, and a replica that it does not prove is faulty,
//! unpaid, and shown to labs as failing. Only the strike is left out, and only while the sector's
//! other two replicas pass. So a sector that is down to one copy is repaired as promptly as ever.

use protocol::{NodeId, PublicKey, Rejection, SectorId};

use super::require;
use crate::Ledger;
use crate::state::{Place, Seat};

/// For each window that a node announces, it must wait this many before it announces more. So it
/// gets a day in thirty, and can take that in smaller pieces.
const REST_PER_WINDOW: u32 = 29;

impl Ledger {
    pub(super) fn announce_maintenance(
        &mut self,
        operator: PublicKey,
        key: PublicKey,
        windows: u32,
    ) -> Result<(), Rejection> {
        let id = self.node_run_by(operator, key)?;
        let most_windows = self.profile().maintenance_windows;
        let in_range = (1..=most_windows).contains(&windows);
        require(in_range, Rejection::MaintenanceOutOfRange { most_windows })?;
        let wait = self.tables.nodes[id].next_maintenance.0.saturating_sub(self.head.window.0);
        require(wait == 0, Rejection::MaintenanceTooSoon { windows: wait })?;

        let until = self.head.window.after(windows);
        let node = &mut self.tables.nodes[id];
        node.maintenance_until = Some(until);
        node.next_maintenance = until.after(1 + REST_PER_WINDOW * windows);
        self.stop_writing_to(id);
        Ok(())
    }

    /// Called as a window closes.
    pub(super) fn end_maintenance_if_over(&mut self, id: NodeId) {
        let window = self.head.window;
        self.tables.nodes[id].maintenance_until.take_if(|until| *until <= window);
    }

    /// Whether maintenance keeps this replica's misses from leading to its repair.
    pub(super) fn is_excused(&self, place: Place) -> bool {
        if !self.tables.nodes[place.node].is_in_maintenance() {
            return false;
        }
        let id = self.tables.holdings.at(place).sector;
        let seat = self.tables.sectors.at(id).seat_at(place);
        seat.is_some_and(|seat| self.may_be_intact(id, &seat)) && self.others_pass(id, place)
    }

    /// Whether maintenance spares this replica's node the fee for replacing it. It does so only when
    /// another replica's failure brings the repair about, or a node could shed replicas for free.
    pub(super) fn is_spared_the_fee(&self, sector: SectorId, seat: &Seat) -> bool {
        self.tables.nodes[seat.node()].is_in_maintenance() && !self.others_pass(sector, seat.place)
    }

    fn others_pass(&self, id: SectorId, place: Place) -> bool {
        let mut others =
            self.tables.sectors.at(id).seats.into_iter().filter(|seat| seat.place != place);
        others.all(|seat| {
            self.is_present(seat.node()) && self.is_healthy(seat.replica(id), seat.place)
        })
    }

    /// Whether nothing but missed proofs speaks against a copy.
    fn may_be_intact(&self, sector: SectorId, seat: &Seat) -> bool {
        !self.tables.holdings.at(seat.place).health.is_lost()
            && self.damage_of(seat.replica(sector)).unreadable.is_empty()
            && !self.tables.nodes[seat.node()].refuses_to_serve(self.profile())
    }
}
