//! `get` destroys nothing that is saved nowhere, and no command vouches for what it has not checked.

use std::fs;

use rig::{BUCKET, Ran, Rig, binary, wait_for};
use serde_json::Value;

use crate::audit::{AUDIT, report};
use crate::damage::three_nodes;
use crate::interceptor::{Verdict, intercepted};
use crate::nightly_jobs::assert_names;

const KEEPING: &str = "--receipts=kept";
const FOLDERS: [&str; 2] = ["s3://lab/data", "kept/lab/data"];

fn write(rig: &Rig, name: &str, text: &str) {
    fs::create_dir_all(rig.path(name).parent().unwrap()).unwrap();
    fs::write(rig.path(name), text).unwrap();
}

fn read(rig: &Rig, name: &str) -> String {
    fs::read_to_string(rig.path(name)).unwrap()
}

/// A network on which the lab has saved its folder `data`, with these files.
async fn with_saved(files: &[(&str, &str)]) -> Rig {
    let rig = three_nodes().start().await;
    files.iter().for_each(|(name, text)| write(&rig, &format!("data/{name}"), text));
    rig.cli(["put", "data", FOLDERS[0], KEEPING]).await.ok();
    rig
}

#[tokio::test]
async fn get_leaves_edits_that_are_saved_nowhere() {
    let rig = with_saved(&[("notes", "monday"), ("other", "other")]).await;
    write(&rig, "data/notes", "tuesday");
    let get_in_vain = async |from, to, receipts| {
        let ran = rig.cli(["get", from, to, receipts]).await;
        assert_eq!(read(&rig, "data/notes"), "tuesday", "get {from} {to} {receipts}");
        assert_names(&ran, "--accept-changes");
    };
    for from in FOLDERS {
        fs::remove_file(rig.path("data/other")).unwrap();
        get_in_vain(from, "data", KEEPING).await;
        assert_eq!(read(&rig, "data/other"), "other");
    }
    get_in_vain(FOLDERS[0], "data", "--receipts=none").await;
    get_in_vain("s3://lab/data/notes", "data/", KEEPING).await;

    rig.save("data/notes", &"a colleague's".into()).await;
    get_in_vain(FOLDERS[0], "data", KEEPING).await;
    get_in_vain("s3://lab/data/notes", "data/notes", KEEPING).await;
    rig.cli(["get", FOLDERS[0], "data", KEEPING, "--accept-changes"]).await.ok();
    assert_eq!(read(&rig, "data/notes"), "a colleague's");
}

#[tokio::test]
async fn get_leaves_a_file_that_is_written_during_its_download() {
    let rig = with_saved(&[("notes", "monday")]).await;
    let write_meanwhile = |line: &str| {
        if line.starts_with("GET /lab/data/notes?") && !line.contains("receipt") {
            write(&rig, "out/notes", "tuesday");
        }
        Verdict::Carry
    };
    let ran = intercepted(&rig, &["get", FOLDERS[0], "out"], write_meanwhile).await;
    assert_eq!(read(&rig, "out/notes"), "tuesday");
    assert_names(&ran, "was written to meanwhile");
}

#[tokio::test]
async fn get_does_not_merge_two_files_on_a_disk_that_ignores_case() {
    let rig = with_saved(&[("T.csv", "temperatures"), ("t.csv", "times")]).await;
    write(&rig, "no_case.c", include_str!("no_case.c"));
    Ran::of(rig.command("cc").args(["-shared", "-fPIC", "-o", "no_case.so", "no_case.c"]))
        .await
        .ok();
    for (number, from) in FOLDERS.into_iter().enumerate() {
        let (to, mut get) = (format!("no-case/{number}"), rig.command(binary()));
        get.env("LD_PRELOAD", rig.path("no_case.so"));
        let ran = Ran::of(get.args(["get", from, &to, KEEPING, "--accept-changes"])).await;
        assert_names(&ran, "this disk ignores case");
        assert_eq!(read(&rig, &format!("{to}/t.csv")), "temperatures");

        rig.cli(["get", from, &number.to_string(), KEEPING]).await.ok();
        let both = ["T", "t"].map(|name| read(&rig, &format!("{number}/{name}.csv")));
        assert_eq!(both, ["temperatures", "times"]);
    }
}

#[tokio::test]
async fn collecting_compares_a_folder_that_was_moved_into_place() {
    let rig = three_nodes().start().await;
    write(&rig, "corrected/frame", "right");
    write(&rig, "data/frame", "wrong");
    rig.save("data/frame", &"wrong".into()).await;
    let compare = ["receipts", FOLDERS[0], "--data=data"];
    rig.cli(compare).await.ok();

    fs::remove_dir_all(rig.path("data")).unwrap();
    fs::rename(rig.path("corrected"), rig.path("data")).unwrap();
    assert_names(&rig.cli(compare).await, "data/frame is not shown to be saved");
}

#[tokio::test]
async fn a_second_rm_records_what_an_interrupted_one_deleted() {
    let rig = with_saved(&[("gone/sent", "1"), ("gone/unsent", "2"), ("stays", "3")]).await;
    let rm = ["rm", "-r", "s3://lab/data/gone", KEEPING];
    let interrupt = |line: &str| match line.strip_prefix("DELETE /lab/data/gone/") {
        Some(name) if name.starts_with("sent") => Verdict::LoseAnswer,
        Some(_) => Verdict::HangUp,
        None => Verdict::Carry,
    };
    assert_names(&intercepted(&rig, &rm, interrupt).await, "no whole answer");
    assert_eq!(rig.s3().list(BUCKET, "data/gone").await.unwrap(), ["data/gone/unsent"]);

    rig.cli(rm).await.ok();
    rig.cli(["get", FOLDERS[1], "out"]).await.ok();
    assert!(rig.path("out/stays").exists() && !rig.path("out/gone").exists());
}

#[tokio::test]
async fn an_audit_that_may_not_see_the_credit_does_not_say_that_files_are_renewed() {
    let rig = with_saved(&[("notes", "monday")]).await;
    let issue = ["access-key", "issue", "s3://lab", "--for=1d", "--json"];
    let key: Value = rig.cli(issue).await.json();
    let mut audit = rig.command(binary());
    audit.env("AWS_ACCESS_KEY_ID", key["access_key_id"].as_str().unwrap());
    audit.env("AWS_SECRET_ACCESS_KEY", key["secret_access_key"].as_str().unwrap()).args(AUDIT);
    wait_for("a clean audit", async || Ran::of(&mut audit).await.succeeded).await;
    assert_eq!(report(&rig)["files"][0]["renewal"], "unknown");
}

#[tokio::test]
async fn a_get_that_overlaps_an_rm_does_not_undo_its_record() {
    let rig = with_saved(&[("gone", "1"), ("stays", "2")]).await;
    let receipt = fs::read_dir(rig.path(FOLDERS[1])).unwrap().map(|it| it.unwrap().path()).min();
    let mark = receipt.unwrap().with_extension("deleted");
    // This is what an `rm` leaves if it ends while the last bytes are on their way.
    let mark_meanwhile = |line: &str| {
        if line.starts_with("GET /lab/data/gone?") {
            fs::write(&mark, "").unwrap();
        }
        Verdict::Carry
    };
    intercepted(&rig, &["get", FOLDERS[0], "copy", KEEPING], mark_meanwhile).await.ok();
    rig.cli(["get", FOLDERS[1], "out"]).await.ok();
    assert!(rig.path("out/stays").exists() && !rig.path("out/gone").exists());
}

#[tokio::test]
async fn an_rm_is_recorded_although_the_lab_s_first_receipt_is_still_on_its_way() {
    let rig = with_saved(&[("stays", "2")]).await;
    rig.save("data/gone", &"1".into()).await;
    // The link delivers the bytes only once the `rm` is over.
    let remove_meanwhile = |line: &str| {
        if !line.starts_with("GET /lab/data/gone?") || line.contains("receipt") {
            return Verdict::Carry;
        }
        let mut rm = rig.command(rig::binary()).into_std();
        assert!(rm.args(["rm", "s3://lab/data/gone", KEEPING]).status().unwrap().success());
        Verdict::Serve("1")
    };
    intercepted(&rig, &["get", FOLDERS[0], "copy", KEEPING], remove_meanwhile).await.ok();
    rig.cli(["get", FOLDERS[1], "out"]).await.ok();
    assert!(rig.path("out/stays").exists() && !rig.path("out/gone").exists());
}
