//! A network after its checkpoints, its gateway's disk or its nodes have lost what they were told.

use std::fs;
use std::path::PathBuf;

use bytes::Bytes;
use client::Reader;
use client::health::{Footprint, HealthChecker};
use futures::future::join_all;
use protocol::calls::question::BalanceOf;
use protocol::calls::report::Verdict;
use protocol::{Action, Committee, Credits, PublicKey, Receipt, SecretKey};
use rig::{BUCKET, PATIENCE, Process, Ran, Rig, random_bytes, wait_for, wait_for_some};
use serde_json::{Value, json};

use crate::backups::{hurry_checkpoints, wait_until_first_blocks_are_gone};
use crate::damage::three_nodes;
use crate::endings::close_sectors;
use crate::gateway_faults::{copy_files, halt_ledger, s3api};
use crate::gateways::{first_answer, s3api_at};
use crate::keeping::move_to_new_nodes;
use crate::large_uploads::spooled_parts;
use crate::s3::{assert_refused, usage};

const GIFT: Credits = Credits(1_000_000_007);

/// What a network acknowledged in the moments before its verifiers and its gateway were killed.
pub(crate) struct Acknowledged {
    pub(crate) files: Vec<(&'static str, Bytes, Receipt)>,
    payee: PublicKey,
    verdicts: Vec<Verdict>,
}

impl Acknowledged {
    /// Saves the files that [`Self::then_crash`] overwrites and deletes.
    pub(crate) async fn prepare(rig: &Rig) {
        for key in ["deleted", "overwritten"] {
            rig.save(key, &random_bytes(1000)).await;
        }
    }

    /// The catalogue is lost in the crash.
    pub(crate) async fn then_crash(rig: &Rig) -> Self {
        let (s3, mut files) = (rig.s3(), Vec::new());
        rig.wait_for_windows(0).await;
        let payee = SecretKey::generate().public();
        rig.network().submit(Action::Issue { to: payee, amount: GIFT }).await.unwrap();
        for (key, size_bytes) in [("large", 1 << 20), ("overwritten", 2000)] {
            let bytes = random_bytes(size_bytes);
            files.push((key, bytes.clone(), rig.save(key, &bytes).await));
        }
        let verdicts = rig.verdicts().await;
        assert!(!verdicts.is_empty());
        s3.delete(BUCKET, "deleted").await.unwrap();
        join_all(rig.verifiers().iter().chain(&rig.gateways()).map(Process::kill)).await;
        rig.gateways()[0].empty_data_dir();
        Self { files, payee, verdicts }
    }

    /// The first answers are the right ones, every verdict stands, and nobody has been faulted.
    pub(crate) async fn assert_it_stands(&self, rig: &Rig) {
        let s3 = rig.s3();
        assert_eq!(first_answer(&s3, "deleted").await, None);
        for (key, bytes, receipt) in &self.files {
            assert!(first_answer(&s3, key).await.as_ref() == Some(bytes), "{key}");
            assert_eq!(s3.receipt(BUCKET, key).await.unwrap().claim.entry, receipt.claim.entry);
        }
        let listed = wait_for_some("a listing", async || s3.list(BUCKET, "").await.ok()).await;
        assert_eq!(listed, ["large", "overwritten"]);
        let (network, asked) = (rig.network(), BalanceOf(self.payee));
        assert_eq!(network.ask_until(Committee::quorum, &asked, PATIENCE).await, Ok(GIFT));
        rig.wait_for_gateway().await;
        rig.save("new", &random_bytes(1000)).await;
        rig.wait_for_windows(1).await;
        let verdicts = rig.verdicts().await;
        assert!(self.verdicts.iter().all(|verdict| verdicts.contains(verdict)), "{verdicts:?}");
        assert!(verdicts.iter().all(|verdict| verdict.passed), "{verdicts:?}");
    }
}

#[tokio::test]
async fn three_verifiers_with_empty_data_folders_and_no_backup_bring_everything_back() {
    let rig = three_nodes().start().await;
    Acknowledged::prepare(&rig).await;
    let acknowledged = Acknowledged::then_crash(&rig).await;
    let survivors = &rig.verifiers()[1..];
    survivors.iter().for_each(Process::empty_data_dir);
    join_all(survivors.iter().chain(&rig.gateways()).map(Process::restart)).await;
    acknowledged.assert_it_stands(&rig).await;
}

#[tokio::test]
async fn a_full_log_raises_an_alert_and_corrupt_checkpoints_still_lose_nothing() {
    let rig = three_nodes().start().await;
    let verifiers = rig.verifiers();
    Acknowledged::prepare(&rig).await;
    assert_eq!(verifiers[0].metric("verifier_needs_backup").await, 0.0);
    hurry_checkpoints(&rig, |config| config.max_log_mb = Some(0)).await;
    wait_until_first_blocks_are_gone(&rig).await;
    assert_eq!(verifiers[0].metric("verifier_needs_backup").await, 1.0);

    let acknowledged = Acknowledged::then_crash(&rig).await;
    verifiers.iter().for_each(|verifier| verifier.corrupt("checkpoint"));
    join_all(verifiers.iter().chain(&rig.gateways()).map(Process::restart)).await;
    acknowledged.assert_it_stands(&rig).await;
    assert!(verifiers.iter().any(|it| it.log().contains("replaying from the local backup")));
}

/// The files of a node's masked batches.
pub(crate) fn batch_files(node: &Process) -> Vec<PathBuf> {
    let files = fs::read_dir(node.data_dir.join("tails-1")).unwrap().flatten();
    files.filter(|it| it.metadata().is_ok_and(|it| it.len() > 0)).map(|it| it.path()).collect()
}

#[tokio::test]
async fn a_lone_gateway_serves_reads_however_often_it_restarts_during_a_halt() {
    let (rig, bytes) = (three_nodes().start().await, random_bytes(1000));
    rig.save("file", &bytes).await;
    let paused = halt_ledger(&rig);
    for _ in 0..3 {
        rig.restart_gateway(|_| ()).await;
        assert_eq!(first_answer(&rig.s3(), "file").await.unwrap(), bytes);
    }
    paused.iter().for_each(Process::resume);
    rig.wait_for_gateway().await;
    rig.save("later", &bytes).await;
}

/// Begins an upload to the key `f`, and gives the option that names it.
async fn begin_upload(rig: &Rig) -> String {
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    let begun = s3api(rig, "create-multipart-upload", &["--key=f"]).await;
    format!("--upload-id={}", begun["UploadId"].as_str().unwrap())
}

/// Sends the file `part`, and gives the option that lists it for a completion.
async fn send_part(rig: &Rig, id: &str, number: u32) -> String {
    let numbered = format!("--part-number={number}");
    let sent: Value = s3api(rig, "upload-part", &["--key=f", id, &numbered, "--body=part"]).await;
    let parts = json!({ "Parts": [{ "PartNumber": number, "ETag": sent["ETag"] }] });
    format!("--multipart-upload={parts}")
}

#[tokio::test]
async fn an_old_disk_does_not_undo_an_abort() {
    let rig = three_nodes().start().await;
    let (id, old_disk) = (begin_upload(&rig).await, rig.path("old disk"));
    fs::write(rig.path("part"), random_bytes(1000)).unwrap();
    let parts = send_part(&rig, &id, 1).await;
    let spooled = format!("spool/{}", id.trim_start_matches("--upload-id="));
    let copy_disk = |from: &std::path::Path, to: &std::path::Path| {
        copy_files(from, to);
        copy_files(&from.join(&spooled), &to.join(&spooled));
    };
    rig.restart_gateway(|gateway| copy_disk(&gateway.data_dir, &old_disk)).await;
    rig.wait_for_gateway().await;
    s3api_at(&rig, 0, &["abort-multipart-upload", "--key=f", &id]).await.ok();

    rig.restart_gateway(|gateway| {
        gateway.empty_data_dir();
        copy_disk(&old_disk, &gateway.data_dir);
    })
    .await;
    rig.wait_for_gateway().await;
    let completed = s3api_at(&rig, 0, &["complete-multipart-upload", "--key=f", &id, &parts]).await;
    completed.fails_with("NoSuchUpload");
    assert_refused(rig.read("f").await, (404, "NoSuchKey"));
}

#[tokio::test]
async fn an_upload_whose_early_part_is_lost_is_completed_once_the_part_is_sent_again() {
    let (rig, bytes) = (three_nodes().start().await, random_bytes(100_000));
    let id = begin_upload(&rig).await;
    fs::write(rig.path("part"), &bytes).unwrap();
    // A part is saved at once if its number times its size is over 16 MiB.
    send_part(&rig, &id, 200).await;
    wait_for("the part to be saved", async || spooled_parts(&rig) == 0).await;
    close_sectors(&rig).await;

    move_to_new_nodes(&rig).await;
    let parts = send_part(&rig, &id, 200).await;
    let complete = ["complete-multipart-upload", "--key=f", &id, &parts];
    wait_for("the completion", async || s3api_at(&rig, 0, &complete).await.succeeded).await;
    assert!(rig.read("f").await.unwrap() == bytes);
    assert_eq!(usage(&rig).spent, rig.s3().quote(&[100_000]).await.unwrap().price);
}

pub(crate) async fn until_shown_lost(rig: &Rig, file: &Footprint) {
    wait_for("the loss to show", async || {
        let health = HealthChecker::new(Reader::new(rig.network()), PATIENCE);
        matches!(health.is_kept(file).await, Ok(false))
    })
    .await;
}

#[tokio::test]
async fn a_completion_asks_for_an_early_part_that_the_network_has_lost() {
    let (rig, bytes) = (three_nodes().start().await, random_bytes(100_000));
    let id = begin_upload(&rig).await;
    fs::write(rig.path("part"), &bytes).unwrap();
    let parts = send_part(&rig, &id, 200).await;
    wait_for("the part to be saved", async || spooled_parts(&rig) == 0).await;
    // It is on the same nodes as the part.
    let witness = Footprint::of(&rig.save("witness", &"bytes".into()).await);
    close_sectors(&rig).await;
    move_to_new_nodes(&rig).await;
    wait_for("a save", async || rig.s3().put(BUCKET, "new", "bytes".into()).await.is_ok()).await;
    until_shown_lost(&rig, &witness).await;
    rig.wait_for_windows(2).await;

    let complete = ["complete-multipart-upload", "--key=f", &id, &parts];
    s3api_at(&rig, 0, &complete).await.fails_with("PartUnavailable");
    send_part(&rig, &id, 200).await;
    wait_for("the completion", async || s3api_at(&rig, 0, &complete).await.succeeded).await;
    assert!(rig.read("f").await.unwrap() == bytes);
}

#[tokio::test]
async fn a_tenant_without_credit_cannot_abort_uploads_without_end() {
    let rig = three_nodes().start().await;
    let (key, s3) = rig.add_tenant("broke", Credits::ZERO);
    s3.ensure_bucket(BUCKET).await.unwrap();
    let call = async |words: &[&str]| {
        let mut aws = rig.command("aws");
        aws.env("AWS_CONFIG_FILE", "/dev/null").env_remove("AWS_PROFILE");
        aws.env("AWS_ACCESS_KEY_ID", &key.id).env("AWS_SECRET_ACCESS_KEY", key.secret.expose());
        Ran::of(aws.arg("s3api").args(words).args(["--bucket=lab", "--key=f"])).await
    };
    for _ in 0..8 {
        let begun: Value = call(&["create-multipart-upload"]).await.json();
        let id = format!("--upload-id={}", begun["UploadId"].as_str().unwrap());
        call(&["abort-multipart-upload", &id]).await.ok();
    }
    call(&["create-multipart-upload"]).await.fails_with("AccountProblem");
}
