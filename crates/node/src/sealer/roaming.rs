//! A seal that a receipt waits for leaves a core on which it runs slowly, if another is idle.
//!
//! Cores that look alike are not: one that shares its silicon with a busy neighbour is up to half
//! as slow again, for seconds on end, and a receipt waits for the slowest of three seals. The kernel
//! cannot see that, but it starts a new thread on the idlest other core. So that is how a seal moves.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use daemon::lock;

/// How many strides are timed together: under a tenth of a second, and far more than a move costs.
const LAP_STRIDES: usize = 12;
/// A lap is slow if it takes this many hundredths of the quickest.
const SLOW_PER_100: u64 = 112;

/// Remembers the quickest lap of any seal.
pub(super) struct Roaming {
    quickest_ns: AtomicU64,
    has_idle_core: fn() -> bool,
}

impl Roaming {
    pub(super) fn new(has_idle_core: fn() -> bool) -> Self {
        Self { quickest_ns: AtomicU64::new(u64::MAX), has_idle_core }
    }

    /// Calls `stride` for as long as it says that there is more to do.
    pub(super) fn run(&self, stride: impl FnMut() -> bool + Send) {
        let stride = Mutex::new(stride);
        thread::scope(|scope| self.stay(scope, &stride));
    }

    fn stay<'a>(
        &'a self,
        scope: &'a Scope<'a, '_>,
        stride: &'a Mutex<impl FnMut() -> bool + Send>,
    ) {
        loop {
            let began = Instant::now();
            if !(0..LAP_STRIDES).all(|_| lock(stride)()) {
                return;
            }
            let go_on = move || self.stay(scope, stride);
            if self.is_slow(began.elapsed())
                && (self.has_idle_core)()
                && thread::Builder::new().spawn_scoped(scope, go_on).is_ok()
            {
                return;
            }
        }
    }

    fn is_slow(&self, lap: Duration) -> bool {
        let lap_ns = lap.as_nanos() as u64;
        lap_ns / SLOW_PER_100 > self.quickest_ns.fetch_min(lap_ns, Relaxed) / 100
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    fn threads_for_three_slow_laps_and_a_stride(has_idle_core: fn() -> bool) -> usize {
        let mut strides = Vec::new();
        Roaming { quickest_ns: 0.into(), has_idle_core }.run(|| {
            thread::sleep(Duration::from_micros(10));
            strides.push(thread::current().id());
            strides.len() <= 3 * LAP_STRIDES
        });
        assert_eq!(strides.len(), 3 * LAP_STRIDES + 1);
        strides.iter().collect::<HashSet<_>>().len()
    }

    #[test]
    fn each_slow_lap_is_followed_by_a_move_and_no_stride_is_lost_or_repeated() {
        assert_eq!(threads_for_three_slow_laps_and_a_stride(|| true), 4);
    }

    #[test]
    fn with_no_core_idle_a_seal_stays_where_it_is() {
        assert_eq!(threads_for_three_slow_laps_and_a_stride(|| false), 1);
    }

    #[test]
    fn a_lap_is_slow_only_if_it_is_well_behind_the_quickest() {
        let roaming = Roaming::new(|| true);
        let slow = [100, 110, 80, 88, 100].map(|ms| roaming.is_slow(Duration::from_millis(ms)));
        assert_eq!(slow, [false, false, false, false, true]);
    }
}
