//! What locks cost.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use catalogue::{LaterDues, LockChange};
use daemon::lock;
use metadata::Kind;
use metadata::lock::Lock;
use protocol::{Credits, Window};
use tokio::time::Instant;

use super::Accounts;
use crate::failure::Failure;

/// The sums over more locked versions than this are worked out only once a window.
const MANY_VERSIONS: usize = 1000;

/// Those sums for each tenant that has so many, and when to work them out again.
#[derive(Clone, Default)]
pub(super) struct Forecasts(Arc<Mutex<HashMap<String, Forecast>>>);

type Forecast = (Arc<LaterDues>, Instant);

impl Accounts {
    /// The renewals that a tenant's locked versions will take from its balance.
    pub(super) async fn later_dues(&self, tenant: &str) -> Result<Arc<LaterDues>, Failure> {
        let (catalogue, forecasts, name) =
            (self.catalogue.clone(), self.forecasts.clone(), tenant.to_owned());
        let (schedule, next) = (self.schedule, Instant::now() + self.profile.window());
        let work_out = async move {
            let later = Arc::new(catalogue.later_dues(name.clone(), schedule).await?);
            match later.versions > MANY_VERSIONS {
                true => lock(&forecasts.0).insert(name, (later.clone(), next)),
                false => lock(&forecasts.0).remove(&name),
            };
            Ok(later)
        };
        if let Some((later, until)) = lock(&self.forecasts.0).get_mut(tenant) {
            if *until <= Instant::now() {
                *until = next;
                tokio::spawn(work_out);
            }
            return Ok(later.clone());
        }
        work_out.await
    }

    /// Turns a lock's date into the ledger's time.
    pub(crate) fn dated(&self, lock: Lock) -> Result<Lock, Failure> {
        let last_window = match (lock.retention, self.leadership.calendar()) {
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

    /// Fails unless a tenant could set aside what this change needs.
    pub(crate) async fn check_credit(
        &self,
        tenant: &str,
        change: LockChange,
    ) -> Result<(), Failure> {
        let amount = change.set_aside;
        let credit = self.credit_for_lock(tenant, amount, change).await?;
        let can_pay = self.catalogue.can_pay(tenant.into(), amount, credit).await?;
        can_pay.then_some(()).ok_or(Failure::TooLittleToLock(amount))
    }
}
