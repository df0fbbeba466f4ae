//! How many segments are filled at once, and how their batches are spread over time.
//!
//! If every free sector took a batch at once, they would all be busy together, and the next file
//! would wait for a whole append. So batches leave at even intervals while any is in flight.

use std::time::Duration;

/// With one segment, a file would often wait for a whole append before its own.
const MIN_WIDTH: usize = 2;
/// More than this shortens the wait very little, so it is exceeded only to keep batches short.
const AMPLE_WIDTH: usize = 8;
const MAX_WIDTH: usize = 24;
/// A batch grows to this many times its usual size, if that much is waiting.
const MAX_GROWTH: usize = 4;
/// A further segment is filled beside the others for each this many that the load would fill in a
/// segment's lifetime. That bounds the part that is left empty.
const SEGMENTS_PER_WIDTH: f64 = 8.0;
/// Each append costs the verifiers the same however short it is, and leaves half a page empty.
const MIN_INTERVAL: Duration = Duration::from_millis(40);
/// The time constant of the measured load.
const LOAD_MEMORY: Duration = Duration::from_secs(5);

pub(super) struct Spacing {
    /// The size at which a batch is long enough.
    batch_bytes: usize,
    /// The load at which one more segment is filled at once, in bytes a second.
    step_rate: f64,
    rate: f64,
    rate_at: Duration,
    last_sent: Duration,
}

/// A moving average of how long something takes, which one stall does not throw far off.
#[derive(Clone, Copy)]
pub(super) struct Typical(Duration);

impl Spacing {
    pub(super) fn new(batch_bytes: usize, segment_bytes: usize, segment_life: Duration) -> Self {
        let step_rate = SEGMENTS_PER_WIDTH * segment_bytes as f64 / segment_life.as_secs_f64();
        Self {
            batch_bytes,
            step_rate,
            rate: 0.0,
            rate_at: Duration::ZERO,
            last_sent: Duration::ZERO,
        }
    }

    pub(super) fn offered(&mut self, size_bytes: usize, now: Duration) {
        self.rate = self.rate(now) + size_bytes as f64 / LOAD_MEMORY.as_secs_f64();
        self.rate_at = now;
    }

    pub(super) fn sent(&mut self, now: Duration) {
        self.last_sent = now;
    }

    /// How long the next batch is to be. Batches leave at even intervals, so whatever this one leaves
    /// behind waits for at least one more, which soon costs more than a longer transfer does.
    pub(super) fn enough_bytes(&self, waiting_bytes: usize) -> usize {
        waiting_bytes.clamp(self.batch_bytes, self.batch_bytes * MAX_GROWTH)
    }

    /// When the next batch may leave, or `None` if it must wait for one of those in flight.
    pub(super) fn due(
        &self,
        in_flight: usize,
        append: Duration,
        now: Duration,
    ) -> Option<Duration> {
        let rate = self.rate(now);
        // Batches are three quarters full on average at this width, which leaves room for bursts.
        let needed = (rate * append.as_secs_f64() / (0.75 * self.batch_bytes as f64)) as usize;
        let most = needed.clamp(AMPLE_WIDTH, MAX_WIDTH);
        let width = (1 + (rate / self.step_rate) as usize).clamp(MIN_WIDTH, most);
        match in_flight {
            0 => Some(now),
            _ if in_flight >= width => None,
            _ => Some(self.last_sent + (append / width as u32).max(MIN_INTERVAL)),
        }
    }

    fn rate(&self, now: Duration) -> f64 {
        self.rate * (-now.saturating_sub(self.rate_at).div_duration_f64(LOAD_MEMORY)).exp()
    }
}

impl Typical {
    pub(super) fn new(guess: Duration) -> Self {
        Self(guess)
    }

    pub(super) fn get(self) -> Duration {
        self.0
    }

    pub(super) fn observe(&mut self, took: Duration) {
        self.0 = (self.0 * 7 + took.min(self.0 * 4 + MIN_INTERVAL)) / 8;
    }
}
