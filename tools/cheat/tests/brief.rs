//! The short form of `cargo xtask cheat`.

use rig::Ran;
use serde_json::Value;
use tokio::process::Command;

/// The rows of a trial in which every promise held.
async fn rows(trial: &str) -> Vec<Value> {
    let ran = Ran::of(Command::new(env!("CARGO_BIN_EXE_cheat")).args(["--brief", trial])).await;
    ran.json::<Value>()["trials"][0]["rows"].as_array().unwrap().clone()
}

fn gangs_that_really_resealed(rows: &[Value]) -> usize {
    rows.iter().filter(|row| row["reseals"]["real"].as_u64() > Some(0)).count()
}

#[tokio::test]
async fn nodes_short_of_one_replica_fail_their_windows_and_honest_ones_do_not() {
    assert_eq!(rows("short").await.iter().filter(|row| row["must_fail"] == true).count(), 3);
}

#[tokio::test]
async fn nodes_that_reseal_on_demand_fail_every_window() {
    let mut cheaters = rows("resealing").await;
    cheaters.retain(|row| row["must_fail"] == true);
    assert_eq!(cheaters.len(), 3);
    assert!(cheaters.iter().all(|row| row["failed"] == row["node_windows"]), "{cheaters:?}");
}

#[tokio::test]
async fn nodes_that_reseal_on_demand_pass_when_the_seal_is_too_quick() {
    assert_eq!(gangs_that_really_resealed(&rows("control").await), 3);
}

#[tokio::test]
async fn a_gang_that_fakes_outages_fails_its_windows_and_the_honest_minority_does_not() {
    assert_eq!(rows("fake-outage").await.iter().filter(|row| row["must_fail"] == true).count(), 1);
}
