//! Leases, by which the holders of one key agree on who acts for it. Taking one freezes the key's lanes.

use protocol::calls::question::{Leeway, Unheeded};
use protocol::{LEASE_TICKS, LeaseId, PublicKey, Rejection, Tick};

use super::require;
use crate::Ledger;
use crate::state::{Lease, UnheededByLease};

/// Long enough for a gateway that was deposed to get back in touch, and to wait in its turn.
const CONTEST_TICKS: u32 = 600;

impl Ledger {
    /// The leeway passes on, since the gateways of earlier leases may still be using it.
    pub(super) fn take_lease(
        &mut self,
        author: PublicKey,
        id: LeaseId,
        after: Option<LeaseId>,
    ) -> Result<(), Rejection> {
        require(self.is_lease_free(author, after), Rejection::KeyInUse)?;
        let last = self.tables.leases.get(author).copied().unwrap_or_default();
        let until = self.head.tick.after(LEASE_TICKS);
        self.tables.leases.insert(author, Lease { id, until, is_awaited: false, ..last });
        // The new holder heeds every verifier until it says otherwise.
        if let Some(before) = self.tables.unheeded.remove(author).and_then(|it| it.now) {
            self.tables
                .unheeded
                .insert(author, UnheededByLease { now: None, before: Some(before) });
        }
        self.freeze_lanes(|_, lane| lane.terms.owner == author);
        Ok(())
    }

    pub(super) fn stop_heeding(
        &mut self,
        author: PublicKey,
        id: LeaseId,
        unheeded: Unheeded,
    ) -> Result<(), Rejection> {
        require(self.tables.leases.get(author).is_some_and(|it| it.id == id), Rejection::KeyInUse)?;
        let last = self.tables.unheeded.get(author).copied().unwrap_or_default();
        self.tables.unheeded.insert(author, UnheededByLease { now: Some(unheeded), ..last });
        Ok(())
    }

    pub(super) fn is_lease_free(&self, key: PublicKey, after: Option<LeaseId>) -> bool {
        let current = self.tables.leases.get(key);
        current.is_none_or(|held| after.map_or(held.until < self.head.tick, |it| it == held.id))
    }

    pub(super) fn keep_lease(&mut self, author: PublicKey, id: LeaseId) -> Result<(), Rejection> {
        let mut lease = self.kept_lease(author, id)?;
        if !lease.has_rival(self.head.tick) {
            let granted = Leeway { since: self.head.tick, epoch: self.committee().epoch };
            lease.leeway.get_or_insert(granted);
        }
        self.tables.leases.insert(author, lease);
        Ok(())
    }

    /// It names the grant, so a request that was delayed cannot end a later one.
    pub(super) fn renounce_leeway(
        &mut self,
        author: PublicKey,
        id: LeaseId,
        since: Tick,
    ) -> Result<(), Rejection> {
        let mut lease = self.kept_lease(author, id)?;
        lease.leeway.take_if(|leeway| leeway.since == since);
        self.tables.leases.insert(author, lease);
        Ok(())
    }

    pub(super) fn await_lease(&mut self, author: PublicKey) -> Result<(), Rejection> {
        let lease = *self.tables.leases.get(author).ok_or(Rejection::NotFound)?;
        self.tables.leases.insert(author, Lease { is_awaited: true, ..lease });
        Ok(())
    }

    /// One that has lapsed can still be kept, but never one that has been followed by another. Only
    /// a holder that outlives a rival's request makes a contest: one that has died has a successor.
    fn kept_lease(&self, author: PublicKey, id: LeaseId) -> Result<Lease, Rejection> {
        let held = self.tables.leases.get(author).filter(|held| held.id == id);
        let mut lease = *held.ok_or(Rejection::KeyInUse)?;
        lease.until = self.head.tick.after(LEASE_TICKS);
        if std::mem::take(&mut lease.is_awaited) {
            lease.contested_until = self.head.tick.after(CONTEST_TICKS);
        }
        Ok(lease)
    }
}
