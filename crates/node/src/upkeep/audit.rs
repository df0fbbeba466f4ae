//! Holding the disks to the ledger: what is owed and missing is healed, and what is held and no
//! longer wanted is disposed of. A node cannot tell an old disk from a current one, so it always asks.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use daemon::lock;
use protocol::ReplicaId;
use protocol::calls::question::{PAGE_ITEMS, RosterOf};
use tokio::time::sleep;

use super::Setback;
use crate::Node;
use crate::retention::now_s;

impl Node {
    /// One audit, and the wait for the next. It also waits for the node to be registered.
    pub(super) async fn audit(self: Arc<Self>) -> Result<(), Setback> {
        let owed = self.roster().await?;
        let is_missing = |&(&id, &segments): &(_, _)| self.store.segments(id, segments).is_none();
        let mut missing: HashSet<_> = owed.iter().filter(is_missing).map(|(&id, _)| id).collect();
        if let Some(tails) = self.tails.listing().filter(|_| !self.store.has_first_disk()) {
            missing.extend(tails.segments.iter().map(|tail| tail.replica));
        }
        missing.iter().for_each(|&id| lock(&self.wounds).incomplete(id, Instant::now()));
        if !self.caught_up.swap(true, Ordering::Relaxed) {
            tracing::info!(owed = owed.len(), missing = missing.len(), "caught up with the ledger");
        }

        let disposed = self.dispose_of_surplus(&owed).await;
        self.retention.save().await;
        disposed?;
        // Uneven, so that nodes which started together do not all ask together.
        let pause = self.profile().window().mul_f64(rand::random_range(0.5..1.0));
        tokio::select! {
            () = sleep(pause) => {}
            () = self.disks_changed.notified() => {}
        }
        Ok(())
    }

    /// Being off the roster proves nothing, and only says which replicas to ask about.
    async fn dispose_of_surplus(&self, owed: &HashMap<ReplicaId, u32>) -> Result<(), Setback> {
        let is_surplus =
            |(id, extent): &(ReplicaId, u32)| owed.get(id).is_none_or(|segments| extent > segments);
        let (surplus, wanted): (Vec<_>, Vec<_>) = self.extents().into_iter().partition(is_surplus);
        wanted.into_iter().for_each(|(id, _)| self.retention.restore(id));
        // The ledger may be about to stop answering, so the terms just learned are saved first.
        self.retention.save().await;
        for page in surplus.chunks(PAGE_ITEMS) {
            self.dispose_of(page).await?;
        }
        if self.store.absent_disks() == 0 {
            self.retention.retain(|id| owed.contains_key(&id) || self.count_from(id, 0) > 0);
        }
        Ok(())
    }

    /// Every replica of which some part is held, sealed or masked, with the index after its last segment.
    fn extents(&self) -> BTreeMap<ReplicaId, u32> {
        let mut extents = BTreeMap::from_iter(self.store.extents());
        for (replica, index) in self.masked.batches.segments() {
            let extent = extents.entry(replica).or_default();
            *extent = (index + 1).max(*extent);
        }
        extents
    }

    /// How many segments of each replica are owed. It notes their terms on the way.
    async fn roster(&self) -> Result<HashMap<ReplicaId, u32>, Setback> {
        let (mut owed, mut window, mut next) = (HashMap::new(), None, Some(0));
        while let Some(from) = next {
            let page = self.ask(RosterOf { node: self.key(), from }).await?;
            if window.replace(page.window).is_some_and(|earlier| earlier != page.window) {
                (owed, window, next) = (HashMap::new(), None, Some(0));
                continue;
            }
            owed.extend(page.owed.iter().map(|owed| (owed.replica, owed.segments)));
            for it in &page.owed {
                self.retention.confirm(it.replica, it.segments, it.ends, page.window, now_s());
            }
            next = page.next;
        }
        Ok(owed)
    }
}
