//! What one disk's failures have shown of it, so that they hold up no work that can avoid it.

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use daemon::lock;

/// A piece of a segment takes milliseconds, or a few seconds behind a large sync.
const READ_TIMEOUT: Duration = Duration::from_secs(8);
/// A write ends with a sync, which may have to flush much else.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// A timeout is counted in steps, so that a pause of the whole process uses up only one.
const TIMEOUT_STEPS: u32 = 8;
/// One read may be stuck on a bad block. With this many, it is the disk that hangs.
const MOST_HUNG_READS: usize = 2;

#[derive(Debug, Default)]
pub(crate) struct Gate {
    reads: Abandoned,
    /// While there is one, no slot is written, since it could land on top of a later write.
    writes: Abandoned,
    /// Whether a write has failed since the last test write that passed.
    is_suspect: AtomicBool,
}

impl Gate {
    /// Runs a read on a thread of its own, so that its caller gets away if the disk hangs.
    pub(crate) fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        if self.reads.count() >= MOST_HUNG_READS {
            return Err(ErrorKind::TimedOut.into());
        }
        self.reads.run("read", READ_TIMEOUT, read)
    }

    /// The same for a change to the slots.
    pub(super) fn change(
        &self,
        change: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        self.check_answers()?;
        self.writes.run("write", WRITE_TIMEOUT, change)
    }

    /// Runs a write unless the disk hangs, and notes a failure.
    pub(super) fn write<T>(&self, write: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let written = self.check_answers().and_then(|()| write());
        written.inspect_err(|_| self.is_suspect.store(true, Ordering::Relaxed))
    }

    /// Whether a write has failed, and this test write fails too.
    pub(super) fn still_fails(&self, test: impl FnOnce() -> io::Result<()>) -> bool {
        self.is_suspect.swap(false, Ordering::Relaxed) && self.write(test).is_err()
    }

    pub(super) fn is_hung(&self) -> bool {
        self.reads.count() >= MOST_HUNG_READS || self.writes.count() > 0
    }

    fn check_answers(&self) -> io::Result<()> {
        if self.is_hung() { Err(ErrorKind::TimedOut.into()) } else { Ok(()) }
    }
}

/// The calls that have timed out. They cannot be cancelled.
#[derive(Debug, Default)]
struct Abandoned(Mutex<Vec<JoinHandle<()>>>);

impl Abandoned {
    fn run<T: Send + 'static>(
        &self,
        name: &str,
        timeout: Duration,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (sender, outcome) = mpsc::channel();
        let thread =
            thread::Builder::new().name(name.into()).spawn(move || _ = sender.send(call()))?;
        let step = |_| outcome.recv_timeout(timeout / TIMEOUT_STEPS).ok();
        (0..TIMEOUT_STEPS).find_map(step).unwrap_or_else(|| {
            lock(&self.0).push(thread);
            Err(ErrorKind::TimedOut.into())
        })
    }

    fn count(&self) -> usize {
        let mut threads = lock(&self.0);
        threads.retain(|thread| !thread.is_finished());
        threads.len()
    }
}
