//! What a node keeps although the ledger has released it.

use cheat::{Kind, Payer, turn};
use protocol::calls::lanes::LaneEnd;
use protocol::calls::node::Read;
use protocol::{PlacedBatch, Profile};
use rig::{PATIENCE, Setup, small_profile, wait_for};

#[tokio::test]
async fn a_refused_append_stays_readable_in_the_trash_through_a_kill_and_the_operator_sees_it() {
    let profile = Profile { trash_windows: 10_000, ..small_profile() };
    let rig = Setup { profile, nodes: 3, ..Setup::default() }.start().await;
    let payer = Payer::new(&rig).await;
    let node = &rig.nodes()[0];
    turn(&rig.nodes()[2..], Kind::Faker).await;
    rig.wait_for_windows(0).await;
    let mut refused = Vec::new();
    for _ in 0..2 {
        let sector = payer.open().await.unwrap();
        let terms = payer.open_lane(&sector, 0).await.unwrap();
        let call = payer.sign(&terms, None, 3);
        payer.send(&terms, &call).await.unwrap();
        assert!(!payer.has_receipt(&call).await);
        assert_eq!(payer.close_lane(terms.id).await, LaneEnd::Kept(Vec::new()));
        let (placed, bytes) = (terms.id.place(call.header.statement.batch), call.bytes);
        let seat = sector.seats.into_iter().find(|seat| seat.node.key == node.id).unwrap();
        refused.push((seat, placed, bytes));
    }

    wait_for("the trash to fill", async || node.metric("node_trash_segments").await == 2.0).await;
    node.kill().await;
    node.restart().await;
    rig.wait_for_windows(2).await;
    let status = rig.cli(["node", "status", "--config", &node.file("config.toml")]).await.ok();
    assert!(status.contains("that the ledger has released"), "{status}");

    for (seat, PlacedBatch { segment, batch }, bytes) in refused {
        let read =
            Read { replica: seat.replica, segment, batch: Some(batch), chunks: 0..1, grant: None };
        let chunks =
            payer.network.client().call(&seat.node, &read, PATIENCE).await.unwrap().unwrap();
        assert!(bytes.starts_with(&chunks.bytes));
    }
}
