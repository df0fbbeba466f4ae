//! How long receipts take around a failure, while files keep coming.

use super::*;

const STRUCK: Duration = Duration::from_secs(20);

fn in_four_regions() -> Shape {
    Shape { nodes: 16, regions: Some(4), pads: 256, ..four_regions() }
}

/// The worst p99, over several networks, of the 12 s around a fault of one node in `step`.
fn worst_p99(fault: fn(usize) -> Fault, step: usize, networks: usize, load: &[File]) -> Duration {
    let p99 = |seed: usize| {
        let struck = (seed % step..16).step_by(step).map(|it| (fault(it), STRUCK..Duration::MAX));
        let mut run = Run::of(in_four_regions(), seed as u64, &Vec::from_iter(struck), load.into());
        run.files.retain(|it| it.file.arrives >= STRUCK - seconds(1));
        run.p99(LAB)
    };
    (0..networks).map(p99).max().unwrap()
}

fn until_after_the_fault(per_second: f64, sizes: Range<usize>) -> Vec<File> {
    steady(LAB, per_second, sizes, STRUCK + seconds(11) - START)
}

/// A batch takes 0.25 s here, and a file that is sent twice needs two of those.
#[test]
fn small_files_are_soon_sent_elsewhere_when_a_node_or_a_region_fails() {
    let load = until_after_the_fault(83.0, 1000..32_000);
    for fault in [Fault::Killed, Fault::Paused, Fault::Dawdling] {
        for step in [16, 4] {
            let p99 = worst_p99(fault, step, 4, &load);
            assert!(p99 <= ms(550), "{:?}, one node in {step}: {p99:?}", fault(0));
        }
    }
}

#[test]
fn a_surge_of_large_files_goes_on_when_a_region_fails() {
    let load = [(150.0, 1000..300_000), (12.0, 1 << 20..6 << 20), (3.0, 6 << 20..24 << 20)];
    let load = load.map(|(per_second, sizes)| until_after_the_fault(per_second, sizes)).concat();
    for fault in [Fault::Killed, Fault::Paused] {
        let p99 = worst_p99(fault, 4, 3, &load);
        assert!(p99 <= seconds(2), "{:?}: {p99:?}", fault(0));
    }
}

#[test]
fn small_files_go_back_to_a_region_that_has_recovered_when_another_fails() {
    let load = until_after_the_fault(83.0, 1000..32_000);
    for seed in 0..4 {
        let pause = |region: usize, during: Range<Duration>| {
            (region % 4..16).step_by(4).map(move |node| (Fault::Paused(node), during.clone()))
        };
        let faults =
            pause(seed, seconds(11)..seconds(14)).chain(pause(seed + 1, STRUCK..STRUCK * 2));
        let mut run =
            Run::of(in_four_regions(), seed as u64, &Vec::from_iter(faults), load.clone());
        run.files.retain(|it| it.file.arrives >= STRUCK - seconds(1));
        assert!(run.p99(LAB) <= ms(550), "seed {seed}");
    }
}
