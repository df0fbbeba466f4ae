//! Which copies of a sector a certificate may name as sealed.
//!
//! A repair takes its seat on a sample, and may have placeholders. Until verifiers have decoded a
//! replacement that has the segments in question, a certificate names the old copy of that seat,
//! which they did decode. It says what was once so, and a gateway's rebuild cannot wait days for it.

use protocol::{REPLICAS, ReplicaId, SectorId};

use super::retired::Holder;
use crate::Ledger;
use crate::state::{Retired, RetiredKind};

/// In place of an old copy's confirmed segments, if nothing says whether it was decoded itself.
/// Only the migration from rules 8 records that.
const IN_DOUBT: u32 = u32::MAX;

impl Ledger {
    /// Copies on three nodes, one for each seat, from each of which verifiers have decoded the
    /// sector's first `count` segments. A ledger that was migrated from rules 8 may lack them.
    pub(crate) fn checked_copies(&self, id: SectorId, count: u32) -> Option<[Holder; REPLICAS]> {
        let seats = self.tables.sectors.at(id).seats;
        if (0..REPLICAS).all(|seat| self.is_seat_checked(id, seat, count)) {
            return Some(seats.map(|seat| Holder::seated(id, seat)));
        }
        let [first, second, third] = std::array::from_fn(|seat| self.checked_for(id, seat, count));
        let pairs = first.iter().flat_map(|&a| second.iter().map(move |&b| (a, b)));
        let mut choices = pairs.flat_map(|(a, b)| third.iter().map(move |&c| [a, b, c]));
        choices.find(are_on_three_nodes)
    }

    /// Whether the replica that has this seat now is known to have been decoded that far.
    pub(crate) fn is_seat_checked(&self, id: SectorId, index: usize, count: u32) -> bool {
        let seat = &self.tables.sectors.at(id).seats[index];
        let replica = seat.replica(id);
        (!replica.is_repair() || self.is_decoded(id, seat)) && self.sealed_prefix(replica) >= count
    }

    /// Whether a sector's old copies must stay on record as they are. A node that has been given
    /// another seat cannot be named twice, so its new replica waits until its old one is not needed.
    pub(super) fn needs_old_copies_for_certificate(&self, id: SectorId) -> bool {
        let has_two = |node| self.holders(id).filter(|it| it.node == node).count() > 1;
        let names_a_node_twice = |count| {
            !are_on_three_nodes(&std::array::from_fn(|seat| {
                match self.is_seat_checked(id, seat, count) {
                    true => Holder::seated(id, self.tables.sectors.at(id).seats[seat]),
                    false => self.first_unconfirmed(id, seat, count),
                }
            }))
        };
        self.retired_of(id).any(|(_, it)| has_two(it.node))
            && (1..=self.tables.sectors.at(id).segments).any(names_a_node_twice)
    }

    /// The copies that are known to have been decoded that far in one seat, the latest first.
    fn checked_for(&self, id: SectorId, seat: usize, count: u32) -> Vec<Holder> {
        let seated = Holder::seated(id, self.tables.sectors.at(id).seats[seat]);
        let unconfirmed = self.first_unconfirmed(id, seat, count);
        let known = [
            Some(seated).filter(|_| self.is_seat_checked(id, seat, count)),
            Some(unconfirmed).filter(|it| !self.may_be_undecoded(it.replica)),
            self.holder(ReplicaId { sector: id, number: seat as u32 }),
        ];
        known.into_iter().flatten().filter(|it| self.sealed_prefix(it.replica) >= count).collect()
    }

    /// The oldest copy that has had this seat, and that no later one was confirmed to replace that
    /// far. It is the seat's first, or else its own decode is what confirmed those before it.
    fn first_unconfirmed(&self, id: SectorId, seat: usize, count: u32) -> Holder {
        let is_open = |confirmed| confirmed < count || confirmed == IN_DOUBT;
        let old = self.replaced_in(id, seat).find(|(_, it)| is_open(it.confirmed_segments));
        old.and_then(|(replica, _)| self.holder(replica))
            .unwrap_or(Holder::seated(id, self.tables.sectors.at(id).seats[seat]))
    }

    fn may_be_undecoded(&self, copy: ReplicaId) -> bool {
        self.tables.retired.get(copy).is_some_and(|it| it.confirmed_segments == IN_DOUBT)
    }

    /// The copies that have lost this seat and that their nodes must keep, the oldest first.
    fn replaced_in(&self, id: SectorId, seat: usize) -> impl Iterator<Item = (ReplicaId, Retired)> {
        let in_seat = self.retired_of(id).filter(move |(_, it)| usize::from(it.seat) == seat);
        in_seat.filter(|(_, it)| it.kind == RetiredKind::Replaced)
    }

    /// How many of the sector's first segments a copy's commitment covers, before any placeholder.
    pub(super) fn sealed_prefix(&self, copy: ReplicaId) -> u32 {
        let sealed = self.tables.sectors.at(copy.sector).segments - self.unsealed_segments(copy);
        self.damage_of(copy).placeholders.iter().next().unwrap_or(sealed)
    }
}

fn are_on_three_nodes([a, b, c]: &[Holder; REPLICAS]) -> bool {
    a.node != b.node && b.node != c.node && c.node != a.node
}
