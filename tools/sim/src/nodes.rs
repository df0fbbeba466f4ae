//! Nodes, honest and not. They hold no bytes: what matters is what they answer, and when.

use std::collections::BTreeMap;

use ledger::{Answers, Summons};
use proof::{SealedRoot, Seed};
use protocol::calls::question::RepairsFor;
use protocol::{Action, PublicKey, RepairTerms, ReplicaId, Scope, SecretKey};
use verifier::inspect::{Duty, Examined};

use crate::Millis;
use crate::conduct::Conduct;
use crate::faults::Fault;
use crate::founding::{NODES, key, sign};
use crate::luck::Luck;
use crate::plan::Plan;
use crate::surroundings::Surroundings;

/// A real reseal takes four deadlines. The rules promise to accept none that took over two and to
/// excuse none that took over three, and the quarter is for clocks that drift.
const RESEAL_QUARTER_DEADLINES: u64 = 9;
const SLOW_RESEAL_QUARTER_DEADLINES: u64 = 13;
const TRIES_PER_DEADLINE: u64 = 8;
pub(crate) const SEAL_MS: std::ops::Range<Millis> = 100..1200;

/// What is on the wire in answer to a challenge, and when it arrives.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reply {
    Sound(Millis),
    Resealed(Millis),
    /// All but the last leaf.
    Short(Millis),
    Empty(Millis),
    Replayed(Millis),
}

/// One verifier's call to one node.
pub(crate) struct Visit<'a> {
    pub(crate) plan: &'a Plan,
    pub(crate) now: Millis,
    pub(crate) seat: usize,
    pub(crate) node: usize,
}

impl Visit<'_> {
    fn gets_through(&self, time: Millis) -> bool {
        is_around(self.plan, time, self.node)
            && self.plan.faults.reaches_node(time, self.seat, self.node)
    }

    /// When an honest reply would arrive, with the verifier's retries.
    pub(crate) fn reach(&self, luck: &mut Luck) -> Option<Millis> {
        let deadline = u64::from(self.plan.shape.deadline_ms);
        let slowest = deadline * luck.pick(&[2, 2, 2, 9]) / 10;
        let takes = luck.within(10..slowest);
        let tries = (0..TRIES_PER_DEADLINE).map(|n| self.now + n * deadline / TRIES_PER_DEADLINE);
        let mut answered = tries.filter(|&at| self.gets_through(at)).map(|at| at + takes);
        answered.find(|&at| self.gets_through(at))
    }

    /// `leaked` is when the beacon could first be known, if the challenge asks for any leaf.
    pub(crate) fn challenge(&self, leaked: Option<Millis>, luck: &mut Luck) -> Option<Reply> {
        let deadline = u64::from(self.plan.shape.deadline_ms);
        let at = self.reach(luck)?;
        Some(match (self.plan.conduct[self.node], leaked) {
            (_, None) => Reply::Sound(at),
            (Conduct::Replays, _) => Reply::Replayed(at),
            (Conduct::Reseals, Some(leaked)) => self.reseal(at, leaked, RESEAL_QUARTER_DEADLINES),
            (Conduct::ResealsSlowly, Some(leaked)) => {
                self.reseal(at, leaked, SLOW_RESEAL_QUARTER_DEADLINES)
            }
            (Conduct::LacksALeaf, _) => Reply::Short(at),
            (Conduct::Dawdles, _) => Reply::Sound(at.max(self.now + deadline + 5)),
            _ if self.plan.faults.has(at, Fault::NodeWiped(self.node)) => Reply::Empty(at),
            _ => Reply::Sound(at),
        })
    }

    /// A forger masks honestly in half of its sectors, or it would never have a seal to forge.
    pub(crate) fn forge(&self, reply: Reply, summons: &Summons) -> Reply {
        let mut masked = summons.challenge.targets.iter().filter(|it| it.masked.is_some());
        let is_false = self.plan.conduct[self.node] == Conduct::Forges
            && masked.any(|it| it.replica.sector.0.is_multiple_of(2));
        match reply {
            Reply::Sound(at) if is_false => Reply::Empty(at),
            reply => reply,
        }
    }

    fn reseal(&self, earliest: Millis, leaked: Millis, quarter_deadlines: u64) -> Reply {
        let takes = u64::from(self.plan.shape.deadline_ms) * quarter_deadlines / 4;
        Reply::Resealed(earliest.max(leaked + takes))
    }

    pub(crate) fn examine(&self, duty: &Duty) -> Examined {
        let stuck = Examined::StuckAt(duty.segments.start);
        match (self.plan.conduct[self.node], duty.scope) {
            _ if !self.gets_through(self.now) => stuck,
            _ if self.plan.faults.has(self.now, Fault::NodeWiped(self.node)) => stuck,
            (Conduct::Hoards, Scope::Service | Scope::Recheck) => stuck,
            (Conduct::Forges, Scope::Repair | Scope::Backlog | Scope::Seal) => Examined::Forged,
            _ => Examined::Sound,
        }
    }
}

pub(crate) fn is_around(plan: &Plan, time: Millis, node: usize) -> bool {
    let has_vanished = plan.conduct[node] != Conduct::Honest && time >= plan.calm_from;
    !has_vanished && !plan.faults.has(time, Fault::NodeDown(node))
}

/// The nodes' part in repairs.
pub(crate) struct Repairers {
    keys: Vec<(SecretKey, PublicKey)>,
    /// When each new replica will be sealed, or `None` once it is committed.
    work: BTreeMap<ReplicaId, Option<Millis>>,
}

impl Repairers {
    pub(crate) fn new() -> Self {
        let keys = (0..NODES).map(|node| key("node", node)).map(|key| (key.clone(), key.public()));
        Self { keys: keys.collect(), work: BTreeMap::new() }
    }

    pub(crate) fn step(&mut self, around: &mut Surroundings) {
        let (now, ledger) = (around.now, around.chain.tip().clone());
        for node in (0..NODES).filter(|&node| is_around(around.plan, now, node)) {
            let (secret, public) = &self.keys[node];
            let repairs = ledger.answer(&RepairsFor { node: *public, known: Vec::new() });
            for terms in repairs.into_iter().flatten() {
                let work = self.work.entry(terms.replica);
                let sealed_at = work.or_insert_with(|| Some(now + around.luck.within(SEAL_MS)));
                if sealed_at.take_if(|at| *at <= now).is_some() {
                    around.chain.submit(None, sign(&ledger, secret, commit(&terms)));
                }
            }
        }
    }
}

pub(crate) fn sealed_root(replica: ReplicaId, segment: u32) -> SealedRoot {
    SealedRoot(Seed::of(&codec::encode(&(replica, segment))).0)
}

fn commit(terms: &RepairTerms) -> Action {
    let roots = (0..terms.segments).map(|segment| sealed_root(terms.replica, segment));
    Action::CommitRepair { replica: terms.replica, roots: roots.collect() }
}
