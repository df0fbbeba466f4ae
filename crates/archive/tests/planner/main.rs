//! The planner on virtual time. Every run checks the rules in `network` and `files`, and that every
//! file gets an answer. Run with `--no-capture` to see each scenario's figures.

mod day;
mod failures;
mod files;
mod folder;
mod large;
mod links;
mod network;
mod one_lane;
mod overload;
mod placement;

use std::ops::Range;
use std::time::Duration;

use archive::SaveError;
use archive::planner::{Command, Content, Planner, Upload};
use proptest::prelude::*;
use protocol::Profile;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use self::files::{File, Files, Progress};
use self::folder::Folder;
use self::network::{Fault, Network, Shape};

/// By now the first sectors are open.
const START: Duration = Duration::from_secs(5);
const SMALL_FILES: Range<usize> = 1000..200_000;
const LAB: &str = "lab";
const OTHER: &str = "other";

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// A batch takes about 0.04 s.
fn one_machine() -> Shape {
    Shape {
        profile: Profile::rig(),
        nodes: 12,
        regions: None,
        pads: 64,
        round_trip: ms(8),
        ordering: ms(40),
        checking: ms(25),
        sealing: seconds(12),
        seal_interval: Duration::ZERO,
        uplink_rate: f64::INFINITY,
        mishaps: 0.0,
    }
}

/// A batch takes about 0.25 s.
fn four_regions() -> Shape {
    Shape {
        profile: Profile { max_pads: 64, ..Profile::production() },
        nodes: 48,
        regions: None,
        pads: 32,
        round_trip: ms(80),
        ordering: ms(260),
        checking: ms(140),
        sealing: seconds(150),
        seal_interval: Duration::ZERO,
        uplink_rate: f64::INFINITY,
        mishaps: 0.0,
    }
}

/// Files that arrive at random, at this average rate.
fn steady(
    tenant: &'static str,
    per_second: f64,
    sizes: Range<usize>,
    lasts: Duration,
) -> Vec<File> {
    let mut random = StdRng::seed_from_u64(tenant.len() as u64);
    let mut arrives = START;
    let next = || {
        arrives += Duration::from_secs_f64(-random.random::<f64>().ln() / per_second);
        let size_bytes = random.random_range(sizes.clone());
        (arrives < START + lasts).then_some(File { tenant, size_bytes, arrives })
    };
    std::iter::from_fn(next).collect()
}

struct Run {
    planner: Planner,
    network: Network,
    files: Vec<Progress>,
}

impl Run {
    fn of(shape: Shape, seed: u64, faults: &[(Fault, Range<Duration>)], load: Vec<File>) -> Self {
        Self::beside(None, shape, seed, faults, load)
    }

    fn beside(
        mut folder: Option<Folder>,
        shape: Shape,
        seed: u64,
        faults: &[(Fault, Range<Duration>)],
        mut load: Vec<File>,
    ) -> Self {
        let mut planner = Planner::new(&shape.profile);
        let mut files = Files::new(shape.profile.segment_bytes());
        let mut network = Network::new(shape, seed);
        network.faults = faults.to_vec();
        load.sort_by_key(|file| std::cmp::Reverse(file.arrives));
        let deadline = load[0].arrives + seconds(3600);
        while !load.is_empty() || !files.are_settled() || !folder.iter().all(Folder::is_saved) {
            let arrival = load.last().map_or(Duration::MAX, |file| file.arrives);
            let arrival = folder.iter().filter_map(Folder::next_send).fold(arrival, Duration::min);
            let now = arrival.min(network.next_step()).min(planner.next_poll());
            assert!(now < deadline, "some file never gets an answer");
            while let Some(file) = load.pop_if(|file| file.arrives <= now) {
                files.add(file, &mut planner);
            }
            if network.next_step() <= now
                && let Some(event) = network.step(&mut files)
            {
                planner.handle(event, now);
            }
            folder.iter_mut().for_each(|folder| folder.poll(&mut files, &mut planner, now));
            let commands = planner.poll(now);
            network.outside = planner.silent_region();
            for command in commands {
                network.carry_out(command, &mut files, now);
            }
            assert!(planner.next_poll() > now, "the planner would spin");
        }
        assert!(planner.is_idle());
        Self { planner, network, files: files.all }
    }

    /// How long this tenant's files took that came to this, in ascending order.
    fn times(&self, tenant: &str, result: Result<(), SaveError>) -> Vec<Duration> {
        let outcomes = self.files.iter().filter(|it| it.file.tenant == tenant);
        let outcomes = outcomes.map(|it| it.outcome.expect("every file has an answer"));
        let mut times: Vec<_> = outcomes.filter(|it| it.0 == result).map(|it| it.1).collect();
        times.sort_unstable();
        times
    }

    /// The 99th percentile of a tenant's receipts, none of which may be missing.
    fn p99(&self, tenant: &str) -> Duration {
        let times = self.times(tenant, Ok(()));
        assert_eq!(times.len(), self.files.iter().filter(|it| it.file.tenant == tenant).count());
        let [p50, p99, slowest] = [50, 99, 100].map(|rank| times[(times.len() - 1) * rank / 100]);
        println!(
            "{tenant}: p50 {p50:.2?}, p99 {p99:.2?}, slowest {slowest:.2?}; {} appends; {:.2} disk bytes a byte",
            self.network.appends,
            self.disk_ratio(),
        );
        p99
    }

    fn saved_bytes(&self) -> usize {
        let saved = self.files.iter().filter(|it| matches!(it.outcome, Some((Ok(()), _))));
        saved.map(|it| it.file.size_bytes).sum()
    }

    fn disk_ratio(&self) -> f64 {
        self.network.disk_bytes() as f64 / self.saved_bytes() as f64
    }
}

#[test]
fn at_the_standard_rate_a_file_seldom_waits_and_segments_are_full() {
    let cases = [
        (one_machine(), 1000..32_000, ms(250)),
        (one_machine(), SMALL_FILES, ms(250)),
        (four_regions(), SMALL_FILES, ms(400)),
    ];
    for (shape, sizes, target) in cases {
        let run = Run::of(shape, 1, &[], steady(LAB, 83.0, sizes, seconds(120)));
        assert!(run.p99(LAB) <= target);
        assert!(run.disk_ratio() <= 3.4);
    }
}

#[test]
fn very_small_files_at_the_standard_rate_wait_little_for_large_segments() {
    let run = Run::of(four_regions(), 1, &[], steady(LAB, 83.0, 1000..32_000, seconds(300)));
    assert!(run.p99(LAB) <= ms(400));
    assert!(run.disk_ratio() <= 4.0);
}

#[test]
fn a_jump_in_the_ledgers_clock_is_not_taken_for_a_missed_challenge() {
    let faults = [(Fault::JumpingClock, Duration::ZERO..Duration::MAX)];
    let run = Run::of(four_regions(), 1, &faults, steady(LAB, 83.0, SMALL_FILES, seconds(60)));
    assert!(run.p99(LAB) <= ms(400));
    assert!(run.disk_ratio() <= 3.2);
}

#[test]
fn a_light_load_fills_few_segments_at_once() {
    // Each file has a batch to itself, which is rounded up to whole pages.
    for (sizes, disk_ratio) in [(SMALL_FILES, 3.5), (1000..20_000, 4.0)] {
        let run = Run::of(four_regions(), 1, &[], steady(LAB, 250.0 / 60.0, sizes, seconds(1700)));
        assert!(run.p99(LAB) <= ms(400));
        assert!(run.disk_ratio() <= disk_ratio);
    }
}

#[test]
fn a_node_that_freezes_its_lanes_cannot_sell_a_segment_for_each_file() {
    for node in 0..12 {
        let faults = [(Fault::Greedy(node), seconds(0)..seconds(1000))];
        let shape = Shape { nodes: 12, pads: 256, ..four_regions() };
        let segment_bytes = shape.profile.segment_bytes();
        let run = Run::of(shape, 1, &faults, steady(LAB, 0.2, 1000..20_000, seconds(300)));
        run.p99(LAB);
        let segments = run.network.disk_bytes() / segment_bytes / protocol::REPLICAS;
        assert!(segments <= 8, "{} files took {segments} segments", run.files.len());
    }
}

#[test]
fn a_burst_from_one_tenant_hardly_delays_another() {
    for shape in [one_machine(), four_regions()] {
        let lab = steady(LAB, 40.0, SMALL_FILES, seconds(30));
        let alone = Run::of(shape.clone(), 1, &[], lab.clone()).p99(LAB);
        for size_bytes in [10_000, 100_000, 900_000] {
            let burst = vec![File { tenant: OTHER, size_bytes, arrives: START * 2 }; 5000];
            let run = Run::of(shape.clone(), 1, &[], [lab.clone(), burst].concat());
            println!("{} of the burst are saved", run.times(OTHER, Ok(())).len());
            assert!(run.p99(LAB) <= alone * 3 / 2);
        }
    }
}

#[test]
fn a_folder_whose_refused_files_are_sent_again_hardly_delays_another_tenant() {
    // With 24 pads on each node, the other tenant alone needs a fifth of them.
    let cases = [
        (one_machine(), 16 << 10, 10_000, 256),
        (Shape { pads: 24, ..one_machine() }, 16 << 10, 20_000, 256),
        (Shape { pads: 24, ..one_machine() }, 900_000, 500, 256),
        (four_regions(), 16 << 10, 10_000, 256),
        (Shape { nodes: 12, pads: 24, ..four_regions() }, 900_000, 2000, 256),
        // These never have enough waiting to look like a burst.
        (Shape { pads: 24, ..one_machine() }, 3000, 60_000, 256),
        (Shape { pads: 24, ..one_machine() }, 100_000, 3000, 10),
        (Shape { pads: 24, ..one_machine() }, 16 << 10, 20_000, 64),
    ];
    for (shape, size_bytes, count, at_once) in cases {
        let lasts = shape.sealing * 3 + seconds(60);
        let lab = steady(LAB, 83.0, 1000..32_000, lasts);
        let alone = Run::of(shape.clone(), 1, &[], lab.clone()).p99(LAB);
        let folder =
            Folder::new(File { tenant: OTHER, size_bytes, arrives: START * 4 }, count, at_once);
        let mut run = Run::beside(Some(folder), shape, 1, &[], lab);

        let of_folder = run.files.iter().filter(|it| it.file.tenant == OTHER);
        let ended = of_folder.map(|it| it.file.arrives).max().unwrap();
        let refusals = run.times(OTHER, Err(SaveError::Busy)).len();
        println!("{count} files took {:.1?}, with {refusals} refusals", ended - START * 4);
        assert_eq!(run.times(OTHER, Ok(())).len(), count);
        run.files.retain(|it| (START * 4..=ended).contains(&it.file.arrives));
        assert!(run.p99(LAB) <= alone * 3 / 2);
    }
}

#[test]
fn tenants_take_turns_with_large_files() {
    let file = |tenant, size_bytes, arrives| File { tenant, size_bytes, arrives };
    let load = vec![file(OTHER, 2000 << 20, START), file(LAB, 16 << 20, START + seconds(2))];
    let run = Run::of(Shape { pads: 1000, checking: ms(110), ..one_machine() }, 1, &[], load);
    assert!(run.p99(LAB) <= seconds(1));
    assert!(run.p99(OTHER) >= seconds(10));
}

#[test]
fn the_parts_of_a_multipart_upload_fill_their_segments() {
    let run = Run::of(four_regions(), 1, &[], steady(LAB, 2.0, 5 << 20..9 << 20, seconds(100)));
    assert!(run.p99(LAB) <= seconds(3));
    assert!(run.disk_ratio() <= 3.4);
}

#[test]
fn no_file_waits_long_for_a_node_that_is_killed_or_paused() {
    for node in 0..6 {
        for fault in [Fault::Killed(node), Fault::Paused(node), Fault::Dawdling(node)] {
            let shape = Shape { nodes: 12, pads: 64, ..four_regions() };
            let faults = [(fault, seconds(15)..seconds(1000))];
            let run = Run::of(shape, 1, &faults, steady(LAB, 83.0, SMALL_FILES, seconds(20)));
            run.p99(LAB);
            assert!(run.times(LAB, Ok(())).last() <= Some(&seconds(3)), "{fault:?}");
        }
    }
}

#[test]
fn under_a_steady_load_no_file_waits_for_new_sectors_when_a_region_fails() {
    for (seed, region) in (0..12).zip((0..4).cycle()) {
        for fault in [Fault::Killed, Fault::Paused] {
            let shape = Shape { nodes: 16, regions: Some(4), ..four_regions() };
            let lost =
                (region..16).step_by(4).map(|node| (fault(node), seconds(15)..Duration::MAX));
            let run = Run::of(
                shape,
                seed,
                &Vec::from_iter(lost),
                steady(LAB, 83.0, 1000..32_000, seconds(15)),
            );
            assert!(run.p99(LAB) <= seconds(1), "seed {seed}");
        }
    }
}

#[test]
fn no_batch_spends_its_tries_on_a_node_that_has_just_failed_to_answer() {
    for seed in 0..20 {
        let shape = Shape { nodes: 4, round_trip: ms(1), ..one_machine() };
        let faults = [(Fault::Killed(0), seconds(10)..seconds(1000))];
        let run = Run::of(shape, seed, &faults, steady(LAB, 50.0, SMALL_FILES, seconds(10)));
        assert_eq!(run.network.sent_in_vain, 0, "seed {seed}");
    }
}

#[test]
fn a_batch_goes_round_more_stalling_nodes_than_it_has_hedges() {
    for seed in 0..20 {
        let faults = [0, 1, 2, 3].map(|node| (Fault::Dawdling(node), seconds(0)..seconds(1000)));
        let run = Run::of(one_machine(), seed, &faults, steady(LAB, 2.0, SMALL_FILES, seconds(10)));
        assert!(run.p99(LAB) <= seconds(5), "seed {seed}");
    }
}

#[test]
fn when_every_node_is_slow_batches_are_left_to_finish() {
    for (seed, each) in (0..12).zip([ms(300), ms(700), ms(1500)].into_iter().cycle()) {
        let shape = Shape { nodes: 6, ..one_machine() };
        let size_bytes = 32 * shape.profile.segment_bytes();
        let faults = [(Fault::Starved(each), START..Duration::MAX)];
        let run =
            Run::of(shape, seed, &faults, vec![File { tenant: LAB, size_bytes, arrives: START }]);
        let work = each * 33 * protocol::REPLICAS as u32;
        assert!(run.p99(LAB) <= work * 3 / 2, "seed {seed}: {work:?} of work");
    }
}

#[test]
fn nodes_that_are_busy_for_a_while_cost_few_new_sectors() {
    let sectors = |faults: &[_]| {
        let files = steady(LAB, 2.0, SMALL_FILES, seconds(60));
        Run::of(one_machine(), 1, faults, files).network.sectors()
    };
    let (calm, busy) = (sectors(&[]), sectors(&[(Fault::Busy, START..START + seconds(30))]));
    assert!(busy <= calm * 4, "sectors were wasted: {busy}, against {calm}");
}

/// See `journal/bug-busy-nodes-cost-sectors.md`.
#[test]
#[should_panic(expected = "the gateway has paid for the nodes' delay")]
fn nodes_that_are_busy_for_a_moment_cost_no_sector() {
    let sectors = |faults: &[_]| {
        let file = File { tenant: LAB, size_bytes: 1000, arrives: START };
        Run::of(one_machine(), 1, faults, vec![file]).network.sectors()
    };
    let (calm, busy) = (sectors(&[]), sectors(&[(Fault::Busy, START..START + seconds(2))]));
    assert!(busy <= calm + 1, "the gateway has paid for the nodes' delay");
}

#[test]
fn files_wait_for_busy_nodes_and_are_saved_soon_after_them() {
    let busy = START..START + seconds(30);
    for seed in 0..8 {
        let files = steady(LAB, 2.0, SMALL_FILES, seconds(60));
        let run = Run::of(one_machine(), seed, &[(Fault::Busy, busy.clone())], files);
        let saved = run.times(LAB, Ok(()));
        println!("seed {seed}: {} sectors, longest {:?}", run.network.sectors(), saved.last());
        assert_eq!(saved.len(), run.files.len(), "seed {seed}");
        assert!(saved.iter().all(|took| *took < seconds(35)), "seed {seed}");
    }
}

#[test]
fn with_every_node_dead_files_are_refused_after_one_wait_and_saved_once_the_nodes_are_back() {
    let shape = one_machine();
    let wait = shape.profile.slot() * shape.profile.append_ticks + seconds(3);
    let faults = Vec::from_iter((0..12).map(|it| (Fault::Killed(it), START..seconds(1000))));
    // The sender of a large file adds its record only when all its pieces have left.
    let mut planner = Planner::new(&shape.profile);
    let (segment_bytes, arrives) = (shape.profile.segment_bytes(), START * 2);
    let (mut files, mut network) = (Files::new(segment_bytes), Network::new(shape.clone(), 1));
    network.faults = faults.clone();
    let mut large = Some(Content::Piece(segment_bytes));
    loop {
        let now = network.next_step().min(planner.next_poll());
        assert!(now < arrives + wait, "a large file is still waiting");
        if let Some(content) = large.take_if(|_| now >= arrives) {
            let upload = Upload { tenant: LAB.into(), content, is_bulk: true };
            planner.add(upload, now);
        }
        if network.next_step() <= now
            && let Some(event) = network.step(&mut files)
        {
            planner.handle(event, now);
        }
        let commands = planner.poll(now);
        if commands.iter().any(|it| matches!(it, Command::RefuseUpload(..))) {
            break;
        }
        commands.into_iter().for_each(|command| network.carry_out(command, &mut files, now));
    }

    let file = |tenant, arrives| File { tenant, size_bytes: 1000, arrives };
    let load = vec![file(LAB, arrives), file(LAB, arrives + wait), file(OTHER, seconds(1002))];
    let run = Run::of(shape, 1, &faults, load);
    let refusals = run.times(LAB, Err(SaveError::TooFewNodes));
    assert!(matches!(refusals[..], [Duration::ZERO, first] if first < wait), "{refusals:?}");
    assert!(run.p99(OTHER) < seconds(1));
}

#[test]
fn files_that_all_need_the_relay_do_not_get_slower_and_slower() {
    let faults = [(Fault::NeedsRelay, START..Duration::MAX)];
    let run = Run::of(one_machine(), 1, &faults, steady(LAB, 30.0, 1000..2000, seconds(60)));
    assert!(run.p99(LAB) <= seconds(1));
}

#[test]
fn a_gateway_whose_relay_came_too_late_relays_sooner() {
    let mut shape = one_machine();
    // Shorter than the first guess at a batch's time.
    shape.profile.deadline_ms = 250;
    let (faults, window) = ([(Fault::NeedsRelay, START..Duration::MAX)], shape.profile.window());
    let run = Run::of(shape, 1, &faults, steady(LAB, 30.0, 1000..2000, seconds(60)));
    assert!(run.p99(LAB) < window / 2, "{:?}", run.p99(LAB));
}

#[test]
fn a_gateway_whose_batches_all_fail_is_not_ready_until_it_is_time_to_try_again() {
    let (shape, faults) = (one_machine(), [(Fault::BadDisk(0), START..Duration::MAX)]);
    let mut files = Files::new(shape.profile.segment_bytes());
    let load = vec![File { tenant: LAB, size_bytes: 1000, arrives: START }];
    let run = Run::of(Shape { nodes: 3, ..shape }, 1, &faults, load);
    let refused = START + run.times(LAB, Err(SaveError::Refused))[0];
    let Run { mut planner, mut network, .. } = run;
    let ready = loop {
        let now = network.next_step();
        assert!(now < refused + seconds(60), "no load balancer would send it another upload");
        network.step(&mut files).into_iter().for_each(|event| planner.handle(event, now));
        planner.poll(now).into_iter().for_each(|it| network.carry_out(it, &mut files, now));
        if planner.is_ready(now) {
            break now;
        }
    };
    assert!(ready >= refused + seconds(30), "it was ready after {:?}", ready - refused);
}

#[test]
fn uploads_outlast_a_halted_ledger() {
    let faults = [(Fault::Halted, seconds(10)..seconds(400))];
    Run::of(one_machine(), 1, &faults, steady(LAB, 5.0, 1000..20_000, seconds(60))).p99(LAB);
}

#[test]
fn a_large_file_waits_for_pads() {
    let load = vec![File { tenant: LAB, size_bytes: (600 << 20) + 5, arrives: START }];
    assert!(Run::of(Shape { pads: 8, ..one_machine() }, 1, &[], load).p99(LAB) > seconds(120));
}

#[test]
fn a_large_file_does_not_wait_for_pads_that_our_own_idle_segments_pin() {
    let file = |size_bytes, arrives| File { tenant: LAB, size_bytes, arrives };
    let load = vec![file(1000, START), file(16 << 20, START * 2)];
    let run = Run::of(Shape { nodes: 3, pads: 1, ..four_regions() }, 1, &[], load);
    assert_eq!(run.times(LAB, Ok(())).len(), 2);
}

#[test]
fn a_large_file_does_not_wait_for_pads_that_our_own_unused_lanes_pin() {
    let shape = Shape { nodes: 3, pads: 2, ..one_machine() };
    let size_bytes = 24 * shape.profile.segment_bytes();
    let slow = [(Fault::Rationed(1), Duration::ZERO..Duration::MAX)];
    for (seed, faults) in (0..8).flat_map(|seed| [(seed, &slow[..]), (seed, &[])]) {
        let load = vec![File { tenant: LAB, size_bytes, arrives: START }];
        let run = Run::of(shape.clone(), seed, faults, load);
        assert_eq!(run.files[0].outcome.unwrap().0, Ok(()), "seed {seed}, {faults:?}");
    }
}

#[test]
fn uploads_go_on_when_the_pads_of_all_open_sectors_are_withdrawn() {
    let large = |arrives| File { tenant: OTHER, size_bytes: 200 << 20, arrives };
    let small = steady(LAB, 1.0, SMALL_FILES, seconds(400));
    let load = [small, vec![large(START), large(seconds(300))]].concat();
    let change = [(Fault::SealChanged, seconds(200)..Duration::MAX)];
    let run = Run::of(Shape { pads: 16, ..one_machine() }, 1, &change, load);
    assert!(run.p99(LAB) <= seconds(2));
    run.p99(OTHER);
}

fn any_file() -> impl Strategy<Value = File> {
    let near = |size: usize| size - 10_000..size + 10_000;
    let size = prop_oneof![0..20_000_usize, 0..3_000_000_usize, near(1 << 20), near(16 << 20)];
    let arrives = prop_oneof![Just(6000), 0..20_000_u64].prop_map(ms);
    (prop_oneof![Just(LAB), Just(OTHER)], size, arrives)
        .prop_map(|(tenant, size_bytes, arrives)| File { tenant, size_bytes, arrives })
}

fn any_fault() -> impl Strategy<Value = (Fault, Range<Duration>)> {
    let node = || 0..6_usize;
    let fault = prop_oneof![
        node().prop_map(Fault::Killed),
        node().prop_map(Fault::Paused),
        node().prop_map(Fault::Dawdling),
        node().prop_map(Fault::Evasive),
        Just(Fault::Halted),
    ];
    (fault, 0..20_000_u64, 0..30_000_u64)
        .prop_map(|(fault, start, lasts)| (fault, ms(start)..ms(start + lasts)))
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 32, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn whatever_fails_every_file_is_answered_and_none_that_is_saved_is_refused(
        shape in prop_oneof![Just(one_machine()), Just(four_regions())],
        pads in prop_oneof![1..4_u32, Just(64)],
        mishaps in prop_oneof![Just(0.0), Just(0.2), Just(0.8)],
        seed: u64,
        faults in prop::collection::vec(any_fault(), 0..8),
        load in prop::collection::vec(any_file(), 1..40),
    ) {
        let shape = Shape { nodes: 6, pads, mishaps, sealing: seconds(3), ..shape };
        Run::of(shape, seed, &faults, load);
    }

    #[test]
    fn with_enough_pads_every_file_is_saved_whatever_one_node_does(
        shape in prop_oneof![Just(one_machine()), Just(four_regions())],
        seed: u64,
        (fault, during) in any_fault(),
        load in prop::collection::vec(any_file(), 1..40),
    ) {
        let faults = [(fault, during)];
        let run = Run::of(Shape { nodes: 12, pads: 1000, ..shape }, seed, &faults, load);
        prop_assert!(run.files.iter().all(|it| matches!(it.outcome, Some((Ok(()), _)))));
    }
}
