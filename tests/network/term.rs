//! What a long term brings: members that have all changed, history that is pruned, and an end.

use std::collections::BTreeSet;

use protocol::{Action, Credits, Profile, SecretKey, Window};
use rig::{BUCKET, Process, Rig, Setup, allocated_bytes, random_bytes, small_profile, wait_for};

use crate::disks::wait_until_disks_match_the_ledger;

#[tokio::test]
async fn a_receipt_outlives_every_founding_verifier_its_nodes_and_the_gateways_disk() {
    let (rig, bytes) = (Setup::default().start().await, random_bytes(10_000));
    let receipt = rig.save("file", &bytes).await;
    for founder in rig.verifiers() {
        rig.replace_verifier(&founder).await;
        if founder.pid().is_some() {
            founder.kill().await;
        }
    }

    // Whoever starts now with an empty disk finds nobody that the genesis names.
    rig.gateways()[0].kill().await;
    let holders = rig.holders(&receipt);
    for node in rig.nodes().iter().filter(|node| !holders.contains(node)) {
        node.kill().await;
        node.empty_data_dir();
        node.restart().await;
    }
    for node in &holders {
        node.kill().await;
        node.empty_data_dir();
        wait_for("a repair", async || rig.node_status(node).await.replicas == 0).await;
    }
    assert!(rig.read_by_receipt(&receipt).await.unwrap() == bytes);

    rig.gateways()[0].empty_data_dir();
    rig.gateways()[0].restart().await;
    rig.wait_for_gateway().await;
    assert!(rig.read("file").await.unwrap() == bytes);
}

#[tokio::test]
async fn the_end_of_a_term_frees_the_disks_and_leaves_nothing_in_escrow() {
    let profile = Profile { open_windows: 8, term_windows: 2, ..small_profile() };
    let rig = Setup { profile, ..Setup::default() }.start().await;
    let receipt = rig.save("file", &random_bytes(1_000_000)).await;
    rig.gateways()[0].kill().await;
    rig.wait_until_sealed().await;
    let shelves = || -> u64 {
        rig.nodes().iter().map(|node| allocated_bytes(node.data_dir.join("shelf-0"))).sum()
    };
    assert!(shelves() >= 3_000_000);

    wait_for("the sectors to end", async || rig.status().await.sectors == 0).await;
    wait_until_disks_match_the_ledger(&rig).await;
    wait_for("the space to be given back", async || shelves() == 0).await;
    let status = rig.status().await;
    assert!(status.window > receipt.ends());
    assert_eq!((status.escrow, status.sealed_bytes), (Credits::ZERO, 0));
    assert!(rig.verdicts().await.iter().all(|verdict| verdict.passed));
    rig.read_by_receipt(&receipt).await.unwrap_err().fails_with("term");
}

/// Hurries the ledger on to a checkpoint, and says what the verifier's history took up at most on
/// the way. The checkpoint and the backup are left out: each is as large as the ledger, however old that is.
async fn most_bytes_until(rig: &Rig, verifier: &Process, height: u64) -> u64 {
    let (network, to, mut most) = (rig.network(), SecretKey::generate().public(), 0);
    let folders = [verifier.dir.join("secrets/blocks"), verifier.dir.join("secrets/votes")];
    while verifier.metric("verifier_checkpoint_height").await < height as f64 {
        network.submit(Action::Issue { to, amount: Credits(1) }).await.unwrap();
        most = folders.iter().map(allocated_bytes).sum::<u64>().max(most);
    }
    most
}

#[tokio::test]
async fn a_verifiers_history_levels_off_and_what_is_pruned_is_not_missed() {
    let (rig, bytes) = (Setup::default().start().await, random_bytes(10_000));
    let receipt = rig.save("file", &bytes).await;
    let verifiers = rig.verifiers();
    for verifier in &verifiers {
        verifier.reconfigure(|config: &mut verifier::Config| config.max_log_mb = Some(0)).await;
    }
    let window = rig.wait_for_windows(0).await;
    let verdicts = rig.verdicts().await;

    let start = verifiers[0].metric("verifier_height").await as u64;
    let early = most_bytes_until(&rig, &verifiers[0], start + 768).await;
    let late = most_bytes_until(&rig, &verifiers[0], start + 2304).await;
    assert!(late < early * 3 / 2, "from {early} bytes to {late}");

    assert!(verdicts.iter().any(|verdict| verdict.window == window));
    assert!(rig.verdicts().await.starts_with(&verdicts));
    assert!(rig.read_by_receipt(&receipt).await.unwrap() == bytes);
}

#[tokio::test]
async fn a_renewed_file_stays_hidden_after_the_term_of_what_hid_it() {
    let profile = Profile { open_windows: 3, term_windows: 8, ..small_profile() };
    let (rig, bytes) = (Setup { profile, ..Setup::default() }.start().await, random_bytes(1000));
    let (network, mut sectors) = (rig.network(), BTreeSet::new());
    rig.make_bucket_without_renewal(BUCKET).await;
    for key in ["kept", "deleted", "overwritten"] {
        sectors.extend(rig.save(key, &bytes).await.replicas().map(|(sector, _)| sector));
    }
    // A restart closes those sectors, so what follows has terms of its own.
    rig.restart_gateway(|_| ()).await;
    rig.wait_for_gateway().await;
    let (to, amount) = (network.key().public(), Credits(1 << 40));
    network.submit(Action::Issue { to, amount }).await.unwrap();
    for sector in sectors {
        network.submit(Action::Renew { sector, ends: Window(1000) }).await.unwrap();
    }
    rig.s3().delete(BUCKET, "deleted").await.unwrap();
    rig.save("overwritten", &random_bytes(1000)).await;
    rig.wait_for_windows(rig.profile().open_windows + rig.profile().term_windows + 1).await;

    rig.restart_gateway(Process::empty_data_dir).await;
    rig.wait_for_gateway().await;
    assert_eq!(rig.s3().list(BUCKET, "").await.unwrap(), ["kept"]);
}
