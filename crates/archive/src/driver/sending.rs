//! One attempt: a batch and its signed header go to three nodes, the verifiers' shares come back,
//! and the nodes say that they have the certificate too.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use client::CertifyBatchError;
use daemon::lock;
use futures::future::join_all;
use net::{Encoded, Patience, Progress};
use proof::{Batch, PAGE_BYTES};
use protocol::calls::lanes::{LaneError, MaskBatch, ShowLock, SignedBatch};
use protocol::calls::tails::Uncertified;
use protocol::{
    BatchHeader, Certified, ChainHash, Committed, LaneId, LaneTerms, Peer, Place, REPLICAS, Saved,
    Signed,
};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep};

use super::Driver;
use super::evidence::Confirmations;
use crate::batch::{Ciphertext, SavedBatch};
use crate::metrics::StageTimes;
use crate::planner::{AttemptId, BatchId, Destination, Event, MaskFailure};
use crate::sealed::find_sealed;

/// The planner acts on a late answer long before this.
const MASK_PATIENCE: Patience =
    Patience { silence: Duration::from_secs(60), least_bytes_per_s: 8 << 10 };
/// How often the planner hears how far a batch has got: at first, and once it has been long on its way.
const PROGRESS_INTERVALS: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(250)];
/// A node's word on its certificate is one trip behind ours, so it is late so many times sooner than a
/// whole batch is.
const BRING_SOONER: u32 = 4;
const LONG_BATCH_BYTES: usize = 4 << 20;

/// What the attempts in one lane share.
#[derive(Default)]
pub(super) struct SharedLane {
    /// The hash of the latest header, which is known once its batch is packed.
    head: Mutex<Option<Arc<SetOnce<ChainHash>>>>,
    pub(super) sent: Mutex<Vec<Batch>>,
    /// By index, for verifiers that have missed some.
    pub(super) signed: Mutex<BTreeMap<u32, SignedBatch>>,
    /// By index, in case the lane is stranded.
    pub(super) receipts: Mutex<BTreeMap<u32, Arc<Certified<Saved>>>>,
    /// Only the relay needs them.
    pub(super) terms: SetOnce<Option<LaneTerms>>,
    /// Once this is set, no more bytes are sent.
    pub(super) frozen: SetOnce<()>,
}

pub(super) struct Attempt {
    pub(super) id: AttemptId,
    pub(super) batch: BatchId,
    pub(super) packed: Arc<SetOnce<Ciphertext>>,
    pub(super) to: Destination,
    pub(super) lane: Arc<SharedLane>,
    /// Where the batch was first sent.
    pub(super) first_lane: LaneId,
    pub(super) relay_after: Duration,
}

impl Driver {
    /// Takes the lane's next place at once. The future ends when the batch has its receipt from there.
    pub(super) fn send(self: Arc<Self>, attempt: Attempt) -> impl Future<Output = ()> {
        let (own, sent) = (Arc::<SetOnce<_>>::default(), Instant::now());
        let parent = lock(&attempt.lane.head).replace(own.clone());
        let parent = parent.unwrap_or_else(|| Arc::new(ChainHash::START.into()));
        async move {
            let Destination { lane, index, first_page, is_last, .. } = attempt.to;
            let Ciphertext { bytes, hash, .. } = attempt.packed.wait().await;
            let batch = Batch { first_page, pages: (bytes.len() / PAGE_BYTES) as u32, hash: *hash };
            let header = BatchHeader { lane, index, parent: *parent.wait().await, batch, is_last };
            lock(&attempt.lane.sent).push(batch);
            _ = own.set(header.hash());
            let header = Signed::new(header, &self.network.genesis().key, self.network.key());

            tracing::debug!(target: "stages", ?lane, index, bytes = bytes.len(), "sent");
            let (masked, checked) = (OnceLock::new(), OnceLock::new());
            let confirmations = Confirmations::ask(&self.network, &attempt.to, header.statement);
            let deliver = async {
                tokio::select! {
                    biased;
                    _ = attempt.lane.frozen.wait() => {}
                    () = self.deliver(&attempt, MaskBatch { header, bytes: bytes.clone() }, &masked) => {}
                }
                std::future::pending().await
            };
            let mut certificate = tokio::select! {
                certificate = self.certify(&attempt, batch, &checked) => certificate,
                never = deliver => never,
                never = confirmations.collect() => match never {},
            };
            // It can only put off what the planner does next, so that need not be woken.
            lock(&self.state).planner.handle(Event::Certified(attempt.id), self.now());
            // Nodes that have needed the relay are unlikely to hear from the verifiers.
            let relayed_at = *masked.get_or_init(Instant::now) + attempt.relay_after;
            let bring_at = relayed_at.min(Instant::now() + attempt.relay_after / BRING_SOONER);
            while let Some(made) = &certificate
                && !self.store_on_nodes(&attempt, made, &confirmations, bring_at).await
            {
                sleep(self.network.genesis().profile.slot()).await;
                certificate = Box::pin(self.certify(&attempt, batch, &checked)).await;
            }
            let found = match certificate {
                Some(it) => {
                    let it = Arc::new(it);
                    lock(&attempt.lane.receipts).insert(index, it.clone());
                    Some((Place::of_batch(lane.sector, lane.place(batch)), it))
                }
                None => {
                    let sent = lock(&attempt.lane.sent).clone();
                    Box::pin(find_sealed(&self.network, &self.reader, lane, &sent, batch)).await
                }
            };
            let Some((place, certificate)) = found else {
                return self.tell(Event::Forgotten(attempt.id));
            };

            let mut state = lock(&self.state);
            // The planner may have given up on this attempt, and then expects another to finish.
            let is_current = state.attempts.contains_key(&attempt.id);
            let flight = is_current.then(|| state.batches.remove(&attempt.batch)).flatten();
            state.planner.handle(Event::Saved(attempt.id), self.now());
            drop(state);
            self.has_news.notify_one();
            let Some(flight) = flight else { return };
            let checked = *checked.get_or_init(Instant::now);
            let stages = StageTimes([
                ("waiting", flight.first_sent),
                ("moving", sent),
                ("mask", checked.min(*masked.get_or_init(Instant::now))),
                ("checked", checked),
                ("certified", Instant::now()),
            ]);
            tracing::debug!(target: "stages", ?lane, index, "saved");
            self.metrics.saved_batches.inc();
            self.metrics.saved_bytes.inc_by(batch.size_bytes() as u64);
            if batch.size_bytes() > LONG_BATCH_BYTES {
                self.metrics.long_batch(flight.first_sent, stages);
            }
            _ = flight.status.outcome.set(Ok(SavedBatch {
                place,
                certificate,
                stages: Some(stages),
            }));
        }
    }

    /// Has the three nodes mask a batch, and relays for them if its receipt is late.
    async fn deliver(&self, attempt: &Attempt, request: MaskBatch, masked: &OnceLock<Instant>) {
        if let Some(note) =
            self.note_duplicates.get().filter(|_| attempt.first_lane != attempt.to.lane)
        {
            let hash = request.header.statement.batch.hash;
            note(vec![(hash, attempt.first_lane), (hash, attempt.to.lane)]).await;
        }
        let (encoded, header) = (Encoded::new(&request), request.header);
        let on_seat = async |seat| {
            let progress = Progress::default();
            let node = &attempt.to.nodes[seat];
            let signed = tokio::select! {
                signed = self.mask(node, &header.statement, &encoded, &progress) => signed,
                never = self.report_progress(attempt.id, seat, &progress) => match never {},
            };
            let answer = signed.as_ref().map(drop).map_err(|failure| *failure);
            self.tell(Event::Masked { attempt: attempt.id, seat, answer });
            signed.ok()
        };
        let commits = join_all((0..REPLICAS).map(on_seat)).await.into_iter().collect();
        let Some(commits) = commits else { return };
        drop(encoded);
        _ = masked.set(Instant::now());
        lock(&attempt.lane.signed).insert(attempt.to.index, SignedBatch { header, commits });

        sleep(attempt.relay_after).await;
        self.metrics.relayed_batches.inc();
        while self.relay(attempt).await == Err(LaneError::Pending) {
            sleep(attempt.relay_after).await;
        }
    }

    /// Has one node mask a batch, and checks that it signed for just that.
    async fn mask(
        &self,
        node: &Peer,
        header: &BatchHeader,
        request: &Encoded<MaskBatch>,
        progress: &Progress,
    ) -> Result<Signed<Committed>, MaskFailure> {
        let reply = self.network.client().call_patiently(node, request, MASK_PATIENCE, progress);
        let reply = reply.await.map_err(|error| {
            tracing::debug!(node = node.address, %error, "cannot send a batch");
            MaskFailure::NoAnswer
        })?;
        let signed = reply.map_err(|error| {
            tracing::debug!(node = node.address, %error, "a node declined a batch");
            MaskFailure::Declined(error)
        })?;
        let is_right = signed.author == node.key
            && signed.statement.header == header.hash()
            && signed.is_genuine(&self.network.genesis().key);
        is_right.then_some(signed).ok_or(MaskFailure::NoAnswer)
    }

    async fn report_progress(
        &self,
        attempt: AttemptId,
        seat: usize,
        progress: &Progress,
    ) -> Infallible {
        let began = Instant::now();
        let mut reported_bytes = 0;
        loop {
            sleep(began.elapsed().clamp(PROGRESS_INTERVALS[0], PROGRESS_INTERVALS[1])).await;
            let sent_bytes = progress.sent_bytes();
            if std::mem::replace(&mut reported_bytes, sent_bytes) < sent_bytes {
                // The next poll is soon enough for this.
                lock(&self.state)
                    .planner
                    .handle(Event::Sent { attempt, seat, sent_bytes }, self.now());
            }
        }
    }

    /// Carries a batch's messages between its nodes and the verifiers, who may not reach each other.
    /// It is worth another try only after [`LaneError::Pending`].
    async fn relay(&self, Attempt { id, to, lane, .. }: &Attempt) -> Result<(), LaneError> {
        let terms = lane.terms.wait().await.as_ref().ok_or(LaneError::Frozen)?;
        let chain = |first: u32| {
            lock(&lane.signed)
                .range(first.min(to.index)..=to.index)
                .map(|it| it.1.clone())
                .collect()
        };
        let show = ShowLock(self.network.lock_batch(terms, chain, to.index).await?);
        let open = async |seat: usize| {
            let deadline = self.network.genesis().profile.deadline();
            let reply = self.network.client().call(&to.nodes[seat], &show, deadline).await;
            let opened = match reply {
                // A node could otherwise open for a peer that has not seen the lock certificate.
                Ok(Ok(open)) if usize::from(open.seat) == seat => {
                    self.tell(Event::Relayed(*id));
                    self.network.open_batch(terms, &open).await
                }
                _ => Err(LaneError::Invalid),
            };
            if opened == Err(LaneError::Invalid) {
                self.tell(Event::Unopened { attempt: *id, seat });
            }
            opened
        };
        join_all((0..REPLICAS).map(open)).await.into_iter().collect()
    }

    /// Waits for as long as it takes. `None` if the ledger no longer knows whether it kept the batch.
    async fn certify(
        &self,
        Attempt { to, .. }: &Attempt,
        batch: Batch,
        checked: &OnceLock<Instant>,
    ) -> Option<Certified<Saved>> {
        loop {
            let note_share = || _ = checked.set(Instant::now());
            match self.network.watch_batch(to.lane.sector, to.lane.place(batch), note_share).await {
                Ok(certificate) => return Some(certificate),
                Err(CertifyBatchError::Uncertified(Uncertified::Forgotten)) => return None,
                // The planner learns of this from the lane's end.
                Err(CertifyBatchError::Uncertified(Uncertified::Refused)) => {
                    return std::future::pending().await;
                }
                Err(CertifyBatchError::Unknown(_)) => {}
            }
        }
    }
}
