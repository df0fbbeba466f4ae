//! Each tenant's share of the memory that transfers take. A tenant that stalls its own transfers
//! waits for itself, and for nobody else. Keys with limits are lent to others, so each of them, and
//! all of them together, can take only a part of their tenant's share.
//!
//! All tenants draw on one pool. If a few of them empty it, each of the others can still have one
//! transfer of any size, from a reserve.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use daemon::lock;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::access::Caller;
use super::body::MAX_UNREAD_BYTES;

const RATION_BYTES: usize = 1 << 30;
const POOL_BYTES: usize = 2 << 30;
const RESERVE_BYTES: usize = 1 << 30;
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
    Pool,
    Reserve,
    InReserve(String),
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
        let mut ration = self.take_from(shares, bytes).await;
        let in_reserve = (Holder::InReserve(caller.tenant.clone()), MAX_UNREAD_BYTES as usize);
        ration.extend(tokio::select! {
            biased;
            common = self.take_from(vec![(Holder::Pool, POOL_BYTES)], bytes) => common,
            spare = self.take_from(vec![in_reserve, (Holder::Reserve, RESERVE_BYTES)], bytes) => spare,
        });
        ration
    }

    async fn take_from(&self, shares: Vec<(Holder, usize)>, bytes: u32) -> Ration {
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

    #[tokio::test(start_paused = true)]
    async fn all_tenants_together_are_bounded_and_a_few_cannot_shut_out_the_rest() {
        let (rations, mut held, mut counts) = (Rations::default(), Vec::new(), Vec::new());
        for tenant in 0..100 {
            let (scope, key_id, authority) = Default::default();
            let caller = Caller { tenant: tenant.to_string(), scope, key_id, authority };
            let take =
                || tokio::time::timeout(Duration::from_secs(1), rations.take(&caller, 1 << 30));
            let before = held.len();
            while let Ok(ration) = take().await {
                held.push(ration);
            }
            counts.push(held.len() - before);
        }
        assert_eq!(counts, [vec![64; 2], vec![1; 64], vec![0; 34]].concat());
    }
}
