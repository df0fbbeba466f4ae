//! A bound on how often a caller may ask.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use daemon::lock;

/// So many a second, with up to a second's worth at once.
pub struct Rate {
    gap: Duration,
    paid_until: Mutex<Instant>,
}

impl Rate {
    /// One that has not been drawn on.
    pub fn new(per_s: u32) -> Self {
        Self { gap: Duration::from_secs(1) / per_s, paid_until: Mutex::new(Instant::now()) }
    }

    /// Counts one, if there is room for it.
    pub fn allows(&self, now: Instant) -> bool {
        self.allows_many(1, now)
    }

    /// More than a second's worth is allowed too, and made up for afterwards.
    pub fn allows_many(&self, count: u32, now: Instant) -> bool {
        let mut paid_until = lock(&self.paid_until);
        let allowed = *paid_until < now + Duration::from_secs(1);
        if allowed {
            *paid_until = now.max(*paid_until) + self.gap * count;
        }
        allowed
    }
}
