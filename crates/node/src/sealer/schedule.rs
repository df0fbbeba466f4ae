//! What to seal next, and whether alone or in lanes. There are no threads or clocks here.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use protocol::PublicKey;
use protocol::calls::node::{MAX_PROMPT_SEGMENTS, Room};

use crate::fair::FairQueue;

/// A batch in lanes takes at least about as long as this many lone seals, one after another.
const LONE_SEALS_PER_BATCH: usize = 2;

/// An offer of room goes stale while bulk is on its way, so this many appends are taken beyond it.
const SURPLUS_APPENDS: usize = 2;

/// Whom a seal is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Class {
    /// A short append, whose receipt should take one seal.
    Prompt,
    /// Any other, which should cost little and hold up no prompt one.
    Bulk,
    /// Repair and healing, where only throughput counts.
    Restore,
}

impl Class {
    /// The most urgent first.
    pub const ALL: [Self; 3] = [Self::Prompt, Self::Bulk, Self::Restore];

    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Prompt => "prompt",
            Self::Bulk => "bulk",
            Self::Restore => "restore",
        }
    }
}

/// What an append's owner wants of its seals.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Aim {
    /// Whatever ends them first, as far as the append's length allows.
    Soonest,
    /// Lanes, even if there is a thread for each segment.
    Cheapest,
}

impl Aim {
    fn is_prompt(self, segments: usize) -> bool {
        self == Self::Soonest && segments <= MAX_PROMPT_SEGMENTS
    }
}

/// What there is to seal with.
#[derive(Debug, Clone, Copy)]
pub struct Means {
    /// Cores.
    pub threads: usize,
    /// How many segments one core seals at once, at its most efficient.
    pub lanes: usize,
    /// The most segments in one append, which must always fit in an empty queue.
    pub append_segments: usize,
    /// How long a segment to restore may wait for others to fill the lanes.
    pub linger: Duration,
}

impl Means {
    /// How many segments one owner may queue: a full batch for every thread.
    pub fn queue_segments(&self) -> usize {
        (self.threads * self.lanes.max(LONE_SEALS_PER_BATCH)).max(self.append_segments)
    }

    /// How many more it may queue than it is offered.
    pub fn surplus_segments(&self) -> usize {
        SURPLUS_APPENDS * self.append_segments
    }
}

/// The segments that wait, and the batches that run.
#[derive(Debug)]
pub struct Schedule<T> {
    means: Means,
    prompt: FairQueue<PublicKey, T>,
    bulk: FairQueue<PublicKey, (Aim, T)>,
    restores: VecDeque<(Instant, T)>,
    running: [usize; Class::ALL.len()],
}

impl<T> Schedule<T> {
    /// An idle schedule.
    pub fn new(means: Means) -> Self {
        Self {
            means,
            prompt: FairQueue::new(2 * means.threads * MAX_PROMPT_SEGMENTS),
            bulk: FairQueue::new(2 * (means.queue_segments() + means.surplus_segments())),
            restores: VecDeque::new(),
            running: Default::default(),
        }
    }

    /// What this owner could add now. Bulk and restores give up their cores, so they delay nothing.
    pub fn room(&self, owner: &PublicKey) -> Room {
        let ahead = self.running(Class::Prompt) + self.prompt.waiting();
        let short = self.prompt.room(owner).min(MAX_PROMPT_SEGMENTS);
        let long = self.bulk.room(owner).saturating_sub(self.means.surplus_segments());
        let segments = if short == MAX_PROMPT_SEGMENTS { long.max(short) } else { short };
        let prompt = self.means.threads.saturating_sub(ahead).min(segments);
        Room { prompt_segments: prompt as u32, segments: segments as u32 }
    }

    /// Whether [`Self::add_upload`] would queue an append of this length.
    pub fn takes(&self, owner: &PublicKey, segments: usize, aim: Aim) -> bool {
        segments
            <= if aim.is_prompt(segments) { self.prompt.room(owner) } else { self.bulk.room(owner) }
    }

    /// How many segments of a class wait.
    pub fn waiting(&self, class: Class) -> usize {
        match class {
            Class::Prompt => self.prompt.waiting(),
            Class::Bulk => self.bulk.waiting(),
            Class::Restore => self.restores.len(),
        }
    }

    /// Queues all of an append or none of it, and says which.
    #[must_use]
    pub fn add_upload(&mut self, owner: PublicKey, segments: Vec<T>, aim: Aim) -> bool {
        if aim.is_prompt(segments.len()) {
            return self.prompt.push(owner, segments);
        }
        self.bulk.push(owner, segments.into_iter().map(|segment| (aim, segment)).collect())
    }

    /// Queues segments to restore. Whoever fetched them has bounded how many there are.
    pub fn add_restore(&mut self, segments: Vec<T>, now: Instant) {
        self.restores.extend(segments.into_iter().map(|segment| (now, segment)));
    }

    /// Drops the segments that nobody waits for any more.
    pub fn retain(&mut self, wanted: impl Fn(&T) -> bool) {
        self.prompt.retain(&wanted);
        self.bulk.retain(|(_, segment)| wanted(segment));
        self.restores.retain(|(_, segment)| wanted(segment));
    }

    /// A batch to start now on a thread of its own. Call [`Self::finish`] when it ends.
    pub fn start(&mut self, now: Instant) -> Option<(Class, Vec<T>)> {
        let (class, batch) = Class::ALL.into_iter().find_map(|class| {
            let has_thread = self.running(class) < self.means.threads;
            let batch = match class {
                Class::Prompt if has_thread => vec![self.prompt.pop()?],
                Class::Bulk if has_thread => self.next_bulk()?,
                Class::Restore => self.next_restore(now)?,
                _ => return None,
            };
            Some((class, batch))
        })?;
        self.running[class as usize] += 1;
        Some((class, batch))
    }

    /// Lone seals, unless lanes were asked for or the backlog would keep every thread for as long as a batch.
    fn next_bulk(&mut self) -> Option<Vec<T>> {
        let backlog = self.bulk.waiting().div_ceil(self.means.threads) >= LONE_SEALS_PER_BATCH;
        let (aim, first) = self.bulk.pop()?;
        let count = if backlog || aim == Aim::Cheapest { self.means.lanes } else { 1 };
        let others = std::iter::from_fn(|| self.bulk.pop()).map(|(_, segment)| segment);
        Some(std::iter::once(first).chain(others).take(count).collect())
    }

    /// Restores take the cores that uploads leave, and always at least one thread.
    fn next_restore(&mut self, now: Instant) -> Option<Vec<T>> {
        let spare = self.running.iter().sum::<usize>() < self.means.threads;
        let waiting = self.restores.len();
        let ripe = waiting >= self.means.lanes || self.ripe_at()? <= now;
        if !ripe || (!spare && self.running(Class::Restore) > 0) {
            return None;
        }
        let count = if waiting >= LONE_SEALS_PER_BATCH { self.means.lanes.min(waiting) } else { 1 };
        Some(self.restores.drain(..count).map(|(_, segment)| segment).collect())
    }

    /// When the oldest segment to restore will have lingered long enough.
    pub fn ripe_at(&self) -> Option<Instant> {
        self.restores.front().map(|(since, _)| *since + self.means.linger)
    }

    /// A batch has ended, sealed or not.
    pub fn finish(&mut self, class: Class) {
        self.running[class as usize] -= 1;
    }

    fn running(&self, class: Class) -> usize {
        self.running[class as usize]
    }
}
