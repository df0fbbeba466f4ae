//! Runs the [planner](super::planner) against the real network. It keeps the bytes, carries out
//! each command in a task of its own, and tells the planner what came of it.

mod calls;
mod packing;

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use client::{Network, NoAnswer, ReadError, Reader};
use daemon::{Jobs, lock};
use futures::future;
use net::Progress;
use proof::{Batch, DataRoot, Layout, PAGE_BYTES};
use protocol::calls::question::BalanceOf;
use protocol::calls::tails::TailsOf;
use protocol::{
    Action, Credits, Masked, Peer, Piece, Place, PlacedBatch, REPLICAS, Record, SectorId, Signed,
};
use tokio::sync::{Notify, SetOnce, oneshot};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout_at};

use self::calls::Claim;
pub(super) use self::packing::Placement;
use self::packing::{End, QueuedUpload, QueuedUploads, UnfiledRecord};
use super::SaveError;
use super::batch::{
    BatchBuilder, BatchStatus, Ciphertext, Keys, PieceRef, PlainPiece, RecordRef, SavedBatch,
};
use super::budget::Reservation;
use super::contents::SectorContents;
use super::metrics::{Metrics, StageTimes};
use super::planner::{
    AttemptId, BatchId, Command, Content, Destination, Event, MAX_SLICES, Planner, SMALL_BYTES,
    Upload, Verdict,
};
use super::sealed::find_sealed;

const LEDGER_INTERVAL: Duration = Duration::from_millis(500);
const LEDGER_TIMEOUT: Duration = Duration::from_secs(10);
/// How often the planner hears how far a batch has got: at first, and once it has been long on its way.
const PROGRESS_INTERVALS: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(250)];
const LONG_BATCH_BYTES: usize = 4 << 20;
const REVIEW_INTERVAL_SLOTS: u32 = 3;

pub(super) struct Driver {
    network: Network,
    layout: Layout,
    reader: Reader,
    keys: Arc<Keys>,
    metrics: Arc<Metrics>,
    claim: OnceLock<Claim>,
    started: Instant,
    state: Mutex<State>,
    has_news: Notify,
}

struct State {
    planner: Planner,
    uploads: QueuedUploads,
    batches: HashMap<BatchId, Flight>,
    /// Of each sector that the planner has. Only one append to a sector is undecided at a time.
    contents: HashMap<SectorId, Arc<SectorContents>>,
    /// The attempts that wait for their nodes, and when each began.
    masking: HashMap<AttemptId, (AbortHandle, Instant)>,
}

/// A batch that is neither saved nor refused.
struct Flight {
    status: Arc<BatchStatus>,
    packed: Arc<SetOnce<Ciphertext>>,
    first_sent: Instant,
    is_resent: bool,
}

/// Whose an upload is, and how it is to be treated. See [`Upload`].
#[derive(Clone, Copy)]
pub(super) struct Sender<'a> {
    pub(super) tenant: &'a str,
    pub(super) is_patient: bool,
    pub(super) is_bulk: bool,
}

impl Driver {
    pub(super) fn start(
        network: Network,
        reader: Reader,
        keys: Arc<Keys>,
        metrics: Arc<Metrics>,
        jobs: &mut Jobs,
    ) -> Arc<Self> {
        let profile = &network.genesis().profile;
        let review_interval = profile.slot() * REVIEW_INTERVAL_SLOTS;
        let state = State {
            planner: Planner::new(profile),
            uploads: QueuedUploads::default(),
            batches: HashMap::new(),
            contents: HashMap::new(),
            masking: HashMap::new(),
        };
        let driver = Arc::new(Self {
            layout: Layout::new(profile.segment_bytes()).expect("the profile has been checked"),
            network,
            reader,
            keys,
            metrics,
            claim: OnceLock::new(),
            started: Instant::now(),
            state: Mutex::new(state),
            has_news: Notify::new(),
        });
        jobs.spawn("send_batches", driver.clone().run());
        let reading = driver.clone();
        jobs.repeat("read_balance", LEDGER_INTERVAL, move || reading.clone().read_ledger());
        let reviewing = driver.clone();
        jobs.repeat("review_sectors", review_interval, move || reviewing.clone().review_sectors());
        let following = driver.clone();
        jobs.repeat("read_seal", review_interval, move || following.clone().read_seal());
        driver
    }

    pub(super) fn open_sectors(&self, claim: Claim) {
        _ = self.claim.set(claim);
        self.tell(Event::MayOpenSectors);
    }

    pub(super) fn refusal(&self, is_patient: bool) -> Option<SaveError> {
        lock(&self.state).planner.refusal(is_patient, self.now())
    }

    pub(super) fn is_ready(&self) -> bool {
        lock(&self.state).planner.is_ready(self.now())
    }

    pub(super) fn balance(&self) -> Option<Credits> {
        lock(&self.state).planner.balance()
    }

    /// Queues a piece that fills a segment.
    pub(super) fn add_full(
        &self,
        tenant: &str,
        piece: PlainPiece,
        memory: Reservation,
    ) -> PieceRef {
        let size_bytes = piece.bytes.len();
        let mut builder = BatchBuilder::new(size_bytes);
        let placed = builder.lay(piece);
        builder.hold(memory);
        let sender = Sender { tenant, is_patient: true, is_bulk: true };
        self.add(sender, Content::Piece(size_bytes), QueuedUpload::Full(builder));
        self.has_news.notify_one();
        placed
    }

    /// Queues the end of a file.
    pub(super) fn add_end(
        &self,
        sender: Sender,
        rest: PlainPiece,
        memory: Reservation,
    ) -> Placement {
        let size_bytes = rest.bytes.len();
        let placement = Placement::default();
        let end = End { rest, pieces: Vec::new(), memory, placement: placement.clone() };
        self.add(sender, Content::Piece(size_bytes), QueuedUpload::End(end));
        // A short one's record is about to follow, and should find it still waiting.
        if size_bytes > SMALL_BYTES {
            self.has_news.notify_one();
        }
        placement
    }

    /// Queues a record, and waits until it is in a batch. `end` has the pieces that its last part
    /// lacks, which must be at most [`SMALL_BYTES`] of the same tenant's.
    pub(super) async fn file(
        &self,
        sender: Sender<'_>,
        record: Record,
        end: Option<Placement>,
        memory: Reservation,
    ) -> Result<RecordRef, SaveError> {
        let content = Content::Record(most_bytes(&record));
        let (filed, filing) = oneshot::channel();
        self.add(
            sender,
            content,
            QueuedUpload::Record(UnfiledRecord { record, end, memory, filed }),
        );
        self.has_news.notify_one();
        // The sender is dropped only if the gateway is stopping, before the record has left it.
        filing.await.unwrap_or(Err(SaveError::Refused))
    }

    /// Sends no more batches to a segment that is about to be completed, where they would be rejected.
    pub(super) fn stop_filling(&self, sector: SectorId, segment: u32) {
        self.tell(Event::Completing { sector, segment });
    }

    fn add(&self, sender: Sender, content: Content, queued: QueuedUpload) {
        let Sender { tenant, is_patient, is_bulk } = sender;
        let upload = Upload { tenant: tenant.into(), content, is_patient, is_bulk };
        let mut state = lock(&self.state);
        let id = state.planner.add(upload, self.now());
        state.uploads.insert(id, queued);
    }

    fn tell(&self, event: Event) {
        lock(&self.state).planner.handle(event, self.now());
        self.has_news.notify_one();
    }

    /// The planner's time. Read it with the state locked, so that it never runs backwards.
    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    async fn run(self: Arc<Self>) {
        let mut tasks = JoinSet::new();
        loop {
            let next_poll = {
                let mut state = lock(&self.state);
                for command in state.planner.poll(self.now()) {
                    self.carry_out(command, &mut state, &mut tasks);
                }
                self.metrics.open_sectors.set(state.planner.sectors().count() as i64);
                self.metrics.pressure(state.planner.pressure(self.now()));
                self.started + state.planner.next_poll()
            };
            while let Some(ended) = tasks.try_join_next() {
                if let Err(Ok(panic)) = ended.map_err(|error| error.try_into_panic()) {
                    std::panic::resume_unwind(panic);
                }
            }
            _ = timeout_at(next_poll, self.has_news.notified()).await;
        }
    }

    fn carry_out(self: &Arc<Self>, command: Command, state: &mut State, tasks: &mut JoinSet<()>) {
        let driver = self.clone();
        match command {
            Command::Probe(node) => _ = tasks.spawn(driver.probe(node)),
            Command::OpenSector => _ = tasks.spawn(driver.open_sector()),
            Command::CloseSector(sector) => {
                tasks.spawn(async move { calls::close_sector(&driver.network, sector).await });
            }
            Command::CompleteSegment { sector, segment } => {
                // If this fails, the segment is complete already, or will be within half a window.
                let action = Action::CompleteSegment { sector, segment };
                tasks.spawn(async move { _ = driver.network.submit(action).await });
            }
            Command::Pack { batch, pages, slices } => {
                let unpacked = state.uploads.gather(pages, &slices);
                let used_bytes: usize = slices.iter().map(|slice| slice.size_bytes).sum();
                self.metrics
                    .padding_bytes
                    .inc_by((pages as usize * PAGE_BYTES - used_bytes) as u64);
                let packed = Arc::<SetOnce<_>>::default();
                let flight = Flight {
                    status: unpacked.status(),
                    packed: packed.clone(),
                    first_sent: Instant::now(),
                    is_resent: false,
                };
                state.batches.insert(batch, flight);
                tasks
                    .spawn(async move { _ = packed.set(unpacked.pack(driver.keys.clone()).await) });
            }
            Command::Mask { attempt, batch, to } => {
                let flight = state.batches.get_mut(&batch).expect("it has been packed");
                if std::mem::replace(&mut flight.is_resent, true) {
                    self.metrics.moved_batches.inc();
                }
                let task = tasks.spawn(driver.mask(attempt, flight.packed.clone(), to));
                state.masking.insert(attempt, (task, Instant::now()));
            }
            Command::Append { attempt, batch, masked } => {
                let (_, sent) = state.masking.remove(&attempt).expect("it has been masked");
                let sector = masked[0].statement.replica.sector;
                let before = state.contents.get(&sector).cloned().unwrap_or_default();
                tasks.spawn(driver.append(attempt, batch, masked, sent, before));
            }
            Command::Cancel(attempt) => {
                if let Some((task, _)) = state.masking.remove(&attempt) {
                    task.abort();
                }
            }
            Command::RefuseBatch(batch, error) => {
                tracing::warn!(%error, "giving up on a batch");
                self.metrics.refused_batches.inc();
                if let Some(flight) = state.batches.remove(&batch) {
                    _ = flight.status.outcome.set(Err(error));
                }
            }
            Command::RefuseUpload(upload, error) => state.uploads.refuse(upload, error),
        }
    }

    async fn probe(self: Arc<Self>, node: Peer) {
        let free_pads = calls::probe(&self.network, &node).await;
        let is_up = free_pads.is_some();
        self.tell(Event::Probed { node: node.key, free_pads });
        if is_up {
            if self.reader.is_refused_by(&node.key) {
                self.tell(Event::Withholding(node.key));
            }
            calls::warm(&self.network, &node).await;
        }
    }

    async fn open_sector(self: Arc<Self>) {
        let claim = self.claim.get().expect("it is set before sectors may be opened");
        self.tell(calls::open_sector(&self.network, &self.reader, claim).await);
    }

    async fn mask(
        self: Arc<Self>,
        attempt: AttemptId,
        packed: Arc<SetOnce<Ciphertext>>,
        to: Box<Destination>,
    ) {
        let Ciphertext { bytes, hash, .. } = packed.wait().await;
        let pages = (bytes.len() / PAGE_BYTES) as u32;
        let batch = Batch { first_page: to.first_page, pages, hash: *hash };
        let placed = PlacedBatch { segment: to.segment, batch };
        let requests = calls::mask_requests(&to, bytes);
        let on_seat = async |seat| {
            let progress = Progress::default();
            let masking = calls::mask(&self.network, &to, seat, placed, &requests[seat], &progress);
            let answer = tokio::select! {
                answer = masking => answer,
                never = self.report_progress(attempt, seat, &progress) => match never {},
            };
            self.tell(Event::Masked { attempt, seat, answer });
        };
        future::join_all((0..REPLICAS).map(on_seat)).await;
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

    async fn append(
        self: Arc<Self>,
        attempt: AttemptId,
        batch: BatchId,
        masked: Box<[Signed<Masked>; REPLICAS]>,
        sent: Instant,
        before: Arc<SectorContents>,
    ) {
        let Masked { replica, placed, .. } = masked[0].statement;
        let (sector, masked_at) = (replica.sector, Instant::now());
        let ordered = OnceLock::new();
        let note_ordered = || {
            _ = ordered.set(Instant::now());
            self.tell(Event::Ordered(attempt));
        };
        let outcome = match calls::append(&self.network, masked, note_ordered).await {
            Ok((certificate, checked)) => {
                let (place, certificate) = (Place::of_batch(sector, placed), Arc::new(certificate));
                Ok((SavedBatch { place, certificate, stages: None }, Some(checked)))
            }
            Err(Verdict::Forgotten) => {
                self.look_for_forgotten(sector, &before, placed).await.map(|saved| (saved, None))
            }
            Err(verdict) => Err(verdict),
        };
        drop(before);
        let (mut saved, checked) = match outcome {
            Ok(saved) => saved,
            Err(verdict) => {
                tracing::info!(%sector, ?verdict, "a batch must go elsewhere");
                return self.tell(Event::Decided(attempt, verdict));
            }
        };
        let flight = {
            let mut state = lock(&self.state);
            Arc::make_mut(state.contents.entry(sector).or_default()).push(&self.layout, placed);
            state.batches.remove(&batch)
        };
        self.tell(Event::Decided(attempt, Verdict::Saved));
        self.metrics.saved_batches.inc();
        self.metrics.saved_bytes.inc_by(placed.batch.size_bytes() as u64);
        let Some(flight) = flight else { return };
        saved.stages = checked.map(|checked| {
            StageTimes([
                ("waiting", flight.first_sent),
                ("moving", sent),
                ("mask", masked_at),
                ("ordered", ordered.get().map_or(checked, |ordered| checked.min(*ordered))),
                ("checked", checked),
                ("certified", Instant::now()),
            ])
        });
        if let Some(stages) = saved.stages.filter(|_| placed.batch.size_bytes() > LONG_BATCH_BYTES)
        {
            self.metrics.long_batch(flight.first_sent, stages);
        }
        _ = flight.status.outcome.set(Ok(saved));
    }

    /// Learns whether a batch was saved, once the ledger no longer lists it. A second copy would be one
    /// that the catalogue does not know of, and could outlast the file's deletion.
    async fn look_for_forgotten(
        &self,
        sector: SectorId,
        before: &SectorContents,
        placed: PlacedBatch,
    ) -> Result<SavedBatch, Verdict> {
        loop {
            match find_sealed(&self.network, &self.layout, sector, before, placed).await {
                Ok(saved) => return saved.ok_or(Verdict::Refused),
                Err(_) if matches!(self.reader.locate(sector).await, Err(ReadError::Gone(_))) => {
                    return Err(Verdict::Forgotten);
                }
                Err(error) => {
                    tracing::warn!(%sector, %error, "cannot tell yet if a batch was saved")
                }
            }
            sleep(self.network.genesis().profile.slot()).await;
        }
    }

    async fn read_ledger(self: Arc<Self>) -> Result<(), NoAnswer> {
        let question = BalanceOf(self.network.key().public());
        let balance = self.network.ask(&question, LEDGER_TIMEOUT).await?;
        self.metrics.balance_credits.set(balance.0 as i64);
        self.tell(Event::Ledger { balance, tick: self.network.time().await?.tick });
        Ok(())
    }

    /// The ledger names the current seal in every list of tails, even that of a key that is no node.
    async fn read_seal(self: Arc<Self>) -> Result<(), NoAnswer> {
        let question = TailsOf { node: self.network.key().public(), known: None };
        if let Some(seal) = self.network.ask(&question, LEDGER_TIMEOUT).await?.seal {
            self.tell(Event::CurrentSeal(seal));
        }
        Ok(())
    }

    /// The ledger closes a sector on any fault, and we would rather not learn that from an append.
    async fn review_sectors(self: Arc<Self>) -> Result<(), NoAnswer> {
        let sectors = {
            let State { planner, contents, .. } = &mut *lock(&self.state);
            let open =
                HashMap::<_, _>::from_iter(planner.sectors().map(|(id, it)| (id, it.clone())));
            contents.retain(|id, _| open.contains_key(id));
            open
        };
        let review = async |(sector, nodes)| {
            let found = calls::nodes_and_seal(&self.reader, sector).await.map(|(nodes, _)| nodes);
            if found.as_ref() != Some(&nodes) {
                self.tell(Event::SectorLost(sector));
                if found.is_some() {
                    calls::close_sector(&self.network, sector).await;
                }
            }
        };
        future::join_all(sectors.into_iter().map(review)).await;
        Ok(())
    }
}

/// The most that a record can take once the slices of its file's end are added to it.
pub(super) fn most_bytes(record: &Record) -> usize {
    let batch = Some(DataRoot([u8::MAX; 32]));
    let longest = Piece { batch, first_chunk: u32::MAX, size_bytes: u32::MAX };
    let mut record = record.clone();
    packing::extend(&mut record, vec![longest; MAX_SLICES]);
    record.size_bytes()
}
