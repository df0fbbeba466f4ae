//! Debts: what is still void when a window closes delays that node's verdict, and nobody else's.
//!
//! The replica's next sweep makes it up, so a debt adds nothing to a node's load. A timely proof
//! passes it for the windows that it owes, and a miss before then makes it faulty in them too.
//!
//! A seal that was committed in time, but is past due and unchecked when a window closes, is a debt
//! as well. Only its check settles that, and no sweep, so its sector is kept for it even after
//! the term.

use std::collections::BTreeSet;
use std::mem::take;

use protocol::{NodeId, ReplicaId, SectorId, Window};

use super::roster::Cause;
use crate::Ledger;
use crate::state::{Arrears, Debt, Place, Seat};

impl Ledger {
    /// Whether a node's verdict on a closed window has yet to be given.
    pub(crate) fn is_delayed(&self, node: NodeId, window: Window) -> bool {
        self.tables.arrears.get(node).is_some_and(|arrears| arrears.from <= window)
    }

    /// Turns a node's void parts into debts as the window closes. Returns what it has made up.
    pub(super) fn carry_debts(&mut self, id: NodeId) -> u64 {
        let void = self.take_void_places(id);
        if void.is_empty() {
            self.settle_debts_of_the_departed(id);
        }
        for place in void {
            if let Some((_, replica)) = self.debt_key(place) {
                self.owe(place, replica).awaits_sweep = true;
            }
        }

        let before = self.tables.arrears.remove(id);
        if let Some(from) = self.debts_of(id).filter_map(|(_, debt)| debt.first_window()).min() {
            self.tables.arrears.insert(id, Arrears { from, made_up_segment_windows: 0 });
        }
        before.map_or(0, |arrears| arrears.made_up_segment_windows)
    }

    /// The replicas that the void parts sweep. A part that has only draws falls to one all the same.
    fn take_void_places(&mut self, id: NodeId) -> BTreeSet<Place> {
        let (parts, node) = (self.profile().window_slots as usize, &mut self.tables.nodes[id]);
        node.asked_parts.clear();
        let replicas = node.proving.replicas;
        let swept = |part: u32| (part % replicas..replicas).step_by(parts);
        let positions = take(&mut node.owed_parts).into_iter().flat_map(swept);
        let places = positions.map(|position| Place { node: id, position });
        places
            .filter(|&place| !self.tables.holdings.at(place).is_faulty_in(self.head.window))
            .collect()
    }

    /// Called as the window closes, before its pay.
    pub(super) fn owe_unproved_seals(&mut self) {
        let (now, window) = (self.head.slots, self.head.window);
        let unproved = self.tables.tails.iter().flat_map(|(sector, tail)| {
            tail.replicas.iter().filter_map(move |(&number, it)| {
                Some((ReplicaId { sector, number }, it.unproved_until(now)?))
            })
        });
        for (replica, segments) in unproved.collect::<Vec<_>>() {
            if let Some(Seat { place, .. }) = self.seat_of(replica)
                && !self.tables.holdings.at(place).is_faulty_in(window)
            {
                self.owe(place, replica).awaits_sealed = Some(segments);
            }
        }
    }

    /// Adds this window to a replica's debt, and holds its pay back.
    fn owe(&mut self, place: Place, replica: ReplicaId) -> &mut Debt {
        let (key, sector) = ((place.node, replica), self.as_window_opened(replica.sector));
        let segments = u64::from(sector.earning_at(place, self.head.window));
        let owner = sector.owner;
        if !self.tables.debts.contains(key) {
            self.tables.debts.insert(key, Debt::new(owner));
        }
        let debt = &mut self.tables.debts[key];
        if debt.add_window(self.head.window) {
            debt.segment_windows += segments;
            self.tables.nodes[place.node].faulty.segments += segments;
        }
        debt
    }

    /// A replica that has ended or moved has no next sweep. But its leaves were seen, or it would
    /// not have been void, so all that is in doubt is whether its node answers in time.
    fn settle_debts_of_the_departed(&mut self, id: NodeId) {
        let miss = (!self.tables.nodes[id].is_present()).then_some(Cause::Silent);
        for replica in self.debts_of(id).map(|(replica, _)| replica).collect::<Vec<_>>() {
            self.settle_sweep((id, replica), miss);
        }
    }

    /// A replica has passed its sweep, or missed.
    pub(super) fn make_up(&mut self, place: Place, miss: Option<Cause>) {
        if self.tables.arrears.contains(place.node)
            && let Some(key) = self.debt_key(place)
        {
            self.settle_sweep(key, miss);
        }
    }

    fn settle_sweep(&mut self, key: (NodeId, ReplicaId), miss: Option<Cause>) {
        let Some(debt) = self.tables.debts.get(key).filter(|it| it.awaits_sweep) else { return };
        if miss.is_some() || debt.awaits_sealed.is_none() {
            self.settle_debt(key, miss);
        } else {
            self.tables.debts[key].awaits_sweep = false;
        }
    }

    /// A replica's sealed prefix has grown to so many segments.
    pub(super) fn make_up_seals(&mut self, key: (NodeId, ReplicaId), sealed: u32) {
        let Some(debt) = self.tables.debts.get_mut(key) else { return };
        if debt.awaits_sealed.take_if(|wanted| *wanted <= sealed).is_some() && !debt.awaits_sweep {
            self.settle_debt(key, None);
        }
    }

    /// A replica is overdue, or is losing its seat and with it its check, so it has not shown the
    /// seals that it owes.
    pub(super) fn default_on_seals(&mut self, key: (NodeId, ReplicaId)) {
        if self.tables.debts.get(key).is_some_and(|debt| debt.awaits_sealed.is_some()) {
            self.settle_debt(key, Some(Cause::Overdue));
        }
    }

    /// Whether a verdict waits for the check of a seal in this sector, on a replica that is passing.
    pub(super) fn awaits_a_seal(&self, sector: SectorId) -> bool {
        self.tables.sectors.at(sector).seats.iter().any(|seat| {
            let debt = self.tables.debts.get((seat.node(), seat.replica(sector)));
            debt.is_some_and(|debt| debt.awaits_sealed.is_some())
                && self.tables.holdings.at(seat.place).is_passing()
        })
    }

    /// However many windows one miss fails, it counts once towards repair: we delayed the others.
    fn settle_debt(&mut self, key @ (id, _): (NodeId, ReplicaId), miss: Option<Cause>) {
        let Some(Debt { windows, segment_windows, owner, .. }) = self.tables.debts.remove(key)
        else {
            return;
        };
        let Some(cause) = miss else {
            return self.tables.arrears[id].made_up_segment_windows += segment_windows;
        };
        self.release_escrow(owner, self.profile().prices.segment_window.times(segment_windows));
        for window in windows.into_iter().flat_map(|run| run.start.0..run.end.0).map(Window) {
            if let Some(faulty) = self.tables.verdicts.get_mut(window) {
                *row_of(faulty, id) += 1;
            }
            if let Some(filed) = self.tables.faults.get_mut(window) {
                cause.count_in(row_of(filed, id));
            }
        }
    }

    fn debt_key(&self, place: Place) -> Option<(NodeId, ReplicaId)> {
        let sector = self.tables.holdings.at(place).sector;
        Some((place.node, self.as_window_opened(sector).seat_at(place)?.replica(sector)))
    }

    pub(crate) fn debts_of(&self, id: NodeId) -> impl Iterator<Item = (ReplicaId, &Debt)> {
        let from = self.tables.debts.starting_at((id, ReplicaId::FIRST));
        from.take_while(move |((node, _), _)| *node == id)
            .map(|((_, replica), debt)| (replica, debt))
    }
}

/// A node's row in a list that is in the order of nodes, added if need be.
fn row_of<T: Default>(list: &mut Vec<(NodeId, T)>, id: NodeId) -> &mut T {
    let row = list.binary_search_by_key(&id, |(node, _)| *node).unwrap_or_else(|row| {
        list.insert(row, (id, T::default()));
        row
    });
    &mut list[row].1
}
