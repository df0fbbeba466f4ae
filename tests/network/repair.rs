//! Repair with no gateway online, while more goes wrong.

use std::path::PathBuf;

use bytes::Bytes;
use protocol::calls::report::{NodeStatus, Status};
use protocol::calls::tails::TailsOf;
use protocol::{Profile, Receipt};
use rig::{Cable, PATIENCE, Process, Rig, Setup, random_bytes, small_profile, wait_for};

use crate::disks::wait_until_disks_match_the_ledger;

/// Three nodes that hold a file of many sectors, of which one has died, and two that have joined
/// since and are midway through replacing it, one slow sector at a time.
struct Midway {
    rig: Rig,
    bytes: Bytes,
    receipt: Receipt,
    lost: Process,
    sources: [Process; 2],
    targets: [Process; 2],
}

impl Midway {
    async fn reach() -> Self {
        let seal = seal::Params::new(64 << 10, 60).unwrap();
        let profile = Profile {
            seal,
            sector_segments: 2,
            repairs_per_node: 1,
            redeem_windows: 1,
            ..small_profile()
        };
        let rig = Setup { profile, nodes: 3, ..Setup::default() }.start().await;
        let bytes = random_bytes(1_500_000);
        let receipt = rig.save("file", &bytes).await;
        rig.gateways()[0].kill().await;
        let [lost, sources @ ..]: [_; 3] = rig.nodes().try_into().unwrap();
        let targets = [rig.add_node("north").await, rig.add_node("south").await];

        lost.kill().await;
        wait_for("a repair to be done and two to be running", async || {
            let repairs = rig.status().await.repairs;
            repairs.done > 0 && repairs.running == 2
        })
        .await;
        Self { rig, bytes, receipt, lost, sources, targets }
    }

    async fn wait_until_replaced(&self, dead: &[&Process]) {
        wait_for("three replicas, all decoded in full", async || {
            let status = self.rig.status().await;
            let is_dead = |node: &&NodeStatus| dead.iter().any(|dead| dead.id == node.id);
            status.nodes.iter().filter(is_dead).all(|node| node.replicas == 0)
                && (status.under_replicated, status.repairs.unchecked) == (0, 0)
        })
        .await;
    }

    /// Only what repair made is left to read from.
    async fn assert_the_file_outlives_the_sources(&self) {
        for source in self.sources.iter().filter(|source| source.pid().is_some()) {
            source.kill().await;
        }
        assert!(self.rig.read_by_receipt(&self.receipt).await.unwrap() == self.bytes);
    }
}

#[tokio::test]
async fn repair_goes_on_when_a_source_hangs_midway() {
    let midway = Midway::reach().await;
    midway.sources[0].pause();
    midway.wait_until_replaced(&[&midway.lost, &midway.sources[0]]).await;
    midway.assert_the_file_outlives_the_sources().await;
}

#[tokio::test]
async fn repair_goes_on_when_one_target_dies_midway_and_the_other_restarts() {
    let midway = Midway::reach().await;
    for target in &midway.targets {
        target.kill().await;
    }
    midway.targets[1].restart().await;
    midway.wait_until_replaced(&[&midway.lost, &midway.targets[0]]).await;
    midway.assert_the_file_outlives_the_sources().await;
}

#[tokio::test]
async fn repair_goes_on_when_a_verifier_dies_midway_and_is_paid_once_decoded() {
    let midway = Midway::reach().await;
    midway.rig.verifiers()[0].kill().await;
    midway.wait_until_replaced(&[&midway.lost]).await;
    wait_for("the forfeit", async || midway.rig.node_status(&midway.lost).await.suspended.0 == 0)
        .await;

    let stake = midway.rig.profile().prices.segment_collateral;
    for target in &midway.targets {
        let status = midway.rig.node_status(target).await;
        assert!(status.withheld.0 == 0 && status.balance >= stake.times(status.segments));
    }
    midway.assert_the_file_outlives_the_sources().await;
}

#[tokio::test]
async fn a_region_that_returns_halfway_leaves_no_fourth_replica_and_nobody_paid_twice() {
    let profile = Profile { sector_segments: 1, repairs_per_node: 1, ..small_profile() };
    let rig = Setup { profile, nodes: 8, regions: 4, ..Setup::default() }.start().await;
    let bytes = random_bytes(10_000_000);
    let receipt = rig.save("file", &bytes).await;
    rig.gateways()[0].kill().await;
    // The price of its unused lanes leaves the escrow too, once their rent has run out.
    for node in rig.nodes() {
        wait_for("its lanes to be refunded or sealed", async || {
            let question = TailsOf { node: node.id, known: None };
            rig.network().ask(&question, PATIENCE).await.is_ok_and(|it| it.segments.is_empty())
        })
        .await;
    }
    rig.wait_for_windows(1).await;
    let before = rig.status().await;
    let mut region = rig.nodes();
    region.retain(|node| node.region == before.nodes[0].region);
    let held = |status: &Status| {
        let there = status.nodes.iter().filter(|node| node.region == region[0].region);
        there.map(|node| node.replicas).sum::<u32>()
    };

    for node in &region {
        node.kill().await;
    }
    wait_for("some repairs", async || rig.status().await.repairs.done >= 5).await;
    for node in &region {
        node.restart().await;
    }
    wait_for("repair to be over", async || {
        let Status { under_replicated, repairs, .. } = rig.status().await;
        under_replicated + repairs.queued + repairs.running + repairs.unchecked == 0
    })
    .await;
    rig.wait_for_windows(1).await;
    wait_until_disks_match_the_ledger(&rig).await;

    let after = rig.status().await;
    assert!((1..held(&before)).contains(&held(&after)), "it did not return halfway");
    assert_eq!(after.sealed_bytes, before.sealed_bytes);
    // All pay and every refund come out of the escrow, so a fourth share would be missing from it.
    let windows = after.window.0 - before.window.0;
    let three_shares = rig.profile().price(before.sectors as u32, windows);
    assert_eq!(before.escrow - after.escrow, three_shares);
    assert!(rig.read_by_receipt(&receipt).await.unwrap() == bytes);
}

/// Has everyone call a node through a cable, and makes this change to it as well.
pub(crate) async fn put_on(
    cable: &Cable,
    rig: &Rig,
    node: &Process,
    change: impl FnOnce(&mut node::Config),
) {
    let address = cable.lead_to(node.config::<node::Config>().listen).await.to_string();
    node.reconfigure(|config: &mut node::Config| {
        change(config);
        config.public_address = Some(address.clone());
    })
    .await;
    wait_for("a node's new address", async || {
        let status = rig.node_status(node).await;
        status.address == address && status.present
    })
    .await;
}

/// A network file whose users call the verifiers through this cable.
pub(crate) async fn network_file_through(cable: &Cable, rig: &Rig) -> PathBuf {
    let mut genesis = rig.network().genesis().clone();
    for verifier in &mut genesis.committee.verifiers {
        let address = &mut verifier.peer.address;
        *address = cable.lead_to(address.parse().unwrap()).await.to_string();
    }
    let network_file = rig.path("cabled.json");
    std::fs::write(&network_file, serde_json::to_vec(&genesis).unwrap()).unwrap();
    network_file
}

/// Puts every link between a verifier and a node, whichever of them opens it, on one cable.
async fn cable_between_verifiers_and_nodes(rig: &Rig) -> Cable {
    let cable = Cable::default();
    let network_file = network_file_through(&cable, rig).await;
    for node in rig.nodes() {
        let network_file = network_file.clone();
        put_on(&cable, rig, &node, |config| config.network_file = network_file).await;
    }
    cable
}

#[tokio::test]
async fn cutting_all_verifiers_off_from_all_nodes_costs_no_data_and_no_collateral() {
    let rig = Setup::default().start().await;
    let cable = cable_between_verifiers_and_nodes(&rig).await;
    let bytes = random_bytes(1_000_000);
    let receipt = rig.save("file", &bytes).await;
    rig.wait_for_windows(1).await;
    let stakes = |status: &Status| -> Vec<_> {
        status.nodes.iter().map(|node| (node.collateral, node.segments)).collect()
    };
    let before = rig.status().await;

    cable.cut();
    let cut_in = rig.status().await.window;
    tokio::time::sleep(rig.profile().window() * 5).await;
    assert!(rig.status().await.window <= cut_in.after(1), "windows did not wait");
    cable.mend();

    rig.wait_for_windows(rig.profile().repair_after + 1).await;
    let after = rig.status().await;
    assert_eq!(stakes(&after), stakes(&before));
    assert_eq!((after.under_replicated, after.repairs), (0, before.repairs));
    assert_eq!(
        rig.verdicts().await.iter().find(|it| !it.passed),
        None,
        "an honest node has failed"
    );
    wait_until_disks_match_the_ledger(&rig).await;
    assert!(rig.read_by_receipt(&receipt).await.unwrap() == bytes);
    rig.save("after", &bytes).await;
}
