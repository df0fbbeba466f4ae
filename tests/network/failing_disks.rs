//! Disks that stay in their places, and fail some of what they are asked.

use std::os::unix::fs::symlink;
use std::path::Path;

use bytes::Bytes;
use futures::future::join_all;
use node::store::RECORD_BYTES;
use protocol::Receipt;
use rig::{Process, Rig, Setup, random_bytes, wait_for};

use crate::disks::{add_disks, preload, save_patiently, three_nodes};
use crate::endings::close_sectors;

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
    let receipt = save_patiently(rig, "last", bytes).await;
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

#[tokio::test]
async fn uploads_avoid_a_node_that_cannot_sync_although_it_is_alone_in_its_region() {
    let (rig, node) = avoid_a_lone_node("sync").await;
    std::fs::remove_file(rig.path("fault")).unwrap();
    wait_for("its room", async || rig.node_status(&node).await.capacity_segments > 1000).await;
}

#[tokio::test]
async fn uploads_avoid_such_a_node_if_its_writes_hang() {
    let (rig, node) = avoid_a_lone_node("stall").await;
    wait_for("an empty offer", async || rig.node_status(&node).await.capacity_segments < 1000)
        .await;
}

#[tokio::test]
async fn such_a_node_offers_no_room_while_its_reads_fail() {
    let (rig, node) = avoid_a_lone_node("read").await;
    let room = async || rig.node_status(&node).await.capacity_segments;
    wait_for("an empty offer", async || room().await < 1000).await;
    std::fs::remove_file(rig.path("fault")).unwrap();
    wait_for("its room", async || room().await > 1000).await;
}

async fn avoid_a_lone_node(fault: &str) -> (Rig, Process) {
    let rig = Setup { nodes: 4, regions: 3, ..Setup::default() }.start().await;
    let node = &rig.nodes()[2];
    let [_sound] = add_disks(&rig, node, 1 << 30).await;
    let node = expose(&rig, node, &node.data_dir).await;
    let is_a_holder = async || {
        let receipt = save_patiently(&rig, "file", &random_bytes(1000)).await;
        rig.holders(&receipt).iter().any(|it| it.id == node.id)
    };
    wait_for("an upload to that node", is_a_holder).await;
    harm(&rig, fault);
    assert!(!is_a_holder().await);
    (rig, node)
}

#[tokio::test]
async fn a_hung_disk_stops_no_read_of_the_node_s_other_disk() {
    let ((rig, node), bytes) = (three_nodes().await, random_bytes(200_000));
    let on_first = rig.save("first", &bytes).await;
    rig.wait_until_tails_are_deleted().await;
    close_sectors(&rig).await;
    let [second] = add_disks(&rig, &node, 100 << 20).await;
    expose(&rig, &node, &second).await;
    let on_second = leave_with_one_holder(&rig, &random_bytes(1_000_000)).await;
    harm(&rig, "hang");
    assert!(rig.read_by_receipt(&on_second).await.is_err());
    assert!(rig.read_by_receipt(&on_first).await.unwrap() == bytes);
}

#[tokio::test]
async fn masked_batches_on_a_hung_first_disk_stop_no_read_of_the_second() {
    let ((rig, node), bytes) = (three_nodes().await, random_bytes(200_000));
    let [_second] = add_disks(&rig, &node, 100 << 20).await;
    expose(&rig, &node, &node.data_dir.join("tails-1")).await;
    let sealed = save_patiently(&rig, "sealed", &bytes).await;
    rig.wait_until_tails_are_deleted().await;
    let masked = save_patiently(&rig, "masked", &random_bytes(1000)).await;
    harm(&rig, "hang");
    join_all(rig.nodes()[1..].iter().map(Process::kill)).await;
    join_all((0..16).map(|_| rig.read_by_receipt(&masked))).await;
    assert!(rig.read_by_receipt(&sealed).await.unwrap() == bytes);
}

#[tokio::test]
async fn a_segment_is_healed_onto_another_disk_if_its_own_hangs_during_the_mend() {
    let ((rig, node), bytes) = (three_nodes().await, random_bytes(1000));
    let [second] = add_disks(&rig, &node, 100 << 20).await;
    let node = expose(&rig, &node, &second).await;
    let receipt = save_patiently(&rig, "file", &bytes).await;
    rig.wait_until_tails_are_deleted().await;
    harm(&rig, "stall");
    let size_bytes = |disk: &Path| disk.join("shelf-0").metadata().map_or(0, |it| it.len());
    let all_bytes = size_bytes(&node.data_dir) + size_bytes(&second);
    std::fs::write(second.join("shelf-0"), random_bytes(size_bytes(&second) as usize)).unwrap();
    wait_for("the healing", async || size_bytes(&node.data_dir) >= all_bytes).await;
    join_all(rig.nodes()[1..].iter().map(Process::kill)).await;
    wait_until_it_serves(&rig, &node, &receipt, &bytes).await;
}

#[tokio::test]
async fn a_block_that_is_slow_to_fail_stops_no_other_read_of_its_disk() {
    let ((rig, node), bytes) = (three_nodes().await, random_bytes(1000));
    let on_that_block = rig.save("in the first slot", &bytes).await;
    rig.wait_until_tails_are_deleted().await;
    let end = node.data_dir.join("shelf-0").metadata().unwrap().len();
    close_sectors(&rig).await;
    let receipt = leave_with_one_holder(&rig, &bytes).await;
    harm(&rig, &format!("stuck /shelf- {} {end}", end - 1));
    let node = expose(&rig, &node, &node.data_dir).await;
    _ = rig.read_by_receipt(&on_that_block).await;
    wait_for("a second try", async || node.log().contains("cannot heal a replica")).await;
    assert!(rig.read_by_receipt(&receipt).await.unwrap() == bytes);
}

#[tokio::test]
async fn a_bad_block_in_one_table_damages_no_segment_and_stops_no_seal() {
    let (rig, node) = three_nodes().await;
    rig.save("before", &random_bytes(1000)).await;
    rig.wait_until_tails_are_deleted().await;
    harm(&rig, "bad /table-mirror- 0 4096");
    let node = expose(&rig, &node, &node.data_dir).await;
    rig.wait_for_windows(1).await;
    assert!(!node.log().contains("a segment is damaged"));
    save_patiently(&rig, "after", &random_bytes(1000)).await;
    rig.wait_until_tails_are_deleted().await;
}

#[tokio::test]
async fn a_masked_batch_on_a_bad_block_is_healed_into_another_file() {
    let (rig, node) = three_nodes().await;
    let tails = node.data_dir.join("tails-1");
    let node = expose(&rig, &node, &tails).await;
    wait_for("a batch that is spoilt before its seal", async || {
        _ = std::fs::remove_file(rig.path("fault"));
        save_patiently(&rig, "file", &random_bytes(40_000)).await;
        let files = std::fs::read_dir(&tails).unwrap().flatten();
        let batch = files.max_by_key(|it| it.metadata().map_or(0, |it| it.len())).unwrap();
        harm(&rig, &format!("bad {} 8192 12288", batch.file_name().display()));
        rig.wait_until_tails_are_deleted().await;
        node.log().contains("healed a masked batch")
    })
    .await;
}

#[tokio::test]
async fn a_node_starts_and_serves_beside_a_disk_that_hangs() {
    let ((rig, node), bytes) = (three_nodes().await, random_bytes(1000));
    let receipt = leave_with_one_holder(&rig, &bytes).await;
    let [second] = add_disks(&rig, &node, 100 << 20).await;
    harm(&rig, "stall");
    let node = expose(&rig, &node, &second).await;
    wait_until_it_serves(&rig, &node, &receipt, &bytes).await;
}

#[tokio::test]
async fn a_bad_block_under_a_node_s_marks_holds_up_no_receipt() {
    let (rig, node) = three_nodes().await;
    harm(&rig, "bad /log-mark.json 0 4096");
    expose(&rig, &node, &node.data_dir).await;
    save_patiently(&rig, "file", &random_bytes(1000)).await;
    assert!(!rig.gateways()[0].log().contains("a node did not keep a certificate"));
}
