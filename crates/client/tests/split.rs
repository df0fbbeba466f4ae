//! Verifiers that are split into halves go on answering, and one half may be a block behind.

use std::time::Duration;

use client::Network;
use protocol::calls::question::{Now, Time};
use protocol::{Peer, SecretKey, Tick, Window};
use standin::StandIn;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

const HANGS_MS: u64 = 1_000_000;

/// What a client makes of verifiers that each give a window after so many milliseconds.
async fn window_among(answers: [(u32, u64); 4]) -> u32 {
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
        servers.spawn(net::serve(listener, &key, router, <_>::default()));
    }
    let network = Network::new(genesis, &SecretKey::generate());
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
