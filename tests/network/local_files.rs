//! `get` destroys nothing that is saved nowhere, and no command vouches for what it has not checked.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::symlink;

use protocol::{Credits, Profile, VersionId};
use rig::{BUCKET, Ran, Rig, Setup, binary, small_profile, stand_in, wait_for};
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

/// A stand-in at which the lab has saved its folder `data`, with these files.
async fn with_saved(files: &[(&str, &str)]) -> Rig {
    save_at(stand_in().await, files).await
}

async fn save_at(rig: Rig, files: &[(&str, &str)]) -> Rig {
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
        get.env("LD_PRELOAD", rig::preload_list(&rig.path("no_case.so")));
        let ran = Ran::of(get.args(["get", from, &to, KEEPING, "--accept-changes"])).await;
        assert_names(&ran, "this disk ignores case");
        let fetched = fs::read_dir(rig.path(&to)).unwrap();
        let fetched = fetched.map(|file| fs::read_to_string(file.unwrap().path()).unwrap());
        assert_eq!(Vec::from_iter(fetched), ["temperatures"]);

        rig.cli(["get", from, &number.to_string(), KEEPING]).await.ok();
        let both = ["T", "t"].map(|name| read(&rig, &format!("{number}/{name}.csv")));
        assert_eq!(both, ["temperatures", "times"]);
    }
}

#[tokio::test]
async fn collecting_compares_a_folder_that_was_moved_into_place() {
    let rig = stand_in().await;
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

#[tokio::test]
async fn an_rm_is_recorded_for_a_version_that_a_renewal_made_since_its_listing() {
    let rig = with_saved(&[("gone", "1"), ("stays", "2")]).await;
    let renew_first = |line: &str| {
        if line.starts_with("DELETE") {
            let mut renew = rig.command(binary()).into_std();
            assert!(renew.args(["renew", FOLDERS[0], KEEPING]).status().unwrap().success());
        }
        Verdict::Carry
    };
    intercepted(&rig, &["rm", "s3://lab/data/gone", KEEPING], renew_first).await.ok();
    rig.cli(["get", FOLDERS[1], "out"]).await.ok();
    assert!(rig.path("out/stays").exists() && !rig.path("out/gone").exists());
}

#[tokio::test]
async fn a_key_for_a_folder_does_not_take_the_file_of_that_name_for_deleted() {
    let rig = with_saved(&[("notes", "monday")]).await;
    rig.cli(["put", "data/notes", FOLDERS[0], KEEPING]).await.ok();
    let issue = ["access-key", "issue", "s3://lab/data/", "--read-write", "--for=1d", "--json"];
    let key: Value = rig.cli(issue).await.json();
    let with_that_key = async |name| {
        let mut command = rig.command(binary());
        command.env("AWS_ACCESS_KEY_ID", key["access_key_id"].as_str().unwrap());
        command.env("AWS_SECRET_ACCESS_KEY", key["secret_access_key"].as_str().unwrap());
        let ran = Ran::of(command.args([name, FOLDERS[0], KEEPING, "--accept-deletions"])).await;
        assert!(!ran.stderr.contains("recorded the deletion"), "{name}: {}", ran.stderr);
        ran
    };
    with_that_key("receipts").await.ok();
    wait_for("a clean audit", async || with_that_key("audit").await.succeeded).await;
    assert_eq!(report(&rig)["files"].as_array().unwrap().len(), 2);

    rig.cli(["rm", "-r", FOLDERS[0], KEEPING]).await.ok();
    rig.cli(["get", "kept/lab", "out"]).await.ok();
    assert_eq!(read(&rig, "out/data"), "monday");
}

async fn get_with_no_genesis(rig: &Rig) -> Ran {
    let mut get = rig.command(binary());
    get.env_remove("LANTERNVAULT_NETWORK").args(["get", FOLDERS[0], "data", KEEPING]);
    Ran::of(get.arg(format!("--network-key={}", rig.network().genesis().key))).await
}

#[tokio::test]
async fn get_leaves_a_file_whose_only_receipt_has_ended() {
    let profile = Profile { open_windows: 1, term_windows: 4, ..small_profile() };
    let rig = Setup { profile, ..three_nodes() }.start().await;
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    rig.cli(["renewal", "s3://lab", "off"]).await.ok();
    write(&rig, "data/notes", "monday");
    rig.cli(["put", "data", FOLDERS[0], KEEPING]).await.ok();
    rig.wait_for_windows(rig.profile().open_windows + rig.profile().term_windows + 2).await;

    write(&rig, "later/notes", "tuesday");
    rig.cli(["put", "later", FOLDERS[0], KEEPING]).await.ok();
    let ran = rig.cli(["get", FOLDERS[0], "data", KEEPING]).await;
    for ran in [ran, get_with_no_genesis(&rig).await] {
        assert_eq!(read(&rig, "data/notes"), "monday");
        assert_names(&ran, "not shown to be kept");
    }
}

#[tokio::test]
async fn get_replaces_a_file_that_an_earlier_receipt_can_bring_back() {
    let rig = save_at(three_nodes().start().await, &[("notes", "monday")]).await;
    write(&rig, "later/notes", "tuesday");
    rig.cli(["put", "later", FOLDERS[0], KEEPING]).await.ok();
    rig.cli(["get", FOLDERS[0], "data", KEEPING]).await.ok();
    assert_eq!(read(&rig, "data/notes"), "tuesday");

    write(&rig, "data/notes", "monday");
    get_with_no_genesis(&rig).await.ok();
    assert_eq!(read(&rig, "data/notes"), "tuesday");

    write(&rig, "data/notes", "monday");
    for verifier in rig.verifiers() {
        verifier.kill().await;
    }
    rig.cli(["get", FOLDERS[1], "data"]).await.ok();
    assert_eq!(read(&rig, "data/notes"), "tuesday");
}

#[tokio::test]
async fn a_refusal_does_not_let_put_or_rm_act_with_another_tenant_s_key() {
    let rig = with_saved(&[("notes", "monday")]).await;
    let (key, s3) = rig.add_tenant("other", Credits(1_000_000_000));
    wait_for("the new key", async || s3.account().await.is_ok()).await;
    write(&rig, "data/notes", "theirs");
    let (put, mut theirs) = (["put", "data", FOLDERS[0]], rig.command(binary()));
    theirs.env("AWS_ACCESS_KEY_ID", &key.id).env("AWS_SECRET_ACCESS_KEY", key.secret.expose());
    Ran::of(theirs.args(put)).await.ok();

    for args in [put, ["rm", "s3://lab/data/notes", "--tenant=other"]] {
        let refusals = Cell::new(0);
        let refuse_twice = |line: &str| match line.contains("quote=")
            && refusals.replace(refusals.get() + 1) < 2
        {
            true => Verdict::Answer(503, "ServiceUnavailable"),
            false => Verdict::Carry,
        };
        let ran = intercepted(&rig, &args, refuse_twice).await;
        assert_eq!(rig.read("data/notes").await.unwrap(), "monday");
        assert_names(&ran, "this access key belongs to");
    }
}

#[tokio::test]
async fn receipts_and_rm_outlast_a_proxy_that_has_lost_the_gateway() {
    let rig = with_saved(&[("notes", "monday")]).await;
    for name in ["receipts", "rm"] {
        let spoilt = RefCell::new(BTreeSet::new());
        let spoil_each_once = |line: &str| match ["list-type=", "ends=", "DELETE"]
            .into_iter()
            .find(|it| line.contains(it))
        {
            Some(kind) if spoilt.borrow_mut().insert(kind) => Verdict::Answer(502, ""),
            _ => Verdict::Carry,
        };
        intercepted(&rig, &[name, "s3://lab/data/notes", KEEPING], spoil_each_once).await.ok();
    }
    assert_eq!(rig.s3().list(BUCKET, "").await.unwrap(), [""; 0]);
}

#[tokio::test]
async fn get_follows_no_link_that_appears_while_it_runs() {
    let rig = with_saved(&[("deep/notes", "monday")]).await;
    for folder in ["out", "private"] {
        fs::create_dir(rig.path(folder)).unwrap();
    }
    let link_meanwhile = |line: &str| {
        if line.contains("receipt=") {
            symlink(rig.path("private"), rig.path("out/deep")).unwrap();
        }
        Verdict::Carry
    };
    let ran = intercepted(&rig, &["get", FOLDERS[0], "out"], link_meanwhile).await;
    assert_eq!(fs::read_dir(rig.path("private")).unwrap().count(), 0);
    assert_names(&ran, "cannot write out/deep/notes");
}

#[tokio::test]
async fn put_follows_no_link_out_of_its_folder_that_appears_after_its_walk() {
    let rig = stand_in().await;
    for name in ["data/notes", "data/deep/notes", "data/stays", "private/notes"] {
        write(&rig, name, name);
    }
    let link_meanwhile = |line: &str| {
        if line.contains("list-type=") && !rig.path("data/notes").is_symlink() {
            for (name, target) in [("notes", "private/notes"), ("deep", "private")] {
                fs::rename(rig.path("data").join(name), rig.path(name)).unwrap();
                symlink(rig.path(target), rig.path("data").join(name)).unwrap();
            }
        }
        Verdict::Carry
    };
    let ran = intercepted(&rig, &["put", "data", FOLDERS[0]], link_meanwhile).await;
    assert_eq!(rig.s3().list(BUCKET, "").await.unwrap(), ["data/stays"]);
    assert_names(&ran, "outside the folder");
}

#[tokio::test]
async fn get_outlasts_a_balancer_that_gives_every_other_request_to_a_failing_gateway() {
    let rig = with_saved(&[("notes", "monday")]).await;
    let is_sound = Cell::new(false);
    let take_turns = |_: &str| match is_sound.replace(!is_sound.get()) {
        true => Verdict::Carry,
        false => Verdict::Answer(503, "ServiceUnavailable"),
    };
    intercepted(&rig, &["get", FOLDERS[0], "out"], take_turns).await.ok();
    assert_eq!(read(&rig, "out/notes"), "monday");
}

#[tokio::test]
async fn put_outlasts_a_proxy_that_has_no_connection_left() {
    let (rig, is_full) = (stand_in().await, Cell::new(true));
    write(&rig, "data/notes", "monday");
    let proxy = |line: &str| match line.starts_with("PUT /lab/data") && is_full.take() {
        true => Verdict::Answer(500, ""),
        false => Verdict::Carry,
    };
    intercepted(&rig, &["put", "data", FOLDERS[0]], proxy).await.ok();
    assert!(!is_full.get() && rig.read("data/notes").await.unwrap() == "monday");
}

#[tokio::test]
async fn audit_takes_back_the_deletion_of_a_version_that_the_gateway_still_lists() {
    let rig = with_saved(&[("notes", "monday")]).await;
    let receipt = fs::read_dir(rig.path(FOLDERS[1])).unwrap().next().unwrap().unwrap().path();
    let (mark, audit) = (receipt.with_extension("deleted"), ["audit", FOLDERS[0], KEEPING]);
    fs::write(&mark, "").unwrap();
    let ran = intercepted(&rig, &audit, |_| Verdict::MarkReadOnly).await;
    assert!(ran.stderr.contains("may be out of date"), "{ran:?}");
    assert!(mark.exists(), "a catalogue that may lack the deletion has overruled it");

    wait_for("a clean audit", async || rig.cli(audit).await.succeeded).await;
    assert!(!mark.exists(), "the audit has passed a file that a restore leaves out");
    rig.cli(["get", FOLDERS[1], "out"]).await.ok();
    assert_eq!(read(&rig, "out/notes"), "monday");
}

#[tokio::test]
async fn a_catalogue_that_may_lack_a_deletion_does_not_take_its_mark_away() {
    let rig = with_saved(&[("notes", "monday")]).await;
    let receipt = fs::read_dir(rig.path(FOLDERS[1])).unwrap().next().unwrap().unwrap().path();
    let mark = receipt.with_extension("deleted");
    fs::write(&mark, "").unwrap();
    for args in [&["get", FOLDERS[0], "out", KEEPING][..], &["receipts", FOLDERS[0], KEEPING]] {
        let ran = intercepted(&rig, args, |_| Verdict::MarkReadOnly).await;
        assert!(mark.exists() && ran.stderr.contains("lists it again"), "{ran:?}");
    }
}

/// The names in the lab's folder of receipts.
fn kept_names(rig: &Rig) -> BTreeSet<String> {
    let kept = fs::read_dir(rig.path(FOLDERS[1])).unwrap();
    kept.map(|it| it.unwrap().file_name().into_string().unwrap()).collect()
}

#[tokio::test]
async fn a_catalogue_that_may_lack_the_last_version_does_not_set_its_receipt_aside() {
    let rig = with_saved(&[("notes", "monday")]).await;
    let earlier = rig.s3().receipt(BUCKET, "data/notes").await.unwrap();
    let earlier: &str = serde_json::to_string(&earlier).unwrap().leak();
    write(&rig, "later/notes", "friday");
    rig.cli(["put", "later", FOLDERS[0], KEEPING]).await.ok();
    let show_earlier = |line: &str| match line.contains("receipt=") {
        true => Verdict::Serve(earlier),
        false if line.contains("ends=") => Verdict::Carry,
        false => Verdict::MarkReadOnly,
    };
    let get = ["get", FOLDERS[0], "data", KEEPING, "--accept-changes"];
    // With a copy of other bytes, `receipts` cannot make do with the receipt that it has.
    let collect = ["receipts", FOLDERS[0], "--data=data", KEEPING, "--accept-changes"];
    for args in [get, collect] {
        let ran = intercepted(&rig, &args, show_earlier).await;
        rig.cli(["get", FOLDERS[1], "out"]).await.ok();
        assert_eq!(read(&rig, "out/notes"), "friday", "after {}", args[0]);
        assert!(ran.stderr.contains("its receipt was not kept, since"), "{ran:?}");
    }
}

#[tokio::test]
async fn a_catalogue_that_may_lack_a_deletion_brings_back_no_version_that_has_no_receipt() {
    let rig = with_saved(&[("gone", "1"), ("stays", "2")]).await;
    let mark = |version| rig.path(format!("kept/lab/data/gone.{}.deleted", VersionId(version)));
    let first = rig.s3().receipt(BUCKET, "data/gone").await.unwrap().claim.entry.label.version;
    let second = rig.save("data/gone", &"1".into()).await.claim.entry.label.version;
    fs::write(mark(first), "").unwrap();
    // This is what an `rm` leaves if it hides the version that the catalogue has, or a later one.
    for hidden in [second, second + 1] {
        fs::write(mark(hidden), "").unwrap();
        let before = kept_names(&rig);
        for args in [
            &["get", FOLDERS[0], "copy", KEEPING][..],
            &["receipts", FOLDERS[0], KEEPING, "--accept-changes"],
            &["audit", FOLDERS[0], KEEPING],
        ] {
            let ran = intercepted(&rig, args, |_| Verdict::MarkReadOnly).await;
            assert_eq!(kept_names(&rig), before, "{ran:?}");
        }
        fs::remove_file(mark(hidden)).unwrap();
    }
    rig.cli(["get", FOLDERS[1], "out"]).await.ok();
    assert!(rig.path("copy/gone").exists() && !rig.path("out/gone").exists());

    // A version from after the deletion is kept, since this may be the last chance.
    let get = ["get", FOLDERS[0], "copy", KEEPING];
    let ran = intercepted(&rig, &get, |_| Verdict::MarkReadOnly).await;
    assert!(ran.stderr.contains("may be out of date"), "{ran:?}");
    rig.cli(["get", FOLDERS[1], "out"]).await.ok();
    assert_eq!(read(&rig, "out/gone"), "1");
}

#[tokio::test]
async fn put_at_a_gateway_that_may_be_stale_fails_only_if_a_restore_might_not_give_its_file() {
    let rig = with_saved(&[("notes", "monday")]).await;
    let put = ["put", "data", FOLDERS[0], KEEPING];
    write(&rig, "data/notes", "tuesday");
    intercepted(&rig, &put, |_| Verdict::MarkReadOnly).await.ok();

    write(&rig, &format!("kept/lab/data/notes.{}.deleted", VersionId(u64::MAX >> 1)), "");
    assert_names(&intercepted(&rig, &put, |_| Verdict::MarkReadOnly).await, "has recovered");
    rig.cli(put).await.ok();
}

/// Runs an `rm` of `data/gone` that gets no answer, and whose deletion arrives after `meanwhile`.
async fn rm_with_no_answer(rig: &Rig, meanwhile: impl Fn()) {
    let lose_answer = |line: &str| match line.starts_with("DELETE") {
        true => {
            meanwhile();
            Verdict::LoseAnswer
        }
        false => Verdict::Carry,
    };
    let ran = intercepted(rig, &["rm", "s3://lab/data/gone", KEEPING], lose_answer).await;
    assert_names(&ran, "no whole answer");
}

#[tokio::test]
async fn an_interrupted_rm_is_recorded_for_a_version_that_a_renewal_made_meanwhile() {
    let rig = with_saved(&[("gone", "1"), ("stays", "2")]).await;
    let renew = || {
        let mut renew = rig.command(binary()).into_std();
        assert!(renew.args(["renew", "s3://lab/data/gone", KEEPING]).status().unwrap().success());
    };
    let next = [&["rm", "s3://lab/data/gone", KEEPING][..], &["get", FOLDERS[0], "copy", KEEPING]];
    for args in next {
        rig.cli(["put", "data", FOLDERS[0], KEEPING]).await.ok();
        rm_with_no_answer(&rig, renew).await;
        let unsettled = rig.cli(["get", FOLDERS[1], "unsettled"]).await;

        let ran = rig.cli(args).await;
        rig.cli(["get", FOLDERS[1], "out"]).await.ok();
        assert!(rig.path("out/stays").exists() && !rig.path("out/gone").exists(), "{ran:?}");
        assert!(unsettled.stderr.contains("never finished"), "{unsettled:?}");
    }
}

#[tokio::test]
async fn an_interrupted_rm_does_not_excuse_the_removal_of_a_file_that_was_saved_after_it() {
    let rig = with_saved(&[("gone", "1"), ("stays", "2")]).await;
    let get = ["get", FOLDERS[0], "copy", KEEPING];
    rm_with_no_answer(&rig, || ()).await;
    rig.save("data/gone", &"1".into()).await;
    rig.cli(get).await.ok();
    rig.s3().delete(BUCKET, "data/gone").await.unwrap();
    assert_names(&rig.cli(get).await, "no longer lists 1 file");

    // A `put` takes the id back, so that not even a gateway which lies about the order can use it.
    assert!(kept_names(&rig).iter().any(|name| name.ends_with(".deleting")));
    rig.cli(["put", "data", FOLDERS[0], KEEPING]).await.ok();
    assert!(!kept_names(&rig).iter().any(|name| name.ends_with(".deleting")));
}

#[tokio::test]
async fn an_accepted_deletion_marks_the_version_that_it_hid_although_that_has_no_receipt() {
    let rig = with_saved(&[("audit", "1"), ("receipts", "1"), ("stays", "2")]).await;
    for name in ["audit", "receipts"] {
        let key = format!("data/{name}");
        let hidden = rig.save(&key, &"1".into()).await.claim.entry.label.version_id();
        rig.s3().delete(BUCKET, &key).await.unwrap();
        let ran = rig.cli([name, FOLDERS[0], KEEPING, "--accept-deletions"]).await;
        assert!(kept_names(&rig).contains(&format!("{name}.{hidden}.deleted")), "{ran:?}");
    }
}

#[tokio::test]
async fn an_rm_that_is_interrupted_after_its_answer_is_recorded_for_a_renewed_version() {
    let rig = with_saved(&[("gone", "1"), ("stays", "2")]).await;
    let rm = ["rm", "s3://lab/data/gone", KEEPING];
    let renew_and_interrupt = |line: &str| {
        if line.starts_with("DELETE") {
            let mut renew = rig.command(binary()).into_std();
            assert!(renew.args(["renew", rm[1], KEEPING]).status().unwrap().success());
        }
        if line.contains("versions=") { Verdict::HangUp } else { Verdict::Carry }
    };
    assert_names(&intercepted(&rig, &rm, renew_and_interrupt).await, "not all may be recorded");
    assert_names(&rig.cli(rm).await, "there is no file");
    rig.cli(["get", FOLDERS[1], "out"]).await.ok();
    assert!(rig.path("out/stays").exists() && !rig.path("out/gone").exists());
}
