//! Four verifiers' rounds on virtual time, with a toy ledger, toy signatures and scripted nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use protocol::threshold::{NetworkSignature, SignatureShare};
use protocol::{
    Committee, NodeId, Peer, Profile, PublicKey, RoundId, RoundOpened, Tick, UnixTime, Verifier,
    Vote,
};
use verifier::rounds::{Heard, Hearing, Judgement, OpenRound, Progress, Pulse, Rounds, Task};

pub(crate) const SEATS: usize = 4;
const QUORUM: usize = 3;
const SLOTS_AHEAD: usize = 3;
const GENUINE: NetworkSignature = NetworkSignature([1; 48]);

/// Given the time, the sender and the recipient, changes a pulse and says how many milliseconds it
/// takes, or loses it.
type Links = Box<dyn FnMut(u64, usize, usize, &mut Pulse) -> Option<u64>>;

/// Times are milliseconds since the start. The profile is `rig`: slots of 1000, a deadline of 500.
pub(crate) struct World {
    origin: Instant,
    pub(crate) now: u64,
    pub(crate) members: [Member; SEATS],
    pub(crate) links: Links,
    /// How long each node takes to prove, if it does.
    pub(crate) nodes: Vec<Option<u64>>,
    /// How long they take over an empty challenge, if not as long.
    pub(crate) empty_takes: Option<u64>,
    /// When those that never prove say so, if they do not just stay silent.
    pub(crate) refuses_after: Option<u64>,
    /// When no node can be reached. What an outage holds up arrives after its end.
    pub(crate) outage: Range<u64>,
    /// Whether the ledger believes that the nodes are there.
    pub(crate) believed_present: bool,
    /// How many votes will be lost.
    pub(crate) votes_to_lose: usize,
    pub(crate) halted: bool,
    /// Keeps rounds open for these seats' reports, or else for 2f+1 cutoffs.
    pub(crate) awaited: Vec<usize>,
    pub(crate) open: BTreeMap<RoundId, Ballot>,
    next_round: RoundId,
    tick: Tick,
    runs: [Option<u64>; SEATS],
    /// When each round's beacon was first made, and when the round closed.
    pub(crate) beacons: BTreeMap<RoundId, u64>,
    pub(crate) closed: BTreeMap<RoundId, u64>,
}

#[derive(Default)]
pub(crate) struct Ballot {
    is_slot: bool,
    pub(crate) reports: BTreeSet<usize>,
    cutoffs: BTreeSet<usize>,
}

#[derive(Default)]
pub(crate) struct Member {
    rounds: Option<Rounds>,
    inbox: Vec<(u64, Input)>,
    pub(crate) paused_until: u64,
    /// Whether it pauses only for being overloaded, on a machine that goes on running.
    pub(crate) is_only_busy: bool,
    /// It executes no blocks before this.
    pub(crate) lagging_until: u64,
    /// How many parts in a thousand its clock gains.
    pub(crate) gain: u64,
    pub(crate) judged: BTreeMap<RoundId, (u64, Judgement)>,
    pub(crate) challenged: BTreeSet<RoundId>,
    pub(crate) roll_calls: usize,
}

enum Input {
    Pulse(usize, Pulse),
    Hearings(RoundId, bool, Vec<Hearing>),
    RollCall(Instant, Vec<Option<Instant>>),
}

impl World {
    /// A world in which the rounds that were open at the start are over.
    pub(crate) fn settled() -> Self {
        let mut world = Self {
            origin: Instant::now(),
            now: 0,
            members: Default::default(),
            links: Box::new(|_, _, _, _| Some(20)),
            nodes: vec![Some(50); 8],
            empty_takes: None,
            refuses_after: None,
            outage: 0..0,
            believed_present: true,
            votes_to_lose: 0,
            halted: false,
            awaited: (0..SEATS).collect(),
            open: BTreeMap::new(),
            next_round: RoundId(0),
            tick: Tick(0),
            runs: [None; SEATS],
            beacons: BTreeMap::new(),
            closed: BTreeMap::new(),
        };
        (0..SEATS).for_each(|seat| world.start(seat));
        world.run(3900);
        world.members.iter_mut().for_each(|member| member.judged.clear());
        world.beacons.clear();
        world
    }

    pub(crate) fn start(&mut self, seat: usize) {
        let peer = Peer { key: PublicKey([0; 32]), address: String::new() };
        let verifier = Verifier { peer, consensus_address: String::new() };
        let committee = Committee { epoch: 0, verifiers: vec![verifier; SEATS] };
        let profile = Profile { window_slots: 20, ..Profile::rig() };
        let rounds = Rounds::new(&profile, &committee, seat, self.now, self.clock(seat));
        self.members[seat] = Member { rounds: Some(rounds), ..Member::default() };
    }

    pub(crate) fn kill(&mut self, seat: usize) {
        self.members[seat].rounds = None;
        self.awaited.retain(|&awaited| awaited != seat);
    }

    pub(crate) fn is_level(&self, seat: usize) -> bool {
        let now = self.clock(seat);
        self.members[seat].rounds.as_ref().is_some_and(|it| it.health(now).is_level(now))
    }

    pub(crate) fn may_be_left_behind(&self, seat: usize) -> bool {
        let now = self.clock(seat);
        self.members[seat].rounds.as_ref().is_some_and(|it| it.health(now).may_be_left_behind(now))
    }

    pub(crate) fn is_troubled(&self, seat: usize) -> bool {
        self.members[seat].rounds.as_ref().is_some_and(|it| it.health(self.clock(seat)).troubled)
    }

    pub(crate) fn open_round(&mut self, is_slot: bool) -> RoundId {
        let id = self.next_round;
        self.next_round = id.after(1);
        self.open.insert(id, Ballot { is_slot, ..Ballot::default() });
        id
    }

    /// Runs until the next beacon, and names its round.
    pub(crate) fn run_to_a_beacon(&mut self) -> RoundId {
        let before = self.beacons.len();
        while self.beacons.len() == before {
            self.run(1);
        }
        *self.beacons.iter().max_by_key(|(_, at)| **at).unwrap().0
    }

    pub(crate) fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.now += 1;
            if !self.halted {
                self.make_block();
            }
            (0..SEATS).for_each(|seat| self.step(seat));
        }
    }

    fn make_block(&mut self) {
        let is_decided = |_: &_, ballot: &mut Ballot| {
            ballot.cutoffs.len() >= QUORUM
                || self.awaited.iter().all(|it| ballot.reports.contains(it))
        };
        for (id, ballot) in self.open.extract_if(.., is_decided) {
            self.closed.insert(id, self.now);
            self.tick = self.tick.after(ballot.is_slot.into());
        }
        while self.open.values().filter(|ballot| ballot.is_slot).count() < SLOTS_AHEAD {
            self.open_round(true);
        }
    }

    fn clock(&self, seat: usize) -> Instant {
        self.origin + Duration::from_micros(self.now * (1000 + self.members[seat].gain))
    }

    fn step(&mut self, seat: usize) {
        let (now, member) = (self.clock(seat), &mut self.members[seat]);
        let Some(mut rounds) = member.rounds.take_if(|_| member.paused_until <= self.now) else {
            return;
        };
        if member.lagging_until <= self.now {
            let open = self.open.iter().map(|(&round, ballot)| OpenRound {
                opened: RoundOpened { round, block: [0; 32] },
                is_slot: ballot.is_slot,
                reported: ballot.reports.contains(&seat),
                cut_off: ballot.cutoffs.contains(&seat),
                cutoffs: ballot.cutoffs.len(),
            });
            let progress =
                Progress { height: self.next_round.0, tick: self.tick, run: self.runs[seat] };
            rounds.handle_ledger(now, progress, open);
        }
        for (_, input) in member.inbox.extract_if(.., |(due, _)| *due <= self.now) {
            match input {
                Input::Pulse(from, pulse) => rounds.handle_pulse(now, from, &pulse),
                Input::Hearings(round, is_slot, all) => rounds.handle_hearings(round, is_slot, all),
                Input::RollCall(called_at, replies) => rounds.handle_roll_call(called_at, &replies),
            }
        }
        for task in rounds.poll_tasks(now) {
            self.carry_out(seat, &mut rounds, task);
        }
        self.members[seat].rounds = Some(rounds);
    }

    fn carry_out(&mut self, seat: usize, rounds: &mut Rounds, task: Task) {
        match task {
            Task::Sign(opened) => {
                let share = SignatureShare { index: seat as u32, signature: GENUINE };
                rounds.handle_signed(opened.round, share);
            }
            Task::Send { seat: to, mut pulse } => {
                if let Some(delay) = (self.links)(self.now, seat, to, &mut pulse) {
                    self.members[to].inbox.push((self.now + delay, Input::Pulse(seat, pulse)));
                }
            }
            Task::Combine { opened, shares } => {
                let enough = shares.iter().filter(|it| it.signature == GENUINE).count() >= QUORUM;
                if enough {
                    self.beacons.entry(opened.round).or_insert(self.now);
                }
                rounds.handle_combined(
                    self.clock(seat),
                    UnixTime::default(),
                    opened.round,
                    enough.then_some(GENUINE),
                );
            }
            Task::Challenge { round, listen_for, .. } => self.challenge(seat, round, listen_for),
            Task::RollCall { called_at, listen_for, .. } => {
                let takes =
                    |delay: Option<u64>| self.empty_takes.or(delay).filter(|_| delay.is_some());
                let reply = |&delay| {
                    Some(called_at + Duration::from_millis(self.with_outage(takes(delay)?)))
                };
                let replies = Input::RollCall(called_at, self.nodes.iter().map(reply).collect());
                self.members[seat].inbox.push((self.now + listen_for.as_millis() as u64, replies));
                self.members[seat].roll_calls += 1;
            }
            Task::Note { round, judgement } => {
                self.members[seat].judged.insert(round.opened.round, (self.now, judgement));
            }
            Task::Vote(_) if self.votes_to_lose > 0 => self.votes_to_lose -= 1,
            Task::Vote(Vote::Report { round, .. }) => {
                self.open.entry(round).and_modify(|ballot| _ = ballot.reports.insert(seat));
            }
            Task::Vote(Vote::Cutoff(round)) => {
                self.open.entry(round).and_modify(|ballot| _ = ballot.cutoffs.insert(seat));
            }
            Task::Vote(Vote::Started(run)) => self.runs[seat] = Some(run),
            Task::Vote(vote) => panic!("{vote:?} is not about a round"),
        }
    }

    /// How long a call takes that leaves now. One that meets the outage starts again after it.
    fn with_outage(&self, takes: u64) -> u64 {
        let meets = self.outage.contains(&self.now) || self.outage.contains(&(self.now + takes));
        if meets { self.outage.end - self.now + takes } else { takes }
    }

    fn challenge(&mut self, seat: usize, round: RoundId, listen_for: Duration) {
        let left = self.clock(seat);
        let listening = listen_for.as_millis() as u64;
        let is_slot = self.open.get(&round).is_none_or(|ballot| ballot.is_slot);
        let nodes = &self.nodes[..if is_slot { self.nodes.len() } else { 1 }];
        let delays = nodes.iter().map(|delay| delay.map(|it| self.with_outage(it)));
        let nodes: Vec<_> = delays.map(|it| it.filter(|&delay| delay <= listening)).collect();
        let hear = |(node, delay): (u32, &Option<u64>)| {
            let heard = delay.map(Duration::from_millis).map_or(Heard::Nothing, |took| {
                // The kernel is asked every 10 ms.
                let seen = took.saturating_sub(Duration::from_millis(10));
                let awaited = if self.members[seat].is_only_busy { seen } else { Duration::ZERO };
                Heard::Proof { arrived: left + took, awaited, bad: vec![] }
            });
            Hearing { node: NodeId(node), present: self.believed_present, left, heard }
        };
        let hearings: Vec<_> = (0..).zip(&nodes).map(hear).collect();
        let given_up = self.refuses_after.unwrap_or(listening);
        let takes = nodes.iter().map(|delay| delay.unwrap_or(given_up)).max().unwrap_or(0);
        self.members[seat]
            .inbox
            .push((self.now + takes, Input::Hearings(round, is_slot, hearings)));
        self.members[seat].challenged.insert(round);
    }
}
