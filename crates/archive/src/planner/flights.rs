//! Batches, from when they are packed until they are saved or refused.
//!
//! ```text
//! unsent --> masking, on one sector or hedged on several --> appending, on one --> saved
//!    ^                  |                                         |
//!    +---- all failed --+------------ rejected or refused --------+
//! ```
//!
//! A node's signature reserves nothing, so a slow sector can be left at any time before the append.
//! After that only the ledger can say that the batch is not saved there. A batch is therefore
//! refused only while it is unsent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use proof::PAGE_BYTES;
use protocol::calls::node::NodeError;
use protocol::{Masked, PadId, Peer, PublicKey, REPLICAS, Rejection, Signed};

use super::depth::Depth;
use super::messages::{AttemptId, BatchId, Command, Destination, MaskFailure, Verdict};
use super::nodes::{Offence, Pads};
use super::sectors::{Class, Need, Sectors};
use super::spacing::Typical;
use super::transfer::{Check, Delivery, Transfer};
use crate::SaveError;

/// If a third of all nodes were bad, one batch in 80,000 would meet one of them this often in a row.
const MAX_FAILURES: u32 = 32;
/// The most sectors that mask one batch at a time.
const MAX_HEDGES: usize = 3;
/// A step is late when it has taken this many times as long as is typical, and then some.
const LATE_FACTOR: u32 = 3;
const MASK_SLACK: Duration = Duration::from_millis(200);
/// Closing a sector costs a fee and the rest of a segment, and the ledger refuses a node that misses
/// its first challenge anyway. So an append whose nodes still answer gets much longer.
const APPEND_SLACK: Duration = Duration::from_secs(5);
/// In bytes a second. A slower step is taken for a stall unless [others are slow too](super::transfer).
const SLOW_RATE: f64 = 4e6;
const FIRST_GUESS: Duration = Duration::from_millis(200);
/// A node that has taken bytes this lately is still being sent its batch. TCP may pause for as long
/// on a full link.
const MOVING: Duration = Duration::from_secs(3);

pub(super) struct Flights {
    batches: BTreeMap<BatchId, Batch>,
    attempts: BTreeMap<AttemptId, Attempt>,
    next_attempt: u64,
    /// For shared batches of small files, for those of medium files, and for all others.
    timings: [Timing; 3],
    depth: Depth,
    delivery: Delivery,
    watched_at: Duration,
}

/// A batch that is packed.
pub(super) struct Batch {
    pub(super) need: Need,
    /// Whether it is one tenant's backlog, which fills a new segment.
    pub(super) is_backlog: bool,
    /// When its oldest upload was added.
    pub(super) since: Duration,
    pub(super) is_patient: bool,
    pub(super) history: History,
}

/// What has come of a batch's attempts.
#[derive(Default)]
pub(super) struct History {
    failures: u32,
    /// The ledger has forgotten one, so the batch must never be refused.
    may_be_saved: bool,
    /// One was given up because its check had stalled.
    has_stalled: bool,
}

struct Attempt {
    batch: BatchId,
    to: Destination,
    began: Duration,
    /// Whether a full link has held it up.
    is_congested: bool,
    phase: Phase,
}

enum Phase {
    Masking {
        signatures: Box<[Option<Signed<Masked>>; REPLICAS]>,
        transfer: Transfer,
        is_late: bool,
    },
    Appending {
        pads: [PadId; REPLICAS],
        ordered: Option<Duration>,
        check: Check,
        is_closing: bool,
    },
}

#[derive(Clone, Copy)]
struct Timing {
    mask: Typical,
    whole: Typical,
}

/// What a step changes besides the batches.
pub(super) struct Context<'a> {
    pub(super) sectors: &'a mut Sectors,
    pub(super) commands: &'a mut Vec<Command>,
    pub(super) now: Duration,
}

impl Flights {
    pub(super) fn new(segment_bytes: usize) -> Self {
        let timing = Timing { mask: Typical::new(FIRST_GUESS), whole: Typical::new(FIRST_GUESS) };
        Self {
            batches: BTreeMap::new(),
            attempts: BTreeMap::new(),
            next_attempt: 0,
            timings: [timing; 3],
            depth: Depth::new(segment_bytes),
            delivery: Delivery::default(),
            watched_at: Duration::ZERO,
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// How long a shared batch of this class typically takes, from sending to its certificate.
    pub(super) fn typical(&self, class: Class) -> Duration {
        self.timings[timing_index(class, false)].whole.get()
    }

    /// The shared batches of a class, apart from late ones, which should not hold up the next
    /// unless the next would wait for the same link.
    pub(super) fn shared(&self, class: Class, now: Duration) -> usize {
        let is_counted = |(id, batch): &(&BatchId, &Batch)| {
            let is_late = |it: &Attempt| {
                it.began + self.typical(class) * LATE_FACTOR < now && !it.waits_for_link()
            };
            batch.need.class == class && !batch.is_backlog && !self.attempts_at(**id).any(is_late)
        };
        self.batches.iter().filter(is_counted).count()
    }

    pub(super) fn backlogs(&self) -> usize {
        self.batches.values().filter(|batch| batch.is_backlog).count()
    }

    pub(super) fn backlog_limit(&self) -> usize {
        self.depth.batches()
    }

    pub(super) fn may_add_backlog(&self) -> bool {
        self.backlogs() < self.backlog_limit()
    }

    /// Takes charge of a new batch, and sends it.
    pub(super) fn launch(&mut self, id: BatchId, batch: Batch, to: Destination, cx: &mut Context) {
        self.batches.insert(id, batch);
        self.mask(id, to, cx);
    }

    /// Sends again each batch that is unsent, or whose nodes are all late. Returns what the unsent
    /// ones need that found no sector.
    pub(super) fn resend(&mut self, cx: &mut Context) -> Vec<Pads> {
        let mut unmet = Vec::new();
        for id in Vec::from_iter(self.batches.keys().copied()) {
            let is_late = |it: &Attempt| matches!(it.phase, Phase::Masking { is_late: true, .. });
            if !self.attempts_at(id).all(is_late) {
                continue;
            }
            let need = self.batches[&id].need;
            let under_way = self.attempts.iter().filter(|(_, attempt)| attempt.batch == id);
            let under_way = Vec::from_iter(under_way.map(|(attempt, _)| *attempt));
            // A second copy for a node that is still taking the first would only halve its speed.
            let barred = Vec::from_iter(self.attempts_at(id).flat_map(|it| it.receivers(cx.now)));
            match cx.sectors.pick(need, &barred, cx.now) {
                Some(to) => {
                    if under_way.len() >= MAX_HEDGES {
                        self.abandon(under_way[0], cx);
                    }
                    self.mask(id, to, cx);
                }
                None if under_way.is_empty() => unmet.push(need.pads),
                None => {}
            }
        }
        unmet
    }

    /// Notes which nodes are late to mask, leaves the sectors that have a node down, and forces a
    /// verdict on appends that are stuck.
    pub(super) fn watch(&mut self, cx: &mut Context) {
        let trusts_probes = cx.sectors.nodes.most_are_up(cx.now);
        let delays = self.probe_delays();
        let passed = cx.now - std::mem::replace(&mut self.watched_at, cx.now);
        let streams = self.streams();
        let drain_time = self.delivery.drain_time(self.unsigned_sizes(), cx.now);
        for transfer in self.transfers() {
            transfer.share_time(passed, streams);
            transfer.drain_time = transfer.drain_time.max(drain_time);
        }
        let receivers =
            BTreeSet::from_iter(self.attempts.values().flat_map(|it| it.receivers(cx.now)));
        for id in Vec::from_iter(self.attempts.keys().copied()) {
            let Some(Attempt { batch, to, began, is_congested, phase }) =
                self.attempts.get_mut(&id)
            else {
                continue;
            };
            let Some(batch) = self.batches.get_mut(batch) else { continue };
            let timing = self.timings[batch.timing_index()];
            let is_down = |node: &Peer| {
                cx.sectors.nodes.is_down_despite(&node.key, delays[&node.key], cx.now)
                    && !receivers.contains(&node.key)
            };
            let is_down = trusts_probes && to.nodes.iter().any(is_down);
            let waits_for_link = match phase {
                Phase::Masking { .. } if is_down => {
                    self.abandon(id, cx);
                    continue;
                }
                Phase::Masking { signatures, transfer, is_late: is_late @ false } => {
                    let allowed =
                        batch.allowance(timing.mask, MASK_SLACK) + transfer.time_in_buffers();
                    let since = cx.now.checked_sub(allowed).filter(|since| *since >= *began);
                    let is_behind = |seat: &usize| {
                        signatures[*seat].is_none()
                            && since.is_some_and(|since| transfer.is_behind(*seat, since))
                    };
                    let seats = Vec::from_iter((0..REPLICAS).filter(is_behind));
                    *is_late = !seats.is_empty();
                    if *is_late {
                        let trouble = match signatures.iter().any(Option::is_some) {
                            true => "a node lags far behind another",
                            false => "masking has taken several times as long as usual",
                        };
                        cx.blame(to, seats, Offence::Delay, trouble);
                    }
                    !*is_late
                        && transfer.streams() > 0
                        && self.depth.is_exceeded_by(cx.now - *began)
                }
                Phase::Appending { ordered, check, is_closing: is_closing @ false, .. } => {
                    let usual = batch.allowance(timing.whole, APPEND_SLACK);
                    let allowed = check.allowance(usual, batch.history.has_stalled);
                    *is_closing = is_down || ordered.is_some_and(|at| at + allowed <= cx.now);
                    if *is_closing {
                        cx.sectors.remove(to.sector);
                        cx.commands.push(Command::CloseSector(to.sector));
                    }
                    if *is_closing && !is_down {
                        cx.blame(to, 0..REPLICAS, Offence::Stall, "the check has stalled");
                        batch.history.has_stalled = true;
                    }
                    !*is_closing && ordered.is_some_and(|at| at + usual <= cx.now)
                }
                Phase::Masking { .. } | Phase::Appending { .. } => false,
            };
            if waits_for_link && !std::mem::replace(is_congested, true) && batch.is_backlog {
                self.depth.congested();
            }
        }
    }

    /// Notes how much of a batch has left for one node.
    pub(super) fn sent(&mut self, id: AttemptId, seat: usize, sent_bytes: usize, now: Duration) {
        let streams = self.streams();
        if let Some(Attempt { phase: Phase::Masking { transfer, .. }, .. }) =
            self.attempts.get_mut(&id)
        {
            let new_bytes = transfer.advance(seat, sent_bytes, now);
            self.transfers().for_each(|transfer| transfer.share_bytes(new_bytes, streams));
        }
    }

    /// How many copies of batches are leaving the gateway.
    fn streams(&mut self) -> usize {
        self.transfers().map(|transfer| transfer.streams()).sum()
    }

    /// The size of each copy of a batch that its node has not signed for.
    fn unsigned_sizes(&self) -> impl Iterator<Item = usize> {
        self.attempts.values().flat_map(|attempt| {
            let unsigned = match &attempt.phase {
                Phase::Masking { signatures, .. } => {
                    signatures.iter().filter(|it| it.is_none()).count()
                }
                Phase::Appending { .. } => 0,
            };
            std::iter::repeat_n(self.batches[&attempt.batch].size_bytes(), unsigned)
        })
    }

    fn transfers(&mut self) -> impl Iterator<Item = &mut Transfer> {
        self.attempts.values_mut().filter_map(|attempt| match &mut attempt.phase {
            Phase::Masking { transfer, .. } => Some(transfer),
            Phase::Appending { .. } => None,
        })
    }

    /// The checks under way, with when each was ordered and the size of its batch.
    fn checks(&mut self) -> impl Iterator<Item = (&mut Check, Duration, usize)> {
        self.attempts.values_mut().filter_map(|attempt| match &mut attempt.phase {
            Phase::Appending { ordered, check, .. } => {
                Some((check, (*ordered)?, self.batches[&attempt.batch].size_bytes()))
            }
            Phase::Masking { .. } => None,
        })
    }

    /// How late each busy node's probe may be, since its link carries long batches and their checks.
    fn probe_delays(&self) -> BTreeMap<PublicKey, Duration> {
        let mut delays = BTreeMap::<_, Duration>::new();
        for attempt in self.attempts.values() {
            let batch = &self.batches[&attempt.batch];
            let is_short = batch.need.class == Class::Small && !batch.is_backlog;
            let transfer = if is_short { Duration::ZERO } else { batch.slow_transfer() };
            for node in &attempt.to.nodes {
                let delay = delays.entry(node.key).or_default();
                *delay = transfer.max(*delay);
            }
        }
        delays
    }

    /// Refuses the unsent batches that `chosen` picks, unless they may be saved already.
    pub(super) fn refuse(
        &mut self,
        error: SaveError,
        chosen: impl Fn(&Batch) -> bool,
        commands: &mut Vec<Command>,
    ) {
        let is_refused = |id: &BatchId, batch: &mut Batch| {
            let is_unsent = self.attempts.values().all(|attempt| attempt.batch != *id);
            is_unsent && !batch.history.may_be_saved && chosen(batch)
        };
        let refused = self.batches.extract_if(.., is_refused);
        commands.extend(refused.map(|(id, _)| Command::RefuseBatch(id, error)));
    }

    pub(super) fn refuse_hopeless(&mut self, commands: &mut Vec<Command>) {
        self.refuse(SaveError::Refused, |it| it.history.failures >= MAX_FAILURES, commands);
    }

    pub(super) fn masked(
        &mut self,
        id: AttemptId,
        seat: usize,
        answer: Result<Signed<Masked>, MaskFailure>,
        cx: &mut Context,
    ) {
        if let Ok(signed) = &answer {
            self.delivery.signed(signed.statement.placed.batch.size_bytes(), cx.now);
            self.sent(id, seat, usize::MAX, cx.now);
        }
        let Some(Attempt { to, began, phase: Phase::Masking { signatures, transfer, .. }, .. }) =
            self.attempts.get_mut(&id)
        else {
            return;
        };
        let node = to.nodes[seat].key;
        match answer {
            Ok(signed) => {
                signatures[seat] = Some(signed);
                transfer.first_signed_in.get_or_insert(cx.now - *began);
                let all: Vec<_> = signatures.iter().flatten().cloned().collect();
                if let Ok(masked) = all.try_into() {
                    self.append(id, masked, cx);
                }
                return;
            }
            Err(MaskFailure::Declined(NodeError::NoPad)) if to.pads.is_none() => {
                cx.sectors.found_no_pad(to.sector, node);
            }
            // The node has lost the segment's pad, or has heard that the segment is complete.
            Err(MaskFailure::Declined(NodeError::NoPad | NodeError::Invalid))
                if to.pads.is_some() =>
            {
                cx.sectors.stop_filling(to.sector, to.segment);
            }
            Err(failure) => {
                if matches!(failure, MaskFailure::NoAnswer) {
                    cx.sectors.nodes.doubt(node);
                }
                cx.blame(to, [seat], Offence::Delay, "a node did not mask a batch");
            }
        }
        self.abandon(id, cx);
    }

    pub(super) fn ordered(&mut self, id: AttemptId, now: Duration) {
        if let Some(Attempt { phase: Phase::Appending { ordered, .. }, .. }) =
            self.attempts.get_mut(&id)
        {
            ordered.get_or_insert(now);
        }
        // Fetches share a link equally, so a long batch delays a short one by no more than the short one's length.
        let sizes = Vec::from_iter(self.checks().map(|(_, _, size_bytes)| size_bytes));
        for (check, _, size_bytes) in self.checks() {
            let rival_bytes = sizes.iter().map(|other| size_bytes.min(*other)).sum();
            check.rival_bytes = check.rival_bytes.max(rival_bytes);
        }
    }

    pub(super) fn decided(&mut self, id: AttemptId, verdict: Verdict, cx: &mut Context) {
        let Some(&Attempt { phase: Phase::Appending { pads, ordered, is_closing, .. }, .. }) =
            self.attempts.get(&id)
        else {
            return;
        };
        let Some(Attempt { batch: batch_id, to, began, is_congested, .. }) =
            self.attempts.remove(&id)
        else {
            return;
        };
        let Some(mut batch) = self.batches.remove(&batch_id) else { return };
        match verdict {
            Verdict::Saved => {
                self.timings[batch.timing_index()].whole.observe(cx.now - began);
                if batch.is_backlog && !is_congested {
                    self.depth.saved(cx.now - began, self.backlogs() + 1);
                }
                let ordered = ordered.unwrap_or(cx.now);
                for (check, at, size_bytes) in self.checks() {
                    if at <= ordered && size_bytes <= 2 * batch.size_bytes() {
                        check.overtaken_in = check.overtaken_in.max(Some(cx.now - ordered));
                    }
                }
                return cx.sectors.saved(&to, batch.need, pads, began);
            }
            Verdict::Rejected(Rejection::Unaffordable { .. }) if !batch.history.may_be_saved => {
                cx.sectors.release(to.sector);
                return cx
                    .commands
                    .push(Command::RefuseBatch(batch_id, SaveError::TooLittleCredit));
            }
            Verdict::Rejected(Rejection::Misplaced | Rejection::PadUnavailable)
                if to.pads.is_some() =>
            {
                cx.sectors.stop_filling(to.sector, to.segment);
                cx.sectors.release(to.sector);
            }
            Verdict::Rejected(
                Rejection::PadUnavailable | Rejection::Busy | Rejection::Unaffordable { .. },
            ) => cx.sectors.failed(to.sector, cx.now),
            Verdict::Rejected(_) | Verdict::Refused | Verdict::Forgotten => {
                batch.history.may_be_saved |= verdict == Verdict::Forgotten;
                if !is_closing && verdict != Verdict::Rejected(Rejection::Closed) {
                    cx.blame(&to, 0..REPLICAS, Offence::Delay, "the ledger did not save a batch");
                }
                if cx.sectors.remove(to.sector) {
                    cx.commands.push(Command::CloseSector(to.sector));
                }
            }
        }
        batch.history.failures += 1;
        self.batches.insert(batch_id, batch);
    }

    fn mask(&mut self, batch: BatchId, to: Destination, cx: &mut Context) {
        let attempt = AttemptId(self.next_attempt);
        self.next_attempt += 1;
        cx.commands.push(Command::Mask { attempt, batch, to: Box::new(to.clone()) });
        let transfer = Transfer::new(self.batches[&batch].size_bytes(), cx.now);
        let phase = Phase::Masking { signatures: Box::default(), transfer, is_late: false };
        self.attempts
            .insert(attempt, Attempt { batch, to, began: cx.now, is_congested: false, phase });
    }

    /// Goes on with the first attempt to have all its signatures, and drops the batch's others.
    fn append(&mut self, id: AttemptId, masked: [Signed<Masked>; REPLICAS], cx: &mut Context) {
        let Some(attempt) = self.attempts.get_mut(&id) else { return };
        let pads = masked.each_ref().map(|signed| signed.statement.pad);
        attempt.phase =
            Phase::Appending { pads, ordered: None, check: Check::default(), is_closing: false };
        let batch = attempt.batch;
        self.timings[self.batches[&batch].timing_index()].mask.observe(cx.now - attempt.began);
        cx.commands.push(Command::Append { attempt: id, batch, masked: Box::new(masked) });

        let is_rival = |other: &AttemptId, it: &mut Attempt| it.batch == batch && *other != id;
        for (other, Attempt { to, phase, .. }) in self.attempts.extract_if(.., is_rival) {
            cx.commands.push(Command::Cancel(other));
            match phase {
                Phase::Masking { is_late: true, .. } => cx.sectors.failed(to.sector, cx.now),
                _ => cx.sectors.release(to.sector),
            }
        }
    }

    /// Gives up an attempt that has not been appended.
    fn abandon(&mut self, id: AttemptId, cx: &mut Context) {
        let Some(attempt) = self.attempts.remove(&id) else { return };
        cx.commands.push(Command::Cancel(id));
        cx.sectors.failed(attempt.to.sector, cx.now);
        self.batches.entry(attempt.batch).and_modify(|batch| batch.history.failures += 1);
    }

    fn attempts_at(&self, batch: BatchId) -> impl Iterator<Item = &Attempt> {
        self.attempts.values().filter(move |attempt| attempt.batch == batch)
    }
}

impl Attempt {
    /// The nodes that are in the middle of taking the batch.
    fn receivers(&self, now: Duration) -> impl Iterator<Item = PublicKey> {
        let is_moving = move |seat: &usize| match &self.phase {
            Phase::Masking { transfer, .. } => {
                transfer.is_moving(*seat, now.saturating_sub(MOVING))
            }
            Phase::Appending { .. } => false,
        };
        (0..REPLICAS).filter(is_moving).map(|seat| self.to.nodes[seat].key)
    }

    /// Whether it is slow only because a link is, which no other batch could avoid.
    fn waits_for_link(&self) -> bool {
        match self.phase {
            Phase::Masking { is_late, .. } => !is_late,
            Phase::Appending { is_closing, .. } => !is_closing && self.is_congested,
        }
    }
}

impl Batch {
    fn size_bytes(&self) -> usize {
        self.need.pages as usize * PAGE_BYTES
    }

    fn timing_index(&self) -> usize {
        timing_index(self.need.class, self.is_backlog)
    }

    /// How long a step may take. It grows with each failure, so that a network that is only slow
    /// gets there in the end.
    fn allowance(&self, typical: Typical, slack: Duration) -> Duration {
        typical.get() * LATE_FACTOR + (slack + self.slow_transfer()) * (1 + self.history.failures)
    }

    fn slow_transfer(&self) -> Duration {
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
        tracing::info!(sector = %to.sector, suspects, trouble, "a sector has held up a batch");
    }
}
