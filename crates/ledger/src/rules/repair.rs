//! Repair: which replicas are due, how they are replaced, and what it costs whom.
//!
//! Being due destroys nothing. The old replica keeps its seat, is challenged, and serves as a source
//! until the new one is saved; if it passes again before its turn comes, it leaves the queue. After
//! that it is retired, and still not deleted. `replacement.rs` has the checks of the new one.

use proof::Commitment;
use protocol::calls::report::Standing;
use protocol::{Credits, NodeId, ReplicaId, SectorId, SegmentSet};

use super::roster::Cause;
use crate::Ledger;
use crate::state::{Health, Place, Repair, Retired, RetiredKind, Seat, Sector, Turn, Urgency};

impl Ledger {
    /// Brings the queue up to date with the health of one sector's replicas.
    pub(super) fn queue_repairs(&mut self, sector: SectorId) {
        let by_survivors = Urgency::ALL[self.passing_replicas(sector)];
        for seat in self.tables.sectors.at(sector).seats {
            let replica = seat.replica(sector);
            self.take_turn(seat.place);
            let health = self.tables.holdings.at(seat.place).health;
            // One that is failing is not handed over, or giving notice would excuse its loss.
            // Nor is one that has yet to be sealed and decoded, or it would excuse a forgery.
            let is_leaving = self.tables.nodes[seat.node()].standing == Standing::Leaving
                && self.is_decoded(sector, &seat)
                && self.unsealed_segments(replica) == 0;
            let is_incomplete = !self.missing_segments(replica).is_empty();
            let to_hand_over = health == Health::Passing
                && (is_leaving || is_incomplete)
                && self.is_in_term(sector);
            if (to_hand_over || self.is_due(&seat)) && self.attempts(replica).next().is_none() {
                let seems_back = matches!(health, Health::Recovering | Health::Returned);
                let urgency = if seems_back { Urgency::Last } else { by_survivors };
                self.tables.repair_queue.insert(Turn::new(urgency, seat.place), ());
            }
        }
    }

    /// Whether a failing replica is due, and not in the queue.
    pub(super) fn may_need_queueing(&self, place: Place) -> bool {
        self.tables.holdings.at(place).is_due(self.head.window, self.profile().repair_after)
            && !self.is_queued(place)
    }

    pub(super) fn is_queued(&self, place: Place) -> bool {
        self.turn_of(place).is_some()
    }

    fn turn_of(&self, place: Place) -> Option<Turn> {
        let urgencies = [Urgency::WithSuccessor].into_iter().chain(Urgency::ALL);
        let mut turns = urgencies.map(|urgency| Turn::new(urgency, place));
        turns.rfind(|&turn| self.tables.repair_queue.contains(turn))
    }

    /// Takes a holding out of the queue, if it is there.
    pub(super) fn take_turn(&mut self, place: Place) -> Option<Turn> {
        self.turn_of(place).inspect(|&turn| _ = self.tables.repair_queue.remove(turn))
    }

    pub(super) fn unqueue_repair(&mut self, replica: ReplicaId) {
        if let Some(seat) = self.seat_of(replica) {
            self.take_turn(seat.place);
        }
    }

    /// The replica whose turn it is.
    pub(crate) fn replica_with(&self, turn: Turn) -> ReplicaId {
        let sector = self.tables.holdings.at(turn.place()).sector;
        let seat = self.tables.sectors.at(sector).seat_at(turn.place());
        seat.expect("a replica leaves the queue with its seat").replica(sector)
    }

    pub(super) fn is_due(&self, seat: &Seat) -> bool {
        let holding = self.tables.holdings.at(seat.place);
        holding.is_due(self.head.window, self.profile().repair_after)
            && !self.is_excused(seat.place)
            && self.is_in_term(holding.sector)
    }

    /// Whether maintenance has come to excuse a failing replica since it was queued.
    pub(super) fn is_reprieved(&self, replica: ReplicaId) -> bool {
        self.seat_of(replica).is_some_and(|Seat { place, .. }| {
            !self.tables.holdings.at(place).is_passing() && self.is_excused(place)
        })
    }

    /// Whether some holder that answers slots may have a segment to copy.
    pub(super) fn has_a_source(&self, sector: SectorId) -> bool {
        let segments = SegmentSet::first(self.tables.sectors.at(sector).segments);
        self.holders(sector).any(|holder| self.is_present(holder.node))
            && self.unavailable_everywhere(sector) != segments
    }

    /// The repair leaves out only what no holder can serve at this moment. If more is lost later,
    /// the repairer declines, unless it has fetched the segment already.
    pub(super) fn start_repair(&mut self, old: ReplicaId, node: NodeId) {
        self.record_losses(old.sector);
        let placeholders = self.unavailable_everywhere(old.sector);
        self.close_sector(old.sector);
        self.unqueue_repair(old);
        let seat = self.seat_of(old);
        // A hedge is paid like the attempt that it races, even if the old replica has recovered since.
        let rivals = self.attempts(old).map(|(rival, _)| &self.tables.repairs[rival]);
        let inherited = rivals.filter(|it| it.was_due).map(|it| it.is_spared_the_fee).next();
        let was_due = inherited.is_some() || seat.is_some_and(|seat| self.is_due(&seat));
        let is_spared_the_fee = inherited
            .unwrap_or_else(|| seat.is_some_and(|it| self.is_spared_the_fee(old.sector, &it)));
        let replica = self.new_replica(old.sector);
        let segments = self.tables.sectors.at(old.sector).segments;
        let repair = Repair {
            node,
            replaces: old.number,
            was_due,
            is_spared_the_fee,
            placeholders,
            began: self.head.tick,
            expires: self.head.tick.after(self.profile().repair_ticks),
            demands: 0,
            progress: None,
        };
        self.tables.repairs.insert(replica, repair);
        let node = &mut self.tables.nodes[node];
        node.promise(segments);
        node.dealt += 1;
        node.repairs.push(replica);
    }

    /// A replica number that this sector has never had.
    pub(super) fn new_replica(&mut self, sector: SectorId) -> ReplicaId {
        let number = self.tables.sectors.at(sector).next_number;
        self.tables.sectors.update(sector, |it| it.next_number = number + 1);
        ReplicaId { sector, number }
    }

    /// The new replica takes the old one's seat. If the old one was due, and not just handed over,
    /// what it is charged pays the node that replaced it.
    pub(super) fn save_repair(&mut self, new: ReplicaId, repair: &Repair, commitment: Commitment) {
        let &Repair { node, replaces, was_due, is_spared_the_fee, placeholders, .. } = repair;
        let id = new.sector;
        let sector = self.tables.sectors.at(id);
        let Some(index) = sector.seats.iter().position(|seat| seat.number == replaces) else {
            return;
        };
        let old = sector.seats[index];
        for (rival, rival_node) in self.attempts(old.replica(id)).collect::<Vec<_>>() {
            self.call_off_repair(rival);
            if rival.number < new.number {
                self.rest(rival_node);
            }
        }
        let is_charged = was_due || self.is_due(&old);
        // An incomplete replica is replaced without waiting for its decode, which it then still owes.
        let handed_over = !is_charged && self.is_decoded(id, &old);
        let bounty = match handed_over {
            true => Credits::ZERO,
            false => self.charge_for_replacement(id, &old, is_spared_the_fee || !is_charged),
        };
        if let Some(suspension) = self.tables.suspensions.get_mut((old.node(), old.replica(id))) {
            suspension.was_due = is_charged;
        }
        // No slot may have come to it yet, and none will find it failing once it has left its seat.
        if !self.damage_of(old.replica(id)).unreadable.is_empty() {
            self.mark_faulty(old.place, Cause::Unserved);
        }
        self.vacate(id, old);
        let retired = Retired {
            node: old.node(),
            seat: index as u8,
            commitment: old.commitment,
            handed_over,
            confirmed_segments: 0,
            kind: RetiredKind::Replaced,
        };
        self.retire(old.replica(id), retired);

        let place = self.add_holding(node, id);
        let mut seats = sector.seats;
        seats[index] = Seat { place, number: new.number, commitment };
        self.change_damage(id, |it| it.of_mut(new.number).placeholders = placeholders);
        let mut changed = Sector { seats, ..self.tables.sectors.at(id) };
        changed.unsealed[index] = 0;
        self.recounting(id, |ledger| ledger.change_sector(id, changed));
        self.tables.nodes[node].held.segments += u64::from(sector.segments);
        self.add_fresh_sealed(node, new, 0..sector.segments, commitment);
        self.inspect_later(new, bounty);
        self.head.totals.repairs_done += 1;
        self.queue_repairs(id);
    }

    /// The new replicas that are being made to replace this one, and their nodes. The first to
    /// finish gets the seat.
    pub(crate) fn attempts(&self, old: ReplicaId) -> impl Iterator<Item = (ReplicaId, NodeId)> {
        let rivals =
            self.running_repairs(old.sector).filter(move |(_, it)| it.replaces == old.number);
        rivals.map(|(new, repair)| (new, repair.node))
    }

    /// The new replicas that are being made of a sector.
    pub(crate) fn running_repairs(
        &self,
        sector: SectorId,
    ) -> impl Iterator<Item = (ReplicaId, &Repair)> {
        let from = self.tables.repairs.starting_at(ReplicaId { sector, number: 0 });
        from.take_while(move |(new, _)| new.sector == sector)
    }
}
