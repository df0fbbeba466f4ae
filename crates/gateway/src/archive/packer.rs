//! Filling segments, and deciding when they leave.
//!
//! A segment that is not full closes only when a sector is there to take it, so a slow or halted
//! network makes fuller segments and not more padding.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::budget::Reservation;
use super::segment::{Contents, Cut, Fate, Keys, Laid, Segment};
use super::tuning::Tuning;

/// How many appends their usual time is smoothed over.
const SMOOTHING_APPENDS: u32 = 4;
/// When appends are slow, a segment may linger for one part in this many of their time.
const LINGERS_PER_APPEND: u32 = 5;
const MAX_LINGER_STRETCH: u32 = 4;
/// Long enough at the slowest rate at which segments leave full.
const LINGERS_TO_FILL_A_VECTOR: u32 = 7;

/// The two queues. They share no segment and no append, so bulk never holds up a prompt file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Pace {
    /// Sent at once, to be sealed as quickly as can be.
    Prompt,
    /// Gathered into long appends, to be sealed as cheaply as can be.
    Bulk,
}

pub(super) struct Packer {
    tuning: Tuning,
    keys: Arc<Keys>,
    queues: [Queue; 2],
    /// How long a prompt append has lately taken.
    usual_append: Duration,
    pub(super) padding_bytes: u64,
}

#[derive(Default)]
struct Queue {
    open: Option<Open>,
    closed: VecDeque<Segment>,
    /// Segments that were taken, and have been neither settled nor put back.
    in_flight: usize,
}

struct Open {
    contents: Contents,
    opened: Instant,
    touched: Instant,
}

impl Packer {
    pub(super) fn new(tuning: Tuning, keys: Arc<Keys>) -> Self {
        let (queues, usual_append) = Default::default();
        Self { tuning, keys, queues, usual_append, padding_bytes: 0 }
    }

    /// Queues a piece that is a whole segment.
    pub(super) fn add_whole(&mut self, cut: Cut, memory: Reservation, now: Instant) -> Laid {
        let mut contents = Contents::new(self.tuning.segment_bytes);
        let laid = contents.lay(cut);
        contents.hold(memory);
        self.enqueue(Pace::Bulk, contents, now);
        laid
    }

    /// Lays the end of a file in the open segment, and what does not fit there in the next.
    pub(super) fn add_end(
        &mut self,
        pace: Pace,
        mut rest: Cut,
        memory: Reservation,
        now: Instant,
    ) -> Vec<Laid> {
        let mut laid = Vec::new();
        loop {
            let contents = self.open(pace, now);
            let bytes = rest.bytes.split_to(contents.room_for_piece().min(rest.bytes.len()));
            if !bytes.is_empty() {
                laid.push(contents.lay(Cut { bytes, number: rest.number + laid.len(), ..rest }));
            }
            if rest.bytes.is_empty() {
                contents.hold(memory);
                return laid;
            }
            self.close(pace, now);
        }
    }

    /// Files a record that fits an empty segment, and returns where.
    pub(super) fn add_record(
        &mut self,
        pace: Pace,
        record: Vec<u8>,
        memory: Reservation,
        now: Instant,
    ) -> (Arc<Fate>, usize) {
        if self.open(pace, now).room_for_record() < record.len() {
            self.close(pace, now);
        }
        let contents = self.open(pace, now);
        contents.hold(memory);
        (contents.fate.clone(), contents.file(record))
    }

    /// The queue in which this segment is still open with room for a record of this size.
    pub(super) fn still_takes(&self, fate: &Arc<Fate>, record_bytes: usize) -> Option<Pace> {
        let (pace, open) = self.find_open(fate)?;
        (open.contents.room_for_record() >= record_bytes).then_some(pace)
    }

    /// Closes this segment if it is open, because an entry elsewhere needs its root.
    pub(super) fn hurry(&mut self, fate: &Arc<Fate>, now: Instant) {
        if let Some((pace, _)) = self.find_open(fate) {
            self.close(pace, now);
        }
    }

    /// When a queue has something to send, as things stand.
    pub(super) fn due(&self, pace: Pace) -> Option<Instant> {
        let closed = &self.queues[pace as usize].closed;
        let (Some(first), Some(last)) = (closed.front(), closed.back()) else {
            return self.open_due(pace);
        };
        if pace == Pace::Prompt || closed.len() >= self.tuning.append_segments {
            return Some(first.closed);
        }
        let Tuning { lull, linger, vector_segments, .. } = self.tuning;
        let (gap, most) = match (self.is_flowing(), closed.len() >= vector_segments) {
            (false, _) => (lull, linger),
            (true, true) => (linger, linger),
            (true, false) => (linger + linger / 2, linger * LINGERS_TO_FILL_A_VECTOR),
        };
        Some((last.closed + gap).min(first.closed + most))
    }

    /// How many segments a queue would like to send together.
    pub(super) fn wanted(&self, pace: Pace) -> usize {
        let Tuning { append_segments, vector_segments, .. } = self.tuning;
        let waiting = self.queues[pace as usize].closed.len().clamp(1, append_segments);
        let in_vectors = pace == Pace::Bulk && self.is_flowing() && waiting > vector_segments;
        if in_vectors { waiting - waiting % vector_segments } else { waiting }
    }

    /// While bulk is flowing, cores are what is short, so it waits to fill their lanes.
    pub(super) fn is_flowing(&self) -> bool {
        self.queues[Pace::Bulk as usize].in_flight >= self.tuning.flowing_segments
    }

    /// Up to `most` segments, oldest first. Each must come back to [`Packer::landed`].
    pub(super) fn take(&mut self, pace: Pace, most: usize, now: Instant) -> Vec<Segment> {
        let has_room = self.queues[pace as usize].closed.len() < most;
        // Whole segments may keep the queue full for hours, and the open one must not wait for that.
        let grace = if has_room { Duration::ZERO } else { self.tuning.linger * MAX_LINGER_STRETCH };
        if self.open_due(pace).is_some_and(|due| due + grace <= now) {
            self.close(pace, now);
        }
        let Queue { closed, in_flight, .. } = &mut self.queues[pace as usize];
        let taken: Vec<_> = closed.drain(..most.min(closed.len())).collect();
        *in_flight += taken.len();
        taken
    }

    /// Notes that `count` segments are no longer in flight. Those in `again` go to the front.
    pub(super) fn landed(&mut self, pace: Pace, count: usize, again: Vec<Segment>) {
        self.queues[pace as usize].in_flight -= count;
        again.into_iter().rev().for_each(|one| self.queues[pace as usize].closed.push_front(one));
    }

    /// Like [`Packer::landed`], for an append that was saved in this time.
    pub(super) fn saved(&mut self, pace: Pace, count: usize, took: Duration) {
        self.landed(pace, count, Vec::new());
        if pace == Pace::Prompt {
            let earlier = self.usual_append * (SMOOTHING_APPENDS - 1);
            self.usual_append = (earlier + took) / SMOOTHING_APPENDS;
        }
    }

    /// Appends are slow when cores are short, and sealing padding would make them shorter.
    fn linger(&self) -> Duration {
        let least = self.tuning.linger;
        (self.usual_append / LINGERS_PER_APPEND).clamp(least, least * MAX_LINGER_STRETCH)
    }

    /// On an idle gateway there is nobody to wait for, and padding takes cores from nobody.
    fn open_due(&self, pace: Pace) -> Option<Instant> {
        let open = self.queues[pace as usize].open.as_ref()?;
        let lingered = open.opened + self.linger();
        let idle = self.queues.iter().all(|queue| queue.in_flight == 0);
        Some(if idle { lingered.min(open.touched + self.tuning.lull) } else { lingered })
    }

    fn find_open(&self, fate: &Arc<Fate>) -> Option<(Pace, &Open)> {
        [Pace::Prompt, Pace::Bulk].into_iter().find_map(|pace| {
            let open = self.queues[pace as usize].open.as_ref()?;
            Arc::ptr_eq(&open.contents.fate, fate).then_some((pace, open))
        })
    }

    fn open(&mut self, pace: Pace, now: Instant) -> &mut Contents {
        let open = self.queues[pace as usize].open.get_or_insert_with(|| Open {
            contents: Contents::new(self.tuning.segment_bytes),
            opened: now,
            touched: now,
        });
        open.touched = now;
        &mut open.contents
    }

    fn close(&mut self, pace: Pace, now: Instant) {
        if let Some(open) = self.queues[pace as usize].open.take() {
            self.enqueue(pace, open.contents, now);
        }
    }

    fn enqueue(&mut self, pace: Pace, contents: Contents, now: Instant) {
        self.padding_bytes += (self.tuning.segment_bytes - contents.used_bytes()) as u64;
        self.queues[pace as usize].closed.push_back(contents.close(self.keys.clone(), now));
    }
}
