//! How a rogue makes pads, masks batches and seals its tails. It shares no code with a real node's
//! way, checks nothing, and keeps everything in memory.
//!
//! It keeps each batch's plaintext and makes the masked pages again whenever they are wanted, so that
//! a [`Trick`] can take away either one.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use client::SubmitError;
use daemon::lock;
use node::store::{Replica, Sealed, Segment};
use proof::{Batch, CHUNK_BYTES, DataRoot, DataTree, Opening, PageRoots};
use protocol::calls::lanes::{MaskBatch, Open, SignedBatch, TermsOf};
use protocol::calls::node::{Chunks, NodeError, Read, Target};
use protocol::calls::question::Locate;
use protocol::calls::tails::{BatchesOf, Tails, TailsOf};
use protocol::{
    Action, Certified, ChainHash, Committed, LaneId, LaneTerms, Locked, PadId, PadState,
    PlacedBatch, Rejection, ReplicaId, SealCommit, Signed, Stage, TailSegment,
};

use crate::{Rogue, Trick};

const MOST_PADS: u32 = 32;
const ASK_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A rogue's pads and batches.
#[derive(Default)]
pub struct Masker {
    pads: Mutex<HashMap<PadId, Bytes>>,
    /// The pads that the ledger last called free.
    free_pads: Mutex<Vec<PadId>>,
    lanes: Mutex<HashMap<LaneId, (LaneTerms, Vec<SignedBatch>)>>,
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

    pub(crate) fn terms(&self, lane: LaneId) -> Option<LaneTerms> {
        Some(lock(&self.lanes).get(&lane)?.0.clone())
    }

    /// The batches that it has signed for in a lane, from `first` to `last`.
    pub(crate) fn chain(&self, lane: LaneId, first: u32, last: u32) -> Vec<SignedBatch> {
        lock(&self.lanes)[&lane].1[first as usize..=last as usize].to_vec()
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
    ) -> Result<Signed<Committed>> {
        let (header, lanes) = (call.header.statement, &self.masker.lanes);
        let terms = match self.masker.terms(header.lane) {
            Some(terms) => terms,
            None => {
                self.network.ask(&TermsOf(header.lane), ASK_TIMEOUT).await?.context("closed")?
            }
        };
        let seat = terms.seat_of(&self.key()).context("not ours")?;
        let (replica, placed) = (terms.id.replica(seat), terms.id.place(header.batch));
        let masked = self.mask(trick, (replica, placed, terms.nodes[seat].pad), &call.bytes).await;
        lock(&self.masker.signed).insert((replica, placed));
        if let Some(keeper) = trick.keeper(self) {
            lock(&keeper.plaintext).insert(header.batch.hash, call.bytes);
        }

        let index = header.index as usize;
        lock(lanes).entry(terms.id).or_insert((terms, Vec::new()));
        while lock(lanes)[&header.lane].1.len() < index {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let mut lanes = lock(lanes);
        let (_, chain) = lanes.get_mut(&header.lane).context("no lane")?;
        if chain.len() == index {
            let parent = chain.last().map_or(ChainHash::START, |it| it.commits[0].statement.hash());
            let committed = Committed {
                header: header.hash(),
                parent,
                commitment: PageRoots::of(&masked).commitment(),
            };
            chain.push(SignedBatch { header: call.header, commits: vec![self.sign(committed)] });
        }
        Ok(chain[index].commits[0].clone())
    }

    pub(crate) fn sign(&self, committed: Committed) -> Signed<Committed> {
        Signed::new(committed, &self.network.genesis().key, self.network.key())
    }

    pub(crate) async fn lock_batch(
        &self,
        terms: &LaneTerms,
        index: u32,
    ) -> Option<Certified<Locked>> {
        let chain = |first| self.masker.chain(terms.id, first, index);
        self.network.lock_batch(terms, chain, index).await.ok()
    }

    /// Opens the leaves that a lock certificate picks in a batch, which ought to be its last.
    pub(crate) async fn answer_lock(
        &self,
        trick: &(impl Trick + ?Sized),
        lock: Certified<Locked>,
        index: u32,
    ) -> Option<Open> {
        let terms = self.masker.terms(lock.statement.lane)?;
        let seat = terms.seat_of(&self.key())?;
        let batch = self.masker.chain(terms.id, index, index)[0].header.statement.batch;
        let mut openings = Vec::new();
        for target in terms.first_challenge(seat, batch, &lock.signature) {
            openings.push(self.open_masked(trick, &target).await?);
        }
        Some(Open { lock, seat: seat as u8, openings })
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
