//! Telling a sender that opens ever more puts from one that has sent a burst, or keeps a fixed number open.

use std::time::Duration;

/// The number goes on growing once it has risen so often. A burst of five seconds does not get there,
/// and nor do a few stock clients that start one after another.
const RISES: usize = 6;
const RISE_INTERVAL: Duration = Duration::from_secs(1);
const RISES_WITHIN: Duration = Duration::from_secs(60);
/// A rise adds one part in this many to the growth so far, so that wavering near a limit makes none.
const RISE_PARTS: usize = 20;

/// A sender's open puts, since its line was last empty.
#[derive(Default)]
pub(super) struct Growth {
    first: usize,
    peak: usize,
    at_last_rise: usize,
    /// The latest first.
    rises: [Option<Duration>; RISES],
}

impl From<usize> for Growth {
    fn from(open: usize) -> Self {
        let first = open - 1;
        Self { first, peak: first, at_last_rise: first, rises: [None; RISES] }
    }
}

impl Growth {
    /// Notes how many are open with a new one, and says whether that shows lasting growth.
    pub(super) fn goes_on(&mut self, open: usize, now: Duration) -> bool {
        if open <= self.peak {
            return false;
        }
        self.peak = open;
        if open - self.at_last_rise > (self.at_last_rise - self.first) / RISE_PARTS
            && self.rises[0].is_none_or(|last| last + RISE_INTERVAL <= now)
        {
            self.at_last_rise = open;
            self.rises.rotate_right(1);
            self.rises[0] = Some(now);
        }
        self.rises[RISES - 1].is_some_and(|at| now < at + RISES_WITHIN)
    }
}
