//! Single decisions of the queue. `simulation` puts whole runs through it.

mod simulation;

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const SEAL: seal::Params = seal::Params::RIG;
const NOTHING: [u32; 0] = [];

/// With windows of 60 s. One seal takes 4 s, up to eight take 6 s, and sixteen take 8 s.
fn machine(cores: f64) -> Machine {
    let cost = |segments| seal::wait_at_widths(seal::IFMA_WAITS, segments);
    Machine { cores: cores.try_into().unwrap(), lanes: 16, cost }
}

/// A tenth of a second of a lone seal of 4 s, on a machine that is so many times slower.
fn probe(slowdown: f64) -> Sample {
    let cpu = SECOND / 8;
    Sample { segments: 1, steps: SEAL.steps() / 32, cpu, wall: Some(cpu.mul_f64(slowdown)) }
}

/// A queue of segments that are named by the seconds until they are due, or 0 if they never are.
struct Bench {
    queue: Queue<u32>,
    began: Instant,
    now: Instant,
    last_batch: Option<BatchId>,
}

impl Bench {
    fn on(machine: Machine) -> Self {
        let (mut queue, now) = (Queue::new(machine, &Profile::rig()), Instant::now());
        queue.record(probe(1.0), now);
        Self { queue, began: now, now, last_batch: None }
    }

    fn with(cores: f64, due_s: impl IntoIterator<Item = u32>) -> Self {
        let mut bench = Self::on(machine(cores));
        due_s.into_iter().for_each(|due_s| bench.add(due_s, due_s));
        bench
    }

    fn add(&mut self, due_s: u32, ripe_s: u32) {
        let deadline = (due_s > 0).then(|| self.began + due_s * SECOND);
        let ripe = self.began + ripe_s * SECOND;
        self.queue.add(Entry { seal: SEAL, queued: self.now, deadline, ripe, work: due_s });
    }

    fn add_repairs(&mut self, count: usize) {
        (0..count).for_each(|_| self.add(0, 0));
    }

    fn at(&mut self, second: u32) -> &mut Self {
        self.now = self.began + second * SECOND;
        self
    }

    /// Measures the machine, long enough after the last time for that to be forgotten.
    fn slowed(&mut self, slowdown: f64) -> &mut Self {
        self.queue.pace = Pace::new(SECOND);
        (0..2).for_each(|_| self.queue.record(probe(slowdown), self.now));
        self
    }

    fn start(&mut self) -> Vec<u32> {
        let Some((id, batch)) = self.queue.start(self.now) else { return Vec::new() };
        self.last_batch = Some(id);
        batch.into_iter().map(|entry| entry.work).collect()
    }

    fn finish(&mut self) {
        self.queue.finish(self.last_batch.unwrap());
    }

    fn ration(&self) -> usize {
        self.queue.ration(&SEAL, 200)
    }
}

#[test]
fn segments_wait_for_each_other_until_the_slack_is_no_longer_ample() {
    let mut bench = Bench::with(4.0, [60, 50, 55]);
    assert_eq!(bench.at(31).start(), NOTHING);
    assert_eq!(bench.at(33).start(), [50, 55, 60]);
}

#[test]
fn a_node_is_short_of_time_once_some_round_of_batches_could_not_take_half_as_long_again() {
    let is_short = |due_s: Vec<u32>| {
        let bench = Bench::with(1.0, due_s);
        bench.queue.is_short_of_time(bench.now)
    };
    assert!(!is_short(vec![]) && !is_short(vec![7]) && is_short(vec![5]));
    assert!(!is_short([[13; 16], [25; 16]].concat()));
    assert!(is_short([[13; 16], [23; 16]].concat()));
}

#[test]
fn a_tail_whose_time_has_run_out_shares_its_batch_with_no_repair() {
    let mut bench = Bench::with(1.0, [5, 5]);
    bench.add_repairs(14);
    assert_eq!(bench.at(5).start(), [5, 5]);
}

#[test]
fn a_machine_that_has_just_become_busy_ends_the_wait() {
    let mut bench = Bench::with(4.0, [50]);
    assert!(!bench.queue.needs_probe(&SEAL, true, bench.now));
    assert_eq!(bench.at(4).start(), NOTHING);
    assert!(bench.queue.needs_probe(&SEAL, true, bench.now));
    bench.queue.record(probe(5.0), bench.now);
    assert_eq!(bench.start(), [50]);
}

#[test]
fn one_slow_moment_does_not_keep_a_batch_short_of_time() {
    let mut bench = Bench::with(1.0, [24; 16]);
    bench.start();
    let mut is_short_after = |slowdown| {
        let cpu = SECOND / 4;
        let (steps, wall) = (SEAL.steps() / 32, cpu.mul_f64(slowdown));
        bench.now += wall;
        let sample = Sample { segments: 16, steps, cpu, wall: Some(wall) };
        bench.queue.record(sample, bench.now);
        bench.queue.advance(bench.last_batch.unwrap(), steps);
        bench.queue.is_short_of_time(bench.now)
    };
    assert!(!is_short_after(1.0) && is_short_after(6.0));
    assert_eq!([(); 6].map(|()| is_short_after(1.0)).last(), Some(&false));
}

#[test]
fn a_batch_gives_way_only_while_it_has_slack_a_fresh_pace_and_time_to_notice() {
    let gives_way = |due_s, share_done: u64, after_s| {
        let mut bench = Bench::with(1.0, [due_s; 16]);
        bench.start();
        let id = bench.last_batch.unwrap();
        bench.queue.advance(id, SEAL.steps() * share_done / 100);
        bench.queue.gives_way(id, bench.began + after_s * SECOND)
    };
    assert!(gives_way(60, 0, 1) && gives_way(0, 0, 3) && gives_way(4, 99, 0));
    assert!(!gives_way(15, 0, 0) && !gives_way(60, 0, 3) && !gives_way(2, 99, 0));
}

#[test]
fn full_lanes_start_at_once_with_the_earliest_deadlines_and_spare_pads_come_last() {
    let mut bench = Bench::with(1.0, [0].into_iter().chain((100..117).rev()));
    assert_eq!(bench.start(), Vec::from_iter(100..116));
    assert_eq!(bench.start(), NOTHING, "the only thread is taken");
    bench.finish();
    assert_eq!(bench.start(), [116, 0]);
}

#[test]
fn repairs_wait_a_moment_to_share_lanes() {
    let mut bench = Bench::with(4.0, []);
    (0..2).for_each(|_| bench.add(0, 1));
    assert_eq!(bench.start(), NOTHING);
    (0..3).for_each(|_| bench.add(0, 2));
    assert_eq!(bench.at(1).start(), [0; 5]);
}

#[test]
fn a_flood_of_repairs_takes_every_thread_and_neither_delays_nor_widens_a_late_batch() {
    let mut bench = Bench::with(4.0, [0; 200]);
    assert_eq!([(); 5].map(|()| bench.start().len()), [16, 16, 16, 16, 0]);
    let last_repairs = bench.last_batch.unwrap();
    bench.add(7, 0);
    assert_eq!(bench.start(), [7]);
    assert!(bench.queue.is_paused(last_repairs));
    assert_eq!(bench.start(), NOTHING);
    bench.finish();
    assert!(!bench.queue.is_paused(last_repairs));
}

#[test]
fn repairs_on_every_thread_do_not_use_up_a_tail_s_slack() {
    let start_s = |repairs, ripe_s| {
        let mut bench = Bench::with(2.0, vec![0; repairs]);
        while !bench.start().is_empty() {}
        bench.add(60, ripe_s);
        (0..60).find(|&second| !bench.at(second).start().is_empty())
    };
    assert_eq!([0, 32].map(|repairs| start_s(repairs, 20)), [Some(20), Some(30)]);
    assert_eq!([0, 32].map(|repairs| start_s(repairs, 60)), [Some(40), Some(45)]);
}

#[test]
fn a_late_tail_pauses_only_batches_that_are_due_later() {
    let mut bench = Bench::with(1.0, [0; 200]);
    assert_eq!([(); 2].map(|()| bench.start().len()), [16, 0]);
    let started = [6, 7, 5, 4].map(|due_s| {
        bench.add(due_s, 0);
        let batch = bench.start();
        bench.queue.retain(|&due_s| due_s == 0);
        batch
    });
    assert_eq!(started, [vec![6], vec![], vec![], vec![4]]);
}

#[test]
fn others_share_a_tail_s_batch_only_as_far_as_that_does_not_make_it_late() {
    for other_due_s in [0, 60] {
        let width = |due_s| Bench::with(1.0, [due_s].into_iter().chain([other_due_s; 20])).start();
        assert_eq!([10, 13, 17].map(|due_s| width(due_s).len()), [1, 8, 16]);
    }
}

#[test]
fn repairs_get_every_fourth_batch_unless_the_tails_have_no_slack_to_spare() {
    let repair_batches = |due_s| {
        let mut bench = Bench::with(1.0, [due_s; 160]);
        bench.add_repairs(200);
        let is_repair = |_: &usize| {
            let batch = bench.start();
            bench.finish();
            batch == [0; 16]
        };
        Vec::from_iter((0..8).filter(is_repair))
    };
    assert_eq!([1000, 30].map(repair_batches), [vec![3, 7], vec![]]);
}

#[test]
fn a_busy_node_that_had_no_repairs_seals_one_replica_first_and_wastes_no_lane() {
    let mut bench = Bench::with(1.0, [10_000; 400]);
    let repairs_in_next_batch = |bench: &mut Bench| {
        let batch = bench.start();
        bench.finish();
        assert_eq!(batch.len(), 16);
        batch.iter().filter(|&&due_s| due_s == 0).count()
    };
    assert_eq!([(); 12].map(|()| repairs_in_next_batch(&mut bench)), [0; 12]);
    bench.add_repairs(37);
    assert_eq!([(); 6].map(|()| repairs_in_next_batch(&mut bench)), [16, 16, 0, 0, 0, 5]);
}

#[test]
fn a_tail_that_rides_along_with_repairs_keeps_its_deadline_and_leaves_room_for_more_tails() {
    let mut bench = Bench::with(1.0, [100; 48]);
    for _ in 0..BATCHES_PER_TURN {
        bench.start();
        bench.finish();
    }
    bench.add_repairs(15);
    bench.add(60, 0);
    assert_eq!(bench.start().last(), Some(&60));
    assert_eq!(bench.ration(), 1 + 16);
    let in_danger = |second| bench.queue.is_in_danger(bench.began + second * SECOND);
    assert_eq!([49, 51].map(in_danger), [false, true]);
}

#[test]
fn a_late_segment_does_not_wait_for_a_running_batch() {
    let mut bench = Bench::with(1.0, [100; 16]);
    assert_eq!(bench.start().len(), 16);
    bench.add(11, 11);
    assert_eq!(bench.start(), NOTHING);
    assert_eq!(bench.at(4).start(), [11]);
}

#[test]
fn segments_that_have_no_time_for_lanes_are_spread_over_the_threads() {
    let mut bench = Bench::with(4.0, [7; 4]);
    assert_eq!([(); 5].map(|()| bench.start().len()), [1, 1, 1, 1, 0]);
}

#[test]
fn a_hurry_ends_the_wait_and_two_seals_never_share_a_batch() {
    let mut bench = Bench::with(4.0, [100, 101, 102]);
    bench.queue.waiting[1].seal = seal::Params::new(1 << 20, 30).unwrap();
    bench.queue.ripen(bench.now);
    assert_eq!([(); 2].map(|()| bench.start()), [vec![100, 102], vec![101]]);
}

#[test]
fn the_ration_counts_whole_batches_and_leaves_a_quarter_for_repairs() {
    let mut bench = Bench::with(4.0, []);
    assert_eq!([200, 50].map(|most| bench.queue.ration(&SEAL, most)), [96, 50]);
    bench.add_repairs(1);
    assert_eq!(bench.ration(), 64);
    assert_eq!(Queue::<()>::new(machine(4.0), &Profile::rig()).ration(&SEAL, 200), 0);
}

#[test]
fn a_node_that_has_become_busy_takes_only_what_it_can_seal_at_its_present_speed() {
    let mut bench = Bench::with(1.0, []);
    assert_eq!([1.0, 1.5, 2.0, 4.0, 6.0].map(|it| bench.slowed(it).ration()), [24, 16, 8, 1, 0]);
}

#[test]
fn one_slow_sample_at_the_start_does_not_stop_all_uploads() {
    let (mut queue, now) = (Queue::<()>::new(machine(1.0), &Profile::rig()), Instant::now());
    let ration_after = |slowdown| {
        queue.record(probe(slowdown), now);
        queue.ration(&SEAL, 200)
    };
    assert_eq!([9.0, 9.0].map(ration_after), [1, 0]);
}

#[test]
fn the_ration_returns_soon_after_a_pause_of_the_whole_node() {
    let mut bench = Bench::with(1.0, []);
    let ration_after = |(second, slowdown)| {
        let now = bench.at(second).now;
        bench.queue.record(probe(slowdown), now);
        bench.ration()
    };
    assert_eq!([(20, 120.0), (24, 1.0), (28, 1.0), (32, 1.0)].map(ration_after), [1, 0, 1, 16]);
}

#[test]
fn the_ration_comes_back_as_a_running_batch_nears_its_end() {
    let mut bench = Bench::with(1.0, [60; 16]);
    bench.start();
    let more = |()| {
        let more = bench.ration() - 16;
        bench.queue.advance(bench.last_batch.unwrap(), SEAL.steps() / 4);
        more
    };
    assert_eq!([(); 4].map(more), [8, 16, 16, 17]);
}

#[test]
fn a_share_of_a_core_counts_for_no_more_than_it_is() {
    let ration = |cores| Bench::with(cores, []).ration();
    assert_eq!([0.1, 0.5, 0.6, 1.0, 1.25, 2.0].map(ration), [1, 8, 16, 24, 25, 48]);
}
