//! The only way by which a node gives up data that it has sealed. The ledger must certify the release,
//! and the node's own [`Retention`](crate::retention::Retention) must agree with it.

use std::collections::HashSet;
use std::time::Duration;

use daemon::blocking;
use futures::future::join_all;
use futures::{StreamExt, stream};
use protocol::calls::node::ListHeldRoots;
use protocol::calls::question::{Fate, FateOf, Locate};
use protocol::{REPLICAS, ReplicaId, SeatInfo, SectorInfo, Window};

use super::Setback;
use crate::Node;
use crate::retention::{Release, Whereabouts, now_s};
use crate::store::Segment;

const LIST_TIMEOUT: Duration = Duration::from_secs(5);
const CONCURRENT_CHECKS: usize = 16;

impl Node {
    /// Deletes, moves to the trash or restores each of these replicas, which are given with the
    /// index after their last segment.
    pub(super) async fn dispose_of(&self, surplus: &[(ReplicaId, u32)]) -> Result<(), Setback> {
        let released = self.restore_wanted(surplus).await?;
        if released.is_empty() {
            return Ok(());
        }
        let certified = self.network.certify_fates(released).await?.statement;
        let window = certified.window;
        let cut = async |(replica, fate): (ReplicaId, Fate)| {
            let wanted = fate.segments_wanted()?;
            let whereabouts = match fate {
                Fate::Released => self.whereabouts(replica, window).await,
                _ => Whereabouts::Unknown,
            };
            let release = Release { replica, wanted, window, whereabouts };
            Some((replica, self.retention.release(release, now_s())?))
        };
        let checks: Vec<_> = certified.fates.into_iter().map(cut).collect();
        let cuts: Vec<_> = stream::iter(checks).buffer_unordered(CONCURRENT_CHECKS).collect().await;
        let cuts: Vec<_> = cuts.into_iter().flatten().collect();
        let store = self.store.clone();
        let masked = self.masked.clone();
        let delete = move || (masked.batches.delete_from(&cuts).len(), store.delete(&cuts));
        let (batches, segments) = blocking(delete).await;
        let segments = segments?;
        if segments + batches > 0 {
            tracing::info!(segments, batches, "deleted what the ledger has released");
        }
        Ok(())
    }

    /// Keeping takes no certificate. Returns the replicas that the ledger does not want whole.
    async fn restore_wanted(&self, held: &[(ReplicaId, u32)]) -> Result<Vec<ReplicaId>, Setback> {
        let fates = self.ask(FateOf(held.iter().map(|&(replica, _)| replica).collect())).await?;
        let mut released = Vec::new();
        for (&(replica, extent), fate) in held.iter().zip(fates) {
            match fate.segments_wanted() {
                Some(wanted) if wanted < extent => released.push(replica),
                _ => self.retention.restore(replica),
            }
        }
        Ok(released)
    }

    async fn whereabouts(&self, replica: ReplicaId, now: Window) -> Whereabouts {
        match self.ask(Locate(replica.sector)).await {
            Ok(None) => Whereabouts::Gone,
            Ok(Some(sector)) if self.is_replaced(replica, &sector).await => Whereabouts::Replaced,
            Ok(Some(sector)) => {
                // No term was ever noted for a repair that did not get its seat.
                if self.may_be_last_copy(replica, &sector) {
                    self.retention.confirm(replica, sector.segments, sector.ends, now, now_s());
                }
                Whereabouts::Unknown
            }
            Err(_) => Whereabouts::Unknown,
        }
    }

    /// Whether this replica has a segment that no passing replica has.
    pub(super) fn may_be_last_copy(&self, replica: ReplicaId, sector: &SectorInfo) -> bool {
        let is_proved =
            |index| sector.seats.iter().any(|it| it.passing && !it.placeholders.contains(index));
        (0..sector.segments).any(|it| self.store.segment(replica, it).is_some() && !is_proved(it))
    }

    /// Whether three nodes say for themselves that they hold every segment that this replica has.
    /// The ledger only names them, so a sector that has merely taken the same id does not count.
    async fn is_replaced(&self, replica: ReplicaId, sector: &SectorInfo) -> bool {
        let indices = 0..self.profile().sector_segments;
        let ours: Vec<_> = indices.filter_map(|index| self.store.segment(replica, index)).collect();
        let mut masked = self.masked.batches.segments_of(replica.sector);
        masked.retain(|(held, _)| held.id == replica);
        let holds_ours = async |seat: &SeatInfo| {
            let list = ListHeldRoots { replica: seat.replica };
            let listed = self.network.client().call(&seat.node, &list, LIST_TIMEOUT).await;
            let Ok(roots) = listed else { return false };
            // A placeholder is listed under the root of the segment that it stands for.
            let theirs = |index| {
                let is_sound =
                    !seat.placeholders.contains(index) && !seat.unreadable.contains(index);
                roots.get(index as usize).copied().flatten().filter(|_| is_sound)
            };
            let has_our_batches = |&(_, index): &(_, u32)| {
                theirs(index).is_some_and(|root| self.masked.is_covered_by(replica, index, root))
            };
            ours.iter().all(|&(_, Segment { index, data, .. })| theirs(index) == Some(data))
                && masked.iter().all(has_our_batches)
        };
        let others = sector.seats.iter().filter(|seat| seat.replica != replica && seat.passing);
        others.map(|seat| seat.node.key).collect::<HashSet<_>>().len() == REPLICAS
            && join_all(sector.seats.iter().map(holds_ours)).await.into_iter().all(|held| held)
    }
}
