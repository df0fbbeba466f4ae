//! Transactions come out in one order, whoever they went in at.

use std::time::Duration;

use consensus::{Class, MAX_BLOCK_BYTES, MAX_TRANSACTION_BYTES, Refused};
use futures::FutureExt;

use crate::cluster::{Cluster, list, random_bytes};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transactions_of_every_size_reach_every_verifier() {
    let cluster = Cluster::of_four().await;
    let too_large = random_bytes(MAX_TRANSACTION_BYTES + 1);
    assert_eq!(cluster.handle(0).submit(Class::Client, too_large), Err(Refused::TooLarge));
    let sizes = [0].into_iter().chain([MAX_TRANSACTION_BYTES; 12]).chain([200; 5000]);
    let transactions: Vec<_> = sizes.map(random_bytes).collect();
    for (count, transaction) in transactions.iter().enumerate() {
        let class = [Class::Client, Class::Verifier][count / 4 % 2];
        cluster.handle(count % 4).submit(class, transaction.clone()).unwrap();
    }
    for transaction in &transactions {
        cluster.delivered(transaction, &[0, 1, 2, 3]).await;
    }
    let is_empty = |verifier| cluster.handle(verifier).status().waiting_transactions == 0;
    cluster.until("the pools empty", || (0..4).all(is_empty)).await;
    for (block, _) in cluster.history.lock().unwrap().blocks.values() {
        assert!(block.transactions.iter().map(|t| t.len()).sum::<usize>() <= MAX_BLOCK_BYTES);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn seven_verifiers_80_ms_apart_go_on_with_two_down() {
    let mut cluster = Cluster::plan(7, Duration::from_millis(40)).await.found().await;
    cluster.order_one(&[0, 1, 2, 3, 4, 5, 6]).await;
    cluster.stop([2, 5]).await;
    for _ in 0..8 {
        cluster.order_one(&[0, 1, 3, 4, 6]).await;
    }
}

/// The relay takes a connection at once, so a dial lasts as long here as with half the delay.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn far_verifiers_that_dial_each_other_at_once_still_meet() {
    let cluster = Cluster::plan(4, Duration::from_millis(120)).await.found().await;
    cluster.order_one(&[0, 1, 2, 3]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lone_verifier_orders_by_itself() {
    Cluster::plan(1, Duration::ZERO).await.found().await.order_one(&[0]).await;
}

#[tokio::test]
async fn a_caller_that_cancels_every_wait_still_gets_its_blocks() {
    let cluster = Cluster::plan(1, Duration::ZERO).await;
    let genesis = consensus::ceremony(&cluster.configs[0]).await.unwrap();
    let (_, mut blocks) = consensus::start(cluster.configs[0].clone(), genesis).await.unwrap();
    let impatient = async {
        while blocks.anchor().height() < 3 {
            blocks.next().now_or_never().transpose().unwrap();
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), impatient).await.unwrap();
    blocks.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn half_of_the_verifiers_order_nothing_until_the_split_heals() {
    let cluster = Cluster::of_four().await;
    [2, 3].into_iter().for_each(|verifier| cluster.cut_off(verifier, true));
    // Long enough for what was in flight to settle, and later for the links to time out.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let transaction = random_bytes(100);
    cluster.handle(0).submit(Class::Verifier, transaction.clone()).unwrap();
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert!(!cluster.history.lock().unwrap().heights.contains_key(&transaction));
    [2, 3].into_iter().for_each(|verifier| cluster.cut_off(verifier, false));
    cluster.delivered(&transaction, &[0, 1, 2, 3]).await;
}

/// Ordering junk costs next to nothing, and executing it a signature check each.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_verifier_s_flood_is_ordered_no_faster_than_the_others_execute_it() {
    let cluster = Cluster::of_four().await;
    (1..4).for_each(|verifier| cluster.hold(verifier, true));
    let flood: Vec<_> = (0..28).map(|_| random_bytes(MAX_TRANSACTION_BYTES)).collect();
    for (count, junk) in flood.iter().enumerate() {
        let class = [Class::Client, Class::Verifier][count % 2];
        cluster.handle(0).submit(class, junk.clone()).unwrap();
    }
    let ordered = || cluster.history.lock().unwrap().heights.len();
    cluster.until("some is ordered", || ordered() >= 4).await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert!(ordered() < flood.len());

    (1..4).for_each(|verifier| cluster.hold(verifier, false));
    cluster.order_one(&[1, 0, 2, 3]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn blocks_are_deleted_only_where_the_application_lets_them_go() {
    let cluster = Cluster::of_four().await;
    let _load = cluster.load(&[0]);
    for height in [100, 200, 300] {
        cluster.until("more blocks", || (0..2).all(|v| cluster.height(v) > height)).await;
    }
    let first_section = |verifier: usize| {
        list(&cluster.configs[verifier].data_dir.join("0-blocks-values")).remove(0)
    };
    let first = first_section(0);
    cluster.handle(0).discard_blocks_below(300);
    cluster.until("they are deleted", || first_section(0) != first).await;
    assert_eq!(first_section(1), first);
}
