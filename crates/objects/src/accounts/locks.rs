//! What locks cost.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use catalogue::{LaterDues, LockChange};
use daemon::lock;
use metadata::Kind;
use metadata::lock::Lock;
use protocol::{Credits, Window};

use super::Accounts;
use crate::failure::Failure;

/// The sums over more locked versions than this are worked out only once a window.
const MANY_VERSIONS: usize = 1000;

/// Those sums, for each tenant that has so many.
#[derive(Default)]
pub(super) struct Forecasts(Mutex<HashMap<String, Arc<LaterDues>>>);

impl Accounts {
    /// The renewals that a tenant's locked versions will take from its balance.
    pub(super) async fn later_dues(&self, tenant: &str) -> Result<Arc<LaterDues>, Failure> {
        if let Some(later) = lock(&self.forecasts.0).get(tenant) {
            return Ok(later.clone());
        }
        self.work_out_forecast(tenant).await
    }

    /// Every gateway does this once a window, whether or not anybody asks.
    pub(crate) async fn refresh_forecasts(&self) -> Result<(), Failure> {
        let tenants = Vec::from_iter(lock(&self.forecasts.0).keys().cloned());
        for tenant in tenants {
            self.work_out_forecast(&tenant).await?;
        }
        Ok(())
    }

    async fn work_out_forecast(&self, tenant: &str) -> Result<Arc<LaterDues>, Failure> {
        let later = Arc::new(self.catalogue.later_dues(tenant.into(), self.schedule).await?);
        match later.versions > MANY_VERSIONS {
            true => lock(&self.forecasts.0).insert(tenant.into(), later.clone()),
            false => lock(&self.forecasts.0).remove(tenant),
        };
        Ok(later)
    }

    /// Turns a lock's date into the ledger's time.
    pub(crate) fn dated(&self, lock: Lock) -> Result<Lock, Failure> {
        let last_window = match (lock.retention, self.leadership.calendar_for_locks()) {
            (None, _) => Window(0),
            (Some(retention), Some(calendar)) => calendar.window_outlasting(retention.until),
            (Some(_), None) => return Err(Failure::unconfirmed("the ledger's time is not known")),
        };
        Ok(Lock { last_window, ..lock })
    }

    /// Dates a new file's lock, and gives the credit that must be set aside for it.
    pub(crate) fn price_lock(&self, kind: &mut Kind) -> Result<Credits, Failure> {
        match kind {
            Kind::File(file) if file.lock != Lock::default() => {
                file.lock = self.dated(file.lock)?;
                Ok(self.schedule.lock_price(&file.lock, self.rent(file.size_bytes)))
            }
            _ => Ok(Credits::ZERO),
        }
    }

    /// The credit that a change to a lock may draw on, if it costs `charge` in all.
    pub(crate) async fn credit_for_lock(
        &self,
        tenant: &str,
        charge: Credits,
        change: LockChange,
    ) -> Result<Credits, Failure> {
        let credit = self.credit_above_reserve(tenant, charge).await? + change.from_reserve;
        Ok(credit.min(self.roster.now()?.credit_of(tenant)))
    }

    /// Fails unless a tenant could pay for the entry of this change, and set aside what it needs.
    pub(crate) async fn check_credit(
        &self,
        tenant: &str,
        entry_price: Credits,
        change: LockChange,
    ) -> Result<(), Failure> {
        let amount = entry_price + change.set_aside;
        let credit = self.credit_for_lock(tenant, amount, change).await?;
        let can_pay = self.catalogue.can_pay(tenant.into(), amount, credit).await?;
        can_pay.then_some(()).ok_or(Failure::TooLittleToLock(change.set_aside))
    }
}
