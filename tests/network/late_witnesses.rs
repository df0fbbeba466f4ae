//! Verifiers that are all put back by a moment, while the few witnesses of that moment are away.

use std::fs;

use cheat::Payer;
use futures::future::join_all;
use protocol::Profile;
use rig::{Process, Ran, Setup, small_profile, wait_for_some};

use crate::cheating_lanes::kept;
use crate::cheating_tails::LONG_WINDOW_SLOTS;
use crate::rollbacks::swap;
use crate::verifiers::wait_until_it_answers;

#[tokio::test]
#[should_panic(expected = "the lane closed without a batch that has a receipt")]
async fn a_lane_keeps_its_receipt_though_only_its_own_nodes_could_show_the_rollback() {
    let profile = Profile { window_slots: LONG_WINDOW_SLOTS, ..small_profile() };
    let rig = Setup { profile, nodes: 10, ..Setup::default() }.start().await;
    rig.gateways()[0].stop().await;
    let (payer, verifiers) = (Payer::new(&rig).await, rig.verifiers());
    let (terms, batch) = wait_for_some("a receipt just after the snapshots", async || {
        let terms = payer.open_lane(&payer.open().await?, 0).await.ok()?;
        join_all(verifiers.iter().map(Process::freeze)).await;
        for secrets in verifiers.iter().map(|it| it.dir.join("secrets")) {
            let copy = secrets.with_extension("snapshot");
            _ = fs::remove_dir_all(&copy);
            Ran::of(rig.command("cp").arg("-a").args([secrets, copy])).await.ok();
        }
        verifiers.iter().for_each(Process::resume);
        let batch = payer.sign(&terms, None, 2);
        payer.send(&terms, &batch).await.ok()?;
        payer.has_receipt(&batch).await.then_some((terms, batch))
    })
    .await;

    join_all(verifiers.iter().chain(&rig.nodes()).map(Process::kill)).await;
    swap(&rig, &["secrets"], "latest", "snapshot");
    verifiers.iter().for_each(Process::empty_data_dir);
    // The other nodes get a mark only now and then, so they need have none of that moment.
    let mut others = rig.nodes();
    others.retain(|node| terms.seat_of(&node.id).is_none());
    others.iter().for_each(|node| _ = fs::remove_file(node.data_dir.join("log-mark.json")));
    join_all(verifiers.iter().chain(&others).map(Process::restart)).await;
    join_all(verifiers.iter().map(|it| wait_until_it_answers(&rig, it))).await;

    let end = payer.close_lane(terms.id).await;
    assert_eq!(end, kept(&[&batch]), "the lane closed without a batch that has a receipt");
}
