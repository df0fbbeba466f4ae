//! Nodes keep a file whole with nobody's help.

use std::fs;

use protocol::calls::question::Locate;
use protocol::{Receipt, SectorInfo};
use rig::{PATIENCE, Process, Rig, Setup, random_bytes, wait_for};

/// Where the sector of a file of one segment lives now.
async fn locate(rig: &Rig, receipt: &Receipt) -> SectorInfo {
    let (sector, _) = receipt.replicas().next().unwrap();
    rig.network().ask(&Locate(sector), PATIENCE).await.unwrap().unwrap()
}

async fn wait_until_replaced(rig: &Rig, receipt: &Receipt, node: &Process) {
    wait_for("a repair", async || {
        let seats = locate(rig, receipt).await.seats;
        seats.iter().all(|seat| seat.passing && seat.node.key != node.id)
    })
    .await;
}

fn shelf(node: &Process) -> Vec<u8> {
    fs::read(node.data_dir.join("shelf-0")).unwrap_or_default()
}

#[tokio::test]
async fn a_file_outlives_all_three_of_its_nodes_and_one_that_returns_frees_its_disk() {
    let (rig, bytes) = (Setup::default().start().await, random_bytes(10_000));
    let receipt = rig.save("file", &bytes).await;
    let originals = rig.holders(&receipt);
    // The disk that is to be freed must hold a sealed copy.
    rig.wait_until_tails_are_deleted().await;
    rig.gateways()[0].kill().await;
    for node in &originals {
        node.kill().await;
        wait_until_replaced(&rig, &receipt, node).await;
    }
    rig.gateways()[0].restart().await;
    rig.wait_for_gateway().await;
    assert_eq!(rig.read("file").await.unwrap(), bytes);
    client::verify_with_data(&receipt, &rig.network().genesis().key, &bytes[..]).unwrap();

    let returning = &originals[0];
    let before = shelf(returning);
    returning.restart().await;
    wait_for("a disk to be freed", async || shelf(returning) != before).await;
}

#[tokio::test]
async fn nodes_whose_disks_rot_or_are_emptied_heal_and_can_be_the_last_survivor() {
    // With nowhere to repair onto, only healing can mend them.
    let rig = Setup { nodes: 3, ..Setup::default() }.start().await;
    let bytes = random_bytes(10_000);
    let receipt = rig.save("file", &bytes).await;
    let [rotten, emptied, sound] = &rig.holders(&receipt)[..] else { panic!("three holders") };
    rig.wait_until_tails_are_deleted().await;
    rotten.corrupt("shelf");
    emptied.empty_data_dir();
    let window = rig.wait_for_windows(1).await;
    wait_for("a window that all pass", async || {
        let verdicts = rig.verdicts().await;
        let passed = |node: &Process| {
            verdicts.iter().any(|it| it.node == node.id && it.window >= window && it.passed)
        };
        passed(rotten) && passed(emptied)
    })
    .await;

    sound.kill().await;
    rotten.pause();
    assert_eq!(rig.read("file").await.unwrap(), bytes);
    rotten.resume();
    emptied.kill().await;
    assert_eq!(rig.read("file").await.unwrap(), bytes);
}

#[tokio::test]
async fn a_vanished_disk_is_offered_no_more_and_its_replica_is_repaired() {
    // Only strikes start the repair, and the node has many windows in which it must not give up.
    let profile = protocol::Profile { repair_after: 16, ..rig::small_profile() };
    let rig = Setup { profile, ..Setup::default() }.start().await;
    let receipt = rig.save("file", &random_bytes(10_000)).await;
    let node = &rig.holders(&receipt)[0];
    let vanished = rig.status().await.window;
    // The node may make a file for its next batch while the folder is being emptied.
    wait_for("the disk to vanish", async || fs::remove_dir_all(&node.data_dir).is_ok()).await;
    wait_for("a new offer", async || rig.node_status(node).await.capacity_segments == 0).await;
    wait_until_replaced(&rig, &receipt, node).await;
    let last_strike = vanished.after(rig.profile().repair_after - 1);
    assert!(rig.status().await.window >= last_strike, "the replica was given up");
}
