//! Telling a person how far a transfer has got: a bar on a terminal, and now and then a line in a log.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, bail};
use daemon::lock;
use daemon::words::span;
use futures::{Stream, StreamExt};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use itertools::Itertools;

use crate::output::{count, note, one_line, size};

const REDRAW_PAUSE: Duration = Duration::from_millis(200);
const LOG_PAUSE: Duration = Duration::from_secs(10);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// No time is given if what is left is over this many times what the rate was measured on.
const MAX_EXTRAPOLATION: f64 = 500.0;

pub(super) struct Progress {
    bar: ProgressBar,
    files: u64,
    files_done: AtomicU64,
    skipped_bytes: AtomicU64,
    pace: Mutex<Pace>,
}

/// The mean rate over the later half of the transfer so far. Progress comes in steps that may be
/// minutes apart, and begins with a burst that fills the gateway's queue, so neither the last few
/// seconds nor the first say much.
#[derive(Default)]
struct Pace {
    /// When, and how many bytes had been moved by then. Only the first is from the earlier half.
    samples: VecDeque<(Duration, u64)>,
}

impl Pace {
    fn time_left(&mut self, now: Duration, moved_bytes: u64, left_bytes: u64) -> Option<Duration> {
        let last = self.samples.back().copied().unwrap_or_default();
        if self.samples.is_empty() {
            self.samples.push_back(last);
        }
        if last.1 < moved_bytes && last.0 + SAMPLE_INTERVAL <= now {
            self.samples.push_back((now, moved_bytes));
        }
        while self.samples.get(1).is_some_and(|(at, _)| *at <= now / 2) {
            self.samples.pop_front();
        }
        let (since, before_bytes) = self.samples[0];
        let ratio = left_bytes as f64 / moved_bytes.saturating_sub(before_bytes) as f64;
        (left_bytes > 0 && ratio <= MAX_EXTRAPOLATION).then(|| (now - since).mul_f64(ratio))
    }
}

/// One file's part in the whole. Dropping it counts the file as over, however it went.
pub(super) struct Share<'a> {
    whole: &'a Progress,
    size_bytes: u64,
    counted_bytes: AtomicU64,
}

impl Progress {
    pub(super) fn new(sizes: impl ExactSizeIterator<Item = u64>) -> Self {
        let style = ProgressStyle::with_template("{bar:24} {wide_msg}").expect("a valid template");
        let files = sizes.len() as u64;
        let bar = ProgressBar::new(sizes.sum()).with_style(style);
        Self {
            bar: bar.with_finish(ProgressFinish::AndClear),
            files,
            files_done: 0.into(),
            skipped_bytes: 0.into(),
            pace: Mutex::default(),
        }
    }

    pub(super) fn share(&self, size_bytes: u64) -> Share<'_> {
        Share { whole: self, size_bytes, counted_bytes: 0.into() }
    }

    /// Prints with the bar out of the way.
    pub(super) fn aside<T>(&self, print: impl FnOnce() -> T) -> T {
        self.bar.suspend(print)
    }

    /// Sees every transfer through, so that one bad file does not hold back a folder.
    pub(super) async fn follow(&self, outcomes: impl Stream<Item = Result<()>>) -> Result<()> {
        let outcomes: Vec<_> = tokio::select! {
            outcomes = outcomes.collect() => outcomes,
            never = self.tell() => match never {},
        };
        self.bar.finish_and_clear();
        fail_if_any(outcomes)
    }

    async fn tell(&self) -> std::convert::Infallible {
        let is_log = self.bar.is_hidden();
        loop {
            tokio::time::sleep(if is_log { LOG_PAUSE } else { REDRAW_PAUSE }).await;
            if is_log { note(self.words()) } else { self.bar.set_message(self.words()) }
        }
    }

    fn words(&self) -> String {
        let (done, all) = (self.bar.position(), self.bar.length().unwrap_or_default());
        let elapsed = self.bar.elapsed();
        let moved = done.saturating_sub(self.skipped_bytes.load(Relaxed));
        let time = match lock(&self.pace).time_left(elapsed, moved, all.saturating_sub(done)) {
            Some(left) => format!("about {} left", span(left)),
            None => format!("waiting, {} in", span(elapsed)),
        };
        let files = count(self.files, "file");
        format!(
            "{} of {files}, {} of {}; {time}",
            self.files_done.load(Relaxed),
            size(done),
            size(all)
        )
    }
}

/// Names every entry that failed, with its cause.
pub(super) fn fail_if_any(outcomes: impl IntoIterator<Item = Result<()>>) -> Result<()> {
    let (done, mut failures): (Vec<()>, Vec<_>) = outcomes.into_iter().partition_result();
    if failures.len() <= 1 {
        return failures.pop().map_or(Ok(()), Err);
    }
    failures.iter().for_each(|failure| note(one_line(failure)));
    let (failed, files) = (failures.len(), count((failures.len() + done.len()) as u64, "file"));
    bail!("{failed} of {files} failed, for the reasons above; the same command takes up the rest")
}

impl Share<'_> {
    /// So many of its bytes are through. A second attempt counts none of them twice.
    pub(super) fn reach(&self, bytes: u64) {
        self.advance(bytes);
    }

    /// So many were through before this command, and say nothing of its pace.
    pub(super) fn skip(&self, bytes: u64) {
        self.whole.skipped_bytes.fetch_add(self.advance(bytes), Relaxed);
    }

    /// All its bytes are through, but another share will count the file.
    pub(super) fn hand_on(self) {
        self.reach(self.size_bytes);
        std::mem::forget(self);
    }

    /// Returns how many of them are new.
    fn advance(&self, bytes: u64) -> u64 {
        let bytes = bytes.min(self.size_bytes);
        let new_bytes = bytes.saturating_sub(self.counted_bytes.fetch_max(bytes, Relaxed));
        self.whole.bar.inc(new_bytes);
        new_bytes
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.reach(self.size_bytes);
        self.whole.files_done.fetch_add(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_left_stays_near_the_truth_through_a_burst_and_long_pauses() {
        // A quarter goes at once, and then 64 MB every 40 s.
        let moved_mb = |second: u64| 1024 + second / 40 * 64;
        let ends = (4096 - 1024) / 64 * 40;
        let mut pace = Pace::default();
        for second in 1..ends {
            let moved = moved_mb(second);
            let left = pace.time_left(Duration::from_secs(second), moved, 4096 - moved);
            let truth = ends - second;
            assert!(
                left.is_none_or(|left| left.as_secs() <= 2 * truth + 80),
                "{left:?} at {second}"
            );
            assert!(second < 120 || left.is_some_and(|left| left.as_secs() >= truth / 2));
        }
        assert_eq!(Pace::default().time_left(LOG_PAUSE, 1000, 4 << 30), None);
    }

    #[test]
    fn bytes_that_are_sent_again_are_counted_once() {
        let progress = Progress::new([600, 400].into_iter());
        assert_eq!(progress.words(), "0 of 2 files, 0 B of 1.0 kB; waiting, 0 seconds in");
        let share = progress.share(600);
        [300, 100, 400].into_iter().for_each(|bytes| share.reach(bytes));
        assert!(progress.words().starts_with("0 of 2 files, 400 B of 1.0 kB; about "));
        drop(share);
        assert!(progress.words().starts_with("1 of 2 files, 600 B of 1.0 kB; about "));
    }
}
