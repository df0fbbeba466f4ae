//! Every decision in saving batches: what goes into the next one, which lane and place it gets,
//! and when to open, leave, retry or refuse.
//!
//! The planner does no I/O and holds no bytes. It is given [`Upload`]s and [`Event`]s, and
//! [`Planner::poll`] returns [`Command`]s. Time is an argument, counted from any fixed moment.
//!
//! Whatever is waiting leaves as one *shared* batch, which follows the last in a lane without waiting
//! for its receipt. A large file, or a segment's worth of its parts, travels in *backlog* batches, each of
//! which fills a new segment. Other files never do, since each would wait for all that segment's bytes.

mod backoff;
mod depth;
mod flights;
mod holdup;
mod lanes;
mod messages;
mod nodes;
mod pad_queue;
mod queue;
mod redraws;
mod regions;
mod sectors;
mod shares;
mod shunned;
mod silent_regions;
mod storing;
mod timing;
mod transfer;

use std::time::Duration;

use proof::PAGE_BYTES;
use protocol::{Credits, LaneId, Peer, Profile, PublicKey, REPLICAS, SectorId, Tick};

use self::flights::{Batch, Context, Flights, History, Shape};
pub use self::holdup::Holdup;
use self::lanes::{Class, Need};
pub use self::messages::{
    AttemptId, BatchId, Command, Content, Destination, Event, MaskFailure, Pressure, Slice, Upload,
    UploadId,
};
use self::nodes::{Offence, Pads};
use self::pad_queue::PadQueue;
pub use self::queue::MAX_SLICES;
use self::queue::{MIN_CUT_BYTES, Queue, Tenants};
use self::sectors::Sectors;
use self::shares::Shares;
pub(crate) use self::storing::STORE_TIMEOUT;
use super::SaveError;
use super::directory::FOOTER_BYTES;

/// The longest piece that shares a batch with records, and the size at which such a batch is long
/// enough. A longer one would be slow to send, and would hold up the small files in it.
pub const SMALL_BYTES: usize = 1 << 20;
/// Under load, pads run out for shorter times than this.
const LASTING_LACK: Duration = Duration::from_secs(2);
/// The size at which a shared batch of medium pieces is long enough. More would delay each of them.
const MEDIUM_BATCH_BYTES: usize = 2 << 20;
/// A batch that would leave fewer pages than this is padded, so that its segment is complete.
const MIN_ROOM_PAGES: u32 = (MIN_CUT_BYTES + FOOTER_BYTES).div_ceil(PAGE_BYTES) as u32;
/// Each batch costs the verifiers the same however short it is, and leaves half a page empty. So short
/// ones leave no more often than this, and only so many in the time that one takes.
const MIN_INTERVAL: Duration = Duration::from_millis(20);
const SHORT_BATCHES_IN_FLIGHT: u32 = 10;
/// The most shared batches of one class that wait for receipts. Only those that are long enough go
/// beyond a quarter of that, so a halt does not fill it with short ones.
const MAX_SHARED_BATCHES: usize = 256;
/// How much of one class may be on the way to nodes in shared batches. It covers 400 MB/s to nodes
/// that sign in 0.3 s. More would only queue for the link.
const MAX_UNMASKED_BYTES: usize = 128 << 20;
/// How often timeouts are checked.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// See the [module](self).
pub struct Planner {
    segment_bytes: usize,
    append_ticks: u32,
    /// By [`Class`].
    queues: [Queue; 4],
    /// When each class last sent a shared batch.
    last_sent: [Duration; 4],
    shares: Shares,
    sectors: Sectors,
    flights: Flights,
    commands: Vec<Command>,
    next_upload: u64,
    next_batch: u64,
    /// Which of [`Source::IN_TURN`] is asked first.
    turn: usize,
    tick: Option<Tick>,
    /// Since when something has waited and nothing has found a sector, by the ledger's clock.
    stalled_since: Option<Tick>,
    /// When something first waited, of all the time in which no sector has had its nodes up.
    nodeless_since: Option<Tick>,
    /// Since when no sector has had the pads for a small file.
    padless_since: Option<Duration>,
    pad_queue: PadQueue,
    next_poll: Duration,
}

/// Where a new batch comes from.
#[derive(Clone, Copy)]
enum Source {
    Shared(Class),
    Backlog(Class),
    /// The small files of tenants that flood. They travel as medium ones do, so that they neither
    /// lengthen other tenants' batches nor fill the lanes that those have begun.
    Flood,
    /// The small files of other tenants that may not take the reserve of pads, while only that is left.
    Heavy,
    /// The medium files of light tenants, while others have taken all pads but the reserve.
    Light,
}

impl Source {
    /// Somebody is waiting for each of these, so they always go first.
    const FIRST: [Self; 3] = [Self::Shared(Class::Small), Self::Light, Self::Shared(Class::Medium)];
    /// The others take turns.
    const IN_TURN: [Self; 5] = [
        Self::Backlog(Class::Full),
        Self::Backlog(Class::Bulk),
        Self::Shared(Class::Bulk),
        Self::Flood,
        Self::Heavy,
    ];

    /// The queue that it draws on, and the class of its batches.
    fn classes(self) -> (Class, Class) {
        match self {
            Self::Shared(class) | Self::Backlog(class) => (class, class),
            Self::Flood => (Class::Small, Class::Medium),
            Self::Heavy => (Class::Small, Class::Small),
            Self::Light => (Class::Medium, Class::Medium),
        }
    }
}

/// What came of asking a source for a batch.
enum Offer {
    Sent,
    NothingDue,
    /// A batch is due, and no sector is free that has room, or these pads.
    Blocked(Pads),
}

impl Planner {
    /// A planner with no sectors. It opens none before [`Event::MayOpenSectors`].
    pub fn new(profile: &Profile) -> Self {
        let segment_bytes = profile.segment_bytes();
        Self {
            segment_bytes,
            append_ticks: profile.append_ticks,
            queues: Default::default(),
            last_sent: Default::default(),
            shares: Shares::new(profile.window()),
            sectors: Sectors::new(profile, shared_pages(segment_bytes)),
            flights: Flights::new(profile),
            commands: Vec::new(),
            next_upload: 0,
            next_batch: 0,
            turn: 0,
            tick: None,
            stalled_since: None,
            nodeless_since: None,
            padless_since: None,
            pad_queue: PadQueue::default(),
            next_poll: Duration::ZERO,
        }
    }

    /// Queues an upload, which must not be empty. All of it comes back in [`Command::Pack`]s, or the
    /// rest in a [`Command::RefuseUpload`].
    pub fn add(&mut self, upload: Upload, now: Duration) -> UploadId {
        let id = UploadId(self.next_upload);
        self.next_upload += 1;
        let (class, size_bytes) = match upload.content {
            Content::Piece(size) if size == self.segment_bytes => (Class::Full, size),
            Content::Piece(size) if size > SMALL_BYTES && upload.is_bulk => (Class::Bulk, size),
            Content::Piece(size) if size > SMALL_BYTES => (Class::Medium, size),
            Content::Piece(size) | Content::Record(size) => (Class::Small, size),
        };
        self.shares.offered(&upload.tenant, size_bytes, now);
        self.queues[class as usize].push(id, upload, now);
        id
    }

    /// Queues a batch that is packed already. A whole catalogue waits for it, so it may take any pad.
    pub fn add_batch(&mut self, pages: u32, now: Duration) -> BatchId {
        let id = BatchId(self.next_batch);
        self.next_batch += 1;
        let is_full = pages as usize * PAGE_BYTES == self.segment_bytes;
        let class = if is_full { Class::Full } else { Class::Small };
        let shape = Shape { need: Need { class, pages, pads: Pads::Any }, is_backlog: is_full };
        let batch = Batch { shape, since: now, history: History::default() };
        self.flights.adopt(id, batch);
        id
    }

    /// Takes in what has happened. Call [`Planner::poll`] afterwards.
    pub fn handle(&mut self, event: Event, now: Duration) {
        let Self { sectors, commands, flights, .. } = self;
        let cx = &mut Context { sectors, commands, now, tick: self.tick };
        match event {
            Event::MayOpenSectors => cx.sectors.allow_opening(now),
            Event::Ledger { balance, tick } => {
                cx.sectors.balance = Some(balance);
                self.tick = Some(tick);
            }
            Event::CurrentSeal(seal) => cx.sectors.current_seal = seal,
            Event::Probed { node, free_pads } => cx.sectors.probed(node, free_pads, now),
            Event::Withholding(node) => cx.sectors.nodes.blame(node, Offence::Delay, now),
            Event::Opened { sector, nodes, seal } => {
                let were_named = nodes.each_ref().map(|node| cx.sectors.shunned.drawn(node, now));
                cx.sectors.redraws.drawn(were_named.contains(&true));
                cx.sectors.opened(sector, *nodes, seal);
            }
            Event::Located { sector, regions } => cx.sectors.located(sector, regions, now),
            Event::NotOpened { too_few_nodes } => cx.sectors.not_opened(too_few_nodes, now),
            Event::Reviewed { sector, is_proved } => {
                cx.sectors.open.entry(sector).and_modify(|it| it.is_proved = is_proved);
            }
            Event::SectorLost(sector) => _ = cx.sectors.open.remove(&sector),
            Event::LaneOpened(lane, outcome) => cx.sectors.lane_opened(lane, outcome, now),
            Event::LaneClosed { lane, kept } => flights.lane_closed(lane, kept, cx),
            Event::Sent { attempt, seat, sent_bytes } => {
                flights.sent(attempt, seat, sent_bytes, now)
            }
            Event::Masked { attempt, seat, answer } => flights.masked(attempt, seat, answer, cx),
            Event::Unopened { attempt, seat } => flights.unopened(attempt, seat, cx),
            Event::Relayed(attempt) => flights.relayed(attempt),
            Event::Certified(attempt) => flights.certified(attempt, cx),
            Event::Stored { attempt, seat } => flights.stored(attempt, seat, now),
            Event::Saved(attempt) => flights.saved(attempt, cx),
            Event::Forgotten(attempt) => flights.forgotten(attempt, cx),
        }
    }

    /// Has a lane closed as soon as its batches have their receipts. Says whether it is ours to close.
    pub fn close_lane(&mut self, lane: LaneId) -> bool {
        self.sectors.stop_filling(lane)
    }

    /// Decides what to do now. Call it again after any input, and by [`Planner::next_poll`].
    pub fn poll(&mut self, now: Duration) -> Vec<Command> {
        self.next_poll = now + POLL_INTERVAL;
        self.commands.extend(self.sectors.retire(now).into_iter().map(Command::CloseSector));
        self.commands.extend(self.sectors.begin_probes(now).into_iter().map(Command::Probe));
        let waits_from = self.nodeless_since.or(self.tick.filter(|_| !self.is_idle()));
        self.nodeless_since = waits_from.filter(|_| !self.sectors.any_works(now));
        if let Some(error) = self.obstacle(now) {
            self.refuse_all(error);
        }

        let cx = &mut Context {
            sectors: &mut self.sectors,
            commands: &mut self.commands,
            now,
            tick: self.tick,
        };
        self.flights.watch(cx);
        self.flights.refuse_hopeless(cx);
        let mut unmet = self.flights.resend(cx);
        unmet.extend(self.send_new_batches(now));
        self.end_stall(!unmet.is_empty(), now);

        self.sectors.tend_lanes(&self.flights.lanes_in_use(), &mut self.commands, now);
        let waiting_bytes: usize = self.queues.iter().map(Queue::waiting_bytes).sum();
        let room = self.flights.backlog_limit().saturating_sub(self.flights.backlogs());
        let waiting = unmet.len().max(room.min(waiting_bytes / self.segment_bytes));
        self.commands.extend(std::iter::from_fn(|| self.sectors.begin_lane(waiting, now)));

        if !unmet.is_empty() {
            self.sectors.redraws.note_upload();
            self.pad_queue.note_waiting_upload(now);
        }
        self.ask_for_pads(now);
        // A balancer sends nothing to a gateway that has no pads, and yet other nodes may have some.
        let is_stuck = self.pad_queue.is_wanted(now) || self.sectors.are_all_useless();
        unmet.extend((self.has_no_pads(now) && is_stuck).then_some(Pads::Any));
        let wanted_pads = unmet.into_iter().find(|pads| self.sectors.lack(*pads, now));
        while self.sectors.begin_opening(wanted_pads, waiting_bytes, now) {
            self.commands.push(Command::OpenSector);
        }
        std::mem::take(&mut self.commands)
    }

    /// When to poll again if nothing happens.
    pub fn next_poll(&self) -> Duration {
        self.next_poll
    }

    /// Why a new upload would be refused, if that is known already.
    pub fn refusal(&mut self, now: Duration) -> Option<SaveError> {
        self.sectors.redraws.note_upload();
        self.obstacle(now)
    }

    fn has_no_pads(&self, now: Duration) -> bool {
        self.padless_since.is_some_and(|since| since + LASTING_LACK <= now)
    }

    /// The nodes that new sectors should leave out.
    pub fn shunned(&self) -> Vec<PublicKey> {
        self.sectors.shunned.nodes().map(|node| node.key).collect()
    }

    /// A node whose whole region they should leave out.
    pub fn silent_region(&self) -> Option<PublicKey> {
        let silent = self.sectors.silent_regions.nodes().next().map(|node| node.key);
        silent.or(self.sectors.lost_region.as_ref().map(|region| region.node))
    }

    /// Whether an upload would succeed now.
    pub fn is_ready(&self, now: Duration) -> bool {
        self.sectors.balance.is_some()
            && self.sectors.obstacle(now).is_none()
            && self.sectors.can_take_more(now)
            && !self.flights.are_hopeless(now)
    }

    /// Whether every upload has been saved or refused.
    pub fn is_idle(&self) -> bool {
        self.flights.is_empty() && self.queues.iter().all(Queue::is_empty)
    }

    /// The account's credit, once the ledger has been heard from.
    pub fn balance(&self) -> Option<Credits> {
        self.sectors.balance
    }

    /// What holds up large files at the moment.
    pub fn pressure(&self, now: Duration) -> Pressure {
        Pressure {
            backlog_batches: self.flights.backlogs(),
            backlog_limit: self.flights.backlog_limit(),
            waiting_bytes: self.queues.iter().map(Queue::waiting_bytes).sum(),
            is_short_of_pads: self.sectors.lack(Pads::Unreserved, now),
        }
    }

    /// The open sectors, with their nodes.
    pub fn sectors(&self) -> impl Iterator<Item = (SectorId, &[Peer; REPLICAS])> {
        self.sectors.all()
    }

    /// The ledger goes on placing sectors on dead nodes if nearly all are dead. So once uploads have
    /// waited long enough for a sector that works, all are refused until there is one.
    fn obstacle(&self, now: Duration) -> Option<SaveError> {
        let is_over = |since: Tick| self.tick > Some(since.after(self.append_ticks));
        let has_no_nodes = self.nodeless_since.is_some_and(is_over);
        self.sectors.obstacle(now).or(has_no_nodes.then_some(SaveError::TooFewNodes))
    }

    /// Sends every batch that is due, and returns what those need that found no sector.
    fn send_new_batches(&mut self, now: Duration) -> Vec<Pads> {
        'again: loop {
            let in_turn = Source::IN_TURN.into_iter().enumerate().cycle().skip(self.turn);
            let in_turn = in_turn.take(Source::IN_TURN.len()).map(|(at, it)| (at + 1, it));
            let mut unmet = Vec::new();
            let first = Source::FIRST.map(|source| (self.turn, source));
            for (next_turn, source) in first.into_iter().chain(in_turn) {
                match self.offer(source, now) {
                    Offer::Sent => {
                        self.turn = next_turn;
                        self.stalled_since = None;
                        continue 'again;
                    }
                    Offer::NothingDue => {}
                    Offer::Blocked(pads) => unmet.push(pads),
                }
            }
            return unmet;
        }
    }

    fn offer(&mut self, source: Source, now: Duration) -> Offer {
        let (queue, class) = source.classes();
        let tenants = self.tenants_for(source, now);
        let Some(least_bytes) = self.queues[queue as usize].least_bytes(&tenants) else {
            return Offer::NothingDue;
        };
        let (least_bytes, pads) = match source {
            Source::Backlog(_) if self.flights.backlogs() >= self.flights.backlog_limit() => {
                return Offer::NothingDue;
            }
            Source::Backlog(Class::Bulk) if !self.is_saturated(Class::Bulk) => {
                return Offer::NothingDue;
            }
            Source::Backlog(_) => (self.segment_bytes, Pads::Unreserved),
            _ if !self.is_due(source, now) => return Offer::NothingDue,
            Source::Shared(Class::Small) | Source::Light => (least_bytes + FOOTER_BYTES, Pads::Any),
            _ => (least_bytes + FOOTER_BYTES, Pads::Unreserved),
        };
        let need = Need { class, pages: least_bytes.div_ceil(PAGE_BYTES) as u32, pads };
        match self.sectors.pick(need, &self.flights.held_up_lanes(), &[], now) {
            Some(to) => self.send(source, &tenants, need, to, now),
            None => return Offer::Blocked(pads),
        }
        Offer::Sent
    }

    fn tenants_for(&self, source: Source, now: Duration) -> Tenants {
        match source {
            Source::Backlog(class) => {
                self.queues[class as usize].tenants(|waiting| waiting >= self.segment_bytes)
            }
            Source::Shared(Class::Small) if self.sectors.is_down_to_reserve(now) => {
                &self.queues[Class::Small as usize].tenants(|_| true)
                    - &self.barred_from_reserve(now)
            }
            Source::Shared(Class::Small) => {
                &self.queues[Class::Small as usize].tenants(|_| true) - &self.shares.flooding(now)
            }
            Source::Heavy if self.sectors.is_down_to_reserve(now) => {
                &self.barred_from_reserve(now) - &self.shares.flooding(now)
            }
            Source::Flood => self.shares.flooding(now),
            Source::Light
                if !self.queues[Class::Medium as usize].is_empty()
                    && self.sectors.is_down_to_reserve(now) =>
            {
                self.shares.light(now)
            }
            Source::Heavy | Source::Light => Tenants::new(),
            Source::Shared(class) => self.queues[class as usize].tenants(|_| true),
        }
    }

    /// The tenants whose small files leave the reserve of pads to the others: those with a burst
    /// waiting, and those that have lately offered more than an equal share.
    fn barred_from_reserve(&self, now: Duration) -> Tenants {
        &self.queues[Class::Small as usize].tenants(is_burst) | &self.shares.heavy(now)
    }

    fn is_due(&mut self, source: Source, now: Duration) -> bool {
        let (queue, class) = source.classes();
        let (batches, batch_bytes) = (self.flights.shared(class).0, self.batch_bytes(class));
        let is_long_enough = self.queues[queue as usize].waiting_bytes() >= batch_bytes;
        let most_batches = MAX_SHARED_BATCHES / if is_long_enough { 1 } else { 4 };
        if batches >= most_batches || self.is_saturated(class) {
            return false;
        }
        let interval = MIN_INTERVAL.max(self.flights.typical(class) / SHORT_BATCHES_IN_FLIGHT);
        let due = self.last_sent[class as usize] + interval;
        let is_due = batches == 0 || is_long_enough || due <= now;
        if !is_due {
            self.next_poll = self.next_poll.min(due);
        }
        is_due
    }

    /// Whether a class has as many bytes on their way in shared batches as it may. For parts that
    /// follows the window of backlog batches, which a slow link narrows.
    fn is_saturated(&self, class: Class) -> bool {
        let most_bytes = match class {
            Class::Bulk => self.flights.backlog_limit() * self.segment_bytes / 2,
            _ => MAX_UNMASKED_BYTES,
        };
        self.flights.shared(class).1 >= most_bytes.min(MAX_UNMASKED_BYTES)
    }

    /// The size at which a shared batch is long enough.
    fn batch_bytes(&self, class: Class) -> usize {
        self.segment_bytes.min(match class {
            Class::Small => SMALL_BYTES,
            Class::Medium | Class::Bulk => MEDIUM_BATCH_BYTES,
            Class::Full => self.segment_bytes,
        })
    }

    /// Fills a batch for the place that it has been given, and sends it there.
    fn send(
        &mut self,
        source: Source,
        among: &Tenants,
        need: Need,
        to: Destination,
        now: Duration,
    ) {
        let (room_pages, footer_bytes) = match need.class {
            Class::Full => (need.pages, 0),
            _ => (shared_pages(self.segment_bytes) - to.first_page, FOOTER_BYTES),
        };
        let room_bytes = room_pages as usize * PAGE_BYTES - footer_bytes;
        let enough_bytes = match source {
            Source::Backlog(_) => room_bytes,
            _ => self.batch_bytes(need.class),
        };
        let load = self.queues[source.classes().0 as usize].take(among, room_bytes, enough_bytes);
        let mut pages = (load.used_bytes + footer_bytes).div_ceil(PAGE_BYTES) as u32;
        if room_pages - pages < MIN_ROOM_PAGES {
            pages = room_pages;
        }
        if !matches!(source, Source::Backlog(_)) {
            self.last_sent[need.class as usize] = now;
        }

        let id = BatchId(self.next_batch);
        self.next_batch += 1;
        self.commands.push(Command::Pack { batch: id, pages, slices: load.slices });
        let batch = Batch {
            shape: Shape {
                need: Need { pages, ..need },
                is_backlog: matches!(source, Source::Backlog(_)),
            },
            since: load.since,
            history: History::default(),
        };
        let cx = &mut Context {
            sectors: &mut self.sectors,
            commands: &mut self.commands,
            now,
            tick: self.tick,
        };
        self.flights.launch(id, batch, to, cx);
    }

    /// Refuses what waits, once nothing has been sent for very long. That goes by the ledger's clock, so
    /// uploads outlast a halted ledger.
    fn end_stall(&mut self, is_blocked: bool, now: Duration) {
        let has_no_pads = self.sectors.lack(Pads::Any, now);
        let is_padless = has_no_pads && !self.sectors.can_take_more(now);
        self.padless_since = is_padless.then(|| self.padless_since.unwrap_or(now));

        let is_short = self.sectors.lack(Pads::Unreserved, now);
        let is_blocked = is_blocked || (is_short && !self.queues.iter().all(Queue::is_empty));
        self.stalled_since = self.stalled_since.or(self.tick).filter(|_| is_blocked);
        let has_stalled =
            |ticks| self.stalled_since.is_some_and(|at| self.tick > Some(at.after(ticks)));
        if has_stalled(self.append_ticks) {
            tracing::warn!(waited_for = ?self.holdup(now), "refusing the uploads that wait");
            self.stalled_since = None;
            self.refuse_all(if is_short { SaveError::Busy } else { SaveError::Refused });
        } else if is_short && has_stalled(self.append_ticks / 8) {
            // The missing pads may be lent to our own unfinished segments, for up to half a window.
            self.sectors.stop_all_filling();
        }
    }

    fn refuse_all(&mut self, error: SaveError) {
        let waiting = self.queues.iter_mut().flat_map(Queue::drain);
        self.commands.extend(waiting.map(|id| Command::RefuseUpload(id, error)));
        self.flights.refuse(error, |_| true, &mut self.commands);
    }
}

/// Whether a tenant has more waiting than one file can account for.
fn is_burst(waiting_bytes: usize) -> bool {
    waiting_bytes > SMALL_BYTES + SMALL_BYTES / 8
}

/// All but the index page.
fn shared_pages(segment_bytes: usize) -> u32 {
    (segment_bytes / PAGE_BYTES) as u32 - 1
}
