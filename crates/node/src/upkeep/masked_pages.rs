//! Noticing when masked batches are of no more use. Those of a replica that the ledger has released go
//! with its sealed segments instead.

use std::collections::HashMap;
use std::sync::Arc;

use daemon::blocking;
use protocol::ReplicaId;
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
            self.reclaimer.delete_omitted_batches().await;
            let earlier = std::mem::take(&mut progress);
            for place in self.sealed_and_unlisted() {
                let so_far = earlier.get(&place).copied().unwrap_or(Progress::Unlisted(0));
                progress.insert(place, self.reclaim(place, so_far).await);
            }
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
        match so_far {
            Progress::Unlisted(slots) if slots < GRACE_SLOTS => Progress::Unlisted(slots + 1),
            Progress::Unlisted(_) => {
                match self.reclaimer.delete_sealed_batches(replica, index).await {
                    Ok(()) | Err(StoreError::NotHeld) => Progress::Compared,
                    Err(error) => {
                        self.found_damage(replica, &error);
                        Progress::Unlisted(0)
                    }
                }
            }
            Progress::Compared => {
                self.reclaimer.delete_displaced_batches(replica, index).await;
                Progress::Compared
            }
        }
    }
}
