//! Calls that wait for the ledger to change. Thousands of nodes each keep some open, so one pass looks
//! for all of them, and only a call that has news is woken.

use std::sync::Mutex;

use daemon::lock;
use ledger::Ledger;
use tokio::sync::oneshot;

struct Waiter {
    condition: Box<dyn Fn(&Ledger) -> bool + Send>,
    wake: oneshot::Sender<()>,
}

#[derive(Default)]
pub(super) struct Watchlist(Mutex<Vec<Waiter>>);

impl Watchlist {
    /// Returns after a review that finds the condition true. It must take only a look-up or two.
    pub(super) async fn until(&self, condition: impl Fn(&Ledger) -> bool + Send + 'static) {
        let (wake, woken) = oneshot::channel();
        lock(&self.0).push(Waiter { condition: Box::new(condition), wake });
        let _ = woken.await;
    }

    /// Without a ledger, this only forgets the calls that have ended.
    pub(super) fn review(&self, ledger: Option<&Ledger>) {
        let mut waiters = std::mem::take(&mut *lock(&self.0));
        let is_over = |it: &mut Waiter| it.wake.is_closed() || ledger.is_some_and(&it.condition);
        waiters.extract_if(.., is_over).for_each(|waiter| _ = waiter.wake.send(()));
        lock(&self.0).append(&mut waiters);
    }
}
