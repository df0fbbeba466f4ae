//! Notices when this process was paused or overloaded, since it is then not polled on time, or when
//! its link was full or cut, and says how much of a node's time that may have taken.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use protocol::Committee;

use super::Pulse;
use super::link::Link;

/// How often the watchdog must be fed.
const TICK: Duration = Duration::from_millis(10);
/// What timers are late by on a healthy machine.
const JITTER: Duration = Duration::from_millis(3);
const MAX_STALLS: usize = 4096;
/// A challenge and its proof wait for us, or on our link, at most so many times, a new connection
/// included. While they are on the wire or with the node, our stalls cost them nothing.
const WAITS_PER_EXCHANGE: u32 = 16;
/// So many of those waits may be on the way out: two for a new connection, the challenge, and the
/// acknowledgement that lets a long proof go on.
const OUTWARD_WAITS: u32 = 4;
/// How long we stay wary, and so how seldom a stall can take us by surprise.
const WARY_DEADLINES: u32 = 32;

pub(super) struct Watchdog {
    deadline: Duration,
    fed_at: Instant,
    /// In order, and not overlapping.
    stalls: VecDeque<Range<Instant>>,
    link: Link,
    /// The latest time in which we ran and heard no peers for long, so that our link was probably cut.
    cut_off: Range<Instant>,
    /// While the first connections to the nodes are made.
    warming_up: Range<Instant>,
    /// When stalls were last bad enough to expect more.
    bad_spell_at: Option<Instant>,
}

impl Watchdog {
    pub(super) fn new(committee: &Committee, deadline: Duration, now: Instant) -> Self {
        let (stalls, link) = (VecDeque::new(), Link::new(committee, deadline));
        let (cut_off, warming_up) = (now..now, now..now);
        Self { deadline, fed_at: now, stalls, link, cut_off, warming_up, bad_spell_at: None }
    }

    pub(super) fn next_meal(&self) -> Instant {
        self.fed_at + TICK
    }

    pub(super) fn feed(&mut self, now: Instant) {
        if now > self.next_meal() + JITTER {
            // A long pause leaves dead connections and full queues behind it.
            let long = now > self.fed_at + self.deadline;
            self.note(self.next_meal()..if long { now + self.deadline } else { now });
            self.review(now);
        }
        self.fed_at = self.fed_at.max(now);
        let is_long = |quiet: &Range<Instant>| self.awake(quiet.clone()) > self.deadline * 3 / 4;
        if let Some(quiet) = self.link.quiet_since().map(|since| since..self.fed_at).filter(is_long)
        {
            self.cut_off = quiet;
            self.bad_spell_at = Some(self.fed_at);
        }
    }

    /// A pulse has come that echoes our beat of `echoed`.
    pub(super) fn handle_pulse(
        &mut self,
        now: Instant,
        seat: usize,
        pulse: &Pulse,
        echoed: Instant,
    ) {
        self.feed(now);
        self.link.handle_pulse(now, seat, (pulse, echoed), |span| stalled(&self.stalls, span));
        self.review(now);
    }

    /// For our next pulse to the verifier in `seat`.
    pub(super) fn take_untold_ms(&mut self, seat: usize) -> u32 {
        self.link.take_untold(seat).as_millis().try_into().unwrap_or(u32::MAX)
    }

    fn review(&mut self, now: Instant) {
        let lately = self.lately(now);
        if self.lost(&lately) + self.lost_outward(&lately) > self.deadline / 8 {
            self.bad_spell_at = Some(now);
        }
    }

    fn note(&mut self, stall: Range<Instant>) {
        if let Some(last) = self.stalls.back_mut().filter(|last| stall.start <= last.end) {
            last.end = last.end.max(stall.end);
            return;
        }
        if self.stalls.len() == MAX_STALLS {
            self.stalls.pop_front();
        }
        self.stalls.push_back(stall);
    }

    pub(super) fn warm_up(&mut self, now: Instant) {
        self.warming_up = now..now + self.deadline;
    }

    pub(super) fn is_wary(&self, now: Instant) -> bool {
        self.bad_spell_at.is_some_and(|at| now < at + WARY_DEADLINES * self.deadline)
    }

    /// The last deadline's worth of time.
    pub(super) fn lately(&self, now: Instant) -> Range<Instant> {
        now.checked_sub(self.deadline).unwrap_or(now)..now
    }

    pub(super) fn link_queue(&self, now: Instant) -> Duration {
        let lately = self.lately(now);
        self.link.queue(&lately).max(self.link.outward_queue(&lately))
    }

    /// How much of a span was surely the node's own, if it was challenged at the start of it.
    pub(super) fn attention(&self, span: Range<Instant>) -> Duration {
        self.attention_given(span, Duration::ZERO)
    }

    /// The same, if the kernel is known to have `awaited` the node for so much of it. No stall of ours
    /// took any of that, but our link still may have.
    pub(super) fn attention_given(&self, span: Range<Instant>, awaited: Duration) -> Duration {
        self.awake(span.clone()).max(awaited).saturating_sub(self.lost_on_link(&span))
    }

    /// The same, but without allowing for queues on our link.
    pub(super) fn awake(&self, span: Range<Instant>) -> Duration {
        let lost = stalled(&self.stalls, &span) + overlap(&self.warming_up, &span);
        (span.end - span.start).saturating_sub(lost)
    }

    /// How much a queue on our way out may have delayed one exchange. Anyone can cause one, by asking for
    /// long replies. So it may excuse a proof that we have seen, but must never make us abstain.
    pub(super) fn lost_outward(&self, span: &Range<Instant>) -> Duration {
        OUTWARD_WAITS * self.link.outward_queue(span)
    }

    /// The most that we can have delayed one exchange during a span.
    fn lost(&self, span: &Range<Instant>) -> Duration {
        stalled(&self.stalls, span) + self.lost_on_link(span)
    }

    fn lost_on_link(&self, span: &Range<Instant>) -> Duration {
        let cut_off = self.cut_off.start.max(span.start)..self.cut_off.end.min(span.end);
        let cut_off = if cut_off.is_empty() { Duration::ZERO } else { self.awake(cut_off) };
        cut_off + WAITS_PER_EXCHANGE * self.link.queue(span)
    }
}

/// The longest stalls during a span, as many as one exchange can meet.
fn stalled(stalls: &VecDeque<Range<Instant>>, span: &Range<Instant>) -> Duration {
    let recent = stalls.iter().rev().take_while(|stall| stall.end > span.start);
    let mut lengths: Vec<_> = recent.map(|stall| overlap(stall, span)).collect();
    lengths.sort_unstable_by_key(|&length| Reverse(length));
    lengths.into_iter().take(WAITS_PER_EXCHANGE as usize).sum()
}

fn overlap(one: &Range<Instant>, other: &Range<Instant>) -> Duration {
    one.end.min(other.end).saturating_duration_since(one.start.max(other.start))
}
