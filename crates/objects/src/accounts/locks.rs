//! What locks cost.

use metadata::Kind;
use metadata::lock::Lock;
use protocol::{Credits, Window};

use super::Accounts;
use crate::failure::Failure;

impl Accounts {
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

    /// Fails unless a tenant could set this much aside now.
    pub(crate) async fn check_credit(&self, tenant: &str, amount: Credits) -> Result<(), Failure> {
        let credit = self.credit_above_reserve(tenant, amount).await?;
        let can_pay = self.catalogue.can_pay(tenant.into(), amount, credit).await?;
        can_pay.then_some(()).ok_or(Failure::TooLittleToLock(amount))
    }
}
