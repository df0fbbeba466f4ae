//! How many backlog batches may be in flight: a congestion window, as in TCP.
//!
//! Between regions a segment takes seconds to save, so it takes many at once to keep the nodes busy.
//! But more than the gateway's link or the verifiers can carry only makes every batch slow, those of
//! small files too.

use std::time::Duration;

/// It has fewer only while a link is too slow for them.
const MIN_BATCHES: usize = 4;
/// The most that may be in flight, for each second of a batch's good time. More short ones would
/// only form a queue, in which other tenants' files would wait.
const MAX_BATCHES_PER_S: f64 = 20.0;
/// It starts with one part in this many of that. Each doubling takes a batch's time, so a file of a few
/// gigabytes would otherwise be over before the window had grown.
const FIRST_PARTS: usize = 5;
/// A batch is in good time if it takes this long, and its bytes at [`TARGET_RATE`].
const TARGET_DELAY: Duration = Duration::from_secs(1);
/// In bytes a second.
const TARGET_RATE: f64 = 5e6;

pub(super) struct Depth {
    batches: usize,
    target: Duration,
    /// The least time that a batch has taken, which is presumably with no queue.
    quickest: Duration,
}

impl Depth {
    pub(super) fn new(segment_bytes: usize) -> Self {
        let target = TARGET_DELAY + Duration::from_secs_f64(segment_bytes as f64 / TARGET_RATE);
        Self {
            batches: MIN_BATCHES.max(most_batches(target) / FIRST_PARTS),
            target,
            quickest: Duration::MAX,
        }
    }

    pub(super) fn batches(&self) -> usize {
        self.batches
    }

    /// Whether a batch that has been leaving for this long shows that the link is full.
    pub(super) fn is_exceeded_by(&self, sending: Duration) -> bool {
        sending > self.target * 2
    }

    /// Notes a batch that a full link has held up.
    pub(super) fn congested(&mut self) {
        self.batches = self.batches.div_ceil(2);
    }

    /// Notes a batch that was saved while so many were in flight. Only a window that is in use
    /// grows, since one that is not says nothing of what the network can carry.
    pub(super) fn saved(&mut self, took: Duration, in_flight: usize) {
        self.quickest = self.quickest.min(took);
        if took > self.target.max(self.quickest * 2) {
            self.batches -= usize::from(self.batches > MIN_BATCHES);
        } else if 2 * in_flight >= self.batches {
            self.batches = most_batches(self.target).min(self.batches + 1);
        }
    }
}

fn most_batches(target: Duration) -> usize {
    (target.as_secs_f64() * MAX_BATCHES_PER_S) as usize
}
