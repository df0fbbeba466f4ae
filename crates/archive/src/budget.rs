//! Bounds on the memory that uploads hold, in all and for each tenant.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use daemon::lock;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::SaveError;

/// Memory is counted in these, so that even an empty file counts.
const UNIT_BYTES: usize = 512;

pub(crate) struct Budget {
    all: Arc<Semaphore>,
    /// No tenant can take the last eighth from the others.
    tenant_units: usize,
    /// One for each tenant that has ever uploaded, which the gateway's configuration bounds.
    tenants: Mutex<HashMap<String, Arc<Semaphore>>>,
}

/// Memory that is given back when this is dropped.
pub(crate) struct Reservation {
    _permits: [OwnedSemaphorePermit; 2],
}

impl Budget {
    pub(crate) fn new(size_bytes: usize) -> Self {
        let units = size_bytes / UNIT_BYTES;
        let all = Arc::new(Semaphore::new(units));
        Self { all, tenant_units: units - units / 8, tenants: Mutex::default() }
    }

    /// Reserves memory if there is some now.
    pub(crate) fn take(&self, tenant: &str, size_bytes: usize) -> Result<Reservation, SaveError> {
        let take = |from: Arc<Semaphore>| {
            from.try_acquire_many_owned(units(size_bytes)).map_err(|_| SaveError::Busy)
        };
        Ok(Reservation { _permits: [take(self.of(tenant))?, take(self.all.clone())?] })
    }

    /// Reserves memory, in turn with others who wait.
    pub(crate) async fn wait(&self, tenant: &str, size_bytes: usize) -> Reservation {
        let wait = async |from: Arc<Semaphore>| {
            from.acquire_many_owned(units(size_bytes)).await.expect("it is never closed")
        };
        Reservation { _permits: [wait(self.of(tenant)).await, wait(self.all.clone()).await] }
    }

    fn of(&self, tenant: &str) -> Arc<Semaphore> {
        let fresh = || Arc::new(Semaphore::new(self.tenant_units));
        lock(&self.tenants).entry(tenant.to_owned()).or_insert_with(fresh).clone()
    }
}

fn units(size_bytes: usize) -> u32 {
    size_bytes.div_ceil(UNIT_BYTES).max(1) as u32
}
