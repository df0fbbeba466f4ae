//! Keeping a masked segment whole: learning which of its batches are saved, and healing them.

use std::time::{Duration, Instant};

use bytes::Bytes;
use client::Span;
use daemon::{blocking, lock};
use futures::{StreamExt, stream};
use proof::{Batch, CHUNK_BYTES};
use protocol::calls::lanes::EndOfLane;
use protocol::calls::question::Locate;
use protocol::calls::tails::{BatchesOf, DataRootsOf, SegmentBatches};
use protocol::{Action, LaneId, PlacedBatch, ReplicaId, Stage, TailSegment};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::{TailKeeper, may_grow};
use crate::error::Setback;
use crate::masked::{BatchKey, PadKey};
use crate::retention::now_s;
use crate::store::{Replica, StoreError};

/// How long a read waits for the ledger before it goes by the node's own notes.
const READ_ASK_TIMEOUT: Duration = Duration::from_secs(2);
const HEALS_AT_ONCE: usize = 8;
const SEAT_CHECKS_PER_WINDOW: u32 = 2;

/// What has been learned about a segment since the node started.
#[derive(Default)]
struct Survey {
    listed: Option<SegmentBatches>,
    is_term_noted: bool,
    seat_checked: Option<Instant>,
}

impl TailKeeper {
    /// Looks after the masked pages of a segment, for as long as the ledger lists it.
    pub(super) async fn keep_masked(&self, mut tail: watch::Receiver<TailSegment>) {
        let mut survey = Survey::default();
        loop {
            let current = *tail.borrow_and_update();
            if let Err(setback) = self.survey(&current, &mut survey).await {
                let TailSegment { replica, segment, .. } = current;
                if self.throttle.allows("custody", replica) {
                    tracing::warn!(%replica, segment, %setback, "cannot look after a masked segment yet");
                }
            }
            if let Ok(Err(_)) = timeout(self.profile().slot(), tail.changed()).await {
                return;
            }
        }
    }

    async fn survey(&self, tail: &TailSegment, survey: &mut Survey) -> Result<(), Setback> {
        let TailSegment { replica, segment, pad, .. } = *tail;
        let held = self.masked.batches.in_segment(replica, segment);
        let may_have_grown = tail.stage != Stage::Filling || held.iter().any(|it| !it.is_saved);
        if survey.listed.as_ref().is_none_or(|listed| !listed.is_complete && may_have_grown) {
            survey.listed = self.ask(BatchesOf { sector: replica.sector, segment }).await?;
        }
        let Some(listed) = &survey.listed else { return Ok(()) };
        let key = |&batch| BatchKey { replica, placed: PlacedBatch { segment, batch }, pad };
        let saved: Vec<_> = listed.batches.iter().map(key).collect();

        let masked = self.masked.clone();
        let check = move || {
            let held = masked.batches.in_segment(replica, segment);
            let find =
                |key: &BatchKey| held.binary_search_by_key(key, |it| it.key).map(|at| held[at]);
            let is_new = |key: &&BatchKey| find(key).is_ok_and(|it| !it.is_saved);
            let new: Vec<_> = saved.iter().filter(is_new).copied().collect();
            let marked = if new.is_empty() { Ok(()) } else { masked.batches.mark_saved(&new) };
            // Damage seldom comes alone, so one suspect has the whole segment checked.
            let is_trusted = |key: &BatchKey| find(key).is_ok_and(|it| !it.is_suspect);
            let suspects = if saved.iter().all(is_trusted) { Vec::new() } else { saved };
            (marked, masked.batches.unsound(suspects))
        };
        let (marked, lacking) = blocking(check).await;
        if !survey.is_term_noted {
            self.note_term(replica).await?;
            survey.is_term_noted = true;
        }
        let interval = self.profile().window() / SEAT_CHECKS_PER_WINDOW;
        let checked = survey.seat_checked.get_or_insert_with(Instant::now);
        if tail.stage == Stage::Filling && checked.elapsed() >= interval {
            *checked = Instant::now();
            self.check_seat(replica).await;
        }
        self.heal(tail, lacking).await?;
        Ok(marked.map_err(StoreError::Io)?)
    }

    /// The ledger lists a replaced replica's tail as filling, which it will never be asked to seal.
    async fn check_seat(&self, replica: ReplicaId) {
        let Ok(Some(sector)) = self.ask(Locate(replica.sector)).await else { return };
        if sector.seats.iter().any(|seat| seat.replica == replica) {
            lock(&self.retired).remove(&replica);
        } else {
            lock(&self.retired).insert(replica);
        }
    }

    /// The next audit would note the term too, but the receipt is out, and the ledger may be lost first.
    async fn note_term(&self, replica: ReplicaId) -> Result<(), Setback> {
        let Some(sector) = self.ask(Locate(replica.sector)).await? else { return Ok(()) };
        let saved =
            self.masked.batches.segments_of(replica.sector).into_iter().filter(|&(_, index)| {
                self.masked.batches.in_segment(replica, index).iter().any(|it| it.is_saved)
            });
        let segments = saved.map(|(_, index)| index + 1).fold(sector.segments, u32::max);
        // The reading may be a window old, which must not make the term look longer.
        let now = self.network.time().await?.window.after(1);
        self.retention.confirm(replica, segments, sector.ends, now, now_s());
        self.retention.save().await;
        Ok(())
    }

    /// Masks these batches again, from the node's own sealed copy or else from its peers.
    async fn heal(&self, tail: &TailSegment, lacking: Vec<BatchKey>) -> Result<(), Setback> {
        if lacking.is_empty() {
            return Ok(());
        }
        self.salvage(tail, lacking.clone()).await;
        let own_copy = self.decode(tail.replica, tail.segment).await.ok();
        // Some may just have been taken back from quarantine.
        let masked = self.masked.clone();
        let lacking = blocking(move || masked.batches.unsound(lacking)).await;
        let own_batches = own_copy.as_ref().map_or(&[][..], |(_, batches)| batches);
        if lacking.iter().any(|key| !own_batches.contains(&key.placed.batch)) {
            self.report_damage(tail).await?;
        }
        let pad = PadKey { id: tail.pad, seal: tail.seal };
        while !self.masked.pads.sound().contains_key(&pad) {
            sleep(self.profile().slot() / 4).await;
        }
        let heal_one = |key: BatchKey| {
            let batch = key.placed.batch;
            let sealed = own_copy.as_ref().filter(|(_, batches)| batches.contains(&batch));
            self.heal_batch(tail, key, sealed.map(|(segment, _)| segment.slice(batch.bytes())))
        };
        // One batch that cannot be had does not stop the others.
        let healing = stream::iter(lacking).map(heal_one).buffer_unordered(HEALS_AT_ONCE);
        healing.collect::<Vec<_>>().await.into_iter().collect()
    }

    /// Takes these batches back from quarantine if they are there. The ledger has told all that
    /// their headers did.
    async fn salvage(&self, tail: &TailSegment, lacking: Vec<BatchKey>) {
        let masked = self.masked.clone();
        let replica = Replica::from(tail);
        blocking(move || {
            if masked.batches.has_quarantined() {
                lacking.into_iter().for_each(|key| drop(masked.salvage(replica, key)));
            }
        })
        .await;
    }

    async fn heal_batch(
        &self,
        tail: &TailSegment,
        key: BatchKey,
        plaintext: Option<Bytes>,
    ) -> Result<(), Setback> {
        let plaintext = match plaintext {
            Some(plaintext) => plaintext,
            None => self.fetch_from_peers(tail, key.placed.batch).await?,
        };
        let replica = Replica::from(tail);
        let masked = self.masked.clone();
        blocking(move || masked.restore(replica, key, &plaintext)).await?;
        tracing::info!(replica = %replica.id, segment = tail.segment, "healed a masked batch");
        Ok(())
    }

    async fn fetch_from_peers(&self, tail: &TailSegment, batch: Batch) -> Result<Bytes, Setback> {
        let chunks = 0..(batch.size_bytes() / CHUNK_BYTES) as u32;
        let span = Span { sector: tail.replica.sector, index: tail.segment, batch, chunks };
        Ok(self.reader.chunks(&span).await?.bytes)
    }

    /// Peers serve a segment of a node's tail only once its replica is faulty, so it must own up.
    async fn report_damage(&self, tail: &TailSegment) -> Result<(), Setback> {
        let TailSegment { replica, segment, .. } = *tail;
        let Some(sector) = self.ask(Locate(replica.sector)).await? else { return Ok(()) };
        let seat = sector.seats.iter().find(|seat| seat.replica == replica);
        if seat.is_some_and(|seat| !seat.unreadable.contains(segment)) {
            tracing::error!(%replica, segment, "reporting a damaged masked segment");
            // The recheck that follows goes by the segment's root at that moment, so it must be final.
            if may_grow(tail) {
                let lane = LaneId { sector: replica.sector, segment };
                _ = self.network.submit(Action::Freeze(lane)).await;
                _ = self.ask(EndOfLane(lane)).await;
            }
            let segments = [segment].into_iter().collect();
            // The replica may be faulty already, and then peers serve it even if this fails.
            if let Err(error) =
                self.network.submit(Action::ReportDamage { replica, segments }).await
            {
                tracing::warn!(%replica, segment, %error, "cannot report damage");
            }
        }
        Ok(())
    }

    /// The batches that make up a masked segment as it stands, for whoever reads all of it.
    pub(crate) async fn saved_batches(
        &self,
        replica: ReplicaId,
        segment: u32,
    ) -> Result<Vec<BatchKey>, StoreError> {
        let question = BatchesOf { sector: replica.sector, segment };
        let listed = self.network.ask(&question, READ_ASK_TIMEOUT).await;
        // The ledger forgets a segment's batches, and the node may have stopped before it marked them.
        if matches!(listed, Ok(None))
            && let Ok(Some(roots)) =
                self.network.ask(&DataRootsOf(replica.sector), READ_ASK_TIMEOUT).await
            && let Some(&root) = roots.get(segment as usize)
        {
            return self
                .masked
                .batches_with_root(replica, segment, root)
                .ok_or(StoreError::NotHeld);
        }
        let listed = listed.ok().flatten();
        let is_final = listed.as_ref().is_some_and(|listed| listed.is_complete);
        let listed = listed.map_or_else(Vec::new, |listed| listed.batches);
        let mut held = self.masked.batches.in_segment(replica, segment);
        held.retain(|it| (it.is_saved && !is_final) || listed.contains(&it.key.placed.batch));
        held.dedup_by_key(|it| it.key.placed.batch);
        let mut next_page = 0;
        for batch in held.iter().map(|it| it.key.placed.batch) {
            (batch.first_page == next_page).then_some(()).ok_or(StoreError::Rotten)?;
            next_page = batch.end_page();
        }
        match held.len() {
            0 => Err(StoreError::NotHeld),
            count if count < listed.len() => Err(StoreError::Rotten),
            _ => Ok(held.iter().map(|it| it.key).collect()),
        }
    }
}
