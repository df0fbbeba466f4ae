//! Uploads go on although some pads are hoarded, or some node has none.

use std::convert::Infallible;

use futures::future::join_all;
use protocol::calls::tails::TailsOf;
use protocol::{Action, LaneId, PadState, Profile, Rejection, SectorInfo};
use rig::{BUCKET, PATIENCE, Rig, Setup, random_bytes, small_profile, wait_for};

use crate::cheating_tails::Scene;

async fn three_nodes_with_few_pads() -> Scene {
    Scene::on(Profile { max_pads: 4, ..small_profile() }).await
}

fn first_lane(sector: &SectorInfo) -> LaneId {
    LaneId { sector: sector.id, segment: 0 }
}

/// Opens every lane that it can, renews them all, and queues for more.
async fn hoard(scene: &Scene) -> Infallible {
    let (hoarder, mut lanes) = (&scene.payer, Vec::new());
    let mut next = scene.open().await;
    loop {
        join_all(lanes.iter().map(|&lane| hoarder.try_open_lane(lane))).await;
        match hoarder.try_open_lane(first_lane(&next)).await {
            Err(Rejection::PadUnavailable) => {
                _ = hoarder.network.submit(Action::AwaitPads(next.id)).await;
            }
            _ => lanes.push(first_lane(&std::mem::replace(&mut next, scene.open().await))),
        }
    }
}

/// Does something once the scene's payer has every pad, and while it goes on hoarding.
async fn beside_a_hoarder(scene: &Scene, work: impl Future<Output = ()>) {
    let hoarder = scene.payer.network.key().public();
    let has_every_pad = async || {
        let tails = scene.tails(0).await;
        tails.pads.iter().all(|pad| pad.state == PadState::Lent)
            && tails.segments.iter().all(|segment| segment.owner == hoarder)
    };
    tokio::select! {
        never = hoard(scene) => match never {},
        () = async { wait_for("the hoard", has_every_pad).await; work.await } => {}
    }
}

async fn upload(rig: &Rig) {
    let (s3, bytes) = (rig.s3(), random_bytes(1000));
    let is_saved = async || {
        s3.ensure_bucket(BUCKET).await.is_ok() && s3.put(BUCKET, "a", bytes.clone()).await.is_ok()
    };
    wait_for("an upload", is_saved).await;
    assert_eq!(rig.read("a").await.unwrap(), bytes);
}

#[tokio::test]
async fn a_hoarder_that_renews_its_lanes_cannot_keep_another_owner_from_a_receipt() {
    let scene = three_nodes_with_few_pads().await;
    let other = cheat::Payer::new(&scene.rig).await;
    beside_a_hoarder(&scene, async {
        let sector = other.open().await.unwrap();
        other.network.submit(Action::AwaitPads(sector.id)).await.unwrap();
        let terms = other.open_lane(&sector, 0).await.unwrap();
        let batch = other.sign(&terms, None, 3);
        other.send(&terms, &batch).await.unwrap();
        assert!(other.has_receipt(&batch).await);
    })
    .await;
}

#[tokio::test]
async fn a_gateway_saves_a_file_although_a_hoarder_makes_every_node_look_full() {
    let scene = three_nodes_with_few_pads().await;
    beside_a_hoarder(&scene, async {
        scene.rig.gateways()[0].restart().await;
        upload(&scene.rig).await;
    })
    .await;
}

#[tokio::test]
async fn uploads_go_on_when_a_region_s_only_node_lends_no_pads() {
    let rig = Setup { nodes: 4, regions: 3, ..Setup::default() }.start().await;
    let (status, gateway) = (rig.status().await, &rig.gateways()[0]);
    let is_alone = |region| status.nodes.iter().filter(|it| &it.region == region).count() == 1;
    let lone = rig.process(&status.nodes.iter().find(|it| is_alone(&it.region)).unwrap().id);
    gateway.stop().await;
    lone.reconfigure(|config: &mut node::Config| config.pads = Some(0)).await;
    let question = TailsOf { node: lone.id, known: None };
    let has_none = async || rig.network().ask(&question, PATIENCE).await.unwrap().pads.is_empty();
    wait_for("it to take back its pads", has_none).await;
    gateway.restart().await;
    upload(&rig).await;
}
