//! One verifier's calls to the nodes of one round, and what it hears of their replies.

use std::time::{Duration, Instant};

use ledger::{Ledger, Summons};
use protocol::RoundId;
use verifier::rounds::{Heard, Hearing};

use crate::Millis;
use crate::nodes::{Reply, Visit};
use crate::plan::Plan;
use crate::scene::Scene;

pub(crate) struct Listener {
    pub(crate) seat: usize,
    /// As it was when the beacon was made.
    pub(crate) ledger: Ledger,
    pub(crate) round: RoundId,
    pub(crate) listen_for: Duration,
    /// The nodes that have agreed to ignore this round.
    pub(crate) silent: Vec<usize>,
}

/// A call's outcome, and when the verifier has it.
pub(crate) struct Call {
    pub(crate) hearing: Hearing,
    pub(crate) ended: Millis,
}

impl Listener {
    pub(crate) fn read(&self, summons: &Summons, scene: &mut Scene) -> Call {
        let leaked = scene.observer.leaked(self.round);
        let leaked = (!summons.challenge.targets.is_empty()).then_some(leaked);
        let reply = self.visit(summons, &scene.plan, scene.now).challenge(leaked, &mut scene.luck);
        let reply = reply.filter(|_| !self.silent.contains(&(summons.node.0 as usize)));
        let reply =
            reply.map(|reply| self.visit(summons, &scene.plan, scene.now).forge(reply, summons));
        scene.observer.challenged(self.seat, &self.ledger, summons, reply, self.listen_for);
        self.hear(summons, reply, scene)
    }

    fn visit<'a>(&self, summons: &Summons, plan: &'a Plan, now: Millis) -> Visit<'a> {
        Visit { plan, now, seat: self.seat, node: summons.node.0 as usize }
    }

    /// A reply is stamped only when the verifier is awake, and may then beat an overdue timeout.
    fn hear(&self, summons: &Summons, reply: Option<Reply>, scene: &mut Scene) -> Call {
        let (left, wins_the_race) = (scene.clock(self.seat, scene.now), scene.luck.percent(50));
        let stamped = |at: Millis| -> Option<(Instant, Millis)> {
            let awake = scene.plan.faults.awake(at, self.seat);
            let (arrived, was_paused) = (scene.clock(self.seat, awake), awake > at);
            let is_heard = arrived <= left + self.listen_for || was_paused && wins_the_race;
            is_heard.then_some((arrived, awake))
        };
        let proof = |at, bad: std::ops::Range<u32>| {
            // A pause here stops the whole machine, so its kernel vouches for nothing.
            let (awaited, bad) = (std::time::Duration::ZERO, bad.collect());
            stamped(at).map(|(arrived, at)| (Heard::Proof { arrived, awaited, bad }, at))
        };
        let asked = summons.challenge.targets.len() as u32;
        let heard = reply.and_then(|reply| match reply {
            Reply::Sound(at) | Reply::Resealed(at) => proof(at, 0..0),
            Reply::Short(at) => proof(at, asked - 1..asked),
            Reply::Empty(at) => proof(at, 0..asked),
            Reply::Replayed(at) => stamped(at).map(|(_, at)| (Heard::Nonsense, at)),
        });
        let timeout = scene.now + self.listen_for.as_millis() as Millis;
        let (heard, ended) = heard.unwrap_or((Heard::Nothing, timeout));
        let hearing = Hearing { node: summons.node, present: summons.present, left, heard };
        Call { hearing, ended }
    }
}
