//! Tells a node's silence from an outage of our own.
//!
//! A round's own replies cannot. A first challenge asks only a few nodes, and an outage that begins
//! or ends during a slot spares the quick replies and holds up the slow ones. So for as long as any
//! proof is awaited we keep sending an empty challenge to a sample of the nodes. Unless a quarter of
//! them reply promptly each time, we blame nobody for the challenges that were under way.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use protocol::{Profile, RoundId};

use super::Task;
use super::judge::{is_too_few, time_to_notice_isolation};
use super::watchdog::Watchdog;

/// More roll calls than are made while one round is heard and weighed, or an outage is recovered from.
const REMEMBERED: usize = 128;
const CALLS_PER_DEADLINE: u32 = 8;

pub(super) struct RollCalls {
    deadline: Duration,
    /// A longer outage shows in a slot, and its aftermath is left to [`super::reach::Reach`].
    longest_outage: Duration,
    /// The oldest first.
    calls: VecDeque<RollCall>,
}

struct RollCall {
    called_at: Instant,
    outcome: Outcome,
    /// Whether most nodes replied. Otherwise a delay may be that of a single node, and not a break.
    is_answered_by_most: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Awaited,
    /// A quarter of the nodes had replied after this long.
    Answered(Duration),
    Unanswered,
}

impl RollCalls {
    pub(super) fn new(profile: &Profile) -> Self {
        let longest_outage = time_to_notice_isolation(profile);
        Self { deadline: profile.deadline(), longest_outage, calls: VecDeque::new() }
    }

    /// Also the wait before the first, so that a network whose proofs come at once needs none.
    fn interval(&self) -> Duration {
        self.deadline / CALLS_PER_DEADLINE
    }

    fn listen_for(&self) -> Duration {
        self.deadline / 2
    }

    /// A roll call, if one is due for the rounds that are `waiting` for proofs. They share it.
    pub(super) fn poll(
        &mut self,
        now: Instant,
        mut waiting: impl Iterator<Item = (RoundId, Instant)>,
    ) -> Option<Task> {
        let is_due = |since: Instant| since + self.interval() <= now;
        if !self.calls.back().is_none_or(|last| is_due(last.called_at)) {
            return None;
        }
        let (round, _) = waiting.find(|&(_, challenged_at)| is_due(challenged_at))?;
        if self.calls.len() == REMEMBERED {
            self.calls.pop_front();
        }
        self.calls.push_back(RollCall {
            called_at: now,
            outcome: Outcome::Awaited,
            is_answered_by_most: false,
        });
        Some(Task::RollCall { round, called_at: now, listen_for: self.listen_for() })
    }

    pub(super) fn handle_replies(&mut self, called_at: Instant, replies: &[Option<Instant>]) {
        let waits = replies.iter().flatten().map(|at| at.saturating_duration_since(called_at));
        let mut waits: Vec<_> = waits.filter(|&wait| wait <= self.listen_for()).collect();
        waits.sort_unstable();
        let is_answered_by_most = 2 * waits.len() > replies.len();
        let mut so_far = [Duration::ZERO].into_iter().chain(waits).enumerate();
        let enough = so_far.find(|&(replied, _)| !is_too_few(replied, replies.len()));
        if let Some(call) = self.calls.iter_mut().rfind(|call| call.called_at == called_at) {
            call.outcome = enough.map_or(Outcome::Unanswered, |(_, wait)| Outcome::Answered(wait));
            call.is_answered_by_most = is_answered_by_most;
        }
    }

    /// Whether other nodes reached us within the deadline of a challenge that left at this time.
    pub(super) fn were_in_touch(&self, challenged_at: Instant) -> bool {
        let telling =
            challenged_at + self.deadline / 4..=challenged_at + self.deadline - self.listen_for();
        let mut answered =
            self.calls.iter().filter(|it| matches!(it.outcome, Outcome::Answered(_)));
        answered.any(|call| telling.contains(&call.called_at))
    }

    /// The times at which a challenge may have left that an outage then held up. `None` while that
    /// is not yet known for all that left up to `latest`.
    pub(super) fn outages(
        &self,
        latest: Instant,
        now: Instant,
        watchdog: &Watchdog,
    ) -> Option<Vec<Range<Instant>>> {
        // We wait for the calls up to the first after the deadline, which a stall may have put off.
        let mut onwards = self.calls.iter().skip_while(|it| it.called_at < latest + self.deadline);
        let last = onwards.next().map_or(now, |call| call.called_at);
        let is_open = |call: &RollCall| {
            call.outcome == Outcome::Awaited && now < call.called_at + self.deadline
        };
        let may_yet_tell = |call: &RollCall| {
            is_open(call) && call.called_at <= last && self.tells_from(call, watchdog) <= latest
        };
        if self.calls.iter().any(may_yet_tell) {
            return None;
        }
        let usual = self.quickest();
        let outage = |call: &RollCall| {
            let until = self.recovered_at(call, usual, watchdog)?;
            Some(self.tells_from(call, watchdog)..until).filter(|it| it.start <= latest)
        };
        Some(self.calls.iter().filter(|call| !is_open(call)).filter_map(outage).collect())
    }

    /// When the earliest challenge left that a roll call tells of. An outage may begin at a
    /// challenge's deadline and just after a roll call, and we make none while we are stalled.
    fn tells_from(&self, call: &RollCall, watchdog: &Watchdog) -> Instant {
        let reach = self.deadline + self.interval();
        let before = |time| call.called_at.checked_sub(time).unwrap_or(call.called_at);
        let lately = before(2 * reach)..call.called_at;
        let stalled = (lately.end - lately.start) - watchdog.awake(lately);
        before(reach + stalled.min(reach))
    }

    /// The roll calls that took clearly longer than usual, our own stalls apart, and how long a break
    /// each may have met. One may have begun just after the roll call before.
    pub(super) fn breaks(&self, watchdog: &Watchdog) -> Vec<(Instant, Duration)> {
        let usual = self.quickest();
        let met = |&RollCall { called_at, outcome, .. }: &RollCall| {
            let Outcome::Answered(waited) = outcome else { return None };
            let excess = watchdog.awake(called_at..called_at + waited).saturating_sub(usual);
            (excess > self.interval() / 2).then(|| (called_at, excess + self.interval()))
        };
        self.calls.iter().filter(|call| call.is_answered_by_most).filter_map(met).collect()
    }

    /// If something other than our own stalls held up a roll call: when the connections will have
    /// caught up. TCP doubles its pauses, so that takes up to as long again as the outage.
    fn recovered_at(
        &self,
        call: &RollCall,
        usual: Duration,
        watchdog: &Watchdog,
    ) -> Option<Instant> {
        let (waited, allowed, length) = match call.outcome {
            Outcome::Answered(waited) => (waited, usual, 2 * waited),
            _ => (self.listen_for(), Duration::ZERO, self.longest_outage),
        };
        let unexplained = watchdog.awake(call.called_at..call.called_at + waited);
        (unexplained > allowed + self.deadline / 4).then_some(call.called_at + length)
    }

    fn quickest(&self) -> Duration {
        let wait = |call: &RollCall| match call.outcome {
            Outcome::Answered(wait) => Some(wait),
            _ => None,
        };
        self.calls.iter().filter_map(wait).min().unwrap_or_default()
    }
}
