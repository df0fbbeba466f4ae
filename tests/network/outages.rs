//! What an outage costs a node's operator: unannounced, announced, and for good.

use cheat::{Kind, Payer, turn};
use client::Network;
use futures::future::join_all;
use protocol::calls::faults::FaultsOf;
use protocol::calls::question::BalanceOf;
use protocol::calls::question::RedeemableBy;
use protocol::{Action, Committee, Credits, Profile, ReplicaId};
use rig::{PATIENCE, Process, Rig, Setup, random_bytes, small_profile, wait_for};

use crate::damage::three_nodes;
use crate::disks::wait_until_disks_match_the_ledger;
use crate::keeping::move_to_new_nodes;

async fn told(rig: &Rig, node: &Process) -> String {
    rig.cli(["node", "status", "--config", &node.file("config.toml")]).await.ok()
}

pub(crate) async fn wait_until_replaced(rig: &Rig, node: &Process) {
    wait_for("its replicas to be replaced", async || rig.node_status(node).await.replicas == 0)
        .await;
}

#[tokio::test]
async fn a_node_that_was_down_for_five_windows_with_its_disk_intact_pays_only_the_repair_fee() {
    let profile = Profile { sector_segments: 2, redeem_windows: 1000, ..small_profile() };
    let rig = Setup { profile, nodes: 3, ..Setup::default() }.start().await;
    let bytes = random_bytes(1_300_000);
    let receipt = rig.save("sealed", &bytes).await;
    rig.wait_until_sealed().await;
    // Its last segment is still being filled, so it goes down with a tail.
    rig.save("masked", &random_bytes(1000)).await;
    let node = &rig.nodes()[0];
    node.kill().await;
    let before = rig.node_status(node).await;
    for region in ["north", "south"] {
        rig.add_node(region).await;
    }
    rig.wait_for_windows(4).await;
    wait_until_replaced(&rig, node).await;
    let away = rig.node_status(node).await;
    assert!(before.replicas > 8 && away.suspended > Credits::ZERO, "{before:?} {away:?}");
    assert!(told(&rig, node).await.contains("suspended until it proves"));

    node.restart().await;
    wait_for("redemption", async || rig.node_status(node).await.suspended == Credits::ZERO).await;
    let prices = &rig.profile().prices;
    let segments = (before.collateral - away.collateral).0 / prices.segment_collateral.0;
    let lost = before.collateral - rig.node_status(node).await.collateral;
    assert!(segments > before.segments, "it had no tail");
    assert_eq!(lost, prices.repair_fee.times(segments));
    assert!(lost <= rig.profile().pay(segments, rig.profile().window() * 96));
    assert!(told(&rig, node).await.contains("of suspended collateral given back"));

    wait_until_disks_match_the_ledger(&rig).await;
    assert!(rig.read_by_receipt(&receipt).await.unwrap() == bytes);
}

/// Waits until verifiers have given up on a copy that its node has just offered for redemption.
pub(crate) async fn wait_until_undelivered(rig: &Rig, node: &Process, copy: ReplicaId) {
    let network = rig.network();
    let is_redeemable = async || {
        let question = RedeemableBy { node: node.id, from: copy };
        let listed = network.ask_until(Committee::quorum, &question, PATIENCE).await.unwrap();
        listed.iter().any(|it| it.replica == copy)
    };
    wait_for("a finding", is_redeemable).await;
}

#[tokio::test]
async fn a_node_that_served_no_reads_until_it_was_replaced_pays_only_the_fee_once_it_delivers() {
    let profile = Profile { redeem_windows: 1000, ..small_profile() };
    let rig = Setup { profile, nodes: 3, ..Setup::default() }.start().await;
    let payer = Payer::new(&rig).await;
    let sector = payer.open().await.unwrap();
    payer.save_segments(&sector, 1).await.unwrap();
    rig.wait_until_tails_are_deleted().await;
    let nodes = rig.nodes();
    let staked = rig.node_status(&nodes[0]).await.collateral;
    turn(&nodes[..1], Kind::Withholder).await;
    rig.add_node("elsewhere").await;
    wait_until_replaced(&rig, &nodes[0]).await;
    assert!(rig.node_status(&nodes[0]).await.suspended > Credits::ZERO, "it forfeited at once");

    nodes[0].kill().await;
    nodes[0].restart().await;
    let status = async || rig.node_status(&nodes[0]).await;
    wait_for("redemption", async || status().await.suspended == Credits::ZERO).await;
    assert_eq!(staked - status().await.collateral, rig.profile().prices.repair_fee);
}

#[tokio::test]
async fn a_copy_with_a_tail_is_redeemed_only_if_its_sealed_segments_are_there_too() {
    // The replicas are then due before their nodes have been silent for a whole window.
    let profile = Profile { repair_after: 2, redeem_windows: 1000, ..small_profile() };
    let rig = Setup { profile, nodes: 3, ..Setup::default() }.start().await;
    let payer = Payer::new(&rig).await;
    let sector = payer.open().await.unwrap();
    assert!(payer.fill(&sector, 1).await);
    payer.save_batch(&sector, 1, 1).await.unwrap();
    let nodes = rig.nodes();
    let [honest, cheater] = [&nodes[0], &nodes[1]];
    tokio::join!(honest.kill(), cheater.kill());
    for region in ["north", "south"] {
        rig.add_node(region).await;
    }
    tokio::join!(wait_until_replaced(&rig, honest), wait_until_replaced(&rig, cheater));
    let retired = payer.locate(sector.id).await.unwrap().retired;
    assert_eq!(Vec::from_iter(retired.iter().map(|it| it.unsealed)), [1, 1]);

    honest.restart().await;
    turn(&nodes[1..2], Kind::PlainServer).await;
    let copy = retired.iter().find(|it| it.node.key == cheater.id).unwrap().replica;
    let key = daemon::load_key(&cheater.dir.join("identity.key")).unwrap();
    let before = rig.node_status(cheater).await;
    let as_cheater = Network::new(rig.network().genesis().clone(), &key);
    as_cheater.submit(Action::Redeem(vec![copy])).await.unwrap();
    wait_until_undelivered(&rig, cheater, copy).await;
    wait_for("redemption", async || rig.node_status(honest).await.suspended == Credits::ZERO).await;
    assert_eq!(rig.node_status(cheater).await.collateral, before.collateral);
    rig.wait_for_windows(0).await;
    let faults = rig.network().ask(&FaultsOf(honest.id), PATIENCE).await.unwrap();
    assert!(faults.iter().all(|(_, it)| it.forfeit_for_loss == Credits::ZERO), "{faults:?}");
}

#[tokio::test]
async fn maintenance_costs_only_its_pay_and_labs_are_told_that_the_replica_is_not_proved() {
    let rig = Setup { nodes: 4, ..Setup::default() }.start().await;
    let bytes = random_bytes(1000);
    let node = &rig.holders(&rig.save("file", &bytes).await)[0];
    let (id, key) = (node.id.to_string(), node.file("operator.key"));
    let announce =
        async |time| rig.cli(["node", "maintenance", &id, "--for", time, "--key", &key]).await;
    announce("1d").await.fails_with("may last 5 minutes at most");
    announce("soon").await.fails_with("with its unit");
    assert_eq!(rig.node_status(node).await.maintenance_until, None);
    announce("2m").await.ok();
    let announced = rig.node_status(node).await;
    let refused = announce("4m").await;
    refused.fails_with("too recent");
    assert!(!refused.stderr.contains("windows"), "people wait for hours and days: {refused:?}");
    assert_eq!(rig.node_status(node).await.maintenance_until, announced.maintenance_until);

    rig.wait_until_sealed().await;
    node.stop().await;
    rig.wait_for_windows(0).await;
    let paid = rig.node_status(node).await.balance;
    rig.wait_for_windows(rig.profile().repair_after).await;
    let status = rig.status().await;
    assert_eq!(status.repairs, Default::default());
    assert_eq!(status.under_replicated, u64::from(announced.replicas));
    assert_eq!(rig.node_status(node).await.balance, paid);
    assert!(!rig.verdicts().await.iter().rfind(|it| it.node == node.id).unwrap().passed);
    let audit = rig.cli(["audit", "s3://lab/file", "--out=report", "--json"]).await;
    assert!(!audit.succeeded && audit.stdout.contains("at_risk"), "{audit:?}");
    assert!(rig.read("file").await.unwrap() == bytes);
    assert!(told(&rig, node).await.contains("not proved during maintenance"));
    rig.cli(["treasury", "evict", &id]).await.fails_with("in maintenance");

    node.restart().await;
    wait_for("pay", async || rig.node_status(node).await.balance > paid).await;
    wait_for("a pass", async || rig.status().await.under_replicated == 0).await;
    let after = rig.node_status(node).await;
    assert_eq!((after.replicas, after.collateral), (announced.replicas, announced.collateral));
}

#[tokio::test]
async fn the_treasury_evicts_a_dead_node_which_forfeits_what_it_held_and_no_more() {
    let profile = Profile { redeem_windows: 1, ..small_profile() };
    let rig = Setup { profile, nodes: 4, ..Setup::default() }.start().await;
    let node = &rig.holders(&rig.save("file", &random_bytes(1000)).await)[0];
    rig.wait_until_sealed().await;
    let (id, before) = (node.id.to_string(), rig.node_status(node).await);
    rig.cli(["treasury", "evict", &id]).await.fails_with("has stopped answering");

    node.kill().await;
    wait_until_replaced(&rig, node).await;
    let key = node.file("operator.key");
    rig.cli(["treasury", "evict", &id, "--key", &key]).await.fails_with("treasury's key");
    rig.cli(["treasury", "evict", &id]).await.ok();
    wait_for("it to go", async || rig.status().await.nodes.iter().all(|it| it.id != node.id)).await;

    let faults = rig.network().ask(&FaultsOf(node.id), PATIENCE).await.unwrap();
    let forfeits: Credits = faults.iter().map(|(_, faults)| faults.forfeits()).sum();
    assert_eq!(forfeits, rig.profile().prices.segment_collateral.times(before.segments));
    let balance = rig.network().ask(&BalanceOf(before.operator), PATIENCE).await.unwrap();
    assert!(balance >= before.collateral - forfeits);
    rig.save("another", &random_bytes(1000)).await;
}

#[tokio::test]
async fn the_network_goes_on_when_absent_nodes_return_after_all_the_present_ones_have_died() {
    let rig = three_nodes().start().await;
    let (old, new) = move_to_new_nodes(&rig).await;
    let are_present = async |nodes: &[Process]| {
        let is_among = |id| nodes.iter().any(|node| node.id == id);
        rig.status().await.nodes.iter().all(|node| node.present == is_among(node.id))
    };
    wait_for("the new nodes to be the present ones", async || are_present(&new).await).await;
    let verifier = &rig.verifiers()[0];
    let outages = || verifier.log().matches("hardly any node replied").count();
    let before = outages();
    join_all(new.iter().map(Process::kill)).await;
    wait_for("an outage", async || outages() > before + 2).await;

    join_all(old.iter().map(Process::restart)).await;
    wait_for("the old nodes to be the present ones", async || are_present(&old).await).await;
}

#[tokio::test]
async fn windows_close_although_most_nodes_were_registered_and_never_started() {
    let rig = Setup { nodes: 3, ..Setup::default() }.start().await;
    let running = rig.nodes();
    // No slot counts meanwhile, so all ten are new to the next that could.
    running.iter().for_each(Process::pause);
    let idle = join_all(["north"; 10].map(|region| rig.register_node(region))).await;
    running.iter().for_each(Process::resume);
    rig.wait_for_windows(1).await;
    assert!(!rig.node_status(&idle[0]).await.present);
}

#[tokio::test]
async fn a_copy_that_verifiers_asked_for_while_its_disk_was_unplugged_is_redeemed() {
    let profile = Profile { redeem_windows: 1000, ..small_profile() };
    let rig = Setup { profile, nodes: 3, ..Setup::default() }.start().await;
    let payer = Payer::new(&rig).await;
    let sector = payer.open().await.unwrap();
    assert!(payer.fill(&sector, 1).await);
    let nodes = rig.nodes();
    let (node, loose) = (&nodes[0], rig.path("loose"));
    let staked = rig.node_status(node).await.collateral;
    // While another replica is failing, the node may not give its own up.
    nodes[1].kill().await;
    wait_for("a failing replica", async || rig.status().await.under_replicated > 0).await;
    std::fs::rename(&node.data_dir, &loose).unwrap();
    wait_for("a service inspection or a demand to fail", async || {
        let _may_be_open =
            payer.network.submit(Action::Demand { sector: sector.id, segment: 0 }).await;
        let seats = payer.locate(sector.id).await.unwrap().seats;
        seats.iter().any(|seat| seat.node.key == node.id && !seat.unreadable.is_empty())
    })
    .await;
    rig.wait_for_windows(2).await;
    nodes[1].restart().await;
    rig.add_node("north").await;
    rig.add_node("south").await;
    wait_until_replaced(&rig, node).await;
    assert!(rig.node_status(node).await.suspended > Credits::ZERO, "it forfeited at once");

    std::fs::rename(&loose, &node.data_dir).unwrap();
    wait_for("redemption", async || rig.node_status(node).await.suspended == Credits::ZERO).await;
    assert_eq!(staked - rig.node_status(node).await.collateral, rig.profile().prices.repair_fee);
}
