//! One node on virtual time, under seeded bursts, slowdowns, restarts and repairs.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const STEP: Duration = Duration::from_millis(100);
const WINDOW: Duration = Duration::from_secs(60);
/// The node wants each seal this long before it is due, for the sync and the commit.
const COMMIT: Duration = Duration::from_secs(2);
const PROBE_PAUSE: Duration = Duration::from_secs(4);
const MOST_PADS: usize = 256;
const CORES: [f64; 4] = [0.5, 1.0, 4.0 / 3.0, 4.0];
const SEEDS: u64 = 20;

/// Each kernel, with the seconds of a lone seal on a quick and on a slow processor.
fn processors(cores: f64) -> [(Machine, f64); 4] {
    let cost = |segments| seal::wait_at_widths(seal::AVX2_WAITS, segments);
    let avx2 = Machine { lanes: 8, cost, ..machine(cores) };
    [(machine(cores), 4.0), (machine(cores), 6.0), (avx2, 5.0), (avx2, 7.0)]
}

/// A segment that the node has signed for.
#[derive(Clone, Copy)]
struct Tail {
    complete: Instant,
    due: Instant,
}

struct Batch {
    id: BatchId,
    /// A repair is `None`.
    segments: Vec<Option<Tail>>,
    steps_left: u64,
}

#[derive(Debug, Default)]
struct Tally {
    refused: usize,
    sealed: usize,
    late: usize,
    repaired: usize,
}

struct Node {
    machine: Machine,
    lone_s: f64,
    /// How many times slower other programs make it.
    slowdown: f64,
    now: Instant,
    down_until: Instant,
    next_probe: Instant,
    queue: Queue<Option<Tail>>,
    /// The tails that are not in the queue, because they are filling or the node is down.
    unqueued: Vec<Tail>,
    batches: Vec<Batch>,
    tally: Tally,
}

impl Node {
    fn new((machine, lone_s): (Machine, f64)) -> Self {
        let now = Instant::now();
        Self {
            machine,
            lone_s,
            slowdown: 1.0,
            now,
            down_until: now,
            next_probe: now,
            queue: Queue::new(machine, &Profile::rig()),
            unqueued: Vec::new(),
            batches: Vec::new(),
            tally: Tally::default(),
        }
    }

    fn queued(&self) -> impl Iterator<Item = Option<Tail>> {
        let begun = self.batches.iter().flat_map(|batch| batch.segments.iter().copied());
        self.queue.waiting.iter().map(|entry| entry.work).chain(begun)
    }

    /// Offers so many segments, which will be complete after this time.
    fn offer(&mut self, count: usize, filling: Duration) {
        for _ in 0..count {
            let owed = self.unqueued.len() + self.queued().flatten().count();
            if owed >= self.queue.ration(&SEAL, MOST_PADS) {
                // A node that has run out of pads stops waiting for the lanes to fill.
                if self.queue.is_idle() {
                    self.queue.ripen(self.now);
                }
                self.tally.refused += 1;
            } else {
                self.unqueued.push(Tail { complete: self.now + filling, due: self.now + WINDOW });
            }
        }
    }

    /// Keeps as many repairs in the queue as a node has memory for.
    fn flood(&mut self) {
        let most = (self.machine.cores.threads() + 1) * self.machine.lanes;
        for _ in self.queued().filter(Option::is_none).count()..most {
            let (queued, ripe) = (self.now, self.now + SECOND / 2);
            self.queue.add(Entry { seal: SEAL, queued, deadline: None, ripe, work: None });
        }
    }

    /// Loses every seal that has begun, and what it had measured.
    fn restart(&mut self, down: Duration) {
        let tails = Vec::from_iter(self.queued().flatten());
        self.unqueued.extend(tails);
        self.batches.clear();
        self.queue = Queue::new(self.machine, &Profile::rig());
        self.down_until = self.now + down;
        self.next_probe = self.down_until;
    }

    fn step(&mut self) {
        self.now += STEP;
        if self.now < self.down_until {
            return;
        }
        self.measure();
        for tail in self.unqueued.extract_if(.., |tail| tail.complete <= self.now) {
            let (deadline, ripe) = (Some(tail.due - COMMIT), tail.due - WINDOW / 3);
            self.queue.add(Entry {
                seal: SEAL,
                queued: self.now,
                deadline,
                ripe,
                work: Some(tail),
            });
        }
        self.queue.filling.clear();
        self.unqueued.iter().for_each(|tail| self.queue.reserve(tail.due - COMMIT, SEAL));
        while let Some((id, entries)) = self.queue.start(self.now) {
            let segments = entries.into_iter().map(|entry| entry.work).collect();
            self.batches.push(Batch { id, segments, steps_left: SEAL.steps() });
        }
        self.seal();
    }

    fn measure(&mut self) {
        if self.now < self.next_probe {
            return;
        }
        self.next_probe = self.now + PROBE_PAUSE;
        let has_tails = !self.unqueued.is_empty() || self.queued().flatten().next().is_some();
        if self.queue.needs_probe(&SEAL, has_tails, self.now) {
            let cpu = Duration::from_secs_f64(self.lone_s / 32.0);
            let wall = Some(cpu.mul_f64(self.slowdown));
            self.queue.record(Sample { cpu, wall, ..probe(1.0) }, self.now);
        }
    }

    fn seal(&mut self) {
        let running = self.batches.iter().filter(|it| !self.queue.is_paused(it.id)).count();
        let share = (self.machine.cores.get() / running as f64).min(1.0);
        for batch in &mut self.batches {
            if !self.queue.is_paused(batch.id) {
                let gives_way = self.queue.gives_way(batch.id, self.now);
                // At low priority, other programs count three times.
                let slowdown = if gives_way { 3.0 * self.slowdown - 2.0 } else { self.slowdown };
                let (segments, cpu) = (batch.segments.len(), STEP.mul_f64(share / slowdown));
                let whole_s = self.lone_s * (self.machine.cost)(segments);
                let steps = (SEAL.steps() as f64 * cpu.as_secs_f64() / whole_s).round() as u64;
                let wall = (!gives_way).then_some(STEP);
                self.queue.record(Sample { segments, steps, cpu, wall }, self.now);
                self.queue.advance(batch.id, steps);
                batch.steps_left = batch.steps_left.saturating_sub(steps);
            }
        }
        for batch in self.batches.extract_if(.., |batch| batch.steps_left == 0) {
            self.queue.finish(batch.id);
            for segment in batch.segments {
                match segment {
                    None => self.tally.repaired += 1,
                    Some(tail) if self.now + COMMIT / 2 > tail.due => self.tally.late += 1,
                    Some(_) => self.tally.sealed += 1,
                }
            }
        }
    }

    /// Calls `world` at each step for so many windows, and then lets the node finish.
    fn run(mut self, windows: u32, mut world: impl FnMut(&mut Self)) -> Tally {
        self.step();
        for _ in 0..windows * steps_in(WINDOW) {
            world(&mut self);
            self.step();
        }
        (0..steps_in(WINDOW)).for_each(|_| self.step());
        self.tally.late += self.unqueued.len() + self.queued().flatten().count();
        self.tally
    }

    /// How many segments its cores seal in a window with their lanes full.
    fn ceiling(&self) -> f64 {
        let batch_s = self.lone_s * (self.machine.cost)(self.machine.lanes);
        self.machine.cores.get() * self.machine.lanes as f64 * WINDOW.as_secs_f64() / batch_s
    }
}

fn steps_in(time: Duration) -> u32 {
    time.div_duration_f64(STEP).round() as u32
}

/// Whether something that happens about this often happens in this step.
fn happens(rng: &mut StdRng, every: Duration) -> bool {
    rng.random_ratio(1, steps_in(every))
}

/// Single segments and bursts, of which some are whole and some fill for as long as they may.
fn uploads(node: &mut Node, rng: &mut StdRng) {
    for (every_s, most) in [(8, 1), (40, 100)] {
        if happens(rng, every_s * SECOND) {
            let filling_s = [0, 0, 5, 30][rng.random_range(0..4)];
            node.offer(rng.random_range(1..=most), filling_s * SECOND);
        }
    }
}

/// Runs each machine with each seed under [`uploads`] and this harm. None may seal late.
fn nothing_is_late_despite(cores: &[f64], harm: impl Fn(&mut Node, &mut StdRng)) {
    for processor in cores.iter().copied().flat_map(processors) {
        let (mut sealed, mut refused) = (0, 0);
        for seed in 0..SEEDS {
            let mut rng = StdRng::seed_from_u64(seed);
            let tally = Node::new(processor).run(10, |node| {
                harm(node, &mut rng);
                uploads(node, &mut rng);
            });
            assert_eq!(tally.late, 0, "seed {seed} on {processor:?}: {tally:?}");
            (sealed, refused) = (sealed + tally.sealed, refused + tally.refused);
        }
        assert!(sealed > 0 && refused > 0, "{processor:?} was not tested");
    }
}

#[test]
fn bursts_are_refused_and_never_sealed_late() {
    nothing_is_late_despite(&CORES, |_, _| {});
}

#[test]
fn nothing_is_late_beside_floods_of_repairs() {
    nothing_is_late_despite(&CORES, |node, rng| {
        if happens(rng, 10 * SECOND) {
            node.flood();
        }
    });
}

#[test]
fn nothing_is_late_if_the_machine_gets_half_as_slow_again_at_any_moment() {
    nothing_is_late_despite(&CORES, |node, rng| {
        if happens(rng, 30 * SECOND) {
            node.slowdown = rng.random_range(1.0..1.5);
        }
        if happens(rng, 60 * SECOND) {
            node.flood();
        }
    });
}

#[test]
fn nothing_is_late_on_a_machine_that_gradually_gets_ten_times_slower() {
    // The pace does not show whether a slowdown comes on top of a shared core or in place of it.
    nothing_is_late_despite(&[1.0, 2.0, 4.0], |node, _| node.slowdown *= 1.0004);
}

#[test]
fn nothing_is_late_after_a_restart_that_takes_a_second() {
    nothing_is_late_despite(&CORES, |node, rng| {
        if node.down_until + WINDOW < node.now && happens(rng, 30 * SECOND) {
            node.restart(SECOND);
        }
    });
}

#[test]
fn a_waiting_segment_is_in_time_if_other_programs_leave_just_enough_for_two_seals_in_a_window() {
    let mut node = Node::new(processors(1.0)[0]);
    node.step();
    node.offer(1, Duration::ZERO);
    let tally = node.run(1, |node| node.slowdown = 7.5);
    assert_eq!((tally.sealed, tally.late), (1, 0));
}

#[test]
fn a_node_that_is_offered_too_much_seals_most_of_what_its_cores_can() {
    for processor in [1.0, 2.0, 4.0].into_iter().flat_map(processors) {
        let node = Node::new(processor);
        let ceiling = 30.0 * node.ceiling();
        // Without AVX-512 a full batch takes over a quarter of a window, so the ration is narrower.
        let least = if node.machine.lanes == 16 { 0.85 } else { 0.45 };
        let tally = node.run(30, |node| node.offer(4, Duration::ZERO));
        let used = tally.sealed as f64 / ceiling;
        assert!(used > least && tally.late == 0, "{used} on {processor:?}: {tally:?}");
    }
}

#[test]
fn repairs_get_a_share_of_a_node_that_is_offered_too_much() {
    for processor in [1.0, 4.0].into_iter().flat_map(processors) {
        let tally = Node::new(processor).run(30, |node| {
            node.flood();
            node.offer(4, Duration::ZERO);
        });
        let share = tally.repaired as f64 / (tally.repaired + tally.sealed) as f64;
        assert!(share > 0.25 && tally.sealed > 0 && tally.late == 0, "{processor:?}: {tally:?}");
    }
}

/// See `journal/bug-repairs-crowd-out-uploads.md`.
#[test]
#[should_panic(expected = "repairs get over half")]
fn repairs_get_under_half_of_a_node_that_is_offered_too_much() {
    // The slowest has no slack to spare while its lanes are full.
    for processor in [1.0, 4.0].into_iter().flat_map(processors).filter(|it| it.1 < 7.0) {
        let tally = Node::new(processor).run(30, |node| {
            node.flood();
            node.offer(4, Duration::ZERO);
        });
        assert!(tally.repaired < tally.sealed, "repairs get over half: {processor:?}, {tally:?}");
    }
}

/// See `journal/bug-repairs-crowd-out-uploads.md`.
#[test]
#[should_panic(expected = "it refuses what its cores could seal")]
fn a_node_without_avx_512_seals_most_of_what_its_cores_can_too() {
    for processor in [1.0, 2.0, 4.0].into_iter().flat_map(processors) {
        let node = Node::new(processor);
        let least = 30.0 * node.ceiling() * if node.lone_s < 7.0 { 0.85 } else { 0.7 };
        let tally = node.run(30, |node| node.offer(4, Duration::ZERO));
        assert!(tally.sealed as f64 > least, "it refuses what its cores could seal");
    }
}

#[test]
#[should_panic(expected = "it has sealed late")]
fn a_segment_is_in_time_although_other_programs_take_nearly_all_of_the_cores() {
    let mut node = Node::new(processors(1.0)[0]);
    node.step();
    node.offer(1, Duration::ZERO);
    assert_eq!(node.run(1, |node| node.slowdown = 20.0).late, 0, "it has sealed late");
}
