//! Watching the disks, and telling the ledger how much they can hold.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use daemon::{blocking, lock};
use protocol::calls::report::StatusOf;
use protocol::{Action, NodeOffer};
use tokio::time::sleep;

use super::Setback;
use crate::Node;
use crate::store::Space;

/// A shared file system's room changes all the time. The ledger hears of changes beyond this part.
const DRIFT_PARTS: u64 = 16;

impl Node {
    pub(super) async fn watch_disks(self: Arc<Self>) {
        let mut is_scan_due = false;
        loop {
            let node = self.clone();
            let look = move || {
                let changed = node.store.check_disks();
                let is_scan_due = (changed || is_scan_due) && !node.scan_first_disk();
                node.masked.set_room_aside();
                (changed, is_scan_due, node.store.space(), node.trash())
            };
            let (changed, is_still_due, space, trash) = blocking(look).await;
            is_scan_due = is_still_due;
            *lock(&self.space) = space;
            self.metrics.space(space);
            self.metrics.trash(trash);
            self.metrics.unsealed_bytes.set(self.store.unsealed_bytes() as i64);
            self.metrics.absent_disks.set(self.store.absent_disks() as i64);
            if changed {
                self.caught_up.store(false, Ordering::Relaxed);
                self.disks_changed.notify_one();
            }
            sleep(self.profile().slot()).await;
        }
    }

    pub(super) async fn sweep_unsealed(self: Arc<Self>) {
        loop {
            let store = self.store.clone();
            blocking(move || store.sweep_unsealed()).await;
            sleep(self.profile().window()).await;
        }
    }

    /// Takes up the pads and tails of a first disk that may just have come back, and says whether
    /// that could be done.
    fn scan_first_disk(&self) -> bool {
        let warn = |error: &_| tracing::warn!(%error, "cannot read the pads and masked batches");
        self.store.has_first_disk() && self.masked.scan().inspect_err(warn).is_ok()
    }

    /// Any other disk may once have been the first, and have the last copy of a tail.
    pub(super) async fn copy_in_old_tails(self: Arc<Self>) {
        let mut copied = HashSet::new();
        loop {
            let mut folders = self.store.extra_folders();
            folders.retain(|_| self.store.has_first_disk());
            copied.retain(|folder| folders.contains(folder));
            folders.retain(|folder| !copied.contains(folder));
            let mut pause = self.profile().slot();
            for folder in folders {
                let node = self.clone();
                let copy = move || {
                    node.retention.copy_in(&folder);
                    node.masked.copy_in(&folder).map(|()| folder)
                };
                match blocking(copy).await {
                    Ok(folder) => _ = copied.insert(folder),
                    Err(error) => {
                        tracing::warn!(%error, "cannot copy all of an old disk's masked batches yet");
                        pause = self.profile().window();
                    }
                }
            }
            sleep(pause).await;
        }
    }

    /// Waits until the ledger's offer is no longer true, and corrects it.
    pub(super) async fn keep_offer_true(self: Arc<Self>) -> Result<(), Setback> {
        let Some(status) = self.ask(StatusOf(self.key())).await? else { return Ok(()) };
        let known =
            NodeOffer { address: status.address, capacity_segments: status.capacity_segments };
        loop {
            let mut space = *lock(&self.space);
            // The ledger knows of neither trash nor duplicates, and must not plan to fill their room.
            let unknown = self.trash().segments + self.store.duplicate_segments();
            space.used_segments = space.used_segments.saturating_sub(unknown);
            // New sectors go where there is room, and each of their batches needs the first disk.
            if !self.store.has_first_disk() || self.store.is_first_disk_read_only() {
                space.free_segments = 0;
            }
            if let Some(offer) = correction(&known, &self.full_offer, space) {
                tracing::info!(offer.address, offer.capacity_segments, "making a new offer");
                return Ok(self.network.submit(Action::Offer(offer)).await.map(drop)?);
            }
            sleep(self.profile().slot()).await;
        }
    }
}

fn correction(known: &NodeOffer, full: &NodeOffer, space: Space) -> Option<NodeOffer> {
    let capacity_segments = (space.used_segments + space.free_segments).min(full.capacity_segments);
    let is_exact = capacity_segments == full.capacity_segments || space.free_segments == 0;
    let tolerance = if is_exact { 0 } else { space.free_segments / DRIFT_PARTS };
    let drift = capacity_segments.abs_diff(known.capacity_segments);
    (known.address != full.address || drift > tolerance)
        .then(|| NodeOffer { address: full.address.clone(), capacity_segments })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn offer(address: &str, capacity_segments: u64) -> NodeOffer {
        NodeOffer { address: address.into(), capacity_segments }
    }

    #[test]
    fn the_ledger_hears_of_a_move_a_full_disk_or_a_large_change_but_not_of_drift() {
        let new_capacity = |known: NodeOffer, used_segments, free_segments| {
            let space = Space { used_segments, free_segments };
            correction(&known, &offer("here", 1000), space).map(|offer| offer.capacity_segments)
        };
        assert_eq!(new_capacity(offer("here", 1000), 400, 600), None);
        assert_eq!(new_capacity(offer("there", 1000), 400, 600), Some(1000));
        assert_eq!(new_capacity(offer("here", 999), 400, 600), Some(1000));
        assert_eq!(new_capacity(offer("here", 900), 400, 490), None);
        assert_eq!(new_capacity(offer("here", 900), 400, 300), Some(700));
        assert_eq!(new_capacity(offer("here", 401), 400, 0), Some(400));
    }
}
