//! How connections are shared, lost and found again.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::{join_all, select_all};
use net::{Client, Error, Limits, Refusal, Router};
use protocol::{Peer, SecretKey, TrafficClass};
use tokio::runtime::Builder;

use crate::relay::Relay;
use crate::rig::*;

#[tokio::test]
async fn callers_share_one_connection_for_each_class_until_the_client_is_dropped() {
    let (relay, client) = (Relay::to(&serve(Limits::default()).await.1).await, stranger());
    let calls: Vec<_> = (0..1000).map(|_| call(&client, &relay.peer, WhoAmI(()))).collect();
    ask(&client, &relay.peer, Fetch(1)).await.unwrap();
    for call in calls {
        call.await.unwrap().unwrap();
    }
    assert_eq!(relay.opened.load(SeqCst), 2);

    drop(client);
    until(async || relay.closed.load(SeqCst) == 2).await;
}

#[tokio::test]
async fn a_restarted_server_is_found_by_the_next_call() {
    let (role, client) = (Role::default(), stranger());
    let server = Server::start(role.router(), Limits::default()).await;
    let relay = Relay::to(&server.peer).await;
    let in_flight = call(&client, &relay.peer, Hang(zeros(1)));
    until(async || role.hanging() == 1).await;

    server.task.abort();
    assert!(in_flight.await.unwrap().unwrap_err().maybe_delivered());
    assert!(!ask(&client, &relay.peer, Fetch(1)).await.unwrap_err().maybe_delivered());

    let restarted = Server::start_as(server.key, role.router(), Limits::default()).await;
    *relay.target.lock().unwrap() = restarted.peer.address;
    assert_eq!(ask(&client, &relay.peer, Fetch(1)).await, Ok(zeros(1)));
    assert_eq!(role.fetches(), 1);
}

#[tokio::test]
async fn a_connection_that_falls_silent_is_replaced() {
    let (relay, client) = (Relay::to(&serve(Limits::default()).await.1).await, stranger());
    ask(&client, &relay.peer, WhoAmI(())).await.unwrap();

    relay.up_bytes.store(0, SeqCst);
    relay.down_bytes.store(0, SeqCst);
    let lost = ask(&client, &relay.peer, WhoAmI(())).await;
    assert!(matches!(lost, Err(Error::Interrupted(_))), "{lost:?}");

    relay.up_bytes.store(usize::MAX, SeqCst);
    relay.down_bytes.store(usize::MAX, SeqCst);
    ask(&client, &relay.peer, WhoAmI(())).await.unwrap();
}

#[tokio::test]
async fn so_is_one_on_the_bulk_class_although_each_call_on_it_is_soon_given_up() {
    let (relay, client) = (Relay::to(&serve(Limits::default()).await.1).await, stranger());
    ask(&client, &relay.peer, Fetch(3)).await.unwrap();

    relay.down_bytes.store(0, SeqCst);
    until(async || {
        _ = client.call(&relay.peer, &Fetch(3), Duration::from_millis(500)).await;
        relay.opened.load(SeqCst) > 1
    })
    .await;
}

#[tokio::test]
async fn so_is_one_that_falls_silent_under_a_long_request() {
    let (relay, client) = (Relay::to(&serve(Limits::default()).await.1).await, stranger());
    ask(&client, &relay.peer, Fetch(3)).await.unwrap();

    relay.up_bytes.store(0, SeqCst);
    let lost = ask(&client, &relay.peer, Echo(zeros(8 * MIB))).await;
    assert!(matches!(lost, Err(Error::Interrupted(_))), "{lost:?}");
}

#[tokio::test]
async fn an_idle_connection_is_closed_but_not_under_a_call_in_flight() {
    let ((role, peer), client) = (serve(Limits::default()).await, stranger());
    let relay = Relay::to(&peer).await;
    ask(&client, &relay.peer, WhoAmI(())).await.unwrap();
    let hang = Hang(zeros(1));
    let fall_idle = async {
        until(async || role.hanging() == 1).await;
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(91)).await;
        tokio::time::resume();
        tokio::time::timeout(
            Duration::from_secs(30),
            until(async || relay.closed.load(SeqCst) > 0),
        )
        .await
        .expect("still open");
        ask(&client, &relay.peer, Fetch(1)).await.unwrap();
    };
    tokio::select! {
        ended = client.call(&relay.peer, &hang, Duration::MAX) => panic!("{ended:?}"),
        () = fall_idle => assert_eq!(role.hanging(), 1),
    }
}

#[test]
fn proofs_and_leases_are_served_while_the_ordinary_runtime_stands_still() {
    let threads =
        |name| Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build();
    let (proofs, callers) = (threads("proofs").unwrap(), threads("callers").unwrap());
    // This one runs only inside `block_on`.
    let ordinary = Builder::new_current_thread().enable_all().build().unwrap();
    let key = SecretKey::generate();
    let (verifier, trusted) = (Client::new(&key), key.public());
    let router = Role::default().router().trust(move |key| *key == trusted);
    let leases = threads("leases").unwrap();
    let router = router.proofs_on(proofs.handle().clone()).leases_on(leases.handle().clone());
    let peer = ordinary.block_on(Server::start(router, Limits::default())).peer;

    let _calling = callers.enter();
    let thread_for =
        |client| ordinary.block_on(call(client, &peer, ThreadName(()))).unwrap().unwrap();
    let stranger = stranger();
    assert_ne!(thread_for(&stranger), "proofs");
    assert_eq!(thread_for(&verifier), "proofs");

    assert_eq!(callers.block_on(ask(&verifier, &peer, ThreadName(()))).unwrap(), "proofs");

    ordinary.block_on(call(&stranger, &peer, LeaseThreadName(()))).unwrap().unwrap();
    assert_eq!(callers.block_on(ask(&stranger, &peer, LeaseThreadName(()))).unwrap(), "leases");
}

#[tokio::test]
async fn a_segment_travels_either_way_without_a_word_from_its_receiver() {
    let ((role, peer), client) = (serve(Limits::default()).await, stranger());
    let relay = Relay::to(&peer).await;
    ask(&client, &relay.peer, Fetch(1)).await.unwrap();
    relay.down_bytes.store(0, SeqCst);
    call(&client, &relay.peer, Hang(zeros(8 * MIB)));
    until(async || role.hanging() == 1).await;

    let relay = Relay::to(&peer).await;
    let silenced = relay.clone();
    let router = Router::new(role).route::<Fetch>(move |_, _, call| {
        silenced.up_bytes.store(0, SeqCst);
        async move { zeros(call.0) }
    });
    let server = Server::start(router, Limits::default()).await;
    *relay.target.lock().unwrap() = server.peer.address;
    let peer = Peer { key: server.peer.key, ..relay.peer.clone() };
    assert_eq!(ask(&client, &peer, Fetch(8 * MIB)).await.unwrap().len(), 8 * MIB);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn thousands_of_cancelled_and_refused_calls_leave_their_connection_standing() {
    let ((role, peer), client) = (serve(Limits::default()).await, stranger());
    let bystander = call(&client, &peer, Hang(zeros(1)));
    until(async || role.hanging() == 1).await;
    for _ in 0..40 {
        let given_up = (0..200).map(|_| client.call(&peer, &Fetch(20_000), Duration::ZERO));
        let refused = (0..100).map(|_| ask(&client, &peer, Unheard(zeros(100_000))));
        let (_, refused) = tokio::join!(join_all(given_up), join_all(refused));
        for outcome in refused {
            assert_eq!(outcome, Err(Refusal::UnknownCall.into()));
        }
    }
    assert!(!bystander.is_finished());
}

/// Strangers may have 256 paced connections, and these all come from one address.
#[tokio::test(flavor = "multi_thread")]
async fn a_connection_is_paced_only_until_its_reply_has_been_delivered() {
    let router = Role::default().router().pace(|_, _| Some(net::Principal::Strangers));
    let server = Server::start(router, Limits::default()).await;
    let idle: Vec<_> = std::iter::repeat_with(stranger).take(300).collect();
    for client in &idle {
        assert_eq!(ask(client, &server.peer, Fetch(1000)).await.unwrap().len(), 1000);
    }
    assert_eq!(ask(&idle[0], &server.peer, Fetch(MIB)).await.unwrap().len(), MIB);
}

#[tokio::test]
async fn requests_for_receipts_go_round_a_connection_that_has_no_room() {
    let (relay, client) = (Relay::to(&serve(Limits::default()).await.1).await, stranger());
    client.widen(&relay.peer, TrafficClass::Receipt, MIB, PATIENCE).await.unwrap();
    relay.blocks_next.store(true, SeqCst);
    let mut calls = vec![call(&client, &relay.peer, Batch(zeros(MIB)))];
    until(async || !relay.blocks_next.load(SeqCst)).await;
    // The first few fill the buffers of the connection that is blocked.
    until(async || {
        calls.push(call(&client, &relay.peer, Batch(zeros(MIB))));
        calls.iter().any(|call| call.is_finished())
    })
    .await;
    assert_eq!(select_all(calls).await.0.unwrap(), Ok(MIB));
    assert_eq!(relay.opened.load(SeqCst), 2);
}

#[tokio::test]
async fn a_long_request_for_a_receipt_takes_the_bulk_connection() {
    let (relay, client) = (Relay::to(&serve(Limits::default()).await.1).await, stranger());
    assert_eq!(ask(&client, &relay.peer, Batch(zeros(3 * MIB))).await, Ok(3 * MIB));
    ask(&client, &relay.peer, Fetch(1)).await.unwrap();
    assert_eq!(relay.opened.load(SeqCst), 1);
}

#[tokio::test]
async fn every_server_takes_padding_up_to_a_bound() {
    let ((_, peer), client) = (serve(Limits::default()).await, stranger());
    assert_eq!(ask(&client, &peer, Padding(zeros(MIB / 2))).await, Ok(()));
    assert_eq!(ask(&client, &peer, Padding(zeros(2 * MIB))).await, Err(Refusal::TooLarge.into()));
}

#[tokio::test]
async fn requests_for_receipts_that_are_stuck_in_one_connection_are_repeated_on_the_other() {
    let (relay, client) = (Relay::to(&serve(Limits::default()).await.1).await, stranger());
    client.widen(&relay.peer, TrafficClass::Receipt, MIB, PATIENCE).await.unwrap();
    relay.blocks_next.store(true, SeqCst);
    // These all choose their connection before any is written.
    let calls = (0..400).map(|_| ask(&client, &relay.peer, Batch(zeros(20_000))));
    assert!(join_all(calls).await.iter().all(|answer| *answer == Ok(20_000)));
}
