//! Receipts run ahead of the ledger, and stand whatever happens to the verifiers meanwhile.

use std::fs;

use bytes::Bytes;
use cheat::{Treachery, corrupt};
use futures::future::join_all;
use rig::{BUCKET, Process, Rig, random_bytes, wait_for};

use crate::damage::three_nodes;
use crate::gateways::first_answer;
use crate::verifiers::wait_until_it_answers;

const JOURNAL: [&str; 2] = ["secrets/lanes.sqlite", "secrets/lanes.sqlite-wal"];

/// Saves a few files in a row, so that the last are ahead of the ledger.
async fn save_some(rig: &Rig, prefix: &str) -> Vec<(String, Bytes)> {
    let files = Vec::from_iter((0..4).map(|it| (format!("{prefix}-{it}"), random_bytes(1000))));
    wait_for("a bucket", async || rig.s3().ensure_bucket(BUCKET).await.is_ok()).await;
    for (key, bytes) in &files {
        wait_for("an upload", async || rig.s3().put(BUCKET, key, bytes.clone()).await.is_ok())
            .await;
    }
    files
}

async fn assert_a_rebuild_finds(rig: &Rig, files: &[(String, Bytes)]) {
    let gateway = &rig.gateways()[0];
    gateway.kill().await;
    gateway.empty_data_dir();
    gateway.restart().await;
    for (key, bytes) in files {
        assert!(first_answer(&rig.s3(), key).await.as_ref() == Some(bytes), "{key}");
    }
}

#[tokio::test]
async fn receipts_stand_when_every_verifier_is_killed_and_one_loses_its_journal() {
    let rig = three_nodes().start().await;
    let (verifiers, files) = (rig.verifiers(), save_some(&rig, "before").await);
    join_all(verifiers.iter().map(Process::kill)).await;
    fs::remove_file(verifiers[0].file(JOURNAL[0])).unwrap();
    join_all(verifiers.iter().map(Process::restart)).await;
    assert_a_rebuild_finds(&rig, &files).await;

    // It votes in later lanes, which now need it.
    wait_until_it_answers(&rig, &verifiers[0]).await;
    rig.wait_for_windows(1).await;
    verifiers[3].kill().await;
    save_some(&rig, "after").await;
}

#[tokio::test]
async fn a_verifier_whose_journal_alone_is_put_back_learns_that_from_a_witness() {
    let rig = three_nodes().start().await;
    let verifiers = rig.verifiers();
    let (victim, [journal, log]) = (&verifiers[0], JOURNAL.map(|it| verifiers[0].file(it)));
    // Every receipt now has the victim's share.
    verifiers[3].kill().await;
    let mut files = save_some(&rig, "before").await;
    let copy = || [&journal, &log].map(|path| (path, fs::read(path).unwrap()));
    let copies = victim.while_frozen(copy).await;
    files.extend(save_some(&rig, "after").await);

    victim.kill().await;
    copies.into_iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    join_all([victim, &verifiers[3]].map(Process::restart)).await;
    wait_for("it to notice", async || victim.log().contains("in lanes have been rolled back"))
        .await;
    assert_a_rebuild_finds(&rig, &files).await;
    assert!(verifiers[1..].iter().all(|it| !it.log().contains("in lanes have been rolled back")));
}

async fn receipts_stand_against(treachery: Treachery) {
    let rig = three_nodes().start().await;
    let liar = &rig.verifiers()[0];
    corrupt(liar, treachery, &[]).await;
    let votes = async |kind| liar.metric(&format!(r#"lane_votes_total{{kind="{kind}"}}"#)).await;
    wait_for("a lie", async || liar.metric("lies_total").await > 0.0).await;
    let files = save_some(&rig, "file").await;
    // Taking the lease again freezes the lane.
    rig.gateways()[0].kill().await;
    rig.gateways()[0].restart().await;
    wait_for("a false tip", async || votes("tip").await > 0.0).await;
    rig.wait_for_gateway().await;
    rig.wait_until_sealed().await;
    for (key, bytes) in files {
        let receipt = rig.s3().receipt(BUCKET, &key).await.unwrap();
        assert!(rig.read_by_receipt(&receipt).await.unwrap() == bytes, "{key}");
    }
}

#[tokio::test]
async fn an_empty_tip_hides_no_receipt() {
    receipts_stand_against(Treachery::Bursts).await;
}

#[tokio::test]
async fn bad_shares_and_an_invented_tip_change_nothing() {
    receipts_stand_against(Treachery::Equivocates).await;
}
