//! How blocks change the ledger.
//!
//! Every rule checks all that it needs before it writes anything, so a rejected transaction leaves
//! nothing behind but its outcome.

mod block;
mod checked;
mod copyset;
mod damage;
mod dealing;
mod debt;
mod debut;
mod demand;
mod evidence;
#[cfg(feature = "laboratory")]
mod fast_forward;
mod fresh;
mod inspection;
mod lane;
mod lease;
mod maintenance;
mod membership;
mod money;
mod offer;
mod outage;
mod pad;
mod pad_queue;
mod placement;
mod precheck;
mod redemption;
mod release;
mod rent;
mod repair;
mod replacement;
mod reserve;
mod retired;
mod roster;
mod round;
mod sealing;
mod sector;
mod slot;
mod stalemate;
mod stranded;
mod tail;
mod toll;
mod window;

use protocol::{Action, Effect, PublicKey, Rejection, Signed, Transaction, Vote};

use crate::Ledger;
pub use block::Applied;
pub(crate) use fresh::Draw;
pub(crate) use precheck::Genuine;
pub use precheck::{Certificate, Precheck};
pub(crate) use retired::Holder;
use toll::Toll;

/// Turns a condition into a check.
fn require(condition: bool, otherwise: Rejection) -> Result<(), Rejection> {
    if condition { Ok(()) } else { Err(otherwise) }
}

impl Ledger {
    /// Checks that a transaction is fit for a block: its author's, in date, new, and paid for.
    pub fn screen(&self, transaction: &Signed<Transaction>) -> Result<(), Rejection> {
        require(self.knows_action(&transaction.statement.action), Rejection::Malformed)?;
        self.check_costly(self.check_cheaply(transaction)?, transaction)
    }

    fn check_cheaply(&self, transaction: &Signed<Transaction>) -> Result<Toll, Rejection> {
        let (now, expires) = (self.head.tick, transaction.statement.expires);
        require(self.knows(transaction.author), Rejection::UnknownAuthor)?;
        let in_date = (now..=now.after(Transaction::MAX_LIFE_TICKS)).contains(&expires);
        require(in_date, Rejection::Expired)?;
        let toll = self.toll(transaction)?;
        require(!self.tables.outcomes.contains((expires, transaction.id())), Rejection::Replayed)?;
        Ok(toll)
    }

    fn check_costly(&self, toll: Toll, transaction: &Signed<Transaction>) -> Result<(), Rejection> {
        require(self.is_genuine(transaction), Rejection::Forged)?;
        require(self.is_worth(toll, transaction), Rejection::Busy)
    }

    /// Strangers leave no outcomes behind, or anyone could fill the ledger with them for free.
    fn knows(&self, key: PublicKey) -> bool {
        key == self.treasury()
            || self.head.next_treasury == Some(key)
            || self.head.committee.seat_of(&key).is_some()
            || self.tables.accounts.contains(key)
            || self.tables.operators.contains(key)
            || self.tables.node_ids.contains(key)
            || self.tables.leases.contains(key)
    }

    pub(crate) fn execute(&mut self, transaction: Signed<Transaction>) {
        let record = (transaction.statement.expires, transaction.id());
        let Signed { author, statement: Transaction { action, .. }, .. } = transaction;
        match (action, self.head.committee.seat_of(&author)) {
            (Action::Vote(vote), Some(seat)) => self.vote(seat, vote),
            (action, _) => {
                let outcome = self.act(author, action);
                self.tables.outcomes.insert(record, outcome);
            }
        }
    }

    fn act(&mut self, author: PublicKey, action: Action) -> Result<Effect, Rejection> {
        match action {
            Action::Issue { to, amount } => self.issue(author, to, amount),
            Action::AdmitOperator { operator, name, region, nodes } => {
                self.admit(author, operator, &name, &region, nodes)
            }
            Action::NameTreasury(successor) => self.name_treasury(author, successor),
            Action::AcceptTreasury => self.accept_treasury(author),
            Action::ReplaceVerifier { old, new } => self.replace_verifier(author, old, new),
            Action::ChangeSeal(seal) => self.change_seal(author, seal),
            Action::Transfer { to, amount } => self.transfer(author, to, amount),
            Action::OpenSector { term_windows } => {
                return self.open_sector(author, term_windows, &[], None).map(Effect::Opening);
            }
            Action::OpenSectorAvoiding { term_windows, nodes, region_of } => {
                return self
                    .open_sector(author, term_windows, &nodes, region_of)
                    .map(Effect::Opening);
            }
            Action::AwaitPads(sector) => self.await_pads(author, sector),
            Action::CloseSector(sector) => self.close_own_sector(author, sector),
            Action::Renew { sector, ends } => {
                return self.renew(author, sector, ends).map(Effect::Paid);
            }
            Action::RegisterNode { consent, region, offer, stake } => {
                self.register_node(author, &consent, &region, offer, stake)
            }
            Action::Stake { node, amount } => self.stake(author, node, amount),
            Action::Withdraw { node } => self.withdraw(author, node),
            Action::Leave { node } => self.give_notice(author, node),
            Action::Offer(offer) => self.change_offer(author, offer),
            Action::CommitRepair { replica, roots } => self.commit_repair(author, replica, &roots),
            Action::DeclineRepair(replica) => self.decline_repair(author, replica),
            Action::AbandonRepair { replica, held } => self.abandon_repair(author, replica, held),
            Action::OfferSegments { sector, segments } => {
                self.offer_segments(author, sector, segments)
            }
            Action::GiveUp(replicas) => self.give_up(author, &replicas),
            Action::OfferPad { pad, seal, root } => self.offer_pad(author, pad, seal, root),
            Action::WithdrawPad(pad) => self.withdraw_pad(author, pad),
            Action::RetiredAppend | Action::RetiredCompletion => Err(Rejection::Malformed),
            Action::CommitSeals(commits) => self.commit_seals(author, &commits),
            Action::AnnounceMaintenance { node, windows } => {
                self.announce_maintenance(author, node, windows)
            }
            Action::Redeem(replicas) => self.redeem(author, &replicas),
            Action::AnnounceRelease(release) => self.announce_release(author, release),
            Action::Evict { node } => self.evict(author, node),
            Action::OpenLane { lane, lease } => self.open_lane(author, lane, lease),
            Action::Freeze(lane) => self.freeze_own_lane(author, lane),
            Action::ListStored { lane, batches } => self.list_stored(author, lane, &batches, None),
            Action::ListLocked { batches, lock } => {
                self.list_stored(author, lock.statement.lane, &batches, Some(&lock))
            }
            Action::ListReceipted { lane, batches, receipt } => {
                self.list_receipted(author, lane, &batches, &receipt)
            }
            Action::CloseStranded(sector) => self.close_stranded(author, sector),
            Action::Vote(_) => Err(Rejection::Unauthorised),
            Action::TakeLease { lease, after } => self.take_lease(author, lease, after),
            Action::KeepLease(lease) => self.keep_lease(author, lease),
            Action::StopHeeding { lease, unheeded } => self.stop_heeding(author, lease, unheeded),
            Action::AwaitLease => self.await_lease(author),
            Action::RenounceLeeway { lease, since } => self.renounce_leeway(author, lease, since),
            Action::CancelReplacement => self.cancel_replacement(author),
            Action::Demand { sector, segment } => self.demand(author, sector, segment),
            Action::ReportDamage { replica, segments } => {
                self.report_damage(author, replica, segments)
            }
        }?;
        Ok(Effect::Done)
    }

    /// A vote on what is decided, or has had this vote, is not worth checking a signature for.
    /// Verifiers repeat their votes when the ledger lags, which must not make it lag the more.
    fn is_moot(&self, transaction: &Signed<Transaction>) -> bool {
        let seat = self.head.committee.seat_of(&transaction.author);
        let (Action::Vote(vote), Some(seat)) = (&transaction.statement.action, seat) else {
            return false;
        };
        match *vote {
            Vote::Report { round, .. } => self.round(round).is_none_or(|it| it.has_report(seat)),
            Vote::Cutoff(round) => self.round(round).is_none_or(|it| it.has_cutoff(seat)),
            Vote::Inspected { scope, replica, .. } => {
                self.inspection(scope, replica).is_none_or(|it| it.has_vote(seat))
            }
            Vote::Started(_) => false,
            Vote::Advance(lane, ref shown) => !self.wants_advance(seat, lane, shown),
            Vote::Tip(lane, _) => !self.wants_tip(seat, lane),
            Vote::Journal { id, replaces } => !self.wants_journal(seat, id, replaces),
            Vote::FalseCopy(lane, node) => !self.wants_accusation(seat, lane, node.into()),
        }
    }

    /// A vote that is late, repeated or senseless is simply not counted.
    fn vote(&mut self, seat: usize, vote: Vote) {
        match vote {
            Vote::Report { round, beacon, clock, misses } => {
                self.report(seat, round, beacon, clock, misses)
            }
            Vote::Cutoff(round) => self.cutoff(seat, round),
            Vote::Inspected { scope, replica, serial, finding } => {
                self.inspected(seat, (scope, replica), serial, finding);
            }
            Vote::Started(run) => drop(self.head.runs.insert(seat, run)),
            Vote::Advance(lane, shown) => self.advance_lane(seat, lane, &shown),
            Vote::Tip(lane, shown) => self.count_tip(seat, lane, shown.as_ref()),
            Vote::Journal { id, replaces } => self.begin_journal(seat, id, replaces),
            Vote::FalseCopy(lane, node) => self.accuse(seat, lane, node.into()),
        }
    }

    fn forget_old_outcomes(&mut self) {
        let now = self.head.tick;
        let old = |(expires, _): (protocol::Tick, _)| crate::answers::is_forgotten(expires, now);
        while self.tables.outcomes.pop_first_if(old).is_some() {}
    }
}
