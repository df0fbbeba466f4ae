//! What a nightly job needs: a dry run, and the receipts of files that another tool saved.

use std::cell::RefCell;
use std::fs;

use futures::future::join_all;
use metadata::Metadata;
use protocol::{Credits, Receipt};
use rig::{Process, Ran, Rig, Setup, binary, random_bytes, stand_in, wait_for, wait_for_some};
use serde_json::Value;

use crate::clients::{assert_same, write_folder};
use crate::damage::three_nodes;
use crate::interceptor::{Verdict, intercepted};
use crate::labs::not_skipped;
use crate::s3::usage;

const COLLECT: [&str; 2] = ["receipts", "s3://survey/run"];
const COMPARE: [&str; 3] = ["receipts", "s3://survey/run", "--data=in"];

async fn sync(rig: &Rig) {
    rig.aws(["s3", "sync", "--delete", "in", "s3://survey/run"]).await.ok();
}

async fn synced(setup: Setup) -> Rig {
    let rig = setup.start().await;
    write_folder(&rig);
    rig.s3().ensure_bucket("survey").await.unwrap();
    sync(&rig).await;
    rig
}

/// Runs a command, and gives the requests that it made for single files.
async fn requests_for_files(rig: &Rig, args: &[&str]) -> Vec<String> {
    let seen = RefCell::new(Vec::new());
    let judge = |line: &str| {
        seen.borrow_mut().extend(line.contains(" /survey/run/").then(|| line.to_owned()));
        Verdict::Carry
    };
    intercepted(rig, args, judge).await.ok();
    seen.take()
}

#[track_caller]
pub(crate) fn assert_names(ran: &Ran, failure: &str) {
    assert!(!ran.succeeded && ran.stderr.contains(failure), "{}", ran.stderr);
}

/// How many files' checksums an audit that reads nothing takes as checked.
async fn checked_in_audit(rig: &Rig) -> usize {
    _ = rig.cli(["audit", "s3://survey/run", "--quick"]).await;
    let report: Value = serde_json::from_slice(&fs::read(rig.path("audit.json")).unwrap()).unwrap();
    let files = report["files"].as_array().unwrap();
    assert_eq!(files.len(), 5);
    files.iter().filter(|file| file["checksums_checked"] == true).count()
}

async fn receipts_are_collected_once_and_restore_the_folder(postgres: bool) {
    let rig = synced(Setup { postgres, ..Setup::default() }).await;
    let requests = requests_for_files(&rig, &COLLECT).await;
    assert!(
        requests.len() >= 5 && requests.iter().all(|it| it.contains("receipt=")),
        "{requests:?}"
    );
    assert_eq!(requests_for_files(&rig, &COLLECT).await, [""; 0]);
    assert_eq!(checked_in_audit(&rig).await, 0);

    assert_eq!(not_skipped(&rig, &COMPARE).await.len(), 5);
    assert_eq!(requests_for_files(&rig, &COMPARE).await, [""; 0]);
    assert_eq!(checked_in_audit(&rig).await, 5);

    fs::write(rig.path("in/one byte"), "now longer").unwrap();
    fs::remove_file(rig.path("in/empty")).unwrap();
    sync(&rig).await;
    let blind = rig.cli(COLLECT).await;
    assert_names(&blind, "one byte: the gateway shows a version that may have other bytes");
    assert_names(&blind, "empty: you have a receipt for it, but the gateway does not list it");
    let nightly = [&COMPARE[..], &["--accept-deletions"]].concat();
    assert_eq!(not_skipped(&rig, &nightly).await, ["s3://survey/run/one byte"]);

    let line: Value = rig.cli(["receipts", "s3://survey/run/one byte", "--json"]).await.json();
    let (receipts, _) = line["receipt"].as_str().unwrap().rsplit_once('/').unwrap();
    rig.gateways()[0].kill().await;
    rig.cli(["get", receipts, "out"]).await.ok();
    assert_same(&rig, "in", "out").await;
}

#[tokio::test]
async fn receipts_are_collected_once_and_restore_the_folder_in_sqlite() {
    receipts_are_collected_once_and_restore_the_folder(false).await;
}

#[tokio::test]
async fn receipts_are_collected_once_and_restore_the_folder_in_postgres() {
    receipts_are_collected_once_and_restore_the_folder(true).await;
}

#[tokio::test]
async fn collecting_fails_for_a_copy_that_is_not_saved_and_for_files_that_are_not_proved() {
    let rig = synced(three_nodes()).await;
    rig.cli(["receipts", "s3://survey/ru"]).await.fails_with("no file or folder");
    rig.cli(["receipts", "s3://survey/run", "--data=absent"]).await.fails_with("check the path");
    rig.cli(COMPARE).await.ok();

    let changed = rig.path("in/deep/segment");
    let modified = fs::metadata(&changed).unwrap().modified().unwrap();
    fs::write(&changed, random_bytes(64 << 10)).unwrap();
    fs::File::open(&changed).unwrap().set_modified(modified).unwrap();
    fs::write(rig.path("in/new.tmp"), "never sent").unwrap();
    let ran = rig.cli(COMPARE).await;
    assert_names(&ran, "in/deep/segment is not shown to be saved");
    assert_names(&ran, "in/new.tmp is not saved as s3://survey/run/new.tmp");
    rig.cli([&COMPARE[..], &["--exclude=*.tmp", "--exclude=segment"]].concat()).await.ok();

    rig.s3().put("survey", "run/empty", random_bytes(10)).await.unwrap();
    let trusting = [&COLLECT[..], &["--accept-changes"]].concat();
    assert_eq!(not_skipped(&rig, &trusting).await, ["s3://survey/run/empty"]);
    assert_eq!(checked_in_audit(&rig).await, 4);

    join_all(rig.nodes().iter().map(Process::kill)).await;
    wait_for("the loss to show", async || !rig.cli(COLLECT).await.succeeded).await;
}

#[tokio::test]
async fn a_dry_run_names_what_put_then_sends_and_changes_nothing() {
    let rig = stand_in().await;
    write_folder(&rig);
    let put = ["put", "in", "s3://survey/run", "--exclude=empty", "--receipts=kept"];
    let (dry_run, unused) = ([&put[..], &["--dry-run"]].concat(), usage(&rig));
    assert_eq!(not_skipped(&rig, &dry_run).await.len(), 4);
    assert!(!rig.s3().buckets().await.unwrap().contains(&"survey".into()));
    assert!(usage(&rig) == unused && !rig.path("kept").exists());

    assert_eq!(not_skipped(&rig, &put).await.len(), 4);
    fs::write(rig.path("in/deep/segment"), random_bytes(64 << 10)).unwrap();
    for args in [&dry_run[..], &put[..]] {
        assert_eq!(not_skipped(&rig, args).await, ["s3://survey/run/deep/segment"]);
    }

    let (key, _) = rig.add_tenant("poor", Credits(1));
    let mut poor = rig.command(binary());
    poor.env("AWS_ACCESS_KEY_ID", &key.id).env("AWS_SECRET_ACCESS_KEY", key.secret.expose());
    Ran::of(poor.args(["put", "-n", "in", "s3://survey"])).await.fails_with("more than you have");
}

#[tokio::test]
async fn a_file_under_a_labs_key_is_checked_with_that_key_and_is_never_put_without_it() {
    let (rig, url) = (stand_in().await, "s3://survey/file");
    for (name, size_bytes) in [("key", 32), ("file", 100_000), ("other", 32)] {
        fs::write(rig.path(name), random_bytes(size_bytes)).unwrap();
    }
    rig.s3().ensure_bucket("survey").await.unwrap();
    rig.aws(["s3", "cp", "file", url, "--sse-c=AES256", "--sse-c-key=fileb://key"]).await.ok();
    for local in ["file", "other"] {
        rig.cli(["put", local, url]).await.fails_with("a copy that needs no key");
    }
    assert_eq!(usage(&rig).versions, 1);
    let collect = ["receipts", url, "--data=file", "--sse-c-key-file=key"];
    rig.cli(&collect[..3]).await.fails_with("--sse-c-key-file");
    rig.cli(collect).await.ok();
}

#[tokio::test]
async fn put_outlasts_a_proxy_that_has_lost_the_gateway() {
    let rig = stand_in().await;
    fs::write(rig.path("file"), "bytes").unwrap();
    let statuses = RefCell::new(vec![504, 502]);
    let proxy = |line: &str| {
        let status = line.starts_with("PUT /lab/file").then(|| statuses.borrow_mut().pop());
        status.flatten().map_or(Verdict::Carry, |status| Verdict::Answer(status, ""))
    };
    intercepted(&rig, &["put", "file", "s3://lab/"], proxy).await.ok();
    assert!(statuses.take().is_empty() && rig.read("file").await.unwrap() == "bytes");
}

#[tokio::test]
async fn a_later_version_with_the_same_etag_and_second_gets_its_own_receipt() {
    let (rig, bytes) = (stand_in().await, random_bytes(10));
    let second =
        |receipt: &Receipt| Metadata::of(&receipt.claim.entry.label).unwrap().modified_ms / 1000;
    let twice = async || {
        let (first, last) = (rig.save("file", &bytes).await, rig.save("file", &bytes).await);
        (second(&first) == second(&last)).then_some((first, last))
    };
    let (first, last) = wait_for_some("two versions in one second", twice).await;
    fs::write(rig.path("first"), serde_json::to_vec(&first).unwrap()).unwrap();
    rig.cli(["get", "first", "copy", "--receipts=kept"]).await.ok();
    rig.cli(["receipts", "s3://lab", "--receipts=kept"]).await.ok();
    let version = last.claim.entry.label.version_id();
    assert!(rig.path(format!("kept/lab/file.{version}.receipt")).exists());
}

#[tokio::test]
async fn an_audit_that_cannot_open_its_receipts_leaves_no_earlier_report_standing() {
    let rig = stand_in().await;
    fs::write(rig.path("report.html"), "All passed").unwrap();
    fs::write(rig.path("kept"), "not a folder").unwrap();
    let audit = rig.cli(["audit", "s3://lab", "--out=report", "--receipts=kept"]).await;
    audit.fails_with("cannot keep receipts");
    let page = fs::read_to_string(rig.path("report.html")).unwrap();
    assert!(!page.contains("All passed") && page.contains("cannot keep receipts"));
}
