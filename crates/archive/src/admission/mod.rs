//! Who may send the gateway bytes now, who waits, and who is refused.
//!
//! [`Admission`] judges a put by its headers, so one that waits or is refused costs no memory, no disk
//! and no change to the catalogue. One that has been let in is never refused for load. Like the
//! [planner](crate::planner) it does no I/O, and time is an argument.
//!
//! - Each sender has a *window* of bytes that may be inside, from admission to receipt. Beyond that its
//!   puts wait in a line. The window is wide, unless the nodes are short of pads or the sender is
//!   overloading them. Then they have all the work that they can take, and it shrinks to what the sender
//!   has lately had saved.
//! - Waiting slows a client that keeps a fixed number of puts open, and a burst comes to an end. So
//!   only a sender whose line goes on growing is *overloading* the network. Its puts are then let in
//!   at once or refused at once.

mod gate;
mod growth;

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::time::Duration;

pub use self::gate::{Gate, Pass};
use self::growth::Growth;
use crate::planner::SMALL_BYTES;

/// A put that has waited this long is not refused any more.
pub const MAX_WAIT_FOR_REFUSAL: Duration = Duration::from_millis(4500);
/// While it [is crowded](Admission::is_crowded), [`Admission::poll`] is due this often.
pub const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The least window. It keeps the AWS CLI's ten puts, and any light sender, from ever waiting here.
const FEW_PUTS: usize = 16;
const FEW_BYTES: u64 = 4 << 20;
/// A shorter part counts as this much, which bounds their number.
const MIN_PART_BYTES: u64 = 1 << 20;
/// No stock client keeps more puts open. More are a flood.
const STOCK_PUTS: usize = 256;
/// Each takes a connection, which other tenants need too.
const MAX_OPEN_PUTS: usize = 5120;
/// A sender that is alone gets half of this, which is more than `lanternvault put` has in flight.
const MIN_ROOM_BYTES: u64 = 544 << 20;
/// About what a file's record and padding add to it.
const OVERHEAD_BYTES: u64 = 1 << 10;
/// A larger file leaves a piece at a time, in turn with other files, and so counts as no more.
const MAX_COUNTED_BYTES: u64 = 32 << 20;
/// A window always holds what its sender has had saved in about this time. A receipt takes less, so a
/// window that is the limit grows.
const WINDOW_TIME: Duration = Duration::from_secs(2);
/// A body that takes longer to arrive counts only once it is whole, so slow clients fill no window.
const BODY_TIME: Duration = Duration::from_secs(5);
/// How long the first in a growing line may wait while the network is at work on its sender's puts.
const PATIENCE_AT_WORK: Duration = Duration::from_secs(3);
/// Otherwise the cause may be an outage that will pass.
const PATIENCE: Duration = Duration::from_secs(10);
/// Pads come back in lumps, which may be this far apart.
const MEMORY: Duration = Duration::from_secs(30);
/// A put that has waited this long goes in whatever its window holds. Stock clients give up after 60 s,
/// and a retry can join only a put whose body has been read. Otherwise each would go to the back.
const MAX_WAIT_FOR_WINDOW: Duration = Duration::from_secs(20);
/// A tenant is alone once no other has sent a request for this long.
const ALONE_AFTER: Duration = Duration::from_secs(10);
/// Beside other tenants, floods get one put in this many times the gateway's lag, and 50 a second at
/// least. A request passes between threads a dozen times, so it is slow unless they have idle time.
const PAUSE_PER_LAG: u32 = 8;
const MAX_PAUSE: Duration = Duration::from_millis(20);

/// See the [module](self).
pub struct Admission {
    room_bytes: u64,
    parts_bytes: u64,
    /// Up to five for each tenant, which the gateway's configuration bounds.
    lines: HashMap<Sender, Line>,
    /// The senders that have puts waiting, in the order of their turns.
    turns: VecDeque<Sender>,
    open: HashMap<Ticket, Open>,
    next_ticket: u64,
    /// The puts that were let in within [`BODY_TIME`], oldest first.
    arriving: VecDeque<(Duration, Ticket)>,
    /// What all windows hold, by [`Kind`].
    inside_bytes: [u64; 3],
    short_of_pads_at: Option<Duration>,
    lag: Duration,
    next_of_a_flood: Duration,
    /// The tenant that called last, and the one before it.
    callers: [Option<(String, Duration)>; 2],
    decisions: Vec<(Ticket, Decision)>,
}

/// What the headers of a put say.
#[derive(Debug, Clone, Copy)]
pub struct Put<'a> {
    /// Whose it is.
    pub tenant: &'a str,
    /// The id of its access key, if that has limits.
    pub limited_key: Option<&'a str>,
    /// A hash of its name, by which its retry is known.
    pub name_hash: u64,
    /// The size of its body.
    pub size_bytes: u64,
    /// Whether a write to its name is in flight. It probably joins that, and so adds no work.
    pub is_repeat: bool,
}

/// Names a put or a part, from its arrival until it [leaves](Admission::leave) or is refused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(u64);

/// Each ticket gets one, unless it leaves first.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Decision {
    /// It may go in. If it had to wait, this says why.
    Go(Option<Reason>),
    /// It is refused.
    Refuse(Reason),
}

/// Why a put waits, or is refused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says what it means")]
pub enum Reason {
    #[error("the storage nodes must first seal what they have taken")]
    Pads,
    #[error("your earlier uploads are still waiting for their receipts")]
    Receipts,
    #[error("the gateway's cores are busy, and other tenants need them too")]
    Cores,
    #[error("you have {MAX_OPEN_PUTS} uploads open")]
    OpenPuts,
}

/// Keys with limits are apart from a tenant's others, so that they cannot shut out its owner. They are
/// together, so that a tenant gains nothing by issuing more.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Sender {
    tenant: String,
    has_limits: bool,
    kind: Kind,
}

/// Each has a line of its own, so that no small file waits behind large ones.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    Small,
    Large,
    /// It is in the spool already, and is never refused.
    Part,
}

#[derive(Default)]
struct Line {
    waiting: BTreeSet<Ticket>,
    /// Why its first put last had to wait.
    reason: Option<Reason>,
    /// Its puts that wait, or have been let in.
    open: usize,
    open_by_limited_key: HashMap<String, usize>,
    guests: usize,
    /// What its window holds.
    inside: usize,
    inside_bytes: u64,
    /// As of the last receipt, fading over [`WINDOW_TIME`].
    saved_bytes: f64,
    saved_at: Option<Duration>,
    /// Since when its receipts have come with no gap as long as [`WINDOW_TIME`].
    flowing_since: Duration,
    growth: Growth,
    overloading_until: Duration,
    /// The names that were last refused.
    refused: VecDeque<u64>,
}

struct Open {
    sender: Sender,
    limited_key: Option<String>,
    name_hash: u64,
    counted_bytes: u64,
    arrived: Duration,
    stage: Stage,
    /// Whether it went ahead of other limited keys' puts, because its own key has few.
    is_guest: bool,
    is_retry: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Waiting,
    Arriving,
    /// Its body has taken longer than [`BODY_TIME`].
    Slow,
    Whole,
}

impl Reason {
    /// Its name in metrics.
    pub fn label(self) -> &'static str {
        match self {
            Self::Pads => "pads",
            Self::Receipts => "receipts",
            Self::Cores => "cores",
            Self::OpenPuts => "open_puts",
        }
    }
}

impl Admission {
    /// For an archive that may hold `queue_bytes` of uploads in memory.
    pub fn new(queue_bytes: u64) -> Self {
        Self {
            room_bytes: MIN_ROOM_BYTES.max(queue_bytes / 4),
            parts_bytes: queue_bytes * 2 / 3,
            lines: HashMap::new(),
            turns: VecDeque::new(),
            open: HashMap::new(),
            next_ticket: 0,
            arriving: VecDeque::new(),
            inside_bytes: [0; 3],
            short_of_pads_at: None,
            lag: Duration::ZERO,
            next_of_a_flood: Duration::ZERO,
            callers: [None, None],
            decisions: Vec::new(),
        }
    }

    /// Notes that large files must wait for pads at this moment.
    pub fn note_short_of_pads(&mut self, now: Duration) {
        self.short_of_pads_at = Some(now);
    }

    /// Notes how long it has just taken to reach another of the gateway's threads and come back.
    pub fn note_lag(&mut self, lag: Duration) {
        self.lag = lag;
    }

    /// Notes a tenant's request of any kind, so that others' floods leave it room.
    pub fn note_request(&mut self, tenant: &str, now: Duration) {
        let [last, other] = &mut self.callers;
        let before = last.replace((tenant.into(), now)).filter(|it| it.0 != tenant);
        *other = before.or(other.take());
    }

    /// Takes in a put whose body has not been read. [`Admission::poll`] gives the decision.
    pub fn add_put(&mut self, put: Put, now: Duration) -> Ticket {
        let Put { tenant, limited_key, name_hash, size_bytes, is_repeat } = put;
        let kind = if size_bytes <= SMALL_BYTES as u64 { Kind::Small } else { Kind::Large };
        let sender = Sender { tenant: tenant.into(), has_limits: limited_key.is_some(), kind };
        let obstacle = self.obstacle_to_newcomer(&sender, now).filter(|_| !is_repeat);
        let counted_bytes = size_bytes.min(MAX_COUNTED_BYTES) + OVERHEAD_BYTES;
        let ticket = self.open(&sender, limited_key, name_hash, counted_bytes, now);
        match obstacle {
            None => self.let_in(ticket, None, now),
            Some(reason) => self.hold_back(ticket, &sender, reason, now),
        }
        ticket
    }

    /// Takes in a part that is in the spool, and is to be sent to the nodes. It is never refused.
    pub fn add_part(&mut self, tenant: &str, size_bytes: u64, now: Duration) -> Ticket {
        let sender = Sender { tenant: tenant.into(), has_limits: false, kind: Kind::Part };
        let obstacle = self.obstacle_to_newcomer(&sender, now);
        // However large they are, two fit.
        let counted_bytes = size_bytes.min(self.parts_bytes.div_ceil(2)).max(MIN_PART_BYTES);
        let ticket = self.open(&sender, None, 0, counted_bytes, now);
        match obstacle {
            None => self.let_in(ticket, None, now),
            Some(reason) => self.queue(ticket, &sender, reason),
        }
        ticket
    }

    /// Notes that the body of a put that was let in has arrived.
    pub fn note_whole(&mut self, ticket: Ticket) {
        self.advance(ticket, Stage::Whole);
    }

    /// Forgets a ticket whose put has had its answer, or whose client has gone.
    pub fn leave(&mut self, ticket: Ticket, is_saved: bool, now: Duration) {
        self.advance(ticket, Stage::Slow);
        let Some(put) = self.open.remove(&ticket) else { return };
        let line = self.line(&put.sender);
        line.waiting.remove(&ticket);
        line.open -= 1;
        line.guests -= usize::from(put.is_guest);
        if let Some(key) = put.limited_key
            && let Some(count @ 2..) = line.open_by_limited_key.remove(&key)
        {
            line.open_by_limited_key.insert(key, count - 1);
        }
        if is_saved {
            line.saved_bytes = line.lately_saved_bytes(now) + put.counted_bytes as f64;
            if !line.has_saved_within(WINDOW_TIME, now) {
                line.flowing_since = now;
            }
            line.saved_at = Some(now);
        }
    }

    /// Lets in whatever may go now, a put of each sender in turn, and returns the decisions since the
    /// last call. Call it after any input.
    pub fn poll(&mut self, now: Duration) -> Vec<(Ticket, Decision)> {
        while let Some((_, ticket)) = self.arriving.pop_front_if(|it| it.0 + BODY_TIME <= now) {
            if self.open.get(&ticket).is_some_and(|put| put.stage == Stage::Arriving) {
                self.advance(ticket, Stage::Slow);
            }
        }
        let mut blocked = VecDeque::new();
        while let Some(sender) = self.turns.pop_front() {
            let obstacle = self.obstacle(&sender, now);
            let line = self.line(&sender);
            if line.waiting.is_empty() {
                line.reason = None;
            } else if obstacle.is_some() {
                line.reason = obstacle;
                blocked.push_back(sender);
            } else if let (Some(first), reason) = (line.waiting.pop_first(), line.reason) {
                self.let_in(first, reason, now);
                self.turns.push_back(sender);
            }
        }
        self.turns = blocked;
        std::mem::take(&mut self.decisions)
    }

    /// Whether any put waits, or some may be a flood. The lag matters only then.
    pub fn is_crowded(&self) -> bool {
        !self.turns.is_empty() || self.open.len() >= STOCK_PUTS
    }

    /// Why a sender's next put cannot go in now.
    fn obstacle(&self, sender: &Sender, now: Duration) -> Option<Reason> {
        let line = self.lines.get(sender)?;
        let is_sealing = self.short_of_pads_at.is_some_and(|at| now < at + WINDOW_TIME);
        let is_full = match sender.kind {
            Kind::Part => line.inside_bytes >= self.parts_bytes,
            // No window is more than is left for the others, so a newcomer always finds room.
            kind => {
                let left_bytes = self.room_bytes.saturating_sub(self.inside_bytes[kind as usize]);
                let is_overloading = now < line.overloading_until;
                let least_bytes =
                    FEW_BYTES.max(if is_sealing || is_overloading { 0 } else { left_bytes });
                let window_bytes = least_bytes.max(line.lately_saved_bytes(now) as u64);
                let has_few = line.inside < FEW_PUTS && !(is_sealing && is_overloading);
                let is_overdue = |it: &Ticket| self.open[it].arrived + MAX_WAIT_FOR_WINDOW <= now;
                !has_few
                    && line.inside_bytes >= window_bytes
                    && !line.waiting.first().is_some_and(is_overdue)
            }
        };
        if is_full {
            return Some(if is_sealing { Reason::Pads } else { Reason::Receipts });
        }
        (now < self.next_of_a_flood && self.is_paced(sender, now)).then_some(Reason::Cores)
    }

    fn obstacle_to_newcomer(&self, sender: &Sender, now: Duration) -> Option<Reason> {
        let line = self.lines.get(sender)?;
        if line.open >= MAX_OPEN_PUTS && sender.kind != Kind::Part {
            return Some(Reason::OpenPuts);
        }
        line.reason.filter(|_| !line.waiting.is_empty()).or_else(|| self.obstacle(sender, now))
    }

    fn is_paced(&self, sender: &Sender, now: Duration) -> bool {
        let line = &self.lines[sender];
        let is_other =
            |(tenant, at): &(String, Duration)| *tenant != sender.tenant && now < *at + ALONE_AFTER;
        sender.kind != Kind::Part
            && line.open - line.waiting.len() >= STOCK_PUTS
            && self.callers.iter().flatten().any(is_other)
    }

    /// Decides on a new put that has met an obstacle.
    fn hold_back(&mut self, ticket: Ticket, sender: &Sender, reason: Reason, now: Duration) {
        let line = self.lines.get_mut(sender).expect("it has a put open");
        let put = self.open.get_mut(&ticket).expect("it has just arrived");
        let has_few = |key: &String| line.open_by_limited_key[key] <= FEW_PUTS;
        if line.guests < STOCK_PUTS && put.limited_key.as_ref().is_some_and(has_few) {
            (put.is_guest, line.guests) = (true, line.guests + 1);
            return self.let_in(ticket, None, now);
        }
        let is_overloading = now < line.overloading_until;
        // A client that comes back after a refusal gives up after a few more.
        put.is_retry = line.waiting.len() < STOCK_PUTS && line.refused.contains(&put.name_hash);
        if reason == Reason::OpenPuts || (is_overloading && !put.is_retry) {
            return self.refuse(ticket, reason, now);
        }
        if line.waiting.is_empty() {
            line.growth = Growth::from(line.open);
        }
        let is_growing = line.growth.goes_on(line.open, now);
        let has_waited =
            |first: &Ticket| line.has_waited_long(self.open[first].arrived, reason, now);
        let begins_to_overload = is_growing && line.waiting.first().is_some_and(has_waited);
        self.queue(ticket, sender, reason);
        if begins_to_overload {
            let may_be_refused = |ticket: &&Ticket| {
                let put = &self.open[ticket];
                !put.is_retry && now < put.arrived + MAX_WAIT_FOR_REFUSAL
            };
            let refused = self.lines[sender].waiting.iter().filter(may_be_refused).copied();
            Vec::from_iter(refused).into_iter().for_each(|it| self.refuse(it, reason, now));
        }
    }

    fn open(
        &mut self,
        sender: &Sender,
        limited_key: Option<&str>,
        name_hash: u64,
        counted_bytes: u64,
        now: Duration,
    ) -> Ticket {
        let ticket = Ticket(self.next_ticket);
        self.next_ticket += 1;
        let line = self.lines.entry(sender.clone()).or_default();
        line.open += 1;
        if let Some(key) = limited_key {
            *line.open_by_limited_key.entry(key.into()).or_default() += 1;
        }
        let put = Open {
            sender: sender.clone(),
            limited_key: limited_key.map(Into::into),
            name_hash,
            counted_bytes,
            arrived: now,
            stage: Stage::Waiting,
            is_guest: false,
            is_retry: false,
        };
        self.open.insert(ticket, put);
        ticket
    }

    fn queue(&mut self, ticket: Ticket, sender: &Sender, reason: Reason) {
        let line = self.line(sender);
        line.waiting.insert(ticket);
        if line.reason.replace(reason).is_none() {
            self.turns.push_back(sender.clone());
        }
    }

    fn let_in(&mut self, ticket: Ticket, waited_for: Option<Reason>, now: Duration) {
        let sender = &self.open[&ticket].sender;
        if self.is_paced(sender, now) {
            // What a late poll has left unused is made up for.
            let from = self.next_of_a_flood.max(now.saturating_sub(2 * POLL_INTERVAL));
            self.next_of_a_flood = from + MAX_PAUSE.min(self.lag * PAUSE_PER_LAG);
        }
        if sender.kind == Kind::Part {
            self.advance(ticket, Stage::Whole);
        } else {
            self.advance(ticket, Stage::Arriving);
            self.arriving.push_back((now, ticket));
        }
        self.decisions.push((ticket, Decision::Go(waited_for)));
    }

    fn refuse(&mut self, ticket: Ticket, reason: Reason, now: Duration) {
        let put = &self.open[&ticket];
        let line = self.lines.get_mut(&put.sender).expect("it has a put open");
        if reason != Reason::OpenPuts {
            line.overloading_until = now + MEMORY;
        }
        line.refused.truncate(STOCK_PUTS);
        line.refused.push_front(put.name_hash);
        self.leave(ticket, false, now);
        self.decisions.push((ticket, Decision::Refuse(reason)));
    }

    /// Changes a put's stage, and with it what its sender's window holds.
    fn advance(&mut self, ticket: Ticket, stage: Stage) {
        let Some(put) = self.open.get_mut(&ticket) else { return };
        let line = self.lines.get_mut(&put.sender).expect("it has a put open");
        let all_bytes = &mut self.inside_bytes[put.sender.kind as usize];
        let counts = |stage| matches!(stage, Stage::Arriving | Stage::Whole);
        if counts(std::mem::replace(&mut put.stage, stage)) {
            line.inside -= 1;
            line.inside_bytes -= put.counted_bytes;
            *all_bytes -= put.counted_bytes;
        }
        if counts(stage) {
            line.inside += 1;
            line.inside_bytes += put.counted_bytes;
            *all_bytes += put.counted_bytes;
        }
    }

    fn line(&mut self, sender: &Sender) -> &mut Line {
        self.lines.get_mut(sender).expect("a line is never forgotten")
    }
}

impl Line {
    /// Whether a put that `arrived` then has waited longer than an outage can explain.
    fn has_waited_long(&self, arrived: Duration, reason: Reason, now: Duration) -> bool {
        let at_work_since = match reason {
            Reason::Pads => self.has_saved_within(MEMORY, now).then_some(arrived),
            _ => self.has_saved_within(WINDOW_TIME, now).then_some(arrived.max(self.flowing_since)),
        };
        arrived + PATIENCE <= now || at_work_since.is_some_and(|at| at + PATIENCE_AT_WORK <= now)
    }

    fn has_saved_within(&self, time: Duration, now: Duration) -> bool {
        self.saved_at.is_some_and(|at| now < at + time)
    }

    fn lately_saved_bytes(&self, now: Duration) -> f64 {
        let age = now.saturating_sub(self.saved_at.unwrap_or(now));
        self.saved_bytes * (-age.div_duration_f64(WINDOW_TIME)).exp()
    }
}
