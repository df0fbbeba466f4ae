//! What a node owes goes before what others ask of it, and strangers hold up nobody.

use daemon::SideRuntime;
use protocol::calls::lanes::{ExpectLane, TermsOf};

use super::ledger::{FUTURE_SECTOR, NOW};
use super::*;

/// If callers get their answers while the runtime that seals and commits is stuck, they do not share it.
#[tokio::test(flavor = "multi_thread")]
async fn no_call_is_served_on_the_runtime_that_seals_and_commits() {
    let mut rig = Rig::with_data().await;
    rig.stop_and_wait(0).await;
    let own = SideRuntime::start("own", 1).unwrap();
    own.spawn(node::run(rig.nodes[0].config.clone()));
    until(async || rig.try_call(&rig.owner, 0, FreePads).await.is_ok()).await;
    let (is_stuck, stuck) = tokio::sync::oneshot::channel();
    let (_release, released) = std::sync::mpsc::channel::<()>();
    own.spawn(async move { is_stuck.send(()).map(|()| released.recv()) });
    stuck.await.unwrap();

    let read = Read { replica: replica(0), segment: 0, batch: None, chunks: 0..1, grant: None };
    rig.call(&rig.owner, 0, read).await.unwrap();
    rig.call(&rig.verifier, 0, FetchSealed { replica: replica(0), segment: 0 }).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peer_a_verifier_and_false_grants_all_give_way_to_a_seal_that_is_short_of_time() {
    let mut rig = Rig::with_data().await;
    rig.edit_sector(|sector| sector.open = false);
    let batches = [rig.mask(0, full_batch(3)).await.unwrap()];
    assert!(rig.proves_masked(&batches[0]).await);
    // Its reserves then last for hardly one call.
    rig.nodes[0].config.seal_cores = 0.0001.try_into().ok();
    rig.restart(0).await;
    until(async || rig.free_pads(0).await > 0).await;

    // This takes a few seconds, and is wanted in one.
    let seal = seal::Params::new(SEGMENT_BYTES, 1024).unwrap();
    let due = NOW.after(2 + 1000 / rig.genesis.profile.slot_ms);
    let tail = rig.tail(&batches, Stage::Complete(data_root(&batches)));
    rig.edit_tails(0, |tails| tails.segments = vec![TailSegment { seal, due, ..tail }]);
    let is_sealing_late = async || rig.is_too_busy_for(4).await;
    until(is_sealing_late).await;

    let grant = Grant { batch: roots(1)[0], chunks: 0..1 };
    let grant = Signed {
        author: rig.owner.public(),
        ..Signed::new(grant, &rig.genesis.key, &rig.verifier)
    };
    let stranger = SecretKey::generate();
    let read_often = async |(caller, grant): (&SecretKey, Option<Signed<Grant>>)| {
        let read = Read { replica: replica(0), segment: 0, batch: None, chunks: 0..1, grant };
        let client = net::Client::new(caller);
        for _ in 0..50 {
            let reply = client.call(&rig.nodes[0].peer, &read, PATIENCE).await.unwrap();
            assert_eq!(reply.is_ok(), read.grant.is_none());
        }
        is_sealing_late().await
    };
    let readers = [(&rig.nodes[1].key, None), (&rig.verifier, None), (&stranger, Some(grant))];
    assert_eq!(join_all(readers.map(read_often)).await, [false; 3], "they went ahead of the seal");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stranger_who_announces_a_future_lane_costs_no_question_and_shuts_out_no_owner() {
    let rig = Rig::start().await;
    let stranger = net::Client::new(&SecretKey::generate());
    let announcement = ExpectLane(LaneId { sector: FUTURE_SECTOR, segment: 0 });
    let calls =
        join_all((0..150).map(|_| stranger.call(&rig.nodes[0].peer, &announcement, PATIENCE)));
    let (replies, masked) = tokio::join!(calls, rig.mask(0, full_batch(0)));
    assert!(masked.is_ok() && !replies.contains(&Ok(Ok(()))));
    assert_eq!(rig.book().times_asked::<TermsOf>(), 1);
}
