//! Deleting masked batches that the node can see for itself to be of no more use. Those of a replica
//! that the ledger has released go with its sealed segments, under the rules in `delete`.

use std::collections::HashMap;
use std::sync::Arc;

use daemon::blocking;
use protocol::{ReplicaId, Tick};
use tokio::time::sleep;

use crate::Node;
use crate::store::StoreError;

/// A slow verifier's challenge may arrive after the ledger has dropped a segment from its list.
const GRACE_SLOTS: u32 = 3;

/// How far the reclaiming of a sealed segment's masked pages has come.
#[derive(Clone, Copy)]
enum Progress {
    /// It has been off the ledger's list for so many slots.
    Unlisted(u32),
    /// The batches that the sealed copy contains have been deleted.
    Compared,
}

impl Node {
    pub(super) async fn reclaim_masked(self: Arc<Self>) {
        let mut progress = HashMap::new();
        loop {
            let masked = self.masked.clone();
            if let Err(error) = blocking(move || masked.batches.prepare_blanks()).await {
                tracing::warn!(%error, "cannot prepare files for masked batches");
            }
            sleep(self.profile().slot()).await;
            self.delete_unchallenged().await;
            let earlier = std::mem::take(&mut progress);
            for place in self.sealed_and_unlisted() {
                let so_far = earlier.get(&place).copied().unwrap_or(Progress::Unlisted(0));
                progress.insert(place, self.reclaim(place, so_far).await);
            }
        }
    }

    /// An append that was sent at the last moment is over after `append_ticks`.
    async fn delete_unchallenged(&self) {
        let Ok(now) = self.network.time().await else { return };
        let expired_before = Tick(now.tick.0.saturating_sub(self.profile().append_ticks.into()));
        let masked = self.masked.clone();
        for key in blocking(move || masked.batches.delete_unchallenged(expired_before)).await {
            self.tails.forget_seat(key.replica.sector);
        }
    }

    /// The places that have masked batches beside a sealed copy.
    fn sealed_and_unlisted(&self) -> Vec<(ReplicaId, u32)> {
        let Some(listing) = self.tails.listing() else { return Vec::new() };
        let mut places = self.masked.batches.segments();
        places
            .retain(|&place| !listing.segments.iter().any(|it| (it.replica, it.segment) == place));
        places.retain(|&(replica, index)| self.store.segment(replica, index).is_some());
        places
    }

    async fn reclaim(&self, (replica, index): (ReplicaId, u32), so_far: Progress) -> Progress {
        let mut held = self.masked.batches.in_segment(replica, index);
        match so_far {
            Progress::Unlisted(slots) if slots < GRACE_SLOTS => {
                return Progress::Unlisted(slots + 1);
            }
            Progress::Unlisted(_) => match self.tails.decode(replica, index).await {
                Ok((_, sealed)) => held.retain(|it| sealed.contains(&it.key.placed.batch)),
                Err(StoreError::NotHeld) => return Progress::Compared,
                Err(error) => {
                    self.found_damage(replica, &error);
                    return Progress::Unlisted(0);
                }
            },
            // What lost its place to other bytes is trash, unless it was ever seen to be saved.
            Progress::Compared => held.retain(|it| {
                let age = it.written.elapsed().unwrap_or_default();
                !it.is_saved && age > self.retention.trash_period()
            }),
        }
        let masked = self.masked.clone();
        blocking(move || masked.batches.delete(held.iter().map(|it| it.key).collect())).await;
        Progress::Compared
    }
}
