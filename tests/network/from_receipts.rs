//! A folder of receipts restores and renews a lab's files as they last were, with no gateway.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use protocol::calls::question::Locate;
use protocol::{Committee, Receipt};
use rig::{PATIENCE, Ran, Rig, stand_in};
use serde_json::Value;

use crate::damage::three_nodes;

/// Saves a file, and returns where its receipt is.
async fn put(rig: &Rig, key: &str, text: &str) -> PathBuf {
    fs::write(rig.path("file"), text).unwrap();
    let url = format!("s3://lab/{key}");
    let line: Value = rig.cli(["put", "file", &url, "--receipts=kept", "--json"]).await.json();
    rig.path(line["receipt"].as_str().unwrap())
}

/// Every file under a folder, with its contents.
async fn contents(rig: &Rig, folder: &str) -> BTreeMap<String, String> {
    let names = Ran::of(rig.command("find").args([folder, "-type", "f", "-printf", "%P\n"])).await;
    let read = |name: &str| fs::read_to_string(rig.path(folder).join(name)).unwrap();
    names.ok().lines().map(|name| (name.into(), read(name))).collect()
}

fn files(prefix: &str, files: &[(&str, &str)]) -> BTreeMap<String, String> {
    files.iter().map(|(name, text)| (format!("{prefix}{name}"), text.to_string())).collect()
}

#[tokio::test]
async fn the_last_versions_come_back_under_their_names_and_deleted_files_do_not() {
    let rig = three_nodes().start().await;
    // Its receipt is filed under the name's hash.
    let long = format!("run/{}", "n".repeat(240));
    let last = [("run/table.csv", "new"), ("notes", "kept"), (&long, "long"), ("again", "second")];
    for (key, text) in [("run/table.csv", "old"), ("withdrawn", "gone"), ("again", "first")] {
        put(&rig, key, text).await;
    }
    for url in ["s3://lab/withdrawn", "s3://lab/again"] {
        rig.cli(["rm", url, "--receipts=kept"]).await.ok();
    }
    let mut receipt = PathBuf::new();
    for (key, text) in last {
        receipt = put(&rig, key, text).await;
    }
    rig.gateways()[0].kill().await;
    let before = contents(&rig, "kept").await;

    rig.cli(["get", "kept/lab", "bucket"]).await.ok();
    assert_eq!(contents(&rig, "bucket").await, files("", &last));
    rig.cli(["get", "kept", "all"]).await.ok();
    assert_eq!(contents(&rig, "all").await, files("lab/", &last));
    rig.cli(["get", "kept/lab/run/", "run"]).await.ok();
    let in_run = files("", &[("table.csv", "new"), (&long["run/".len()..], "long")]);
    assert_eq!(contents(&rig, "run").await, in_run);
    assert_eq!(contents(&rig, "kept").await, before);

    let network = rig.network();
    rig.cli(["treasury", "issue", &network.key().public().to_string(), "1000000000"]).await.ok();
    let receipt: Receipt = serde_json::from_slice(&fs::read(receipt).unwrap()).unwrap();
    let until = receipt.ends().after(2);
    rig.cli(["renew", "kept/lab", &format!("--until={until}")]).await.ok();
    let sector = Locate(receipt.claim.record.place.sector);
    let located = network.ask_until(Committee::quorum, &sector, PATIENCE).await.unwrap();
    assert_eq!(located.unwrap().ends, until);

    // Nor does it take the verifiers, or the folder's own name.
    for verifier in rig.verifiers() {
        verifier.kill().await;
    }
    fs::rename(rig.path("kept/lab"), rig.path("backup")).unwrap();
    rig.cli(["get", "backup", "copy"]).await.ok();
    assert_eq!(contents(&rig, "copy").await, files("", &last));
}

#[tokio::test]
async fn a_name_that_cannot_be_written_or_a_damaged_receipt_fails_only_its_own_file() {
    let rig = stand_in().await;
    put(&rig, "run", "").await;
    put(&rig, "run/sound", "kept").await;
    put(&rig, rig.path("escaped").to_str().unwrap(), "outside").await;
    put(&rig, "table", "old").await;
    fs::write(put(&rig, "table", "new").await, "{").unwrap();
    rig.gateways()[0].kill().await;

    let ran = rig.cli(["get", "kept/lab", "out"]).await;
    ran.fails_with("failed, for the reasons above");
    for cause in [
        "escaped` is not safe as a path",
        "s3://lab/table is left out",
        "a folder has the same name",
    ] {
        assert!(ran.stderr.contains(cause), "{ran:?}");
    }
    assert_eq!(contents(&rig, "out").await, files("", &[("run/sound", "kept")]));
    assert!(!rig.path("escaped").exists());
    rig.cli(["get", "out", "nothing"]).await.fails_with("there are no receipts");
}
