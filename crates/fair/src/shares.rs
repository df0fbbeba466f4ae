//! A semaphore for each caller.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Mutex, Weak};

use daemon::lock;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Each caller may hold so many units. One that holds none and waits for none is forgotten.
pub struct Shares<K> {
    units: usize,
    by_caller: Mutex<HashMap<K, Weak<Semaphore>>>,
}

impl<K: Eq + Hash> Shares<K> {
    /// So many units for each caller.
    pub fn new(units: usize) -> Self {
        Self { units, by_caller: Mutex::default() }
    }

    /// Waits behind the caller's earlier requests. `units` must not exceed a whole share.
    pub async fn take(&self, caller: K, units: u32) -> OwnedSemaphorePermit {
        self.of(caller).acquire_many_owned(units).await.expect("it is never closed")
    }

    /// Takes the units only if they are free now.
    pub fn try_take(&self, caller: K, units: u32) -> Option<OwnedSemaphorePermit> {
        self.of(caller).try_acquire_many_owned(units).ok()
    }

    fn of(&self, caller: K) -> Arc<Semaphore> {
        let mut by_caller = lock(&self.by_caller);
        if let Some(share) = by_caller.get(&caller).and_then(Weak::upgrade) {
            return share;
        }
        if by_caller.len() == by_caller.capacity() {
            by_caller.retain(|_, share| share.strong_count() > 0);
        }
        let share = Arc::new(Semaphore::new(self.units));
        by_caller.insert(caller, Arc::downgrade(&share));
        share
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_callers_are_forgotten_and_what_a_busy_one_holds_is_not() {
        let shares = Shares::new(2);
        let _held = shares.try_take(0, 2).unwrap();
        assert!((1..1000).all(|caller| shares.try_take(caller, 2).is_some()));
        assert!(shares.try_take(0, 1).is_none());
        assert!(lock(&shares.by_caller).len() < 16);
    }
}
