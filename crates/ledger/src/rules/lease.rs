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
        require(self.is_lease_free(author, after), Rejection::KeyInUse)?;
        self.tables.leases.insert(author, (lease, self.head.tick.after(LEASE_TICKS)));
        Ok(())
    }

    pub(super) fn is_lease_free(&self, key: PublicKey, after: Option<LeaseId>) -> bool {
        let current = self.tables.leases.get(key);
        current.is_none_or(|&(held, until)| after.map_or(until < self.head.tick, |it| it == held))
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
