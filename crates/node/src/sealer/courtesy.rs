//! Bulk and restores run on cores that nobody else wants, but never fall below a reserve.
//!
//! A low priority is not enough. The kernel takes a core with such a thread for a busy one, and so
//! puts two urgent seals on another. It takes a core with an idle thread for a free one, but may
//! starve that thread, which cannot raise itself again. So two threads take turns at one batch.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Condvar, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use client::lock;
use daemon::Priority;
use rustix::time::{ClockId, clock_gettime};

/// The share of a core on which a batch keeps up with a whole core that seals one by one.
pub(super) fn reserve(segments: usize) -> f64 {
    seal::wait_in_seals(segments) / segments as f64
}

/// Calls `stride` for as long as it says that there is more to do: on an idle thread, and on this
/// one whenever the work has had less than `reserve` of a core.
pub(super) fn work(reserve: f64, mut stride: impl FnMut() -> bool + Send) {
    if reserve >= 1.0 {
        while stride() {}
        return;
    }
    let turns = Turns::new(reserve, stride);
    thread::scope(|scope| {
        // Without a second thread the work is still done, only at the pace of its reserve.
        let _ = thread::Builder::new().spawn_scoped(scope, || turns.use_idle_cores());
        turns.keep_up();
    });
}

struct Turns<F> {
    /// `None` once it is done.
    stride: Mutex<Option<F>>,
    worked: Mutex<Option<Duration>>,
    ended: Condvar,
    reserve: f64,
    began: Instant,
    behind: AtomicBool,
}

impl<F: FnMut() -> bool> Turns<F> {
    fn new(reserve: f64, stride: F) -> Self {
        Self {
            stride: Mutex::new(Some(stride)),
            worked: Mutex::new(Some(Duration::ZERO)),
            ended: Condvar::new(),
            reserve,
            began: Instant::now(),
            behind: AtomicBool::new(false),
        }
    }

    fn use_idle_cores(&self) {
        if let Err(error) = daemon::lower_thread_priority(Priority::Idle) {
            tracing::debug!(%error, "cannot change a thread's priority");
        }
        while lock(&self.worked).is_some() {
            if self.behind.load(Relaxed) {
                thread::sleep(Duration::from_millis(10));
            } else {
                self.take_turn();
            }
        }
    }

    fn keep_up(&self) {
        loop {
            let worked = lock(&self.worked);
            let Some(due) = worked.map(|worked| self.began + worked.div_f64(self.reserve)) else {
                return;
            };
            let lead = due.saturating_duration_since(Instant::now());
            self.behind.store(lead.is_zero(), Relaxed);
            drop(self.ended.wait_timeout(worked, lead));
            if lead.is_zero() {
                self.take_turn();
            }
        }
    }

    fn take_turn(&self) {
        let mut stride = lock(&self.stride);
        let before = thread_time();
        if stride.as_mut().is_some_and(|stride| stride()) {
            lock(&self.worked).iter_mut().for_each(|worked| *worked += thread_time() - before);
        } else {
            (*stride, *lock(&self.worked)) = (None, None);
            self.ended.notify_one();
        }
    }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
