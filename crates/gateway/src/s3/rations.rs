//! Each tenant's share of the memory that transfers take. A tenant that stalls its own transfers
//! waits for itself, and for nobody else. Keys with limits are lent to others, so each of them, and
//! all of them together, can take only a part of their tenant's share.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use daemon::lock;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::access::Caller;
use super::body::MAX_UNREAD_BYTES;

const RATION_BYTES: usize = 1 << 30;
const MIN_TRANSFER_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub(super) struct Rations(Mutex<HashMap<Holder, Arc<Semaphore>>>);

/// Given back when dropped.
pub(super) type Ration = Vec<OwnedSemaphorePermit>;

#[derive(PartialEq, Eq, Hash)]
enum Holder {
    LimitedKey(String),
    LimitedKeysOf(String),
    Tenant(String),
}

impl Rations {
    /// Waits for the most memory that a transfer of this size can hold at once.
    pub(super) async fn take(&self, caller: &Caller, size_bytes: u64) -> Ration {
        let mut shares = Vec::new();
        if let Some(key_id) = caller.key_id.as_ref().filter(|_| !caller.scope.is_unlimited()) {
            shares.push((Holder::LimitedKey(key_id.clone()), RATION_BYTES / 4));
            shares.push((Holder::LimitedKeysOf(caller.tenant.clone()), RATION_BYTES / 4 * 3));
        }
        shares.push((Holder::Tenant(caller.tenant.clone()), RATION_BYTES));
        let bytes = size_bytes.clamp(MIN_TRANSFER_BYTES, MAX_UNREAD_BYTES) as u32;
        let mut ration = Ration::new();
        for (holder, share_bytes) in shares {
            let fresh = || Arc::new(Semaphore::new(share_bytes));
            let share = lock(&self.0).entry(holder).or_insert_with(fresh).clone();
            ration.push(share.acquire_many_owned(bytes).await.expect("a ration is never closed"));
        }
        ration
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::tenants::{Access, Scope};

    #[tokio::test(start_paused = true)]
    async fn keys_with_limits_leave_room_for_each_other_and_for_their_owner() {
        let (rations, mut held, mut counts) = (Rations::default(), Vec::new(), Vec::new());
        for (id, access) in [Access::ReadOnly; 4].into_iter().chain([Access::ReadWrite]).enumerate()
        {
            let scope = Scope { access, bucket: None };
            let (key_id, authority) = (Some(id.to_string()), Default::default());
            let caller = Caller { tenant: "lab".into(), scope, key_id, authority };
            let take =
                || tokio::time::timeout(Duration::from_secs(1), rations.take(&caller, 1 << 30));
            let before = held.len();
            while let Ok(ration) = take().await {
                held.push(ration);
            }
            counts.push(held.len() - before);
        }
        assert_eq!(counts, [16, 16, 16, 0, 16]);
    }
}
