//! Finding damage, and mending it from a peer. Sealing is deterministic, so the same bytes come
//! back, and the ledger hears only of damage that cannot be healed.

use std::sync::Arc;
use std::time::Instant;

use daemon::{blocking, lock};
use futures::future::join_all;
use protocol::calls::question::Locate;
use protocol::{Action, ReplicaId, SeatInfo, SectorInfo, SegmentSet};
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::Setback;
use super::restore::Contents;
use super::wounds::Wound;
use crate::Node;
use crate::store::{Replica, StoreError};

/// Enough to fill the lanes, even if each has one bad segment.
const REPLICAS_AT_ONCE: usize = 32;
/// One segment every two slots goes round 4 TB in 11 days and 12 TB in 33, at 4 MB/s.
const SCRUB_PAUSE_SLOTS: u32 = 2;
const RETRIES_PER_WINDOW: u32 = 8;

impl Node {
    /// Has a replica read through, and whatever is bad in it healed.
    pub(crate) fn suspect(&self, replica: ReplicaId) {
        lock(&self.wounds).suspect(replica, Instant::now());
    }

    pub(crate) fn found_damage(&self, replica: ReplicaId, error: &StoreError) {
        tracing::warn!(%replica, %error, "a segment is damaged");
        self.suspect(replica);
    }

    /// Reads every segment in turn, from a random one so that restarts neglect none.
    pub(super) async fn scrub(self: Arc<Self>) {
        let mut last = None;
        loop {
            sleep(self.profile().slot() * SCRUB_PAUSE_SLOTS).await;
            let from = last.or_else(|| self.store.extents().choose(&mut rand::rng()).copied());
            last = from.and_then(|(replica, index)| self.store.segment_after(replica, index));
            let (Some((replica, index)), store) = (last, self.store.clone()) else { continue };
            match blocking(move || store.scrub(replica, index)).await {
                // What is not held was deleted meanwhile, or is for the audit to miss.
                Ok(()) | Err(StoreError::NotHeld) => {}
                Err(error) => self.found_damage(replica, &error),
            }
        }
    }

    /// Treats the wounds that have waited longest.
    pub(super) async fn heal_some(self: Arc<Self>) -> Result<(), Setback> {
        let due = lock(&self.wounds).due(REPLICAS_AT_ONCE, Instant::now());
        self.metrics.wounded_replicas.set(lock(&self.wounds).count() as i64);
        if due.is_empty() {
            sleep(self.profile().slot() / 2).await;
        }
        join_all(due.into_iter().map(|(replica, wound)| self.treat(replica, wound))).await;
        Ok(())
    }

    async fn treat(&self, replica: ReplicaId, wound: Wound) {
        match self.heal(replica, &wound).await {
            Ok(()) => lock(&self.wounds).close(replica, &wound),
            Err(setback) => {
                if self.throttle.allows("heal", replica) {
                    tracing::warn!(%replica, %setback, "cannot heal a replica yet");
                }
                let pause = self.profile().window() / RETRIES_PER_WINDOW;
                lock(&self.wounds).postpone(replica, Instant::now() + pause);
            }
        }
    }

    async fn heal(&self, id: ReplicaId, wound: &Wound) -> Result<(), Setback> {
        let Some(info) = self.ask(Locate(id.sector)).await? else { return Ok(()) };
        let Some(seat) = info.seats.iter().find(|seat| seat.replica == id) else { return Ok(()) };
        // The rest is the replica's tail, whose segments are looked after one by one.
        let sealed = info.segments.saturating_sub(seat.unsealed);
        let replica = Replica { id, owner: info.owner, seal: info.seal };
        let SectorInfo { data_root, segments, .. } = info;
        let contents = Contents { data_root, segments, placeholders: seat.placeholders };
        let absent = self.absent(id, sealed);
        // The replica is never given up, since it could then not pass again even if it were refilled,
        // and there may be no other node to take it. Its misses start a repair.
        if !self.has_room_for(&absent) {
            let (tails, needed) = (self.tails.clone(), absent.len() as u64);
            blocking(move || tails.make_room(needed)).await;
            return Err(StoreError::Full.into());
        }
        let is_tail_lost = seat.unsealed > 0 && !self.store.has_first_disk();
        let lacking = match wound.suspect {
            true => self.unsound(id, (0..sealed).collect()).await,
            false => absent,
        };
        if let Err(setback) = self.restore(replica, contents, &lacking).await {
            lock(&self.unhealed).insert(id, (replica, lacking.clone()));
            self.report_damage(seat, lacking).await?;
            return Err(setback);
        }
        if is_tail_lost {
            return Err(StoreError::Full.into());
        }
        tracing::info!(replica = %id, segments = lacking.len(), "healed");
        Ok(())
    }

    /// Tells the ledger which of these segments are still bad, unless it knows. Openings would
    /// almost never show it, so nobody else would repair the replica or warn its owner.
    async fn report_damage(&self, seat: &SeatInfo, suspects: Vec<u32>) -> Result<(), Setback> {
        let replica = seat.replica;
        let bad: SegmentSet = self.unsound(replica, suspects).await.into_iter().collect();
        let segments = bad - seat.unreadable - seat.placeholders;
        if !segments.is_empty() {
            tracing::error!(%replica, ?segments, "reporting damage that cannot be healed");
            self.network.submit(Action::ReportDamage { replica, segments }).await?;
        }
        Ok(())
    }
}
