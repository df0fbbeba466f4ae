//! Each node's list of replicas, and how each of them is doing.

use std::collections::BTreeSet;

use protocol::calls::faults::Faults;
use protocol::calls::report::Standing;
use protocol::{Credits, NodeId, PublicKey, Rejection, ReplicaId, Scope, SectorId};

use crate::Ledger;
use crate::state::{Health, Holding, Place, Seat, Turn};

/// Why a replica missed.
#[derive(Clone, Copy)]
pub(super) enum Cause {
    Silent,
    Unheard,
    Unopened,
    Unserved,
    Overdue,
    Lost,
    Maintenance,
}

impl Cause {
    pub(super) fn count_in(self, faults: &mut Faults) {
        *match self {
            Self::Silent => &mut faults.silent,
            Self::Unheard => &mut faults.unheard,
            Self::Unopened => &mut faults.unopened,
            Self::Unserved => &mut faults.unserved,
            Self::Overdue => &mut faults.overdue,
            Self::Lost => &mut faults.lost,
            Self::Maintenance => &mut faults.maintenance,
        } += 1;
    }
}

impl Ledger {
    /// Past the end of this window's roster. Until the next window only its fresh bytes are drawn.
    pub(crate) fn add_holding(&mut self, id: NodeId, sector: SectorId) -> Place {
        let node = &mut self.tables.nodes[id];
        let place = Place { node: id, position: node.positions };
        node.positions += 1;
        node.held.replicas += 1;
        self.tables.holdings.insert(place, Holding::new(sector));
        place
    }

    /// There are no second chances: one miss makes the replica faulty for the whole window, and
    /// its pay for the window goes back to the payer. By itself this leads to no repair.
    pub(super) fn mark_faulty(&mut self, place: Place, cause: Cause) {
        let window = self.head.window;
        if !self.tables.holdings.at(place).is_faulty_in(window) {
            self.tables.holdings.update(place, |it| it.record_fault(window));
            let node = &mut self.tables.nodes[place.node];
            node.faulty.replicas += 1;
            cause.count_in(&mut node.faults);
            self.return_pay(place);
            self.make_up(place, Some(cause));
        }
    }

    /// A miss that is certainly the node's own is also a strike, which counts towards repair,
    /// unless maintenance excuses it.
    pub(super) fn record_miss(&mut self, place: Place, cause: Cause) {
        let (holding, window) = (self.tables.holdings.at(place), self.head.window);
        let is_first = !holding.has_strike_in(window);
        // It is due without strikes, which then only show when a hidden loss would have been.
        let is_given_up_in_maintenance =
            holding.health == Health::GivenUp && self.tables.nodes[place.node].is_in_maintenance();
        let is_strike = is_first && !is_given_up_in_maintenance && !self.is_excused(place);
        if is_first && !is_strike {
            let is_down = matches!(cause, Cause::Silent);
            self.mark_faulty(place, if is_down { Cause::Maintenance } else { cause });
        } else if is_strike {
            self.mark_faulty(place, cause);
            self.tables.holdings.update(place, Holding::record_strike);
        }
        let health = match (holding.health, cause) {
            (lost, _) if lost.is_lost() => lost,
            (Health::Passing | Health::Absent | Health::Returned, Cause::Silent)
                if self.has_rules_11() =>
            {
                Health::Absent
            }
            _ => Health::Failing,
        };
        // In an outage millions fail again in each window, and for most that changes nothing.
        if health != holding.health || is_strike && self.may_need_queueing(place) {
            self.set_health(place, health);
        }
    }

    /// Gives one replica's pay for this window back to its payer.
    fn return_pay(&mut self, place: Place) {
        let sector = self.as_window_opened(self.tables.holdings.at(place).sector);
        let segments = sector.earning_at(place, self.head.window);
        self.tables.nodes[place.node].faulty.segments += u64::from(segments);
        let pay = self.profile().prices.segment_window.times(segments);
        self.release_escrow(sector.owner, pay);
    }

    pub(super) fn record_pass(&mut self, place: Place, swept: bool) {
        if swept {
            self.make_up(place, None);
        }
        let holding = self.tables.holdings.at(place);
        let window = self.head.window;
        let missed_in_maintenance =
            holding.is_faulty_in(window) && self.tables.nodes[place.node].is_in_maintenance();
        let cleared = swept && !holding.has_strike_in(window) && !missed_in_maintenance;
        let health = match holding.health {
            _ if cleared || holding.is_passing() => Health::Passing,
            Health::Absent | Health::Returned => Health::Returned,
            _ => Health::Recovering,
        };
        let to_hand_over = swept && self.tables.nodes[place.node].standing == Standing::Leaving;
        if health != holding.health || to_hand_over {
            self.set_health(place, health);
        }
    }

    pub(super) fn give_up(
        &mut self,
        key: PublicKey,
        replicas: &[ReplicaId],
    ) -> Result<(), Rejection> {
        let node = self.as_node(key)?;
        let own = |replica| self.seat_of(replica).filter(|seat| seat.node() == node);
        let seats: Option<Vec<_>> = replicas.iter().map(|&replica| own(replica)).collect();
        for seat in seats.ok_or(Rejection::NotFound)? {
            if !self.tables.holdings.at(seat.place).health.is_lost() {
                self.set_health(seat.place, Health::GivenUp);
            }
        }
        Ok(())
    }

    /// Lets a replica that was given up pass again, since no other node can take its seat. By then its
    /// strikes keep it due until it does pass. A repair must be decoded anew, as it may never have been.
    pub(super) fn deal_back(&mut self, replica: ReplicaId) {
        let Some(Seat { place, .. }) = self.seat_of(replica) else { return };
        let holding = self.tables.holdings.at(place);
        if self.has_rules_11()
            && holding.health == Health::GivenUp
            && holding.strikes_before(self.head.window) >= self.profile().repair_after
            && self.is_present(place.node)
        {
            if replica.is_repair() && self.inspection(Scope::Backlog, replica).is_none() {
                self.inspect_later(replica, Credits::ZERO);
            }
            self.set_health(place, Health::Failing);
        }
    }

    /// Whether each of these is the node's own, is named once, and is not lost already.
    pub(super) fn gives_up_only_new(&self, key: PublicKey, replicas: &[ReplicaId]) -> bool {
        let Ok(node) = self.as_node(key) else { return false };
        let mut named = BTreeSet::new();
        let is_held = |seat: Seat| {
            seat.node() == node && !self.tables.holdings.at(seat.place).health.is_lost()
        };
        !replicas.is_empty()
            && replicas.iter().all(|&it| self.seat_of(it).is_some_and(is_held) && named.insert(it))
    }

    /// Records how a replica is doing, and all that follows for its sector.
    pub(super) fn set_health(&mut self, place: Place, health: Health) {
        if self.tables.departed.contains(place) {
            return;
        }
        let sector = self.tables.holdings.at(place).sector;
        self.count_health(place, health);
        if health != Health::Passing {
            self.close_sector(sector);
        }
        self.queue_repairs(sector);
    }

    fn count_health(&mut self, place: Place, health: Health) {
        let sector = self.tables.holdings.at(place).sector;
        let was_failing = !self.tables.holdings.at(place).is_passing();
        self.recounting(sector, |ledger| {
            ledger.tables.holdings.update(place, |it| it.health = health)
        });
        let node = &mut self.tables.nodes[place.node];
        node.failing = node.failing + u32::from(health != Health::Passing) - u32::from(was_failing);
    }

    /// Whether a replica passes its challenges and has every segment that is not lost.
    pub(crate) fn is_healthy(&self, replica: ReplicaId, place: Place) -> bool {
        self.tables.holdings.at(place).is_passing() && self.missing_segments(replica).is_empty()
    }

    pub(crate) fn passing_replicas(&self, sector: SectorId) -> usize {
        let seats = self.tables.sectors.at(sector).seats.into_iter();
        seats.filter(|seat| self.is_healthy(seat.replica(sector), seat.place)).count()
    }

    /// For `status`, a replica that only its node's silence failed passes again with its next opening.
    /// Repair and deletion wait for the sweep of a later window, as [`Self::is_healthy`] does.
    pub(crate) fn is_under_replicated(&self, sector: SectorId) -> bool {
        self.tables.sectors.at(sector).seats.iter().any(|seat| {
            !matches!(
                self.tables.holdings.at(seat.place).health,
                Health::Passing | Health::Returned
            ) || !self.missing_segments(seat.replica(sector)).is_empty()
        })
    }

    /// The seat of a replica that has something saved.
    pub(crate) fn seat_of(&self, replica: ReplicaId) -> Option<Seat> {
        let sector =
            self.tables.sectors.get(replica.sector).filter(|sector| sector.segments > 0)?;
        sector.seat_numbered(replica.number)
    }

    /// Takes a replica off its node's hands. Its holding stays until the window closes.
    pub(super) fn vacate(&mut self, sector: SectorId, seat: Seat) {
        let replica = seat.replica(sector);
        self.default_on_seals((seat.node(), replica));
        self.count_health(seat.place, Health::Passing);
        self.tables.departed.insert(seat.place, ());
        self.unqueue_repair(replica);
        self.cancel_reads_of(replica);
        if let Some(unchecked) = self.tables.inspections.remove((Scope::Backlog, replica)) {
            self.suspend_pay(&unchecked);
        }
        self.unseat_tail(replica);
        self.unseat_fresh(seat.node(), replica);
        let sector = self.tables.sectors.at(sector);
        let node = &mut self.tables.nodes[seat.node()];
        node.held.replicas -= 1;
        node.held.segments -= u64::from(sector.sealed_at(seat.place));
        node.unpromise(sector.segments);
    }

    /// Fills each departed holding's place with the last of its roster. Going from the highest
    /// position down means that the last is never itself departed.
    pub(super) fn compact_rosters(&mut self) {
        let departed: Vec<_> = std::mem::take(&mut self.tables.departed).keys().collect();
        for gap in departed.into_iter().rev() {
            let positions = &mut self.tables.nodes[gap.node].positions;
            *positions -= 1;
            let last = Place { position: *positions, ..gap };
            let Some(moved) = self.tables.holdings.remove(last).filter(|_| last != gap) else {
                continue;
            };
            self.tables.holdings.insert(gap, moved);
            if let Some(turn) = self.take_turn(last) {
                self.tables.repair_queue.insert(Turn::new(turn.urgency, gap), ());
            }
            self.tables.sectors.update(moved.sector, |sector| {
                let seats = sector.seats.iter_mut();
                seats.filter(|seat| seat.place == last).for_each(|seat| seat.place = gap);
            });
        }
    }
}
