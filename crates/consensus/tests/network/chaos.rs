//! One fault after another, under load. The order is fixed by the seed; the timing is not.

use std::fs::remove_dir_all;
use std::time::Duration;

use consensus::Class;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::cluster::{Cluster, random_bytes};
use crate::resharing::{handover, handovers, name};

const ALL: [usize; 4] = [0, 1, 2, 3];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_run_of_faults_splits_the_history_or_loses_a_survivors_transaction() {
    let mut dice = ChaCha20Rng::seed_from_u64(1);
    let mut cluster = Cluster::of_four().await;
    let mut checkpoints = [0; 4];
    for step in 0..30 {
        let _load = cluster.load(&ALL);
        let victim = dice.random_range(0..4);
        let (survivor, config) = ((victim + 1) % 4, cluster.configs[victim].clone());
        let pause = Duration::from_millis(dice.random_range(0..600));
        let height = cluster.order_one(&ALL).await;
        let reshares = dice.random_bool(0.3).then(|| handovers(&cluster).len());
        if reshares.is_some() {
            assert!(name(&cluster, &ALL, survivor).await > height, "that was an earlier naming");
        }
        tokio::time::sleep(pause / 2).await;
        let transaction = random_bytes(100);
        cluster.handle(survivor).submit(Class::Verifier, transaction.clone()).unwrap();
        match step % 5 {
            0 => {
                cluster.stop(ALL).await;
                for verifier in ALL {
                    cluster.start(verifier, checkpoints[verifier]).await;
                }
                cluster.handle(survivor).submit(Class::Verifier, transaction.clone()).unwrap();
            }
            loses => {
                cluster.stop([victim]).await;
                if loses >= 3 {
                    remove_dir_all(config.data_dir).unwrap();
                }
                if loses % 2 == 0 {
                    remove_dir_all(config.secrets_dir.join("votes")).unwrap();
                }
                tokio::time::sleep(pause).await;
                checkpoints[victim] = height;
                cluster.start(victim, height).await;
            }
        }
        cluster.delivered(&transaction, &ALL).await;
        if let Some(earlier) = reshares {
            handover(&cluster, earlier, &ALL).await;
        }
        cluster.order_one(&ALL).await;
        cluster.until("all vote", || ALL.iter().all(|&v| cluster.handle(v).status().voting)).await;
        assert!(cluster.can_sign(&[victim, survivor, (victim + 2) % 4]));
    }
}
