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
