//! Which inspections to make, when, and when to give up on a node. There is no I/O or clock here.
//!
//! f+1 verifiers, chosen by an inspection's serial, go first. The others step in if those have all
//! voted without deciding it, or take too long.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::ops::Range;
use std::time::{Duration, Instant};

use fair::{FairOrder, Weight};
use protocol::{Committee, Finding, NodeId, Profile, PublicKey, ReplicaId, Scope, Vote};

use super::docket::{BacklogScan, Docket, Duty};
use super::pace::BacklogPace;
use super::policy::Policy;
use crate::resubmit::RESUBMIT_AFTER;
use crate::rounds::Health;
use crate::weights::Weights;

/// How often inspections are looked at.
pub(super) const SWEEP_PAUSE: Duration = Duration::from_millis(100);
const FIRST_RETRY_PAUSE: Duration = Duration::from_millis(25);
/// A wait is fair only if we really tried, this often.
const FAIR_TRIES: u32 = 3;
/// While our own inspections wait, those of other verifiers get one in this many of our turns. In a
/// long queue every head start runs out, and all verifiers would otherwise repeat each other's work.
const STEP_IN_PARTS: usize = 4;
const BACKLOG_CASES: usize = 256;
/// Of demands, and of rechecks. Each is 168 MB/s on `production`.
const READS_PER_SWEEP: usize = 1;

/// Something for the caller to do.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Task {
    /// Examine the duty's segments in order, and answer with [`Schedule::handle_examined`].
    Examine(Duty),
    /// Submit this to the ledger.
    Vote(Vote),
}

/// How an examination ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Examined {
    /// Every segment is right.
    Sound,
    /// A segment that the node committed to is not the seal of the data.
    Forged,
    /// This segment did not come, and those before it are right.
    StuckAt(u32),
}

/// One verifier's inspections, for the life of one committee.
pub struct Schedule {
    profile: Profile,
    seat: usize,
    seats: usize,
    one_honest: usize,
    /// By serial, and so oldest first.
    cases: BTreeMap<u64, Case>,
    backlog: BacklogScan,
    pace: BacklogPace,
    decoders: usize,
    /// The examinations that are waiting for a node's reply, and not for our own work.
    awaiting: BTreeSet<u64>,
    /// The nodes that have lately been slow, and until when that is remembered.
    slow: BTreeMap<(Scope, NodeId), Instant>,
    /// Those that have a demand open.
    requesters: FairOrder<PublicKey>,
    weights: Weights,
    swept_at: Instant,
    troubled: bool,
    maybe_away: BTreeSet<NodeId>,
}

struct Case {
    duty: Duty,
    /// What we have yet to find right.
    left: Range<u32>,
    opened_at: Instant,
    step_in_at: Instant,
    /// When to start, to try again, or to vote again.
    next_at: Instant,
    running: bool,
    finding: Option<Finding>,
    /// Failures at the present segment, and how long the node has held it up since the first.
    failures: u32,
    fair_wait: Duration,
    retry_pause: Duration,
    /// How long we have waited for replies: to this case, and to any of its node's since it opened.
    /// The second also counts the pauses between tries.
    own_wait: Duration,
    node_wait: Duration,
}

impl Schedule {
    /// For the verifier in `seat`.
    pub fn new(profile: &Profile, committee: &Committee, seat: usize, now: Instant) -> Self {
        Self {
            profile: profile.clone(),
            seat,
            seats: committee.verifiers.len(),
            one_honest: committee.one_honest(),
            cases: BTreeMap::new(),
            backlog: BacklogScan::new(profile.window(), now),
            pace: BacklogPace::new(profile, committee, now),
            decoders: 0,
            awaiting: BTreeSet::new(),
            slow: BTreeMap::new(),
            requesters: FairOrder::default(),
            weights: Weights::default(),
            swept_at: now,
            troubled: false,
            maybe_away: BTreeSet::new(),
        }
    }

    /// Sets how fast the backlog is fetched, however long it is.
    pub fn set_backlog_rate(&mut self, mb_per_s: NonZeroU32) {
        self.pace.set_mb_per_s = Some(mb_per_s);
    }

    /// Says how many decoders answer. Each makes room for as many checks as we make.
    pub fn set_decoders(&mut self, decoders: usize) {
        self.decoders = decoders;
    }

    /// Says what part of the turns at demands each requester gets.
    pub fn set_weights(&mut self, weights: Weights) {
        self.weights = weights;
    }

    /// Says which examinations are waiting for a reply from their node.
    pub fn set_awaiting(&mut self, serials: impl IntoIterator<Item = u64>) {
        self.awaiting = serials.into_iter().collect();
    }

    /// Whether decoders may help with an examination. Only what we see ourselves counts against a
    /// node, so they get no case that has failed, or that is old and has a limit on its wait.
    pub fn may_delegate(&self, serial: u64, now: Instant) -> bool {
        self.cases.get(&serial).is_some_and(|case| {
            let policy = Policy::of(case.duty.scope, &self.profile);
            let is_old = policy.longest_wait.is_some() && case.opened_at + policy.patience < now;
            !case.is_retry() && !is_old
        })
    }

    /// Whether an examination is still wanted. One that is not may be dropped without an answer.
    pub fn is_running(&self, serial: u64) -> bool {
        self.cases.get(&serial).is_some_and(|case| case.running)
    }

    /// The answer to [`Task::Examine`].
    pub fn handle_examined(&mut self, now: Instant, serial: u64, examined: Examined) {
        let Some(case) = self.cases.get_mut(&serial).filter(|case| case.running) else { return };
        let policy = Policy::of(case.duty.scope, &self.profile);
        let reached =
            if let Examined::StuckAt(segment) = examined { segment } else { case.left.end };
        let fetched = reached.saturating_sub(case.left.start);
        if case.duty.scope == Scope::Backlog {
            self.pace.note_fetched(fetched, now);
        }
        if fetched > 0 {
            case.retry_pause = Duration::ZERO;
            // A commit stops the seal's clock. If each segment bought a new wait, a node could keep
            // no sealed bytes for many windows, and seal them one by one as they fell due.
            if case.duty.scope != Scope::Seal {
                (case.failures, case.fair_wait) = Default::default();
            }
        }
        (case.left.start, case.running, case.next_at) = (reached, false, now);
        case.finding = match examined {
            Examined::Sound => Some(Finding::Sound),
            Examined::Forged => Some(Finding::Forged),
            Examined::StuckAt(_) => {
                let is_unfair = self.troubled || self.maybe_away.contains(&case.duty.node);
                case.fail(now, &policy, is_unfair)
            }
        };
    }

    /// Everything that is to be done now. Call it after each block, and at least ten times a second.
    pub fn poll_tasks(&mut self, now: Instant, docket: &impl Docket, health: &Health) -> Vec<Task> {
        let level = health.is_level(now);
        self.troubled = health.troubled || !level;
        self.maybe_away.clone_from(&health.maybe_away);
        let mut scopes = Vec::new();
        if now >= self.swept_at + SWEEP_PAUSE {
            self.count_fair_time(now, health.stalled_percent);
            self.pace.note_backlog(docket.backlog_replicas());
            scopes.extend(Scope::READS.into_iter().chain([
                Scope::Seal,
                Scope::Repair,
                Scope::Pad,
                Scope::Backlog,
            ]));
        }
        let mut tasks = Vec::new();
        for scope in scopes.into_iter().filter(|_| level) {
            self.refresh(now, scope, docket, &health.down);
            self.vote(now, scope, &mut tasks);
            self.make_room(now, scope);
            self.start(now, scope, &health.down, &mut tasks);
        }
        tasks
    }

    /// A gap between sweeps is a stall of ours, and counts for no more than two.
    fn count_fair_time(&mut self, now: Instant, stalled_percent: u32) {
        let since = std::mem::replace(&mut self.swept_at, now);
        self.slow.retain(|_, until| now < *until);
        if !self.troubled {
            let passed = (now - since).min(2 * SWEEP_PAUSE);
            self.count_waits(now, since, passed.saturating_sub(passed * stalled_percent / 100));
        }
    }

    /// A node that sends each reply just before its call would time out never fails one, and one
    /// that fails each at once is never waited for. So both its replies and the pauses between tries
    /// count against it. Our own decodes do not, nor does a wait for room behind other nodes.
    fn count_waits(&mut self, now: Instant, since: Instant, passed: Duration) {
        let awaiting = self.awaiting.iter().filter_map(|serial| self.cases.get(serial));
        let awaited: BTreeSet<_> = awaiting.filter(|it| it.running).map(Case::party).collect();
        let is_retrying =
            |case: &Case| case.failures > 0 && !case.running && case.finding.is_none();
        let pausing = self.cases.values().filter(|it| is_retrying(it) && since < it.next_at);
        let pausing: BTreeSet<_> = pausing.map(Case::party).collect();
        for (serial, case) in &mut self.cases {
            let was_pausing = is_retrying(case) && pausing.contains(&case.party());
            let is_held_up = was_pausing || awaited.contains(&case.party());
            let is_there = case.duty.present && !self.maybe_away.contains(&case.duty.node);
            if !is_held_up || !is_there || case.finding.is_some() {
                continue;
            }
            let policy = Policy::of(case.duty.scope, &self.profile);
            case.node_wait += passed;
            if case.failures > 0 {
                case.fair_wait += passed;
            }
            if self.awaiting.contains(serial) {
                case.own_wait += passed;
            }
            if policy.is_slow(case.own_wait, case.duty.segments.len()) {
                self.slow.insert(case.party(), now + self.profile.window());
            }
            let past_due = self.profile.slot() * case.duty.slots_past_due;
            if policy.has_waited_enough(case.node_wait, past_due) {
                case.finding = Some(Finding::Undelivered);
                case.running = false;
                case.next_at = now;
            }
        }
    }

    /// Drops the cases that need nothing more from us, and takes on new ones. An absent node's are
    /// kept, or it could start our wait again by missing a slot now and then.
    fn refresh(&mut self, now: Instant, scope: Scope, docket: &impl Docket, down: &[usize]) {
        let seat = self.seat;
        let needs_us = |duty: &Duty| !duty.has_vote(seat);
        let is_open = |duty: &Duty| needs_us(duty) && duty.present;
        self.cases.retain(|&serial, case| {
            let latest = || docket.duty(scope, case.duty.replica).filter(|it| it.serial == serial);
            case.duty.scope != scope || latest().filter(needs_us).map(|it| case.duty = it).is_some()
        });
        let new: Vec<Duty> = match scope {
            Scope::Backlog => self.scan_backlog(now, docket, down, is_open),
            _ => docket.duties(scope, ReplicaId::FIRST).filter(is_open).collect(),
        };
        let policy = Policy::of(scope, &self.profile);
        for duty in new {
            self.cases.entry(duty.serial).or_insert_with(|| Case::new(duty, &policy, now));
        }
    }

    /// A node that is failing us gets no more cases, or its own would crowd out all others.
    fn scan_backlog(
        &mut self,
        now: Instant,
        docket: &impl Docket,
        down: &[usize],
        is_open: impl Fn(&Duty) -> bool,
    ) -> Vec<Duty> {
        let in_hand = self.cases_of(Scope::Backlog).filter(|case| case.duty.present).count();
        let room = BACKLOG_CASES.saturating_sub(in_hand);
        let failing = self.cases_of(Scope::Backlog).filter(|case| case.failures > 0);
        let failing: BTreeSet<NodeId> = failing.map(|case| case.duty.node).collect();
        let mut scan = self.backlog;
        let found = scan.advance(now, docket, room, |duty, overdue| {
            is_open(duty) && !failing.contains(&duty.node) && (overdue || self.is_ours(duty, down))
        });
        self.backlog = scan;
        found
    }

    fn cases_of(&self, scope: Scope) -> impl Iterator<Item = &Case> {
        self.cases.values().filter(move |case| case.duty.scope == scope)
    }

    /// Whether we are among the first f+1 live seats from the serial on, or those have all voted.
    fn is_ours(&self, duty: &Duty, down: &[usize]) -> bool {
        let first = (duty.serial % self.seats as u64) as usize;
        let ring = (first..self.seats).chain(0..first);
        let able = ring.filter(|seat| duty.has_vote(*seat) || !down.contains(seat));
        let mut chosen = able.take(self.one_honest);
        chosen.clone().any(|seat| seat == self.seat) || chosen.all(|seat| duty.has_vote(seat))
    }

    fn vote(&mut self, now: Instant, scope: Scope, tasks: &mut Vec<Task>) {
        for case in self.cases.values_mut().filter(|case| case.duty.scope == scope) {
            if let Some(finding) = case.finding.filter(|_| case.next_at <= now) {
                let Duty { replica, serial, .. } = case.duty;
                case.next_at = now + RESUBMIT_AFTER;
                tasks.push(Task::Vote(Vote::Inspected { scope, replica, serial, finding }));
            }
        }
    }

    /// How many machines share the work of a scope.
    fn machines(&self, scope: Scope) -> usize {
        let is_delegated = matches!(scope, Scope::Repair | Scope::Seal | Scope::Pad);
        if is_delegated { 1 + self.decoders } else { 1 }
    }

    fn is_suspect(&self, case: &Case) -> bool {
        case.is_retry() || self.slow.contains_key(&case.party())
    }

    /// Nodes may take all the room before they are seen to be slow. If another's check is then kept
    /// waiting, we break off theirs beyond half of it, newest first. A seal's check is left alone,
    /// since it would lose several segments' work and has a limit on its wait.
    fn make_room(&mut self, now: Instant, scope: Scope) {
        if !matches!(scope, Scope::Pad | Scope::Demand) || self.slow.is_empty() {
            return;
        }
        let at_once = self.machines(scope) * Policy::of(scope, &self.profile).at_once;
        let running = || self.cases_of(scope).filter(|case| case.running);
        let waiting = || self.cases_of(scope).filter(|it| it.is_ready(now) && !self.is_suspect(it));
        if running().count() < at_once || waiting().next().is_none() {
            return;
        }
        let beyond_half = running().filter(|case| self.is_suspect(case)).skip(at_once / 2);
        let serials = beyond_half.map(|case| case.duty.serial);
        let broken_off: Vec<_> = serials.filter(|it| self.awaiting.contains(it)).collect();
        for serial in broken_off {
            // The caller must first see that it is no longer wanted.
            let later = now + FIRST_RETRY_PAUSE;
            self.cases.entry(serial).and_modify(|it| (it.running, it.next_at) = (false, later));
        }
    }

    /// Slow nodes cannot take all the room: each has a bound, and with retries they share half of it.
    fn start(&mut self, now: Instant, scope: Scope, down: &[usize], tasks: &mut Vec<Task>) {
        if scope == Scope::Backlog && now < self.pace.free_at {
            return;
        }
        let all_requesters = (scope == Scope::Demand).then(|| self.line_up_requesters());
        let mut policy = Policy::of(scope, &self.profile);
        let mut running: Vec<&Case> = self.cases_of(scope).filter(|case| case.running).collect();
        let already = running.len();
        if scope == Scope::Backlog {
            policy.at_once = self.pace.at_once().clamp(policy.at_once, policy.at_once + already);
        }
        let machines = self.machines(scope);
        let ready = self.cases_of(scope).filter(|case| {
            let our_turn = || case.step_in_at <= now || self.is_ours(&case.duty, down);
            case.is_ready(now) && our_turn()
        });
        let mut ready = Vec::from_iter(ready);
        if scope == Scope::Demand {
            // Requesters get turns by their weights, so neither many demands nor many keys buy more.
            let turn =
                |key| Some(self.requesters.place(&key)? + u128::from(self.weights.of(&key).cost()));
            ready.sort_by_cached_key(|case| case.duty.requester.and_then(turn));
        }
        if scope == Scope::Pad {
            ready = in_turns_by_node(&running, ready);
        }
        let is_ours = |case: &Case| self.is_ours(&case.duty, down);
        let has_own_work = ready.iter().any(|case| is_ours(case) && !case.is_retry());
        let step_in_turns =
            machines * policy.at_once / if has_own_work { STEP_IN_PARTS } else { 1 };
        let is_suspect = |case: &Case| self.is_suspect(case);
        for case in ready {
            if running.len() >= machines * policy.at_once {
                break;
            }
            let on_node = running.iter().filter(|other| other.duty.node == case.duty.node).count();
            let retries = running.iter().filter(|other| other.is_retry()).count();
            let suspects = running.iter().filter(|other| is_suspect(other)).count();
            let of_requester = running.iter().filter(|it| it.duty.requester == case.duty.requester);
            if (case.duty.requester.is_none() || of_requester.count() < policy.at_once / 2)
                && on_node < policy.per_node
                && (is_ours(case)
                    || running.iter().filter(|it| !is_ours(it)).count() < step_in_turns)
                && (!case.is_retry() || retries < policy.at_once / 2)
                && (!is_suspect(case) || suspects < machines * policy.at_once / 2)
            {
                running.push(case);
            }
        }
        // These take no seal, so only this pace keeps payers and nodes from filling our link with them.
        let is_paced = matches!(scope, Scope::Demand | Scope::Recheck);
        let most = if is_paced { READS_PER_SWEEP } else { usize::MAX };
        let duties = running[already..].iter().take(most);
        let duties: Vec<_> =
            duties.map(|it| Duty { segments: it.left.clone(), ..it.duty }).collect();
        for duty in duties {
            self.cases.entry(duty.serial).and_modify(|case| case.running = true);
            if let Some((key, all)) = duty.requester.zip(all_requesters) {
                self.requesters.advance(all.cost());
                self.requesters.serve(&key, self.weights.of(&key).cost());
            }
            tasks.push(Task::Examine(duty));
        }
    }

    /// Gives each requester that has a demand open a place, and returns their weight together.
    fn line_up_requesters(&mut self) -> Weight {
        let waiting: BTreeSet<_> =
            self.cases_of(Scope::Demand).filter_map(|it| it.duty.requester).collect();
        self.requesters.retain(|key| waiting.contains(key));
        waiting.iter().for_each(|&key| self.requesters.join(key));
        waiting.iter().map(|key| self.weights.of(key)).sum()
    }
}

/// Puts every node's first case before any node's second. Nodes that hang are then all seen to be
/// slow together, and do not take the room a few at a time.
fn in_turns_by_node<'a>(running: &[&Case], ready: Vec<&'a Case>) -> Vec<&'a Case> {
    let mut turns = BTreeMap::<NodeId, u32>::new();
    let mut take_turn =
        |case: &Case| *turns.entry(case.duty.node).and_modify(|it| *it += 1).or_default();
    running.iter().for_each(|case| _ = take_turn(case));
    let mut ready: Vec<_> = ready.into_iter().map(|case| (take_turn(case), case)).collect();
    ready.sort_by_key(|(turn, _)| *turn);
    ready.into_iter().map(|(_, case)| case).collect()
}

impl Case {
    fn new(duty: Duty, policy: &Policy, now: Instant) -> Self {
        let next_at = now + policy.delay(duty.serial);
        Self {
            left: duty.segments.clone(),
            opened_at: now,
            step_in_at: next_at + policy.head_start(duty.segments.len()),
            duty,
            next_at,
            running: false,
            finding: None,
            failures: 0,
            fair_wait: Duration::ZERO,
            retry_pause: Duration::ZERO,
            own_wait: Duration::ZERO,
            node_wait: Duration::ZERO,
        }
    }

    fn party(&self) -> (Scope, NodeId) {
        (self.duty.scope, self.duty.node)
    }

    fn is_ready(&self, now: Instant) -> bool {
        !self.running && self.finding.is_none() && self.next_at <= now && self.duty.present
    }

    fn is_retry(&self) -> bool {
        !self.retry_pause.is_zero()
    }

    fn fail(&mut self, now: Instant, policy: &Policy, troubled: bool) -> Option<Finding> {
        let is_fair = self.duty.present && !troubled;
        self.failures += u32::from(is_fair);
        if is_fair && self.failures >= FAIR_TRIES && self.fair_wait >= policy.patience {
            return Some(Finding::Undelivered);
        }
        self.retry_pause = (2 * self.retry_pause).min(policy.patience / 8).max(FIRST_RETRY_PAUSE);
        self.next_at = now + self.retry_pause;
        None
    }
}
