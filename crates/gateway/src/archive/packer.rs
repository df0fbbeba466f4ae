//! Filling segments, and deciding when they leave.
//!
//! A segment that is not full closes only when a sector is there to take it, so a slow or halted
//! network makes fuller segments and not more padding.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::budget::Reservation;
use super::linger::Linger;
use super::pace::Pace;
use super::segment::{Contents, Cut, Fate, Keys, Laid, Segment};
use super::tuning::Tuning;

/// A little over one seal. Lanes that are then half empty still cost far less than lone seals.
const LINGERS_TO_FILL_A_VECTOR: u32 = 5;

pub(super) struct Packer {
    tuning: Tuning,
    keys: Arc<Keys>,
    queues: [Queue; 2],
    pub(super) linger: Linger,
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
        let (queues, linger) = (Default::default(), Linger::new(tuning.linger));
        Self { tuning, keys, queues, linger, padding_bytes: 0 }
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
        let Queue { open, closed, .. } = &self.queues[pace as usize];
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
        // Small files may take longer than the gap to fill a segment, and yet be coming steadily.
        let touched = open.as_ref().filter(|_| self.is_flowing()).map(|open| open.touched);
        let latest = touched.map_or(last.closed, |touched| touched.max(last.closed));
        Some((latest + gap).min(first.closed + most))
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
        let grace = if has_room { Duration::ZERO } else { self.linger.longest() };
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
            self.linger.saved(took);
        }
    }

    /// On an idle gateway there is nobody to wait for, and padding takes cores from nobody.
    /// Nor should the end of a lone file wait long because its own whole segments are in flight.
    fn open_due(&self, pace: Pace) -> Option<Instant> {
        let open = self.queues[pace as usize].open.as_ref()?;
        let lingered = open.opened + self.linger.now();
        let gap = match self.queues.each_ref().map(|queue| queue.in_flight) {
            [0, 0] => self.tuning.lull,
            [0, _bulk] => self.tuning.linger,
            _ => return Some(lingered),
        };
        Some(lingered.min(open.touched + gap))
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

#[cfg(test)]
mod tests {
    use protocol::{NetworkKey, Profile, SecretKey};

    use super::super::budget::Budget;
    use super::*;

    /// With so many segments in flight in each queue, and too few cores for the usual linger.
    fn on_few_cores(in_flight: [usize; 2]) -> (Packer, Tuning) {
        let tuning = Tuning::new(&Profile::rig(), Default::default());
        let keys = Keys::new(&SecretKey::generate(), NetworkKey([0; 96]));
        let mut packer = Packer::new(tuning, Arc::new(keys));
        packer.linger.set_cores(8);
        packer.queues = in_flight.map(|in_flight| Queue { in_flight, ..Queue::default() });
        (packer, tuning)
    }

    fn add(packer: &mut Packer, pace: Pace, now: Instant) {
        packer.add_record(pace, vec![0], Budget::new(1 << 20).take("lab", 1).unwrap(), now);
    }

    #[tokio::test]
    async fn few_cores_hold_a_segment_back_only_while_a_prompt_append_has_them() {
        let wait = |in_flight| {
            let ((mut packer, _), now) = (on_few_cores(in_flight), Instant::now());
            add(&mut packer, Pace::Prompt, now);
            packer.due(Pace::Prompt).unwrap() - now
        };
        let (_, Tuning { lull, linger, .. }) = on_few_cores([0, 0]);
        assert_eq!([[0, 0], [0, 9], [1, 0]].map(wait), [lull, linger, 3 * linger]);
    }

    #[tokio::test]
    async fn bulk_waits_for_its_lanes_as_long_as_small_files_keep_coming() {
        let ((mut packer, tuning), now) = (on_few_cores([0, 9]), Instant::now());
        add(&mut packer, Pace::Bulk, now);
        packer.close(Pace::Bulk, now);
        let undisturbed = packer.due(Pace::Bulk).unwrap();
        add(&mut packer, Pace::Bulk, now + tuning.linger);
        assert_eq!(packer.due(Pace::Bulk), Some(undisturbed + tuning.linger));
    }
}
