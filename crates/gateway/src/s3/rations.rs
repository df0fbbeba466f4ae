//! Each tenant's share of the memory that transfers take. A tenant that stalls its own transfers
//! waits for itself, and for nobody else.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use daemon::lock;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::body::MAX_UNREAD_BYTES;

const RATION_BYTES: usize = 1 << 30;
const MIN_TRANSFER_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub(super) struct Rations(Mutex<HashMap<String, Arc<Semaphore>>>);

impl Rations {
    /// Waits for the most memory that a transfer of this size can hold at once.
    pub(super) async fn take(&self, tenant: &str, size_bytes: u64) -> OwnedSemaphorePermit {
        let fresh = || Arc::new(Semaphore::new(RATION_BYTES));
        let ration = lock(&self.0).entry(tenant.into()).or_insert_with(fresh).clone();
        let bytes = size_bytes.clamp(MIN_TRANSFER_BYTES, MAX_UNREAD_BYTES) as u32;
        ration.acquire_many_owned(bytes).await.expect("a ration is never closed")
    }
}
