//! Bounds on the memory that uploads hold, in all and for each tenant.

use std::sync::Arc;

use fair::Shares;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::SaveError;

/// Memory is counted in these, so that even an empty file counts.
const UNIT_BYTES: usize = 512;

pub(crate) struct Budget {
    all: Arc<Semaphore>,
    /// No tenant can take the last eighth from the others.
    tenants: Shares<String>,
}

/// Memory that is given back when this is dropped.
pub(crate) struct Reservation {
    _permits: [OwnedSemaphorePermit; 2],
}

impl Budget {
    pub(crate) fn new(size_bytes: usize) -> Self {
        let units = size_bytes / UNIT_BYTES;
        let all = Arc::new(Semaphore::new(units));
        Self { all, tenants: Shares::new(units - units / 8) }
    }

    /// Reserves memory if there is some now.
    pub(crate) fn take(&self, tenant: &str, size_bytes: usize) -> Result<Reservation, SaveError> {
        let units = units(size_bytes);
        let own = self.tenants.try_take(tenant.into(), units).ok_or(SaveError::Busy)?;
        let common = self.all.clone().try_acquire_many_owned(units).map_err(|_| SaveError::Busy)?;
        Ok(Reservation { _permits: [own, common] })
    }

    /// Reserves memory, in turn with others who wait.
    pub(crate) async fn wait(&self, tenant: &str, size_bytes: usize) -> Reservation {
        let units = units(size_bytes);
        let own = self.tenants.take(tenant.into(), units).await;
        let common = self.all.clone().acquire_many_owned(units).await.expect("it is never closed");
        Reservation { _permits: [own, common] }
    }
}

fn units(size_bytes: usize) -> u32 {
    size_bytes.div_ceil(UNIT_BYTES).max(1) as u32
}
