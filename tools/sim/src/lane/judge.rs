//! What must hold, whatever the adversary does.
//!
//! Each honest verifier is held to its own rules as well, which finds a flaw even when this run's
//! adversary fails to make a contradiction out of it.

use ledger::Answers;
use proof::PageRoots;
use protocol::calls::tails::BatchesOf;
use protocol::{Locked, REPLICAS};
use verifier::lanes::GenuineLock;

use super::adversary::Fork;
use super::{Attack, LANE};
use crate::Promise;
use crate::founding::network;

impl Attack {
    fn are_on_one_chain(&self, one: usize, other: usize) -> bool {
        self.forks[one].chain.contains(&other) || self.forks[other].chain.contains(&one)
    }

    fn forks_where(&self, is_wanted: impl Fn(&Fork) -> bool) -> Vec<usize> {
        (0..self.forks.len()).filter(|&fork| is_wanted(&self.forks[fork])).collect()
    }

    fn require(&mut self, holds: bool, promise: Promise, how: &str) {
        self.outcome.require(holds, promise, || how.into());
    }

    pub(super) fn note_lock_share(&mut self, seat: usize, locked: &Locked) {
        let [fork] = self.forks_where(|it| it.batch.locked == *locked)[..] else {
            // Two forks with one header let the nodes' commitments be mixed, which is a third.
            return;
        };
        let earlier = self.forks_where(|it| it.lock_shares.contains_key(&seat));
        let is_one_chain = earlier.iter().all(|&other| self.are_on_one_chain(fork, other));
        self.require(is_one_chain, Promise::NeverContradicted, "a verifier locked two forks");
        let may_lock = self.honest[seat].tip.is_none();
        self.require(may_lock, Promise::NeverContradicted, "a verifier locked after its tip");

        let (needed, fork) = (self.needed(), &mut self.forks[fork]);
        fork.lock_shares.entry(seat).or_insert(self.now);
        if fork.lock.is_none() && fork.lock_shares.len() >= needed {
            let lock = fork.batch.certificate();
            let genuine = GenuineLock::check(network(), lock.clone()).expect("it was just signed");
            fork.lock = Some((lock, genuine));
        }
    }

    pub(super) fn note_receipt_share(&mut self, seat: usize, index: usize) {
        if !self.forks[index].receipt_shares.insert(seat) {
            return;
        }
        let fork = &self.forks[index];
        let has_passed = |node: usize| {
            let deadline = *fork.lock_shares.get(&seat)? + self.ledger().profile().deadline();
            let lock = &fork.lock.as_ref()?.0.signature;
            let mut asked = self.terms.first_challenge(node, fork.batch.batch(), lock).into_iter();
            let is_right =
                asked.all(|it| PageRoots::page_of(it.leaf) >= u64::from(fork.false_pages[node]));
            Some(is_right && *fork.answered.get(&(seat, node))? <= deadline)
        };
        let is_earned = (0..REPLICAS).all(|node| has_passed(node) == Some(true));
        self.require(is_earned, Promise::NeverHalfAccepted, "a share without three timely proofs");
        let is_complete = self.forks[index].receipt_shares.len() == self.needed();
        let is_closed = self.ledger().is_lane_closed(LANE);
        self.outcome.note(is_complete && is_closed, "a receipt made after the close");
    }

    fn is_kept(&self, fork: usize) -> bool {
        let batch = &self.forks[fork].batch;
        let commitments =
            std::array::from_fn(|seat| batch.signed.commits[seat].statement.commitment);
        let listed = protocol::LaneBatch { batch: batch.batch(), is_last: false, commitments };
        self.ledger().keeps_batch(LANE, &listed)
    }

    pub(super) fn judge(&mut self) {
        let certified = self.forks_where(|it| it.lock.is_some());
        let is_one_chain =
            certified.iter().all(|&a| certified.iter().all(|&b| self.are_on_one_chain(a, b)));
        self.require(is_one_chain, Promise::NeverContradicted, "lock certificates on two forks");

        let listed =
            self.ledger().answer(&BatchesOf { sector: LANE.sector, segment: LANE.segment });
        let listed = listed.flatten().map_or(0, |it| it.batches.len());
        let is_the_list =
            |chain: &[usize]| chain.len() == listed && chain.iter().all(|&it| self.is_kept(it));
        let is_certified =
            listed == 0 || certified.iter().any(|&it| is_the_list(&self.forks[it].chain));
        self.require(is_certified, Promise::NeverContradicted, "the ledger took an unlocked chain");

        let is_closed = self.ledger().is_lane_closed(LANE);
        for fork in (0..self.forks.len()).filter(|&fork| !self.is_kept(fork)).collect::<Vec<_>>() {
            let Fork { receipt_shares, chain, .. } = &self.forks[fork];
            let has_receipt = receipt_shares.len() >= self.needed();
            let mut tips = receipt_shares.iter().filter_map(|&seat| self.honest[seat].tip);
            let is_in_tips = tips.all(|tip| tip as usize >= chain.len());
            self.outcome.note(has_receipt, "a receipt ahead of the ledger");
            self.require(
                !(has_receipt && is_closed),
                Promise::NeverLost,
                "closed without a receipt's batch",
            );
            self.require(is_in_tips, Promise::NeverLost, "a verifier signed beyond its tip");
        }
    }

    pub(super) fn judge_the_end(&mut self) {
        self.judge();
        let is_closed = self.ledger().is_lane_closed(LANE);
        // The ledger ignores a liar that has shown a false certificate, and a lost journal is one fault more.
        let may_hang =
            self.has_lost_a_journal && self.outcome.reached.contains("an invented chain");
        self.require(is_closed || may_hang, Promise::Converges, "the lane did not close");
        let unsigned = self.forks_where(|it| it.receipt_shares.len() < self.needed());
        let is_any_kept = unsigned.iter().any(|&fork| self.is_kept(fork));
        self.outcome.note(is_any_kept, "a batch kept without a receipt");
        let is_certified = |&it: &usize| {
            self.ledger().saved_batch(&self.forks[it].batch.place()).is_some_and(|it| it.is_ok())
        };
        let is_any_certified = unsigned.iter().any(is_certified);
        self.require(
            !is_any_certified,
            Promise::NeverHalfAccepted,
            "the ledger certifies an unchallenged batch",
        );
        let locked = self.forks_where(|it| !it.lock_shares.is_empty());
        let is_split = locked.iter().any(|&a| locked.iter().any(|&b| !self.are_on_one_chain(a, b)));
        self.outcome.note(is_split, "verifiers on two forks");
        self.outcome.note(self.has_lost_a_journal, "a lost journal");
        self.outcome.note(self.terms.committee.verifiers.len() == 7, "seven verifiers");
    }
}
