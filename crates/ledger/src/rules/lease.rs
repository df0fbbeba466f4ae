//! Leases, by which the holders of one key agree on who acts for it. The ledger only keeps the record.

use protocol::{LEASE_TICKS, LeaseId, PublicKey, Rejection};

use super::require;
use crate::Ledger;

impl Ledger {
    pub(super) fn take_lease(
        &mut self,
        author: PublicKey,
        lease: LeaseId,
        after: Option<LeaseId>,
    ) -> Result<(), Rejection> {
        let now = self.head.tick;
        let current = self.tables.leases.get(author);
        let is_free = current.is_none_or(|&(held, until)| Some(held) == after || until < now);
        require(is_free, Rejection::KeyInUse)?;
        self.tables.leases.insert(author, (lease, now.after(LEASE_TICKS)));
        Ok(())
    }

    /// One that has lapsed can still be kept, but never one that has been followed by another.
    pub(super) fn keep_lease(
        &mut self,
        author: PublicKey,
        lease: LeaseId,
    ) -> Result<(), Rejection> {
        let is_held = self.tables.leases.get(author).is_some_and(|&(held, _)| held == lease);
        require(is_held, Rejection::KeyInUse)?;
        self.take_lease(author, lease, Some(lease))
    }
}
