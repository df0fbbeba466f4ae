//! A storm small and short enough for any machine, with every part and every harm of a full one.

use std::process::Command;

use serde_json::{Value, json};

/// Whether it also meets the targets of time and cost depends on the machine, so that is not asked.
#[test]
fn a_small_storm_faults_the_cheaters_and_nobody_else() {
    let options = "--profile small --nodes 12 --replicas 150 --slots 30 --accounts 100 \
                   --cheaters 6 --appends 4 --real-nodes 3 --uploads 300 --reads 300 --starve-s 4";
    let storm =
        Command::new(env!("CARGO_BIN_EXE_storm")).args(options.split(' ')).output().unwrap();
    let stderr = String::from_utf8_lossy(&storm.stderr);
    let report: Value = serde_json::from_slice(&storm.stdout).expect(&stderr);
    assert_eq!(report["broken"], json!([]), "{report}");
    assert!(report["cheaters_caught"].as_u64() >= Some(5), "{report}");
    assert!(report["seals_checked"].as_u64() > Some(0), "{report}");
    assert!(report["verifiers"][0]["restart_s"].is_number(), "{report}");
    assert!(report["verifiers"][1]["rejoin_s"].is_number(), "{report}");
}
