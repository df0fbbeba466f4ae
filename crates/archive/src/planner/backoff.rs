//! Waiting before the next lane is begun, while busy nodes decline one first batch after another.
//!
//! A declined first batch costs its sector, since the ledger closes a sector with its empty lane. One
//! busy node is simply avoided. If other lanes fare no better the cause is common, and only time helps.

use std::time::Duration;

/// So many lanes in a row are tried without a pause.
const FREE_TRIES: u32 = 3;
/// It doubles with each further one.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const MAX_DOUBLINGS: u32 = 3;

#[derive(Default)]
pub(super) struct Backoff {
    declines: u32,
    declined_at: Duration,
    begun_at: Duration,
}

impl Backoff {
    /// Starts the next pause, so that the batches which have waited try only one lane between them.
    pub(super) fn begun(&mut self, now: Duration) {
        self.begun_at = now;
    }

    /// Batches that were on their way together count as one try.
    pub(super) fn declined(&mut self, sent: Duration, now: Duration) {
        if sent >= self.declined_at {
            (self.declines, self.declined_at) = (self.declines.saturating_add(1), now);
        }
    }

    /// Notes a first batch that all its nodes have signed for.
    pub(super) fn accepted(&mut self) {
        self.declines = 0;
    }

    pub(super) fn is_over(&self, now: Duration) -> bool {
        let pause = |doublings: u32| FIRST_PAUSE * (1 << doublings.min(MAX_DOUBLINGS));
        self.declines.checked_sub(FREE_TRIES).is_none_or(|it| self.begun_at + pause(it) <= now)
    }
}
