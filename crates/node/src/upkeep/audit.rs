//! Holding the disks to the ledger: what is owed and missing is healed, and what is held and no
//! longer wanted is disposed of. A node cannot tell an old disk from a current one, so it always asks.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use daemon::lock;
use protocol::calls::question::{FateOf, PAGE_ITEMS, RolesOf, RosterOf};
use protocol::{ReplicaId, Window};
use tokio::time::sleep;

use super::Setback;
use super::reconcile::{Action, Held, Inventory, LedgerView, reconcile, surplus};
use crate::Node;
use crate::retention::now_s;

impl Node {
    /// One audit, and the wait for the next. It also waits for the node to be registered.
    pub(super) async fn audit(self: Arc<Self>) -> Result<(), Setback> {
        let (owed, window) = self.roster().await?;
        // The ledger may be about to stop answering, so the terms just learned are saved first.
        self.retention.save().await;
        let inventory = self.inventory();
        let mut ledger = LedgerView { owed, ..LedgerView::default() };
        // Healing does not depend on these answers, so it goes ahead without them.
        let asked = self.ask_about_surplus(&inventory, &mut ledger).await;
        let released = self.apply(reconcile(&inventory, &ledger), window);
        self.retention.save().await;
        asked?;
        for page in released.chunks(PAGE_ITEMS) {
            let reclaimed = self.reclaimer.release(page.to_vec()).await;
            self.retention.save().await;
            reclaimed?;
        }
        if !self.store.quarantined().is_empty() {
            // The notes may be all that is left to say what those slots hold.
            self.want_standby_copies(&ledger.owed).await?;
        } else if self.store.absent_disks() == 0 {
            self.retention.retain(|id| ledger.owed.contains_key(&id) || self.count_from(id, 0) > 0);
            self.retention.save().await;
        }
        // Uneven, so that nodes which started together do not all ask together.
        let pause = self.profile().window().mul_f64(rand::random_range(0.5..1.0));
        tokio::select! {
            () = sleep(pause) => {}
            () = self.disks_changed.notified() => {}
        }
        Ok(())
    }

    /// Starts all that deletes nothing, and returns the replicas that are to be released.
    fn apply(&self, mut actions: Vec<(ReplicaId, Action)>, now: Window) -> Vec<ReplicaId> {
        if let Some(tails) = self.tails.listing().filter(|_| !self.store.has_first_disk()) {
            actions.extend(tails.segments.iter().map(|tail| (tail.replica, Action::Heal)));
        }
        let (mut standby, mut released) = (BTreeSet::new(), Vec::new());
        for (id, action) in actions {
            match action {
                Action::Heal => lock(&self.wounds).incomplete(id, Instant::now()),
                Action::Keep => self.retention.restore(id),
                Action::StandBy { segments, ends } => {
                    self.retention.confirm(id, segments, ends, now, now_s());
                    self.retention.stand_by(id, now_s());
                    standby.extend(self.owner_of(id.sector).map(|owner| (owner, id.sector)));
                }
                Action::Release => released.push(id),
            }
        }
        self.standby.send_replace(standby);
        if !self.caught_up.swap(true, Ordering::Relaxed) {
            tracing::info!(missing = lock(&self.wounds).count(), "caught up with the ledger");
        }
        released
    }

    fn inventory(&self) -> Inventory {
        let sealed = |(id, extent)| {
            let gap = (0..extent).find(|&index| self.store.segment(id, index).is_none());
            (id, Held { sealed_prefix: gap.unwrap_or(extent), extent })
        };
        let mut inventory: Inventory = self.store.extents().into_iter().map(sealed).collect();
        for (replica, index) in self.masked.batches.segments() {
            let held = inventory.entry(replica).or_default();
            held.extent = held.extent.max(index + 1);
        }
        inventory
    }

    async fn ask_about_surplus(
        &self,
        inventory: &Inventory,
        ledger: &mut LedgerView,
    ) -> Result<(), Setback> {
        for page in surplus(inventory, &ledger.owed).chunks(PAGE_ITEMS) {
            let fates = self.ask(FateOf(page.to_vec())).await?;
            let roles = self.ask(RolesOf(page.to_vec())).await?;
            ledger.fates.extend(page.iter().copied().zip(fates.into_iter().zip(roles)));
        }
        Ok(())
    }

    /// How many segments of each replica are owed, and in which window. It notes their terms on the way.
    async fn roster(&self) -> Result<(HashMap<ReplicaId, u32>, Window), Setback> {
        let (mut owed, mut window, mut from) = (HashMap::new(), None, 0);
        loop {
            let page = self.ask(RosterOf { node: self.key(), from }).await?;
            if window.replace(page.window).is_some_and(|earlier| earlier != page.window) {
                (owed, window, from) = (HashMap::new(), None, 0);
                continue;
            }
            for it in &page.owed {
                owed.insert(it.replica, it.segments);
                self.retention.confirm(it.replica, it.segments, it.ends, page.window, now_s());
            }
            match page.next {
                Some(next) => from = next,
                None => return Ok((owed, page.window)),
            }
        }
    }
}
