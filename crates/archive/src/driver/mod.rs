//! Runs the [planner](super::planner) against the real network. It keeps the bytes, carries out
//! each command in a task of its own, and tells the planner what came of it.

mod calls;
mod evidence;
mod packing;
mod sending;
mod stranded;

use std::collections::HashMap;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use client::{Network, NoAnswer, Reader};
use daemon::{Jobs, lock};
use futures::future;
use proof::{DataRoot, PAGE_BYTES};
use protocol::calls::lanes::TermsOf;
use protocol::calls::question::BalanceOf;
use protocol::calls::tails::TailsOf;
use protocol::{Action, Credits, LaneId, LeaseId, Peer, Piece, REPLICAS, Record};
use tokio::sync::{Notify, SetOnce, oneshot};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, timeout_at};

use self::calls::Claim;
pub(super) use self::packing::Placement;
use self::packing::{End, QueuedUpload, QueuedUploads, UnfiledRecord};
use self::sending::{Attempt, SharedLane};
use super::SaveError;
use super::batch::{BatchBuilder, BatchStatus, Ciphertext, Keys, PieceRef, PlainPiece, RecordRef};
use super::budget::Reservation;
use super::duplicates::NoteDuplicates;
use super::metrics::Metrics;
use super::planner::{
    AttemptId, BatchId, Command, Content, Event, MAX_SLICES, Planner, SMALL_BYTES, Upload,
};

const LEDGER_INTERVAL: Duration = Duration::from_millis(500);
const LEDGER_TIMEOUT: Duration = Duration::from_secs(10);
const REVIEW_INTERVAL_SLOTS: u32 = 3;

pub(super) struct Driver {
    network: Network,
    reader: Reader,
    keys: Arc<Keys>,
    metrics: Arc<Metrics>,
    tenure: OnceLock<(Option<LeaseId>, Claim)>,
    pub(super) note_duplicates: OnceLock<NoteDuplicates>,
    started: Instant,
    state: Mutex<State>,
    has_news: Notify,
}

struct State {
    planner: Planner,
    uploads: QueuedUploads,
    batches: HashMap<BatchId, Flight>,
    lanes: HashMap<LaneId, Arc<SharedLane>>,
    attempts: HashMap<AttemptId, AbortHandle>,
}

/// A batch that is neither saved nor refused.
struct Flight {
    status: Arc<BatchStatus>,
    packed: Arc<SetOnce<Ciphertext>>,
    first_sent: Instant,
    first_lane: Option<LaneId>,
}

/// Whose an upload is, and how it is to be treated. See [`Upload`].
#[derive(Clone, Copy)]
pub(super) struct Sender<'a> {
    pub(super) tenant: &'a str,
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
            lanes: HashMap::new(),
            attempts: HashMap::new(),
        };
        let driver = Arc::new(Self {
            network,
            reader,
            keys,
            metrics,
            tenure: OnceLock::new(),
            note_duplicates: OnceLock::new(),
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

    pub(super) fn open_sectors(&self, lease: Option<LeaseId>, claim: Claim) {
        _ = self.tenure.set((lease, claim));
        self.tell(Event::MayOpenSectors);
    }

    pub(super) fn refusal(&self) -> Option<SaveError> {
        lock(&self.state).planner.refusal(self.now())
    }

    pub(super) fn is_ready(&self) -> bool {
        lock(&self.state).planner.is_ready(self.now())
    }

    pub(super) fn holdup(&self) -> Option<crate::Holdup> {
        lock(&self.state).planner.holdup(self.now())
    }

    pub(super) fn balance(&self) -> Option<Credits> {
        lock(&self.state).planner.balance()
    }

    pub(super) fn batches_in_flight(&self) -> Vec<Arc<BatchStatus>> {
        lock(&self.state).batches.values().map(|flight| flight.status.clone()).collect()
    }

    /// Queues a batch that a lane has kept without a receipt, unless it is in flight already.
    pub(super) fn add_kept(&self, batch: Ciphertext, kept_by: LaneId) -> Arc<BatchStatus> {
        let mut state = lock(&self.state);
        let is_same = |it: &&Flight| it.packed.get().is_some_and(|it| it.hash == batch.hash);
        if let Some(flight) = state.batches.values().find(is_same) {
            return flight.status.clone();
        }
        let id = state.planner.add_batch((batch.bytes.len() / PAGE_BYTES) as u32, self.now());
        let status = Arc::<BatchStatus>::default();
        let flight = Flight {
            status: status.clone(),
            packed: Arc::new(batch.into()),
            first_sent: Instant::now(),
            first_lane: Some(kept_by),
        };
        state.batches.insert(id, flight);
        self.has_news.notify_one();
        status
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
        let sender = Sender { tenant, is_bulk: true };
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

    /// Has a lane closed once its batches have their receipts. Says whether this gateway fills it.
    pub(super) fn close_lane(&self, lane: LaneId) -> bool {
        lock(&self.state).planner.close_lane(lane)
    }

    fn add(&self, sender: Sender, content: Content, queued: QueuedUpload) {
        let Sender { tenant, is_bulk } = sender;
        let upload = Upload { tenant: tenant.into(), content, is_bulk };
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
            Command::OpenLane { lane, nodes } => _ = tasks.spawn(driver.run_lane(lane, *nodes)),
            Command::AwaitPads(sector) => {
                tasks.spawn(async move { calls::await_pads(&driver.network, sector).await });
            }
            Command::PayRent(lane) => {
                tasks.spawn(async move {
                    _ = calls::insist(&driver.network, driver.opening(lane)).await
                });
            }
            Command::Freeze(lane) => {
                state.lanes.get(&lane).inspect(|shared| _ = shared.frozen.set(()));
                tasks.spawn(async move {
                    _ = calls::insist(&driver.network, Action::Freeze(lane)).await
                });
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
                    first_lane: None,
                };
                state.batches.insert(batch, flight);
                tasks
                    .spawn(async move { _ = packed.set(unpacked.pack(driver.keys.clone()).await) });
            }
            Command::Send { attempt: id, batch, to, relay_after } => {
                let flight = state.batches.get_mut(&batch).expect("it has been packed");
                let first_lane = *flight.first_lane.get_or_insert(to.lane);
                if first_lane != to.lane {
                    self.metrics.moved_batches.inc();
                }
                let (packed, lane) =
                    (flight.packed.clone(), state.lanes.entry(to.lane).or_default().clone());
                let attempt = Attempt { id, batch, packed, to: *to, lane, first_lane, relay_after };
                state.attempts.insert(id, tasks.spawn(driver.send(attempt)));
            }
            Command::Cancel(attempt) => {
                _ = state.attempts.remove(&attempt).inspect(AbortHandle::abort)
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
        let (_, claim) = self.tenure.get().expect("it is set before sectors may be opened");
        let shunned = lock(&self.state).planner.shunned();
        let region_of = lock(&self.state).planner.silent_region();
        let outcome =
            calls::open_sector(&self.network, &self.reader, claim, shunned, region_of).await;
        self.tell(outcome.clone());
        if let Event::Opened { sector, nodes, .. } = outcome
            && let Some(regions) = calls::regions(&self.network, &nodes).await
        {
            self.tell(Event::Located { sector, regions });
        }
    }

    fn opening(&self, lane: LaneId) -> Action {
        Action::OpenLane { lane, lease: self.tenure.get().and_then(|(lease, _)| *lease) }
    }

    /// Opens a lane, and follows it until it has closed.
    async fn run_lane(self: Arc<Self>, lane: LaneId, nodes: [Peer; REPLICAS]) {
        let opened = calls::insist(&self.network, self.opening(lane)).await;
        self.tell(Event::LaneOpened(lane, opened));
        if let Err(reason) = opened {
            return tracing::debug!(sector = %lane.sector, %reason, "cannot open a lane");
        }
        calls::announce_lane(&self.network, lane, nodes.clone());
        let shared = lock(&self.state).lanes.entry(lane).or_default().clone();
        _ = shared.terms.set(calls::answer(&self.network, &TermsOf(lane)).await);
        let kept = tokio::select! {
            biased;
            kept = calls::kept_batches(&self.network, lane) => kept,
            never = calls::keep_ready(&self.network, &nodes) => match never {},
            never = self.list_if_stranded(lane, &shared) => match never {},
        };
        self.tell(Event::LaneClosed { lane, kept });
        lock(&self.state).lanes.remove(&lane);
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

    /// The ledger closes a sector on any fault, and we would rather not learn that from a batch.
    async fn review_sectors(self: Arc<Self>) -> Result<(), NoAnswer> {
        let sectors =
            Vec::from_iter(lock(&self.state).planner.sectors().map(|(id, it)| (id, it.clone())));
        let review = async |(sector, nodes): (_, [Peer; REPLICAS])| {
            let found = calls::if_open(&self.reader, sector).await;
            if let Some(info) = &found
                && info.seats.iter().map(|seat| &seat.node).eq(&nodes)
            {
                let is_proved = info.seats.iter().any(|seat| seat.passing);
                self.tell(Event::Reviewed { sector, is_proved });
            } else {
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
