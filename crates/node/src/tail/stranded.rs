//! Telling the ledger which batches are here, when too few verifiers remember a lane to close it.

use std::convert::Infallible;

use daemon::blocking;
use protocol::calls::lanes::StrandedAt;
use protocol::calls::release::RulesInForce;
use protocol::{
    Action, Certified, FOUNDING_RULES, LaneId, Locked, MAX_BATCHES_AHEAD, ReplicaId, StoredBatch,
    TailSegment,
};
use tokio::sync::watch;
use tokio::time::sleep;

use super::{TailKeeper, may_grow};

/// A busy lane closes sooner, so it costs no question.
const ASK_EVERY_SLOTS: u32 = 8;

impl TailKeeper {
    pub(super) async fn list_if_stranded(&self, tail: watch::Receiver<TailSegment>) -> Infallible {
        let TailSegment { replica, segment, .. } = *tail.borrow();
        let (lane, mut is_listed) = (LaneId { sector: replica.sector, segment }, false);
        loop {
            sleep(self.profile().slot() * ASK_EVERY_SLOTS).await;
            if !may_grow(&tail.borrow()) {
                return std::future::pending().await;
            }
            let Ok(Some(page)) = self.ask(StrandedAt(lane)).await else { continue };
            if !is_listed {
                is_listed = self.list(lane, replica, page).await;
            }
            if is_listed && self.throttle.allows("stranded", replica) {
                tracing::warn!(
                    sector = %lane.sector,
                    "a lane is stranded, and closes once its nodes agree on its batches. If this \
                     repeats, start the others, or see `lanternvault treasury close-lane --help`"
                );
            }
        }
    }

    /// Says whether the ledger took the list.
    async fn list(&self, lane: LaneId, replica: ReplicaId, page: u32) -> bool {
        let batches = self.stored_from(replica, lane.segment, page);
        if let Some(lock) = self.highest_lock(replica, lane.segment).await {
            let list = Action::ListLocked { batches: batches.clone(), lock: lock.into() };
            let is_listed = self.network.submit(list).await.is_ok();
            // The first list stands, so only rules that know no certificate get one without.
            if is_listed || self.ask(RulesInForce).await.is_ok_and(|it| it > FOUNDING_RULES) {
                return is_listed;
            }
        }
        self.network.submit(Action::ListStored { lane, batches }).await.is_ok()
    }

    async fn highest_lock(&self, replica: ReplicaId, segment: u32) -> Option<Certified<Locked>> {
        let (masked, network) = (self.masked.clone(), self.network.genesis().key);
        blocking(move || {
            let held = masked.batches.in_segment(replica, segment).into_iter().rev();
            held.filter_map(|it| masked.batches.lock_certificate(&it.key))
                .find(|lock| lock.is_genuine(&network))
        })
        .await
    }

    fn stored_from(&self, replica: ReplicaId, segment: u32, page: u32) -> Vec<StoredBatch> {
        let batches = &self.masked.batches;
        let (held, unopened) = (batches.in_segment(replica, segment), batches.unopened());
        let beyond = held.into_iter().filter(|it| it.key.placed.batch.first_page >= page);
        let stored = beyond.filter_map(|it| {
            Some(StoredBatch {
                batch: it.key.placed.batch,
                commitment: batches.commitment(&it.key)?,
                is_unopened: unopened.contains(&it.key),
            })
        });
        stored.take(MAX_BATCHES_AHEAD as usize).collect()
    }
}
