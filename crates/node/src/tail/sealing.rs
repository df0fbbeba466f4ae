//! Sealing a complete segment from its masked pages, and committing the seal.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use client::SubmitError;
use daemon::blocking;
use futures::future::join_all;
use proof::{DataRoot, SealedRoot};
use protocol::calls::question::Now;
use protocol::calls::tails::BatchesOf;
use protocol::{Action, Profile, SealCommit, Stage, TailSegment};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::TailKeeper;
use crate::error::Setback;
use crate::seal_queue::Order;
use crate::store::{Replica, Sealed, Segment, StoreError};

/// A seal is to be ready this long before it is due, for the sync and the transaction.
const COMMIT_SLOTS: u32 = 2;
/// With one part in this many of a window left, a segment waits for no others, however quick the
/// last seals were. The machine may be about to get busy, or the node to restart.
const RESERVE_PARTS: u32 = 3;
/// If the ledger does not tell the time within one part in this many of a window, the seal is urgent.
const CLOCK_PARTS: u32 = 8;
/// A segment that is not sealed within one part in this many of a window is checked, so that any damage
/// can still be healed in time. A seal that begins sooner finds it for itself.
const EARLY_CHECK_PARTS: u32 = 32;
/// How long a commit is given to show in the ledger's list before it is made again.
const RECOMMIT_SLOTS: u32 = 3;
/// A commit waits for one part in this many of a slot, for the others of its batch to be synced.
const GATHER_PARTS: u32 = 20;
const MOST_COMMITS: usize = 32;

/// A seal to commit, and whom to tell when that has been tried.
pub(super) type Commit = (SealCommit, oneshot::Sender<()>);

impl TailKeeper {
    /// Seals a segment once it is complete, and commits whenever the ledger is waiting for that.
    pub(super) async fn keep_sealed(
        &self,
        mut tail: watch::Receiver<TailSegment>,
        commits: mpsc::Sender<Commit>,
    ) {
        self.reserve_while_filling(&mut tail).await;
        let slot = self.profile().slot();
        loop {
            let current = *tail.borrow_and_update();
            let TailSegment { replica, segment, stage, .. } = current;
            let pause = match self.seal_and_commit(&current, &commits).await {
                Ok(()) => slot * RECOMMIT_SLOTS,
                Err(setback) => {
                    if self.throttle.allows("seal", replica) {
                        tracing::warn!(%replica, segment, %setback, "cannot seal a segment yet");
                    }
                    slot / 2
                }
            };
            if let Ok(Err(_)) = timeout(pause, tail.wait_for(|now| now.stage != stage)).await {
                return;
            }
            if stage == Stage::Committed && matches!(tail.borrow().stage, Stage::Complete(_)) {
                tracing::warn!(%replica, segment, "a seal failed its check, and is committed again");
            }
        }
    }

    async fn reserve_while_filling(&self, tail: &mut watch::Receiver<TailSegment>) {
        let first = *tail.borrow();
        let reserve = async {
            let (deadline, _) = self.times_of(&first).await;
            let _reservation = self.queue.reserve(deadline, first.seal);
            std::future::pending().await
        };
        tokio::select! {
            biased;
            _ = tail.wait_for(|now| now.stage != Stage::Filling) => {}
            () = reserve => {}
        }
    }

    async fn seal_and_commit(
        &self,
        tail: &TailSegment,
        commits: &mpsc::Sender<Commit>,
    ) -> Result<(), Setback> {
        let TailSegment { replica, segment, .. } = *tail;
        match tail.stage {
            Stage::Complete(data_root) => {
                let root = self.sealed_root(tail, data_root).await?;
                let (tried, told) = oneshot::channel();
                let _ = commits.send((SealCommit { replica, segment, root }, tried)).await;
                let _ = told.await;
            }
            // The disk has gone back in time since the commit.
            Stage::Committed | Stage::Sealed if self.store.segment(replica, segment).is_none() => {
                let listed = self.ask(BatchesOf { sector: replica.sector, segment }).await?;
                let batches =
                    listed.filter(|it| it.is_complete).ok_or(StoreError::NotHeld)?.batches;
                self.sealed_root(tail, self.store.layout().data_root(&batches)).await?;
            }
            Stage::Unused | Stage::Filling | Stage::Committed | Stage::Sealed => {}
        }
        Ok(())
    }

    /// The root of a sound sealed copy on the disk, which is made if there is none.
    async fn sealed_root(&self, tail: &TailSegment, data: DataRoot) -> Result<SealedRoot, Setback> {
        let TailSegment { replica: id, segment: index, .. } = *tail;
        if let Some((_, held)) = self.store.segment(id, index) {
            let store = self.store.clone();
            if held.data != data {
                // Only a ledger that has forked asks for this, and what is sealed has receipts.
                return Err(StoreError::Taken.into());
            }
            if store.is_durable(id, index) && blocking(move || store.scrub(id, index)).await.is_ok()
            {
                return Ok(held.sealed);
            }
        }
        let replica = Replica::from(tail);
        let key = replica.key(&self.key(), index, &data);
        let mut bytes = self.seal(tail, data, key).await?;
        let (layout, ended) = (self.store.layout(), Instant::now());
        let check = move || {
            let (sealed, stored) = layout.store(&bytes).map_err(|_| StoreError::Rotten)?;
            // A place in the store is written once, so a seal that went wrong must not get there.
            let is_exact =
                seal::unseal(&replica.seal, &key, &mut bytes).is_ok() && data.matches(&bytes);
            is_exact.then_some(()).ok_or(Setback::Unsealed)?;
            Ok::<_, Setback>(Sealed { segment: Segment { index, data, sealed }, stored })
        };
        let sealed = Arc::new(self.queue.check(check).await?);
        self.store_patiently(replica, &sealed).await?;
        if ended.elapsed() > self.profile().slot() {
            let took_ms = ended.elapsed().as_millis() as u64;
            tracing::info!(replica = %id, segment = index, took_ms, "a seal was slow to check and sync");
        }
        Ok(sealed.segment.sealed)
    }

    /// A disk that is full or failing may soon recover, and sealing again would not help it.
    async fn store_patiently(
        &self,
        replica: Replica,
        sealed: &Arc<Sealed>,
    ) -> Result<(), StoreError> {
        let until = Instant::now() + self.profile().window();
        loop {
            let store = self.store.clone();
            let sealed = sealed.clone();
            match blocking(move || store.put_owed(&replica, &sealed)).await {
                Err(error @ (StoreError::Full | StoreError::Io(_))) if Instant::now() < until => {
                    if self.throttle.allows("store", replica.id) {
                        tracing::warn!(replica = %replica.id, %error, "cannot keep a sealed segment yet");
                    }
                }
                outcome => return outcome,
            }
            sleep(self.profile().slot()).await;
        }
    }

    async fn seal(
        &self,
        tail: &TailSegment,
        data: DataRoot,
        key: seal::Key,
    ) -> Result<Vec<u8>, Setback> {
        let TailSegment { replica, segment, .. } = *tail;
        let masked = self.masked.clone();
        let load = move || {
            let batches = masked.batches_with_root(replica, segment, data);
            masked.compose(&batches.ok_or(StoreError::NotHeld)?)
        };
        let (heard, began) = (Instant::now(), Arc::new(OnceLock::new()));
        let begin = {
            let (began, load) = (began.clone(), load.clone());
            move || {
                _ = began.set(Instant::now());
                load()
            }
        };
        let (deadline, wait_until) = self.times_of(tail).await;
        let sealing = self.queue.seal(Order {
            seal: tail.seal,
            key,
            load: Box::new(begin),
            deadline: Some(deadline),
            wait_until,
        });
        let hurry_if_awaited = async {
            let mut awaited = self.awaited.subscribe();
            drop(awaited.wait_for(|awaited| awaited.contains(&(replica, segment))).await);
            self.queue.hurry();
            std::future::pending().await
        };
        let find_damage = async {
            sleep(self.profile().window() / EARLY_CHECK_PARTS).await;
            blocking(load).await.map(drop)
        };
        let sealed = tokio::select! {
            sealed = sealing => sealed?,
            Err(damage) = find_damage => return Err(damage.into()),
            never = hurry_if_awaited => never,
        };
        let ended = Instant::now();
        let [due_ms, began_ms, ended_ms] = [deadline, *began.get().unwrap_or(&ended), ended]
            .map(|time| (time - heard).as_millis() as u64);
        let when =
            if ended <= deadline { "in time" } else { "with little or no time to commit it" };
        tracing::info!(
            %replica, segment, due_tick = tail.due.0, due_ms, began_ms, ended_ms,
            "sealed a segment {when}"
        );
        Ok(sealed)
    }

    /// When a segment must be sealed, and until when it may wait for others.
    async fn times_of(&self, tail: &TailSegment) -> (Instant, Instant) {
        let (slot, window) = (self.profile().slot(), self.profile().window());
        let asked = Instant::now();
        let now = self.network.ask(&Now, window / CLOCK_PARTS).await;
        let slots_left = now.map_or(0, |now| tail.due.0.saturating_sub(now.tick.0));
        let left = slot * slots_left.min(self.profile().window_slots.into()) as u32;
        (
            asked + left.saturating_sub(slot * COMMIT_SLOTS),
            asked + time_to_wait(self.profile(), left),
        )
    }

    /// Sends the commits that are ready together in one transaction.
    pub(super) async fn send_commits(self: Arc<Self>, mut commits: mpsc::Receiver<Commit>) {
        let mut sending = JoinSet::new();
        while let Some(first) = commits.recv().await {
            sleep(self.profile().slot() / GATHER_PARTS).await;
            let all = [first].into_iter().chain(std::iter::from_fn(|| commits.try_recv().ok()));
            let (seals, waiters): (Vec<_>, Vec<_>) = all.take(MOST_COMMITS).unzip();
            let keeper = self.clone();
            sending.spawn(async move {
                // One segment that has moved must not hold up the others.
                if keeper.is_rejected(seals.clone()).await && seals.len() > 1 {
                    join_all(seals.into_iter().map(|seal| keeper.is_rejected(vec![seal]))).await;
                }
                drop(waiters);
            });
            while sending.try_join_next().is_some() {}
        }
    }

    async fn is_rejected(&self, seals: Vec<SealCommit>) -> bool {
        let (segments, sent) = (seals.len(), Instant::now());
        let Err(error) = self.network.submit(Action::CommitSeals(seals)).await else {
            if sent.elapsed() > self.profile().slot() * COMMIT_SLOTS {
                let took_ms = sent.elapsed().as_millis() as u64;
                tracing::info!(segments, took_ms, "the ledger was slow to take a commit of seals");
            }
            return false;
        };
        tracing::warn!(segments, %error, "cannot commit seals yet");
        !matches!(error, SubmitError::Unknown(_))
    }
}

/// How long a segment may wait for others, if so much time is `left` by the ledger's clock.
///
/// That clock counts settled slots. The verifiers may have run all the open ones already, and a ledger
/// that catches up settles those at once.
fn time_to_wait(profile: &Profile, left: Duration) -> Duration {
    left.saturating_sub(profile.slot() * profile.slots_ahead() + profile.window() / RESERVE_PARTS)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::seal_queue::{Entry, Machine, Queue, Sample};

    /// The timings of the tests' networks and of `quick`.
    fn short_windows() -> [Profile; 4] {
        [(200, 1000, 10), (250, 1000, 8), (500, 1000, 10), (500, 2000, 12)].map(
            |(slot_ms, deadline_ms, window_slots)| Profile {
                slot_ms,
                deadline_ms,
                window_slots,
                ..Profile::rig()
            },
        )
    }

    #[test]
    fn a_segment_that_waits_keeps_its_reserve_even_if_every_open_slot_is_settled_at_once() {
        for profile in [Profile::rig(), Profile::production()] {
            let needed = profile.slot() * profile.slots_ahead() + profile.window() / RESERVE_PARTS;
            for left in (0..=profile.window_slots).map(|slots| profile.slot() * slots) {
                assert_eq!(time_to_wait(&profile, left), left.saturating_sub(needed), "{left:?}");
            }
        }
    }

    /// A quarter of a window after the open slots is all that the ledger leaves for the seal itself.
    #[test]
    fn a_segment_spends_none_of_its_time_to_commit_on_waiting_however_short_the_windows() {
        for profile @ Profile { slot_ms, window_slots, .. } in short_windows() {
            for left in (0..=window_slots).map(|slots| profile.slot() * slots) {
                let after_a_stall = left.saturating_sub(profile.slot() * profile.slots_ahead());
                let spare = after_a_stall.saturating_sub(profile.sealing_time());
                let wait = time_to_wait(&profile, left);
                assert!(wait <= spare, "{wait:?} of {left:?}, in slots of {slot_ms} ms");
            }
        }
    }

    /// The ledger allows about three times as long on these profiles, but the rest is for the commit.
    #[test]
    fn one_segment_or_a_whole_ration_is_sealed_within_a_quarter_of_a_short_window() {
        for profile in short_windows() {
            for (lone_parts, most) in [(2, 1), (5, 1), (5, 200), (20, 3), (20, 200)] {
                let took = time_to_seal(&profile, profile.sealing_time() / lone_parts, most);
                assert!(took <= profile.sealing_time(), "{took:?} for {most} on {profile:?}");
            }
        }
    }

    /// How long one core takes, on virtual time, over as many segments as it may owe.
    fn time_to_seal(profile: &Profile, lone: Duration, most: usize) -> Duration {
        let cost = |segments| seal::wait_at_widths(seal::IFMA_WAITS, segments);
        let machine = Machine { cores: 1.0.try_into().unwrap(), lanes: 16, cost };
        let (mut queue, seal, queued) =
            (Queue::new(machine, profile), profile.seal, Instant::now());
        queue.record(
            Sample { segments: 1, steps: seal.steps(), cpu: lone, wall: Some(lone) },
            queued,
        );
        let slots_left = profile.window_slots.min(profile.slots_ahead() + profile.sealing_slots());
        let deadline = Some(queued + profile.slot() * (slots_left - COMMIT_SLOTS));
        let ripe = queued + time_to_wait(profile, profile.slot() * slots_left);
        let (mut owed, mut now) = (queue.ration(&seal, most), queued);
        assert!(owed > 0, "it takes nothing on");
        (0..owed).for_each(|_| queue.add(Entry { seal, queued, deadline, ripe, work: () }));
        while owed > 0 {
            let Some((id, batch)) = queue.start(now) else {
                now += Duration::from_millis(1);
                continue;
            };
            (owed, now) = (owed - batch.len(), now + queue.cpu_time(&seal, batch.len()));
            queue.finish(id);
        }
        now - queued
    }
}
