//! A small flood at the ledger.

use clap::Parser;
use sim::flood::Flood;

#[test]
fn a_region_is_rebuilt_evenly_and_in_time_past_a_node_that_sits_on_its_repairs() {
    // Repair begins after an hour and a half, and the idler's would expire two hours after that.
    let options = "flood --nodes=45 --replicas=420 --idlers=1 --spread=0.8 --appends-per-s=0.5";
    let report = Flood::parse_from(options.split(' ').chain(["--within-hours=2.8"])).run();
    let missed = report.misses.iter().filter(|miss| !miss.contains("a block took"));
    assert_eq!(missed.count(), 0, "{report:#?}");
}

/// With 1,024 replicas on a node, copysets have four sectors.
#[test]
fn no_successor_in_a_copyset_is_dealt_more_than_its_share() {
    let options = "flood --nodes=45 --replicas=1024 --idlers=1 --spread=0.8 --appends-per-s=0.5";
    let report = Flood::parse_from(options.split(' ').chain(["--within-hours=8"])).run();
    let missed = report.misses.iter().filter(|miss| !miss.contains("a block took"));
    assert_eq!(missed.count(), 0, "{report:#?}");
}
