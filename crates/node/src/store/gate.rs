//! What one disk's failures have shown of it, so that they hold up no work that can avoid it.

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use daemon::lock;
use itertools::Itertools;

/// A piece of a segment takes milliseconds, or a few seconds behind a large sync.
const READ_TIMEOUT: Duration = Duration::from_secs(8);
/// A write ends with a sync, which may have to flush much else.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// A timeout is counted in steps, so that a pause of the whole process uses up only one.
const TIMEOUT_STEPS: u32 = 8;
/// A read may be stuck on a bad block. It is the disk that hangs if reads of so many places get stuck
/// in a row, or of so many in all.
const MOST_STUCK_IN_A_ROW: usize = 2;
const MOST_STUCK: usize = 8;

/// The part of a disk that a call touches.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) enum Place {
    Slot(u32),
    Tables,
    File(PathBuf),
    Anywhere,
}

#[derive(Debug, Default)]
pub(crate) struct Gate {
    reads: Abandoned,
    /// How many places were stuck when a read last succeeded.
    bad_places: AtomicUsize,
    /// While there is one, no slot is written, since it could land on top of a later write.
    writes: Abandoned,
    /// The writes that are under way, each with the time at which a check first saw it.
    under_way: Mutex<Vec<(Weak<()>, Option<Instant>)>>,
    /// Whether a write, or a read for a new batch, has failed since the last test write that passed.
    is_suspect: AtomicBool,
}

impl Gate {
    /// Runs a read on a thread of its own, so that its caller gets away if the disk hangs.
    pub(crate) fn read<T: Send + 'static>(
        &self,
        place: Place,
        read: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        if self.are_reads_hung() || self.is_stuck_at(&place) {
            return Err(ErrorKind::TimedOut.into());
        }
        let outcome = self.reads.run(place, READ_TIMEOUT, read);
        outcome.inspect(|_| self.bad_places.store(self.reads.places().len(), Ordering::Relaxed))
    }

    pub(super) fn is_stuck_at(&self, place: &Place) -> bool {
        self.reads.places().contains(place)
    }

    fn are_reads_hung(&self) -> bool {
        let stuck = self.reads.places().len();
        let bad = self.bad_places.fetch_min(stuck, Ordering::Relaxed);
        stuck >= MOST_STUCK.min(bad + MOST_STUCK_IN_A_ROW)
    }

    /// The same for a change to the slots.
    pub(super) fn change(
        &self,
        change: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        self.check_answers()?;
        self.writes.run(Place::Anywhere, WRITE_TIMEOUT, change)
    }

    /// Runs a write unless the disk hangs, and notes a failure.
    pub(super) fn write<T>(&self, write: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let (running, mut under_way) = (Arc::new(()), lock(&self.under_way));
        under_way.retain(|(write, _)| write.strong_count() > 0);
        under_way.push((Arc::downgrade(&running), None));
        drop(under_way);
        let written = self.check_answers().and_then(|()| write());
        written.inspect_err(|_| self.suspect())
    }

    pub(super) fn suspect(&self) {
        self.is_suspect.store(true, Ordering::Relaxed);
    }

    /// Whether some write has outlasted the timeout. Those of pads and batches are never given up.
    pub(super) fn has_overdue_write(&self) -> bool {
        let mut under_way = lock(&self.under_way);
        let running = under_way.iter_mut().filter(|(write, _)| write.strong_count() > 0);
        let ages = running.map(|(_, seen)| seen.get_or_insert_with(Instant::now).elapsed());
        ages.max() > Some(WRITE_TIMEOUT)
    }

    /// Whether a write has failed, and this test write fails too.
    pub(super) fn still_fails(&self, test: impl FnOnce() -> io::Result<()>) -> bool {
        self.is_suspect.swap(false, Ordering::Relaxed) && self.write(test).is_err()
    }

    pub(super) fn is_hung(&self) -> bool {
        self.are_reads_hung() || !self.writes.places().is_empty()
    }

    fn check_answers(&self) -> io::Result<()> {
        if self.is_hung() { Err(ErrorKind::TimedOut.into()) } else { Ok(()) }
    }
}

/// The calls that have timed out. They cannot be cancelled.
#[derive(Debug, Default)]
struct Abandoned(Mutex<Vec<(Place, JoinHandle<()>)>>);

impl Abandoned {
    fn run<T: Send + 'static>(
        &self,
        place: Place,
        timeout: Duration,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (sender, outcome) = mpsc::channel();
        let thread =
            thread::Builder::new().name("disk".into()).spawn(move || _ = sender.send(call()))?;
        let step = |_| outcome.recv_timeout(timeout / TIMEOUT_STEPS).ok();
        (0..TIMEOUT_STEPS).find_map(step).unwrap_or_else(|| {
            lock(&self.0).push((place, thread));
            Err(ErrorKind::TimedOut.into())
        })
    }

    fn places(&self) -> Vec<Place> {
        let mut calls = lock(&self.0);
        calls.retain(|(_, thread)| !thread.is_finished());
        calls.iter().map(|(place, _)| place).unique().cloned().collect()
    }
}
