//! What a node keeps although the ledger has released it.

use cheat::Payer;
use protocol::calls::node::Read;
use protocol::{Action, Profile};
use rig::{PATIENCE, Setup, small_profile, wait_for};

#[tokio::test]
async fn a_refused_append_stays_readable_in_the_trash_through_a_kill_and_the_operator_sees_it() {
    let profile = Profile { trash_windows: 10_000, ..small_profile() };
    let rig = Setup { profile, nodes: 3, ..Setup::default() }.start().await;
    let payer = Payer::new(&rig).await;
    let sector = payer.open().await.unwrap();
    let (seat, draft) = (&sector.seats[0], payer.draft(&sector, 2));
    payer.announce(&draft).await;
    payer.send(&seat.node, &draft).await.unwrap();
    payer.network.submit(Action::CloseSector(sector.id)).await.unwrap();

    let node = rig.process(&seat.node.key);
    wait_for("the trash to fill", async || node.metric("node_trash_segments").await == 2.0).await;
    node.kill().await;
    node.restart().await;
    rig.wait_for_windows(2).await;
    let status = rig.cli(["node", "status", "--config", &node.file("config.toml")]).await.ok();
    assert!(status.contains("that the ledger has released"), "{status}");

    let read = Read { replica: seat.replica, segment: 1, batch: None, chunks: 0..1, grant: None };
    let chunks = payer.network.client().call(&seat.node, &read, PATIENCE).await.unwrap().unwrap();
    assert!(draft.segments[1].starts_with(&chunks.bytes));
}
