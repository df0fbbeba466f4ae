//! A node's tails: the segments that it holds masked until it has sealed them.
//!
//! The ledger lists a segment when its lane opens, and batches come in through `intake`. From then on,
//! `custody` keeps the masked pages whole while `sealing` replaces them. Meanwhile `supply` keeps
//! pads on offer. All of them go only by the disk and the ledger's list, so they resume after a crash.

mod backlog;
mod certificates;
mod custody;
mod first_challenge;
mod intake;
mod lanes;
mod sealing;
mod stocktake;
mod stranded;
mod supply;

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use client::{Network, NoAnswer, Reader};
use daemon::{Jobs, blocking, lock};
use fair::Turns;
use proof::Batch;
use protocol::calls::question::Question;
use protocol::calls::tails::Tails;
use protocol::{LaneId, PadState, Profile, PublicKey, ReplicaId, Stage, TailSegment};
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::JoinSet;

use backlog::CheckBacklog;
pub(crate) use lanes::may_grow;

use crate::allowance::VerifierAllowances;
use crate::masked::MaskedStore;
use crate::metrics::{Metrics, TailVitals};
use crate::retention::Retention;
use crate::seal_queue::SealQueue;
use crate::store::{Replica, Store, StoreError};
use crate::throttle::LogThrottle;

const ASK_TIMEOUT: Duration = Duration::from_secs(10);
const WAITING_PLACES: usize = 256;
/// Masking mostly waits for a sync, and syncs that overlap share a flush of the disk.
const MASKING_TURNS: usize = 32;

/// The parts of a node that a [`TailKeeper`] works with.
pub(crate) struct Parts {
    pub(crate) network: Network,
    pub(crate) reader: Reader,
    pub(crate) store: Arc<Store>,
    pub(crate) masked: Arc<MaskedStore>,
    pub(crate) retention: Arc<Retention>,
    pub(crate) seal_queue: Arc<SealQueue>,
    pub(crate) verifiers: Arc<VerifierAllowances>,
    pub(crate) metrics: Metrics,
    pub(crate) throttle: Arc<LogThrottle>,
}

/// Takes batches, and sees each masked segment through to its seal.
pub(crate) struct TailKeeper {
    network: Network,
    reader: Reader,
    store: Arc<Store>,
    masked: Arc<MaskedStore>,
    retention: Arc<Retention>,
    metrics: Metrics,
    throttle: Arc<LogThrottle>,
    queue: Arc<SealQueue>,
    /// The most pads that the profile and the operator allow.
    pad_limit: usize,
    /// A lower limit, which makes room for segments that are being healed, and when it lapses.
    healing_pad_limit: Mutex<Option<(usize, Instant)>>,
    /// The listed replicas that have been replaced. Their tails are kept, and never sealed.
    retired: Mutex<HashSet<ReplicaId>>,
    /// The ledger's latest list of this node's pads and masked segments.
    listing: watch::Sender<Option<Arc<Tails>>>,
    /// Told when the machine's speed has been measured.
    measured: Notify,
    /// Held while a batch is counted against the ration and added to its chain.
    admitting: Mutex<()>,
    backlog: Mutex<CheckBacklog>,
    lanes: watch::Sender<HashMap<LaneId, Arc<lanes::Lane>>>,
    /// The segments whose owners are waiting for their seals.
    awaited: watch::Sender<HashSet<(ReplicaId, u32)>>,
    masking: Turns<PublicKey>,
    verifiers: Arc<VerifierAllowances>,
}

impl From<&TailSegment> for Replica {
    fn from(tail: &TailSegment) -> Self {
        Self { id: tail.replica, owner: tail.owner, seal: tail.seal }
    }
}

impl TailKeeper {
    pub(crate) fn new(parts: Parts, most_pads: Option<u32>) -> Self {
        let Parts {
            network,
            reader,
            store,
            masked,
            retention,
            seal_queue,
            verifiers,
            metrics,
            throttle,
        } = parts;
        let profile = &network.genesis().profile;
        Self {
            queue: seal_queue,
            pad_limit: profile.max_pads.min(most_pads.unwrap_or(u32::MAX)) as usize,
            healing_pad_limit: Mutex::default(),
            retired: Mutex::default(),
            listing: watch::Sender::default(),
            admitting: Mutex::default(),
            backlog: Mutex::new(CheckBacklog::new(profile)),
            measured: Notify::new(),
            lanes: watch::Sender::default(),
            awaited: watch::Sender::default(),
            masking: Turns::new(MASKING_TURNS, WAITING_PLACES),
            verifiers,
            network,
            reader,
            store,
            masked,
            retention,
            metrics,
            throttle,
        }
    }

    pub(crate) fn start_jobs(self: &Arc<Self>, jobs: &mut Jobs) {
        let (commits, committed) = mpsc::channel(WAITING_PLACES);
        jobs.spawn("follow-tails", self.clone().follow_ledger());
        jobs.spawn("tails", self.clone().tend_segments(commits));
        jobs.spawn("horizon", self.clone().keep_horizon());
        jobs.spawn("commit-seals", self.clone().send_commits(committed));
        jobs.spawn("measure", self.clone().measure());
        jobs.spawn("pads", self.clone().supply_pads());
        jobs.spawn("scrub-pads", self.clone().scrub_pads());
    }

    async fn follow_ledger(self: Arc<Self>) {
        loop {
            let known = self.listing().map(|listing| listing.version);
            let Ok(tails) = self.network.next_tails(known).await else { continue };
            let stages = tails.segments.iter().map(|it| ((it.replica, it.segment), it.stage));
            lock(&self.backlog).update(stages, Instant::now());
            lock(&self.retired).retain(|&id| tails.segments.iter().any(|it| it.replica == id));
            self.listing.send_replace(Some(Arc::new(tails)));
        }
    }

    /// Runs one task for each segment, for as long as the ledger lists it.
    async fn tend_segments(self: Arc<Self>, commits: mpsc::Sender<sealing::Commit>) {
        let mut listing = self.listing.subscribe();
        let mut tended: HashMap<_, watch::Sender<TailSegment>> = HashMap::new();
        let mut tasks = JoinSet::new();
        listing.mark_changed();
        while listing.changed().await.is_ok() {
            let Some(tails) = self.listing() else { continue };
            let mut earlier = std::mem::take(&mut tended);
            for &tail in &tails.segments {
                let place = (tail.replica, tail.segment, tail.pad);
                let sender = earlier.remove(&place).unwrap_or_else(|| {
                    let (sender, receiver) = watch::channel(tail);
                    tasks.spawn(self.clone().tend(receiver, commits.clone()));
                    sender
                });
                sender.send_if_modified(|known| std::mem::replace(known, tail) != tail);
                tended.insert(place, sender);
            }
            let held: HashSet<_> = self.masked.batches.segments().into_iter().collect();
            self.awaited.send_modify(|awaited| awaited.retain(|place| held.contains(place)));
            while let Some(ended) = tasks.try_join_next() {
                crate::joined(ended);
            }
        }
    }

    async fn tend(
        self: Arc<Self>,
        tail: watch::Receiver<TailSegment>,
        commits: mpsc::Sender<sealing::Commit>,
    ) {
        let mut unlisted = tail.clone();
        let TailSegment { replica, segment, .. } = *tail.borrow();
        let keep = async {
            _ = tail.clone().wait_for(|it| it.stage != Stage::Unused).await;
            tokio::select! {
                () = self.keep_masked(tail.clone()) => {}
                never = self.keep_certificates(replica, segment) => match never {},
                () = self.keep_sealed(tail.clone(), commits) => {}
            }
        };
        tokio::select! {
            () = keep => {}
            never = self.host_lane(tail.clone()) => match never {},
            never = self.list_if_stranded(tail.clone()) => match never {},
            () = async { while unlisted.changed().await.is_ok() {} } => {}
        }
    }

    /// The ledger's latest list, unless it has not answered since the node started.
    pub(crate) fn listing(&self) -> Option<Arc<Tails>> {
        self.listing.borrow().clone()
    }

    /// The plaintext and the batches of a segment, from the node's own sealed copy.
    pub(crate) async fn decode(
        &self,
        replica: ReplicaId,
        index: u32,
    ) -> Result<(Bytes, Vec<Batch>), StoreError> {
        let store = self.store.clone();
        let node = self.key();
        blocking(move || {
            let (replica, segment) = store.segment(replica, index).ok_or(StoreError::NotHeld)?;
            segment.decode(&replica, &node, store.read(replica.id, index)?)
        })
        .await
    }

    pub(crate) fn vitals(&self) -> TailVitals {
        let listing = self.listing().unwrap_or_default();
        let sound = self.masked.pads.sound();
        let pads = |state| listing.pads.iter().filter(|pad| pad.state == state).count() as u32;
        let damaged = listing.pads.iter().filter(|&pad| !sound.contains_key(&pad.into()));
        let segments = |is_counted: fn(Stage) -> bool| {
            listing.segments.iter().filter(|tail| is_counted(tail.stage)).count() as u32
        };
        TailVitals {
            free_pads: self.free_pads(),
            lent_pads: pads(PadState::Lent),
            unchecked_pads: pads(PadState::Unchecked),
            damaged_pads: damaged.count() as u32,
            pad_ration: self.ration(&self.current_seal()) as u32,
            filling_segments: segments(|stage| stage == Stage::Filling),
            complete_segments: segments(|stage| matches!(stage, Stage::Complete(_))),
            committed_segments: segments(|stage| matches!(stage, Stage::Committed | Stage::Sealed)),
            masked_bytes: self.masked.batches.size_bytes(),
        }
    }

    /// How many seals the node may owe just now, so that overload is refused and never makes one overdue.
    fn ration(&self, seal: &seal::Params) -> usize {
        self.queue.plan().ration(seal, self.pad_limit)
    }

    /// How many of the listed segments it has yet to seal.
    fn unsealed(&self, listing: &Tails) -> usize {
        // The ledger hears of a lane's first batch after the node has taken it.
        let is_used = |it: &&TailSegment| {
            let id = LaneId { sector: it.replica.sector, segment: it.segment };
            it.stage != Stage::Unused || self.lanes.borrow().get(&id).is_some_and(|it| it.is_used())
        };
        let tail = self.seated(listing).filter(is_used);
        tail.filter(|it| self.store.segment(it.replica, it.segment).is_none()).count()
    }

    /// The listed segments, apart from those of replicas that have been replaced.
    fn seated<'a>(&'a self, listing: &'a Tails) -> impl Iterator<Item = &'a TailSegment> {
        let is_retired = |it: &TailSegment| {
            it.stage == Stage::Filling && lock(&self.retired).contains(&it.replica)
        };
        listing.segments.iter().filter(move |it| !is_retired(it))
    }

    fn current_seal(&self) -> seal::Params {
        self.listing().and_then(|listing| listing.seal).unwrap_or(self.profile().seal)
    }

    fn key(&self) -> PublicKey {
        self.network.key().public()
    }

    fn profile(&self) -> &Profile {
        &self.network.genesis().profile
    }

    async fn ask<Q: Question>(&self, question: Q) -> Result<Q::Answer, NoAnswer> {
        self.network.ask(&question, ASK_TIMEOUT).await
    }
}
