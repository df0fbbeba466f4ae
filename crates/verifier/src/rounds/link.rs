//! Notices when our own link is full, from how long the other verifiers' pulses wait on it.
//!
//! Nodes have no say in this: a queue counts only if it held up nearly every peer. Clocks are not
//! shared, so a pulse's wait is how much longer it took than the quickest from the same peer.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use protocol::Committee;

use super::Beat;

/// What pulses wait on a healthy link, and in a busy process at either end.
const JITTER: Duration = Duration::from_millis(25);
/// The quickest trip is forgotten at one part in so many, since a route may grow longer for good.
const FORGETTING: u32 = 1000;
/// A link that loses packets may spare one peer's few pulses for a while, and not the proofs.
const RECENT_DEADLINES: u32 = 4;
const MAX_WAITS: usize = 1024;

pub(super) struct Link {
    /// f: with so many prompt, the late ones may be just the liars and those with troubles of their own.
    enough_prompt: usize,
    recent: Duration,
    paths: Vec<Option<Path>>,
}

/// From one run of one peer to us.
struct Path {
    /// The latest pulse, when it came, and how long it had waited.
    beat: Beat,
    heard_at: Instant,
    waited: Duration,
    /// The youngest that an echo of ours has been on arrival.
    round_trip: Duration,
    /// When each late pulse came, and how late.
    waits: VecDeque<(Instant, Duration)>,
}

impl Link {
    pub(super) fn new(committee: &Committee, deadline: Duration) -> Self {
        let paths = committee.verifiers.iter().map(|_| None).collect();
        Self {
            enough_prompt: committee.one_honest() - 1,
            recent: RECENT_DEADLINES * deadline,
            paths,
        }
    }

    /// A pulse has come that echoes our beat of `echoed`. `stalled` tells how much of a span we lost ourselves.
    pub(super) fn handle_pulse(
        &mut self,
        now: Instant,
        seat: usize,
        (beat, echoed): (Beat, Instant),
        stalled: impl Fn(&Range<Instant>) -> Duration,
    ) {
        let Some(path) = self.paths.get_mut(seat) else { return };
        let round_trip = now - echoed;
        let Some(path) = path.as_mut().filter(|path| path.beat.run == beat.run) else {
            let (waited, waits) = Default::default();
            return *path = Some(Path { beat, heard_at: now, waited, round_trip, waits });
        };
        path.advance(now, beat, round_trip);
        let late = path.waited.saturating_sub(JITTER + stalled(&(now - path.waited..now)));
        if !late.is_zero() {
            if path.waits.len() == MAX_WAITS {
                path.waits.pop_front();
            }
            path.waits.push_back((now, late));
        }
    }

    /// How long a packet may have waited on our link during a span. A silent peer tells nothing.
    pub(super) fn queue(&self, span: &Range<Instant>) -> Duration {
        let heard = self.paths.iter().flatten().filter(|path| path.heard_at >= span.start);
        let mut waits: Vec<_> = heard.map(|path| path.longest_wait(span, self.recent)).collect();
        waits.sort_unstable();
        waits.into_iter().take(self.enough_prompt).max().unwrap_or_default()
    }
}

impl Path {
    /// The peer's clock shows the wait on the way here, and not its own stalls. But clocks drift and
    /// jump, so the wait is never taken to be more than the round trip has grown by on ours.
    fn advance(&mut self, now: Instant, beat: Beat, round_trip: Duration) {
        let (since, between) = (now - self.heard_at, beat.micros.abs_diff(self.beat.micros));
        let between = Duration::from_micros(between);
        let waited = match beat.micros < self.beat.micros {
            true => (self.waited + since).saturating_add(between),
            false => (self.waited + since).saturating_sub(between),
        };
        self.round_trip = round_trip.min(self.round_trip + since / FORGETTING);
        (self.beat, self.heard_at, self.waited) =
            (beat, now, waited.min(round_trip - self.round_trip));
    }

    /// Of the pulses that were on their way during a span, or within `before` of its start.
    fn longest_wait(&self, span: &Range<Instant>, before: Duration) -> Duration {
        let recent = self.waits.iter().rev().take_while(|&&(came, _)| came + before >= span.start);
        let during = recent.filter(|&&(came, late)| came <= span.end + late);
        during.map(|&(_, late)| late).max().unwrap_or_default()
    }
}
