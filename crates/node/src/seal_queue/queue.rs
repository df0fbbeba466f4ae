//! What to seal next, and when. There are no threads or clocks here.
//!
//! A segment costs up to seven times less in a full batch than alone. So segments wait for each
//! other, earliest deadline first, until the lanes are full or the slack is no longer ample.

use std::time::{Duration, Instant};

use super::pace::Pace;

/// A batch starts while it could still take this many times longer than it lately has.
const AMPLE_SLACK: u32 = 3;
/// With less than this, a batch is late: it gives way to nothing, and may take an extra thread.
pub(super) const LEAST_SLACK: u32 = 2;

/// A segment that waits to be sealed.
#[derive(Debug)]
pub(super) struct Entry<T> {
    pub(super) seal: seal::Params,
    /// When it must be sealed. A spare pad has no deadline.
    pub(super) deadline: Option<Instant>,
    /// When it stops waiting for others, however much slack there is.
    pub(super) ripe: Instant,
    pub(super) work: T,
}

/// The segments that wait, and the number of batches that run.
#[derive(Debug)]
pub(super) struct Queue<T> {
    threads: usize,
    lanes: usize,
    running: usize,
    /// By deadline.
    waiting: Vec<Entry<T>>,
}

impl<T> Queue<T> {
    pub(super) fn new(threads: usize, lanes: usize) -> Self {
        Self { threads, lanes, running: 0, waiting: Vec::new() }
    }

    pub(super) fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub(super) fn is_idle(&self) -> bool {
        self.running == 0
    }

    pub(super) fn add(&mut self, entry: Entry<T>) {
        let rank = |entry: &Entry<T>| (entry.deadline.is_none(), entry.deadline);
        let position = self.waiting.partition_point(|other| rank(other) <= rank(&entry));
        self.waiting.insert(position, entry);
    }

    /// Drops the segments that nobody waits for any more.
    pub(super) fn retain(&mut self, is_wanted: impl Fn(&T) -> bool) {
        self.waiting.retain(|entry| is_wanted(&entry.work));
    }

    /// Has all that waits now stop waiting for others by this time.
    pub(super) fn ripen(&mut self, by: Instant) {
        self.waiting.iter_mut().for_each(|entry| entry.ripe = entry.ripe.min(by));
    }

    /// A batch to start now, all with one seal. Call [`Self::finish`] when it ends.
    pub(super) fn start(&mut self, pace: &Pace, now: Instant) -> Option<Vec<Entry<T>>> {
        let Entry { seal, deadline, .. } = *self.waiting.first()?;
        let left = deadline.map_or(Duration::MAX, |it| it.saturating_duration_since(now));
        let rounds = self.waiting.len().div_ceil(self.threads * self.lanes) as u32;
        let needed = pace.at_worst(&seal, self.waiting.len().min(self.lanes)) * rounds;

        let is_ready = self.waiting.len() >= self.lanes
            || left <= needed * AMPLE_SLACK
            || self.waiting.iter().any(|entry| entry.ripe <= now);
        let is_late = left <= needed * LEAST_SLACK;
        let threads = if is_late { 2 * self.threads } else { self.threads };
        if !is_ready || self.running >= threads {
            return None;
        }

        // Narrow batches cost more, but end sooner if there is a core for each.
        let in_time = |width: &usize| pace.on_a_core(&seal, *width) * 3 / 2 <= left;
        let share = self.waiting.len().div_ceil(self.threads.saturating_sub(self.running).max(1));
        let width = (1..=self.lanes).take_while(in_time).count().max(share).min(self.lanes);
        self.running += 1;
        Some(self.waiting.extract_if(.., |entry| entry.seal == seal).take(width).collect())
    }

    /// A batch has ended, sealed or not.
    pub(super) fn finish(&mut self) {
        self.running -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const SEAL: seal::Params = seal::Params::RIG;

    /// One seal takes 4 s, up to eight take 6 s, and sixteen take 8 s.
    fn pace() -> Pace {
        let mut pace = Pace::new(|segments| match segments {
            1 => 1.0,
            2..=8 => 1.5,
            _ => 2.0 * segments.div_ceil(16) as f64,
        });
        pace.record(1, SEAL.steps(), 4 * SECOND, 4 * SECOND);
        pace
    }

    /// A queue of segments that are named by the seconds until they are due.
    fn queue_of(threads: usize, due_s: impl IntoIterator<Item = u32>, now: Instant) -> Queue<u32> {
        let mut queue = Queue::new(threads, 16);
        for work in due_s {
            let deadline = now + work * SECOND;
            queue.add(Entry { seal: SEAL, deadline: Some(deadline), ripe: deadline, work });
        }
        queue
    }

    fn start(queue: &mut Queue<u32>, pace: &Pace, now: Instant) -> Vec<u32> {
        queue.start(pace, now).into_iter().flatten().map(|entry| entry.work).collect()
    }

    #[test]
    fn segments_wait_for_each_other_until_the_slack_is_no_longer_ample() {
        let now = Instant::now();
        let mut queue = queue_of(4, [60, 50, 55], now);
        assert_eq!(start(&mut queue, &pace(), now + 31 * SECOND), [0; 0]);
        assert_eq!(start(&mut queue, &pace(), now + 33 * SECOND), [50, 55, 60]);
    }

    #[test]
    fn a_machine_that_was_lately_busy_starts_sooner() {
        let now = Instant::now();
        let mut pace = pace();
        pace.record(1, SEAL.steps(), 4 * SECOND, 12 * SECOND);
        assert_eq!(start(&mut queue_of(4, [60, 50], now), &pace, now), [50, 60]);
    }

    #[test]
    fn full_lanes_start_at_once_with_the_earliest_deadlines_and_spare_pads_come_last() {
        let now = Instant::now();
        let mut queue = queue_of(1, [], now);
        queue.add(Entry { seal: SEAL, deadline: None, ripe: now, work: 0 });
        queue_of(1, (100..117).rev(), now).waiting.into_iter().for_each(|it| queue.add(it));
        assert_eq!(start(&mut queue, &pace(), now), Vec::from_iter(100..116));
        assert_eq!(start(&mut queue, &pace(), now), [0; 0], "the only thread is taken");
        queue.finish();
        assert_eq!(start(&mut queue, &pace(), now), [116, 0]);
    }

    #[test]
    fn a_late_segment_does_not_wait_for_a_running_batch() {
        let now = Instant::now();
        let mut queue = queue_of(1, [100; 16], now);
        assert_eq!(start(&mut queue, &pace(), now).len(), 16);
        queue.waiting = queue_of(1, [11], now).waiting;
        assert_eq!(start(&mut queue, &pace(), now), [0; 0]);
        assert_eq!(start(&mut queue, &pace(), now + 4 * SECOND), [11]);
    }

    #[test]
    fn segments_that_have_no_time_for_lanes_are_spread_over_the_threads() {
        let now = Instant::now();
        let mut queue = queue_of(4, [7; 4], now);
        assert_eq!([(); 5].map(|()| start(&mut queue, &pace(), now).len()), [1, 1, 1, 1, 0]);
    }

    #[test]
    fn a_hurry_ends_the_wait_and_two_seals_never_share_a_batch() {
        let now = Instant::now();
        let mut queue = queue_of(4, [100, 101, 102], now);
        queue.waiting[1].seal = seal::Params::new(1 << 20, 30).unwrap();
        queue.ripen(now);
        assert_eq!([(); 2].map(|()| start(&mut queue, &pace(), now)), [vec![100, 102], vec![101]]);
    }

    #[test]
    fn capacity_counts_whole_batches_and_leaves_a_quarter_for_repairs() {
        let capacity = |pace: &Pace, seconds| pace.capacity(&SEAL, 4, seconds * SECOND, 100);
        assert_eq!([3, 5, 7, 15, 450].map(|it| capacity(&pace(), it)), [0, 3, 24, 48, 100]);
        assert_eq!(capacity(&Pace::new(|_| 1.0), 450), 0, "nothing has been measured");
    }

    #[test]
    fn capacity_falls_on_a_busy_machine_but_not_to_nothing() {
        let capacity = |wall_s| {
            let mut pace = pace();
            pace.record(1, SEAL.steps(), 4 * SECOND, wall_s * SECOND);
            pace.capacity(&SEAL, 4, 15 * SECOND, 100)
        };
        assert_eq!([4, 14, 24, 400].map(capacity), [48, 24, 3, 1]);
    }
}
