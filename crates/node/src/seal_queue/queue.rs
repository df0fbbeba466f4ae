//! What to seal next, and when. There are no threads or clocks here.
//!
//! A segment costs up to seven times less in a full batch than alone. So segments wait for each
//! other, earliest deadline first, until the lanes are full or the slack is no longer ample.
//! Those with no deadline fill the lanes that are left, and get a share of the batches if none are.
//! Their batches hold up a ripe segment for at most a quarter of the time that it has left.

use std::time::{Duration, Instant};

use super::pace::{Pace, REPAIR_PARTS};

/// A batch starts while it could still take this many times longer than it lately has.
pub(super) const AMPLE_SLACK: u32 = 3;
/// With less than this, a batch is late: it gives way to nothing, and may take an extra thread.
pub(super) const LEAST_SLACK: u32 = 2;
/// How many batches of tails earn the segments that have no deadline one turn to go first.
const BATCHES_PER_TURN: usize = REPAIR_PARTS - 1;
/// How many such turns can be saved up. That is enough for one whole replica, which on a busy node
/// would otherwise take four times as long, and so decide how long a small flood lasts.
const MOST_SAVED_TURNS: usize = 2;

/// A segment that waits to be sealed.
#[derive(Debug)]
pub struct Entry<T> {
    /// What it is sealed with.
    pub seal: seal::Params,
    /// When it must be sealed. Repairs and spare pads have no deadline.
    pub deadline: Option<Instant>,
    /// When it stops waiting for others, however much slack there is.
    pub ripe: Instant,
    /// The caller's own record of it.
    pub work: T,
}

impl<T> Entry<T> {
    /// Whether it has used up the part of its time for which repairs may keep it waiting.
    fn has_waited_for_a_thread(&self, now: Instant) -> bool {
        let until =
            |it: Instant| self.ripe + it.saturating_duration_since(self.ripe) / REPAIR_PARTS as u32;
        self.deadline.is_some_and(|deadline| until(deadline) <= now)
    }
}

/// The segments that wait, and the number of batches that run.
#[derive(Debug)]
pub struct Queue<T> {
    threads: usize,
    lanes: usize,
    running: usize,
    /// The running batches in which some segment has a deadline.
    running_dated: usize,
    /// The batches of tails whose turns have not been spent.
    credit: usize,
    /// By deadline.
    waiting: Vec<Entry<T>>,
}

impl<T> Queue<T> {
    /// An empty queue for so many threads, which each seal up to `lanes` segments at once.
    pub fn new(threads: usize, lanes: usize) -> Self {
        Self { threads, lanes, running: 0, running_dated: 0, credit: 0, waiting: Vec::new() }
    }

    pub(super) fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub(super) fn has_dated(&self) -> bool {
        self.waiting.first().is_some_and(|entry| entry.deadline.is_some())
    }

    pub(super) fn has_undated(&self) -> bool {
        self.waiting.last().is_some_and(|entry| entry.deadline.is_none())
    }

    /// How many segments an idle thread lacks for a full batch.
    pub(super) fn spare_lanes(&self) -> usize {
        if self.running < self.threads { self.lanes.saturating_sub(self.waiting.len()) } else { 0 }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.running == 0
    }

    /// Puts a segment in its place, by its deadline.
    pub fn add(&mut self, entry: Entry<T>) {
        let rank = |entry: &Entry<T>| (entry.deadline.is_none(), entry.deadline);
        let position = self.waiting.partition_point(|other| rank(other) <= rank(&entry));
        self.waiting.insert(position, entry);
    }

    /// Drops the segments that nobody waits for any more.
    pub fn retain(&mut self, is_wanted: impl Fn(&T) -> bool) {
        self.waiting.retain(|entry| is_wanted(&entry.work));
    }

    /// Has all that waits now stop waiting for others by this time.
    pub(super) fn ripen(&mut self, by: Instant) {
        self.waiting.iter_mut().for_each(|entry| entry.ripe = entry.ripe.min(by));
    }

    /// Whether each segment that waits would be in time, if it and those before it took
    /// [`AMPLE_SLACK`] times as long as they do with the cores to themselves.
    pub(super) fn has_ample_slack(&self, pace: &Pace, now: Instant) -> bool {
        let width = self.waiting.len().min(self.lanes);
        self.waiting.chunks(self.threads * self.lanes).zip(1..).all(|(round, count)| {
            let needed = pace.on_a_core(&round[0].seal, width) * count;
            round[0].deadline.is_none_or(|deadline| now + needed * AMPLE_SLACK < deadline)
        })
    }

    /// A batch to start now, all with one seal. Call [`Self::finish`] when it ends.
    pub fn start(&mut self, pace: &Pace, now: Instant) -> Option<Vec<Entry<T>>> {
        let Entry { seal, deadline, .. } = *self.waiting.first()?;
        let left = deadline.map_or(Duration::MAX, |it| it.saturating_duration_since(now));
        let dated = self.waiting.partition_point(|entry| entry.deadline.is_some());
        let rounds = dated.div_ceil(self.threads * self.lanes) as u32;
        let needed = pace.at_worst(&seal, self.waiting.len().min(self.lanes)) * rounds;

        let is_ready = self.waiting.len() >= self.lanes
            || left <= needed * AMPLE_SLACK
            || self.waiting.iter().any(|entry| entry.ripe <= now);
        let is_late = left <= needed * LEAST_SLACK;
        let threads = if is_late { 2 * self.threads } else { self.threads };
        // A batch with no deadline runs at low priority, so there is no telling when it will end.
        let is_pressing =
            is_late || self.waiting.iter().any(|entry| entry.has_waited_for_a_thread(now));
        let taken = if is_pressing { self.running_dated } else { self.running };
        if !is_ready || taken >= threads {
            return None;
        }
        let idle_threads = self.threads.saturating_sub(self.running).max(1);

        // A steady stream of uploads must not starve the repairs, for which the ration leaves time.
        if let Some(&Entry { seal, .. }) = self.waiting.get(dated)
            && dated > 0
            && self.running < self.threads
            && self.credit >= BATCHES_PER_TURN
            && left > needed * AMPLE_SLACK
        {
            self.credit -= BATCHES_PER_TURN;
            let mut batch = self.take(dated, seal, self.lanes);
            batch.extend(self.take(0, seal, self.lanes - batch.len()));
            return Some(self.count_as_running(batch));
        }

        // Narrow batches cost more, but end sooner if there is a core for each.
        let in_time = |width: &usize| pace.at_present(&seal, *width) * 3 / 2 <= left;
        let share = dated.div_ceil(idle_threads);
        let width = (1..=self.lanes).take_while(in_time).count().max(share).min(self.lanes);
        let is_harmless = |width: &usize| pace.at_worst(&seal, *width) * LEAST_SLACK < left;
        let with_undated = (1..=width).take_while(is_harmless).count();
        let width = width.min(dated).max(with_undated);
        if dated > 0 {
            self.credit = (self.credit + 1).min(MOST_SAVED_TURNS * BATCHES_PER_TURN);
        }
        let batch = self.take(0, seal, width);
        Some(self.count_as_running(batch))
    }

    fn count_as_running(&mut self, batch: Vec<Entry<T>>) -> Vec<Entry<T>> {
        self.running += 1;
        self.running_dated += usize::from(batch.iter().any(|entry| entry.deadline.is_some()));
        batch
    }

    /// Takes the first segments with this seal, from this position in the queue on.
    fn take(&mut self, from: usize, seal: seal::Params, most: usize) -> Vec<Entry<T>> {
        self.waiting.extract_if(from.., |entry| entry.seal == seal).take(most).collect()
    }

    /// A batch has ended, sealed or not. It `was_dated` if any of its segments had a deadline.
    pub fn finish(&mut self, was_dated: bool) {
        self.running -= 1;
        self.running_dated -= usize::from(was_dated);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Cores;
    use crate::seal_queue::pace::Load;

    const SECOND: Duration = Duration::from_secs(1);
    const SEAL: seal::Params = seal::Params::RIG;

    /// One seal takes 4 s, up to eight take 6 s, and sixteen take 8 s.
    fn pace() -> Pace {
        let mut pace = Pace::new(|segments| match segments {
            0 | 1 => segments as f64,
            2..=8 => 1.5,
            _ => 2.0 * segments.div_ceil(16) as f64,
        });
        pace.record(1, SEAL.steps(), 4 * SECOND, 4 * SECOND);
        pace
    }

    /// A queue of segments that are named by the seconds until they are due.
    fn queue_of(threads: usize, due_s: impl IntoIterator<Item = u32>, now: Instant) -> Queue<u32> {
        let mut queue = Queue::new(threads, 16);
        for work in due_s {
            let deadline = now + work * SECOND;
            queue.add(Entry { seal: SEAL, deadline: Some(deadline), ripe: deadline, work });
        }
        queue
    }

    fn start(queue: &mut Queue<u32>, pace: &Pace, now: Instant) -> Vec<u32> {
        queue.start(pace, now).into_iter().flatten().map(|entry| entry.work).collect()
    }

    #[test]
    fn segments_wait_for_each_other_until_the_slack_is_no_longer_ample() {
        let now = Instant::now();
        let mut queue = queue_of(4, [60, 50, 55], now);
        assert_eq!(start(&mut queue, &pace(), now + 31 * SECOND), [0; 0]);
        assert_eq!(start(&mut queue, &pace(), now + 33 * SECOND), [50, 55, 60]);
    }

    #[test]
    fn slack_is_ample_only_while_every_round_of_batches_could_take_three_times_as_long() {
        let now = Instant::now();
        let is_ample = |due_s: Vec<u32>| queue_of(1, due_s, now).has_ample_slack(&pace(), now);
        assert!(is_ample(vec![]) && is_ample(vec![13]) && !is_ample(vec![12]));
        assert!(is_ample([[25; 16], [49; 16]].concat()));
        assert!(!is_ample([[25; 16], [48; 16]].concat()));
    }

    #[test]
    fn a_machine_that_was_lately_busy_starts_sooner() {
        let now = Instant::now();
        let mut pace = pace();
        pace.record(1, SEAL.steps(), 4 * SECOND, 12 * SECOND);
        assert_eq!(start(&mut queue_of(4, [60, 50], now), &pace, now), [50, 60]);
    }

    #[test]
    fn a_machine_that_has_just_become_busy_ends_the_wait() {
        let now = Instant::now();
        let mut pace = pace();
        let mut queue = queue_of(4, [50], now);
        assert_eq!(start(&mut queue, &pace, now), [0; 0]);
        pace.set_slowdown(5.0);
        assert_eq!(start(&mut queue, &pace, now), [50]);
    }

    #[test]
    fn full_lanes_start_at_once_with_the_earliest_deadlines_and_spare_pads_come_last() {
        let now = Instant::now();
        let mut queue = queue_of(1, [], now);
        queue.add(Entry { seal: SEAL, deadline: None, ripe: now, work: 0 });
        queue_of(1, (100..117).rev(), now).waiting.into_iter().for_each(|it| queue.add(it));
        assert_eq!(start(&mut queue, &pace(), now), Vec::from_iter(100..116));
        assert_eq!(start(&mut queue, &pace(), now), [0; 0], "the only thread is taken");
        queue.finish(true);
        assert_eq!(start(&mut queue, &pace(), now), [116, 0]);
    }

    /// Adds so many segments with no deadline, all named 0.
    fn add_repairs(queue: &mut Queue<u32>, count: usize, ripe: Instant) {
        (0..count).for_each(|_| queue.add(Entry { seal: SEAL, deadline: None, ripe, work: 0 }));
    }

    #[test]
    fn repairs_wait_a_moment_to_share_lanes() {
        let now = Instant::now();
        let mut queue = queue_of(4, [], now);
        add_repairs(&mut queue, 2, now + SECOND);
        assert_eq!(start(&mut queue, &pace(), now), [0; 0]);
        add_repairs(&mut queue, 3, now + 2 * SECOND);
        assert_eq!(start(&mut queue, &pace(), now + SECOND), [0; 5]);
    }

    #[test]
    fn a_flood_of_repairs_takes_every_thread_and_neither_delays_nor_widens_a_late_batch() {
        let now = Instant::now();
        let mut queue = queue_of(4, [], now);
        add_repairs(&mut queue, 200, now);
        assert_eq!([(); 5].map(|()| start(&mut queue, &pace(), now).len()), [16, 16, 16, 16, 0]);
        queue.add(Entry { seal: SEAL, deadline: Some(now + 7 * SECOND), ripe: now, work: 7 });
        assert_eq!(start(&mut queue, &pace(), now), [7]);
    }

    /// At which second a lone tail starts, and what else is in its batch.
    fn start_of_a_tail(running_repairs: usize, ripe_s: u32) -> (u32, Vec<u32>) {
        let now = Instant::now();
        let mut queue = queue_of(2, [], now);
        add_repairs(&mut queue, running_repairs, now);
        while !start(&mut queue, &pace(), now).is_empty() {}
        let (deadline, ripe) = (Some(now + 60 * SECOND), now + ripe_s * SECOND);
        queue.add(Entry { seal: SEAL, deadline, ripe, work: 60 });
        let batches = (0..60).map(|at_s| (at_s, start(&mut queue, &pace(), now + at_s * SECOND)));
        batches.into_iter().find(|(_, batch)| !batch.is_empty()).unwrap()
    }

    #[test]
    fn repairs_on_every_thread_do_not_use_up_a_tail_s_slack() {
        assert_eq!([0, 32].map(|repairs| start_of_a_tail(repairs, 20).0), [20, 30]);
        assert_eq!([0, 32].map(|repairs| start_of_a_tail(repairs, 60).0), [48, 52]);
    }

    #[test]
    fn repairs_take_neither_a_late_tail_s_extra_thread_nor_one_of_their_own() {
        let now = Instant::now();
        let mut queue = queue_of(1, [], now);
        add_repairs(&mut queue, 200, now);
        assert_eq!([(); 2].map(|()| start(&mut queue, &pace(), now).len()), [16, 0]);
        let started = [(); 3].map(|()| {
            queue.add(Entry { seal: SEAL, deadline: Some(now + 5 * SECOND), ripe: now, work: 5 });
            start(&mut queue, &pace(), now).len()
        });
        assert_eq!(started, [1, 1, 0]);
    }

    #[test]
    fn repairs_share_a_tail_s_batch_only_as_far_as_that_does_not_make_it_late() {
        let width = |due_s| {
            let now = Instant::now();
            let mut queue = queue_of(1, [due_s], now);
            add_repairs(&mut queue, 200, now);
            start(&mut queue, &pace(), now).len()
        };
        assert_eq!([10, 13, 17].map(width), [1, 8, 16]);
    }

    #[test]
    fn repairs_get_every_fourth_batch_unless_the_tails_have_no_slack_to_spare() {
        let repair_batches = |due_s| {
            let now = Instant::now();
            let mut queue = queue_of(1, [due_s; 160], now);
            add_repairs(&mut queue, 200, now);
            let is_repair = |_: &usize| {
                let batch = start(&mut queue, &pace(), now);
                queue.finish(batch.iter().any(|&due_s| due_s > 0));
                batch == [0; 16]
            };
            Vec::from_iter((0..8).filter(is_repair))
        };
        assert_eq!([1000, 70].map(repair_batches), [vec![3, 7], vec![]]);
    }

    #[test]
    fn a_busy_node_that_had_no_repairs_seals_one_replica_first_and_wastes_no_lane() {
        let now = Instant::now();
        let mut queue = queue_of(1, [10_000; 400], now);
        let repairs_in_next_batch = |queue: &mut Queue<u32>| {
            let batch = start(queue, &pace(), now);
            queue.finish(batch.iter().any(|&due_s| due_s > 0));
            assert_eq!(batch.len(), 16);
            batch.iter().filter(|&&due_s| due_s == 0).count()
        };
        assert_eq!([(); 12].map(|()| repairs_in_next_batch(&mut queue)), [0; 12]);
        add_repairs(&mut queue, 37, now);
        assert_eq!([(); 6].map(|()| repairs_in_next_batch(&mut queue)), [16, 16, 0, 0, 0, 5]);
    }

    #[test]
    fn a_late_segment_does_not_wait_for_a_running_batch() {
        let now = Instant::now();
        let mut queue = queue_of(1, [100; 16], now);
        assert_eq!(start(&mut queue, &pace(), now).len(), 16);
        queue.waiting = queue_of(1, [11], now).waiting;
        assert_eq!(start(&mut queue, &pace(), now), [0; 0]);
        assert_eq!(start(&mut queue, &pace(), now + 4 * SECOND), [11]);
    }

    #[test]
    fn segments_that_have_no_time_for_lanes_are_spread_over_the_threads() {
        let now = Instant::now();
        let mut queue = queue_of(4, [7; 4], now);
        assert_eq!([(); 5].map(|()| start(&mut queue, &pace(), now).len()), [1, 1, 1, 1, 0]);
    }

    #[test]
    fn a_hurry_ends_the_wait_and_two_seals_never_share_a_batch() {
        let now = Instant::now();
        let mut queue = queue_of(4, [100, 101, 102], now);
        queue.waiting[1].seal = seal::Params::new(1 << 20, 30).unwrap();
        queue.ripen(now);
        assert_eq!([(); 2].map(|()| start(&mut queue, &pace(), now)), [vec![100, 102], vec![101]]);
    }

    fn capacity(pace: &Pace, cores: f64, load: &Load, seconds: u32) -> usize {
        pace.capacity(&SEAL, Cores::try_from(cores).unwrap(), load, seconds * SECOND, 100)
    }

    #[test]
    fn capacity_counts_whole_batches_and_leaves_a_quarter_for_repairs() {
        let repairing = Load { has_repairs: true, ..Load::default() };
        let within = |seconds| capacity(&pace(), 4.0, &repairing, seconds);
        assert_eq!([3, 5, 7, 15, 450].map(within), [0, 3, 24, 48, 100]);
        assert_eq!(capacity(&pace(), 4.0, &Load::default(), 15), 64);
        let unmeasured = Pace::new(|_| 1.0);
        assert_eq!(capacity(&unmeasured, 4.0, &repairing, 450), 0);
    }

    #[test]
    fn capacity_falls_on_a_busy_machine_but_not_to_nothing() {
        let with_wall_time = |wall_s, has_repairs| {
            let mut pace = pace();
            pace.record(1, SEAL.steps(), 4 * SECOND, wall_s * SECOND);
            capacity(&pace, 4.0, &Load { has_repairs, ..Load::default() }, 15)
        };
        let walls_s = [4, 14, 24, 400];
        assert_eq!(walls_s.map(|wall_s| with_wall_time(wall_s, false)), [64, 32, 4, 1]);
        assert_eq!(walls_s.map(|wall_s| with_wall_time(wall_s, true)), [48, 24, 3, 1]);
    }

    #[test]
    fn capacity_outlasts_one_slow_moment_and_returns_with_the_first_quick_one() {
        let mut pace = pace();
        let after = |slowdown| {
            pace.set_slowdown(slowdown);
            capacity(&pace, 4.0, &Load::default(), 15)
        };
        assert_eq!([9.0, 9.0, 1.0].map(after), [64, 0, 64]);
    }

    #[test]
    fn capacity_comes_back_as_a_running_batch_nears_its_end() {
        let behind = |seals_left| {
            capacity(&pace(), 1.0, &Load { seals_left: vec![seals_left], has_repairs: false }, 10)
        };
        assert_eq!([2.0, 1.4, 0.9, 0.4].map(behind), [0, 1, 8, 16]);
    }

    #[test]
    fn a_share_of_a_core_counts_for_no_more_than_it_is() {
        let with_cores = |cores| capacity(&pace(), cores, &Load::default(), 10);
        assert_eq!([0.1, 0.7, 1.0, 1.25, 1.5, 2.0].map(with_cores), [1, 8, 16, 17, 24, 32]);
    }
}
