//! When to ask the ledger for pads that other payers' unused lanes may be holding.

use std::time::Duration;

use super::lanes::Lane;
use super::nodes::Pads;
use super::{Command, Planner};

/// So long after an upload was turned away, its client is taken to be waiting still.
const RETRY_TIME: Duration = Duration::from_secs(10);
/// Under load, pads run out for moments all the time.
const LEAST_SHORTAGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct PadQueue {
    /// Until when some upload is taken to want a lane.
    wanted_until: Duration,
    /// Since when no lane has been unused, or could be opened.
    short_since: Option<Duration>,
    next_request: Duration,
    requests: usize,
}

impl PadQueue {
    pub(super) fn note_waiting_upload(&mut self, now: Duration) {
        self.wanted_until = now + RETRY_TIME;
    }

    pub(super) fn is_wanted(&self, now: Duration) -> bool {
        now < self.wanted_until
    }
}

impl Planner {
    /// An idle gateway asks too, since a balancer sends nothing to one that is not ready. But it waits
    /// two windows, because each lane that is taken back costs its owner a sector.
    pub(super) fn ask_for_pads(&mut self, now: Duration) {
        let (queue, profile) = (&mut self.pad_queue, &self.sectors.profile);
        let is_short = self.sectors.lack(Pads::Any, now);
        queue.short_since = is_short.then(|| queue.short_since.unwrap_or(now));
        let patience = if queue.is_wanted(now) { LEAST_SHORTAGE } else { 2 * profile.window() };
        if now < queue.next_request || queue.short_since.is_none_or(|at| now < at + patience) {
            return;
        }
        // The ledger refuses a sector whose nodes are only busy, so each is named in turn.
        let idle = self.sectors.open.iter().filter(|(_, sector)| {
            matches!(sector.lane, Lane::None { .. }) && self.sectors.works(sector, now)
        });
        let turn = queue.requests % self.sectors.open.len();
        self.commands.extend(idle.cycle().nth(turn).map(|(&id, _)| Command::AwaitPads(id)));
        queue.requests += 1;
        queue.next_request = now + profile.slot().max(LEAST_SHORTAGE);
    }
}
