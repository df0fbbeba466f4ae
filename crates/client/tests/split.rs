//! Verifiers that are split into halves go on answering, and one half may be a block behind.

use std::time::Duration;

use client::Network;
use protocol::calls::question::{Now, Time};
use protocol::calls::verifier::ReadHeight;
use protocol::{Peer, SecretKey, Tick, Window};
use standin::StandIn;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

const HANGS_MS: u64 = 1_000_000;

/// Verifiers that each give a window, and a height to match, after so many milliseconds.
async fn network_of(answers: [(u32, u64); 4]) -> (Network, JoinSet<()>) {
    let (mut genesis, mut servers) = (StandIn::start(3).await.genesis.clone(), JoinSet::new());
    for (verifier, (window, delay_ms)) in genesis.committee.verifiers.iter_mut().zip(answers) {
        let (key, listener) =
            (SecretKey::generate(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let address = listener.local_addr().unwrap().to_string();
        verifier.peer = Peer { key: key.public(), address };
        let router = net::Router::new(()).route::<Now>(move |(), _, _| async move {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            Some(Time { tick: Tick(0), window: Window(window) })
        });
        let router = router.route::<ReadHeight>(move |(), _, _| async move {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            Some(window.into())
        });
        servers.spawn(net::serve(listener, &key, router, <_>::default()));
    }
    (Network::new(genesis, &SecretKey::generate()), servers)
}

async fn window_among(answers: [(u32, u64); 4]) -> u32 {
    let (network, _servers) = network_of(answers).await;
    let time = network.ask_for_latest(&Now, Duration::from_secs(60), |time| time.window).await;
    time.unwrap().window.0
}

#[tokio::test]
async fn the_half_that_is_ahead_is_believed_whichever_answers_first() {
    assert_eq!(window_among([(6, 0), (6, 0), (7, 100), (7, 200)]).await, 7);
    assert_eq!(window_among([(7, 0), (7, 0), (6, 100), (6, 200)]).await, 7);
}

#[tokio::test]
async fn one_half_is_enough_and_a_liar_that_is_ahead_is_passed_over() {
    assert_eq!(window_among([(6, 0), (6, 0), (99, 0), (7, HANGS_MS)]).await, 6);
}

#[tokio::test]
async fn one_verifier_that_hangs_does_not_use_up_the_shortest_timeout_of_a_command() {
    let (network, _servers) = network_of([(6, 0), (6, 0), (7, 0), (7, HANGS_MS)]).await;
    network.latest_committee().await;
    let time = network.without_going_back().ask(&Now, Duration::from_secs(2)).await;
    assert_eq!(time.map(|time| time.window), Ok(Window(6)));
}
