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
//! Nor does the end of a term forfeit anything. The sector is kept, unpaid, until what is suspended on
//! it is settled. Its other holders keep it for nothing meanwhile, so that ends after `redeem_windows`.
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
        self.tables.holdings.at(seat.place).health == Health::Forfeited
            || self.replica_tail(seat.replica(sector)).is_some_and(|it| it.has_false_commit)
    }

    /// Whether a replica's node has committed a seal, and has yet to show that it made it.
    fn owes_a_seal(&self, replica: ReplicaId) -> bool {
        self.replica_tail(replica).is_some_and(|tail| !tail.unshown.is_empty())
    }

    /// The window in which a replica that was given up would have become due, had its node kept
    /// quiet. `None` for any other replica, and when no other passes.
    fn due_if_hidden(&self, sector: SectorId, seat: &Seat) -> Option<Window> {
        let (holding, now) = (self.tables.holdings.at(seat.place), self.head.window);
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
        let Sector { segments, ends, .. } = self.tables.sectors.at(sector);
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
                let segments = 0..self.tables.sectors.at(replica.sector).segments;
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
    /// copy and still keep from the owner what nobody else has. A replica that still has its seat is
    /// redeemed by passing again.
    pub(crate) fn may_redeem(&self, node: NodeId, replica: ReplicaId) -> bool {
        self.tables.suspensions.contains((node, replica))
            && self.tables.retired.contains(replica)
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
                if self.has_rules_12() {
                    self.tables.last_redeemed.insert(node, self.head.window);
                }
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
                if until < now && may_wait && self.is_redeeming(node) {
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

    /// A node reads its copies before it offers them, so verifiers may have none at this moment.
    fn is_redeeming(&self, node: NodeId) -> bool {
        let last = self.tables.last_redeemed.get(node);
        last.is_some_and(|last| self.head.window <= last.after(1)) || self.awaits_verifiers(node)
    }

    /// Whether verifiers have yet to decode a copy that the node has offered. Its other copies may
    /// be waiting behind that one. A stalemate does not count, since a node could keep that up.
    fn awaits_verifiers(&self, node: NodeId) -> bool {
        let offered = self.tables.nodes[node].redeeming.iter();
        offered.filter_map(|&it| self.inspection(Scope::Backlog, it)).any(|it| it.retries == 0)
    }

    /// Called as each window closes, from the term's last on. A node gets back what is suspended, unless
    /// the owner may have lost data and the replica was due, or a seal was never shown, or it is in
    /// overtime. The owner gets that, once the node has had its time to prove the copy.
    pub(super) fn end_suspensions(&mut self, sector: SectorId, is_whole: bool) {
        let Sector { owner, seats, ends, .. } = self.tables.sectors.at(sector);
        let seated = seats.map(|seat| (seat.node(), seat.replica(sector)));
        let may_wait =
            self.has_rules_12() && self.head.window < ends.after(self.profile().redeem_windows);
        for (node, replica) in self.suspensions_in(sector).into_iter().chain(seated) {
            let was_due = self.tables.suspensions.get((node, replica)).is_some_and(|it| it.was_due);
            let is_unproved =
                self.owes_a_seal(replica) || self.tables.overtime.contains((node, replica));
            if (is_whole || !was_due) && !is_unproved || self.passes_again(replica) {
                self.return_suspended(node, replica);
            } else if may_wait && self.tables.suspensions.contains((node, replica)) {
                self.tables.kept_for_proof.insert(sector, ());
                self.deal_back(replica);
            } else {
                let forfeit = self.forfeit_suspended(node, replica);
                self.credit(owner, forfeit);
            }
        }
    }

    /// Whether a replica that was charged in its seat, as its term ended, has proved itself since.
    fn passes_again(&self, replica: ReplicaId) -> bool {
        let passes = |seat: Seat| {
            self.tables.holdings.at(seat.place).is_passing()
                && self.is_decoded(replica.sector, &seat)
        };
        self.has_rules_12()
            && self.seat_of(replica).is_some_and(passes)
            && !self.owes_a_seal(replica)
    }

    pub(super) fn suspensions_in(&self, sector: SectorId) -> Vec<(NodeId, ReplicaId)> {
        let kept =
            self.tables.kept_for_proof.get(sector).map(|()| self.tables.sectors.at(sector).seats);
        let seated = kept.into_iter().flatten().map(|seat| (seat.node(), seat.replica(sector)));
        let retired = self.retired_of(sector).map(|(replica, retired)| (retired.node, replica));
        retired.chain(seated).filter(|&key| self.tables.suspensions.contains(key)).collect()
    }

    /// The node that has the seat now is paid as for a repair: once its own copy has been decoded.
    /// After the term nobody takes a seat, and the owner is paid.
    fn forfeit_to_successor(&mut self, node: NodeId, replica: ReplicaId) {
        let forfeit = self.forfeit_suspended(node, replica);
        if self.tables.kept_for_proof.contains(replica.sector) {
            return self.credit(self.tables.sectors.at(replica.sector).owner, forfeit);
        }
        let index = usize::from(self.tables.retired[replica].seat);
        let seat = self.tables.sectors.at(replica.sector).seats[index];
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
