//! What uploads are waiting for, in words for the person who sent them.

use std::time::Duration;

use super::Planner;
use super::nodes::Pads;

/// A shorter wait is part of any upload.
const LONG_WAIT: Duration = Duration::from_secs(2);

/// What an upload can wait for, in the order in which it needs them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says what it means")]
pub enum Holdup {
    #[error("three storage nodes that answer")]
    Nodes,
    #[error("the storage nodes to seal what they have taken, which frees their pads")]
    Pads,
    #[error("the ledger to open a lane")]
    Lane,
    #[error("the storage nodes to take the bytes that the gateway is sending")]
    Transfer,
    #[error("the verifiers to sign receipts")]
    Verifiers,
}

impl Planner {
    /// What the oldest upload is waiting for, if it has waited for long.
    pub fn holdup(&self, now: Duration) -> Option<Holdup> {
        let queued = self.queues.iter().filter_map(|queue| Some((queue.oldest()?, None)));
        let (since, in_a_lane) = self.flights.waits().chain(queued).min()?;
        let outside = || {
            if !self.sectors.any_works(now) {
                Holdup::Nodes
            } else if self.sectors.lack(Pads::Unreserved, now) {
                Holdup::Pads
            } else {
                // It waits behind the batches that have left, unless it is due and has found no lane.
                let ahead = self.flights.waits().filter_map(|(_, holdup)| holdup).min();
                ahead.filter(|_| self.stalled_since.is_none()).unwrap_or(Holdup::Lane)
            }
        };
        (since + LONG_WAIT <= now).then(|| in_a_lane.unwrap_or_else(outside))
    }
}
