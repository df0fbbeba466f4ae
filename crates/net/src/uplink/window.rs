//! How many unacknowledged bytes one connection may have.

use std::time::Duration;

/// Over two packets even on loopback, so that the peer never waits to acknowledge them.
const MIN_BYTES: usize = 192 << 10;
/// How long a connection's bytes may wait in the link's queue, beyond a round trip.
const QUEUE_DELAY: Duration = Duration::from_millis(25);
/// The peer can make its round trip look as long as it likes.
const MAX_PERIOD: Duration = Duration::from_millis(500);

/// The window is what the connection delivers in one period. While the link has room, a window is
/// delivered in each round trip, so it at least doubles in each period. Once the link is full, it
/// holds one period's worth of the connection's part of the link.
pub(super) struct Window {
    bytes: usize,
    period: Duration,
    elapsed: Duration,
    delivered_bytes: usize,
}

impl Window {
    pub(super) fn new(round_trip: Duration) -> Self {
        let period = (2 * round_trip + QUEUE_DELAY).min(MAX_PERIOD);
        Self { bytes: MIN_BYTES, period, elapsed: Duration::ZERO, delivered_bytes: 0 }
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Notes what was acknowledged during some time in which the connection was sending.
    pub(super) fn record(&mut self, delivered_bytes: usize, elapsed: Duration) {
        self.delivered_bytes += delivered_bytes;
        self.elapsed += elapsed;
        if self.elapsed < self.period {
            self.bytes = self.bytes.max(self.delivered_bytes);
            return;
        }
        let periods = std::mem::take(&mut self.elapsed).div_duration_f64(self.period);
        let per_period = std::mem::take(&mut self.delivered_bytes) as f64 / periods;
        self.bytes = MIN_BYTES.max(per_period as usize);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends for two seconds, and returns the rate and the round trip at the end.
    fn settle(window: &mut Window, link_bytes_per_s: f64, round_trip: Duration) -> (f64, Duration) {
        let delay = |window: &Window| {
            round_trip.max(Duration::from_secs_f64(window.bytes() as f64 / link_bytes_per_s))
        };
        let rate = |window: &Window| window.bytes() as f64 / delay(window).as_secs_f64();
        for _ in 0..2000 {
            window.record((rate(window) / 1000.0) as usize, Duration::from_millis(1));
        }
        (rate(window), delay(window))
    }

    #[test]
    fn the_window_fills_a_long_fast_link_and_keeps_the_queue_short_when_the_link_slows() {
        let round_trip = Duration::from_millis(80);
        let mut window = Window::new(round_trip);
        assert!(settle(&mut window, 1e9, round_trip).0 > 0.99e9);

        let (rate, delay) = settle(&mut window, 25e6, round_trip);
        assert!(rate > 24.9e6);
        assert!(delay <= 2 * round_trip + QUEUE_DELAY, "{delay:?}");
    }
}
