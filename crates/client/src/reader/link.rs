//! How fast replies can arrive, which decides how much a download asks for at once.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use net::Progress;
use proof::CHUNK_BYTES;
use tokio::time::Instant;

/// A rate is remembered for one to two times this.
const GENERATION: Duration = Duration::from_secs(10);
/// A node holds a whole slice in memory until it has left, and a short one is checked in one step.
const SLICE_TIME: Duration = Duration::from_secs(4);
/// Long enough to give a rate, since replies arrive in frames of 64 KiB.
const MIN_SLICE_BYTES: usize = 512 << 10;
/// A download has about this many slices in flight on a link that is full.
const SLICES_ON_A_FULL_LINK: f64 = 4.0;
/// What a download has in flight until a rate is known.
const FIRST_AHEAD_BYTES: usize = 33 << 20;
/// At this rate a whole segment fits in a slice, and a download has more in flight than at first.
pub(super) const QUICK_BYTES_PER_S: f64 = 4.2e6;
/// The link counts as full while the replies that have begun need this long to end.
const FULL_BACKLOG: Duration = Duration::from_secs(3);
/// With less than this arriving in all, the nodes are likelier to be at fault than the link.
const SLOWEST_LINK_BYTES_PER_S: f64 = 250e3;
/// Below this, a reply's frames are over a second apart.
const SLOW_BYTES_PER_S: f64 = 65_536.0;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const SAMPLES_KEPT: usize = 7;
/// How long the first replies may take to show a slow link's rate.
const TIME_TO_MEASURE: Duration = Duration::from_secs(6);
const FIRST_TRIAL_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_TRIAL_PAUSE: Duration = Duration::from_secs(16);
/// A trial costs a few hundred kilobytes however slow the link is. So on a very slow one, the pause
/// may grow until it carries this much of each reply, but not beyond the time below.
const BYTES_PER_TRIAL: usize = 1 << 20;
const LONGEST_SLOW_TRIAL_PAUSE: Duration = Duration::from_secs(64);

/// What a reader knows of its own link.
#[derive(Default)]
pub(super) struct Link {
    /// The best rate at which one long reply arrived in each of the last two generations, and when
    /// those began. The latest first. A slow node cannot lower it while another is quick.
    best: [Option<(Instant, f64)>; 2],
    /// The long replies that are awaited, with their sizes.
    awaited: Vec<(Weak<Progress>, usize)>,
    /// How much this process had received at times since some were awaited. The latest last.
    samples: VecDeque<(Instant, u64)>,
    /// Each reply's even share of the link, if that was full at the last sample.
    share_bytes_per_s: Option<f64>,
    /// When a full link was last asked for a second copy of a reply, and the pause after that.
    last_trial: Option<(Instant, Duration)>,
}

impl Link {
    /// Counts a long reply for as long as its `progress` is held.
    pub(super) fn await_reply(&mut self, progress: &Arc<Progress>, size_bytes: usize) {
        self.awaited.retain(|(progress, _)| progress.strong_count() > 0);
        if self.awaited.is_empty() {
            self.samples.clear();
        }
        self.awaited.push((Arc::downgrade(progress), size_bytes));
        self.sample(Instant::now());
    }

    pub(super) fn record(&mut self, bytes_per_s: f64, now: Instant) {
        match &mut self.best[0] {
            Some((began, best)) if now - *began < GENERATION => *best = best.max(bytes_per_s),
            _ => self.best = [Some((now, bytes_per_s)), self.best[0]],
        }
        self.sample(now);
    }

    fn sample(&mut self, now: Instant) {
        if self.samples.back().is_some_and(|(at, _)| now - *at < SAMPLE_INTERVAL) {
            return;
        }
        if self.samples.len() == SAMPLES_KEPT {
            self.samples.pop_front();
        }
        let total_bytes = net::received_bytes();
        self.samples.push_back((now, total_bytes));
        let (since, earlier_bytes) = self.samples[0];
        let rate =
            (total_bytes - earlier_bytes) as f64 / (now - since).max(SAMPLE_INTERVAL).as_secs_f64();
        let backlogs = self.awaited.iter().filter_map(|(progress, size_bytes)| {
            let received_bytes = progress.upgrade()?.received_bytes();
            (received_bytes > 0).then(|| size_bytes.saturating_sub(received_bytes) as f64)
        });
        let backlogs: Vec<_> = backlogs.collect();
        let is_full = rate >= SLOWEST_LINK_BYTES_PER_S
            && backlogs.iter().sum::<f64>() > rate * FULL_BACKLOG.as_secs_f64();
        self.share_bytes_per_s = is_full.then(|| rate / backlogs.len() as f64);
    }

    /// The rate that one more long reply can expect. It falls as more of them share a full link, so
    /// that they all ask for less.
    pub(super) fn bytes_per_s(&self, now: Instant) -> Option<f64> {
        let recent = self.best.iter().flatten().filter(|(began, _)| now - *began < 2 * GENERATION);
        let best = recent.map(|(_, best)| *best).reduce(f64::max)?;
        Some(self.share_bytes_per_s.map_or(best, |share| share.min(best)))
    }

    /// Whether long replies have lately been arriving, and all of them slowly.
    pub(super) fn is_slow(&self, now: Instant) -> bool {
        self.bytes_per_s(now).is_some_and(|rate| rate < SLOW_BYTES_PER_S)
    }

    /// Whether a long reply may be asked of one more node. On a full link that only slows it. But a
    /// slow node looks the same, so all reads together still get a trial now and then.
    pub(super) fn allows_another(&mut self, waited: Duration, now: Instant) -> bool {
        self.sample(now);
        // Until some node has been quicker, the link may be full even at such a rate.
        let may_be_full = match self.bytes_per_s(now) {
            Some(rate) => rate < SLOWEST_LINK_BYTES_PER_S,
            None => waited < TIME_TO_MEASURE,
        };
        if self.share_bytes_per_s.is_none() && !may_be_full {
            return true;
        }
        let longest = self.time_for(BYTES_PER_TRIAL, now);
        let longest = longest.clamp(LONGEST_TRIAL_PAUSE, LONGEST_SLOW_TRIAL_PAUSE);
        let pause = match self.last_trial {
            Some((at, pause)) if now - at < pause => return false,
            Some((at, pause)) if now - at < 2 * longest => pause * 2,
            _ => FIRST_TRIAL_PAUSE,
        };
        self.last_trial = Some((now, pause.min(longest)));
        true
    }

    /// How long a reply of this size can be expected to take.
    pub(super) fn time_for(&self, size_bytes: usize, now: Instant) -> Duration {
        let time = |rate: f64| Duration::from_secs_f64(size_bytes as f64 / rate.max(1.0));
        self.bytes_per_s(now).map_or(Duration::ZERO, time)
    }

    /// The most that one call should ask for, in whole chunks.
    pub(super) fn slice_bytes(&self, now: Instant) -> usize {
        let bytes = self.bytes_per_s(now).map_or(f64::MAX, |rate| rate * SLICE_TIME.as_secs_f64());
        (bytes as usize).max(MIN_SLICE_BYTES) / CHUNK_BYTES * CHUNK_BYTES
    }

    /// The most that one download should have in flight.
    pub(super) fn ahead_bytes(&self, now: Instant) -> usize {
        let ahead = |rate| (rate * SLICE_TIME.as_secs_f64() * SLICES_ON_A_FULL_LINK) as usize;
        self.bytes_per_s(now).map_or(FIRST_AHEAD_BYTES, ahead)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_node_shrinks_nothing_while_another_is_quick_and_a_slow_link_does() {
        let (mut link, start) = (Link::default(), Instant::now());
        link.record(100e6, start);
        link.record(20e3, start + GENERATION);
        assert!(link.slice_bytes(start + GENERATION) > 16 << 20);
        assert_eq!(link.slice_bytes(start + 2 * GENERATION), MIN_SLICE_BYTES);
        assert!(link.ahead_bytes(start + 2 * GENERATION) < MIN_SLICE_BYTES);
        assert_eq!(link.ahead_bytes(start + 3 * GENERATION), FIRST_AHEAD_BYTES);
    }
}
