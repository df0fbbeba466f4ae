//! Disks that stay in their places, and fail some of what they are asked.

use std::os::unix::fs::symlink;
use std::path::Path;

use bytes::Bytes;
use node::store::RECORD_BYTES;
use protocol::Receipt;
use rig::{Process, Rig, random_bytes, wait_for};

use crate::disks::{preload, three_nodes};

/// Restarts a node so that [`harm`] reaches this folder.
async fn expose(rig: &Rig, node: &Process, folder: &Path) -> Process {
    let (mut node, link) = (node.clone(), rig.path("fault"));
    let variables = [("FAILING_FOLDER", folder), ("FAILING_FAULT", &link)];
    preload(rig, &mut node, include_str!("failing_disk.c"), variables).await;
    node
}

fn harm(rig: &Rig, fault: &str) {
    symlink(fault, rig.path("fault")).unwrap();
}

/// Saves and seals a file, and kills all nodes but the first.
async fn leave_with_one_holder(rig: &Rig, bytes: &Bytes) -> Receipt {
    let receipt = rig.save("last", bytes).await;
    rig.wait_until_tails_are_deleted().await;
    for other in &rig.nodes()[1..] {
        other.kill().await;
    }
    receipt
}

async fn wait_until_it_serves(rig: &Rig, node: &Process, receipt: &Receipt, bytes: &Bytes) {
    wait_for("a read", async || {
        assert!(node.pid().is_some(), "the node has stopped");
        rig.read_by_receipt(receipt).await.is_ok_and(|read| read == bytes)
    })
    .await;
}

#[tokio::test]
async fn a_last_holder_starts_and_serves_on_a_disk_that_will_not_sync() {
    let ((rig, node), bytes) = (three_nodes().await, random_bytes(200_000));
    let receipt = leave_with_one_holder(&rig, &bytes).await;
    harm(&rig, "sync");
    let node = expose(&rig, &node, &node.data_dir).await;
    wait_until_it_serves(&rig, &node, &receipt, &bytes).await;
}

#[tokio::test]
async fn a_record_that_cannot_be_read_in_either_table_hides_no_other() {
    let ((rig, node), bytes) = (three_nodes().await, random_bytes(200_000));
    rig.save("in the first slot", &random_bytes(1000)).await;
    rig.wait_until_tails_are_deleted().await;
    let receipt = leave_with_one_holder(&rig, &bytes).await;
    harm(&rig, &format!("bad /table- 0 {RECORD_BYTES}"));
    let node = expose(&rig, &node, &node.data_dir).await;
    wait_until_it_serves(&rig, &node, &receipt, &bytes).await;
}

#[tokio::test]
async fn a_segment_on_a_bad_block_is_healed_into_another_slot() {
    let ((rig, node), bytes) = (three_nodes().await, random_bytes(200_000));
    let receipt = rig.save("file", &bytes).await;
    rig.wait_until_tails_are_deleted().await;
    let shelf_bytes = || node.data_dir.join("shelf-0").metadata().unwrap().len();
    let end = shelf_bytes();
    harm(&rig, &format!("bad /shelf- {} {end}", end - 4096));
    let node = expose(&rig, &node, &node.data_dir).await;
    wait_for("another slot", async || shelf_bytes() > end).await;
    wait_for("three replicas", async || rig.status().await.under_replicated == 0).await;
    for other in &rig.nodes()[1..] {
        other.kill().await;
    }
    wait_until_it_serves(&rig, &node, &receipt, &bytes).await;
}
