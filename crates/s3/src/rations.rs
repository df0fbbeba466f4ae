//! Each tenant's share of the memory that transfers take. A tenant that stalls its own transfers
//! waits for itself, and for nobody else. Keys with limits are lent to others, so each of them, and
//! all of them together, can take only a part of their tenant's share.
//!
//! All tenants draw on one pool. If a few of them empty it, each of the others can still have one
//! transfer of any size, from a reserve. If that is empty too, slow clients lose their part of it.

use std::pin::pin;
use std::time::Duration;

use fair::Shares;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::sleep;

use super::body::MAX_UNREAD_BYTES;
use super::pace::{Enrolment, Holders};
use super::visit::Caller;

const RATION_BYTES: usize = 1 << 30;
const POOL_BYTES: usize = 2 << 30;
const RESERVE_BYTES: usize = 1 << 30;
const MIN_TRANSFER_BYTES: u64 = 256 << 10;
/// How often a transfer that waits for the reserve looks for a slow client to evict.
const EVICTION_PAUSE: Duration = Duration::from_millis(500);

pub(crate) struct Rations {
    limited_key: Shares<String>,
    limited_keys_of: Shares<String>,
    tenant: Shares<String>,
    pool: Shares<()>,
    reserve: Shares<()>,
    /// By tenant, and by whether the key has limits.
    part_of_reserve: Shares<(String, bool)>,
    in_reserve: Holders,
    /// Only the first in line for the reserve evicts, so no more are evicted than need be.
    first_in_line: tokio::sync::Mutex<()>,
}

/// Given back when dropped.
pub(crate) struct Ration {
    permits: Vec<OwnedSemaphorePermit>,
    _enrolment: Option<Enrolment>,
}

impl Default for Rations {
    fn default() -> Self {
        Self {
            limited_key: Shares::new(RATION_BYTES / 4),
            limited_keys_of: Shares::new(RATION_BYTES / 4 * 3),
            tenant: Shares::new(RATION_BYTES),
            pool: Shares::new(POOL_BYTES),
            reserve: Shares::new(RESERVE_BYTES),
            part_of_reserve: Shares::new(MAX_UNREAD_BYTES as usize),
            in_reserve: Holders::default(),
            first_in_line: <_>::default(),
        }
    }
}

impl Ration {
    /// Gives back what a transfer of this size does not need.
    pub(crate) fn shrink_to(&mut self, size_bytes: u64) {
        let needed = size_bytes.max(MIN_TRANSFER_BYTES) as usize;
        for permit in &mut self.permits {
            permit.split(permit.num_permits().saturating_sub(needed));
        }
    }
}

impl Rations {
    /// Waits for the most memory that a transfer of this size can hold at once.
    pub(crate) async fn take(&self, caller: &Caller, size_bytes: u64) -> Ration {
        let bytes = size_bytes.clamp(MIN_TRANSFER_BYTES, MAX_UNREAD_BYTES) as u32;
        let mut own = Vec::new();
        if let Some(key_id) = caller.key_id.as_ref().filter(|_| !caller.scope.is_unlimited()) {
            own.push(self.limited_key.take(key_id.clone(), bytes).await);
            own.push(self.limited_keys_of.take(caller.tenant.clone(), bytes).await);
        }
        own.push(self.tenant.take(caller.tenant.clone(), bytes).await);
        let mut ration = tokio::select! {
            biased;
            permit = self.pool.take((), bytes) => Ration { permits: vec![permit], _enrolment: None },
            spare = self.take_from_reserve(caller, bytes) => spare,
        };
        ration.permits.extend(own);
        ration
    }

    async fn take_from_reserve(&self, caller: &Caller, bytes: u32) -> Ration {
        let holder = (caller.tenant.clone(), !caller.scope.is_unlimited());
        let mut permits = vec![self.part_of_reserve.take(holder, bytes).await];
        let _turn = self.first_in_line.lock().await;
        let mut taken = pin!(self.reserve.take((), bytes));
        let make_room = async || {
            if !self.in_reserve.evict_slowest(0).await {
                sleep(EVICTION_PAUSE).await;
            }
        };
        permits.push(loop {
            tokio::select! {
                biased;
                reserve = &mut taken => break reserve,
                () = make_room() => {}
            }
        });
        Ration { permits, _enrolment: Some(self.in_reserve.enrol(&caller.pace, bytes.into())) }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use tenants::{Access, Scope};

    #[tokio::test(start_paused = true)]
    async fn keys_with_limits_leave_room_for_each_other_and_for_their_owner() {
        let (rations, mut held, mut counts) = (Rations::default(), Vec::new(), Vec::new());
        for (id, access) in [Access::ReadOnly; 4].into_iter().chain([Access::ReadWrite]).enumerate()
        {
            let scope = Scope { access, bucket: None, ..Scope::default() };
            let (key_id, authority) = (Some(id.to_string()), Default::default());
            let caller =
                Caller { tenant: "lab".into(), scope, key_id, authority, pace: Arc::default() };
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
            let (scope, key_id, authority, pace) = Default::default();
            let caller = Caller { tenant: tenant.to_string(), scope, key_id, authority, pace };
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

    #[tokio::test(start_paused = true)]
    async fn answers_that_turn_out_short_leave_room_for_thousands_more() {
        let (scope, key_id, authority, pace) = Default::default();
        let caller = Caller { tenant: "lab".into(), scope, key_id, authority, pace };
        let (rations, mut held) = (Rations::default(), Vec::new());
        let take = || tokio::time::timeout(Duration::from_secs(1), rations.take(&caller, 4 << 20));
        while let Ok(mut ration) = take().await {
            ration.shrink_to(1000);
            held.push(ration);
        }
        assert_eq!(held.len(), (RATION_BYTES - (4 << 20)) / MIN_TRANSFER_BYTES as usize + 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_key_with_limits_cannot_take_its_owner_s_place_in_the_reserve() {
        let (rations, mut held) = (Rations::default(), Vec::new());
        let caller = |tenant: &str, access| {
            let (authority, pace) = Default::default();
            let (scope, key_id) =
                (Scope { access, bucket: None, ..Scope::default() }, Some("key".into()));
            Caller { tenant: tenant.into(), scope, key_id, authority, pace }
        };
        for tenant in ["one", "other"].repeat(64) {
            held.push(rations.take(&caller(tenant, Access::ReadWrite), 1 << 30).await);
        }
        held.push(rations.take(&caller("lab", Access::ReadOnly), 1 << 30).await);
        let owner = caller("lab", Access::ReadWrite);
        let taken = tokio::time::timeout(Duration::from_secs(1), rations.take(&owner, 1 << 30));
        assert!(taken.await.is_ok());
    }
}
