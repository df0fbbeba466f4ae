//! What a place in a block costs.
//!
//! Each slot has some room that is free, which is far more than honest use takes. Beyond it every
//! KiB costs its author a fee, and a transaction that cannot be paid for, or would be rejected, is
//! passed over until there is free room. So a flood is either small or paid for, and a mistake costs
//! nothing. What members owe the network, such as a vote or a commit, is always free.

use protocol::{Action, Credits, PublicKey, Rejection, Signed, Transaction};

use crate::Ledger;

/// Honest payers mostly open lanes, at 1 KiB each: about 80 in a slot of the peak hour.
const FREE_KIB_PER_SLOT: u32 = 256;

/// How a transaction gets into a block.
#[derive(Clone, Copy)]
pub(super) enum Toll {
    Duty,
    /// It takes the slot's free room up to so many KiB.
    FreeRoom(u32),
    /// A node that has moved must be able to say so, and a gateway to start, with no credit.
    PassOfTheWindow,
    Fee(Credits),
}

impl Ledger {
    pub(super) fn toll(&self, transaction: &Signed<Transaction>) -> Result<Toll, Rejection> {
        let (author, action) = (transaction.author, &transaction.statement.action);
        if self.is_duty(author, action) {
            return Ok(Toll::Duty);
        }
        let kib = codec::encode(transaction).len().div_ceil(1024) as u32;
        let (slot, used_kib) = self.head.free_room_used;
        let used_kib = kib + if slot == self.head.tick { used_kib } else { 0 };
        if used_kib <= FREE_KIB_PER_SLOT {
            return Ok(Toll::FreeRoom(used_kib));
        }
        if kib == 1 && self.has_a_pass_for(author, action) {
            return Ok(Toll::PassOfTheWindow);
        }
        let fee = self.profile().prices.kib_fee.times(kib);
        self.balance_after(author, fee).map(|_| Toll::Fee(fee)).map_err(|_| Rejection::Busy)
    }

    /// Whether the author would get something for its fee, by a trial on a copy of the ledger.
    pub(super) fn is_worth(&self, toll: Toll, transaction: &Signed<Transaction>) -> bool {
        let Toll::Fee(_) = toll else { return true };
        let mut trial = self.clone();
        trial.take_toll(transaction.author, toll);
        trial.act(transaction.author, transaction.statement.action.clone()).is_ok()
    }

    fn has_a_pass_for(&self, author: PublicKey, action: &Action) -> bool {
        let is_needed = match *action {
            Action::Offer(_) => self.as_node(author).is_ok(),
            Action::TakeLease { after, .. } => self.is_lease_free(author, after),
            _ => false,
        };
        is_needed && self.tables.passes.get(author) != Some(&self.head.window)
    }

    /// Anything but a vote is a duty once, and only if it will apply. That includes all that a node
    /// must say to get a sector repaired or its collateral back, since nodes have no credit.
    fn is_duty(&self, author: PublicKey, action: &Action) -> bool {
        match action {
            _ if author == self.treasury() => true,
            Action::Vote(_) => self.head.committee.seat_of(&author).is_some(),
            Action::CommitRepair { replica, roots } => self
                .check_repair_commit(author, *replica, roots)
                .is_ok_and(|it| it.progress.is_none()),
            Action::DeclineRepair(replica) | Action::AbandonRepair { replica, .. } => {
                self.own_repair(author, *replica).is_ok()
            }
            Action::CloseSector(id) => {
                self.tables.open.contains(*id) && self.own_sector(author, *id).is_ok()
            }
            Action::Freeze(lane) => self.is_first_freeze(author, *lane),
            Action::ListStored { lane, batches } => self.check_list(author, *lane, batches).is_ok(),
            Action::ListLocked { batches, lock } => {
                self.check_list(author, lock.statement.lane, batches).is_ok()
            }
            Action::ListReceipted { lane, batches, .. } => {
                self.check_owners_list(author, *lane, batches).is_ok()
            }
            Action::OfferPad { pad, seal, .. } => self.check_new_pad(author, *pad, seal).is_ok(),
            Action::WithdrawPad(pad) => self.check_withdrawal(author, *pad).is_ok(),
            Action::CommitSeals(commits) => self.has_new_seal(author, commits),
            Action::OfferSegments { sector, segments } => {
                self.check_offered_segments(author, *sector, *segments).is_ok()
            }
            Action::Redeem(replicas) => self.check_redemption(author, replicas).is_ok(),
            Action::Demand { sector, segment } => {
                self.is_repairers_demand(author, *sector, *segment)
            }
            Action::GiveUp(replicas) => self.gives_up_only_new(author, replicas),
            Action::ReportDamage { replica, segments } => {
                !(*segments - self.damage_of(*replica).unreadable).is_empty()
                    && self.check_damage_report(author, *replica, *segments).is_ok()
            }
            _ => false,
        }
    }

    pub(super) fn take_toll(&mut self, author: PublicKey, toll: Toll) {
        match toll {
            Toll::Duty => {}
            Toll::FreeRoom(used_kib) => self.head.free_room_used = (self.head.tick, used_kib),
            Toll::PassOfTheWindow => self.tables.passes.insert(author, self.head.window),
            Toll::Fee(fee) => {
                self.tables.accounts.insert(author, self.balance(author) - fee);
                self.credit_treasury(fee);
            }
        }
    }
}
