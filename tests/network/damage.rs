//! Nodes that die, rot or lose their disks.

use protocol::Profile;
use protocol::calls::question::Now;
use rig::{PATIENCE, Process, Rig, Setup, random_bytes, wait_for};

/// Every sector is then on the same three nodes.
pub(crate) fn three_nodes() -> Setup {
    Setup { nodes: 3, ..Setup::default() }
}

fn all_but(rig: &Rig, survivor: usize) -> Vec<Process> {
    let mut nodes = rig.nodes();
    nodes.remove(survivor);
    nodes
}

#[tokio::test]
async fn a_cold_read_is_exact_with_two_nodes_killed_and_an_error_with_three() {
    let rig = three_nodes().start().await;
    let files = [0, 1, 2, 3].map(|index| (index.to_string(), random_bytes(200_000)));
    for (key, bytes) in &files {
        rig.save(key, bytes).await;
    }
    for (survivor, (key, bytes)) in files[..3].iter().enumerate() {
        for node in all_but(&rig, survivor) {
            node.kill().await;
        }
        assert!(rig.read(key).await.unwrap() == bytes);
        for node in all_but(&rig, survivor) {
            node.restart().await;
        }
        let whole = async || rig.status().await.nodes.iter().all(|node| node.present);
        wait_for("all three to answer", whole).await;
    }
    for node in rig.nodes() {
        node.kill().await;
    }
    assert!(rig.read(&files[3].0).await.is_err());
}

#[tokio::test]
async fn a_cold_read_is_exact_with_two_nodes_corrupted() {
    for survivor in 0..3 {
        let rig = three_nodes().start().await;
        let bytes = random_bytes(200_000);
        rig.save("file", &bytes).await;
        rig.wait_until_tails_are_deleted().await;
        all_but(&rig, survivor).iter().for_each(|node| node.corrupt("shelf"));
        assert!(rig.read("file").await.unwrap() == bytes);
    }
}

#[tokio::test]
async fn a_cold_read_is_an_error_with_three_nodes_corrupted() {
    let rig = three_nodes().start().await;
    rig.save("file", &random_bytes(200_000)).await;
    rig.wait_until_tails_are_deleted().await;
    // Paused, so that none heals from one whose turn has yet to come.
    rig.nodes().iter().for_each(Process::pause);
    rig.nodes().iter().for_each(|node| node.corrupt("shelf"));
    rig.nodes()
        .iter()
        .for_each(|node| _ = std::fs::remove_dir_all(node.data_dir.join("unsealed-1")));
    rig.nodes().iter().for_each(Process::resume);

    assert!(rig.read("file").await.is_err());
    assert!(!rig.cli(["get", "s3://lab/file", "out"]).await.succeeded);
    assert!(!rig.path("out").exists());
}

#[tokio::test]
async fn a_node_whose_data_is_deleted_is_faulty_within_a_window_plus_grace() {
    // A seal of several slots, or the node would rightly have healed before it is next asked.
    // It must also take under a quarter of a window, or no node would lend a pad.
    let seal = seal::Params::new(64 << 10, 400).unwrap();
    let timed = Profile { slot_ms: 1500, window_slots: 20, grace_ms: 2500, ..rig::small_profile() };
    let rig = Setup { profile: Profile { seal, ..timed }, ..three_nodes() }.start().await;
    rig.save("file", &random_bytes(1000)).await;
    rig.wait_until_tails_are_deleted().await;
    rig.wait_for_windows(0).await;
    let (network, node) = (rig.network(), &rig.nodes()[0]);

    // By the ledger's clock, which unlike ours slows down with a busy machine.
    let deleted = network.ask(&Now, PATIENCE).await.unwrap();
    node.empty_data_dir();
    wait_for("a fault", async || rig.node_status(node).await.faulty_replicas > 0).await;
    let slots = network.ask(&Now, PATIENCE).await.unwrap().tick.0 - deleted.tick.0;
    let profile = rig.profile();
    assert!(profile.slot() * slots as u32 <= profile.window() + profile.grace(), "{slots} slots");
    assert!(slots <= 8, "it took {slots} slots, though the node is challenged in every one");

    rig.wait_for_windows(0).await;
    let failed: Vec<_> =
        rig.verdicts().await.into_iter().filter(|verdict| !verdict.passed).collect();
    assert!(failed[0].window >= deleted.window && failed[0].window <= deleted.window.after(1));
    assert!(failed.iter().all(|verdict| verdict.node == node.id), "{failed:?}");
}

#[tokio::test]
async fn status_says_when_repair_has_nowhere_to_go_until_an_operator_joins() {
    let rig = three_nodes().start().await;
    rig.save("file", &random_bytes(1000)).await;
    let is_stuck = async || rig.cli(["status"]).await.ok().contains("repair has nowhere to go");
    assert!(!is_stuck().await);

    rig.nodes()[0].kill().await;
    wait_for("status to say so", is_stuck).await;
    rig.add_node("elsewhere").await;
    wait_for("three replicas", async || rig.status().await.under_replicated == 0).await;
    assert!(!is_stuck().await);
}
