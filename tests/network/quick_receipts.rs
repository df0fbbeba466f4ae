//! Receipts that do not wait for a seal, and all that has to work while a file is only masked.

use std::fs;
use std::time::Duration;

use bytes::Bytes;
use cheat::Payer;
use client::Network;
use futures::future::join_all;
use protocol::calls::report::GetStatus;
use protocol::calls::tails::BatchesOf;
use protocol::calls::verifier::Parcel;
use protocol::{Form, Profile, Receipt};
use rig::{
    BUCKET, PATIENCE, Process, Rig, Setup, random_bytes, small_profile, wait_for, wait_for_some,
};
use serde_json::Value;

use crate::audit::{AUDIT, put, report};
use crate::gateway_faults::copy_files;
use crate::gateways::first_answer;

/// No window closes during a test, so a small file stays masked until something completes its segment.
async fn with_long_windows() -> Rig {
    let profile = Profile { window_slots: 2400, ..small_profile() };
    Setup { profile, nodes: 3, ..Setup::default() }.start().await
}

/// The forms that `verify` gives for a receipt's replicas, once it has checked it against the bytes.
async fn verified_forms(rig: &Rig, receipt: &Receipt, bytes: &[u8]) -> Vec<String> {
    fs::write(rig.path("check.receipt"), serde_json::to_vec(receipt).unwrap()).unwrap();
    fs::write(rig.path("check.data"), bytes).unwrap();
    let verdict: Value =
        rig.cli(["verify", "check.receipt", "--data=check.data", "--json"]).await.json();
    let replicas = verdict["replicas"].as_array().unwrap();
    replicas.iter().map(|replica| replica["form"].as_str().unwrap().to_owned()).collect()
}

async fn assert_readable(rig: &Rig, receipt: &Receipt, bytes: &Bytes) {
    assert!(rig.read(&receipt.claim.entry.label.key).await.unwrap() == bytes);
    assert!(rig.read_by_receipt(receipt).await.unwrap() == bytes);
}

/// Files that share a batch, have one of their own, fill a segment, and span several sectors.
async fn save_assorted(rig: &Rig, prefix: &str) -> Vec<(String, Bytes)> {
    let segment_bytes = rig.profile().segment_bytes();
    let sizes = [20 * segment_bytes + 77, segment_bytes, 0, 1, 5000, 30_000];
    let mut files = Vec::new();
    for size in sizes {
        files.push((format!("{prefix}{size}"), random_bytes(size)));
        rig.save(&files[files.len() - 1].0, &files[files.len() - 1].1).await;
    }
    let together = Vec::from_iter((0..12).map(|n| (format!("{prefix}-{n}"), random_bytes(700))));
    join_all(together.iter().map(|(key, bytes)| rig.save(key, bytes))).await;
    files.extend(together);
    files
}

/// Empties the gateway's disk, and returns the receipts that it then gives, each of them checked.
async fn rebuild(rig: &Rig, files: &[(String, Bytes)]) -> Vec<Receipt> {
    rig.restart_gateway(Process::empty_data_dir).await;
    let (s3, network) = (rig.s3(), rig.network().genesis().key);
    let listed = wait_for_some("a listing", async || s3.list(BUCKET, "").await.ok()).await;
    assert_eq!(listed.len(), files.len(), "{listed:?}");
    let mut receipts = Vec::new();
    for (key, bytes) in files {
        assert!(first_answer(&s3, key).await.unwrap() == *bytes, "{key}");
        let receipt = s3.receipt(BUCKET, key).await.unwrap();
        client::verify_with_data(&receipt, &network, &bytes[..]).unwrap();
        receipts.push(receipt);
    }
    receipts
}

#[tokio::test]
async fn the_status_shows_masked_bytes_as_soon_as_there_is_a_receipt() {
    let rig = with_long_windows().await;
    rig.gateways()[0].stop().await;
    let payer = Payer::new(&rig).await;
    let status = async || payer.network.ask(&GetStatus, PATIENCE).await.unwrap();
    let sector = payer.open().await.unwrap();
    for segment in 0..3 {
        wait_for("every seal", async || status().await.masked_bytes == 0).await;
        let terms = payer.open_lane(&sector, segment).await.unwrap();
        let batch = payer.sign(&terms, None, 1);
        payer.send(&terms, &batch).await.unwrap();
        assert!(payer.has_receipt(&batch).await);
        assert_ne!(status().await.masked_bytes, 0);
        payer.complete(&sector, segment).await;
    }
}

#[tokio::test]
async fn a_file_is_verified_read_and_audited_while_masked_and_again_once_sealed() {
    let rig = with_long_windows().await;
    fs::write(rig.path("plate"), random_bytes(9000)).unwrap();
    let bytes = Bytes::from(fs::read(rig.path("plate")).unwrap());
    let line: Value = rig.cli(["put", "plate", "s3://lab/", "--json"]).await.json();
    assert_eq!(line["form"], "masked");
    let masked = rig.s3().receipt(BUCKET, "plate").await.unwrap();
    assert_eq!(verified_forms(&rig, &masked, &bytes).await, ["masked"; 3]);
    assert!(rig.cli(["verify", "check.receipt"]).await.ok().contains("is for masked replicas"));
    assert_readable(&rig, &masked, &bytes).await;
    wait_for("the ledger to list the file", async || {
        let status = rig.status().await;
        assert!(status.masked_bytes > 0 && status.sealed_bytes == 0, "{status:?}");
        status.masked_bytes >= 3 * 9000
    })
    .await;
    let audit = rig.cli(AUDIT).await;
    assert!(audit.succeeded && audit.stderr.contains("not sealed yet: 1 of 1"), "{audit:?}");
    assert_eq!(report(&rig)["files"][0]["form"], "masked");

    // The file is kept already, so it is not sent again, but it is waited for.
    let line: Value =
        rig.cli(["put", "plate", "s3://lab/", "--wait-sealed", "--json"]).await.json();
    assert_eq!((&line["skipped"], &line["form"]), (&true.into(), &"sealed".into()));
    let kept = fs::read(line["receipt"].as_str().unwrap()).unwrap();
    let sealed: Receipt = serde_json::from_slice(&kept).unwrap();
    assert_eq!(verified_forms(&rig, &sealed, &bytes).await, ["sealed"; 3]);
    assert_eq!(rig.s3().receipt(BUCKET, "plate").await.unwrap(), sealed);
    for receipt in [&masked, &sealed] {
        assert_readable(&rig, receipt, &bytes).await;
    }
    rig.cli(AUDIT).await.ok();
    assert_eq!(report(&rig)["files"][0]["form"], "sealed");
}

#[tokio::test]
async fn a_file_that_touches_a_sector_in_both_forms_is_not_shown_as_sealed() {
    let rig = with_long_windows().await;
    let bytes = random_bytes(9000);
    let masked = rig.save("original", &bytes).await;
    let sealed = rig.s3().sealed_receipt(BUCKET, "original").await.unwrap();
    let mut mixed = sealed.clone();
    mixed.claim.pieces = masked.claim.pieces;
    mixed.certificates.extend(masked.certificates);
    assert_eq!(verified_forms(&rig, &mixed, &bytes).await, ["masked"; 3]);

    // A copy shares the sealed pieces, but its entry is new.
    let copy = ["s3api", "copy-object", "--bucket=lab", "--key=copy", "--copy-source=lab/original"];
    rig.aws(copy).await.ok();
    let copy = rig.s3().receipt(BUCKET, "copy").await.unwrap();
    assert_eq!(copy.claim.pieces, sealed.claim.pieces);
    assert!(verified_forms(&rig, &copy, &bytes).await.contains(&"masked".into()));
    let copy = rig.s3().sealed_receipt(BUCKET, "copy").await.unwrap();
    assert!(verified_forms(&rig, &copy, &bytes).await.iter().all(|form| form == "sealed"));
}

#[tokio::test]
async fn a_tenant_that_waits_is_answered_only_once_all_three_have_sealed() {
    let rig = with_long_windows().await;
    rig.cli(["gateway", "tenant", "wait-sealed", "lab", "on"]).await.ok();
    for size in [100, 10 * rig.profile().segment_bytes() + 100] {
        let bytes = random_bytes(size);
        let receipt = rig.save(&size.to_string(), &bytes).await;
        assert!(verified_forms(&rig, &receipt, &bytes).await.iter().all(|form| form == "sealed"));
    }
    fs::write(rig.path("parts"), random_bytes(1000)).unwrap();
    let api = async |args: &[&str]| -> Value {
        rig.aws([&["s3api"], args, &["--bucket=lab", "--key=parts"]].concat()).await.json()
    };
    let upload = api(&["create-multipart-upload"]).await;
    let id = format!("--upload-id={}", upload["UploadId"].as_str().unwrap());
    let part = api(&["upload-part", &id, "--part-number=1", "--body=parts"]).await;
    let parts = serde_json::json!({ "Parts": [{ "PartNumber": 1, "ETag": part["ETag"] }] });
    api(&["complete-multipart-upload", &id, &format!("--multipart-upload={parts}")]).await;
    assert_eq!(rig.s3().receipt(BUCKET, "parts").await.unwrap().form(), Form::Sealed);
    api(&["copy-object", "--copy-source=lab/100"]).await;
    assert_eq!(rig.s3().receipt(BUCKET, "parts").await.unwrap().form(), Form::Sealed);

    rig.cli(["gateway", "tenant", "wait-sealed", "lab", "off"]).await.ok();
    assert_eq!(rig.save("quick", &random_bytes(100)).await.form(), Form::Masked);
}

#[tokio::test]
async fn a_rebuild_finds_every_batch_and_waits_for_no_seal() {
    let rig = with_long_windows().await;
    let mut files = save_assorted(&rig, "sealed").await;
    let s3 = rig.s3();
    for sealed in join_all(files.iter().map(|(key, _)| s3.sealed_receipt(BUCKET, key))).await {
        assert_eq!(sealed.unwrap().form(), Form::Sealed);
    }
    let sealed_files = files.len();
    files.extend(save_assorted(&rig, "masked").await);

    // A dead node seals nothing, so the open segments can never be certified as sealed.
    rig.nodes()[0].kill().await;
    let receipts = rebuild(&rig, &files).await;
    assert!(receipts[..sealed_files].iter().all(|receipt| receipt.form() == Form::Sealed));
    assert!(receipts[sealed_files..].iter().any(|receipt| receipt.form() == Form::Masked));
}

#[tokio::test]
async fn an_old_disk_catches_up_on_a_segment_that_has_grown_since_its_bookmark() {
    let rig = with_long_windows().await;
    let (gateway, old_disk, bytes) = (&rig.gateways()[0], rig.path("old disk"), random_bytes(10));
    let first = rig.save("first", &bytes).await.claim.record.place;
    let moves = async || gateway.metric(r#"job_runs_total{job="bookmark",outcome="ok"}"#).await;
    let before = moves().await;
    wait_for("the bookmark to pass the file", async || moves().await >= before + 2.0).await;
    gateway.while_frozen(|| copy_files(&gateway.data_dir, &old_disk)).await;
    let later = rig.save("later", &bytes).await.claim.record.place;
    assert_eq!((later.sector, later.index), (first.sector, first.index));

    rig.restart_gateway(|gateway| {
        gateway.empty_data_dir();
        copy_files(&old_disk, &gateway.data_dir);
    })
    .await;
    assert_eq!(first_answer(&rig.s3(), "later").await.unwrap(), bytes);
}

#[tokio::test]
async fn a_masked_receipt_is_audited_and_its_file_rebuilt_after_the_ledger_forgets_its_batch() {
    let rig = Setup { profile: small_profile(), nodes: 3, ..Setup::default() }.start().await;
    let mut files = save_assorted(&rig, "old").await;
    put(&rig, "own").await;
    files.push(("own".into(), fs::read(rig.path("own")).unwrap().into()));
    let network = rig.network();
    for (key, _) in &files {
        let receipt = rig.s3().receipt(BUCKET, key).await.unwrap();
        assert_eq!(receipt.form(), Form::Masked);
        let place = receipt.claim.record.place;
        let question = BatchesOf { sector: place.sector, segment: place.index };
        let is_forgotten =
            async || network.ask(&question, Duration::from_secs(10)).await == Ok(None);
        wait_for("the ledger to forget a segment's batches", is_forgotten).await;
    }
    rig.cli(AUDIT).await.ok();
    assert_eq!(report(&rig)["unsealed_files"], 0);
    assert_eq!(rig.s3().sealed_receipt(BUCKET, "own").await.unwrap().form(), Form::Sealed);
    assert!(rebuild(&rig, &files).await.iter().all(|receipt| receipt.form() == Form::Sealed));
}

#[tokio::test]
async fn a_masked_file_is_read_by_its_receipt_with_every_verifier_gone() {
    let rig = with_long_windows().await;
    let bytes = random_bytes(9000);
    let receipt = rig.save("file", &bytes).await;
    assert_eq!(rig.status().await.sealed_bytes, 0);
    join_all(rig.processes().iter().map(Process::kill)).await;
    rig.nodes()[0].restart().await;
    let read = wait_for_some("the node", async || rig.read_by_receipt(&receipt).await.ok()).await;
    assert!(read == bytes);
}

#[tokio::test]
async fn an_owner_can_demand_a_segment_that_is_still_filling() {
    let rig = with_long_windows().await;
    let bytes = random_bytes(9000);
    let receipt = rig.save("file", &bytes).await;
    assert_eq!(rig.status().await.sealed_bytes, 0);

    let owner = daemon::load_key(&rig.gateways()[0].dir.join("identity.key")).unwrap();
    let network = Network::new(rig.network().genesis().clone(), &owner);
    let record = &receipt.claim.record;
    let batch = record.place.batch(record.batch, rig.profile().segment_bytes());
    let has_batch = |parcel: &Parcel| {
        let root = parcel.roots.get(record.place.index as usize);
        root.and_then(|root| root.batches(&parcel.bytes)).is_some_and(|all| all.contains(&batch))
    };
    network.demand(record.place.sector, record.place.index, has_batch).await.expect("the segment");

    let later = random_bytes(100);
    assert_readable(&rig, &rig.save("later", &later).await, &later).await;
    assert_readable(&rig, &receipt, &bytes).await;
    assert!(rig.status().await.nodes.iter().all(|node| node.faulty_replicas == 0));
}

#[tokio::test]
async fn a_masked_read_is_exact_with_two_nodes_corrupted_and_an_error_with_three() {
    for corrupted in [2, 3] {
        let (rig, bytes) = (with_long_windows().await, random_bytes(30_000));
        let receipt = rig.save("file", &bytes).await;
        // Paused, so that none heals from one whose turn has yet to come.
        let nodes = &rig.nodes()[..corrupted];
        nodes.iter().for_each(Process::pause);
        for node in nodes {
            for file in fs::read_dir(node.data_dir.join("tails-1")).unwrap().flatten() {
                let mut stored = fs::read(file.path()).unwrap();
                if stored.len() > bytes.len() {
                    let middle = stored.len() / 2;
                    stored[middle] ^= 1;
                    fs::write(file.path(), stored).unwrap();
                }
            }
        }
        nodes.iter().for_each(Process::resume);

        let expected = Some(bytes).filter(|_| corrupted < 3);
        assert!(rig.read("file").await.ok() == expected);
        assert!(rig.read_by_receipt(&receipt).await.ok() == expected);
    }
}

#[tokio::test]
async fn an_old_catalogue_does_not_take_the_sealed_receipt_from_the_labs_folder() {
    let rig = with_long_windows().await;
    let gateway = &rig.gateways()[0];
    fs::write(rig.path("file"), "bytes").unwrap();
    let line: Value = rig.cli(["put", "file", "s3://lab/", "--json"]).await.json();
    let kept = || -> Receipt {
        serde_json::from_slice(&fs::read(line["receipt"].as_str().unwrap()).unwrap()).unwrap()
    };
    gateway.snapshot(&rig.path("old")).await;
    rig.cli(["put", "file", "s3://lab/", "--wait-sealed"]).await.ok();
    assert_eq!(kept().form(), Form::Sealed);

    gateway.stop().await;
    fs::remove_dir_all(&gateway.data_dir).unwrap();
    fs::rename(rig.path("old"), &gateway.data_dir).unwrap();
    gateway.restart().await;
    rig.wait_for_gateway().await;
    rig.cli(["get", "s3://lab/file", "fetched"]).await.ok();
    assert!(kept().form() == Form::Sealed, "the sealed receipt was replaced");
}

#[tokio::test]
async fn a_lab_that_asks_at_once_finds_each_receipted_batch_on_the_ledger() {
    let rig = with_long_windows().await;
    let payer = Payer::new(&rig).await;
    let lab = Network::new(payer.network.genesis().clone(), &protocol::SecretKey::generate());
    let sector = payer.open().await.unwrap();
    let (terms, mut last) = (payer.open_lane(&sector, 0).await.unwrap(), None);
    for count in 1..=6 {
        let batch = payer.sign(&terms, last.as_ref(), 1);
        payer.send(&terms, &batch).await.unwrap();
        assert!(payer.has_receipt(&batch).await);
        let listed = lab.ask(&BatchesOf { sector: sector.id, segment: 0 }, PATIENCE).await.unwrap();
        assert_eq!(listed.map(|it| it.batches.len()), Some(count));
        last = Some(batch);
    }
}
