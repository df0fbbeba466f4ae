//! Keeping each masked batch's certificate until its segment is sealed.
//!
//! Verifiers may be unable to sign again, so the node combines it from their replies to its openings.
//! Failing that the owner brings it, and the node fetches any that an owner did not live to bring.
//!
//! A segment's data root is over all its batches. So if this disk is one day put back from a backup
//! that has only the first of them, and is the last copy, their certificates show that they were
//! saved. The owner then [lists](ListCertified) those, and saves their files again. For a batch whose
//! certificate had yet to come, it goes by its own [headers](ListHeaders).

use std::collections::HashSet;
use std::convert::Infallible;
use std::sync::Arc;

use daemon::blocking;
use futures::{StreamExt, stream};
use net::Principal;
use protocol::calls::lanes::{KeepReceipt, LaneRecord, RecallLane};
use protocol::calls::node::NodeError;
use protocol::calls::tails::{ListCertified, ListHeaders};
use protocol::calls::witness::Marks;
use protocol::{
    BatchHeader, Certified, Contents, LaneId, PublicKey, REPLICAS, ReplicaId, Saved, Signed,
};
use tokio::time::{sleep, timeout};

use super::TailKeeper;
use crate::masked::{BatchKey, BatchStore};

const CONCURRENT_FETCHES: usize = 4;

impl TailKeeper {
    /// Returns once all the evidence of a batch's receipt would outlast a power cut.
    pub(crate) async fn keep_receipt(
        self: Arc<Self>,
        caller: PublicKey,
        KeepReceipt { certificate, marks }: KeepReceipt,
    ) -> Result<(), NodeError> {
        let Saved { sector, contents: Contents::Batch(placed), replicas, .. } =
            certificate.statement
        else {
            return Err(NodeError::Invalid);
        };
        let own = replicas.iter().find(|it| it.node == self.key()).ok_or(NodeError::Invalid)?;
        let replica = ReplicaId { sector, number: own.number };
        let held = self.masked.batches.in_segment(replica, placed.segment);
        let Some(held) = held.into_iter().find(|it| it.key.placed == placed) else {
            // Masked pages go only once the ledger certifies their segment.
            let sealed = self.store.segment(replica, placed.segment);
            return sealed.map(drop).ok_or(NodeError::NotFound);
        };
        (held.replica.owner == caller).then_some(()).ok_or(NodeError::Unauthorised)?;
        let (_turn, network) = (self.masking.turn(caller).await?, self.network.genesis().key);
        let genuine = blocking(move || Some(certificate).filter(|it| it.is_genuine(&network)));
        self.sync_receipt(held.key, genuine.await.ok_or(NodeError::Invalid)?, &marks).await
    }

    /// Syncs a genuine certificate, the batch's lock certificate, and our marks with these.
    pub(super) async fn sync_receipt(
        &self,
        key: BatchKey,
        certificate: Certified<Saved>,
        marks: &Marks,
    ) -> Result<(), NodeError> {
        let masked = self.masked.clone();
        let keep = blocking(move || {
            masked.batches.keep_certificate(&key, &certificate).map_err(|_| NodeError::Disk)?;
            Ok(masked.batches.sync_certificates(&key)?)
        });
        let (kept, has_marks) = tokio::join!(keep, self.network.keep_marks(marks));
        kept.and(has_marks.then_some(()).ok_or(NodeError::Disk))
    }

    /// Tells a verifier that may have lost votes what has a receipt in a lane.
    pub(crate) async fn recall_lane(
        &self,
        RecallLane { lane, from_page }: RecallLane,
    ) -> LaneRecord {
        // The certificates go with the masked pages, once the lane has closed and is sealed.
        if (0..REPLICAS).any(|it| self.store.segment(lane.replica(it), lane.segment).is_some()) {
            return LaneRecord::default();
        }
        let masked = self.masked.clone();
        blocking(move || {
            let batches = &masked.batches;
            match batches.segments_of(lane.sector).iter().find(|it| it.1 == lane.segment) {
                Some((copy, _)) => batches.lane_record(copy.id, lane.segment, from_page),
                None => LaneRecord { is_whole: batches.has_all_of(lane.sector), ..<_>::default() },
            }
        })
        .await
    }

    /// Gives a disk that is new, or has lost batches, a horizon from which it is whole again.
    pub(super) async fn keep_horizon(self: Arc<Self>) {
        let mut listings = self.listing.subscribe();
        listings.mark_changed();
        while listings.changed().await.is_ok() {
            let Some(listing) = self.listing() else { continue };
            let last = listing.segments.iter().map(|it| it.replica.sector).max();
            let masked = self.masked.clone();
            if let Err(error) = blocking(move || masked.batches.begin_horizon(last)).await {
                tracing::debug!(%error, "cannot note from which sector on this disk is whole");
            }
        }
    }

    /// Fetches the certificate of each batch of a segment, once it is known to be saved.
    pub(super) async fn keep_certificates(&self, replica: ReplicaId, segment: u32) -> Infallible {
        let mut kept = HashSet::new();
        let held = self.masked.batches.in_segment(replica, segment);
        let older: HashSet<_> = held.into_iter().map(|it| it.key).collect();
        while self.store.segment(replica, segment).is_none() {
            let held = self.masked.batches.in_segment(replica, segment).into_iter();
            let saved = held.filter(|it| it.is_saved).map(|it| it.key);
            // A batch that fills its segment has the data root as its hash.
            let is_shared = |key: &BatchKey| key.placed.batch.pages < self.store.layout().pages();
            let new: Vec<_> = saved.filter(|key| is_shared(key) && !kept.contains(key)).collect();
            // The ledger also keeps batches that got no certificate, and those must not hold up the rest.
            let fetch = |key| {
                timeout(
                    self.profile().deadline(),
                    self.fetch_certificate(key, older.contains(&key)),
                )
            };
            let fetches = stream::iter(new).map(fetch);
            let fetched: Vec<_> = fetches.buffer_unordered(CONCURRENT_FETCHES).collect().await;
            kept.extend(fetched.into_iter().flatten().flatten());
            sleep(self.profile().slot() / 2).await;
        }
        std::future::pending().await
    }

    /// Returns the batch if its certificate is now on the disk. One that `may_be_old` may have been
    /// torn or have rotted since it was checked.
    async fn fetch_certificate(&self, key: BatchKey, may_be_old: bool) -> Option<BatchKey> {
        let (masked, network) = (self.masked.clone(), self.network.genesis().key);
        let is_sound = move |it: Certified<Saved>| !may_be_old || it.is_genuine(&network);
        if blocking(move || masked.batches.certificate(&key).is_some_and(is_sound)).await {
            return Some(key);
        }
        let certificate = self
            .network
            .fetch_batch_certificate(key.replica.sector, key.placed, || {})
            .await
            .ok()?;
        let masked = self.masked.clone();
        let kept = blocking(move || masked.batches.keep_certificate(&key, &certificate)).await;
        if let Err(error) = &kept
            && self.throttle.allows("certificate", key.replica)
        {
            tracing::warn!(replica = %key.replica, %error, "cannot keep a batch's certificate yet");
        }
        kept.ok().map(|()| key)
    }

    /// Gives a sector's owner the certificates that are here for one of its segments.
    pub(crate) async fn list_certified(
        self: Arc<Self>,
        caller: PublicKey,
        ListCertified { sector, segment }: ListCertified,
    ) -> Result<Vec<Certified<Saved>>, NodeError> {
        self.list_for_owner(caller, LaneId { sector, segment }, BatchStore::certificate).await
    }

    /// The same for the owner's signed headers.
    pub(crate) async fn list_headers(
        self: Arc<Self>,
        caller: PublicKey,
        ListHeaders(lane): ListHeaders,
    ) -> Result<Vec<Signed<BatchHeader>>, NodeError> {
        self.list_for_owner(caller, lane, BatchStore::signed_header).await
    }

    async fn list_for_owner<T: Send + 'static>(
        &self,
        caller: PublicKey,
        LaneId { sector, segment }: LaneId,
        read: fn(&BatchStore, &BatchKey) -> Option<T>,
    ) -> Result<Vec<T>, NodeError> {
        let mut copies = self.masked.batches.segments_of(sector);
        copies.retain(|&(_, index)| index == segment);
        let &(first, _) = copies.first().ok_or(NodeError::NotFound)?;
        (first.owner == caller).then_some(()).ok_or(NodeError::Unauthorised)?;
        net::send_as(Principal::Member(caller)).map_err(|_| NodeError::Busy)?;
        let _turn = self.masking.turn(caller).await?;
        let masked = self.masked.clone();
        let read = move || {
            let batches = &masked.batches;
            let held = copies.iter().flat_map(|(copy, _)| batches.in_segment(copy.id, segment));
            held.filter_map(|it| read(batches, &it.key)).collect()
        };
        Ok(blocking(read).await)
    }
}
