//! The rules by which one verifier paces, makes and judges rounds, with no I/O, clock or signing.
//!
//! Tell [`Rounds`] what happens through its `handle_*` methods. After each, and whenever
//! [`Rounds::poll_timeout`] has passed, carry out what [`Rounds::poll_tasks`] returns.
//!
//! A round's life: the ledger opens it; we sign a share and release it when it is due; 2f+1 shares
//! make the beacon; we challenge the nodes; we report; and if it is still open later, we cut it off.

mod judge;
mod link;
mod pace;
mod peers;
mod pulse;
mod reach;
mod roll_call;
mod round;
mod start;
mod view;
mod watchdog;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use protocol::threshold::{NetworkSignature, SignatureShare};
use protocol::{Committee, NodeId, Profile, RoundId, RoundOpened, UnixTime, Vote};

pub(crate) use judge::time_to_notice_isolation;
pub use judge::{Abstention, Heard, Hearing, Judgement};
use pace::Pace;
use peers::Peers;
pub use pulse::{Beat, Pulse, Release};
use reach::Reach;
use roll_call::RollCalls;
use round::{Round, Surroundings};
use start::Start;
pub use view::{OpenRound, Progress};
use watchdog::Watchdog;

/// An echo is up to one heartbeat older than its share, which comes out of the beacon's freshness.
const HEARTBEATS_PER_DEADLINE: u32 = 10;
const LONGEST_HEARTBEAT: Duration = Duration::from_millis(250);

/// Something for the caller to do.
#[derive(Debug, Clone, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Task {
    /// Sign this with our share of the key, and answer with [`Rounds::handle_signed`].
    Sign(RoundOpened),
    /// Send this to the verifier in that seat.
    Send { seat: usize, pulse: Pulse },
    /// Try to make the beacon from these, and answer with [`Rounds::handle_combined`].
    Combine { opened: RoundOpened, shares: Vec<SignatureShare> },
    /// Challenge the round's nodes, give each so long, and answer with [`Rounds::handle_hearings`].
    Challenge { round: RoundId, beacon: NetworkSignature, listen_for: Duration },
    /// Send a sample of the nodes an empty challenge, give each so long, and answer with
    /// [`Rounds::handle_roll_call`].
    RollCall { round: RoundId, called_at: Instant, listen_for: Duration },
    /// Record how a round went.
    Note { round: OpenRound, judgement: Judgement },
    /// Submit this to the ledger.
    Vote(Vote),
}

/// How far this verifier can be relied on, for the moment.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Health {
    /// The epoch of the committee among which this holds.
    pub epoch: u32,
    /// Until when it counts as level with the others, so that it may answer and vote.
    pub level_until: Option<Instant>,
    /// Until when 2f+1 verifiers say that it is level, and not only f others who may all be lying.
    pub confirmed_until: Option<Instant>,
    /// Whether it has lately hardly run, or its link has been full or cut, or no recent slot shows
    /// that it can reach the nodes.
    pub troubled: bool,
    /// How much of a wait for a node is put down to its own stalls, while it is not troubled.
    pub stalled_percent: u32,
    /// The nodes that are silent while it stalls. It may be abstaining from their slots, and the
    /// ledger would then not learn that they are away.
    pub maybe_away: BTreeSet<NodeId>,
    /// The seats of the verifiers that it does not hear from.
    pub down: Vec<usize>,
    /// How long packets have lately waited on its own link.
    pub link_queue: Duration,
}

impl Health {
    /// Whether it may answer and vote.
    pub fn is_level(&self, now: Instant) -> bool {
        self.level_until.is_some_and(|until| now < until)
    }

    /// Whether it is level on the word of so few that the ledger may have gone on without it.
    pub fn may_be_left_behind(&self, now: Instant) -> bool {
        self.is_level(now) && self.confirmed_until.is_none_or(|until| until <= now)
    }
}

/// One verifier's part in every open round, for the life of one committee.
pub struct Rounds {
    committee: Committee,
    deadline: Duration,
    heartbeat: Duration,
    start: Start,
    peers: Peers,
    pace: Pace,
    watchdog: Watchdog,
    rounds: BTreeMap<RoundId, Round>,
    newest_round: RoundId,
    progress: Progress,
    heartbeat_at: Instant,
    has_been_level: bool,
    reach: Reach,
    roll_calls: RollCalls,
}

impl Rounds {
    /// The verifier in `seat`, whose consensus has caught up. `run` must differ at every start.
    pub fn new(
        profile: &Profile,
        committee: &Committee,
        seat: usize,
        run: u64,
        now: Instant,
    ) -> Self {
        let deadline = profile.deadline();
        Self {
            committee: committee.clone(),
            deadline,
            heartbeat: LONGEST_HEARTBEAT.min(deadline / HEARTBEATS_PER_DEADLINE),
            start: Start::new(run, now),
            peers: Peers::new(committee, seat, run, now),
            pace: Pace::new(profile.slot(), deadline, now),
            watchdog: Watchdog::new(committee, deadline, now),
            rounds: BTreeMap::new(),
            newest_round: RoundId::default(),
            progress: Progress::default(),
            heartbeat_at: now,
            has_been_level: false,
            reach: Reach::new(profile),
            roll_calls: RollCalls::new(profile),
        }
    }

    /// The finalized ledger has come so far, and these are all its open rounds.
    pub fn handle_ledger(
        &mut self,
        now: Instant,
        progress: Progress,
        open: impl IntoIterator<Item = OpenRound>,
    ) {
        let mut before = std::mem::take(&mut self.rounds);
        for open in open {
            let id = open.opened.round;
            let known = before.remove(&id);
            let mut round = known.unwrap_or_else(|| Round::new(open, !self.start.is_recorded()));
            round.open = open;
            self.rounds.insert(id, round);
            self.newest_round = self.newest_round.max(id);
        }
        // A slot may have closed before we had its beacon, or before we even saw it open.
        let seen = before.values().filter(|closed| closed.open.is_slot && closed.has_beacon());
        if progress.tick > self.progress.tick.after(seen.count() as u32) {
            self.pace.handle_beacon(now);
        }
        self.progress = progress;
        self.start.handle_ledger(progress.run);
        self.peers.keep_shares(|id| id > self.newest_round || self.rounds.contains_key(&id));
    }

    /// A pulse has come from the verifier in `seat`.
    pub fn handle_pulse(&mut self, now: Instant, seat: usize, pulse: &Pulse) {
        if pulse.epoch == self.committee.epoch {
            self.peers.handle_pulse(now, seat, pulse);
            if let Some(echoed) = self.peers.time_of(pulse.echo, now) {
                self.watchdog.handle_pulse(now, seat, pulse, echoed);
            }
        }
    }

    /// The answer to [`Task::Sign`].
    pub fn handle_signed(&mut self, round: RoundId, share: SignatureShare) {
        if let Some(round) = self.rounds.get_mut(&round) {
            round.share = Some(share);
        }
    }

    /// The answer to [`Task::Combine`]. The wall `clock` only dates our report.
    pub fn handle_combined(
        &mut self,
        now: Instant,
        clock: UnixTime,
        round: RoundId,
        beacon: Option<NetworkSignature>,
    ) {
        if let Some(round) = self.rounds.get_mut(&round) {
            round.handle_combined(now, clock, beacon);
            if round.open.is_slot && beacon.is_some() {
                self.pace.handle_beacon(now);
            }
        }
    }

    /// The answer to [`Task::Challenge`], which may come after the round has closed.
    pub fn handle_hearings(&mut self, round: RoundId, is_slot: bool, hearings: Vec<Hearing>) {
        // A stall that made a proof late may not have been recorded yet.
        if let Some(last) = hearings.iter().filter_map(Hearing::arrived).max() {
            self.watchdog.feed(last);
        }
        let is_isolated = judge::is_isolated(&hearings, self.deadline, &self.watchdog);
        if is_slot {
            self.reach.handle_slot(&hearings, is_isolated);
        }
        if let Some(round) = self.rounds.get_mut(&round) {
            round.handle_hearings(hearings, self.deadline, is_isolated);
        }
    }

    /// The answer to [`Task::RollCall`]: when each node that was called replied, if it did.
    pub fn handle_roll_call(&mut self, called_at: Instant, replies: &[Option<Instant>]) {
        self.roll_calls.handle_replies(called_at, replies);
    }

    /// When to call [`Rounds::poll_tasks`] again. Being late for it counts as a stall.
    pub fn poll_timeout(&self, now: Instant) -> Instant {
        let timers = [self.heartbeat_at, self.pace.due()];
        timers.into_iter().filter(|&at| at > now).fold(self.watchdog.next_meal(), Instant::min)
    }

    /// Everything that is to be done now.
    pub fn poll_tasks(&mut self, now: Instant) -> Vec<Task> {
        self.watchdog.feed(now);
        self.peers.review(now, self.progress.height);
        let mut tasks = Vec::new();
        if self.peers.is_level(now) {
            if !std::mem::replace(&mut self.has_been_level, true) {
                self.watchdog.warm_up(now);
            }
            tasks.extend(self.start.poll(now).map(Task::Vote));
            self.release_shares(now);
            let around = Surroundings {
                now,
                deadline: self.deadline,
                quorum: self.committee.quorum(),
                one_honest: self.committee.one_honest(),
                peers: &self.peers,
                watchdog: &self.watchdog,
                roll_calls: &self.roll_calls,
                isolated: self.reach.is_isolated(),
                recovers_at: self.reach.recovers_at(),
            };
            for round in self.rounds.values_mut() {
                tasks.extend(std::iter::from_fn(|| round.poll(&around)));
            }
        }
        let rounds = self.rounds.iter();
        let waiting = rounds.filter_map(|(&id, it)| Some((id, it.awaits_proofs_since()?)));
        tasks.extend(self.roll_calls.poll(now, waiting));
        tasks.extend(self.pulses(now));
        tasks
    }

    /// How far this verifier can be relied on.
    pub fn health(&self, now: Instant) -> Health {
        let (lately, quarter) = (self.watchdog.lately(now), self.deadline / 4);
        let attention = self.watchdog.attention(lately.clone());
        // A stall delays a long reply by its own length, but a full link may starve it altogether.
        let is_link_bad = self.watchdog.awake(lately).saturating_sub(attention) > quarter;
        // A node's waits have room for us to lose a quarter of them. Beyond that they stretch.
        let enough = self.deadline - quarter;
        let stalled = enough.saturating_sub(attention).div_duration_f64(enough);
        Health {
            epoch: self.committee.epoch,
            level_until: self.peers.level_until(),
            confirmed_until: self.peers.confirmed_until(),
            troubled: attention < quarter || is_link_bad || !self.reach.is_in_touch(now),
            stalled_percent: (100.0 * stalled).ceil() as u32,
            maybe_away: if stalled > 0.0 { self.reach.silent.clone() } else { BTreeSet::new() },
            down: self.peers.down(now),
            link_queue: self.watchdog.link_queue(now),
        }
    }

    /// A slot's share waits for the beacon before it and for our clock, unless f+1 verifiers have
    /// released theirs: then an honest clock has said that it is time.
    fn release_shares(&mut self, now: Instant) {
        let mut earlier_slots_lit = true;
        for (&id, round) in &mut self.rounds {
            let is_slot = round.open.is_slot;
            let is_due = || {
                let pulled = self.peers.shares(id).count() >= self.committee.one_honest();
                !is_slot || pulled || (earlier_slots_lit && self.pace.due() <= now)
            };
            if round.released.is_none() && round.share.is_some() && is_due() {
                round.release(now, &self.peers);
                if is_slot {
                    self.pace.handle_release(now);
                }
            }
            earlier_slots_lit &= !is_slot || round.has_beacon();
        }
    }

    /// New shares leave at once. Each heartbeat repeats those of open rounds, for whoever missed them.
    fn pulses(&mut self, now: Instant) -> Vec<Task> {
        let is_heartbeat = self.heartbeat_at <= now;
        let mut to_send: Vec<_> = (self.rounds.iter_mut())
            .filter_map(|(&id, round)| Some((id, round.share?, round.released.as_mut()?)))
            .filter(|(.., released)| is_heartbeat || released.sent_at.is_none())
            .collect();
        if is_heartbeat {
            self.heartbeat_at = now + self.heartbeat;
        } else if to_send.is_empty() {
            return Vec::new();
        }
        to_send.sort_by_key(|(.., released)| released.sent_at);
        to_send.truncate(Pulse::MAX_RELEASES);
        to_send.iter_mut().for_each(|(.., released)| released.sent_at = Some(now));

        let (beat, echoes) = (self.peers.beat(now), self.peers.echoes());
        let send = |seat: usize| {
            let releases = to_send.iter().map(|&(round, share, ref released)| Release {
                round,
                share,
                echo: released.echoes.get(seat).copied().flatten(),
            });
            let (epoch, height, releases) =
                (self.committee.epoch, self.progress.height, releases.collect());
            let yours_waited_ms = self.watchdog.take_untold_ms(seat);
            let pulse =
                Pulse { epoch, beat, echo: echoes[seat], yours_waited_ms, height, releases };
            Task::Send { seat, pulse }
        };
        self.peers.others().map(send).collect()
    }
}
