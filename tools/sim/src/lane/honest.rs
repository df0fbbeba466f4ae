//! The honest verifiers, and a record of all that they send.

use std::time::Instant;

use ledger::Ledger;
use protocol::Vote;
use protocol::calls::lanes::{Commit, Open};
use verifier::lanes::{Commits, GenuineLock, Record, Voter};

use super::Attack;
use crate::founding::network;
use crate::voting::JournaledVoter;

pub(super) struct Honest {
    pub(super) lanes: JournaledVoter,
    /// The last block that it knows.
    pub(super) block: usize,
    /// The length of the chain that its first tip vouched for.
    pub(super) tip: Option<u32>,
}

impl Honest {
    pub(super) fn new(seat: usize) -> Self {
        Self { lanes: JournaledVoter::new(seat), block: 0, tip: None }
    }
}

impl Attack {
    /// Has a verifier do something, and then asks it for every receipt share.
    fn call<T>(
        &mut self,
        seat: usize,
        loses_power: bool,
        handle: impl FnOnce(&mut Voter, Instant, &Ledger) -> Option<T>,
    ) -> Option<T> {
        let honest = &mut self.honest[seat];
        let reply = handle(&mut honest.lanes.voter, self.now, &self.blocks[honest.block]);
        let synced_before = honest.lanes.records.len();
        if loses_power {
            honest.lanes.restart()
        } else {
            honest.lanes.sync()
        }
        // One call can lock several batches, whose shares can all be had for the asking.
        for (_, record) in Vec::from_iter(honest.lanes.records.iter().skip(synced_before).cloned())
        {
            if let Record::Locked(_, chain) = record {
                self.note_lock_share(seat, &self.terms.locked(chain));
            }
        }
        for fork in 0..self.forks.len() {
            let saved = self.honest[seat].lanes.voter.saved(&self.forks[fork].batch.place());
            let commitments = self.forks[fork].batch.signed.commits.iter();
            let commitments = commitments.map(|it| it.statement.commitment);
            if saved.is_some_and(|it| it.replicas.iter().map(|it| it.commitment).eq(commitments)) {
                self.note_receipt_share(seat, fork);
            }
        }
        reply.filter(|_| !loses_power)
    }

    pub(super) fn send_commit(&mut self, seat: usize, commit: &Commits, loses_power: bool) {
        let handle =
            |voter: &mut Voter, now, ledger: &_| voter.handle_commits(now, ledger, commit).ok();
        if let Some(locked) = self.call(seat, loses_power, handle) {
            self.note_lock_share(seat, &locked);
        }
    }

    pub(super) fn check(&self, commit: &Commit) -> Commits {
        Commits::check(&self.blocks[0], commit).expect("the adversary has all four keys")
    }

    pub(super) fn send_open(
        &mut self,
        seat: usize,
        lock: &GenuineLock,
        open: &Open,
        loses_power: bool,
    ) {
        self.call(seat, loses_power, |voter, now, ledger| {
            let challenge = voter.first_challenge(&open.lock.statement).ok()?;
            let passed = challenge.check(network(), lock.clone(), open).ok()?;
            voter.handle_passed(now, ledger, &passed).ok()
        });
    }

    pub(super) fn poll(&mut self, seat: usize, loses_power: bool) {
        let new_id = self.luck.within(1 << 32..1 << 60);
        let handle =
            |voter: &mut Voter, now, ledger: &_| Some(voter.poll_votes(now, ledger, || new_id));
        for vote in self.call(seat, loses_power, handle).unwrap_or_default() {
            if let Vote::Tip(id, shown) = &vote {
                let honest = &mut self.honest[seat];
                let known = self.blocks[honest.block].lane(*id).map_or(0, |it| it.chain.batches);
                honest.tip.get_or_insert(shown.as_ref().map_or(known, |it| it.end()));
            }
            self.votes.push((seat, vote));
        }
    }
}
