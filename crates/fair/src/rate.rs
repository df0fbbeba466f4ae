//! A bound on how much a caller may use each second: calls, bytes or seconds of processor time.
//!
//! This is the generic cell rate algorithm. `governor` has it too, but cannot charge for work whose
//! cost is known only afterwards.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use daemon::lock;

/// So much a second, which a caller may get ahead of by a burst.
pub struct Rate {
    per_s: f64,
    burst: Duration,
    paid_until: Mutex<Instant>,
}

impl Rate {
    /// One that allows a second's worth at once.
    pub fn new(per_s: u32) -> Self {
        Self::with_burst(per_s.into(), Duration::from_secs(1), Instant::now())
    }

    /// One that allows at once what accrues in `burst`. `per_s` must be positive.
    pub fn with_burst(per_s: f64, burst: Duration, now: Instant) -> Self {
        Self { per_s, burst, paid_until: Mutex::new(now) }
    }

    /// Counts one, if there is room for it.
    pub fn allows(&self, now: Instant) -> bool {
        self.allows_many(1, now)
    }

    /// More than a burst is allowed too, and made up for afterwards.
    pub fn allows_many(&self, count: u32, now: Instant) -> bool {
        let mut paid_until = lock(&self.paid_until);
        let allowed = *paid_until < now + self.burst;
        if allowed {
            *paid_until = now.max(*paid_until) + self.time_for(count.into());
        }
        allowed
    }

    /// Counts what has been used already, whether or not there was room for it.
    pub fn charge(&self, amount: f64, now: Instant) {
        let mut paid_until = lock(&self.paid_until);
        *paid_until = now.max(*paid_until) + self.time_for(amount);
    }

    /// How long until the caller is within its burst again.
    pub fn wait(&self, now: Instant) -> Duration {
        self.paid_until().saturating_duration_since(now + self.burst)
    }

    /// When all that has been counted will have been made up for.
    pub fn paid_until(&self) -> Instant {
        *lock(&self.paid_until)
    }

    fn time_for(&self, amount: f64) -> Duration {
        Duration::from_secs_f64(amount / self.per_s)
    }
}
