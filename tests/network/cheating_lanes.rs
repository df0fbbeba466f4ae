//! Nodes and owners that cheat in a lane.

use cheat::{Kind, Payer};
use futures::future::join_all;
use protocol::calls::lanes::{LaneEnd, MaskBatch, SignedBatch};
use protocol::calls::node::NodeError;
use protocol::calls::question::BalanceOf;
use protocol::{Action, BatchHeader, ChainHash, Committed, LaneId, LaneTerms, Rejection, Signed};
use rig::{PATIENCE, small_profile, wait_for};
use tokio::time::timeout;

use crate::cheating_nodes::assert_only_these_were_ever_faulted;
use crate::cheating_tails::{LONG_WINDOW_SLOTS, Scene, placed};

pub(crate) fn kept(calls: &[&MaskBatch]) -> LaneEnd {
    LaneEnd::Kept(calls.iter().map(|it| placed(it).batch).collect())
}

/// Whether the verifiers lock a batch that the owner shows them with these signatures.
pub(crate) async fn is_locked(
    payer: &Payer,
    terms: &LaneTerms,
    call: &MaskBatch,
    commits: Vec<Signed<Committed>>,
) -> bool {
    let batch = SignedBatch { header: call.header.clone(), commits };
    let lock =
        payer.network.lock_batch(terms, |_| vec![batch.clone()], call.header.statement.index);
    timeout(rig::PATIENCE, lock).await.expect("neither a lock nor a refusal").is_ok()
}

async fn gets_no_receipt(kind: Kind) {
    let scene = Scene::with(kind, LONG_WINDOW_SLOTS).await;
    let payer = &scene.payer;
    let terms = payer.open_lane(&scene.open().await, 0).await.unwrap();
    let first = payer.sign(&terms, None, 3);
    payer.send(&terms, &first).await.unwrap();
    if kind == Kind::Waiter {
        let second = payer.sign(&terms, Some(&first), 3);
        payer.send(&terms, &second).await.unwrap();
        assert!(payer.has_receipt(&second).await);
    }
    assert!(!payer.has_receipt(&first).await);
    payer.close_lane(terms.id).await;
    scene.rig.wait_for_windows(0).await;
    assert_only_these_were_ever_faulted(&scene.rig, &[]).await;
}

#[tokio::test]
async fn a_node_that_sends_two_commitments_gets_neither_into_a_receipt() {
    gets_no_receipt(Kind::Equivocator).await;
}

#[tokio::test]
async fn a_node_that_opens_a_batch_to_only_f_verifiers_is_in_no_receipt() {
    gets_no_receipt(Kind::Favourer).await;
}

#[tokio::test]
async fn a_later_lock_certificate_and_its_receipt_do_nothing_for_an_unopened_batch() {
    gets_no_receipt(Kind::Waiter).await;
}

#[tokio::test]
async fn asking_for_lock_shares_again_gains_no_time() {
    gets_no_receipt(Kind::Stretcher).await;
}

#[tokio::test]
async fn of_two_batches_for_one_place_at_most_one_is_saved_and_nobody_is_faulted() {
    let scene = Scene::honest(small_profile().window_slots).await;
    let (payer, sector) = (&scene.payer, scene.open().await);
    let split = payer.open_lane(&scene.open().await, 0).await.unwrap();
    let rivals = [(); 2].map(|()| payer.sign(&split, None, 3));
    for seat in 0..3 {
        payer.send_to(&split, seat, &rivals[seat / 2]).await.unwrap();
    }
    assert_eq!(payer.send_to(&split, 2, &rivals[0]).await, Err(NodeError::Invalid));

    let terms = payer.open_lane(&sector, 0).await.unwrap();
    let [winner, loser] = [(); 2].map(|()| payer.sign(&terms, None, 3));
    payer.send(&terms, &winner).await.unwrap();
    for seat in 0..3 {
        assert_eq!(payer.send_to(&terms, seat, &loser).await, Err(NodeError::Invalid));
    }
    assert!(payer.has_receipt(&winner).await);
    assert_eq!(payer.close_lane(split.id).await, kept(&[]));
    assert_eq!(payer.close_lane(terms.id).await, kept(&[&winner]));
    scene.keeps(&sector, placed(&winner), &winner.bytes).await;
}

#[tokio::test]
async fn signatures_save_nothing_when_they_are_replayed_stolen_or_for_a_closed_sector() {
    let scene = Scene::honest(LONG_WINDOW_SLOTS).await;
    let (payer, thief) = (&scene.payer, Payer::new(&scene.rig).await);
    let sector = scene.open().await;
    let other = payer.open_lane(&scene.open().await, 0).await.unwrap();
    let terms = payer.open_lane(&sector, 0).await.unwrap();
    let first = payer.sign(&terms, None, 3);
    assert_eq!(thief.send(&terms, &first).await, Err(NodeError::Unauthorised));
    let commits = payer.send(&terms, &first).await.unwrap();
    assert_eq!(payer.send(&terms, &first).await.unwrap(), commits);
    assert!(payer.has_receipt(&first).await);

    let moved = BatchHeader { lane: other.id, ..first.header.statement };
    let header = Signed::new(moved, &payer.network.genesis().key, payer.network.key());
    assert!(
        !is_locked(payer, &other, &MaskBatch { header, ..first.clone() }, commits.clone()).await
    );
    assert_eq!(payer.close_lane(other.id).await, kept(&[]));

    payer.network.submit(Action::CloseSector(sector.id)).await.unwrap();
    assert_eq!(payer.close_lane(terms.id).await, kept(&[&first]));
    let late = payer.sign(&terms, Some(&first), 3);
    assert!(!is_locked(payer, &terms, &late, signed_by_all(&scene, &late, &commits)).await);
    assert_eq!(
        payer.try_open_lane(LaneId { segment: 1, ..terms.id }).await,
        Err(Rejection::Closed)
    );
    scene.keeps(&sector, placed(&first), &first.bytes).await;
}

/// Signs for a lane's first or second batch with the nodes' own keys, given what they signed first.
pub(crate) fn signed_by_all(
    scene: &Scene,
    call: &MaskBatch,
    firsts: &[Signed<Committed>],
) -> Vec<Signed<Committed>> {
    let header = call.header.statement;
    let sign = |first: &Signed<Committed>| {
        let parent = if header.index == 0 { ChainHash::START } else { first.statement.hash() };
        let node = scene.network_of(&scene.rig.process(&first.author));
        Signed::new(
            Committed { header: header.hash(), parent, ..first.statement },
            &node.genesis().key,
            node.key(),
        )
    };
    firsts.iter().map(sign).collect()
}

/// The owner has the keys of all three nodes, so only the verifiers stand in its way.
#[tokio::test]
async fn a_batch_that_alters_what_came_before_is_never_locked() {
    let scene = Scene::honest(LONG_WINDOW_SLOTS).await;
    let (payer, sector) = (&scene.payer, scene.open().await);
    let terms = payer.open_lane(&sector, 0).await.unwrap();
    let saved = payer.sign(&terms, None, 3);
    let commits = payer.send(&terms, &saved).await.unwrap();
    assert!(payer.has_receipt(&saved).await);

    for (after, first_page) in [(None, 0), (Some(&saved), 0), (Some(&saved), 2), (Some(&saved), 4)]
    {
        let mut call = payer.sign(&terms, after, 3);
        call.header.statement.batch.first_page = first_page;
        call.header =
            Signed::new(call.header.statement, &payer.network.genesis().key, payer.network.key());
        assert!(!is_locked(payer, &terms, &call, signed_by_all(&scene, &call, &commits)).await);
    }
    assert_eq!(payer.close_lane(terms.id).await, kept(&[&saved]));
    scene.keeps(&sector, placed(&saved), &saved.bytes).await;

    // The same keys do get a batch locked that alters nothing.
    let next = payer.open_lane(&sector, 1).await.unwrap();
    let call = payer.sign(&next, None, 3);
    assert!(is_locked(payer, &next, &call, signed_by_all(&scene, &call, &commits)).await);
}

#[tokio::test]
async fn a_lane_that_is_flooded_with_single_pages_out_of_order_certifies_and_seals_them_all() {
    let scene = Scene::honest(LONG_WINDOW_SLOTS).await;
    let (payer, sector) = (&scene.payer, scene.open().await);
    let terms = payer.open_lane(&sector, 0).await.unwrap();
    let next =
        |it: &MaskBatch| (!it.header.statement.is_last).then(|| payer.sign(&terms, Some(it), 1));
    let calls = Vec::from_iter(std::iter::successors(Some(payer.sign(&terms, None, 1)), next));
    let save = async |call| {
        let (sent, saved) = tokio::join!(
            payer.send(&terms, call),
            payer.network.certify_batch(sector.id, placed(call))
        );
        sent.is_ok() && saved.is_ok()
    };
    assert!(!join_all(calls.iter().rev().map(save)).await.contains(&false));
    assert_eq!(payer.close_lane(terms.id).await, kept(&Vec::from_iter(&calls)));
    scene.keeps(&sector, placed(&calls[7]), &calls[7].bytes).await;
}

#[tokio::test]
async fn a_lane_whose_first_batch_went_to_only_one_node_closes_though_its_rent_is_paid() {
    let scene = Scene::honest(small_profile().window_slots).await;
    let payer = &scene.payer;
    let terms = payer.open_lane(&scene.open().await, 0).await.unwrap();
    payer.send_to(&terms, 0, &payer.sign(&terms, None, 1)).await.unwrap();
    let is_closed = async || payer.try_open_lane(terms.id).await.is_err();
    wait_for("the node to have the lane frozen", is_closed).await;
    assert_eq!(payer.close_lane(terms.id).await, kept(&[]));
    assert_only_these_were_ever_faulted(&scene.rig, &[]).await;
}

#[tokio::test]
async fn hoarded_lanes_pay_for_scarce_pads_and_give_them_back_when_the_rent_runs_out() {
    let scene = Scene::on(protocol::Profile { max_pads: 6, ..small_profile() }).await;
    let (hoarder, other) = (&scene.payer, Payer::new(&scene.rig).await);
    let has_all_free = async |node| {
        let pads = scene.tails(node).await.pads;
        pads.iter().filter(|it| it.state == protocol::PadState::Free).count() == 6
    };
    wait_for("free pads", async || !join_all((0..3).map(&has_all_free)).await.contains(&false))
        .await;
    let wanted = other.open().await.unwrap();
    let question = BalanceOf(hoarder.network.key().public());
    let balance = async || {
        hoarder.network.ask_until(protocol::Committee::quorum, &question, PATIENCE).await.unwrap()
    };
    let sectors = join_all((0..6).map(|_| scene.open())).await;
    let before = balance().await;
    for sector in &sectors {
        hoarder.open_lane(sector, 0).await.unwrap();
    }
    assert!(other.fill(&wanted, 1).await);
    wait_for("every hoarded lane to close", async || scene.tails(0).await.segments.is_empty())
        .await;
    // On each of three nodes, scarcity adds 4 fees to the fifth lane's rent, and 16 to the sixth's.
    let profile = scene.rig.profile();
    let rent = profile.lane_rent().times(6u32) + profile.prices.refusal_fee.times(3u32 * (4 + 16));
    assert!(before - balance().await >= rent);
    assert_only_these_were_ever_faulted(&scene.rig, &[]).await;
}
