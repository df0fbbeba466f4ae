//! Keeping uploads from spending the credit that a tenant's next renewals need. Otherwise any key
//! that can upload could make files end, in buckets that it cannot even see.
//!
//! The reserve is a sum over all of a tenant's buckets, which is too much to read for every write.
//! It grows only as time passes or renewal is switched on, so a recent figure is enough to allow a
//! write. A write is refused only on a new figure, since a renewal or a deletion lowers it at once.

use std::collections::HashMap;
use std::sync::Mutex;

use daemon::lock;
use protocol::Credits;
use tokio::time::Instant;

use super::Accounts;
use crate::failure::Failure;

/// Each tenant's reserve, and the time until which it may be used.
#[derive(Default)]
pub(super) struct Reserves(Mutex<HashMap<String, (Credits, Instant)>>);

impl Accounts {
    /// All that a tenant was ever given, less its reserve, for a write that costs `charge`.
    pub(crate) async fn credit_above_reserve(
        &self,
        tenant: &str,
        charge: Credits,
    ) -> Result<Credits, Failure> {
        let credit = self.roster.now()?.credit_of(tenant);
        let less = |reserve: Credits| Credits(credit.0.saturating_sub(reserve.0));
        if charge == Credits::ZERO {
            return Ok(credit);
        }
        if let Some(reserve) = self.recent_reserve(tenant)
            && (reserve == Credits::ZERO
                || self.catalogue.can_pay(tenant.into(), charge, less(reserve)).await?)
        {
            return Ok(less(reserve));
        }
        let reserve = self.schedule.reserve(&self.dues(tenant).await?, self.leadership.window());
        let until = Instant::now() + self.profile.slot();
        lock(&self.reserves.0).insert(tenant.into(), (reserve, until));
        Ok(less(reserve))
    }

    /// Among steady writes, only the first that finds the figure old is sent for a new one.
    fn recent_reserve(&self, tenant: &str) -> Option<Credits> {
        let (mut reserves, now) = (lock(&self.reserves.0), Instant::now());
        let (reserve, until) = reserves.get_mut(tenant)?;
        if now < *until {
            return Some(*reserve);
        }
        // After a quiet time the figure may be far too low, so every write waits for a new one.
        if now < *until + self.profile.slot() {
            *until = now + self.profile.slot();
        }
        None
    }
}
