//! What one disk's failures have shown of it, so that they hold up no work that can avoid it.

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use daemon::lock;

/// A piece of a segment takes milliseconds, or a few seconds behind a large sync.
const READ_TIMEOUT: Duration = Duration::from_secs(8);
/// The timeout is counted in steps, so that a pause of the whole process uses up only one.
const READ_TIMEOUT_STEPS: u32 = 8;
/// One read may be stuck on a bad block. With this many, it is the disk that hangs.
const MOST_HUNG_READS: usize = 2;

#[derive(Debug, Default)]
pub(super) struct Gate {
    /// The reads that timed out. They cannot be cancelled.
    abandoned: Mutex<Vec<JoinHandle<()>>>,
    /// Whether a write has failed since the last test write that passed.
    is_suspect: AtomicBool,
}

impl Gate {
    /// Runs a read on a thread of its own, so that its caller gets away if the disk hangs.
    pub(super) fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.check_answers()?;
        let (sender, outcome) = mpsc::channel();
        let thread =
            thread::Builder::new().name("read".into()).spawn(move || _ = sender.send(read()))?;
        let step = |_| outcome.recv_timeout(READ_TIMEOUT / READ_TIMEOUT_STEPS).ok();
        (0..READ_TIMEOUT_STEPS).find_map(step).unwrap_or_else(|| {
            lock(&self.abandoned).push(thread);
            Err(ErrorKind::TimedOut.into())
        })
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
        let mut abandoned = lock(&self.abandoned);
        abandoned.retain(|thread| !thread.is_finished());
        abandoned.len() >= MOST_HUNG_READS
    }

    fn check_answers(&self) -> io::Result<()> {
        if self.is_hung() { Err(ErrorKind::TimedOut.into()) } else { Ok(()) }
    }
}
