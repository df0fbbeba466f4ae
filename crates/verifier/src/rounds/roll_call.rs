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

    /// An outage of half a deadline always leaves so long a time in which no roll call is answered.
    fn blind_spell(&self) -> Duration {
        self.deadline / 2 - self.interval() / 2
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
            let is_near = call.called_at <= latest + self.deadline + self.blind_spell()
                || self.tells_from(call, watchdog) <= latest;
            is_open(call) && call.called_at <= last && is_near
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

    /// Whether an outage may have gone unseen, from within the deadline of a challenge that `left` at
    /// this time and before its proof `arrived`. [`Self::outages`] puts a roll call's delay down to
    /// our stalls where it can, but the link may have been down during those stalls as well.
    pub(super) fn were_blind(
        &self,
        left: Instant,
        arrived: Option<Instant>,
        watchdog: &Watchdog,
    ) -> bool {
        let usual = self.quickest();
        let after = |time| self.calls.iter().filter(move |call| call.called_at > time);
        let is_blind_from = |start: Instant| {
            let end = start + self.blind_spell();
            let is_answered = |call: &RollCall| match call.outcome {
                Outcome::Answered(waited) => call.called_at + waited <= end + usual,
                Outcome::Awaited | Outcome::Unanswered => false,
            };
            // A node can end the roll calls by refusing its challenge, which must not pass for a stall.
            let next = after(start).next().map_or(end, |call| call.called_at.min(end));
            arrived.is_none_or(|arrived| end <= arrived)
                && !after(start).any(is_answered)
                && watchdog.awake(start..next) < 2 * self.interval()
        };
        // A stall that comes before the first roll call leaves the node nearly all of its time.
        let has_begun = after(left).any(|call| call.called_at < left + 2 * self.interval());
        let calls = after(left).map(|call| call.called_at);
        let starts = has_begun.then_some(left).into_iter().chain(calls);
        starts.take_while(|&start| start < left + self.deadline).any(is_blind_from)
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
