//! The one chain that a node signs in a lane, and its way to the verifiers.

use proof::Tie;
use protocol::calls::lanes::{ExpectLane, LaneEnd, MaskBatch, ShowLock};

use super::*;
use crate::owner::lane;

fn page(first_page: u32, fill: u8) -> Upload {
    Upload { segment: 0, first_page, bytes: vec![fill; PAGE_BYTES].into() }
}

#[tokio::test(flavor = "multi_thread")]
async fn batches_that_overtake_an_earlier_one_are_signed_for_after_it_in_one_chain() {
    let rig = Rig::start().await;
    rig.open_lane(0, 0);
    rig.call(&rig.owner, 0, ExpectLane(lane(0))).await.unwrap();
    let [first, later @ ..] = [0, 1, 2, 3].map(|at| rig.sign(page(at, at as u8)));
    let mut later = std::pin::pin!(join_all(later.map(|call| rig.call(&rig.owner, 0, call))));
    assert!(timeout(Duration::from_millis(300), &mut later).await.is_err());
    assert_eq!(rig.masked_pages(0).await, 0);

    let mut parent = rig.call(&rig.owner, 0, first).await.unwrap().statement;
    for signed in later.await {
        let commit = signed.unwrap().statement;
        assert_eq!(commit.parent, parent.hash());
        parent = commit;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_signs_no_fork_and_after_a_restart_has_the_lane_frozen() {
    let mut rig = Rig::start().await;
    let first = rig.mask(0, page(0, 1)).await.unwrap();
    rig.mask(0, page(1, 1)).await.unwrap();
    for fork in [page(1, 2), page(2, 2), page(0, 2)] {
        assert_eq!(rig.mask(0, fork).await, Err(NodeError::Invalid));
    }
    assert!(!rig.has_sent(0, Action::Freeze(lane(0))));

    rig.restart(0).await;
    assert_eq!(rig.mask(0, page(0, 2)).await, Err(NodeError::Invalid));
    until(async || rig.has_sent(0, Action::Freeze(lane(0)))).await;
    assert_eq!(rig.masked_pages(0).await, 2);
    assert!(rig.proves_masked(&first).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_header_that_the_owner_did_not_sign_or_that_names_other_bytes_takes_no_place() {
    let rig = Rig::start().await;
    rig.open_lane(0, 0);
    let MaskBatch { header, bytes } = rig.sign(page(0, 1));
    let others = Signed::new(header.statement, &rig.genesis.key, &rig.verifier);
    for header in [Signed { author: header.author, ..others.clone() }, others] {
        let reply = rig.call(&rig.owner, 0, MaskBatch { header, bytes: bytes.clone() }).await;
        assert_eq!(reply, Err(NodeError::Unauthorised));
    }
    let reply = rig.call(&rig.owner, 0, MaskBatch { header, bytes: page(0, 2).bytes }).await;
    assert_eq!(reply, Err(NodeError::Invalid));
    rig.mask(0, page(0, 3)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_catches_a_verifier_up_and_opens_what_the_lock_picks_also_for_the_relay() {
    let rig = Rig::start().await;
    rig.book().locks = true;
    rig.mask(0, page(0, 1)).await.unwrap();
    let second = rig.mask(0, page(1, 2)).await.unwrap();
    let opened =
        || rig.book().opened.iter().find(|it| it.lock.statement.chain.batches == 2).cloned();
    until(async || opened().is_some()).await;

    let (open, terms) = (opened().unwrap(), rig.book().lanes[&lane(0)].clone());
    let LaneNode { ref peer, pad, pad_root } = terms.nodes[0];
    let tie =
        Tie { mask: pad.mask(&rig.genesis.key, &peer.key, replica(0), &second.placed), pad_root };
    let layout = Layout::new(SEGMENT_BYTES).unwrap();
    for (at, it) in
        terms.first_challenge(0, second.placed.batch, &open.lock.signature).iter().enumerate()
    {
        tie.verify(&open.openings[at], &second.commitment, &layout, it.leaf).unwrap();
    }
    let relayed = rig.call(&rig.owner, 0, ShowLock(open.lock.clone())).await.unwrap();
    assert_eq!(relayed.openings, open.openings);
    let mut invented = open.lock;
    invented.statement.epoch += 1;
    assert_eq!(rig.call(&rig.owner, 0, ShowLock(invented)).await.err(), Some(NodeError::Invalid));
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_closed_lane_omits_is_deleted_at_once_only_if_it_was_never_opened() {
    let rig = Rig::start().await;
    let mut batches = Vec::new();
    for at in 0..3 {
        batches.push(rig.mask(0, page(at, at as u8)).await.unwrap());
    }
    assert!(rig.proves_masked(&batches[1]).await);
    rig.book().lane_ends.insert(lane(0), LaneEnd::Kept(vec![batches[0].placed.batch]));
    rig.complete(0, &batches[..1]).await;
    until(async || rig.masked_pages(0).await < 3).await;
    assert!(rig.proves_masked(&batches[0]).await && rig.proves_masked(&batches[1]).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn unused_lanes_take_none_of_the_ration_and_a_first_batch_counts_before_the_ledger_has_it() {
    let mut rig = Rig::start().await;
    // It may then owe one seal.
    rig.nodes[0].config.seal_cores = 0.0001.try_into().ok();
    rig.restart(0).await;
    until(async || rig.call(&rig.nodes[0].key, 0, GetVitals).await.tails.pad_ration == 1).await;
    (0..3).for_each(|segment| rig.open_lane(0, segment));
    rig.call(&rig.owner, 0, ExpectLane(lane(2))).await.unwrap();
    assert_eq!(rig.free_pads(0).await, 1);

    let firsts =
        join_all((0..3).map(|segment| rig.mask(0, Upload { segment, ..page(0, 1) }))).await;
    assert_eq!(firsts.iter().filter(|it| **it == Err(NodeError::NoPad)).count(), 2);
    let segment = firsts.into_iter().flatten().next().unwrap().placed.segment;
    rig.mask(0, Upload { segment, ..page(1, 1) }).await.unwrap();
}
