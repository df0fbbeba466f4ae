//! How much to take on, what to seal next, and when. There are no threads or clocks here.
//!
//! Every decision compares the work that is owed, at the measured [`Pace`], with the time that is
//! left. Their ratio is the *slack*: how many times longer the work could take and still be in time.
//!
//! - A node takes a segment only if all that it owes would be sealed well before that one is due.
//! - A segment costs up to seven times less in a full batch than alone, so segments wait for each
//!   other while their slack is ample.
//! - Batches run earliest deadline first, one for each thread, and the others are paused.
//! - Segments with no deadline fill the lanes that are left, and get a share of the batches.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use itertools::Itertools;
use protocol::Profile;

use super::pace::{Pace, Sample};
use crate::Cores;

/// Segments wait for others only while they have more slack than this.
const AMPLE_SLACK: f64 = 3.0;
/// A node never plans for less slack than this, and a batch that has less gives way to nothing.
const LEAST_SLACK: f64 = 2.0;
/// With less than this, readers give way to seals.
const SHORT_SLACK: f64 = 1.5;
/// With less than this, a batch needs nearly a whole core.
const DANGEROUS_SLACK: f64 = 1.25;
/// A thread at low priority learns that it is starved only when it runs again, which can take most
/// of a second. So no batch gives way when its deadline is this near, however quick it should be.
const TIME_TO_NOTICE: Duration = Duration::from_secs(3);
/// A segment that fills for half a window, and then waits for an append, leaves this many quarters.
const LONE_SEAL_QUARTERS: f64 = 1.5;
/// No segment waits for others for longer than this many lone seals would take.
const LONGEST_WAIT_SEALS: f64 = 10.0;
/// The pace is an average over about this many slots.
const PACE_SLOTS: u32 = 2;
/// An idle node whose last seals were slowed by more than this looks whether that is over.
const POOR_SLOWDOWN: f64 = 1.5;
/// While a node has repairs to seal, one part in this many of its sealing is left for them.
const REPAIR_PARTS: usize = 4;
/// How many batches of tails earn the segments that have no deadline one turn to go first.
const BATCHES_PER_TURN: usize = REPAIR_PARTS - 1;
/// How many such turns can be saved up. That is enough for one whole replica, which on a busy node
/// would otherwise take four times as long, and so decide how long a small flood lasts.
const MOST_SAVED_TURNS: usize = 2;

/// What a node seals with.
#[derive(Debug, Clone, Copy)]
pub struct Machine {
    /// The cores that it may use.
    pub cores: Cores,
    /// How many segments one thread seals at once.
    pub lanes: usize,
    /// How long so many segments take on one thread, where one alone takes 1.
    pub cost: fn(usize) -> f64,
}

/// A segment that waits to be sealed.
#[derive(Debug)]
pub struct Entry<T> {
    /// What it is sealed with.
    pub seal: seal::Params,
    /// When it began to wait.
    pub queued: Instant,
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

/// Names a batch from its start until [`Queue::finish`]. Batches with smaller ones run first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchId {
    urgency: Urgency,
    number: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    Due(Instant),
    None,
}

impl From<Option<Instant>> for Urgency {
    fn from(deadline: Option<Instant>) -> Self {
        deadline.map_or(Self::None, Self::Due)
    }
}

/// A batch that is running or paused.
#[derive(Debug)]
struct Begun {
    seal: seal::Params,
    segments: usize,
    /// How many of them have a deadline.
    dated: usize,
    /// Whether the earliest was still to come when it was queued, and so did not just mean "at once".
    had_time: bool,
    steps_left: u64,
}

/// The segments that wait, and the batches that have begun.
#[derive(Debug)]
pub struct Queue<T> {
    machine: Machine,
    slot: Duration,
    sealing_time: Duration,
    pace: Pace,
    /// By deadline.
    waiting: Vec<Entry<T>>,
    begun: BTreeMap<BatchId, Begun>,
    /// The segments that cannot be begun because they may still take more batches, by deadline.
    filling: Vec<(Instant, seal::Params)>,
    batches_begun: u64,
    /// The batches of tails whose turns have not been spent.
    credit: usize,
}

impl<T> Queue<T> {
    /// An empty queue, which takes nothing on until it has been given a sample.
    pub fn new(machine: Machine, profile: &Profile) -> Self {
        Self {
            machine,
            slot: profile.slot(),
            sealing_time: profile.sealing_time(),
            pace: Pace::new(profile.slot() * PACE_SLOTS),
            waiting: Vec::new(),
            begun: BTreeMap::new(),
            filling: Vec::new(),
            batches_begun: 0,
            credit: 0,
        }
    }

    /// Puts a segment in its place, by its deadline.
    pub fn add(&mut self, mut entry: Entry<T>) {
        let longest_wait = self.cpu_time(&entry.seal, 1).mul_f64(LONGEST_WAIT_SEALS);
        entry.ripe = entry.ripe.min(entry.queued + longest_wait);
        let urgency = Urgency::from(entry.deadline);
        let position = self.waiting.partition_point(|it| Urgency::from(it.deadline) <= urgency);
        self.waiting.insert(position, entry);
    }

    /// Leaves time for a segment that is still filling.
    pub(super) fn reserve(&mut self, deadline: Instant, seal: seal::Params) {
        let position = self.filling.partition_point(|(other, _)| *other <= deadline);
        self.filling.insert(position, (deadline, seal));
    }

    /// Undoes [`Self::reserve`].
    pub(super) fn release(&mut self, deadline: Instant, seal: seal::Params) {
        if let Some(position) = self.filling.iter().position(|it| *it == (deadline, seal)) {
            self.filling.remove(position);
        }
    }

    /// Drops the segments that nobody waits for any more.
    pub fn retain(&mut self, is_wanted: impl Fn(&T) -> bool) {
        self.waiting.retain(|entry| is_wanted(&entry.work));
    }

    /// Has all that waits now stop waiting for others by this time.
    pub(super) fn ripen(&mut self, by: Instant) {
        self.waiting.iter_mut().for_each(|entry| entry.ripe = entry.ripe.min(by));
    }

    /// A batch to begin now, all with one seal.
    pub fn start(&mut self, now: Instant) -> Option<(BatchId, Vec<Entry<T>>)> {
        let Entry { seal, deadline, .. } = *self.waiting.first()?;
        let (threads, lanes) = (self.machine.cores.threads(), self.machine.lanes);
        let slack = self.planned_slack(self.full_widths(), now);
        let is_ready = self.waiting.len() >= lanes
            || slack <= LEAST_SLACK
            || !self.has_ample_slack(now)
            || self.waiting.iter().any(|entry| entry.ripe <= now);
        let has_thread = self.begun.len() < threads;
        let is_pressing =
            slack <= LEAST_SLACK || self.waiting.iter().any(|it| it.has_waited_for_a_thread(now));
        if !is_ready || !(has_thread || is_pressing && self.may_pause_one_for(deadline)) {
            return None;
        }

        // A steady stream of uploads must not starve the repairs, for which the ration leaves time.
        let dated = self.dated().len();
        if let Some(&Entry { seal, .. }) = self.waiting.get(dated)
            && dated > 0
            && has_thread
            && self.credit >= BATCHES_PER_TURN
            && slack > LEAST_SLACK
        {
            self.credit -= BATCHES_PER_TURN;
            let mut batch = self.take(dated, seal, lanes);
            let widths = Widths { first: lanes, repairs: batch.len(), others: lanes };
            if self.planned_slack(widths, now) > LEAST_SLACK {
                batch.extend(self.take(0, seal, lanes - batch.len()));
            }
            return Some(self.begin(seal, batch));
        }
        if dated > 0 {
            self.credit = (self.credit + 1).min(MOST_SAVED_TURNS * BATCHES_PER_TURN);
        }
        let width = if dated > 0 { self.width(now) } else { lanes };
        let batch = self.take(0, seal, width);
        Some(self.begin(seal, batch))
    }

    /// Whether a running batch is due later than this. Deadlines are known only to within a slot.
    fn may_pause_one_for(&self, deadline: Option<Instant>) -> bool {
        let urgency = Urgency::from(deadline.map(|it| it + self.slot));
        self.begun.keys().filter(|id| id.urgency <= urgency).count() < self.machine.cores.threads()
    }

    /// The widest batch that leaves every segment its slack, or else the one that leaves most. A
    /// narrow batch ends sooner, but costs more, and so may delay those behind it.
    fn width(&self, now: Instant) -> usize {
        let lanes = self.machine.lanes;
        let slack_after = |first| {
            let slack = |others| self.planned_slack(Widths { first, repairs: 0, others }, now);
            slack(first).max(slack(lanes)).min(LEAST_SLACK)
        };
        // Once time has run out, no width leaves any slack, but repairs would still add to the delay.
        let candidates = if slack_after(1) > 0.0 { &self.waiting } else { self.dated() };
        let widths = (1..=lanes.min(candidates.len())).map(|width| (slack_after(width), width));
        widths.max_by(|a, b| a.0.total_cmp(&b.0)).map_or(1, |(_, width)| width)
    }

    /// Takes the first segments with this seal, from this position in the queue on.
    fn take(&mut self, from: usize, seal: seal::Params, most: usize) -> Vec<Entry<T>> {
        self.waiting.extract_if(from.., |entry| entry.seal == seal).take(most).collect()
    }

    fn begin(&mut self, seal: seal::Params, batch: Vec<Entry<T>>) -> (BatchId, Vec<Entry<T>>) {
        let dated = batch.iter().filter(|entry| entry.deadline.is_some());
        let earliest = dated.clone().min_by_key(|entry| entry.deadline);
        let urgency = earliest.and_then(|entry| entry.deadline).into();
        let id = BatchId { urgency, number: self.batches_begun };
        self.batches_begun += 1;
        let begun = Begun {
            seal,
            segments: batch.len(),
            dated: dated.count(),
            had_time: earliest.is_some_and(|entry| entry.deadline > Some(entry.queued)),
            steps_left: seal.steps(),
        };
        self.begun.insert(id, begun);
        (id, batch)
    }

    /// Whether more urgent batches have all the threads.
    pub fn is_paused(&self, id: BatchId) -> bool {
        self.begun.range(..id).count() >= self.machine.cores.threads()
    }

    /// Notes how fast some sealing went.
    pub fn record(&mut self, sample: Sample, now: Instant) {
        self.pace.record(sample, (self.machine.cost)(sample.segments), now);
    }

    /// Notes that a batch has taken so many more steps.
    pub fn advance(&mut self, id: BatchId, steps: u64) {
        self.begun.entry(id).and_modify(|it| it.steps_left = it.steps_left.saturating_sub(steps));
    }

    /// A batch has ended, sealed or not.
    pub fn finish(&mut self, id: BatchId) {
        self.begun.remove(&id);
    }

    /// The CPU time of a batch of so many segments. It is zero until something has been measured.
    pub fn cpu_time(&self, seal: &seal::Params, segments: usize) -> Duration {
        let lone_s = self.pace.lone_cpu_s(seal).unwrap_or(0.0);
        Duration::from_secs_f64(lone_s * (self.machine.cost)(segments))
    }

    /// Whether the pace should be measured, because no batch is doing that. A segment may be waiting
    /// for others on the strength of an old pace, or a poor one may be keeping all work away.
    pub(crate) fn needs_probe(&self, seal: &seal::Params, has_tails: bool, now: Instant) -> bool {
        let has_waited = |entry: &Entry<T>| entry.queued + self.slot * PACE_SLOTS <= now;
        self.dated_batches().next().is_none()
            && (self.dated().iter().any(has_waited)
                || self.idle_ration(seal, 1) == 0
                || !has_tails && self.pace.slowdown() > POOR_SLOWDOWN)
    }

    pub(super) fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.begun.is_empty()
    }

    /// How many segments an idle thread lacks for a full batch.
    pub(crate) fn spare_lanes(&self) -> usize {
        let has_thread = self.begun.len() < self.machine.cores.threads();
        if has_thread { self.machine.lanes.saturating_sub(self.waiting.len()) } else { 0 }
    }

    fn dated(&self) -> &[Entry<T>] {
        &self.waiting[..self.waiting.partition_point(|entry| entry.deadline.is_some())]
    }

    /// The batches that have begun and have a deadline, earliest first.
    fn dated_batches(&self) -> impl Iterator<Item = (Instant, &Begun)> {
        self.begun.iter().map_while(|(id, batch)| match id.urgency {
            Urgency::Due(deadline) => Some((deadline, batch)),
            Urgency::None => None,
        })
    }

    fn cpu_s_left(&self, batch: &Begun) -> f64 {
        let share_left = batch.steps_left as f64 / batch.seal.steps() as f64;
        self.cpu_time(&batch.seal, batch.segments).as_secs_f64() * share_left
    }
}

/// How the segments that wait would be split into batches.
#[derive(Clone, Copy)]
struct Widths {
    first: usize,
    /// The lanes of the first batch that repairs take ahead of tails.
    repairs: usize,
    others: usize,
}

/// A batch with a deadline, in a forecast.
#[derive(Clone, Copy)]
struct Job {
    deadline: Instant,
    cpu_s: f64,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Filling,
    Waiting,
    Begun { had_time: bool },
}

/// Slack.
impl<T> Queue<T> {
    /// Whether a batch should run at low priority just now, behind masking, proving and reading.
    /// That says nothing of the pace at normal priority, so it stops whenever the pace is stale.
    pub(super) fn gives_way(&self, id: BatchId, now: Instant) -> bool {
        let Urgency::Due(deadline) = id.urgency else { return true };
        let jobs = self.jobs(self.full_widths(), now);
        now + TIME_TO_NOTICE < deadline
            && self.pace.is_fresh(now)
            && self.least_slack(jobs, f64::INFINITY, |_| true, now) >= LEAST_SLACK
    }

    /// Whether some seal has so little slack that others' work should give way to it.
    pub(super) fn is_short_of_time(&self, now: Instant) -> bool {
        self.measured_slack(|_| true, now) < SHORT_SLACK
    }

    /// Whether a batch that has begun needs nearly a whole core to be in time.
    pub(crate) fn is_in_danger(&self, now: Instant) -> bool {
        self.measured_slack(|it| it == Stage::Begun { had_time: true }, now) < DANGEROUS_SLACK
    }

    /// Others are held back only for a slowdown that has been measured, and for seals that can begin.
    fn measured_slack(&self, counts: impl Fn(Stage) -> bool, now: Instant) -> f64 {
        let jobs = self.jobs(self.full_widths(), now).filter(|job| job.stage != Stage::Filling);
        self.least_slack(jobs, f64::INFINITY, counts, now)
    }

    /// Plans rely only on the node's own share of the cores, since its neighbours may soon be busy.
    fn planned_slack(&self, widths: Widths, now: Instant) -> f64 {
        let is_to_come = |stage| matches!(stage, Stage::Filling | Stage::Waiting);
        self.least_slack(self.jobs(widths, now), self.machine.cores.get(), is_to_come, now)
    }

    fn has_ample_slack(&self, now: Instant) -> bool {
        let (jobs, cores) = (self.jobs(self.full_widths(), now), self.machine.cores.get());
        self.least_slack(jobs, cores, |stage| stage == Stage::Waiting, now) > AMPLE_SLACK
    }

    fn full_widths(&self) -> Widths {
        let lanes = self.machine.lanes;
        Widths { first: lanes.min(self.dated().len()), repairs: 0, others: lanes }
    }

    /// All that has a deadline, earliest first.
    fn jobs(
        &self,
        Widths { first, repairs, others }: Widths,
        now: Instant,
    ) -> impl Iterator<Item = Job> {
        let begun = self.dated_batches().map(|(deadline, batch)| Job {
            deadline,
            cpu_s: self.cpu_s_left(batch),
            stage: Stage::Begun { had_time: batch.had_time },
        });
        let job = |entry: &Entry<T>, width| {
            let cpu_s = self.cpu_time(&entry.seal, width).as_secs_f64();
            Some(Job { deadline: entry.deadline?, cpu_s, stage: Stage::Waiting })
        };
        let first_job = self.waiting.first().and_then(|entry| job(entry, first));
        let rest = self.dated().get(first - repairs..).unwrap_or_default().chunks(others);
        let rest = rest.filter_map(move |batch| job(&batch[0], batch.len()));
        let filling = self.filling.iter().filter(|(deadline, _)| now < *deadline).collect_vec();
        let filling = filling.chunks(self.machine.lanes).map(|batch| Job {
            deadline: batch[0].0,
            cpu_s: self.cpu_time(&batch[0].1, batch.len()).as_secs_f64(),
            stage: Stage::Filling,
        });
        begun.chain(first_job).chain(rest).chain(filling).sorted_by_key(|job| job.deadline)
    }

    /// The least slack of the jobs that count, if each in turn ran on the first thread that is free.
    fn least_slack(
        &self,
        jobs: impl Iterator<Item = Job>,
        cores: f64,
        counts: impl Fn(Stage) -> bool,
        now: Instant,
    ) -> f64 {
        let mut threads_s = vec![0.0_f64; self.machine.cores.threads()];
        let place = |job: Job| {
            let thread_s = threads_s.iter_mut().min_by(|a, b| a.total_cmp(b))?;
            *thread_s += job.cpu_s;
            counts(job.stage).then_some((job.deadline, *thread_s))
        };
        let ends = jobs.filter_map(place).collect_vec();
        let slack = |(deadline, end_s): (Instant, f64)| {
            let all_threads_s: f64 = threads_s.iter().map(|it| it.min(end_s)).sum();
            let needed_s = (end_s * self.pace.slowdown()).max(all_threads_s / cores);
            let left_s = deadline.saturating_duration_since(now).as_secs_f64();
            if left_s > 0.0 { left_s / needed_s } else { 0.0 }
        };
        ends.into_iter().map(slack).fold(f64::INFINITY, f64::min)
    }
}

/// Admission. No answer here is larger than `most`, which bounds the search.
impl<T> Queue<T> {
    /// How many seals the node may owe now, with those that have begun. A segment may be filling
    /// until only a quarter of a window is left, so all of them must fit in that.
    pub fn ration(&self, seal: &seal::Params, most: usize) -> usize {
        // A tail that rides along with repairs must not count for their lanes too.
        let own_s = |it: &Begun| self.cpu_s_left(it) * it.dated as f64 / it.segments as f64;
        let ahead_s = Vec::from_iter(self.dated_batches().map(|(_, it)| own_s(it)));
        let begun: usize = self.dated_batches().map(|(_, it)| it.dated).sum();
        let has_repairs = self.dated().len() < self.waiting.len()
            || self.begun.values().any(|it| it.dated < it.segments);
        let time = self.sealing_time;
        let for_repairs = if has_repairs { time / REPAIR_PARTS as u32 } else { Duration::ZERO };
        most.min(begun + self.fitting(seal, time - for_repairs, &ahead_s, most))
    }

    /// The same, if nothing were being sealed.
    pub(crate) fn idle_ration(&self, seal: &seal::Params, most: usize) -> usize {
        self.fitting(seal, self.sealing_time, &[], most)
    }

    /// How many segments can be sealed in this time, behind batches with so many CPU seconds left.
    fn fitting(&self, seal: &seal::Params, time: Duration, ahead_s: &[f64], most: usize) -> usize {
        let Machine { cores, cost, .. } = self.machine;
        let slowdown = self.pace.slowdown();
        // An idle node's sample is a small part of a seal, so one bad one must not stop all uploads.
        let quarter_s = self.sealing_time.as_secs_f64();
        let is_quick_enough = |lone_s: &f64| {
            *lone_s <= quarter_s
                && lone_s * self.pace.lasting_slowdown() <= quarter_s * LONE_SEAL_QUARTERS
        };
        let Some(lone_s) = self.pace.lone_cpu_s(seal).filter(is_quick_enough) else { return 0 };
        // Each thread must finish in time, and together they have only the node's cores.
        let mut cores_s = time.as_secs_f64() * cores.get() - ahead_s.iter().sum::<f64>();
        let mut total = 0;
        for thread in (0..cores.threads()).rev() {
            let busy_s: f64 = ahead_s.iter().skip(thread).step_by(cores.threads()).sum();
            let free_s = cores_s.min(time.as_secs_f64() / slowdown - busy_s);
            let count = (1..=most - total).take_while(|&it| cost(it) * lone_s <= free_s).count();
            cores_s -= cost(count) * lone_s;
            total += count;
        }
        // However small its share of the cores, an idle node has been seen to manage one in time.
        total.max(ahead_s.is_empty().into()).min(most)
    }
}

#[cfg(test)]
mod tests;
