//! How a rogue makes pads, masks batches and seals its tails. It shares no code with a real node's
//! way, checks nothing, and keeps everything in memory.
//!
//! It keeps each batch's plaintext and makes the masked pages again whenever they are wanted, so that
//! a [`Trick`] can take away either one.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use client::SubmitError;
use daemon::lock;
use node::store::{Replica, Sealed, Segment};
use proof::{Batch, CHUNK_BYTES, DataRoot, DataTree, Opening, PageRoots};
use protocol::calls::node::{Chunks, NodeError, Read, Target};
use protocol::calls::question::Locate;
use protocol::calls::tails::{BatchesOf, MaskBatch, Tails, TailsOf};
use protocol::{
    Action, Masked, PadId, PadState, PlacedBatch, Rejection, ReplicaId, SealCommit, Signed, Stage,
    TailSegment,
};

use crate::{Rogue, Trick};

const MOST_PADS: u32 = 32;
const ASK_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A rogue's pads and batches.
#[derive(Default)]
pub struct Masker {
    pads: Mutex<HashMap<PadId, Bytes>>,
    /// The pads that the ledger last called free, and when each pad was last picked.
    free_pads: Mutex<Vec<PadId>>,
    picked: Mutex<HashMap<PadId, Instant>>,
    signed: Mutex<HashSet<(ReplicaId, PlacedBatch)>>,
    plaintext: Mutex<HashMap<DataRoot, Bytes>>,
}

impl Masker {
    pub(crate) fn plaintext(&self, batch: &Batch) -> Option<Bytes> {
        lock(&self.plaintext).get(&batch.hash).cloned()
    }

    /// Whether the batch came after the node had turned. Its real store has any others.
    pub(crate) fn has_signed(&self, replica: ReplicaId, placed: PlacedBatch) -> bool {
        lock(&self.signed).contains(&(replica, placed))
    }

    pub(crate) fn count_free_pads(&self) -> u32 {
        lock(&self.free_pads).len() as u32
    }

    /// With none free it names one all the same, and leaves it to the ledger to object.
    fn pick_pad(&self) -> PadId {
        let mut picked = lock(&self.picked);
        let free = lock(&self.free_pads);
        let pad = free.iter().copied().min_by_key(|pad| picked.get(pad)).unwrap_or_default();
        picked.insert(pad, Instant::now());
        pad
    }
}

impl Rogue {
    /// A pad depends only on its key, so those that the real node made are simply made again.
    pub(crate) async fn pad(&self, trick: &(impl Trick + ?Sized), id: PadId) -> Bytes {
        if let Some(pad) = lock(&self.masker.pads).get(&id) {
            return pad.clone();
        }
        let seal = self.profile().seal;
        let key = id.seal_key(&seal, &self.network.genesis().key, &trick.pad_owner(self).await);
        let mut pad = daemon::blocking(move || {
            let mut pad = vec![0; seal.segment_bytes()];
            seal::seal(&seal, &key, &mut pad).expect("a whole segment");
            pad
        })
        .await;
        trick.falsify_pad(&mut pad);
        lock(&self.masker.pads).entry(id).or_insert(pad.into()).clone()
    }

    pub(crate) async fn take_batch(
        &self,
        trick: &(impl Trick + ?Sized),
        call: MaskBatch,
    ) -> Result<Signed<Masked>> {
        let sector = self.network.ask(&Locate(call.sector), ASK_TIMEOUT).await?;
        let seats = sector.context("no such sector")?.seats;
        let seat = seats.iter().find(|seat| seat.node.key == self.key()).context("not ours")?;
        let batch = Batch::of(call.first_page, &call.bytes)?;
        let placed = PlacedBatch { segment: call.segment, batch };
        let pad = call.pad.unwrap_or_else(|| self.masker.pick_pad());
        let wanted = (seat.replica, placed, pad);
        let commitment = PageRoots::of(&self.mask(trick, wanted, &call.bytes).await).commitment();
        lock(&self.masker.signed).insert((seat.replica, placed));
        if let Some(keeper) = trick.keeper(self) {
            lock(&keeper.plaintext).insert(batch.hash, call.bytes);
        }
        let expires = self.network.time().await?.tick.after(Masked::MAX_LIFE_TICKS / 2);
        let masked = Masked { replica: seat.replica, placed, pad, commitment, expires };
        Ok(Signed::new(masked, &self.network.genesis().key, self.network.key()))
    }

    async fn mask(
        &self,
        trick: &(impl Trick + ?Sized),
        (replica, placed, pad): (ReplicaId, PlacedBatch, PadId),
        plaintext: &[u8],
    ) -> Vec<u8> {
        let mask = pad.mask(&self.network.genesis().key, &self.key(), replica, &placed);
        let mut masked = plaintext.to_vec();
        let pad = self.pad(trick, pad).await;
        mask.apply(&pad[placed.batch.bytes()], &mut masked).expect("a batch that fits");
        trick.falsify_masked(&mut masked);
        masked
    }

    pub(crate) async fn open_masked(
        &self,
        trick: &(impl Trick + ?Sized),
        target: &Target,
    ) -> Option<Opening> {
        if !trick.shows_masked() {
            return std::future::pending().await;
        }
        let found = target.masked?;
        let wanted = (target.replica, found.placed, found.pad);
        let plaintext = trick.recall(self, target.replica, found.placed).await?;
        let masked = self.mask(trick, wanted, &plaintext).await;
        let mask =
            found.pad.mask(&self.network.genesis().key, &self.key(), target.replica, &found.placed);
        mask.open(target.leaf, &masked, &self.pad(trick, found.pad).await, &plaintext).ok()
    }

    /// Serves a read from the plaintext that it has kept.
    pub(crate) async fn read_tail(
        &self,
        trick: &(impl Trick + ?Sized),
        Read { replica, segment, batch, chunks, .. }: Read,
    ) -> Result<Chunks, NodeError> {
        let whole = match batch {
            Some(batch) => trick.recall(self, replica, PlacedBatch { segment, batch }).await,
            None => self.compose(trick, replica, segment).await.ok().map(Bytes::from),
        };
        let part = whole.and_then(|whole| {
            let proof = DataTree::build(&whole).ok()?.prove(chunks.clone()).ok()?;
            let [start, end] = [chunks.start, chunks.end].map(|it| it as usize * CHUNK_BYTES);
            Some(Chunks { bytes: whole.slice(start..end), proof })
        });
        part.ok_or(NodeError::NotFound)
    }

    /// Reads a batch that the node took before it turned, as the sector's owner would.
    pub(crate) async fn read_from_disk(
        &self,
        replica: ReplicaId,
        PlacedBatch { segment, batch }: PlacedBatch,
    ) -> Option<Bytes> {
        let owner = self.network.ask(&Locate(replica.sector), ASK_TIMEOUT).await.ok()??.owner;
        let chunks = 0..(batch.size_bytes() / CHUNK_BYTES) as u32;
        let read = Read { replica, segment, batch: Some(batch), chunks, grant: None };
        Some(
            self.node
                .clone()
                .read(owner, std::net::Ipv4Addr::LOCALHOST.into(), read)
                .await
                .ok()?
                .bytes,
        )
    }

    async fn compose(
        &self,
        trick: &(impl Trick + ?Sized),
        replica: ReplicaId,
        segment: u32,
    ) -> Result<Vec<u8>> {
        let question = BatchesOf { sector: replica.sector, segment };
        let saved = self.network.ask(&question, ASK_TIMEOUT).await?.context("no batches")?;
        let mut batches = Vec::new();
        for batch in saved.batches {
            let bytes = trick.recall(self, replica, PlacedBatch { segment, batch }).await;
            batches.push(bytes.context("a batch was not kept")?);
        }
        Ok(self.node.store().layout().compose(&batches)?)
    }

    /// Offers pads and seals tails, for ever.
    pub(crate) async fn tend_tails(self: Arc<Self>, trick: Arc<dyn Trick>) {
        let mut offered = BTreeSet::new();
        let question = TailsOf { node: self.key(), known: None };
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let Ok(tails) = self.network.ask(&question, ASK_TIMEOUT).await else { continue };
            let free = tails.pads.iter().filter(|pad| pad.state == PadState::Free);
            *lock(&self.masker.free_pads) = free.map(|pad| pad.id).collect();
            let mut actions = self.offer_pads(&*trick, &tails, &mut offered).await;
            let mut commits = Vec::new();
            for tail in &tails.segments {
                if let Stage::Complete(data) = tail.stage
                    && trick.seals_now(&self, tail).await
                    && let Ok(commit) = self.seal_tail(&*trick, tail, data).await
                {
                    commits.push(commit);
                }
            }
            actions.extend((!commits.is_empty()).then_some(Action::CommitSeals(commits)));
            let submits = actions.iter().map(|it| self.network.submit(it.clone()));
            for (outcome, action) in futures::future::join_all(submits).await.iter().zip(actions) {
                // A rogue may start before it is registered, and would otherwise never have a pad.
                let is_unknown = matches!(
                    outcome,
                    Err(SubmitError::TurnedAway(Rejection::UnknownAuthor)
                        | SubmitError::Rejected(
                            Rejection::UnknownAuthor | Rejection::Unauthorised
                        ))
                );
                if let (true, Action::OfferPad { pad, .. }) = (is_unknown, action) {
                    offered.remove(&pad);
                }
            }
        }
    }

    /// Withdraws any pad that is not as the trick would have made it, and offers each number once.
    async fn offer_pads(
        &self,
        trick: &dyn Trick,
        tails: &Tails,
        offered: &mut BTreeSet<PadId>,
    ) -> Vec<Action> {
        let mut actions = Vec::new();
        if !trick.offers_pads() {
            return actions;
        }
        for known in tails.pads.iter().filter(|pad| pad.state == PadState::Free) {
            if known.root != DataRoot::of(&self.pad(trick, known.id).await) {
                actions.push(Action::WithdrawPad(known.id));
            }
        }
        let most_pads = self.config.pads.unwrap_or(MOST_PADS).min(self.profile().max_pads);
        for pad in (0..most_pads).map(PadId) {
            if tails.pads.iter().all(|known| known.id != pad) && offered.insert(pad) {
                let root = DataRoot::of(&self.pad(trick, pad).await);
                actions.push(Action::OfferPad { pad, seal: self.profile().seal, root });
            }
        }
        actions
    }

    async fn seal_tail(
        &self,
        trick: &dyn Trick,
        tail: &TailSegment,
        data: DataRoot,
    ) -> Result<SealCommit> {
        let (store, index) = (self.node.store().clone(), tail.segment);
        let commit = |root| SealCommit { replica: tail.replica, segment: index, root };
        if let Some((_, segment)) = store.segment(tail.replica, index) {
            return Ok(commit(segment.sealed));
        }
        let replica = Replica { id: tail.replica, owner: tail.owner, seal: tail.seal };
        let key = replica.key(&self.key(), index, &data);
        let mut bytes = self.compose(trick, tail.replica, index).await?;
        let seal = move || seal::seal(&replica.seal, &key, &mut bytes).map(|()| bytes);
        let mut bytes = daemon::blocking(seal).await?;
        trick.falsify_sealed(index, &mut bytes);
        let (sealed, stored) = store.layout().store(&bytes)?;
        let segment = Sealed { segment: Segment { index, data, sealed }, stored };
        daemon::blocking(move || store.put(&replica, &[segment])).await?;
        Ok(commit(sealed))
    }
}
