//! Making the network key.

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use consensus::{Anchor, Error, ceremony};
use tokio::time::timeout;

use crate::cluster::{Cluster, list};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_three_founders_can_sign_and_no_two() {
    let cluster = Cluster::of_four().await;
    assert!(cluster.can_sign(&[0, 1, 2]) && cluster.can_sign(&[1, 2, 3]));
    assert!(!cluster.can_sign(&[0, 3]));
    let config = &cluster.configs[0];
    assert_eq!(list(&config.secrets_dir), ["ceremony-outcome", "share-0", "votes"]);
    let share = config.secrets_dir.join("share-0").metadata().unwrap();
    assert_eq!(share.permissions().mode() & 0o777, 0o600);
    // Its port is taken, so this can only be answered from disk.
    assert_eq!(ceremony(config).await.ok(), cluster.genesis);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn founders_interrupted_again_and_again_end_with_one_key() {
    let mut cluster = Cluster::plan(4, Duration::from_millis(20)).await;
    let persist = |config: consensus::Config| async move {
        for attempt in 1.. {
            let patience = Duration::from_millis(rand::random_range(0..attempt * 150));
            match timeout(patience, ceremony(&config)).await {
                Ok(Ok(genesis)) => {
                    let running = consensus::start(config.clone(), genesis.clone()).await;
                    if let Ok((_, blocks)) = running {
                        return (genesis, blocks);
                    }
                }
                // The attempt before is still letting go of the port.
                Ok(Err(Error::Listen(_))) | Err(_) => {}
                Ok(Err(error)) => panic!("{error}"),
            }
        }
        unreachable!()
    };
    let founders = cluster.configs[..4].iter().cloned().map(persist);
    let outcomes = timeout(Duration::from_secs(120), futures::future::join_all(founders)).await;
    for (genesis, blocks) in outcomes.unwrap() {
        assert_eq!(*cluster.genesis.get_or_insert(genesis.clone()), genesis);
        blocks.stop().await;
    }
    assert!(cluster.found().await.can_sign(&[0, 2, 3]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_founder_that_restarts_while_the_others_go_on_waiting_still_finishes() {
    let cluster = Cluster::plan(4, Duration::from_millis(20)).await;
    let [restarted, second, third, late] = [0, 1, 2, 3].map(|index| &cluster.configs[index]);
    let again = async {
        loop {
            match ceremony(restarted).await {
                // The attempt before is still letting go of the port.
                Err(Error::Listen(_)) => tokio::time::sleep(Duration::from_millis(20)).await,
                outcome => return outcome,
            }
        }
    };
    // As a verifier does, each goes on to answer any founder who missed its last word.
    let found = async |config: &consensus::Config, genesis: Result<Anchor, Error>| {
        let genesis = genesis.unwrap();
        (genesis.clone(), consensus::start(config.clone(), genesis).await.unwrap())
    };
    let (first, second, third) = timeout(Duration::from_secs(60), async {
        let interrupted = async {
            assert!(timeout(Duration::from_secs(5), ceremony(restarted)).await.is_err());
            tokio::join!(async { found(restarted, again.await).await }, async {
                found(late, ceremony(late).await).await
            })
        };
        let waiting = async |config| found(config, ceremony(config).await).await;
        tokio::join!(interrupted, waiting(second), waiting(third))
    })
    .await
    .expect("the ceremony hung");
    let outcome = second.0.clone();
    for (genesis, (_, blocks)) in [first.0, first.1, second, third] {
        assert_eq!(genesis, outcome);
        blocks.stop().await;
    }
}

#[tokio::test]
async fn a_stranger_or_a_bad_committee_is_refused() {
    let mut cluster = Cluster::plan(4, Duration::ZERO).await;
    cluster.configs[0].peers[1].address = "no port".into();
    cluster.configs[1].peers[2].key = cluster.configs[1].peers[3].key;
    for verifier in [0, 1, 4] {
        assert!(matches!(ceremony(&cluster.configs[verifier]).await, Err(Error::Invalid(_))));
    }
}
