//! A gateway can have the network certify any bytes under any checksum, so a lab checks the bytes.

use std::cell::Cell;
use std::fs;

use archive::Archive;
use cheat::{Liar, Payer};
use prometheus_client::registry::Registry;
use protocol::{Form, Label, Profile, Receipt};
use rig::{BUCKET, Ran, Rig, Setup, binary, random_bytes, small_profile, wait_for};
use serde_json::Value;

use crate::audit::{AUDIT, put, report};
use crate::damage::three_nodes;
use crate::interceptor::{Verdict, intercepted};

const RENEW: [&str; 2] = ["renew", "s3://lab/file"];

/// What a gateway saves with, under a key of its own.
async fn start_archive(rig: &Rig) -> (Archive, daemon::Jobs) {
    let mut registry = Registry::default();
    let mut jobs = daemon::Jobs::new(&mut registry);
    let network = Payer::new(rig).await.network;
    let archive = Archive::start(network, Default::default(), &mut registry, &mut jobs);
    archive.open_sectors(None, |_| async { true });
    wait_for("an open sector", async || archive.ready()).await;
    (archive, jobs)
}

/// A valid receipt for a file of zeros, under the name, size and checksum of `genuine`.
async fn hollow_copy(rig: &Rig, genuine: &Receipt, version: u64) -> Receipt {
    let (archive, _jobs) = start_archive(rig).await;
    let entry = &genuine.claim.entry;
    let label = Label { version, ..entry.label.clone() };
    let mut writer = archive.writer(&label.tenant, entry.size_bytes()).unwrap();
    writer.write(&vec![0; entry.size_bytes() as usize]).await.unwrap();
    let mut zeros =
        archive.save(label.clone(), Some(vec![writer.finish().unwrap()])).await.unwrap();
    zeros.claim.entry.content.as_mut().unwrap()[0].checksum = entry.parts()[0].checksum;
    let forged = archive.save(label, archive.reuse(&zeros).await).await.unwrap();
    client::verify(&forged, &rig.network().genesis().key).unwrap();
    forged
}

async fn through(rig: &Rig, liar: &Liar, args: &[&str]) -> Ran {
    Ran::of(rig.command(binary()).env("AWS_ENDPOINT_URL", liar.endpoint()).args(args)).await
}

fn kept_receipts(rig: &Rig) -> Vec<Vec<u8>> {
    let kept = fs::read_dir(rig.path("devnet/receipts").join(BUCKET)).unwrap();
    kept.map(|file| fs::read(file.unwrap().path()).unwrap()).collect()
}

#[tokio::test]
async fn zeros_under_the_files_checksum_pass_neither_renew_nor_audit() {
    let rig = three_nodes().start().await;
    put(&rig, "file").await;
    let genuine = rig.s3().receipt(BUCKET, "file").await.unwrap();
    let kept = kept_receipts(&rig);

    let version = genuine.claim.entry.label.version;
    for version in [version + 1, version] {
        let liar = Liar::substituting(&rig, hollow_copy(&rig, &genuine, version).await).await;
        through(&rig, &liar, &RENEW).await.fails_with("other bytes than your receipt");
        for audit in [&AUDIT[..], &["audit", "s3://lab", "--read"]] {
            through(&rig, &liar, audit).await.fails_with("did not pass");
            let file = &report(&rig)["files"][0];
            assert!(file["problem"].to_string().contains("other bytes"), "{file}");
            assert_eq!(file["checksums_checked"], false);
        }
        let paid = ["renew", "s3://lab/file", "--days=1"];
        through(&rig, &liar, &paid).await.fails_with("other bytes than your receipt");
        let fetched = through(&rig, &liar, &["receipt", "s3://lab/file", "--out=shown"]).await;
        assert!(fetched.stderr.contains("not the version that you have"), "{fetched:?}");
        assert!(kept_receipts(&rig) == kept);
    }
}

#[tokio::test]
async fn a_lab_with_no_receipt_of_its_own_still_catches_a_false_checksum() {
    let rig = three_nodes().start().await;
    let genuine = rig.save("file", &rig::random_bytes(50_000)).await;
    let forged = hollow_copy(&rig, &genuine, genuine.claim.entry.label.version + 1).await;
    let liar = Liar::substituting(&rig, forged).await;
    through(&rig, &liar, &RENEW).await.fails_with("other bytes");
    through(&rig, &liar, &["audit", "s3://lab", "--read"]).await.fails_with("did not pass");
    assert!(report(&rig)["files"][0]["problem"].to_string().contains("do not have the checksum"));
}

#[tokio::test]
async fn renew_keeps_a_receipt_that_reads_the_file_after_the_first_term() {
    let profile = Profile { open_windows: 1, term_windows: 8, ..small_profile() };
    let rig = Setup { profile, ..three_nodes() }.start().await;
    put(&rig, "file").await;
    let first = rig.s3().receipt(BUCKET, "file").await.unwrap();
    rig.wait_for_windows(4).await;
    let renewed: Value = rig.cli([&RENEW[..], &["--json"]].concat()).await.json();
    assert_eq!(kept_receipts(&rig).len(), 2);

    rig.gateways()[0].kill().await;
    wait_for("the first term to end", async || rig.status().await.window > first.ends()).await;
    rig.cli(["get", renewed["receipt"].as_str().unwrap(), "back"]).await.ok();
    assert!(fs::read(rig.path("back")).unwrap() == fs::read(rig.path("file")).unwrap());
}

/// A gateway saves a file again, under the same version, if its sector can give no sealed receipt.
#[tokio::test]
async fn wait_sealed_takes_a_new_copy_of_its_version_only_if_that_has_the_same_bytes() {
    let (rig, bytes) = (three_nodes().start().await, random_bytes(70_000));
    fs::write(rig.path("file"), &bytes).unwrap();
    let masked = rig.save("file", &bytes).await;
    assert_eq!(masked.form(), Form::Masked);
    let (archive, _jobs) = start_archive(&rig).await;
    let document = |receipt: &Receipt| &*serde_json::to_string(receipt).unwrap().leak();
    let wait_and_be_given = async |bytes: &[u8]| {
        let label = masked.claim.entry.label.clone();
        let mut writer = archive.writer(&label.tenant, bytes.len() as u64).unwrap();
        writer.write(bytes).await.unwrap();
        let copy = archive.save(label, Some(vec![writer.finish().unwrap()])).await.unwrap();
        let (copy, shown) = (archive.sealed(copy).await.unwrap(), Cell::new(document(&masked)));
        let gateway = |line: &str| {
            if line.contains("receipt=sealed") {
                shown.set(document(&copy));
            }
            if line.contains("receipt=") { Verdict::Serve(shown.get()) } else { Verdict::Carry }
        };
        let put = ["put", "file", "s3://lab/", "--wait-sealed", "--tenant=lab"];
        let ran = intercepted(&rig, &put, gateway).await;
        (ran, kept_receipts(&rig).contains(&document(&copy).into()))
    };
    let (ran, is_kept) = wait_and_be_given(&vec![0; bytes.len()]).await;
    assert!(!ran.succeeded && !is_kept, "{ran:?}");
    let (ran, is_kept) = wait_and_be_given(&bytes).await;
    assert!(ran.succeeded && is_kept, "{ran:?}");
}
