//! The last copy of a file is on a node that has left the network, and still runs.

use bytes::Bytes;
use protocol::calls::directory::ListStandby;
use protocol::{Peer, Profile};
use rig::{BUCKET, Cable, PATIENCE, Process, Rig, Setup, random_bytes, small_profile, wait_for};

use crate::damage::three_nodes;
use crate::outages::wait_until_replaced;
use crate::repair::network_file_through;
use crate::tails::owner;

/// Saves a file, and has one of its nodes replaced and evicted. That one is first, and is not running.
async fn evict_one() -> (Rig, Bytes, Vec<Process>) {
    let profile = Profile { redeem_windows: 1, repair_after: 2, ..small_profile() };
    let (rig, bytes) = (Setup { profile, ..three_nodes() }.start().await, random_bytes(200_000));
    rig.save("file", &bytes).await;
    rig.wait_until_tails_are_deleted().await;
    rig.gateways()[0].kill().await;
    let node = &rig.nodes()[0];
    node.kill().await;
    rig.add_node("elsewhere").await;
    wait_until_replaced(&rig, node).await;
    // Two strikes can come, and be repaired, in less than the window of silence that this takes.
    let evict = ["treasury", "evict", &node.id.to_string()];
    wait_for("an eviction", async || rig.cli(evict).await.succeeded).await;
    wait_for("it to go", async || rig.status().await.nodes.iter().all(|it| it.id != node.id)).await;
    rig.gateways()[0].restart().await;
    rig.wait_for_gateway().await;
    let nodes = rig.nodes();
    (rig, bytes, nodes)
}

async fn evict_one_and_kill_the_rest() -> (Rig, Bytes, Vec<Process>) {
    let (rig, bytes, nodes) = evict_one().await;
    for holder in &nodes[1..] {
        holder.kill().await;
    }
    (rig, bytes, nodes)
}

#[tokio::test]
async fn holders_with_empty_disks_refill_them_from_an_evicted_node() {
    let (rig, bytes, nodes) = evict_one_and_kill_the_rest().await;
    nodes[1..].iter().for_each(Process::empty_data_dir);
    for node in &nodes {
        node.restart().await;
    }
    wait_for("a read", async || rig.read("file").await.is_ok_and(|read| read == bytes)).await;
    rig.wait_for_windows(1).await;
    wait_for("three replicas", async || rig.status().await.under_replicated == 0).await;
    nodes[0].kill().await;
    let receipt = rig.s3().receipt(BUCKET, "file").await.unwrap();
    assert!(rig.read_by_receipt(&receipt).await.unwrap() == bytes);
}

#[tokio::test]
async fn a_file_whose_holders_are_dead_is_repaired_from_an_evicted_node() {
    let (rig, bytes, nodes) = evict_one_and_kill_the_rest().await;
    let receipt = rig.s3().receipt(BUCKET, "file").await.unwrap();
    nodes[0].restart().await;
    wait_for("a read", async || rig.read("file").await.is_ok_and(|read| read == bytes)).await;
    for region in ["north", "south", "west"] {
        rig.add_node(region).await;
    }
    rig.wait_for_windows(1).await;
    wait_for("three replicas", async || rig.status().await.under_replicated == 0).await;
    let has_left = async || rig.status().await.nodes.iter().all(|it| it.id != nodes[0].id);
    wait_for("it to go again", has_left).await;
    nodes[0].kill().await;
    assert!(rig.read_by_receipt(&receipt).await.unwrap() == bytes);
}

#[tokio::test]
async fn the_gateway_saves_it_again_if_that_node_cannot_offer_its_copy() {
    let (rig, bytes, nodes) = evict_one().await;
    let (cable, owner) = (Cable::default(), owner(&rig));
    let network_file = network_file_through(&cable, &rig).await;
    let config: node::Config = nodes[0].config();
    nodes[0].write_config(&node::Config { network_file, ..nodes[0].config() });
    // With one holder dead the copy is on standby, and is not yet wanted.
    nodes[1].kill().await;
    nodes[0].restart().await;
    let peer = Peer { key: nodes[0].id, address: config.listen.to_string() };
    let is_on_standby = async || {
        let listed = owner.client().call(&peer, &ListStandby, PATIENCE).await;
        matches!(listed, Ok(Ok(sectors)) if !sectors.0.is_empty())
    };
    wait_for("a copy on standby", is_on_standby).await;
    cable.cut();
    // New nodes copy this file, and must not be put on the cable.
    nodes[0].write_config(&config);
    for holder in &nodes[2..] {
        holder.kill().await;
    }
    wait_for("a read", async || rig.read("file").await.is_ok_and(|read| read == bytes)).await;
    for region in ["north", "south", "west"] {
        rig.add_node(region).await;
    }
    wait_for("new replicas", async || rig.gateways()[0].log().contains("saved a file again")).await;
    assert!(rig.status().await.nodes.iter().all(|it| it.id != nodes[0].id), "it has offered");
    nodes[0].kill().await;
    let receipt = rig.s3().receipt(BUCKET, "file").await.unwrap();
    assert!(rig.read_by_receipt(&receipt).await.unwrap() == bytes);
}

#[tokio::test]
async fn an_evicted_node_is_found_and_repaired_from_at_a_new_address() {
    let (rig, bytes, nodes) = evict_one_and_kill_the_rest().await;
    // The gateway looks for it at its old address first.
    assert!(rig.read("file").await.is_err());
    let mut config: node::Config = nodes[0].config();
    config.listen.set_ip([127, 0, 0, 2].into());
    nodes[0].write_config(&node::Config { public_address: None, ..config });
    nodes[0].restart().await;
    wait_for("a read", async || rig.read("file").await.is_ok_and(|read| read == bytes)).await;
    // No slot counts until some nodes answer.
    futures::future::join_all(["north", "south"].map(|region| rig.add_node(region))).await;
    let is_back = async || rig.status().await.nodes.iter().any(|it| it.id == nodes[0].id);
    wait_for("verifiers to read its offer", is_back).await;
}
