//! Sealing before the ledger has confirmed an append, which takes a block off every receipt.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use daemon::lock;
use protocol::PublicKey;

/// Who may have a head start. Nobody has paid for one yet, so an owner who wastes one has no
/// more for a while. Only those who have paid to open a sector here are ever listed.
pub(crate) struct HeadStarts {
    barred_until: Mutex<HashMap<PublicKey, Instant>>,
    bar: Duration,
}

/// Work that was begun on an owner's word. Dropping it counts as waste.
pub(crate) struct HeadStart<'a, T> {
    all: &'a HeadStarts,
    owner: PublicKey,
    work: Option<T>,
}

impl HeadStarts {
    pub(crate) fn new(bar: Duration) -> Self {
        Self { barred_until: Mutex::default(), bar }
    }

    /// Begins the work, unless the owner is barred.
    pub(crate) fn begin<T>(
        &self,
        owner: PublicKey,
        work: impl FnOnce() -> Option<T>,
    ) -> Option<HeadStart<'_, T>> {
        let barred = lock(&self.barred_until).get(&owner).is_some_and(|&it| Instant::now() < it);
        let work = if barred { None } else { work() }?;
        Some(HeadStart { all: self, owner, work: Some(work) })
    }
}

impl<T> HeadStart<'_, T> {
    /// The ledger has borne the owner out.
    pub(crate) fn confirm(mut self) -> Option<T> {
        self.work.take()
    }
}

impl<T> Drop for HeadStart<'_, T> {
    fn drop(&mut self) {
        if self.work.is_some() {
            let (mut barred_until, now) = (lock(&self.all.barred_until), Instant::now());
            barred_until.retain(|_, until| now < *until);
            barred_until.insert(self.owner, now + self.all.bar);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_owner_who_wasted_a_head_start_is_barred() {
        let all = HeadStarts::new(Duration::from_secs(3600));
        let [honest, waster] = [PublicKey([1; 32]), PublicKey([2; 32])];
        assert_eq!(all.begin(honest, || Some(7)).unwrap().confirm(), Some(7));
        drop(all.begin(waster, || Some(7)).unwrap());
        assert!(all.begin(waster, || Some(7)).is_none());
        assert!(all.begin(honest, || Some(7)).is_some());
    }
}
