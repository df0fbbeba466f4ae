//! How many unacknowledged bytes one connection may have.

use std::time::Duration;

/// Over two packets even on loopback, so that the peer never waits to acknowledge them.
const MIN_BYTES: usize = 192 << 10;
/// How long a connection's bytes may wait in the link's queue, beyond a round trip.
const QUEUE_DELAY: Duration = Duration::from_millis(25);
/// The peer can make its round trip look as long as it likes.
const MAX_PERIOD: Duration = Duration::from_millis(500);

/// The window is twice what the connection delivers in half a period. While the link has room, a window
/// is delivered in each round trip, so it doubles about that often. Once the link is full, it holds one
/// period's worth of the connection's part of the link.
pub(super) struct Window {
    bytes: usize,
    half_period: Duration,
    elapsed: Duration,
    delivered_bytes: usize,
    /// What was unacknowledged when this half began.
    backlog_bytes: usize,
}

impl Window {
    pub(super) fn new(round_trip: Duration) -> Self {
        let half_period = (2 * round_trip + QUEUE_DELAY).min(MAX_PERIOD) / 2;
        Self {
            bytes: MIN_BYTES,
            half_period,
            elapsed: Duration::ZERO,
            delivered_bytes: 0,
            backlog_bytes: 0,
        }
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Notes what was acknowledged during some time in which the connection was sending, and what is left.
    pub(super) fn record(&mut self, delivered_bytes: usize, left_bytes: usize, elapsed: Duration) {
        self.delivered_bytes += delivered_bytes;
        self.elapsed += elapsed;
        if self.elapsed < self.half_period {
            self.bytes = self.bytes.max(2 * self.delivered_bytes);
            return;
        }
        let periods = std::mem::take(&mut self.elapsed).div_duration_f64(2 * self.half_period);
        let delivered_bytes = std::mem::take(&mut self.delivered_bytes);
        // If the link kept up, a low rate shows only that there was little to send.
        let has_kept_up = delivered_bytes >= std::mem::replace(&mut self.backlog_bytes, left_bytes);
        let least_bytes = if has_kept_up { self.bytes } else { MIN_BYTES };
        self.bytes = least_bytes.max((delivered_bytes as f64 / periods) as usize);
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
            window.record(
                (rate(window) / 1000.0) as usize,
                window.bytes(),
                Duration::from_millis(1),
            );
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

    #[test]
    fn short_replies_on_an_empty_link_leave_the_window_open_for_the_next_long_one() {
        let round_trip = Duration::from_millis(80);
        let mut window = Window::new(round_trip);
        settle(&mut window, 1e9, round_trip);
        window.record(window.bytes(), 0, 2 * round_trip);
        let open_bytes = window.bytes();
        (0..2000).for_each(|_| window.record(1000, 80_000, Duration::from_millis(1)));
        assert_eq!(window.bytes(), open_bytes);
    }
}
