//! What a replica that had to be replaced costs its node.
//!
//! Repair cannot wait to learn whether a silent node has lost its disk or only its power, but the
//! forfeit can. The node pays the repair fee at once, and the rest of the replica's collateral is
//! *suspended*. It comes back if verifiers decode the whole of the old copy in time, and is
//! forfeited otherwise.
//!
//! Verifiers may still be busy with a node's copies when that time runs out. Its suspensions then go
//! into *overtime*, which only puts the forfeit off: the end of a term no longer returns them.
//!
//! A decode has no deadline that would stop a node from sealing its copy again. That gains it
//! nothing: no window is paid for or passed afterwards, and it could have given notice for free.
//!
//! So no check can tell a copy that was kept from one that was lost and made again. A node that
//! admits a loss therefore gets the same terms as one that hides it, or hiding would pay. So does
//! one that never committed the seal of a tail, which is also what a disk that will not sync does.
//!
//! Nor can a check tell a node that refuses reads from one whose link is choked. Both lose the fee,
//! the replica and its pay, and must deliver the whole copy to get the rest back. Only a forgery,
//! which no fault of a disk or a link explains, forfeits at once.
//!
//! A node that committed a seal which verifiers could not get may have lost its disk for a while, or
//! may never have made the seal. Only a real seal has the root that it committed, so it redeems its
//! copy by showing that seal, and in no other way.

use protocol::calls::question::RedeemableBy;
use protocol::{
    Credits, Finding, NodeId, PublicKey, Rejection, ReplicaId, Scope, SectorId, Window,
};

use super::require;
use crate::Ledger;
use crate::state::{Health, Inspection, Seat, Sector, Suspension};

/// Enough to keep verifiers busy while the node offers more, and too few to crowd out the backlog.
const REDEMPTIONS_PER_NODE: usize = 2 * RedeemableBy::AT_ONCE;
/// A lost region's suspensions run out at about 100 a slot, as they began.
const EXPIRIES_PER_SLOT: usize = 512;

impl Ledger {
    fn is_forged(&self, sector: SectorId, seat: &Seat) -> bool {
        self.tables.holdings[seat.place].health == Health::Forfeited
            || self.replica_tail(seat.replica(sector)).is_some_and(|it| it.has_false_commit)
    }

    /// Whether a replica's node has committed a seal, and has yet to show that it made it.
    fn owes_a_seal(&self, replica: ReplicaId) -> bool {
        self.replica_tail(replica).is_some_and(|tail| !tail.unshown.is_empty())
    }

    /// The window in which a replica that was given up would have become due, had its node kept
    /// quiet. `None` for any other replica, and when no other passes.
    fn due_if_hidden(&self, sector: SectorId, seat: &Seat) -> Option<Window> {
        let (holding, now) = (self.tables.holdings[seat.place], self.head.window);
        let excused_until = self.tables.nodes[seat.node()].maintenance_until;
        let from = excused_until.map_or(now, |until| until.after(1));
        let strikes_left = self.profile().repair_after.checked_sub(holding.strikes_before(now))?;
        let applies = holding.health == Health::GivenUp && self.passing_replicas(sector) > 0;
        applies.then_some(from.after(strikes_left.checked_sub(1)?))
    }

    /// Takes the collateral on a due replica as it loses its seat. Returns the part that is the
    /// node's no more, for the caller to give to someone.
    #[must_use]
    pub(super) fn charge_for_replacement(
        &mut self,
        sector: SectorId,
        seat: &Seat,
        is_spared_the_fee: bool,
    ) -> Credits {
        let Sector { segments, ends, .. } = self.tables.sectors[sector];
        let is_forged = self.is_forged(sector, seat);
        let is_admitted = !is_forged && !self.owes_a_seal(seat.replica(sector));
        let due = self.due_if_hidden(sector, seat).filter(|_| is_admitted);
        if due.is_some_and(|due| due > ends) {
            return Credits::ZERO;
        }
        let stake = self.take_collateral(seat.node(), segments);
        if is_forged {
            self.tables.nodes[seat.node()].faults.forfeit_for_loss += stake;
            return stake;
        }
        let fee = match is_spared_the_fee {
            true => Credits::ZERO,
            false => self.profile().prices.repair_fee.times(segments).min(stake),
        };
        self.tables.nodes[seat.node()].faults.repair_fees += fee;
        if stake > fee {
            let until = due.unwrap_or(self.head.window).after(self.profile().redeem_windows);
            self.suspend(seat.node(), seat.replica(sector), stake - fee, until);
        }
        fee
    }

    fn suspend(&mut self, id: NodeId, replica: ReplicaId, amount: Credits, until: Window) {
        self.tables.suspensions.insert((id, replica), Suspension { amount, until, was_due: true });
        self.tables.suspension_timers.insert((until, replica.sector), ());
        let node = &mut self.tables.nodes[id];
        node.suspended += amount;
        node.faults.suspended += amount;
    }

    /// Copies that cannot be redeemed are passed over, since a term may have ended meanwhile. The
    /// transaction is rejected only if none of them can.
    pub(super) fn redeem(
        &mut self,
        author: PublicKey,
        replicas: &[ReplicaId],
    ) -> Result<(), Rejection> {
        let node = self.check_redemption(author, replicas)?;
        for &replica in replicas {
            if self.may_redeem(node, replica) {
                let segments = 0..self.tables.sectors[replica.sector].segments;
                self.tables.nodes[node].redeeming.push(replica);
                self.request(self.inspection_of(Scope::Backlog, replica, segments));
            }
        }
        Ok(())
    }

    pub(super) fn check_redemption(
        &self,
        author: PublicKey,
        replicas: &[ReplicaId],
    ) -> Result<NodeId, Rejection> {
        let node = self.as_node(author)?;
        require(replicas.len() <= RedeemableBy::AT_ONCE, Rejection::Malformed)?;
        require(replicas.iter().any(|&it| self.may_redeem(node, it)), Rejection::NotFound)?;
        require(self.has_room_to_redeem(node), Rejection::Busy)?;
        Ok(node)
    }

    /// A node must first serve any lost segment that it has failed to, or it could show verifiers its
    /// copy and still keep from the owner what nobody else has.
    pub(crate) fn may_redeem(&self, node: NodeId, replica: ReplicaId) -> bool {
        self.tables.suspensions.contains((node, replica))
            && !self.tables.nodes[node].redeeming.contains(&replica)
            && (self.damage_of(replica).confirmed & self.lost_segments(replica.sector)).is_empty()
    }

    pub(crate) fn has_room_to_redeem(&self, node: NodeId) -> bool {
        self.tables.nodes[node].redeeming.len() + RedeemableBy::AT_ONCE <= REDEMPTIONS_PER_NODE
    }

    /// A copy that does not come can be offered again until its suspension ends, since the link that
    /// got it replaced may still be choked. In overtime it cannot, or a node could keep that up.
    pub(super) fn settle_redemption(&mut self, inspection: &Inspection, finding: Finding) {
        let &Inspection { node, replica, .. } = inspection;
        match finding {
            Finding::Sound => {
                self.settle_suspended_pay(node, replica, true);
                self.return_suspended(node, replica);
            }
            Finding::Forged => self.forfeit_to_successor(node, replica),
            Finding::Undelivered if self.tables.overtime.contains((node, replica)) => {
                self.forfeit_to_successor(node, replica);
            }
            Finding::Undelivered => {
                self.tables.nodes[node].redeeming.retain(|&other| other != replica);
                self.tables.suspensions[(node, replica)].was_due = true;
            }
        }
        self.release_superseded(replica.sector);
    }

    pub(super) fn expire_suspensions(&mut self) {
        let now = self.head.window;
        for _ in 0..EXPIRIES_PER_SLOT {
            let timers = &mut self.tables.suspension_timers;
            let Some((_, sector)) = timers.pop_first_if(|(until, _)| until < now) else { return };
            for (node, replica) in self.suspensions_in(sector) {
                let Suspension { until, was_due, .. } = self.tables.suspensions[(node, replica)];
                let may_wait = !was_due
                    || self.has_rules_11() && !self.tables.nodes[node].is_away(self.profile());
                if until < now && may_wait && self.awaits_verifiers(node) {
                    if was_due {
                        self.tables.overtime.insert((node, replica), ());
                    }
                    self.tables.suspensions[(node, replica)].until = now;
                    self.tables.suspension_timers.insert((now, sector), ());
                } else if until < now {
                    self.forfeit_to_successor(node, replica);
                    self.release_superseded(sector);
                }
            }
        }
    }

    /// Whether verifiers have yet to decode a copy that the node has offered. Its other copies may
    /// be waiting behind that one. A stalemate does not count, since a node could keep that up.
    fn awaits_verifiers(&self, node: NodeId) -> bool {
        let offered = self.tables.nodes[node].redeeming.iter();
        offered.filter_map(|&it| self.inspection(Scope::Backlog, it)).any(|it| it.retries == 0)
    }

    /// The end of a term leaves nothing to prove. If the owner has lost data, it gets what is
    /// suspended on replicas that were due. It also gets what is suspended for a seal that was never
    /// shown, or is in overtime. The nodes get the rest back.
    pub(super) fn end_suspensions(&mut self, sector: SectorId, is_whole: bool) {
        let Sector { owner, seats, .. } = self.tables.sectors[sector];
        let seated = seats.map(|seat| (seat.node(), seat.replica(sector)));
        for (node, replica) in self.suspensions_in(sector).into_iter().chain(seated) {
            let was_due = self.tables.suspensions.get((node, replica)).is_some_and(|it| it.was_due);
            let is_unproved =
                self.owes_a_seal(replica) || self.tables.overtime.contains((node, replica));
            if (is_whole || !was_due) && !is_unproved {
                self.return_suspended(node, replica);
            } else {
                let forfeit = self.forfeit_suspended(node, replica);
                self.credit(owner, forfeit);
            }
        }
    }

    fn suspensions_in(&self, sector: SectorId) -> Vec<(NodeId, ReplicaId)> {
        let retired = self.retired_of(sector).map(|(replica, retired)| (retired.node, replica));
        retired.filter(|&key| self.tables.suspensions.contains(key)).collect()
    }

    /// The node that has the seat now is paid as for a repair: once its own copy has been decoded.
    fn forfeit_to_successor(&mut self, node: NodeId, replica: ReplicaId) {
        let forfeit = self.forfeit_suspended(node, replica);
        let index = usize::from(self.tables.retired[replica].seat);
        let seat = self.tables.sectors[replica.sector].seats[index];
        if self.is_decoded(replica.sector, &seat) {
            self.tables.nodes[seat.node()].earnings += forfeit;
        } else if self.inspection(Scope::Backlog, seat.replica(replica.sector)).is_some() {
            self.tables.nodes[seat.node()].withheld += forfeit;
        } else {
            self.credit_treasury(forfeit);
        }
    }

    #[must_use]
    fn forfeit_suspended(&mut self, node: NodeId, replica: ReplicaId) -> Credits {
        let amount = self.take_suspended(node, replica);
        self.tables.nodes[node].faults.forfeit_for_loss += amount;
        amount
    }

    fn return_suspended(&mut self, node: NodeId, replica: ReplicaId) {
        let amount = self.take_suspended(node, replica);
        let node = &mut self.tables.nodes[node];
        node.collateral += amount;
        node.faults.redeemed += amount;
    }

    fn settle_suspended_pay(&mut self, node: NodeId, replica: ReplicaId, sound: bool) {
        if let Some(pay) = self.tables.suspended_pay.remove((node, replica)) {
            self.head.escrow -= pay;
            self.settle_pay(node, pay, sound);
        }
    }

    fn take_suspended(&mut self, id: NodeId, replica: ReplicaId) -> Credits {
        self.settle_suspended_pay(id, replica, false);
        self.tables.overtime.remove((id, replica));
        let Some(Suspension { amount, .. }) = self.tables.suspensions.remove((id, replica)) else {
            return Credits::ZERO;
        };
        let node = &mut self.tables.nodes[id];
        if let Some(index) = node.redeeming.iter().position(|&other| other == replica) {
            node.redeeming.remove(index);
            self.tables.inspections.remove((Scope::Backlog, replica));
        }
        node.suspended -= amount;
        amount
    }
}
