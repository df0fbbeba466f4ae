//! Notices when our own link is full, from how long the other verifiers' pulses wait on it.
//!
//! Nodes have no say in this: a queue counts only if it held up nearly every peer. Clocks are not
//! shared, so a pulse's wait is how much longer it took than the quickest from the same peer. Each
//! peer tells us in turn how long our pulses waited, which shows a queue on the way out.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use protocol::Committee;

use super::peers::nth_latest;
use super::{Beat, Pulse};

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
    inward: Waits,
    /// Of our own pulses, by the peer's word.
    outward: Waits,
    /// The longest inward wait that the peer has yet to be told of.
    untold: Duration,
}

/// When we learned of each late pulse, and how late it was.
#[derive(Default)]
struct Waits(VecDeque<(Instant, Duration)>);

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
        (pulse, echoed): (&Pulse, Instant),
        stalled: impl Fn(&Range<Instant>) -> Duration,
    ) {
        let Some(path) = self.paths.get_mut(seat) else { return };
        let beat = pulse.beat;
        let round_trip = now - echoed;
        let Some(path) = path.as_mut().filter(|path| path.beat.run == beat.run) else {
            let (waited, inward, outward, untold) = Default::default();
            let new = Path { beat, heard_at: now, waited, round_trip, inward, outward, untold };
            return *path = Some(new);
        };
        path.advance(now, beat, round_trip);
        let late = path.waited.saturating_sub(JITTER + stalled(&(now - path.waited..now)));
        path.inward.note(now, late);
        path.untold = path.untold.max(late);

        // A stall of ours between stamping a pulse and sending it looks the same to the peer.
        let theirs = Duration::from_millis(pulse.yours_waited_ms.into()).min(self.recent);
        let since = echoed.checked_sub(theirs).unwrap_or(echoed);
        path.outward.note(now, theirs.saturating_sub(stalled(&(since..now))));
    }

    /// What to tell the verifier in `seat` of how long its pulses have waited, since we last told it.
    pub(super) fn take_untold(&mut self, seat: usize) -> Duration {
        let path = self.paths.get_mut(seat).and_then(Option::as_mut);
        path.map(|path| std::mem::take(&mut path.untold)).unwrap_or_default()
    }

    /// How long a packet may have waited on its way in to us during a span.
    pub(super) fn queue(&self, span: &Range<Instant>) -> Duration {
        self.common_wait(span, |path| &path.inward)
    }

    /// The same on the way out.
    pub(super) fn outward_queue(&self, span: &Range<Instant>) -> Duration {
        self.common_wait(span, |path| &path.outward)
    }

    /// Since when fewer than f peers have been heard. Liars cannot bring that about, even beside
    /// peers that are down, while enough others are up for a slot's failures to stand.
    pub(super) fn quiet_since(&self) -> Option<Instant> {
        nth_latest(self.paths.iter().flatten().map(|path| path.heard_at), self.enough_prompt)
    }

    /// A silent peer tells nothing.
    fn common_wait(&self, span: &Range<Instant>, way: fn(&Path) -> &Waits) -> Duration {
        let heard = self.paths.iter().flatten().filter(|path| path.heard_at >= span.start);
        let mut waits: Vec<_> = heard.map(|path| way(path).longest(span, self.recent)).collect();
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
}

impl Waits {
    fn note(&mut self, now: Instant, late: Duration) {
        if !late.is_zero() {
            if self.0.len() == MAX_WAITS {
                self.0.pop_front();
            }
            self.0.push_back((now, late));
        }
    }

    /// Of the pulses that were on their way during a span, or within `before` of its start.
    fn longest(&self, span: &Range<Instant>, before: Duration) -> Duration {
        let recent = self.0.iter().rev().take_while(|&&(came, _)| came + before >= span.start);
        let during = recent.filter(|&&(came, late)| came <= span.end + late);
        during.map(|&(_, late)| late).max().unwrap_or_default()
    }
}
