//! Replacing a verifier on a running network.

use std::fs::remove_dir_all;
use std::time::Duration;

use consensus::Class;

use crate::cluster::{Cluster, list, random_bytes};
use crate::observer::{HOLD, RELEASE, name_committee};

const NEWCOMER: usize = 4;

/// Names a committee through the ledger, and returns the height at which that happened.
pub(crate) async fn name(cluster: &Cluster, committee: &[usize], via: usize) -> u64 {
    let named = name_committee(&Vec::from_iter(committee.iter().map(|&v| cluster.member(v))));
    cluster.handle(via).submit(Class::Verifier, named.clone()).unwrap();
    cluster.delivered(&named, &[via]).await
}

/// Names the newcomer in place of verifier 3, and waits until only it has yet to take its deals.
async fn name_and_deal(cluster: &Cluster) -> u64 {
    let named = name(cluster, &[0, 1, 2, NEWCOMER], 0).await;
    let is_dealing = |verifier| cluster.handle(verifier).status().awaited_members.len() == 1;
    cluster.until("only the newcomer is missing", || (0..4).all(is_dealing)).await;
    named
}

pub(crate) fn handovers(cluster: &Cluster) -> Vec<u64> {
    let history = cluster.history.lock().unwrap();
    history.blocks.values().filter(|(block, _)| block.handover).map(|(b, _)| b.height).collect()
}

pub(crate) async fn handover(cluster: &Cluster, nth: usize, verifiers: &[usize]) -> u64 {
    cluster.until("a handover", || handovers(cluster).len() > nth).await;
    let height = handovers(cluster)[nth];
    cluster.until("all see it", || verifiers.iter().all(|&v| cluster.height(v) >= height)).await;
    height
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_verifier_is_replaced_under_the_same_key_and_no_transaction_is_lost() {
    let mut cluster = Cluster::of_four().await;
    cluster.stop([3]).await;
    let old_share = cluster.seen(0).share;
    let named = name(&cluster, &[0, 1, 2, NEWCOMER], 0).await;

    // The old committee goes on while the newcomer is missing, and says who that is.
    let awaited = [cluster.member(NEWCOMER).key];
    cluster.until("it is awaited", || cluster.handle(1).status().awaited_members == awaited).await;
    cluster.order_one(&[0, 1, 2]).await;
    assert!(handovers(&cluster).is_empty());

    cluster.start(NEWCOMER, named).await;
    let mut sent = Vec::new();
    while (0..3).any(|verifier| {
        cluster.seen(verifier).anchor.members() == cluster.genesis.as_ref().unwrap().members()
    }) {
        sent.push(random_bytes(100));
        cluster.handle(sent.len() % 3).submit(Class::Client, sent[sent.len() - 1].clone()).unwrap();
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    handover(&cluster, 0, &[0, 1, 2, NEWCOMER]).await;
    for transaction in &sent {
        cluster.delivered(transaction, &[0, NEWCOMER]).await;
    }
    assert!(cluster.can_sign(&[NEWCOMER, 0, 1]));
    assert_ne!(cluster.seen(0).share, old_share);
    assert_eq!(list(&cluster.configs[0].secrets_dir), ["ceremony-outcome", "share-1", "votes"]);

    // The one replaced wakes up, learns of it, and erases its share.
    cluster.start(3, 0).await;
    handover(&cluster, 0, &[3]).await;
    assert_eq!(list(&cluster.configs[3].secrets_dir), ["ceremony-outcome", "votes"]);

    cluster.stop([0]).await;
    cluster.order_one(&[NEWCOMER, 1, 2]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replaced_member_is_soon_disconnected_although_its_blocks_are_kept() {
    let mut cluster = Cluster::of_four().await;
    let named = name_and_deal(&cluster).await;
    cluster.start(NEWCOMER, named).await;
    let base = handover(&cluster, 0, &[0, 1, 2, 3, NEWCOMER]).await;
    let _load = cluster.load(&[0]);
    for blocks in (100..=900).step_by(100) {
        cluster.until("more blocks", || cluster.height(0) > base + blocks).await;
    }
    assert!(cluster.height(3) < base + 800, "it still follows, at {}", cluster.height(3));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_survives_restarts_and_ended_eras_are_deleted() {
    let mut cluster = Cluster::of_four().await;
    let next = [0, 1, 2, NEWCOMER];
    let named = name_and_deal(&cluster).await;
    cluster.stop(0..4).await;
    for verifier in 0..=NEWCOMER {
        cluster.start(verifier, [0, named][verifier % 2]).await;
    }
    let first = handover(&cluster, 0, &next).await;

    // Everyone resumes: from before the change, from its last block, and with an empty disk.
    let later = cluster.order_one(&next).await;
    cluster.stop(0..=NEWCOMER).await;
    remove_dir_all(&cluster.configs[NEWCOMER].data_dir).unwrap();
    for (verifier, checkpoint) in next.into_iter().zip([0, first, later, later]) {
        cluster.start(verifier, checkpoint).await;
    }
    cluster.order_one(&next).await;
    assert!(cluster.can_sign(&[0, 1, NEWCOMER]));

    // A committee may name itself, for fresh shares.
    name(&cluster, &[NEWCOMER, 2, 1, 0], 1).await;
    let second = handover(&cluster, 1, &next).await;
    assert!(cluster.can_sign(&[0, 2, NEWCOMER]));
    cluster.until("more blocks", || cluster.height(0) > second + 10).await;
    cluster.handle(0).discard_blocks_below(second + 2);
    let folders =
        [cluster.configs[0].data_dir.clone(), cluster.configs[0].secrets_dir.join("votes")];
    let is_old = |name: &String| name.starts_with("0-") || name.starts_with("1-");
    cluster.until("they are deleted", || !folders.iter().any(|f| list(f).iter().any(is_old))).await;
    cluster.order_one(&next).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_whose_newcomer_never_comes_is_overruled_by_the_next() {
    let cluster = Cluster::of_four().await;
    name(&cluster, &[0, 1, 2, NEWCOMER], 0).await;
    name(&cluster, &[0, 1, 2, 3], 0).await;
    handover(&cluster, 0, &[0, 1, 2, 3]).await;
    assert!(cluster.can_sign(&[1, 2, 3]));
    cluster.order_one(&[3, 0, 1, 2]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_down_across_the_handover_is_led_through_it() {
    let mut cluster = Cluster::of_four().await;
    let named = name_and_deal(&cluster).await;
    cluster.stop([2]).await;
    cluster.start(NEWCOMER, named).await;
    handover(&cluster, 0, &[0, 1, 3, NEWCOMER]).await;
    cluster.stop([0, 3]).await;
    cluster.start(2, 0).await;
    cluster.order_one(&[2, 1, NEWCOMER]).await;
    assert!(cluster.can_sign(&[2, 1, NEWCOMER]));
}

/// The old chain ends at the height at which the new one begins. That nothing follows in the first
/// says nothing about the second.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_slow_to_take_the_handover_is_not_told_that_it_is_behind() {
    let long_enough_to_ask = Duration::from_secs(4);
    let mut cluster = Cluster::of_four().await;
    let named = name_and_deal(&cluster).await;
    cluster.stop([2]).await;
    cluster.hold(NEWCOMER, true);
    cluster.start(NEWCOMER, named).await;
    let height = handover(&cluster, 0, &[0, 1, 3]).await;
    let has_heard = || cluster.handle(NEWCOMER).status().tip >= Some(height);
    cluster.until("it hears of the end", has_heard).await;
    tokio::time::sleep(long_enough_to_ask).await;

    cluster.cut_off(NEWCOMER, true);
    cluster.hold(NEWCOMER, false);
    tokio::time::sleep(long_enough_to_ask).await;
    cluster.cut_off(NEWCOMER, false);
    assert!(!cluster.seen(NEWCOMER).behind);
    cluster.order_one(&[NEWCOMER, 0, 1]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_cut_off_across_the_handover_finds_its_new_share() {
    let mut cluster = Cluster::of_four().await;
    let named = name_and_deal(&cluster).await;
    cluster.stop([2]).await;
    cluster.cut_off(2, true);
    cluster.start(2, 0).await;
    cluster.start(NEWCOMER, named).await;
    let height = handover(&cluster, 0, &[0, 1, NEWCOMER]).await;
    cluster.stop([0]).await;
    assert!(cluster.height(2) < height, "it was not cut off");
    cluster.cut_off(2, false);
    cluster.order_one(&[2, 1, NEWCOMER]).await;
    assert!(cluster.can_sign(&[2, 1, NEWCOMER]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_never_sees_the_handover_finds_its_new_share_from_a_snapshot() {
    let mut cluster = Cluster::of_four().await;
    let named = name_and_deal(&cluster).await;
    cluster.stop([2]).await;
    remove_dir_all(&cluster.configs[2].data_dir).unwrap();
    cluster.start(NEWCOMER, named).await;
    handover(&cluster, 0, &[0, 1, NEWCOMER]).await;
    let snapshot = cluster.order_one(&[0, 1, NEWCOMER]).await;
    cluster.start(2, snapshot).await;
    assert!(cluster.can_sign(&[2, 1, NEWCOMER]));
    cluster.stop([0]).await;
    cluster.order_one(&[2, 1, NEWCOMER]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_handover_that_was_held_needs_nothing_more_from_the_dealers() {
    let mut cluster = Cluster::of_four().await;
    cluster.stop([3]).await;
    cluster.handle(0).submit(Class::Verifier, HOLD.clone()).unwrap();
    cluster.delivered(&HOLD, &[0, 1, 2]).await;
    let named = name(&cluster, &[0, 1, 2, NEWCOMER], 0).await;
    // The newcomer starts after the order to hold, so it must take no block.
    cluster.hold(NEWCOMER, true);
    cluster.start(NEWCOMER, named).await;
    let is_due = || cluster.history.lock().unwrap().blocks.values().any(|it| it.0.is_handover_due);
    cluster.until("the handover is due", is_due).await;
    cluster.order_one(&[0, 1, 2]).await;

    // Without the newcomer, no dealer that restarts can make its log again.
    cluster.stop([0, 1, 2, NEWCOMER]).await;
    for verifier in 0..3 {
        cluster.start(verifier, 0).await;
    }
    cluster.order_one(&[0, 1, 2]).await;
    assert!(handovers(&cluster).is_empty());
    cluster.handle(0).submit(Class::Verifier, RELEASE.clone()).unwrap();
    let released = cluster.delivered(&RELEASE, &[0]).await;
    assert_eq!(handover(&cluster, 0, &[0, 1, 2]).await, released + 1);
    assert!(cluster.can_sign(&[0, 1, 2]));
}
