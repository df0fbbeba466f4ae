//! How much of something each tenant holds: disk, or places in a queue.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use daemon::lock;

/// What each tenant holds. Clones share their counts.
#[derive(Clone, Default)]
pub struct Quota(Arc<Mutex<Counts>>);

#[derive(Default)]
struct Counts {
    by_tenant: HashMap<String, u64>,
    total: u64,
}

/// Given back when dropped.
pub struct Permit {
    tally: Quota,
    tenant: String,
    amount: u64,
}

impl Quota {
    /// Holds `amount` more, if `fits` agrees to what the tenant, and everyone, would then hold.
    pub fn hold(
        &self,
        tenant: &str,
        amount: u64,
        fits: impl FnOnce(u64, u64) -> bool,
    ) -> Option<Permit> {
        let Counts { by_tenant, total } = &mut *lock(&self.0);
        let own = by_tenant.entry(tenant.into()).or_default();
        let after = (own.checked_add(amount)?, total.checked_add(amount)?);
        fits(after.0, after.1).then(|| {
            (*own, *total) = after;
            Permit { tally: self.clone(), tenant: tenant.into(), amount }
        })
    }

    /// What all tenants hold together.
    pub fn total(&self) -> u64 {
        lock(&self.0).total
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut counts = lock(&self.tally.0);
        counts.total -= self.amount;
        counts.by_tenant.entry(self.tenant.clone()).and_modify(|own| *own -= self.amount);
    }
}

/// Nobody holds more than is left for the others, so a newcomer always finds room.
pub fn is_fair(own: u64, total: u64, capacity: u64) -> bool {
    own.saturating_add(total) <= capacity
}
