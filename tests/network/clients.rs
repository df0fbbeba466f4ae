//! Saving and fetching, with our own commands and with those that labs already have.

use std::fs;

use protocol::Profile;
use rig::{Ran, Rig, Setup, random_bytes, small_profile};
use serde_json::Value;

const FOLDER: [(&str, usize); 5] = [
    ("empty", 0),
    ("one byte", 1),
    ("deep/er/100% ü+&?#.dat", 5000),
    ("deep/segment", 64 << 10),
    ("deep/several sectors", 1_300_001),
];

pub(crate) fn write_folder(rig: &Rig) {
    for (name, size_bytes) in FOLDER {
        let path = rig.path("in").join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, random_bytes(size_bytes)).unwrap();
    }
}

/// Real segments, but one round, so that two cores can seal three copies.
pub(crate) fn for_large_files() -> Setup {
    let seal = seal::Params::new(1 << 20, 1).unwrap();
    Setup { profile: Profile { seal, sector_segments: 24, ..small_profile() }, ..Setup::default() }
}

pub(crate) async fn assert_same(rig: &Rig, one: &str, other: &str) {
    Ran::of(rig.command("diff").args(["--recursive", "--brief", one, other])).await.ok();
}

#[tokio::test]
async fn the_aws_cli_saves_and_fetches_a_folder_an_empty_file_and_200_mb() {
    let rig = for_large_files().start().await;
    write_folder(&rig);
    fs::write(rig.path("in/200 MB"), random_bytes(200_000_000)).unwrap();

    rig.aws(["s3", "mb", "s3://survey"]).await.ok();
    rig.aws(["s3", "cp", "--recursive", "in", "s3://survey/run"]).await.ok();
    rig.aws(["s3", "cp", "--recursive", "s3://survey/run", "out"]).await.ok();
    assert_same(&rig, "in", "out").await;

    for name in ["empty", "200 MB"] {
        rig.cli(["receipt", &format!("s3://survey/run/{name}"), "--out=receipt"]).await.ok();
        rig.cli(["verify", "receipt", "--data", &format!("in/{name}")]).await.ok();
    }
}

#[tokio::test]
async fn put_sends_a_large_file_in_parts() {
    let rig = for_large_files().start().await;
    fs::write(rig.path("file"), random_bytes((64 << 20) + 1)).unwrap();
    rig.cli(["put", "file", "s3://survey/"]).await.ok();
    assert_eq!(rig.s3().receipt("survey", "file").await.unwrap().claim.entry.parts().len(), 2);
    rig.cli(["get", "s3://survey/file", "out"]).await.ok();
    assert_same(&rig, "file", "out").await;
}

#[tokio::test]
async fn put_and_get_carry_a_folder_or_one_file() {
    let rig = Setup::default().start().await;
    write_folder(&rig);
    let saved: Vec<Value> = rig.cli(["put", "in", "s3://survey/run", "--json"]).await.json_lines();
    assert_eq!(saved.len(), FOLDER.len());
    rig.cli(["put", "in/one byte", "s3://survey/runner"]).await.ok();
    rig.cli(["put", "in/empty", "s3://survey/other/"]).await.ok();

    rig.cli(["get", "s3://survey/run", "out"]).await.ok();
    assert_same(&rig, "in", "out").await;
    rig.cli(["get", "s3://survey/runner", "single"]).await.ok();
    assert_same(&rig, "in/one byte", "single").await;
    rig.cli(["get", "s3://survey/other/empty", "."]).await.ok();
    assert_same(&rig, "in/empty", "empty").await;

    rig.cli(["get", "s3://survey/ru", "none"]).await.fails_with("no file or folder");
    rig.cli(["put", "missing", "s3://survey/"]).await.fails_with("No such file");
    assert!(!rig.path("none").exists());
}

#[tokio::test]
async fn put_and_get_believe_no_receipt_of_another_network() {
    let (rig, other) = tokio::join!(Setup::default().start(), Setup::default().start());
    let key = format!("--network-key={}", other.network().genesis().key);
    drop(other);
    fs::write(rig.path("file"), "data").unwrap();
    rig.cli(["put", "file", "s3://survey/", &key]).await.fails_with("serves another network");
    rig.cli(["put", "file", "s3://survey/"]).await.ok();
    rig.cli(["get", "s3://survey/file", "out", &key]).await.fails_with("was not kept");
    assert!(!rig.path("out").exists());
}

#[tokio::test]
async fn a_receipt_reads_its_file_with_no_gateway() {
    let rig = Setup::default().start().await;
    fs::write(rig.path("file"), random_bytes(700_000)).unwrap();
    rig.cli(["put", "file", "s3://survey/"]).await.ok();
    rig.cli(["receipt", "s3://survey/file", "--out=receipt"]).await.ok();

    rig.gateways()[0].kill().await;
    rig.cli(["get", "s3://survey/file", "out"]).await.fails_with("check that it is up");
    rig.cli(["get", "receipt", "out"]).await.ok();
    assert_same(&rig, "file", "out").await;
}

#[tokio::test]
async fn the_production_profile_saves_and_reads_a_file() {
    let rig = Setup { profile: Profile::production(), ..Setup::default() }.launch();
    // A slow machine needs longer than the usual patience to seal its first pads. The devnet has a
    // limit of its own, and the test runner ends a hang.
    while !rig.path("devnet/devnet.json").exists() && rig.exit_status().is_none() {
        tokio::time::sleep(rig.profile().slot()).await;
    }
    rig.wait_until_ready().await;
    let bytes = random_bytes(3_000_000);
    rig.save("file", &bytes).await;
    assert!(rig.read("file").await.unwrap() == bytes);
}
