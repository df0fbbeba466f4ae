//! A real day with its surge, and floods of small files, on sixteen nodes whose seal is no limit.

use super::files::IN_PARTS;
use super::*;

const SURGE: Range<u64> = 24..36;

/// They are busy, and take about 0.3 s to sign for a short batch.
fn sixteen_nodes() -> Shape {
    let (round_trip, sealing) = (ms(200), seconds(20));
    Shape { nodes: 16, regions: Some(4), pads: 256, round_trip, sealing, ..four_regions() }
}

/// A minute of the brief's 5,000 files, in bursts of about eight, and twice as many in the surge. Their
/// sizes are log-normal with a mean of 0.8 MB.
fn a_real_day(seed: u64) -> Vec<File> {
    let (mut random, mut files, mut at) = (StdRng::seed_from_u64(seed), Vec::new(), Duration::ZERO);
    while at < seconds(60) {
        let bursts_per_s = if SURGE.contains(&at.as_secs()) { 167.0 } else { 62.5 } / 8.0;
        if random.random_ratio(1, 8) {
            at += Duration::from_secs_f64(-random.random::<f64>().ln() / bursts_per_s);
        }
        let normal = (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0;
        let size_bytes = ((108e3 * (2.0 * normal).exp()) as usize).clamp(1, 256 << 20);
        files.push(File { tenant: LAB, size_bytes, arrives: START + at });
    }
    files
}

/// A percentile of the files of these sizes, once the gateway has had five seconds to open lanes.
fn percentile(run: &Run, sizes: Range<usize>, rank: usize) -> Duration {
    let files = run.files.iter().filter(|it| it.file.arrives > START * 2);
    let files = files.filter(|it| sizes.contains(&it.file.size_bytes));
    let mut times = Vec::from_iter(files.map(|it| it.outcome.unwrap().1));
    times.sort_unstable();
    let [median, time] = [50, rank].map(|rank| times[(times.len() - 1) * rank / 100]);
    println!("{sizes:?}: p50 {median:.2?}, p{rank} {time:.2?}");
    time
}

#[test]
fn a_surge_holds_up_neither_small_files_nor_medium_ones() {
    let worst = (1..4).map(|seed| {
        let run = Run::of(sixteen_nodes(), seed, &[], a_real_day(seed));
        run.p99(LAB);
        println!("{} sectors, {} unfilled", run.network.sectors(), run.network.most_unfilled);
        assert!(run.disk_ratio() <= 3.5);
        percentile(&run, 0..usize::MAX, 99);
        [percentile(&run, 0..1 << 20, 99), percentile(&run, 1 << 20..8 << 20, 99)]
    });
    let worst = worst.fold([Duration::ZERO; 2], |a, b| [a[0].max(b[0]), a[1].max(b[1])]);
    assert!(worst[0] <= ms(580) && worst[1] <= ms(850), "{worst:?}");
}

#[test]
fn the_parts_of_a_day_s_files_leave_at_once_and_side_by_side() {
    let worst = (1..4).map(|seed| {
        let load = a_real_day(seed).into_iter().map(|file| File { tenant: IN_PARTS, ..file });
        let run = Run::of(sixteen_nodes(), seed, &[], load.collect());
        run.p99(IN_PARTS);
        assert!(run.disk_ratio() <= 3.5);
        percentile(&run, 8 << 20..32 << 20, 50)
    });
    assert!(worst.max() <= Some(ms(700)));
}

#[test]
fn a_large_file_in_parts_fills_its_segments_at_speed() {
    let file = File { tenant: IN_PARTS, size_bytes: 2_000_000_000, arrives: START };
    let run = Run::of(sixteen_nodes(), 1, &[], vec![file]);
    assert!(run.p99(IN_PARTS) <= seconds(6) && run.disk_ratio() <= 3.3);
}

#[test]
fn a_flood_of_small_files_wastes_little_and_hardly_delays_another_tenant() {
    let lab = steady(LAB, 20.0, 1000..32_000, seconds(10));
    let alone = Run::of(sixteen_nodes(), 1, &[], lab.clone()).p99(LAB);
    for (per_second, sizes) in [(3000.0, 1000..32_000), (300.0, 300_000..900_000)] {
        let flood = steady(OTHER, per_second, sizes, seconds(10));
        let run = Run::of(sixteen_nodes(), 1, &[], [lab.clone(), flood].concat());
        run.p99(OTHER);
        assert!(run.p99(LAB) <= alone * 2);
        assert!(run.disk_ratio() <= 4.0);
        assert!(run.network.appends <= 10 * 50 * 2 + (run.saved_bytes() >> 20));
    }
}
