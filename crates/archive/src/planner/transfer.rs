//! Telling a slow link from a node that holds up a batch.
//!
//! Sending a batch elsewhere helps only if its nodes are at fault. If the gateway's own link is
//! full, a second copy makes every batch later still. So a step that
//! takes long is compared with the others that are under way.

use std::time::Duration;

use protocol::REPLICAS;

/// The slowest uplink that is allowed for, in bytes a second. It bounds how long nodes that all
/// take their bytes slowly can hold a batch.
const LEAST_UPLINK_RATE: f64 = 1e6;
/// A node is behind if it has taken less than one part in this many of an equal share.
const SHARE_PARTS: f64 = 4.0;
/// How much of a batch may count as sent while it still waits in the gateway's buffers.
const BUFFERED_BYTES: usize = 512 << 10;
/// One connection may have this many times as much in its buffers as another.
const SIGNED_FACTOR: u32 = 8;
/// Progress is reported no more often than this, so the bytes may have left that much earlier.
const REPORT_INTERVAL: Duration = Duration::from_millis(50);
/// The time constant of the measured rate of delivery.
const RATE_MEMORY: Duration = Duration::from_secs(2);

/// How fast the nodes have lately signed for bytes, which the uplink can therefore carry.
#[derive(Default)]
pub(super) struct Delivery {
    rate: f64,
    rate_at: Duration,
}

/// One batch on its way to three nodes.
pub(super) struct Transfer {
    size_bytes: usize,
    sent_bytes: [usize; REPLICAS],
    moved_at: [Duration; REPLICAS],
    /// What each node would have taken, had all transfers shared equally what the gateway has sent.
    equal_share_bytes: f64,
    /// The same, on the slowest uplink.
    least_share_bytes: f64,
    /// The longest that the buffers of all transfers would have taken to drain, since it began.
    pub(super) drain_time: Duration,
    /// How long the quickest node took to sign.
    pub(super) first_signed_in: Option<Duration>,
}

impl Delivery {
    pub(super) fn signed(&mut self, size_bytes: usize, now: Duration) {
        self.rate = self.rate(now) + size_bytes as f64 / RATE_MEMORY.as_secs_f64();
        self.rate_at = now;
    }

    /// How long the buffers may take to drain while these copies of batches are unsigned.
    pub(super) fn drain_time(&self, sizes: impl Iterator<Item = usize>, now: Duration) -> Duration {
        let bytes: usize = sizes.map(|size_bytes| size_bytes.min(BUFFERED_BYTES)).sum();
        Duration::from_secs_f64(bytes as f64 / self.rate(now).max(LEAST_UPLINK_RATE))
    }

    fn rate(&self, now: Duration) -> f64 {
        self.rate * (-now.saturating_sub(self.rate_at).div_duration_f64(RATE_MEMORY)).exp()
    }
}

impl Transfer {
    pub(super) fn new(size_bytes: usize, now: Duration) -> Self {
        Self {
            size_bytes,
            sent_bytes: [0; REPLICAS],
            moved_at: [now; REPLICAS],
            equal_share_bytes: 0.0,
            least_share_bytes: 0.0,
            drain_time: Duration::ZERO,
            first_signed_in: None,
        }
    }

    /// Notes how much a node has taken in all, and returns how much of that is new.
    pub(super) fn advance(&mut self, seat: usize, sent_bytes: usize, now: Duration) -> usize {
        let new_bytes = sent_bytes.min(self.size_bytes).saturating_sub(self.sent_bytes[seat]);
        if new_bytes > 0 {
            self.sent_bytes[seat] += new_bytes;
            self.moved_at[seat] = now.saturating_sub(REPORT_INTERVAL).max(self.moved_at[seat]);
        }
        new_bytes
    }

    /// Notes bytes that the gateway has sent while so many nodes were being sent batches.
    pub(super) fn share_bytes(&mut self, bytes: usize, streams: usize) {
        self.equal_share_bytes += bytes as f64 / streams.max(1) as f64;
    }

    /// Notes time that has passed while so many nodes were being sent batches.
    pub(super) fn share_time(&mut self, passed: Duration, streams: usize) {
        self.least_share_bytes += passed.as_secs_f64() * LEAST_UPLINK_RATE / streams.max(1) as f64;
    }

    /// How long bytes that count as sent may still be on their way. The first signature shows how full
    /// the buffers are, by how much longer it took than it would with `no_queue`.
    pub(super) fn time_in_buffers(&self, no_queue: Duration) -> Duration {
        let queued = self.first_signed_in.map(|took| took.saturating_sub(no_queue));
        let most = queued.map_or(Duration::MAX, |queued| queued * SIGNED_FACTOR);
        self.drain_time.min(most)
    }

    /// How many of the nodes have yet to take the whole batch.
    pub(super) fn streams(&self) -> usize {
        self.sent_bytes.iter().filter(|sent| **sent < self.size_bytes).count()
    }

    /// Whether a node has taken some of the batch since this time, and has more to come.
    pub(super) fn is_moving(&self, seat: usize, since: Duration) -> bool {
        (1..self.size_bytes).contains(&self.sent_bytes[seat]) && self.moved_at[seat] > since
    }

    /// Whether a node has taken nothing since this time, or far less than its share.
    pub(super) fn is_behind(&self, seat: usize, since: Duration) -> bool {
        let due_bytes = self.equal_share_bytes.max(self.least_share_bytes) / SHARE_PARTS;
        self.moved_at[seat] <= since
            || self.sent_bytes[seat] < self.size_bytes.min(due_bytes as usize)
    }
}
