//! One round at one verifier, from its beacon to its cutoff.

use std::time::{Duration, Instant};

use protocol::threshold::{NetworkSignature, SignatureShare};
use protocol::{UnixTime, Vote};

use super::judge::{Abstention, Hearing, Judge, Judgement, Vigil};
use super::peers::{Peers, nth_latest};
use super::roll_call::RollCalls;
use super::watchdog::Watchdog;
use super::{Beat, OpenRound, Task};
use crate::resubmit::is_due;

/// A live verifier may start a deadline after us, takes up to two and a half to challenge the nodes
/// and listen, and must then be ordered.
const CUTOFF_DEADLINES: u32 = 5;

/// What a round needs to know of the verifier around it.
pub(super) struct Surroundings<'a> {
    pub(super) now: Instant,
    pub(super) deadline: Duration,
    pub(super) quorum: usize,
    pub(super) one_honest: usize,
    pub(super) peers: &'a Peers,
    pub(super) watchdog: &'a Watchdog,
    pub(super) roll_calls: &'a RollCalls,
    /// As of the latest slot.
    pub(super) isolated: bool,
    pub(super) recovers_at: Option<Instant>,
}

pub(super) struct Round {
    pub(super) open: OpenRound,
    /// It was open before the ledger showed our start, so an earlier run may have released our share.
    inherited: bool,
    asked_to_sign: bool,
    pub(super) share: Option<SignatureShare>,
    pub(super) released: Option<Released>,
    challenged_at: Option<Instant>,
    stage: Stage,
}

pub(super) struct Released {
    at: Instant,
    /// Fixed at the first release, so that a share that is sent again looks no fresher.
    pub(super) echoes: Vec<Option<Beat>>,
    pub(super) sent_at: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Beacon {
    signature: NetworkSignature,
    known_at: Instant,
    /// The same moment on the wall clock.
    clock: UnixTime,
}

/// A slot may be weighed at every event for seconds, which must not take a pass over the nodes each time.
struct Hearings {
    all: Vec<Hearing>,
    /// When the last challenge left.
    started: Option<Instant>,
    /// The same, of those to present nodes that no proof answered within the deadline.
    latest_overdue: Option<Instant>,
    is_isolated: bool,
}

enum Stage {
    Gathering { tried_shares: usize, combining: bool },
    Lit(Beacon),
    Listening(Beacon, Vigil),
    Weighing(Beacon, Vigil, Hearings),
    Reporting { beacon: Beacon, report: Vote, submit_at: Instant },
    CuttingOff { submit_at: Instant },
}

impl Round {
    pub(super) fn new(open: OpenRound, inherited: bool) -> Self {
        let stage = Stage::Gathering { tried_shares: 0, combining: false };
        Self {
            open,
            inherited,
            asked_to_sign: false,
            share: None,
            released: None,
            challenged_at: None,
            stage,
        }
    }

    /// When its challenges left, if some node has yet to reply.
    pub(super) fn awaits_proofs_since(&self) -> Option<Instant> {
        self.challenged_at.filter(|_| matches!(self.stage, Stage::Listening(..)))
    }

    pub(super) fn has_beacon(&self) -> bool {
        !matches!(self.stage, Stage::Gathering { .. })
    }

    pub(super) fn release(&mut self, now: Instant, peers: &Peers) {
        let echoes = if self.inherited { Vec::new() } else { peers.echoes() };
        self.released = Some(Released { at: now, echoes, sent_at: None });
    }

    pub(super) fn handle_combined(
        &mut self,
        now: Instant,
        clock: UnixTime,
        signature: Option<NetworkSignature>,
    ) {
        if let Stage::Gathering { combining, .. } = &mut self.stage {
            *combining = false;
            if let Some(signature) = signature {
                self.stage = Stage::Lit(Beacon { signature, known_at: now, clock });
            }
        }
    }

    pub(super) fn handle_hearings(
        &mut self,
        hearings: Vec<Hearing>,
        deadline: Duration,
        is_isolated: bool,
    ) {
        if let Stage::Listening(beacon, vigil) = self.stage {
            let started = hearings.iter().map(|hearing| hearing.left).max();
            let overdue = hearings.iter().filter(|it| it.present && it.is_overdue(deadline));
            let latest_overdue = overdue.map(|hearing| hearing.left).max();
            let hearings = Hearings { started, latest_overdue, is_isolated, all: hearings };
            self.stage = Stage::Weighing(beacon, vigil, hearings);
        }
    }

    /// Takes the next step, if there is one to take.
    pub(super) fn poll(&mut self, around: &Surroundings) -> Option<Task> {
        let (now, opened) = (around.now, self.open.opened);
        if !std::mem::replace(&mut self.asked_to_sign, true) {
            return Some(Task::Sign(opened));
        }
        match &mut self.stage {
            Stage::Gathering { combining: true, .. } | Stage::Listening(..) => None,
            Stage::Gathering { tried_shares, combining } => {
                let ours = self.released.as_ref().and(self.share);
                let theirs = around.peers.shares(opened.round).map(|received| received.share);
                let shares: Vec<_> = ours.into_iter().chain(theirs).collect();
                (shares.len() >= around.quorum && shares.len() > *tried_shares).then(|| {
                    (*tried_shares, *combining) = (shares.len(), true);
                    Task::Combine { opened, shares }
                })
            }
            &mut Stage::Lit(beacon) if self.open.reported => self.await_cutoff(beacon, around),
            &mut Stage::Lit(beacon) => Some(self.challenge(beacon, around)),
            &mut Stage::Weighing(beacon, ..) => {
                let judgement = self.weigh(around)?;
                Some(self.conclude(beacon, judgement, around))
            }
            &mut Stage::Reporting { beacon, .. } if self.open.reported => {
                self.await_cutoff(beacon, around)
            }
            Stage::Reporting { report, submit_at, .. } => {
                is_due(submit_at, now).then(|| Task::Vote(report.clone()))
            }
            Stage::CuttingOff { submit_at } => (!self.open.cut_off && is_due(submit_at, now))
                .then_some(Task::Vote(Vote::Cutoff(opened.round))),
        }
    }

    /// A verifier that has just caught up spares the nodes a burst of slots that it cannot judge.
    fn challenge(&mut self, beacon: Beacon, around: &Surroundings) -> Task {
        let round = self.open.opened.round;
        let yet_to_say = around.peers.others().count() - around.peers.shares(round).count();
        let hoped_for = std::iter::repeat_n(around.now, yet_to_say);
        if self.open.is_slot && !self.is_fresh(around.now, hoped_for, around) {
            return self.conclude(beacon, Err(Abstention::StaleBeacon), around);
        }
        let vigil = if around.watchdog.is_wary(around.now) { Vigil::Wary } else { Vigil::Calm };
        self.stage = Stage::Listening(beacon, vigil);
        self.challenged_at = Some(around.now);
        Task::Challenge {
            round,
            beacon: beacon.signature,
            listen_for: vigil.length(around.deadline),
        }
    }

    /// Whether 2f+1 verifiers say that they held their shares back until a deadline before
    /// `started`. Then at most f honest shares were out, and with the liars' those make no beacon.
    fn is_fresh(
        &self,
        started: Instant,
        more: impl Iterator<Item = Instant>,
        around: &Surroundings,
    ) -> bool {
        let ours = self.released.as_ref().map_or(around.now, |released| released.at);
        let theirs = around.peers.shares(self.open.opened.round).filter_map(|it| it.unseen_at);
        let times = theirs.chain((!self.inherited).then_some(ours)).chain(more);
        nth_latest(times, around.quorum).is_some_and(|unknown| started <= unknown + around.deadline)
    }

    /// `None` waits: for more echoes, since the first 2f+1 shares may include a liar's, to see
    /// whether we stall, or for roll calls.
    fn weigh(&self, around: &Surroundings) -> Option<Judgement> {
        let &Stage::Weighing(beacon, vigil, ref hearings) = &self.stage else { return None };
        let started = hearings.started;
        if started.is_some_and(|started| !self.is_fresh(started, std::iter::empty(), around)) {
            let waited = around.now >= beacon.known_at + around.deadline;
            return waited.then_some(Err(Abstention::StaleBeacon));
        }
        let isolated = if self.open.is_slot {
            hearings.is_isolated
        } else {
            let was_in_touch = |at| around.roll_calls.were_in_touch(at);
            around.isolated || !self.challenged_at.is_some_and(was_in_touch)
        };
        let mut judge = Judge {
            deadline: around.deadline,
            vigil,
            isolated,
            recovers_at: around.recovers_at,
            outages: Vec::new(),
            breaks: Vec::new(),
            roll_calls: around.roll_calls,
            watchdog: around.watchdog,
        };
        // We say yes only where we could have said no. Otherwise a cheater would answer when it has
        // the leaves, and stay silent for a second chance when it has not.
        let may_stall = self.open.is_slot && vigil == Vigil::Wary;
        if let Some(started) = started.filter(|_| may_stall)
            && !judge.has_attended(started, around.now)?
        {
            return Some(Err(Abstention::Stalled));
        }
        if let Some(latest) = hearings.latest_overdue.filter(|_| !isolated) {
            judge.outages = around.roll_calls.outages(latest, around.now, around.watchdog)?;
            judge.breaks = around.roll_calls.breaks(around.watchdog);
        }
        Some(judge.judge(&hearings.all))
    }

    /// Every abstention from a first challenge comes a deadline or more after its beacon, so a void
    /// one, which the ledger reopens at once, cannot spin.
    fn conclude(&mut self, beacon: Beacon, judgement: Judgement, around: &Surroundings) -> Task {
        let round = self.open.opened.round;
        let report = Vote::Report {
            round,
            beacon: beacon.signature,
            clock: beacon.clock,
            misses: judgement.clone().ok(),
        };
        self.stage = Stage::Reporting { beacon, report, submit_at: around.now };
        Task::Note { round: self.open, judgement }
    }

    /// Counting from our own report's arrival too allows for a ledger that is slow to take theirs.
    /// After a restart we cannot tell the beacon's age, but f+1 cutoffs show that an honest verifier
    /// has waited in full. Waiting again would keep a node from learning in time that a check failed.
    fn await_cutoff(&mut self, beacon: Beacon, around: &Surroundings) -> Option<Task> {
        let has_been_awaited = self.inherited && self.open.cutoffs >= around.one_honest;
        let deadlines = if has_been_awaited { 0 } else { CUTOFF_DEADLINES };
        let for_all = beacon.known_at + deadlines * around.deadline;
        self.stage = Stage::CuttingOff { submit_at: for_all.max(around.now + around.deadline) };
        None
    }
}
