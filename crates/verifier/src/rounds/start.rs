//! Tells the rounds that are new from those that an earlier run of this verifier may have seen.
//!
//! Neither our disk nor our peers can say how far that run got: the disk may be an old one, and the
//! peers may not yet know what was final. But a block that holds this run's number was made after it
//! began, and so was every later one.

use std::time::Instant;

use protocol::Vote;

use crate::resubmit::is_due;

pub(super) struct Start {
    run: u64,
    /// `None` once the ledger has shown the number.
    submit_at: Option<Instant>,
}

impl Start {
    pub(super) fn new(run: u64, now: Instant) -> Self {
        Self { run, submit_at: Some(now) }
    }

    pub(super) fn handle_ledger(&mut self, run: Option<u64>) {
        self.submit_at.take_if(|_| run == Some(self.run));
    }

    pub(super) fn is_recorded(&self) -> bool {
        self.submit_at.is_none()
    }

    pub(super) fn poll(&mut self, now: Instant) -> Option<Vote> {
        is_due(self.submit_at.as_mut()?, now).then_some(Vote::Started(self.run))
    }
}
