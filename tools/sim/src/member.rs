//! One verifier's process: the real rules, given a virtual clock, disk and sockets.

use std::time::{Duration, Instant};

use ledger::Ledger;
use proof::Seed;
use protocol::calls::lanes::{LaneError, Open};
use protocol::calls::tails::CertifyBatch;
use protocol::{Action, LaneId, NodeId, RoundId, SecretKey, UnixTime, Vote};
use verifier::inspect::{self, Duty, Schedule};
use verifier::lanes::{Commits, GenuineLock};
use verifier::rounds::{OpenRound, Progress, Pulse, Rounds, Task};

use crate::Millis;
use crate::faults::{Disk, Fault};
use crate::founding::{key, network, share_of, sign};
use crate::liars::Sending;
use crate::listener::Listener;
use crate::luck::Luck;
use crate::nodes::Visit;
use crate::scene::{Input, Scene};
use crate::voting::JournaledVoter;

const BLOCKS_PER_STEP: usize = 8;
const EXAMINATION_MS: std::ops::Range<Millis> = 20..300;

pub(crate) struct Member {
    seat: usize,
    key: SecretKey,
    /// Its place among the chain's blocks.
    executed: usize,
    /// `None` while it is dead or catching up.
    rules: Option<(Rounds, Schedule)>,
    /// By seat: the rounds in the last pulse from there, which a liar makes use of.
    their_rounds: Vec<Vec<RoundId>>,
    /// Its journal is beside its keys, so no fault of its disk touches it.
    lanes: JournaledVoter,
    /// The calls that wait for a receipt share.
    awaited: Vec<CertifyBatch>,
}

impl Member {
    pub(crate) fn new(seat: usize, seats: usize) -> Self {
        let (key, their_rounds) = (key("verifier", seat), vec![Vec::new(); seats]);
        Self {
            seat,
            key,
            executed: 0,
            rules: None,
            their_rounds,
            lanes: JournaledVoter::new(seat),
            awaited: Vec::new(),
        }
    }

    pub(crate) fn is_level(&self, scene: &Scene) -> bool {
        let now = scene.clock(self.seat, scene.now);
        self.rules.as_ref().is_some_and(|(rounds, _)| rounds.health(now).is_level(now))
    }

    fn ledger<'a>(&self, scene: &'a Scene) -> &'a Ledger {
        &scene.chain.blocks[self.executed].ledger
    }

    pub(crate) fn step(&mut self, scene: &mut Scene) {
        if let Some(disk) = scene.plan.faults.killed(scene.now, self.seat) {
            return self.die(disk, scene);
        }
        if scene.plan.faults.has(scene.now, Fault::Paused(self.seat)) {
            return;
        }
        let (now, has_news) = (scene.clock(self.seat, scene.now), self.execute(scene));
        let is_new = self.rules.is_none();
        let Some((mut rounds, mut schedule)) = self.rules.take().or_else(|| self.start(scene))
        else {
            return scene.mail[self.seat].clear();
        };
        if has_news || is_new {
            let ledger = self.ledger(scene);
            let open = ledger.rounds().map(|round| OpenRound::of(round, self.seat));
            rounds.handle_ledger(now, Progress::of(ledger, self.seat), open);
        }
        let mail = scene.mail[self.seat].extract_if(.., |(due, _)| *due <= scene.now);
        for (_, input) in mail.collect::<Vec<_>>() {
            match input {
                Input::Pulse(from, pulse) => {
                    self.their_rounds[from] = pulse.releases.iter().map(|it| it.round).collect();
                    rounds.handle_pulse(now, from, &pulse);
                }
                Input::Hearings { round, is_slot, hearings } => {
                    rounds.handle_hearings(round, is_slot, hearings);
                }
                Input::RollCall(called_at, replies) => rounds.handle_roll_call(called_at, &replies),
                Input::Examined(serial, examined) => {
                    schedule.handle_examined(now, serial, examined);
                }
                Input::Commit(lane, commits) => self.lock(lane, &commits, scene),
                Input::Open(open) => _ = self.check_openings(*open, scene),
                Input::Certify(asked) => self.awaited.push(asked),
            }
        }
        while let Some(tasks) = Some(rounds.poll_tasks(now)).filter(|tasks| !tasks.is_empty()) {
            tasks.into_iter().for_each(|task| self.carry_out(task, &mut rounds, scene));
        }
        for task in schedule.poll_tasks(now, self.ledger(scene), &rounds.health(now)) {
            match task {
                inspect::Task::Examine(duty) => self.examine(&duty, scene),
                inspect::Task::Vote(vote) => self.vote(vote, scene),
            }
        }
        self.vote_in_lanes(scene);
        self.rules = Some((rounds, schedule));
    }

    fn gives_shares(&self, scene: &Scene) -> bool {
        scene.plan.lies[self.seat].iter().all(|lie| lie.gives_shares())
    }

    fn lock(&mut self, lane: LaneId, commits: &Commits, scene: &mut Scene) {
        let (now, ledger) = (scene.clock(self.seat, scene.now), self.ledger(scene));
        match self.lanes.voter.handle_commits(now, ledger, commits) {
            Ok(locked) if self.gives_shares(scene) => {
                scene
                    .replies
                    .lock_shares
                    .entry(locked.chain.headers)
                    .or_default()
                    .insert(self.seat);
            }
            Err(LaneError::Behind { next }) => {
                _ = scene.replies.behind.insert((lane, self.seat), next)
            }
            Ok(_) | Err(_) => {}
        }
    }

    fn check_openings(
        &mut self,
        (lock, open): (GenuineLock, Open),
        scene: &Scene,
    ) -> Result<bool, LaneError> {
        let (now, ledger) = (scene.clock(self.seat, scene.now), self.ledger(scene));
        let challenge = self.lanes.voter.first_challenge(&open.lock.statement)?;
        self.lanes.voter.handle_passed(now, ledger, &challenge.check(network(), lock, &open)?)
    }

    fn vote_in_lanes(&mut self, scene: &mut Scene) {
        let (now, ledger) = (scene.clock(self.seat, scene.now), self.ledger(scene));
        for vote in self.lanes.voter.poll_votes(now, ledger, || scene.now) {
            self.vote(vote, scene);
        }
        self.lanes.sync();
        let (gives_shares, voter) = (self.gives_shares(scene), &self.lanes.voter);
        let is_answered = |asked: &mut _| gives_shares && voter.saved(asked).is_some();
        for CertifyBatch { sector, placed } in self.awaited.extract_if(.., is_answered) {
            scene.replies.receipt_shares.entry((sector, placed)).or_default().insert(self.seat);
        }
    }

    fn die(&mut self, disk: Disk, scene: &mut Scene) {
        scene.mail[self.seat].clear();
        if self.rules.take().is_some() {
            self.lanes.restart();
            self.awaited.clear();
            let known = &mut scene.chain.known[self.seat];
            *known = match disk {
                Disk::Intact => *known,
                Disk::RolledBack => scene.luck.below(*known + 1),
                Disk::Empty => 0,
            };
            self.executed = scene.luck.below(self.executed.min(*known) + 1);
            scene.observer.restored(&scene.chain.blocks[self.executed..]);
        }
    }

    fn execute(&mut self, scene: &Scene) -> bool {
        let before = self.executed;
        if !scene.plan.faults.has(scene.now, Fault::SlowDisk(self.seat)) {
            self.executed = scene.chain.known[self.seat].min(before + BLOCKS_PER_STEP);
        }
        self.executed != before
    }

    /// It takes its seat once it has executed all that it has heard of.
    fn start(&self, scene: &Scene) -> Option<(Rounds, Schedule)> {
        let (ledger, now) = (self.ledger(scene), scene.clock(self.seat, scene.now));
        let (profile, committee) = (ledger.profile(), ledger.committee());
        let run = scene.plan.seed.wrapping_mul(1 << 20) + scene.now;
        (self.executed == scene.chain.known[self.seat]).then(|| {
            let rounds = Rounds::new(profile, committee, self.seat, run, now);
            (rounds, Schedule::new(profile, committee, self.seat, now))
        })
    }

    fn carry_out(&mut self, task: Task, rounds: &mut Rounds, scene: &mut Scene) {
        match task {
            Task::Sign(opened) => rounds.handle_signed(opened.round, share_of(self.seat)),
            Task::Send { seat, pulse } => self.send(seat, pulse, scene),
            Task::Combine { opened, shares } => {
                let genuine = shares.iter().filter(|it| **it == share_of(it.index as usize));
                let is_enough = genuine.count() >= self.ledger(scene).committee().quorum();
                let beacon = is_enough.then(|| scene.beacon(&opened));
                rounds.handle_combined(
                    scene.clock(self.seat, scene.now),
                    UnixTime::default(),
                    opened.round,
                    beacon,
                );
            }
            Task::Challenge { round, beacon, listen_for } => {
                let (seat, ledger) = (self.seat, self.ledger(scene).clone());
                let listener = Listener { seat, ledger, round, listen_for, silent: Vec::new() };
                self.challenge(listener, &beacon.seed(), scene);
            }
            Task::RollCall { called_at, listen_for, .. } => {
                self.call_roll(called_at, listen_for, scene)
            }
            Task::Note { round, judgement } => scene.observer.judged(self.seat, round, &judgement),
            Task::Vote(vote) => self.vote(vote, scene),
        }
    }

    fn send(&self, to: usize, mut pulse: Pulse, scene: &mut Scene) {
        let from = self.seat;
        for lie in &scene.plan.lies[from] {
            let open: Vec<_> = self.ledger(scene).rounds().map(|it| it.opened.round).collect();
            let their_rounds = &self.their_rounds[to];
            lie.pulse(&mut pulse, &Sending { from, to, their_rounds, open_rounds: &open });
        }
        for release in &pulse.releases {
            scene.observer.released(from, release.round, &scene.chain.blocks[self.executed].ledger);
        }
        if let Some(lag) = scene.plan.faults.lag(scene.now, [from, to], &mut scene.luck) {
            let due = scene.now + lag + scene.luck.within(1..40);
            scene.mail[to].push((due, Input::Pulse(from, pulse)));
        }
    }

    fn vote(&self, vote: Vote, scene: &mut Scene) {
        let votes = scene.plan.lies[self.seat].iter().fold(vec![vote], |votes, lie| {
            votes.into_iter().flat_map(|vote| lie.votes(vote, &scene.plan.conduct)).collect()
        });
        for mut vote in votes {
            if scene.plan.is_liar(self.seat) {
                keep_to_those_asked(&mut vote, self.ledger(scene));
            }
            let transaction = sign(self.ledger(scene), &self.key, Action::Vote(vote));
            scene.chain.submit(Some(self.seat), transaction);
        }
    }

    fn challenge(&self, mut listener: Listener, seed: &Seed, scene: &mut Scene) {
        let (round, ledger) = (listener.round, &listener.ledger);
        let open = ledger.round(round).expect("only open rounds are challenged");
        let summonses: Vec<_> = ledger.summonses(open, seed).collect();
        if let Some(gang) = &scene.plan.gang
            && open.is_slot()
            && scene.observer.leaked(round) < scene.plan.calm_from
            && gang.is_hit(&summonses)
        {
            listener.silent.clone_from(&gang.members);
            scene.observer.hid(round, ledger, gang.leader);
        }
        let calls: Vec<_> = summonses.iter().map(|it| listener.read(it, scene)).collect();
        let ends = calls.iter().map(|call| call.ended).fold(scene.now, Millis::max);
        let hearings = calls.into_iter().map(|call| call.hearing).collect();
        let input = Input::Hearings { round, is_slot: open.is_slot(), hearings };
        scene.mail[self.seat].push((ends, input));
    }

    /// Every node that can is glad to reply, since an empty challenge asks for no leaf.
    fn call_roll(&self, called_at: Instant, listen_for: Duration, scene: &mut Scene) {
        let (now, seat) = (scene.now, self.seat);
        let luck =
            &mut Luck::new(scene.plan.seed ^ (now << 32) ^ ((seat as u64) << 56), "roll call");
        let reply = |node: NodeId| {
            let visit = Visit { plan: &scene.plan, now, seat, node: node.0 as usize };
            Some(scene.clock(seat, scene.plan.faults.awake(visit.reach(luck)?, seat)))
        };
        let replies = self.ledger(scene).present_nodes().map(reply).collect();
        let ends = now + listen_for.as_millis() as Millis;
        scene.mail[seat].push((ends, Input::RollCall(called_at, replies)));
    }

    fn examine(&self, duty: &Duty, scene: &mut Scene) {
        let node = duty.node.0 as usize;
        let visit = Visit { plan: &scene.plan, now: scene.now, seat: self.seat, node };
        let examined = visit.examine(duty);
        let ledger = &scene.chain.blocks[self.executed].ledger;
        scene.observer.examined(self.seat, ledger, duty, examined);
        let due = scene.now + scene.luck.within(EXAMINATION_MS);
        scene.mail[self.seat].push((due, Input::Examined(duty.serial, examined)));
    }
}

/// The ledger drops a report that names a node which its round did not ask. In every other round a
/// liar takes care to avoid that, so that its lies count in first challenges too.
fn keep_to_those_asked(vote: &mut Vote, ledger: &Ledger) {
    if let Vote::Report { round, beacon, misses: Some(misses), .. } = vote
        && let Some(open) =
            ledger.round(*round).filter(|it| !it.is_slot() && round.0.is_multiple_of(2))
    {
        let asked: Vec<_> = ledger.summonses(open, &beacon.seed()).map(|it| it.node).collect();
        misses.retain(|(node, _)| asked.contains(node));
    }
}
