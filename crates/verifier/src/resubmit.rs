//! When a vote is sent again, since consensus may lose it.

use std::time::{Duration, Instant};

/// A vote that the ledger does not show is submitted again after this long.
pub(crate) const RESUBMIT_AFTER: Duration = Duration::from_secs(1);

/// Whether it is time to submit a vote. If so, it will be again after [`RESUBMIT_AFTER`].
pub(crate) fn is_due(submit_at: &mut Instant, now: Instant) -> bool {
    let due = *submit_at <= now;
    if due {
        *submit_at = now + RESUBMIT_AFTER;
    }
    due
}
