//! Batches, from when they are packed until they are saved or refused.
//!
//! A batch that has been sent to a lane may be saved there until that lane closes without it. It may
//! go to another lane at once, but it is refused only when no lane has it or may yet keep it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use proof::PAGE_BYTES;
use protocol::calls::node::NodeError;
use protocol::{LaneId, Peer, Profile, PublicKey, REPLICAS, Tick};

use super::depth::Depth;
use super::lanes::{Class, Need};
use super::messages::{AttemptId, BatchId, Command, Destination, MaskFailure};
use super::nodes::{Offence, Pads};
use super::sectors::Sectors;
use super::storing::Storing;
use super::timing::Timing;
use super::transfer::{Delivery, Transfer};
use crate::{Holdup, SaveError};

/// If a third of all nodes were bad, one batch in 80,000 would meet one of them this often in a row.
const MAX_FAILURES: u32 = 32;
/// For this long after such a batch, the next is expected to fail too. It must end, since a load
/// balancer sends nothing that could show otherwise to a gateway that is not ready.
const HOPELESS_FOR: Duration = Duration::from_secs(30);
/// The most lanes that mask one batch at a time.
const MAX_HEDGES: usize = 3;
/// Each kept copy is paid for. With this many, a batch waits for one to be sealed and so certified.
const MAX_KEPT: usize = 3;
/// A lane takes no more while this much is on its way to its nodes, since the next would wait for it.
const MAX_UNMASKED_BYTES: usize = 2 << 20;
/// Masking is late when it has taken this many times as long as is typical, and then some.
const LATE_FACTOR: u32 = 3;
const MASK_SLACK: Duration = Duration::from_millis(200);
/// In bytes a second. A slower step is taken for a stall unless [others are slow too](super::transfer).
const SLOW_RATE: f64 = 4e6;
/// A node that has taken bytes this lately is still being sent its batch. TCP may pause for as long
/// on a full link.
const MOVING: Duration = Duration::from_secs(3);
/// The batches of a silent node go elsewhere, but its lanes have this much longer to finish them.
const SILENT_GRACE: Duration = Duration::from_secs(4);
/// How often the wait for a batch that no node has signed for may double.
const MAX_BACKOFF: u32 = 4;
const RELAY_SLACK: Duration = Duration::from_millis(100);
const UNSTORED: &str = "a node did not keep a certificate";

pub(super) struct Flights {
    batches: BTreeMap<BatchId, Batch>,
    /// Those of one lane are in the lane's order. One may outlast its batch, which another has saved.
    attempts: BTreeMap<AttemptId, Attempt>,
    next_attempt: u64,
    /// For shared batches of small files, for those of medium files, and for all others.
    timings: [Timing; 3],
    depth: Depth,
    delivery: Delivery,
    watched_at: Duration,
    /// When a batch last ran out of tries, unless another has been saved since.
    gave_up_at: Option<Duration>,
    /// When all three nodes are late the cause is probably common to all lanes, and a second copy would
    /// add to it. So each such batch doubles the wait for the next, and each prompt one halves it.
    backoff: u32,
    /// A batch that has no receipt so many ticks after it was masked has missed its first challenge.
    challenge_ticks: u32,
    slot: Duration,
    /// A relay that begins later than this may itself be why a first challenge is missed.
    timely_relay: Duration,
}

/// A batch that is packed.
pub(super) struct Batch {
    pub(super) shape: Shape,
    /// When its oldest upload was added.
    pub(super) since: Duration,
    pub(super) history: History,
}

#[derive(Clone, Copy)]
pub(super) struct Shape {
    pub(super) need: Need,
    /// Whether it is one tenant's backlog, which fills a new segment.
    pub(super) is_backlog: bool,
}

/// What has come of a batch's attempts.
#[derive(Default)]
pub(super) struct History {
    /// Those that may yet give it a receipt.
    attempts: Vec<AttemptId>,
    failures: u32,
    /// A lane has kept it or may have, so it must never be refused.
    may_be_kept: bool,
}

struct Attempt {
    batch: BatchId,
    shape: Shape,
    to: Destination,
    began: Duration,
    /// Whether a full link has held it up.
    is_congested: bool,
    /// Whether one of its nodes does not answer probes, or has signed for it and then fallen behind.
    is_stalled: bool,
    /// Whether its lane has closed.
    is_closed: bool,
    /// Whether it has needed the relay. The wait for that is set by the typical time, so its own time
    /// must not count towards that.
    is_relayed: bool,
    relay_after: Duration,
    /// Once it has passed its first challenge, and waits only for its nodes to keep the certificate.
    storing: Option<Storing>,
    phase: Phase,
}

enum Phase {
    Masking(Masking),
    /// All three nodes had signed by then.
    Certifying(Moment),
    /// Its lane is frozen, and has not closed yet.
    Abandoned,
    /// Its lane has closed with it.
    Kept,
}

#[derive(Clone, Copy)]
struct Moment {
    time: Duration,
    tick: Option<Tick>,
}

struct Masking {
    has_signed: [bool; REPLICAS],
    transfer: Transfer,
    /// Nodes sign in the lane's order. This is when the batch last had to wait for another.
    first_since: Duration,
    is_late: bool,
}

/// What a step changes besides the batches.
pub(super) struct Context<'a> {
    pub(super) sectors: &'a mut Sectors,
    pub(super) commands: &'a mut Vec<Command>,
    pub(super) now: Duration,
    pub(super) tick: Option<Tick>,
}

impl Flights {
    pub(super) fn new(profile: &Profile) -> Self {
        Self {
            batches: BTreeMap::new(),
            attempts: BTreeMap::new(),
            next_attempt: 0,
            timings: [Timing::new(); 3],
            depth: Depth::new(profile.segment_bytes()),
            delivery: Delivery::default(),
            watched_at: Duration::ZERO,
            gave_up_at: None,
            backoff: 0,
            slot: profile.slot(),
            timely_relay: profile.deadline() / 2,
            challenge_ticks: profile.deadline_ms.div_ceil(profile.slot_ms) + 1,
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// How long a shared batch of this class typically takes, from sending to its certificate.
    pub(super) fn typical(&self, class: Class) -> Duration {
        self.timings[timing_index(class, false)].whole.typical
    }

    /// How many shared batches of a class are on their way, and how many of their bytes are not yet
    /// masked. Late ones do not count, since they should not hold up the next.
    pub(super) fn shared(&self, class: Class) -> (usize, usize) {
        let shared = self
            .attempts
            .values()
            .filter(|it| it.shape.need.class == class && !it.shape.is_backlog && it.is_promising());
        shared.fold((0, 0), |(count, bytes), it| (count + 1, bytes + it.unmasked_bytes()))
    }

    /// When each batch's oldest upload was added, and what it waits for, if it has a lane.
    pub(super) fn waits(&self) -> impl Iterator<Item = (Duration, Option<Holdup>)> {
        let holdup = |attempt: &Attempt| match attempt.phase {
            Phase::Masking(_) => Some(Holdup::Transfer),
            Phase::Certifying(_) => Some(Holdup::Verifiers),
            _ => None,
        };
        self.batches
            .values()
            .map(move |it| (it.since, self.attempts_at(it).filter_map(holdup).max()))
    }

    pub(super) fn backlogs(&self) -> usize {
        self.batches.values().filter(|batch| batch.shape.is_backlog).count()
    }

    pub(super) fn backlog_limit(&self) -> usize {
        self.depth.batches()
    }

    /// The lanes in which some batch has no receipt yet.
    pub(super) fn lanes_in_use(&self) -> BTreeSet<LaneId> {
        self.attempts.values().map(|attempt| attempt.to.lane).collect()
    }

    /// The lanes in which a new batch would wait for earlier ones.
    pub(super) fn held_up_lanes(&self) -> BTreeSet<LaneId> {
        let (mut unmasked, mut held_up) = (BTreeMap::<_, usize>::new(), BTreeSet::new());
        for attempt in self.attempts.values() {
            let bytes = unmasked.entry(attempt.to.lane).or_default();
            *bytes += attempt.unmasked_bytes();
            if *bytes >= MAX_UNMASKED_BYTES || !attempt.is_promising() {
                held_up.insert(attempt.to.lane);
            }
        }
        held_up
    }

    /// Takes charge of a new batch, and sends it.
    pub(super) fn launch(&mut self, id: BatchId, batch: Batch, to: Destination, cx: &mut Context) {
        self.batches.insert(id, batch);
        self.send(id, to, cx);
    }

    /// Takes charge of a batch that has no lane yet.
    pub(super) fn adopt(&mut self, id: BatchId, batch: Batch) {
        self.batches.insert(id, batch);
    }

    /// Sends again each batch that has no promising attempt. Returns what those need that found no lane.
    pub(super) fn resend(&mut self, cx: &mut Context) -> Vec<Pads> {
        let is_stranded = |batch: &Batch| {
            let kept = self.attempts_at(batch).filter(|it| matches!(it.phase, Phase::Kept));
            !self.attempts_at(batch).any(Attempt::is_promising)
                && kept.count() < MAX_KEPT
                && (batch.history.failures < MAX_FAILURES || batch.history.may_be_kept)
        };
        let stranded = self.batches.iter().filter(|(_, batch)| is_stranded(batch));
        let mut unmet = Vec::new();
        for id in Vec::from_iter(stranded.map(|(id, _)| *id)) {
            let batch = &self.batches[&id];
            let late = self.attempts_at(batch).filter(|it| it.is_under_way());
            let late = Vec::from_iter(late);
            // A second copy is paid for, so it must avoid the nodes that hold up the first. For one that
            // is still taking the first, it would also halve the speed.
            let mut barred = Vec::from_iter(late.iter().flat_map(|it| self.laggards_of(it)));
            // A copy that is kept gets its receipt with the seal, and so would one more on those nodes.
            if !batch.history.attempts.is_empty() {
                barred.extend(cx.sectors.shunned.spoilers());
            }
            match cx.sectors.pick(batch.shape.need, &self.held_up_lanes(), &barred, cx.now) {
                Some(to) => {
                    if late.len() >= MAX_HEDGES {
                        self.abandon(late[0].to.lane, cx);
                    }
                    self.send(id, to, cx);
                }
                None if late.is_empty() && barred.is_empty() => unmet.push(batch.shape.need.pads),
                None => {}
            }
        }
        unmet
    }

    /// Notes which nodes are late to mask, and freezes the lanes that have a node down or a batch
    /// that has missed its first challenge.
    pub(super) fn watch(&mut self, cx: &mut Context) {
        let passed = cx.now - std::mem::replace(&mut self.watched_at, cx.now);
        let streams = self.streams();
        let drain_time = self.delivery.drain_time(self.unsigned_sizes(), cx.now);
        for transfer in self.transfers() {
            transfer.share_time(passed, streams);
            transfer.drain_time = transfer.drain_time.max(drain_time);
        }
        let [silent, down] = [Duration::ZERO, SILENT_GRACE].map(|grace| self.down_nodes(grace, cx));
        // By lane, whether the first batch that is not yet masked is late.
        let (mut firsts, mut failed) = (BTreeMap::new(), BTreeSet::new());
        for Attempt {
            batch,
            shape,
            to,
            began,
            is_congested,
            is_stalled,
            relay_after,
            storing,
            phase,
            ..
        } in self.attempts.values_mut()
        {
            let timing = self.timings[shape.timing_index()];
            let is_overdue = matches!(phase, Phase::Certifying(_))
                && *began + timing.whole.unusual().max(timing.hedge_after(Duration::ZERO))
                    <= cx.now;
            let nodes = &cx.sectors.nodes;
            let is_suspect = |key| nodes.is_suspect(key, cx.now);
            let lags = |key| is_overdue && is_suspect(key);
            *is_stalled = to.nodes.iter().any(|it| silent.contains(&it.key) || lags(&it.key))
                || storing.as_ref().is_some_and(|it| it.is_late(cx.now));
            match phase {
                Phase::Abandoned | Phase::Kept => {}
                _ if to.nodes.iter().any(|it| down.contains(&it.key)) => _ = failed.insert(to.lane),
                Phase::Certifying(_) if let Some(storing) = storing => {
                    if storing.has_failed(cx.now) && failed.insert(to.lane) {
                        for seat in storing.awaited_seats() {
                            cx.blame_for_lane(to, seat, Offence::Stall, UNSTORED);
                        }
                    }
                }
                // The ledger's clock stands still while the verifiers do, and no lane would do better.
                // But our reading of it can jump, so our own clock must agree.
                Phase::Certifying(Moment { time, tick }) => {
                    let has_missed = cx.now > *time + self.slot * self.challenge_ticks
                        && cx.tick > tick.map(|tick| tick.after(self.challenge_ticks));
                    if has_missed && failed.insert(to.lane) {
                        if *relay_after <= self.timely_relay.max(RELAY_SLACK) {
                            cx.blame(
                                to,
                                0..REPLICAS,
                                Offence::Stall,
                                "a first challenge was missed",
                            );
                        }
                        // No relayed batch would ever bring this down.
                        let typical = &mut self.timings[0].whole.typical;
                        *typical = self.timely_relay.saturating_sub(RELAY_SLACK).min(*typical);
                    }
                }
                Phase::Masking(masking) if firsts.contains_key(&to.lane) => {
                    (masking.is_late, masking.first_since) = (firsts[&to.lane], cx.now);
                }
                Phase::Masking(masking) => {
                    let batch = self.batches.get(batch);
                    // It grows with each failure, so that a network that is only slow gets there.
                    let tries = 1 + batch.map_or(0, |it| it.history.failures);
                    let slack = (MASK_SLACK + shape.slow_transfer()) * tries;
                    let (typical, quickest) =
                        (timing.mask.typical, masking.transfer.first_signed_in);
                    let allowed = match quickest {
                        Some(quickest) => typical.max(quickest) * LATE_FACTOR + slack,
                        None => (typical * LATE_FACTOR + slack) * (1 << self.backoff),
                    };
                    let allowed = allowed + masking.transfer.time_in_buffers(Duration::ZERO);
                    let mut seats = masking.seats_behind(allowed, cx.now);
                    let has_stalled = !seats.is_empty();
                    // A second copy costs less than a frozen lane, so it takes less evidence.
                    if let Some(quickest) = quickest.filter(|_| !has_stalled) {
                        let allowed = timing.hedge_after(quickest) * tries
                            + masking.transfer.time_in_buffers(timing.least_mask * 3 / 2);
                        seats = masking.seats_behind(allowed, cx.now);
                        // A long batch's time varies more, and its second copy is dear.
                        seats.retain(|seat| shape.is_short() || is_suspect(&to.nodes[*seat].key));
                    }
                    if !seats.is_empty() && !std::mem::replace(&mut masking.is_late, true) {
                        self.backoff =
                            MAX_BACKOFF.min(self.backoff + u32::from(seats.len() == REPLICAS));
                        cx.blame(to, seats, Offence::Delay, "a node is late to mask a batch");
                    }
                    if has_stalled && batch.is_none() {
                        let seats = (0..REPLICAS).filter(|seat| !masking.has_signed[*seat]);
                        cx.blame(to, seats, Offence::Stall, "another lane has saved its batch");
                        failed.insert(to.lane);
                    }
                    firsts.insert(to.lane, masking.is_late);
                    let waits_for_link = !masking.is_late
                        && masking.transfer.streams() > 0
                        && self.depth.is_exceeded_by(cx.now - *began);
                    if waits_for_link && !std::mem::replace(is_congested, true) && shape.is_backlog
                    {
                        self.depth.congested();
                    }
                }
            }
        }
        failed.into_iter().for_each(|lane| self.abandon(lane, cx));
        let late = self.attempts.values().filter(|attempt| !attempt.is_promising());
        cx.sectors.nodes.laggards = late.flat_map(|it| self.laggards_of(it)).collect();
    }

    /// The nodes that an attempt's lane waits for. The others may only have had no time to sign yet.
    fn laggards_of(&self, attempt: &Attempt) -> Vec<PublicKey> {
        let mut in_lane = self.attempts.values().filter(|it| it.to.lane == attempt.to.lane);
        let first = in_lane.find(|it| matches!(it.phase, Phase::Masking(_)));
        let storing = attempt.storing.iter().filter(|_| attempt.is_under_way());
        let unstored = storing.flat_map(Storing::awaited_seats).map(|it| attempt.to.nodes[it].key);
        first.into_iter().flat_map(Attempt::unsigned_nodes).chain(unstored).collect()
    }

    /// The nodes in use that have been down for `grace`. A probe may be late behind a long batch, so that is allowed for.
    fn down_nodes(&self, grace: Duration, cx: &Context) -> BTreeSet<PublicKey> {
        let (nodes, mut delays) = (&cx.sectors.nodes, BTreeMap::<_, Duration>::new());
        if !nodes.most_are_up(cx.now) {
            return BTreeSet::new();
        }
        for Attempt { shape, to, phase, .. } in self.attempts.values() {
            for (seat, Peer { key, .. }) in to.nodes.iter().enumerate() {
                let delay = match phase {
                    Phase::Masking(it)
                        if it.transfer.is_moving(seat, cx.now.saturating_sub(MOVING)) =>
                    {
                        Duration::MAX
                    }
                    _ if shape.is_short() => Duration::ZERO,
                    _ => shape.slow_transfer(),
                };
                delays.entry(*key).and_modify(|it| *it = delay.max(*it)).or_insert(delay);
            }
        }
        delays.retain(|key, delay| {
            *delay < Duration::MAX && nodes.is_down_despite(key, *delay + grace, cx.now)
        });
        delays.into_keys().collect()
    }

    /// Notes how much of a batch has left for one node.
    pub(super) fn sent(&mut self, id: AttemptId, seat: usize, sent_bytes: usize, now: Duration) {
        let streams = self.streams();
        if let Some(Attempt { phase: Phase::Masking(masking), .. }) = self.attempts.get_mut(&id) {
            let new_bytes = masking.transfer.advance(seat, sent_bytes, now);
            self.transfers().for_each(|transfer| transfer.share_bytes(new_bytes, streams));
        }
    }

    /// How many copies of batches are leaving the gateway.
    fn streams(&mut self) -> usize {
        self.transfers().map(|transfer| transfer.streams()).sum()
    }

    /// The size of each copy of a batch that its node has not signed for.
    fn unsigned_sizes(&self) -> impl Iterator<Item = usize> {
        self.attempts.values().flat_map(|it| it.unsigned_nodes().map(|_| it.shape.size_bytes()))
    }

    fn transfers(&mut self) -> impl Iterator<Item = &mut Transfer> {
        self.attempts.values_mut().filter_map(|attempt| match &mut attempt.phase {
            Phase::Masking(masking) => Some(&mut masking.transfer),
            _ => None,
        })
    }

    /// Refuses the batches that `chosen` picks, unless a lane has kept them or may yet.
    pub(super) fn refuse(
        &mut self,
        error: SaveError,
        chosen: impl Fn(&Batch) -> bool,
        commands: &mut Vec<Command>,
    ) {
        let refused = self.batches.extract_if(.., |_, batch| {
            batch.history.attempts.is_empty() && !batch.history.may_be_kept && chosen(batch)
        });
        commands.extend(refused.map(|(id, _)| Command::RefuseBatch(id, error)));
    }

    pub(super) fn refuse_hopeless(&mut self, cx: &mut Context) {
        let before = self.batches.len();
        self.refuse(SaveError::Refused, |it| it.history.failures >= MAX_FAILURES, cx.commands);
        if self.batches.len() < before {
            self.gave_up_at = Some(cx.now);
        }
    }

    /// Whether batches have lately failed in every lane, however good the lanes look.
    pub(super) fn are_hopeless(&self, now: Duration) -> bool {
        self.gave_up_at.is_some_and(|at| now < at + HOPELESS_FOR)
    }

    pub(super) fn masked(
        &mut self,
        id: AttemptId,
        seat: usize,
        answer: Result<(), MaskFailure>,
        cx: &mut Context,
    ) {
        if answer.is_ok() {
            self.sent(id, seat, usize::MAX, cx.now);
        }
        let Some(Attempt { shape, to, began, phase, .. }) = self.attempts.get_mut(&id) else {
            return;
        };
        let Phase::Masking(masking) = phase else { return };
        let (lane, node) = (to.lane, to.nodes[seat].key);
        match answer {
            Ok(()) => {
                self.delivery.signed(shape.size_bytes(), cx.now);
                masking.has_signed[seat] = true;
                masking.transfer.first_signed_in.get_or_insert(cx.now - *began);
                if masking.has_signed == [true; REPLICAS] {
                    let (timing, took) = (&mut self.timings[shape.timing_index()], cx.now - *began);
                    let is_prompt = took <= timing.mask.typical * 2;
                    self.backoff = self.backoff.saturating_sub(is_prompt.into());
                    timing.masked(took);
                    if to.index == 0 {
                        cx.sectors.first_batches.accepted();
                    }
                    *phase = Phase::Certifying(Moment { time: cx.now, tick: cx.tick });
                }
                return;
            }
            Err(MaskFailure::Declined(NodeError::NoPad)) => cx.sectors.nodes.found_no_pad(node),
            Err(MaskFailure::Declined(NodeError::Busy)) => {
                if to.index == 0 {
                    cx.sectors.first_batches.declined(*began, cx.now);
                }
                cx.blame(to, [seat], Offence::Delay, "a node did not mask a batch");
            }
            Err(failure) => {
                if failure == MaskFailure::NoAnswer {
                    cx.sectors.nodes.doubt(node);
                }
                cx.blame_for_lane(to, seat, Offence::Delay, "a node did not mask a batch");
            }
        }
        self.abandon(lane, cx);
    }

    pub(super) fn unopened(&mut self, id: AttemptId, seat: usize, cx: &mut Context) {
        if let Some(Attempt { to, phase: Phase::Certifying(_), storing, .. }) =
            self.attempts.get(&id)
        {
            let trouble = match storing {
                Some(_) => UNSTORED,
                None => "a node did not answer its first challenge",
            };
            cx.blame_for_lane(to, seat, Offence::Stall, trouble);
            self.abandon(to.lane, cx);
        }
    }

    pub(super) fn relayed(&mut self, id: AttemptId) {
        self.attempts.entry(id).and_modify(|attempt| attempt.is_relayed = true);
    }

    pub(super) fn certified(&mut self, id: AttemptId, cx: &Context) {
        let Some(attempt) = self.attempts.get_mut(&id) else { return };
        attempt.storing = Some(Storing::new(cx.now));
        // The certificate can overtake the nodes' own replies.
        if matches!(attempt.phase, Phase::Masking(_)) {
            attempt.phase = Phase::Certifying(Moment { time: cx.now, tick: cx.tick });
        }
    }

    pub(super) fn stored(&mut self, id: AttemptId, seat: usize, now: Duration) {
        if let Some(Attempt { storing: Some(storing), .. }) = self.attempts.get_mut(&id) {
            storing.stored(seat, now);
        }
    }

    pub(super) fn saved(&mut self, id: AttemptId, cx: &mut Context) {
        let Some(Attempt { batch, shape, to, began, is_congested, is_relayed, phase, .. }) =
            self.forget(id, cx)
        else {
            return;
        };
        if matches!(phase, Phase::Masking(_) | Phase::Certifying(_)) {
            self.gave_up_at = None;
            for node in &to.nodes {
                cx.sectors.nodes.forgive(node.key);
                cx.sectors.shunned.saved_a_batch(&node.key);
            }
            if !is_relayed {
                self.timings[shape.timing_index()].whole.observe(cx.now - began);
            }
            if shape.is_backlog && !is_congested {
                self.depth.saved(cx.now - began, self.backlogs());
            }
        }
        // Its other attempts go on in lanes that work, since later batches there follow them.
        for other in self.batches.remove(&batch).into_iter().flat_map(|it| it.history.attempts) {
            if matches!(self.attempts[&other].phase, Phase::Abandoned | Phase::Kept) {
                self.forget(other, cx);
            }
        }
    }

    /// For an attempt whose segment was sealed so long ago that it can have no receipt.
    pub(super) fn forgotten(&mut self, id: AttemptId, cx: &mut Context) {
        if let Some(Attempt { batch, .. }) = self.forget(id, cx) {
            self.batches.entry(batch).and_modify(|batch| batch.history.may_be_kept = true);
        }
    }

    pub(super) fn lane_closed(&mut self, lane: LaneId, kept: u32, cx: &mut Context) {
        let mut over = Vec::new();
        for (id, attempt) in self.attempts.iter_mut().filter(|(_, it)| it.to.lane == lane) {
            match self.batches.get_mut(&attempt.batch) {
                Some(batch) if attempt.to.index < kept => {
                    batch.history.may_be_kept = true;
                    // A last batch closes its lane, and its receipt may be only a moment behind.
                    if !attempt.is_promising() {
                        attempt.phase = Phase::Kept;
                    }
                }
                batch => {
                    let is_counted = matches!(attempt.phase, Phase::Abandoned);
                    batch.into_iter().for_each(|it| it.history.failures += u32::from(!is_counted));
                    over.push(*id);
                }
            }
        }
        over.into_iter().for_each(|id| _ = self.forget(id, cx));
        cx.sectors.lane_closed(lane, kept == 0);
        let closed = self.attempts.values_mut().filter(|it| it.to.lane == lane);
        closed.for_each(|attempt| attempt.is_closed = true);
    }

    fn send(&mut self, id: BatchId, mut to: Destination, cx: &mut Context) {
        let attempt = AttemptId(self.next_attempt);
        self.next_attempt += 1;
        let Batch { shape, history, .. } = self.batches.get_mut(&id).expect("it is in flight");
        history.attempts.push(attempt);
        to.is_last = cx.sectors.occupy(&to, shape.need, cx.now);
        let relay_after = self.timings[0].whole.typical + RELAY_SLACK;
        cx.commands.push(Command::Send {
            attempt,
            batch: id,
            to: Box::new(to.clone()),
            relay_after,
        });
        let phase = Phase::Masking(Masking {
            has_signed: [false; REPLICAS],
            transfer: Transfer::new(shape.size_bytes(), cx.now),
            first_since: cx.now,
            is_late: false,
        });
        let (shape, began) = (*shape, cx.now);
        let sent = Attempt {
            batch: id,
            shape,
            to,
            began,
            is_congested: false,
            is_stalled: false,
            is_closed: false,
            is_relayed: false,
            relay_after,
            storing: None,
            phase,
        };
        self.attempts.insert(attempt, sent);
    }

    /// Freezes a lane. No batch can pass one that has failed, so all of them go elsewhere.
    fn abandon(&mut self, lane: LaneId, cx: &mut Context) {
        cx.sectors.freeze(lane, cx.commands);
        let mut over = Vec::new();
        for (id, attempt) in self.attempts.iter_mut().filter(|(_, it)| it.to.lane == lane) {
            attempt.phase = if attempt.is_closed { Phase::Kept } else { Phase::Abandoned };
            match self.batches.get_mut(&attempt.batch) {
                Some(batch) => batch.history.failures += 1,
                None => over.push(*id),
            }
        }
        over.into_iter().for_each(|id| _ = self.forget(id, cx));
    }

    fn forget(&mut self, id: AttemptId, cx: &mut Context) -> Option<Attempt> {
        let attempt = self.attempts.remove(&id)?;
        cx.commands.push(Command::Cancel(id));
        self.batches
            .entry(attempt.batch)
            .and_modify(|it| it.history.attempts.retain(|it| *it != id));
        Some(attempt)
    }

    fn attempts_at(&self, batch: &Batch) -> impl Iterator<Item = &Attempt> {
        batch.history.attempts.iter().map(|id| &self.attempts[id])
    }
}

impl Attempt {
    /// Whether it is likely to give a receipt as soon as another would.
    fn is_promising(&self) -> bool {
        matches!(self.phase, Phase::Masking(Masking { is_late: false, .. }) | Phase::Certifying(_))
            && !self.is_stalled
    }

    fn is_under_way(&self) -> bool {
        matches!(self.phase, Phase::Masking(_) | Phase::Certifying(_))
    }

    fn unmasked_bytes(&self) -> usize {
        if matches!(self.phase, Phase::Masking(_)) { self.shape.size_bytes() } else { 0 }
    }

    /// The nodes whose signatures it waits for.
    fn unsigned_nodes(&self) -> impl Iterator<Item = PublicKey> {
        let waits =
            |seat: &usize| matches!(&self.phase, Phase::Masking(it) if !it.has_signed[*seat]);
        (0..REPLICAS).filter(waits).map(|seat| self.to.nodes[seat].key)
    }
}

impl Masking {
    fn seats_behind(&self, allowed: Duration, now: Duration) -> Vec<usize> {
        let since = now.checked_sub(allowed);
        let Some(since) = since.filter(|since| *since >= self.first_since) else {
            return Vec::new();
        };
        let is_behind =
            |seat: &usize| !self.has_signed[*seat] && self.transfer.is_behind(*seat, since);
        (0..REPLICAS).filter(is_behind).collect()
    }
}

impl Shape {
    fn size_bytes(self) -> usize {
        self.need.pages as usize * PAGE_BYTES
    }

    fn timing_index(self) -> usize {
        timing_index(self.need.class, self.is_backlog)
    }

    fn is_short(self) -> bool {
        self.need.class == Class::Small && !self.is_backlog
    }

    fn slow_transfer(self) -> Duration {
        Duration::from_secs_f64(self.size_bytes() as f64 / SLOW_RATE)
    }
}

fn timing_index(class: Class, is_backlog: bool) -> usize {
    match (class, is_backlog) {
        (Class::Small, false) => 0,
        (Class::Medium, false) => 1,
        _ => 2,
    }
}

impl Context<'_> {
    /// For a node that has spoilt a lane, and is not merely slow or busy.
    fn blame_for_lane(&mut self, to: &Destination, seat: usize, offence: Offence, trouble: &str) {
        self.sectors.shunned.spoilt_a_lane(to.nodes[seat].key, self.now);
        self.blame(to, [seat], offence, trouble);
    }

    fn blame(
        &mut self,
        to: &Destination,
        seats: impl IntoIterator<Item = usize>,
        offence: Offence,
        trouble: &str,
    ) {
        let suspects = Vec::from_iter(seats.into_iter().map(|seat| to.nodes[seat].key));
        suspects.iter().for_each(|node| self.sectors.nodes.blame(*node, offence, self.now));
        let suspects = Vec::from_iter(suspects.iter().map(ToString::to_string)).join(" ");
        tracing::info!(sector = %to.lane.sector, suspects, trouble, "a sector has held up a batch");
    }
}
