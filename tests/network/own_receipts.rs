//! A lab's commands hold the gateway to the lab's own receipts, and leave out no file.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};

use cheat::{Liar, Lie};
use client::s3::{S3, S3Error};
use gateway::{Access, AccessKey, Scope, Tenants};
use protocol::calls::question::Locate;
use protocol::{Committee, Credits, Form, Receipt};
use rig::{BUCKET, PATIENCE, Process, Ran, Rig, binary, random_bytes, stand_in, wait_for};
use serde_json::Value;

use crate::audit::{AUDIT, put, report};
use crate::damage::three_nodes;
use crate::interceptor::{Verdict, intercepted};
use crate::s3::config;

const ANOTHER_TENANT: &str = "your folder of receipts belongs to the tenant `lab`";

fn audited(rig: &Rig) -> Vec<String> {
    let files = report(rig)["files"].as_array().unwrap().clone();
    files.iter().map(|file| file["url"].as_str().unwrap().into()).collect()
}

async fn through(rig: &Rig, liar: &Liar, args: &[&str]) -> Ran {
    Ran::of(rig.command(binary()).env("AWS_ENDPOINT_URL", liar.endpoint()).args(args)).await
}

/// On a busy machine, nodes that have just started may be short of pads.
async fn despite_slow_down(write: impl AsyncFn() -> Result<(), S3Error>) {
    let is_done = async || match write().await {
        Err(error) if error.is_busy() => false,
        outcome => outcome.map(|()| true).unwrap(),
    };
    wait_for("a write", is_done).await;
}

/// Saves a file as another tool would, so that the lab gets no receipt for it.
async fn plant(rig: &Rig, key: &str, bytes: &[u8]) {
    despite_slow_down(async || rig.s3().put(BUCKET, key, bytes.to_vec().into()).await).await;
}

/// A second tenant, once the gateway knows it.
async fn other_tenant(rig: &Rig) -> (AccessKey, S3) {
    let (key, s3) = rig.add_tenant("other", Credits(1_000_000_000_000));
    wait_for("the new key", async || s3.account().await.is_ok()).await;
    (key, s3)
}

async fn with_key(rig: &Rig, key: &AccessKey, args: &[&str]) -> Ran {
    let mut command = rig.command(binary());
    command.env("AWS_ACCESS_KEY_ID", &key.id).env("AWS_SECRET_ACCESS_KEY", key.secret.expose());
    Ran::of(command.args(args)).await
}

/// A gateway that drops uploads, and goes on showing the file's present receipt.
async fn replaying(rig: &Rig) -> Liar {
    let liar = Liar::start(rig, Lie::ReplaysReceipt).await;
    through(rig, &liar, &["receipt", "s3://lab/file", "--out=replayed"]).await.ok();
    liar
}

#[tokio::test]
async fn a_rollback_is_noticed_whether_or_not_the_lab_had_the_older_receipt() {
    let rig = stand_in().await;
    let (good, bad) = (random_bytes(10_000), random_bytes(10_000));
    let (put, get) = (["put", "file", "s3://lab/"], ["get", "s3://lab/file", "file"]);
    let write = |bytes: &[u8]| fs::write(rig.path("file"), bytes).unwrap();

    // To the lab, a lower version that it has never seen looks like a new one after a restore.
    rig.save("file", &good).await;
    let liar = replaying(&rig).await;
    write(&bad);
    rig.cli(put).await.ok();
    write(&good);
    let ran = through(&rig, &liar, &put).await;
    assert!(ran.succeeded && ran.stderr.contains("below your last receipt"), "{ran:?}");
    through(&rig, &liar, &get).await.ok();
    rig.cli(get).await.fails_with("older version");
    rig.cli(AUDIT).await.fails_with("did not pass");
    assert!(fs::read(rig.path("file")).unwrap() == good);

    write(&random_bytes(9000));
    rig.cli(put).await.ok();
    write(&good);
    through(&rig, &liar, &put).await.fails_with("since replaced");
    rig.cli(put).await.ok();
    rig.cli(AUDIT).await.ok();
}

/// It looks like a colleague's overwrite, and so do bytes that the lab has never had.
#[tokio::test]
async fn replaced_bytes_that_return_as_a_new_version_do_not_overwrite_the_labs_own_copy() {
    let rig = stand_in().await;
    let (good, bad) = (random_bytes(10_000), random_bytes(10_000));
    for bytes in [&bad, &good] {
        fs::write(rig.path("file"), bytes).unwrap();
        rig.cli(["put", "file", "s3://lab/"]).await.ok();
    }
    plant(&rig, "other", &good).await;
    for bytes in [&bad, &random_bytes(500)] {
        plant(&rig, "file", bytes).await;
        rig.cli(["receipt", "s3://lab/file", "--out=newer"]).await.ok();
        for (from, to) in [("s3://lab/file", "file"), ("s3://lab/", "."), ("newer", "file")] {
            let ran = rig.cli(["get", from, to]).await;
            assert!(fs::read(rig.path("file")).unwrap() == good, "get replaced the lab's own copy");
            assert!(!ran.succeeded && ran.stderr.contains("--accept-changes"), "{ran:?}");
        }
        // Neither a copy elsewhere nor an earlier refusal counts as the lab's consent.
        rig.cli(["get", "s3://lab/file", "elsewhere"]).await.ok();
        assert!(fs::read(rig.path("elsewhere")).unwrap() == *bytes);
        fs::remove_file(rig.path("elsewhere")).unwrap();
    }
    assert!(rig.path("other").exists());

    // The same bytes under a new number are no change, and a damaged copy is not the lab's own.
    plant(&rig, "file", &good).await;
    rig.cli(["get", "s3://lab/file", "file"]).await.ok();
    fs::write(rig.path("file"), &bad).unwrap();
    rig.cli(["get", "s3://lab/file", "file"]).await.ok();
    assert!(fs::read(rig.path("file")).unwrap() == good);

    plant(&rig, "file", &bad).await;
    rig.cli(["get", "s3://lab/file", "file", "--accept-changes"]).await.ok();
    assert!(fs::read(rig.path("file")).unwrap() == bad);
}

#[tokio::test]
async fn a_file_that_has_become_a_folder_or_the_reverse_overwrites_nothing() {
    let rig = stand_in().await;
    fs::create_dir(rig.path("data")).unwrap();
    for (name, own, planted) in [("a", "a", "a/a"), ("b", "b/b", "b")] {
        let path = format!("data/{name}");
        fs::write(rig.path(&path), "own").unwrap();
        rig.cli(["put", &path, &format!("s3://lab/{own}")]).await.ok();
        despite_slow_down(async || rig.s3().delete(BUCKET, own).await).await;
        plant(&rig, planted, &random_bytes(100)).await;
        let ran = rig.cli(["get", &format!("s3://lab/{name}"), "data/"]).await;
        assert!(fs::read(rig.path(&path)).unwrap() == b"own", "{planted} was written");
        ran.fails_with("nothing was fetched");
    }
}

#[tokio::test]
async fn a_file_that_someone_else_removed_is_missed_and_one_that_the_lab_removed_is_not() {
    let rig = stand_in().await;
    for name in ["hidden", "kept", "removed"] {
        put(&rig, name).await;
    }
    let others = [["get", "s3://lab", "out"], ["renew", "s3://lab", "--json"]];
    rig.cli(["rm", "s3://lab/removed"]).await.ok();
    rig.cli(AUDIT).await.ok();
    assert_eq!(audited(&rig), ["s3://lab/hidden", "s3://lab/kept"]);

    rig.s3().delete(BUCKET, "hidden").await.unwrap();
    rig.cli(AUDIT).await.fails_with("1 of 2 files did not pass");
    for command in others {
        let ran = rig.cli(command).await;
        assert!(ran.stderr.contains("s3://lab/hidden"), "{ran:?}");
        ran.fails_with("no longer lists 1 file");
    }
    assert!(rig.path("out/kept").exists());

    rig.cli(["audit", "s3://lab", "--accept-deletions"]).await.ok();
    rig.cli(AUDIT).await.ok();
    assert_eq!(audited(&rig), ["s3://lab/kept"]);
    rig.cli(others[0]).await.ok();

    rig.cli(["put", "removed", "s3://lab/"]).await.ok();
    rig.s3().delete(BUCKET, "removed").await.unwrap();
    rig.cli(AUDIT).await.fails_with("1 of 2 files did not pass");
}

#[tokio::test]
async fn a_deletion_whose_answer_is_lost_is_recorded_and_one_that_did_nothing_is_not() {
    let rig = stand_in().await;
    for name in ["kept", "run-deleted", "run-killed", "run-refused", "run-unsent"] {
        put(&rig, name).await;
    }
    let rm = async |name: &str, verdict| {
        let judge = |head: &str| if head.starts_with("DELETE") { verdict } else { Verdict::Carry };
        intercepted(&rig, &["rm", &format!("s3://lab/run-{name}")], judge).await
    };
    let until_gone = async |key: &str| {
        let is_gone = async || rig.s3().list(BUCKET, key).await.unwrap().is_empty();
        wait_for("the deletion", is_gone).await;
    };
    rm("deleted", Verdict::LoseAnswer).await.fails_with("no whole answer");
    tokio::select! {
        ran = rm("killed", Verdict::HoldAnswer) => panic!("it should have waited: {ran:?}"),
        () = until_gone("run-killed") => {}
    }
    let denied = Verdict::Answer(403, "AccessDenied");
    rm("refused", denied).await.fails_with("AccessDenied");
    rm("unsent", Verdict::HangUp).await.fails_with("no whole answer");

    despite_slow_down(async || rig.s3().delete(BUCKET, "run-refused").await).await;
    rig.cli(AUDIT).await.fails_with("1 of 3 files did not pass");
    assert_eq!(audited(&rig), ["s3://lab/kept", "s3://lab/run-refused", "s3://lab/run-unsent"]);
    despite_slow_down(async || rig.s3().delete(BUCKET, "run-unsent").await).await;
    rig.cli(AUDIT).await.fails_with("2 of 3 files did not pass");
}

#[tokio::test]
async fn an_audit_that_gets_no_listing_leaves_no_earlier_pass_standing() {
    let rig = stand_in().await;
    rig.save("file", &random_bytes(1000)).await;
    rig.cli(AUDIT).await.ok();
    rig.gateways()[0].kill().await;
    rig.cli(AUDIT).await.fails_with("check that it is up");
    assert!(!fs::read_to_string(rig.path("audit.html")).unwrap().contains("All passed"));
    assert_eq!(report(&rig)["warnings"].as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn two_tenants_receipts_are_kept_apart_but_never_on_the_gateways_word() {
    let rig = stand_in().await;
    put(&rig, "notes").await;
    put(&rig, "first").await;
    let (key, _) = other_tenant(&rig).await;
    let as_other = async |args: &[&str]| with_key(&rig, &key, args).await;
    for url in ["s3://lab/notes", "s3://lab/second"] {
        as_other(&["put", "first", url, "--tenant=other"]).await.ok();
    }

    rig.cli(["get", "s3://lab/notes", "copy"]).await.ok();
    rig.cli(AUDIT).await.ok();
    assert_eq!(audited(&rig), ["s3://lab/first", "s3://lab/notes"]);

    // The new key could be the first tenant's, at a gateway that hides its files under another name.
    as_other(&AUDIT).await.fails_with(ANOTHER_TENANT);
    as_other(&["audit", "s3://lab", "--tenant=other"]).await.ok();
    assert_eq!(audited(&rig), ["s3://lab/notes", "s3://lab/second"]);

    // Neither a later receipt nor a deletion of one tenant counts for the other.
    put(&rig, "notes").await;
    as_other(&["audit", "s3://lab", "--accept-deletions"]).await.fails_with(ANOTHER_TENANT);
    as_other(&["audit", "s3://lab", "--accept-deletions", "--tenant=other"]).await.ok();
    rig.s3().delete(BUCKET, "first").await.unwrap();
    rig.cli(AUDIT).await.fails_with("1 of 2 files did not pass");
}

/// The lab is told that the key is a second one of its own. If a file were saved with it, the first
/// key's `audit`, `get` and `renew` would pass without that file, or with an older version of it.
#[tokio::test]
async fn nothing_counts_as_saved_or_deleted_under_another_tenant_s_name() {
    let rig = with_a_kept_receipt().await;
    let (key, s3) = other_tenant(&rig).await;
    let as_other =
        async |args: &[&str]| with_key(&rig, &key, &[args, &["--receipts=kept"]].concat()).await;
    for url in ["s3://lab/second", "s3://lab/file"] {
        as_other(&["put", "filed", url]).await.fails_with(ANOTHER_TENANT);
    }
    assert_eq!(s3.account().await.unwrap().spent, Credits::ZERO);

    s3.ensure_bucket(BUCKET).await.unwrap();
    despite_slow_down(async || s3.put(BUCKET, "file", "theirs".into()).await).await;
    let commands = [
        &["get", "s3://lab/file", "copy"][..],
        &["renew", "s3://lab/file"],
        &["rm", "s3://lab/file"],
    ];
    for command in commands {
        as_other(command).await.fails_with(ANOTHER_TENANT);
    }
    // A key that may only read one bucket is not told its tenant, so its receipts must show it.
    let scope = Scope { access: Access::ReadOnly, bucket: Some(BUCKET.into()), ..Scope::default() };
    let reader =
        Tenants::edit(&config(&rig).tenants_file, |it| it.issue_key("other", scope)).unwrap();
    let accept = ["audit", "s3://lab", "--accept-deletions", "--receipts=kept"];
    with_key(&rig, &reader, &accept).await.fails_with(ANOTHER_TENANT);

    assert_eq!(fs::read_dir(rig.path("kept/lab")).unwrap().count(), 2);
    keeping(&rig, &AUDIT).await.ok();
}

/// Such is a folder from before there were pins, or a copy of only its buckets.
#[tokio::test]
async fn a_folder_with_no_pin_belongs_to_the_tenant_of_its_receipts_and_with_two_asks_which() {
    let rig = with_a_kept_receipt().await;
    let (key, _) = other_tenant(&rig).await;
    let unpin = || fs::remove_file(rig.path("kept/.tenant")).unwrap();
    unpin();
    keeping(&rig, &AUDIT).await.ok();
    let put = ["put", "filed", "s3://lab/theirs", "--receipts=kept"];
    with_key(&rig, &key, &put).await.fails_with(ANOTHER_TENANT);
    with_key(&rig, &key, &[&put[..], &["--tenant=other"]].concat()).await.ok();
    keeping(&rig, &AUDIT).await.ok();
    rig.cli(["get", "kept/lab", "ours"]).await.ok();
    assert!(rig.path("ours/file").exists() && !rig.path("ours/theirs").exists());

    unpin();
    keeping(&rig, &AUDIT).await.fails_with("pass --tenant");
    rig.cli(["get", "kept/lab", "out"]).await.fails_with("pass --tenant");
    rig.cli(["get", "kept/lab", "out", "--tenant=other"]).await.ok();
    assert!(!rig.path("out/file").exists() && rig.path("out/theirs").exists());

    // A deletion that was recorded for one access key still holds for it.
    let line: Value =
        keeping(&rig, &["put", "file", "s3://lab/", "--tenant=lab", "--json"]).await.json();
    let mark = format!("del-{:.12}", blake3::hash(rig.credentials().key().as_bytes()).to_hex());
    fs::write(rig.path(line["receipt"].as_str().unwrap()).with_extension(mark), "").unwrap();
    despite_slow_down(async || rig.s3().delete(BUCKET, "file").await).await;
    keeping(&rig, &AUDIT).await.ok();
    assert_eq!(audited(&rig), ["s3://lab/filed"]);

    // A collaborator's receipt does not make a new folder theirs.
    with_key(&rig, &key, &["receipt", "s3://lab/theirs", "--out=gift"]).await.ok();
    rig.cli(["get", "gift", "copy", "--receipts=new"]).await.ok();
    rig.cli(["put", "filed", "s3://lab/", "--receipts=new"]).await.ok();
}

#[tokio::test]
async fn a_file_that_is_named_like_a_folder_does_not_hide_it() {
    let rig = stand_in().await;
    for key in ["run", "run/a", "run/b"] {
        rig.save(key, &random_bytes(1000)).await;
    }
    rig.cli(["audit", "s3://lab/run"]).await.ok();
    assert_eq!(audited(&rig), ["s3://lab/run", "s3://lab/run/a", "s3://lab/run/b"]);
    let renewed: Vec<Value> = rig.cli(["renew", "s3://lab/run", "--json"]).await.json_lines();
    assert_eq!(renewed.len(), 3);

    rig.cli(["get", "s3://lab/run", "out"]).await.fails_with("both a file and a folder");
    rig.cli(["get", "s3://lab", "all"])
        .await
        .fails_with("s3://lab/run: a folder has the same name");
    assert!(rig.path("all/run/a").is_file() && rig.path("all/run/b").is_file());
    rig.cli(["get", "s3://lab/run/", "out"]).await.ok();
    rig.cli(["get", "s3://lab/run", "alone", "--only-file"]).await.ok();
    assert!(rig.path("out/b").is_file() && rig.path("alone").is_file());
}

#[tokio::test]
async fn a_kept_receipt_is_not_written_again() {
    let rig = stand_in().await;
    fs::write(rig.path("file"), "bytes").unwrap();
    let line: Value = rig.cli(["put", "file", "s3://lab/", "--json"]).await.json();
    let kept = line["receipt"].as_str().unwrap();
    fs::copy(kept, rig.path("receipt")).unwrap();
    let inode = fs::metadata(kept).unwrap().ino();
    rig.cli(["get", "receipt", "file"]).await.ok();
    assert_eq!(fs::metadata(kept).unwrap().ino(), inode);
}

#[tokio::test]
async fn a_kept_receipt_is_replaced_only_by_one_that_has_been_synced() {
    let rig = stand_in().await;
    let (source, library) = (rig.path("syncs.c"), rig.path("syncs.so"));
    fs::write(&source, "int fsync(int file) { return -1; } int fdatasync(int file) { return -1; }")
        .unwrap();
    let mut compile = rig.command("cc");
    Ran::of(compile.args(["-shared", "-fPIC", "-o"]).args([&library, &source])).await.ok();

    fs::write(rig.path("file"), "bytes").unwrap();
    let line: Value = rig.cli(["put", "file", "s3://lab/", "--json"]).await.json();
    let kept = line["receipt"].as_str().unwrap();
    let masked = fs::read(kept).unwrap();
    let seal = ["put", "file", "s3://lab/", "--wait-sealed"];
    let libraries = rig::preload_list(&library);
    let unsynced = Ran::of(rig.command(binary()).env("LD_PRELOAD", libraries).args(seal)).await;
    assert!(fs::read(kept).unwrap() == masked, "a receipt was replaced without a sync");
    unsynced.fails_with("cannot keep receipts");
    rig.cli(seal).await.ok();
    assert!(fs::read(kept).unwrap() != masked);
}

/// Runs a command with its receipts in the folder `kept`.
async fn keeping(rig: &Rig, args: &[&str]) -> Ran {
    rig.cli([args, &["--receipts=kept"]].concat()).await
}

async fn with_a_kept_receipt() -> Rig {
    keep_receipts_at(stand_in().await).await
}

async fn keep_receipts_at(rig: Rig) -> Rig {
    for name in ["file", "filed"] {
        fs::write(rig.path(name), random_bytes(1000)).unwrap();
        keeping(&rig, &["put", name, "s3://lab/"]).await.ok();
    }
    rig
}

#[tokio::test]
async fn a_receipt_of_the_labs_own_that_is_damaged_is_not_passed_over() {
    let rig = with_a_kept_receipt().await;
    let mut paths = fs::read_dir(rig.path("kept/lab")).unwrap().map(|it| it.unwrap().path());
    let path = paths.find(|it| it.file_name().unwrap().to_str().unwrap().starts_with("file."));
    let path = path.unwrap();
    let sound = fs::read_to_string(&path).unwrap();
    for damaged in [&sound[..sound.len() / 2], &sound.replacen("\"file\"", "\"fild\"", 1)] {
        assert_ne!(damaged, sound);
        fs::write(&path, damaged).unwrap();
        keeping(&rig, &AUDIT).await.fails_with("is damaged");
        keeping(&rig, &["get", "s3://lab/file", "copy"]).await.fails_with("is damaged");
        keeping(&rig, &["renew", "s3://lab/file"]).await.fails_with("is damaged");
        keeping(&rig, &["get", "s3://lab/filed", "copy"]).await.ok();
    }
    fs::remove_file(&path).unwrap();
    keeping(&rig, &["put", "file", "s3://lab/"]).await.ok();
    keeping(&rig, &AUDIT).await.ok();
}

#[tokio::test]
async fn receipts_behind_a_link_count_and_one_that_leads_nowhere_fails_the_audit() {
    let rig = with_a_kept_receipt().await;
    fs::rename(rig.path("kept/lab"), rig.path("elsewhere")).unwrap();
    symlink(rig.path("disk"), rig.path("kept/lab")).unwrap();
    for place in ["s3://lab", "s3://lab/file"] {
        keeping(&rig, &["audit", place]).await.fails_with("cannot be read");
    }
    fs::rename(rig.path("elsewhere"), rig.path("disk")).unwrap();
    keeping(&rig, &AUDIT).await.ok();
    despite_slow_down(async || rig.s3().delete(BUCKET, "file").await).await;
    keeping(&rig, &AUDIT).await.fails_with("did not pass");
}

#[tokio::test]
async fn a_deletion_with_a_new_access_key_counts_for_the_tenant_s_other_keys() {
    let rig = with_a_kept_receipt().await;
    let scope = Scope { access: Access::ReadWrite, bucket: None, ..Scope::default() };
    let key = Tenants::edit(&config(&rig).tenants_file, |it| it.issue_key("lab", scope)).unwrap();
    let mut rm = rig.command(binary());
    rm.env("AWS_ACCESS_KEY_ID", &key.id).env("AWS_SECRET_ACCESS_KEY", key.secret.expose());
    Ran::of(rm.args(["rm", "s3://lab/file", "--receipts=kept"])).await.ok();
    keeping(&rig, &AUDIT).await.ok();
}

#[tokio::test]
async fn a_deletion_with_a_new_access_key_counts_although_another_tenant_has_the_same_name() {
    let rig = with_a_kept_receipt().await;
    let with_key = async |id: &str, secret: &str, args: &[&str]| {
        let mut command = rig.command(binary());
        command.env("AWS_ACCESS_KEY_ID", id).env("AWS_SECRET_ACCESS_KEY", secret);
        Ran::of(command.args(args).arg("--receipts=kept")).await
    };
    let (other, s3) = rig.add_tenant("other", Credits(1_000_000_000_000));
    wait_for("the new key", async || s3.account().await.is_ok()).await;
    let as_other = async |args: &[&str]| with_key(&other.id, other.secret.expose(), args).await;
    as_other(&["put", "filed", "s3://lab/file", "--tenant=other"]).await.ok();

    let scope = Scope { access: Access::ReadWrite, bucket: None, ..Scope::default() };
    let key = Tenants::edit(&config(&rig).tenants_file, |it| it.issue_key("lab", scope)).unwrap();
    with_key(&key.id, key.secret.expose(), &["rm", "s3://lab/file"]).await.ok();
    keeping(&rig, &AUDIT).await.ok();

    despite_slow_down(async || s3.delete(BUCKET, "file").await).await;
    assert!(!as_other(&["audit", "s3://lab", "--tenant=other"]).await.succeeded);
    assert_eq!(audited(&rig), ["s3://lab/file"]);
}

#[tokio::test]
async fn a_file_that_is_put_back_after_rm_is_watched_again() {
    let rig = with_a_kept_receipt().await;
    keeping(&rig, &["rm", "s3://lab/file"]).await.ok();
    plant(&rig, "file", &fs::read(rig.path("file")).unwrap()).await;
    plant(&rig, "other", b"so that the folder is never empty").await;
    keeping(&rig, &["audit", "s3://lab"]).await.ok();
    rig.s3().delete(BUCKET, "file").await.unwrap();
    assert!(!keeping(&rig, &["audit", "s3://lab"]).await.succeeded, "the removal went unnoticed");
}

#[tokio::test]
async fn audit_and_renew_keep_the_receipt_of_a_later_version_only_if_it_has_the_same_bytes() {
    let rig = keep_receipts_at(three_nodes().start().await).await;
    rig.cli(["treasury", "issue", &rig.network().key().public().to_string(), "1000000"]).await.ok();
    let save_again = async |bytes: &[u8]| {
        plant(&rig, "file", bytes).await;
        let version =
            rig.s3().receipt(BUCKET, "file").await.unwrap().claim.entry.label.version_id();
        rig.path(format!("kept/lab/file.{version}.receipt"))
    };
    let commands = [&["audit", "s3://lab/file"][..], &["renew", "s3://lab/file", "--until=9"]];
    for command in commands {
        let receipt = save_again(&fs::read(rig.path("file")).unwrap()).await;
        keeping(&rig, command).await.ok();
        assert!(receipt.exists(), "{command:?} left the lab with a receipt that is not renewed");
    }
    let receipt = save_again(&random_bytes(1000)).await;
    for command in commands {
        assert!(!keeping(&rig, command).await.succeeded && !receipt.exists());
    }
}

#[tokio::test]
async fn a_key_that_has_only_ever_audited_watches_files_as_the_first_key_does() {
    let rig = with_a_kept_receipt().await;
    let with_key = async |id: &str, secret: &str, args: &[&str]| {
        let mut command = rig.command(binary());
        command.env("AWS_ACCESS_KEY_ID", id).env("AWS_SECRET_ACCESS_KEY", secret);
        Ran::of(command.args(args).arg("--receipts=kept")).await
    };
    let scope = Scope { access: Access::ReadWrite, bucket: None, ..Scope::default() };
    let key = Tenants::edit(&config(&rig).tenants_file, |it| it.issue_key("lab", scope)).unwrap();
    let as_second = async |args: &[&str]| with_key(&key.id, key.secret.expose(), args).await;
    let (other, s3) = rig.add_tenant("other", Credits(1_000_000_000_000));
    wait_for("the new key", async || s3.account().await.is_ok()).await;

    // Another tenant's deletion does not excuse the absence of the lab's file of that name.
    for args in [&["put", "filed", "s3://lab/"][..], &["rm", "s3://lab/filed"]] {
        with_key(&other.id, other.secret.expose(), &[args, &["--tenant=other"]].concat())
            .await
            .ok();
    }
    despite_slow_down(async || rig.s3().delete(BUCKET, "filed").await).await;
    as_second(&AUDIT).await.fails_with("1 of 2 files did not pass");

    keeping(&rig, &["rm", "s3://lab/file"]).await.ok();
    plant(&rig, "file", &fs::read(rig.path("file")).unwrap()).await;
    as_second(&["audit", "s3://lab/file"]).await.ok();
    let version = rig.s3().receipt(BUCKET, "file").await.unwrap().claim.entry.label.version_id();
    assert!(rig.path(format!("kept/lab/file.{version}.receipt")).exists(), "it was not kept");
    despite_slow_down(async || rig.s3().delete(BUCKET, "file").await).await;
    as_second(&AUDIT).await.fails_with("2 of 2 files did not pass");
}

#[tokio::test]
async fn accepting_deletions_never_sets_aside_the_receipt_of_a_file_that_is_listed() {
    let rig = with_a_kept_receipt().await;
    let with_key = async |id: &str, secret: &str, args: &[&str]| {
        let mut command = rig.command(binary());
        command.env("AWS_ACCESS_KEY_ID", id).env("AWS_SECRET_ACCESS_KEY", secret);
        Ran::of(command.args(args).arg("--receipts=kept")).await
    };
    let scope = Scope { access: Access::ReadWrite, bucket: None, ..Scope::default() };
    let key = Tenants::edit(&config(&rig).tenants_file, |it| it.issue_key("lab", scope)).unwrap();
    let as_second = async |args: &[&str]| with_key(&key.id, key.secret.expose(), args).await;
    let (other, s3) = rig.add_tenant("other", Credits(1_000_000_000_000));
    wait_for("the new key", async || s3.account().await.is_ok()).await;
    with_key(
        &other.id,
        other.secret.expose(),
        &["put", "filed", "s3://lab/file", "--tenant=other"],
    )
    .await
    .ok();

    // The other tenant's version is the higher.
    let accept = ["audit", "s3://lab", "--accept-deletions"];
    as_second(&accept).await.ok();
    keeping(&rig, &accept).await.ok();
    keeping(&rig, &AUDIT).await.ok();

    despite_slow_down(async || rig.s3().delete(BUCKET, "file").await).await;
    let ran = as_second(&["audit", "s3://lab", "--tenant=lab"]).await;
    assert!(!ran.succeeded, "the removal went unnoticed");
    ran.fails_with("1 of 2 files did not pass");
}

#[tokio::test]
async fn get_with_a_masked_receipt_leaves_the_sealed_one_in_the_folder() {
    let rig = stand_in().await;
    fs::write(rig.path("file"), "bytes").unwrap();
    let line: Value = rig.cli(["put", "file", "s3://lab/", "--json"]).await.json();
    let kept = line["receipt"].as_str().unwrap();
    fs::copy(kept, rig.path("masked")).unwrap();
    rig.cli(["put", "file", "s3://lab/", "--wait-sealed"]).await.ok();
    rig.cli(["get", "masked", "file"]).await.ok();
    let kept: Receipt = serde_json::from_slice(&fs::read(kept).unwrap()).unwrap();
    assert!(kept.form() == Form::Sealed, "the sealed receipt was replaced");
}

#[tokio::test]
async fn an_rm_that_never_arrived_does_not_excuse_a_removal_by_someone_else() {
    let rig = with_a_kept_receipt().await;
    for (url, verdict) in
        [("s3://lab/file", Verdict::HangUp), ("s3://lab/filed", Verdict::LoseAnswer)]
    {
        let judge = |line: &str| if line.starts_with("DELETE") { verdict } else { Verdict::Carry };
        intercepted(&rig, &["rm", url, "--receipts=kept"], judge)
            .await
            .fails_with("no whole answer");
    }
    despite_slow_down(async || rig.s3().delete(BUCKET, "file").await).await;
    plant(&rig, "other", b"so that the folder is never empty").await;
    // The tombstone of the deletion that did arrive has its id even after a rebuild.
    rig.restart_gateway(Process::empty_data_dir).await;
    rig.wait_for_gateway().await;

    keeping(&rig, &["get", "s3://lab", "out"]).await.fails_with("no longer lists 1 file");
    keeping(&rig, &AUDIT).await.fails_with("1 of 2 files did not pass");
    assert_eq!(audited(&rig), ["s3://lab/file", "s3://lab/other"]);
}

#[tokio::test]
async fn one_bad_file_does_not_stop_get_or_renew_of_its_folder() {
    let rig = three_nodes().start().await;
    fs::create_dir(rig.path("in")).unwrap();
    for name in ["in/damaged", "in/overwritten", "in/sound"] {
        fs::write(rig.path(name), random_bytes(1000)).unwrap();
    }
    let lines: Vec<Value> = rig.cli(["put", "in", "s3://lab/", "--json"]).await.json_lines();
    let damaged = lines.iter().find(|it| it["url"] == "s3://lab/damaged").unwrap();
    fs::write(damaged["receipt"].as_str().unwrap(), "{").unwrap();
    rig.cli(["get", "s3://lab", "out"]).await.fails_with("s3://lab/damaged: your receipt");
    assert!(rig.path("out/sound").exists() && !rig.path("out/damaged").exists());

    plant(&rig, "overwritten", b"by someone else").await;
    let ran = rig.cli(["renew", "s3://lab"]).await;
    ran.fails_with("2 of 3 files failed");
    assert!(ran.stdout.contains("s3://lab/sound is kept"), "{ran:?}");
    assert!(ran.stderr.contains("is damaged") && ran.stderr.contains("has other bytes"), "{ran:?}");

    let network = rig.network();
    rig.cli(["treasury", "issue", &network.key().public().to_string(), "1000000000"]).await.ok();
    let sound = rig.s3().receipt(BUCKET, "sound").await.unwrap();
    let until = sound.ends().after(2);
    let ran = rig.cli(["renew", "s3://lab", &format!("--until={until}")]).await;
    ran.fails_with("s3://lab/overwritten");
    let sector = Locate(sound.claim.record.place.sector);
    let located = network.ask_until(Committee::quorum, &sector, PATIENCE).await.unwrap();
    assert_eq!(located.unwrap().ends, until);
}
