//! Restarts, lost disks and pruning, under load.

use std::fs::remove_dir_all;

use crate::cluster::{Cluster, copy_folder, list};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_stopped_together_replay_from_their_checkpoints_and_go_on() {
    let mut cluster = Cluster::of_four().await;
    for _ in 0..5 {
        let _load = cluster.load(&[0, 1, 2, 3]);
        let height = cluster.order_one(&[0, 1, 2, 3]).await;
        cluster.until("more blocks", || cluster.height(1) > height + 10).await;
        cluster.stop(0..4).await;
        for (verifier, checkpoint) in [0, height / 2, height, height + 10].into_iter().enumerate() {
            cluster.start(verifier, checkpoint).await;
        }
    }
    cluster.order_one(&[0, 1, 2, 3]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_restarts_while_another_is_down() {
    let mut cluster = Cluster::of_four().await;
    let _load = cluster.load(&[0, 1]);
    cluster.stop([3]).await;
    let height = cluster.order_one(&[0, 1, 2]).await;
    cluster.stop([2]).await;
    cluster.start(2, height).await;
    cluster.order_one(&[2, 0, 1]).await;

    // The one that is needed now is the one that the network left behind.
    cluster.stop([2]).await;
    cluster.start(3, 0).await;
    let height = cluster.order_one(&[3, 0, 1]).await;

    // And now it has lost its data too.
    cluster.stop([3]).await;
    remove_dir_all(&cluster.configs[3].data_dir).unwrap();
    cluster.start(3, height).await;
    cluster.order_one(&[3, 0, 1]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_verifier_restored_from_an_old_backup_votes_again() {
    let mut cluster = Cluster::of_four().await;
    let _load = cluster.load(&[0, 1, 2]);
    let config = cluster.configs[3].clone();
    let folders = [config.data_dir, config.secrets_dir];
    let checkpoint = cluster.order_one(&[3]).await;
    cluster.stop([3]).await;
    folders.iter().for_each(|folder| copy_folder(folder, &folder.with_extension("backup")));
    cluster.start(3, checkpoint).await;
    cluster.until("it votes", || cluster.handle(3).status().voting).await;
    let height = cluster.order_one(&[3]).await;
    cluster.until("more blocks", || cluster.height(3) > height + 20).await;

    cluster.stop([3]).await;
    folders.iter().for_each(|folder| copy_folder(&folder.with_extension("backup"), folder));
    cluster.start(3, checkpoint).await;
    cluster.until("it votes", || cluster.handle(3).status().voting).await;
    assert!(cluster.handle(3).status().tip > Some(height));
    cluster.stop([0]).await;
    cluster.order_one(&[3, 1, 2]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_verifier_behind_what_peers_keep_is_told_and_resumes_from_a_snapshot() {
    let mut cluster = Cluster::of_four().await;
    let _load = cluster.load(&[0, 1, 2]);
    let old = cluster.order_one(&[3]).await;
    cluster.stop([3]).await;
    let snapshot = 600;
    for hundred in 1..=snapshot / 100 {
        cluster.until("more blocks", || (0..3).all(|v| cluster.height(v) > hundred * 100)).await;
    }
    let sections =
        |verifier: usize| list(&cluster.configs[verifier].data_dir.join("0-blocks-values"));
    let first = sections(0).remove(0);
    (0..3).for_each(|verifier| cluster.handle(verifier).discard_blocks_below(snapshot - 8));
    cluster.until("blocks are deleted", || (0..3).all(|v| !sections(v).contains(&first))).await;

    cluster.start(3, old).await;
    cluster.until("it is told", || cluster.seen(3).behind).await;
    cluster.stop([3]).await;
    cluster.start(3, snapshot).await;
    cluster.stop([0]).await;
    cluster.order_one(&[3, 1, 2]).await;

    // A checkpoint older than its own blocks is no use either.
    cluster.stop([3]).await;
    cluster.start(3, old).await;
    cluster.until("it is told", || cluster.seen(3).behind).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_start_on_a_failing_disk_is_an_error_and_no_panic() {
    let mut cluster = Cluster::of_four().await;
    cluster.stop([3]).await;
    let config = cluster.configs[3].clone();
    let unusable = config.data_dir.join("0-marshal-application-metadata");
    remove_dir_all(&unusable).unwrap();
    std::fs::write(unusable, "a file where a folder belongs").unwrap();

    let anchor = consensus::ceremony(&config).await.unwrap();
    assert!(matches!(consensus::start(config, anchor).await, Err(consensus::Error::Disk(_))));
}
