//! Which copies of a sector a certificate may name as sealed.
//!
//! A repair takes its seat on a sample, and may have placeholders. Until verifiers have decoded a
//! replacement that has the segments in question, a certificate names the old copy of that seat,
//! which they did decode. It says what was once so, and a gateway's rebuild cannot wait days for it.

use crate::protocol::{REPLICAS, ReplicaId, SectorId};

use super::retired::Holder;
use crate::Ledger;
use crate::state::{Retired, RetiredKind};

/// In place of an old copy's confirmed segments, if nothing says whether it was decoded itself.
const IN_DOUBT: u32 = u32::MAX;

impl Ledger {
    /// Whether the replica that has this seat now is known to have been decoded that far.
    pub(crate) fn is_seat_checked(&self, id: SectorId, index: usize, count: u32) -> bool {
        let seat = &self.tables.sectors[id].seats[index];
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
                    true => Holder::seated(id, self.tables.sectors[id].seats[seat]),
                    false => self.first_unconfirmed(id, seat, count),
                }
            }))
        };
        self.retired_of(id).any(|(_, it)| has_two(it.node))
            && (1..=self.tables.sectors[id].segments).any(names_a_node_twice)
    }

    /// The oldest copy that has had this seat, and that no later one was confirmed to replace that
    /// far. It is the seat's first, or else its own decode is what confirmed those before it.
    fn first_unconfirmed(&self, id: SectorId, seat: usize, count: u32) -> Holder {
        let is_open = |confirmed| confirmed < count || confirmed == IN_DOUBT;
        let old = self.replaced_in(id, seat).find(|(_, it)| is_open(it.confirmed_segments));
        old.and_then(|(replica, _)| self.holder(replica))
            .unwrap_or(Holder::seated(id, self.tables.sectors[id].seats[seat]))
    }

    /// The previous rules let a replacement with a placeholder confirm a copy beyond that gap. Such
    /// a confirmation says nothing of the copies between the two.
    fn may_be_undecoded(&self, copy: ReplicaId, seat: usize, count: u32) -> bool {
        if !self.has_previous_rules() {
            return self
                .tables
                .retired
                .get(copy)
                .is_some_and(|it| it.confirmed_segments == IN_DOUBT);
        }
        let id = copy.sector;
        let seated = self.tables.sectors[id].seats[seat].replica(id);
        let all = || self.replaced_in(id, seat).map(|(replica, _)| replica).chain([seated]);
        all().any(|earlier| earlier.number < copy.number)
            && all().any(|later| later.number > copy.number && self.sealed_prefix(later) < count)
    }

    /// Keeps that doubt on record, as a ledger leaves the previous rules.
    pub(super) fn mark_copies_in_doubt(&mut self) {
        for (copy, Retired { seat, kind, .. }) in self.tables.retired.clone().iter() {
            let segments = self.tables.sectors[copy.sector].segments;
            if *kind == RetiredKind::Replaced
                && self.may_be_undecoded(copy, usize::from(*seat), segments)
            {
                self.tables.retired[copy].confirmed_segments = IN_DOUBT;
            }
        }
    }

    /// The copies that have lost this seat and that their nodes must keep, the oldest first.
    fn replaced_in(&self, id: SectorId, seat: usize) -> impl Iterator<Item = (ReplicaId, Retired)> {
        let in_seat = self.retired_of(id).filter(move |(_, it)| usize::from(it.seat) == seat);
        in_seat.filter(|(_, it)| it.kind == RetiredKind::Replaced)
    }

    /// How many of the sector's first segments a copy's commitment covers, before any placeholder.
    pub(super) fn sealed_prefix(&self, copy: ReplicaId) -> u32 {
        let sealed = self.tables.sectors[copy.sector].segments - self.unsealed_segments(copy);
        self.damage_of(copy).placeholders.iter().next().unwrap_or(sealed)
    }
}

fn are_on_three_nodes([a, b, c]: &[Holder; REPLICAS]) -> bool {
    a.node != b.node && b.node != c.node && c.node != a.node
}
