//! Stands outside, knows what really happened, and has one checker for each promise.
//!
//! Liars can always supply f votes, so the checkers hold each honest verifier to the promises, and
//! not only the ledger. That finds a flaw even when the liars of that run fail to use it.

mod beacons;
mod collateral;
mod convergence;
mod lateness;
mod tails;
mod verdicts;

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use ledger::{Ledger, Summons};
use protocol::{NodeId, RoundId};
use verifier::inspect::{Duty, Examined};
use verifier::rounds::{Judgement, OpenRound};

use crate::Millis;
use crate::chain::Block;
use crate::gateway::Gateway;
use crate::nodes::Reply;
use crate::plan::Plan;
use beacons::Beacons;
use collateral::Collateral;
pub(crate) use convergence::Progress;
use tails::Tails;
use verdicts::Verdicts;

/// How many blocks a restarted verifier executes for itself before it shares results again.
const REPLAYED_BLOCKS: usize = 6;

/// What must hold in every run.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Promise {
    /// What is saved is on three nodes, and an honest verifier challenged and decoded each copy.
    NeverHalfAccepted,
    /// What is saved stays so, and no node is told to delete it.
    NeverLost,
    /// No refusal or verdict changes, and a verifier that restarts comes to the same state.
    NeverContradicted,
    /// A verdict is a pass, or names a faulty replica.
    ProvedOrFaulty,
    /// A replica whose seal is overdue does not pass.
    SealedOrFaulty,
    /// A node whose proofs reached every honest verifier that could listen is not faulted.
    HonestNeverFaulted,
    /// No honest verifier says yes to a proof that took a reseal, and no such node passes a window.
    NoPassForAReseal,
    /// A node passes a window only on a full set of slots, in each of which a miss would have failed.
    NoSecondChance,
    /// A replaced replica costs all its collateral until an honest verifier has found the old copy
    /// sound, and the repair fee after that.
    NoRefundWithoutProof,
    /// No beacon of a slot can be known much less than a slot after the last.
    NoBursts,
    /// After the faults, windows close cleanly, uploads are saved and lost replicas are rebuilt.
    Converges,
    /// The rules do not panic, and the ledger's books balance.
    NoPanic,
}

/// The first promise that a run broke.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Broken {
    /// Which.
    pub promise: Promise,
    /// When, in virtual time.
    pub at_ms: u64,
    /// What was seen.
    pub how: String,
}

/// How a run went.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Outcome {
    /// `None` if every promise held.
    pub broken: Option<Broken>,
    /// The states of interest that it got to.
    pub reached: BTreeSet<&'static str>,
    /// Its length in virtual time.
    pub lasted_ms: u64,
    /// The digest of its last block, and so of all its transactions in their order.
    pub history: [u8; 32],
}

impl Outcome {
    pub(crate) fn panicked() -> Self {
        let mut outcome = Self::default();
        outcome.require(false, Promise::NoPanic, || "see the panic's message".into());
        outcome
    }

    pub(crate) fn require(&mut self, holds: bool, promise: Promise, how: impl FnOnce() -> String) {
        if !holds && self.broken.is_none() {
            self.broken = Some(Broken { promise, at_ms: self.lasted_ms, how: how() });
        }
    }

    pub(crate) fn note(&mut self, happened: bool, state: &'static str) {
        self.reached.extend(happened.then_some(state));
    }
}

pub(crate) struct Observer {
    plan: Rc<Plan>,
    outcome: Outcome,
    beacons: Beacons,
    collateral: Collateral,
    tails: Tails,
    verdicts: Verdicts,
}

impl Observer {
    pub(crate) fn new(plan: Rc<Plan>, ledger: &Ledger) -> Self {
        let mut outcome = Outcome::default();
        outcome.note(plan.shape.verifiers == 7, "seven verifiers");
        outcome.note(plan.honest().count() < plan.shape.verifiers, "a liar");
        Self {
            plan,
            outcome,
            beacons: Beacons::default(),
            collateral: Collateral::new(ledger),
            tails: Tails::new(ledger),
            verdicts: Verdicts::new(ledger),
        }
    }

    pub(crate) fn set_time(&mut self, now: Millis) {
        self.outcome.lasted_ms = now;
    }

    pub(crate) fn outcome(self, history: [u8; 32]) -> Outcome {
        Outcome { history, ..self.outcome }
    }

    /// When the cheaters could first know a beacon that some verifier has made.
    pub(crate) fn leaked(&self, round: RoundId) -> Millis {
        self.beacons.leaked(round).expect("no beacon is made without enough honest shares")
    }

    pub(crate) fn released(&mut self, seat: usize, round: RoundId, ledger: &Ledger) {
        if !self.plan.is_liar(seat) {
            self.beacons.released(&self.plan, seat, round, ledger, &mut self.outcome);
        }
    }

    pub(crate) fn challenged(
        &mut self,
        seat: usize,
        ledger: &Ledger,
        summons: &Summons,
        reply: Option<Reply>,
        listening: Duration,
    ) {
        if !self.plan.is_liar(seat) {
            let now = self.outcome.lasted_ms;
            self.tails.challenged(now, ledger, summons, reply);
            let listening = now..now + listening.as_millis() as Millis;
            self.verdicts.challenged(&self.plan, listening, seat, ledger, summons, reply);
        }
    }

    /// A gang stays silent in a slot, because it asks this node for what it lacks.
    pub(crate) fn hid(&mut self, round: RoundId, ledger: &Ledger, node: usize) {
        self.verdicts.hid(round, ledger.time().window, NodeId(node as u32));
        self.outcome.note(true, "a fake outage");
    }

    pub(crate) fn judged(&mut self, seat: usize, round: OpenRound, judgement: &Judgement) {
        if !self.plan.is_liar(seat) {
            self.verdicts.judged(&self.plan, seat, round, judgement, &mut self.outcome);
        }
    }

    pub(crate) fn examined(&mut self, seat: usize, ledger: &Ledger, duty: &Duty, found: Examined) {
        if !self.plan.is_liar(seat) {
            self.outcome.note(found == Examined::Forged, "a forged seal");
            self.collateral.examined(duty, found);
            self.tails.examined(ledger, duty, found);
            self.verdicts.examined(&self.plan, self.outcome.lasted_ms, seat, duty, found);
        }
    }

    pub(crate) fn finalized(&mut self, ledger: &Ledger, gateway: &Gateway) {
        self.collateral.check(&self.plan, ledger, &mut self.outcome);
        self.tails.check(ledger, gateway, &mut self.outcome);
        self.verdicts.check(&self.plan, ledger, &mut self.outcome);
    }

    /// A verifier starts again from the pages of the first of these, and executes the next few.
    pub(crate) fn restored(&mut self, blocks: &[Block]) {
        let pages = |ledger: &Ledger| -> Vec<_> {
            ledger.changed_pages(None).filter_map(|(id, page)| Some((id, page?))).collect()
        };
        let checkpoint = &blocks[0].ledger;
        let mut ledger = Ledger::restore(checkpoint.genesis().clone(), pages(checkpoint))
            .expect("a ledger's own pages restore");
        for block in blocks.iter().skip(1).take(REPLAYED_BLOCKS) {
            ledger.apply(block.ledger.height(), block.digest, &block.transactions);
            let how = || format!("a restored ledger differs at height {}", ledger.height());
            let is_same = pages(&ledger) == pages(&block.ledger);
            self.outcome.require(is_same, Promise::NeverContradicted, how);
        }
        self.outcome.note(true, "a restart");
    }

    pub(crate) fn is_over(&mut self, ledger: &Ledger, progress: Progress) -> bool {
        let is_calm = self.outcome.lasted_ms >= self.plan.calm_from;
        self.outcome.broken.is_some()
            || is_calm && convergence::check(&self.plan, ledger, progress, &mut self.outcome)
    }
}
