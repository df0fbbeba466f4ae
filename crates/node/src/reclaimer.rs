//! The only way by which a node gives up data that may have a receipt.
//!
//! | what goes | what it takes |
//! |---|---|
//! | a released copy | a certificate from 2f+1 verifiers, and the node's own [`Retention`] agreeing |
//! | a segment that a repair has resealed | the new segment decoding to the same data |
//! | a masked batch | the sealed segment decoding to it, or its never having been saved |

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use client::Network;
use daemon::blocking;
use futures::future::join_all;
use futures::{StreamExt, stream};
use itertools::Itertools;
use protocol::calls::lanes::{EndOfLane, LaneEnd};
use protocol::calls::node::ListHeldRoots;
use protocol::calls::question::{Fate, Locate};
use protocol::{LaneId, REPLICAS, ReplicaId, SeatInfo, SectorInfo, UnixTime, Window};

use crate::error::Setback;
use crate::masked::{BatchKey, HeldBatch, MaskedStore};
use crate::node::ASK_TIMEOUT;
use crate::retention::{Release, Retention, Whereabouts, now_s};
use crate::store::{Room, Segment, Store, StoreError};
use crate::tail::{TailKeeper, may_grow};
use crate::unsealed::Copier;

const LIST_TIMEOUT: Duration = Duration::from_secs(5);
const CONCURRENT_CHECKS: usize = 16;

/// Every method that deletes a segment or a masked batch takes this, and only this module can make one.
#[derive(Debug, Clone, Copy)]
pub struct DeletePermit(());

const PERMIT: DeletePermit = DeletePermit(());

impl DeletePermit {
    /// For tests of the store by itself.
    #[doc(hidden)]
    pub const FOR_TESTS: Self = PERMIT;
}

/// Checks each deletion for itself, whoever asks for it.
pub(crate) struct Reclaimer {
    pub(crate) network: Network,
    pub(crate) store: Arc<Store>,
    pub(crate) masked: Arc<MaskedStore>,
    pub(crate) tails: Arc<TailKeeper>,
    pub(crate) retention: Arc<Retention>,
    pub(crate) copier: Copier,
}

impl Reclaimer {
    /// Deletes, or moves to the trash, whatever the verifiers certify as released of these replicas.
    pub(crate) async fn release(&self, replicas: Vec<ReplicaId>) -> Result<(), Setback> {
        let certified = self.network.certify_fates(replicas).await?.statement;
        let window = certified.window;
        let verifiers_s = self.network.wall_clock(ASK_TIMEOUT).await?.0 / 1000;
        let ours_s = now_s();
        let skew_s = verifiers_s.cast_signed() - ours_s.cast_signed();
        let cut = async |(replica, fate): (ReplicaId, Fate)| {
            let wanted = fate.segments_wanted()?;
            let whereabouts = match fate {
                Fate::Released => self.whereabouts(replica, window).await,
                _ => Whereabouts::Unknown,
            };
            let release = Release { replica, wanted, window, whereabouts, skew_s };
            Some((replica, self.retention.release(release, ours_s)?))
        };
        let checks: Vec<_> = certified.fates.into_iter().map(cut).collect();
        let cuts: Vec<_> = stream::iter(checks).buffer_unordered(CONCURRENT_CHECKS).collect().await;
        let cuts: Vec<_> = cuts.into_iter().flatten().collect();
        let store = self.store.clone();
        let masked = self.masked.clone();
        let delete =
            move || (masked.batches.delete_from(&cuts, PERMIT).len(), store.delete(&cuts, PERMIT));
        let (batches, segments) = blocking(delete).await;
        let segments = segments?;
        if segments + batches > 0 {
            tracing::info!(segments, batches, "deleted what the ledger has released");
        }
        Ok(())
    }

    /// Deletes each of these old segments that the `new` replica, as it is on the disk, has the same
    /// data for. The new replica is kept for as long as the old ones would have been.
    pub(crate) async fn delete_resealed(
        &self,
        segments: Vec<(ReplicaId, u32)>,
        new: ReplicaId,
    ) -> Result<(), StoreError> {
        segments.iter().for_each(|&(old, _)| self.retention.pass_term_on(old, new));
        self.retention.save().await;
        for (old, index) in segments {
            self.tails.decode(new, index).await?;
            let data = |replica| self.store.segment(replica, index).map(|(_, it)| it.data);
            if old != new && data(old) == data(new) && self.store.is_durable(new, index) {
                let store = self.store.clone();
                blocking(move || store.delete_one(old, index, PERMIT)).await?;
            }
        }
        Ok(())
    }

    /// Deletes the masked batches that the sealed segment in their place decodes to.
    pub(crate) async fn delete_sealed_batches(
        &self,
        replica: ReplicaId,
        index: u32,
    ) -> Result<(), StoreError> {
        let (plaintext, sealed) = self.tails.decode(replica, index).await?;
        // Reads of the masked pages need no decode, and the copy takes over from them.
        let copier = self.copier.clone();
        copier.offer((replica, index), plaintext, sealed.clone(), Room::OfLargerBatches).await;
        self.delete_batches(replica, index, |it| sealed.contains(&it.key.placed.batch)).await;
        Ok(())
    }

    /// Deletes the batches that lost their place to a sealed segment, and were never seen to be saved,
    /// once they are as old as the trash gets, both by our clock and by the verifiers'.
    pub(crate) async fn delete_displaced_batches(&self, replica: ReplicaId, index: u32) {
        let is_sealed = self.store.segment(replica, index).is_some();
        let is_trash = |it: &HeldBatch, now: UnixTime| {
            let age = Duration::from_millis(now.0.saturating_sub(UnixTime::from(it.written).0));
            is_sealed && !it.is_saved && age > self.retention.trash_period()
        };
        let ours = SystemTime::now().into();
        if self.masked.batches.in_segment(replica, index).iter().any(|it| is_trash(it, ours))
            && let Ok(theirs) = self.network.wall_clock(ASK_TIMEOUT).await
        {
            self.delete_batches(replica, index, |it| is_trash(it, theirs.min(ours))).await;
        }
    }

    /// Deletes the batches that were never opened, and that their closed lanes leave out.
    pub(crate) async fn delete_omitted_batches(&self) {
        let Some(listing) = self.tails.listing() else { return };
        let unclosed = listing.segments.iter().filter(|it| may_grow(it));
        let unclosed: HashSet<_> = unclosed.map(|it| (it.replica.sector, it.segment)).collect();
        let lane_of = |key: &BatchKey| (key.replica.sector, key.placed.segment);
        let unopened = self.masked.batches.unopened().into_iter();
        let lanes =
            unopened.filter(|key| !unclosed.contains(&lane_of(key))).into_group_map_by(lane_of);
        let clear = |((sector, segment), mut keys): (_, Vec<BatchKey>)| async move {
            let end = self.network.ask(&EndOfLane(LaneId { sector, segment }), ASK_TIMEOUT).await;
            let Ok(LaneEnd::Kept(kept)) = end else { return };
            keys.retain(|key| !kept.contains(&key.placed.batch));
            let masked = self.masked.clone();
            blocking(move || masked.batches.delete_unopened(keys, PERMIT)).await;
        };
        stream::iter(lanes).for_each_concurrent(CONCURRENT_CHECKS, clear).await;
    }

    async fn delete_batches(
        &self,
        replica: ReplicaId,
        index: u32,
        goes: impl Fn(&HeldBatch) -> bool,
    ) {
        let held = self.masked.batches.in_segment(replica, index);
        let keys = held.into_iter().filter(goes).map(|it| it.key).collect();
        let masked = self.masked.clone();
        blocking(move || masked.batches.delete(keys, PERMIT)).await;
    }

    async fn whereabouts(&self, replica: ReplicaId, now: Window) -> Whereabouts {
        match self.network.ask(&Locate(replica.sector), ASK_TIMEOUT).await {
            Ok(None) => Whereabouts::Gone,
            Ok(Some(sector)) if self.is_replaced(replica, &sector).await => Whereabouts::Replaced,
            Ok(Some(sector)) => {
                // No term may have been noted for a repair that did not get its seat.
                if self.may_be_last_copy(replica, &sector) {
                    self.retention.confirm(replica, sector.segments, sector.ends, now, now_s());
                }
                Whereabouts::Unknown
            }
            Err(_) => Whereabouts::Unknown,
        }
    }

    /// Whether this replica has a segment that no passing replica has.
    pub(crate) fn may_be_last_copy(&self, replica: ReplicaId, sector: &SectorInfo) -> bool {
        let is_proved =
            |index| sector.seats.iter().any(|it| it.passing && !it.placeholders.contains(index));
        (0..sector.segments).any(|it| self.store.segment(replica, it).is_some() && !is_proved(it))
    }

    /// Whether three nodes say for themselves that they hold every segment that this replica has.
    /// The ledger only names them, so a sector that has merely taken the same id does not count.
    async fn is_replaced(&self, replica: ReplicaId, sector: &SectorInfo) -> bool {
        let indices = 0..self.network.genesis().profile.sector_segments;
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
