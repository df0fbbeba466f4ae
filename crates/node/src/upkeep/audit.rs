//! Holding the disks to the ledger: what is owed and missing is healed, and what is held and no
//! longer wanted is deleted. A node cannot tell an old disk from a current one, so it always asks.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use daemon::{blocking, lock};
use protocol::ReplicaId;
use protocol::calls::question::{Fate, FateOf, PAGE_ITEMS, RosterOf};
use tokio::time::timeout;

use super::Setback;
use crate::Node;

impl Node {
    /// One audit, and the wait for the next. It also waits for the node to be registered.
    pub(super) async fn audit(self: Arc<Self>) -> Result<(), Setback> {
        let owed = self.roster().await?;
        let is_missing = |&(&id, &segments): &(_, _)| self.store.segments(id, segments).is_none();
        let missing: Vec<_> = owed.iter().filter(is_missing).map(|(&id, _)| id).collect();
        missing.iter().for_each(|&id| lock(&self.wounds).incomplete(id, Instant::now()));
        if !self.caught_up.swap(true, Ordering::Relaxed) {
            tracing::info!(owed = owed.len(), missing = missing.len(), "caught up with the ledger");
        }

        let mut surplus = self.store.extents();
        surplus.retain(|(id, extent)| owed.get(id).is_none_or(|segments| extent > segments));
        for page in surplus.chunks(PAGE_ITEMS) {
            self.delete_released(page.iter().map(|&(id, _)| id).collect()).await?;
        }
        // Uneven, so that nodes which started together do not all ask together.
        let pause = self.profile().window().mul_f64(rand::random_range(0.5..1.0));
        let _ = timeout(pause, self.disks_changed.notified()).await;
        Ok(())
    }

    /// How many segments of each replica are owed.
    async fn roster(&self) -> Result<HashMap<ReplicaId, u32>, Setback> {
        let (mut owed, mut window, mut next) = (HashMap::new(), None, Some(0));
        while let Some(from) = next {
            let page = self.ask(RosterOf { node: self.key(), from }).await?;
            if window.replace(page.window).is_some_and(|earlier| earlier != page.window) {
                (owed, window, next) = (HashMap::new(), None, Some(0));
                continue;
            }
            owed.extend(page.owed.iter().map(|owed| (owed.replica, owed.segments)));
            next = page.next;
        }
        Ok(owed)
    }

    /// Being off the roster proves nothing. Only a final answer deletes.
    async fn delete_released(&self, replicas: Vec<ReplicaId>) -> Result<(), Setback> {
        let fates = self.ask(FateOf(replicas.clone())).await?;
        let cut = |(replica, fate)| match fate {
            Fate::Keep => None,
            Fate::Closed { segments } => Some((replica, segments)),
            Fate::Released => Some((replica, 0)),
        };
        let cuts: Vec<_> = replicas.into_iter().zip(fates).filter_map(cut).collect();
        let store = self.store.clone();
        let segments = blocking(move || store.delete(&cuts)).await?;
        if segments > 0 {
            tracing::info!(segments, "deleted what the ledger has released");
        }
        Ok(())
    }
}
