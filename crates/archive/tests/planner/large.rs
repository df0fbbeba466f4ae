//! Throughput, on nodes whose cores limit sealing and links on which a segment takes seconds.

use super::*;

const GIB: usize = 1 << 30;
/// Two cores on `production`, in bytes a second.
const NODE_SEAL_RATE: f64 = 4.8e6;

/// A full segment takes about 3 s, and each node has the pads for a quarter of a window.
fn two_core_nodes(nodes: usize) -> Shape {
    let segment_bytes = Profile::production().segment_bytes() as f64;
    Shape {
        nodes,
        pads: 128,
        sealing: seconds(60),
        seal_interval: Duration::from_secs_f64(segment_bytes / NODE_SEAL_RATE),
        uplink_rate: 1e9,
        ..four_regions()
    }
}

/// Sixteen nodes whose seal is not the limit.
fn cheap_seal() -> Shape {
    Shape { nodes: 16, pads: 128, sealing: seconds(2), ..four_regions() }
}

fn large_files(count: usize, size_bytes: usize) -> Vec<File> {
    vec![File { tenant: OTHER, size_bytes, arrives: START }; count]
}

/// Log-normal sizes with a mean of 0.8 MB, apart from the few above 8 MiB.
fn heavy_tailed(per_second: f64, lasts: Duration) -> Vec<File> {
    let mut random = StdRng::seed_from_u64(2);
    let mut files = steady(LAB, per_second, 0..1, lasts);
    for file in &mut files {
        let normal = (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0;
        file.size_bytes = ((260e3 * (1.5 * normal).exp()) as usize).clamp(1, 8 << 20);
    }
    files
}

/// In MB/s, until the last receipt.
fn rate(run: &Run) -> f64 {
    let rate = run.saved_bytes() as f64 / 1e6 / run.p99(OTHER).as_secs_f64();
    println!("{rate:.1} MB/s in {} sectors", run.network.sectors());
    rate
}

#[test]
fn one_large_file_keeps_many_segments_in_flight() {
    assert!(rate(&Run::of(two_core_nodes(48), 1, &[], large_files(1, 4 * GIB))) >= 80.0);
}

#[test]
fn sustained_intake_keeps_the_cores_of_all_nodes_busy() {
    let nodes = 48;
    let run =
        Run::of(Shape { pads: 32, ..two_core_nodes(nodes) }, 1, &[], large_files(1, 32 * GIB));
    rate(&run);
    let sealable_bytes = run.network.sealed_by().as_secs_f64() * NODE_SEAL_RATE * nodes as f64;
    let busy = run.network.disk_bytes() as f64 / sealable_bytes;
    println!("the cores were {busy:.2} busy, from the start until the last seal");
    assert!(busy >= 0.7);
}

#[test]
fn a_large_file_fills_a_thin_uplink_and_leaves_a_share_to_small_ones() {
    let shape = Shape { uplink_rate: 60e6, ..two_core_nodes(48) };
    let small_files = steady(LAB, 5.0, SMALL_FILES, seconds(200));
    let run = Run::of(shape, 1, &[], [small_files, large_files(1, 4 * GIB)].concat());
    assert!(rate(&run) >= 12.0);
    assert!(run.p99(LAB) <= ms(1000));
}

#[test]
fn heavy_tailed_files_get_prompt_receipts_even_beside_large_ones() {
    for beside in [Vec::new(), large_files(4, GIB)] {
        let run =
            Run::of(two_core_nodes(48), 1, &[], [heavy_tailed(30.0, seconds(90)), beside].concat());
        assert!(run.p99(LAB) <= ms(2500));
        assert!(run.disk_ratio() <= 3.5);
    }
}

#[test]
fn many_tenants_share_a_real_day_or_three_times_that() {
    let tenants = [LAB, OTHER, "c", "d", "e", "f", "g", "h"];
    for (per_second, target) in [(100.0, ms(2500)), (300.0, ms(4500))] {
        let mut load = heavy_tailed(per_second, seconds(60));
        load.iter_mut().zip(tenants.iter().cycle()).for_each(|(file, name)| file.tenant = name);
        let run = Run::of(cheap_seal(), 1, &[], load);
        assert!(run.p99(LAB) <= target);
        println!("{} segments were unfilled at once", run.network.most_unfilled);
    }
}

#[test]
fn only_memory_and_the_network_limit_a_very_large_file() {
    assert!(rate(&Run::of(cheap_seal(), 1, &[], large_files(1, 8 * GIB))) >= 220.0);
}

#[test]
fn a_probe_that_is_late_behind_a_transfer_costs_no_sector() {
    let pauses = [1, 2, 3].map(|node| (Fault::Paused(node), seconds(20)..seconds(22)));
    let run = Run::of(two_core_nodes(12), 1, &pauses, large_files(1, 2 * GIB));
    assert_eq!(run.network.appends, 2 * GIB / Profile::production().segment_bytes() + 1);
}

#[test]
fn an_idle_gateway_gets_up_to_speed_within_one_large_file() {
    assert!(rate(&Run::of(cheap_seal(), 1, &[], large_files(1, 1_600_000_000))) >= 330.0);
}
