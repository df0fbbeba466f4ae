//! Telling a person how far a transfer has got: a bar on a terminal, and now and then a line in a log.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, bail};
use daemon::words::span;
use futures::{Stream, StreamExt};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::output::{count, note, one_line, size};

const REDRAW_PAUSE: Duration = Duration::from_millis(200);
const LOG_PAUSE: Duration = Duration::from_secs(10);

pub(super) struct Progress {
    bar: ProgressBar,
    files: u64,
    files_done: AtomicU64,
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
        Self { bar: bar.with_finish(ProgressFinish::AndClear), files, files_done: 0.into() }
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
        let mut failures: Vec<_> = outcomes.into_iter().filter_map(Result::err).collect();
        if failures.len() <= 1 {
            return failures.pop().map_or(Ok(()), Err);
        }
        failures.iter().for_each(|failure| note(one_line(failure)));
        let (failed, files) = (failures.len(), count(self.files, "file"));
        bail!(
            "{failed} of {files} failed, for the reasons above; the same command takes up the rest"
        )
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
        let time = match (self.bar.elapsed(), self.bar.eta()) {
            (elapsed, _) if done == 0 || done == all => format!("waiting, {} in", span(elapsed)),
            (_, left) => format!("about {} left", span(left)),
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

impl Share<'_> {
    /// So many of its bytes are through. A second attempt counts none of them twice.
    pub(super) fn reach(&self, bytes: u64) {
        let bytes = bytes.min(self.size_bytes);
        self.whole.bar.inc(bytes.saturating_sub(self.counted_bytes.fetch_max(bytes, Relaxed)));
    }

    /// So many were through before this command, and say nothing of its pace.
    pub(super) fn skip(&self, bytes: u64) {
        self.reach(bytes);
        self.whole.bar.reset_eta();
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
