//! Disks that flip a bit, go back in time, fill up or vanish, on nodes that have several.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::path::PathBuf;

use bytes::Bytes;
use node::DiskConfig;
use protocol::Receipt;
use rig::{Process, Rig, Setup, allocated_bytes, random_bytes, wait_for};

const AMPLE_BYTES: u64 = 1 << 30;

/// Waits until each node that runs has on its disks as much as the ledger says, and no more.
pub(crate) async fn wait_until_disks_match_the_ledger(rig: &Rig) {
    for node in rig.nodes().iter().filter(|node| node.pid().is_some()) {
        wait_for("a disk to match the ledger", async || {
            let owed = rig.node_status(node).await.segments;
            node.metric(r#"node_segments{state="used"}"#).await == owed as f64
        })
        .await;
    }
}

/// Every sector is on the same three nodes, so that only healing can mend one.
async fn three_nodes() -> (Rig, Process) {
    let rig = Setup { nodes: 3, ..Setup::default() }.start().await;
    let node = rig.nodes().swap_remove(0);
    (rig, node)
}

/// Gives a node further disks, and leaves `first_bytes` of room on its first.
async fn add_disks<const N: usize>(rig: &Rig, node: &Process, first_bytes: u64) -> [PathBuf; N] {
    let paths = std::array::from_fn(|number| node.dir.join(format!("disk-{number}")));
    paths.iter().for_each(|path| fs::create_dir(path).unwrap());
    let disk = |path| DiskConfig { path, capacity_bytes: AMPLE_BYTES };
    let before = rig.node_status(node).await.capacity_segments;
    node.reconfigure(|config: &mut node::Config| {
        config.capacity_bytes = first_bytes;
        config.extra_disks = paths.clone().map(disk).into();
    })
    .await;
    wait_for("a new offer", async || {
        let status = rig.node_status(node).await;
        status.capacity_segments != before && status.present
    })
    .await;
    paths
}

async fn assert_it_alone_can_serve(rig: &Rig, node: &Process, receipt: &Receipt, bytes: &Bytes) {
    wait_until_disks_match_the_ledger(rig).await;
    for other in rig.nodes().iter().filter(|other| *other != node) {
        other.kill().await;
    }
    assert!(rig.read_by_receipt(receipt).await.unwrap() == bytes);
}

#[tokio::test]
async fn one_flipped_bit_is_found_and_mended_with_nobody_reading() {
    let (rig, node) = three_nodes().await;
    rig.save("file", &random_bytes(200_000)).await;
    rig.wait_until_tails_are_deleted().await;
    rig.gateways()[0].kill().await;
    let shelf = node.data_dir.join("shelf-0");
    let sound = fs::read(&shelf).unwrap();
    // The first byte, and the last that is not padding.
    let noise = sound.chunks(32).rposition(|label| !label.contains(&0)).unwrap() * 32;
    for at in [0, noise] {
        let file = File::options().write(true).open(&shelf).unwrap();
        file.write_all_at(&[sound[at] ^ 1], at as u64).unwrap();
        wait_for("the bit to be mended", async || fs::read(&shelf).unwrap() == sound).await;
    }
}

#[tokio::test]
async fn a_node_that_comes_back_with_an_old_disk_refills_it() {
    let (rig, node) = three_nodes().await;
    rig.save("old", &random_bytes(200_000)).await;
    let backup = rig.path("backup");
    node.snapshot(&backup).await;
    let bytes = random_bytes(1_000_000);
    let receipt = rig.save("new", &bytes).await;

    node.kill().await;
    fs::remove_dir_all(&node.data_dir).unwrap();
    fs::rename(backup, &node.data_dir).unwrap();
    node.restart().await;
    wait_for("healing", async || node.log().contains("healed")).await;
    assert_it_alone_can_serve(&rig, &node, &receipt, &bytes).await;
}

#[tokio::test]
async fn what_was_on_a_vanished_disk_is_made_again_on_the_others() {
    let (rig, node) = three_nodes().await;
    let [vanishing, staying] = add_disks(&rig, &node, 0).await;
    let bytes = random_bytes(3_000_000);
    let receipt = rig.save("file", &bytes).await;
    assert!([&vanishing, &staying].iter().all(|disk| disk.join("shelf-0").exists()));

    let before = allocated_bytes(&staying);
    node.while_frozen(|| fs::remove_dir_all(vanishing)).await.unwrap();
    wait_for("the disk to be missed", async || node.metric("node_absent_disks").await == 1.0).await;
    assert_it_alone_can_serve(&rig, &node, &receipt, &bytes).await;
    assert!(allocated_bytes(&staying) > before);
}

#[tokio::test]
async fn a_disk_that_turns_out_to_be_full_is_passed_over_for_another() {
    let (rig, node) = three_nodes().await;
    // It claims more room than the first, and every write to it fails for want of space.
    let [full] = add_disks(&rig, &node, AMPLE_BYTES / 2).await;
    symlink("/dev/full", full.join("shelf-0")).unwrap();
    let bytes = random_bytes(1_000_000);
    let receipt = rig.save("file", &bytes).await;
    assert!(node.log().contains("No space left"));
    assert_it_alone_can_serve(&rig, &node, &receipt, &bytes).await;
}

#[tokio::test]
async fn a_node_that_is_full_is_given_no_more_and_keeps_proving() {
    let rig = Setup { nodes: 4, regions: 4, ..Setup::default() }.start().await;
    let node = &rig.nodes()[0];
    let [] = add_disks(&rig, node, 2_000_000).await;
    let bytes = random_bytes(8_000_000);
    rig.save("file", &bytes).await;

    rig.wait_for_windows(1).await;
    let status = rig.node_status(node).await;
    assert!((1..=status.capacity_segments).contains(&status.segments), "{status:?}");
    assert!(rig.verdicts().await.iter().all(|verdict| verdict.passed));
    assert!(rig.read("file").await.unwrap() == bytes);
}
