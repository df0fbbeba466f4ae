//! Bodies that came by way of the disk, and have no receipt yet. A burst waits its turn, however
//! large. A line that stays long means that more is offered than can be sealed, and then waiting
//! would help nobody.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::Duration;

use daemon::lock;
use tokio::time::Instant;

/// More than `lanternvault put` has in flight, so that it is not turned away on its own account.
const MIN_LONG_BYTES: u64 = 272 << 20;
/// No body counts for more, so a few huge files do not make a long line.
const MOST_COUNTED_BYTES: u64 = 8 << 20;

/// One line for each tenant, which the gateway's configuration bounds.
pub(super) struct Backlogs {
    lines: Mutex<HashMap<String, Backlog>>,
    long_bytes: u64,
    patience: Duration,
}

#[derive(Default)]
struct Backlog {
    size_bytes: u64,
    long_since: Option<Instant>,
}

/// Dropping it leaves the line.
pub(super) struct Queued<'a> {
    lines: &'a Backlogs,
    tenant: String,
    size_bytes: u64,
}

impl Backlogs {
    /// A line is long if it has more than `busy_bytes`, which keep the network busy.
    pub(crate) fn new(busy_bytes: u64, patience: Duration) -> Self {
        Self { lines: Mutex::default(), long_bytes: busy_bytes.max(MIN_LONG_BYTES), patience }
    }

    /// `None` if the line is long, and has not been near empty for longer than the patience.
    pub(crate) fn join(&self, tenant: &str, size_bytes: u64, now: Instant) -> Option<Queued<'_>> {
        let mut lines = lock(&self.lines);
        let line = lines.entry(tenant.to_owned()).or_default();
        if line.size_bytes <= self.long_bytes / 2 {
            line.long_since = None;
        }
        if line.size_bytes >= self.long_bytes
            && *line.long_since.get_or_insert(now) + self.patience < now
        {
            return None;
        }
        let size_bytes = size_bytes.min(MOST_COUNTED_BYTES);
        line.size_bytes += size_bytes;
        Some(Queued { lines: self, tenant: tenant.to_owned(), size_bytes })
    }
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        if let Some(line) = lock(&self.lines.lines).get_mut(&self.tenant) {
            line.size_bytes -= self.size_bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_may_wait_but_a_line_that_stays_long_turns_its_own_tenant_away() {
        let (patience, now) = (Duration::from_secs(5), Instant::now());
        let (lines, later) = (Backlogs::new(0, patience), now + 2 * patience);
        let burst: Vec<_> = (0..1000).map(|_| lines.join("a", 1 << 20, now).unwrap()).collect();
        assert!(lines.join("a", 1, later).is_none());
        assert!(lines.join("b", 1, later).is_some());
        drop(burst);
        assert!(lines.join("a", 1, later).is_some());
    }
}
