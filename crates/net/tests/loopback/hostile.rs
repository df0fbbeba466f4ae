//! What a caller who means harm can and cannot take from a server.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use net::{Client, Error, Limits, Refusal};
use protocol::{Peer, SecretKey, TrafficClass};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;

use crate::relay::Relay;
use crate::rig::*;

const BRIEF: Duration = Duration::from_millis(300);

async fn serve_trusting_one(limits: Limits) -> (Role, Peer, Client) {
    let (role, key) = (Role::default(), SecretKey::generate());
    let trusted = key.public();
    let server = Server::start(role.router().trust(move |key| *key == trusted), limits).await;
    (role, server.peer, Client::new(&key))
}

async fn until_hung_up(socket: &mut TcpStream) {
    let _ = timeout(PATIENCE, socket.read_to_end(&mut Vec::new())).await.expect("still open");
}

#[tokio::test]
async fn a_caller_who_never_shakes_hands_is_dropped() {
    let (_, peer) = serve(Limits { handshake_timeout: BRIEF, ..Limits::default() }).await;
    until_hung_up(&mut TcpStream::connect(&peer.address).await.unwrap()).await;
}

#[tokio::test]
async fn a_request_that_stalls_is_refused() {
    let (_, peer) = serve(Limits { transfer_timeout: BRIEF, ..Limits::default() }).await;
    let relay = Relay::to(&peer).await;
    relay.up_bytes.store(MIB, SeqCst);
    let stalled = ask(&stranger(), &relay.peer, Echo(zeros(8 * MIB))).await;
    assert_eq!(stalled.err(), Some(Refusal::TooSlow.into()));
}

#[tokio::test]
async fn a_reply_that_is_not_taken_counts_against_its_caller() {
    let (role, peer) = serve(Limits { caller_bytes: 64 * MIB, ..Limits::default() }).await;
    let (relay, key) = (Relay::to(&peer).await, SecretKey::generate());
    relay.down_bytes.store(MIB, SeqCst);
    call(&Client::new(&key), &relay.peer, Fetch(60 * MIB));
    until(async || role.fetches() == 1).await;

    let dropped = ask(&Client::new(&key), &peer, Fetch(8 * MIB)).await.err().unwrap();
    assert!(dropped.maybe_delivered());
    ask(&stranger(), &peer, Fetch(8 * MIB)).await.unwrap();
}

#[tokio::test]
async fn readers_who_stop_reading_do_not_keep_their_permits_from_others() {
    let (role, peer) = serve(Limits::default()).await;
    let mut relays = Vec::new();
    for _ in 0..8 {
        let relay = Relay::to(&peer).await;
        relay.down_bytes.store(MIB, SeqCst);
        call(&stranger(), &relay.peer, PacedFetch(40 * MIB));
        relays.push(relay);
    }
    until(async || role.fetches() == relays.len()).await;
    assert_eq!(ask(&stranger(), &peer, PacedFetch(8 * MIB)).await.unwrap().len(), 8 * MIB);
}

#[tokio::test]
async fn a_caller_who_does_not_take_its_reply_is_dropped() {
    let (role, peer) = serve(Limits { transfer_timeout: BRIEF, ..Limits::default() }).await;
    let (relay, client) = (Relay::to(&peer).await, stranger());
    call(&client, &relay.peer, Hang(zeros(1)));
    until(async || role.hanging() == 1).await;
    relay.down_bytes.store(MIB, SeqCst);
    let fetch = call(&client, &relay.peer, Fetch(60 * MIB));

    until(async || role.hanging() == 0).await;
    assert!(!fetch.is_finished(), "the caller gave up first");
}

#[tokio::test]
async fn a_flood_of_silent_sockets_displaces_only_itself() {
    let limits = Limits { handshakes: 4, handshake_timeout: PATIENCE * 9, ..Limits::default() };
    let (_, peer, trusted) = serve_trusting_one(limits).await;
    let slow_and_honest = TcpStream::connect(&peer.address).await.unwrap();
    let mut flood = Vec::new();
    for _ in 0..20 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.2:0".parse().unwrap()).unwrap();
        flood.push(socket.connect(peer.address.parse().unwrap()).await.unwrap());
    }
    for socket in &mut flood[..17] {
        until_hung_up(socket).await;
    }
    assert!(slow_and_honest.try_read(&mut [0]).is_err(), "closed");
    ask(&trusted, &peer, WhoAmI(())).await.unwrap();
}

#[tokio::test]
async fn strangers_cannot_take_a_trusted_keys_connections() {
    let limits = Limits { stranger_connections: 3, ..Limits::default() };
    let (role, peer, trusted) = serve_trusting_one(limits).await;
    let in_flight = call(&trusted, &peer, Hang(zeros(1)));
    until(async || role.hanging() == 1).await;

    let calls: Vec<_> = (0..20).map(|_| call(&stranger(), &peer, Hang(zeros(1)))).collect();
    until(async || calls.iter().filter(|call| call.is_finished()).count() == 17).await;
    until(async || role.hanging() == 1 + 3).await;

    assert!(!in_flight.is_finished());
    ask(&trusted, &peer, WhoAmI(())).await.unwrap();
}

#[tokio::test]
async fn strangers_get_more_connections_when_the_server_has_more_peers() {
    let (role, (peers, counted)) = (Role::default(), tokio::sync::watch::channel(0));
    let limits = Limits { stranger_connections: 3, ..Limits::default() };
    let server = Server::start(role.router().size_for(counted), limits).await;
    peers.send_replace(12_000);

    let calls: Vec<_> = (0..20).map(|_| call(&stranger(), &server.peer, Hang(zeros(1)))).collect();
    let ended = || calls.iter().filter(|call| call.is_finished()).count();
    until(async || (role.hanging(), ended()) == (12, 8)).await;
}

#[tokio::test]
async fn a_key_with_too_many_connections_loses_its_oldest() {
    let (role, peer) = serve(Limits { connections_per_key: 1, ..Limits::default() }).await;
    let key = SecretKey::generate();
    let old = call(&Client::new(&key), &peer, Hang(zeros(1)));
    until(async || role.hanging() == 1).await;

    Client::new(&key).warm(&peer, TrafficClass::Bulk, PATIENCE).await.unwrap();
    assert!(matches!(old.await.unwrap(), Err(Error::Interrupted(_))));
}

#[tokio::test]
async fn strangers_cannot_take_a_trusted_keys_memory() {
    let limits = Limits { caller_bytes: 3 * MIB, stranger_bytes: 5 * MIB, ..Limits::default() };
    let (role, peer, trusted) = serve_trusting_one(limits).await;
    let echo = async |client| ask(client, &peer, Echo(zeros(2 * MIB))).await.err();
    let [first, second, third] = [(); 3].map(|()| stranger());

    let held = call(&first, &peer, Hang(zeros(2 * MIB)));
    until(async || role.hanging() == 1).await;
    assert_eq!(echo(&first).await, Some(Refusal::Busy.into()));

    call(&second, &peer, Hang(zeros(2 * MIB)));
    until(async || role.hanging() == 2).await;
    assert_eq!(echo(&third).await, Some(Refusal::Busy.into()));
    assert_eq!(echo(&trusted).await, None);
    ask(&third, &peer, WhoAmI(())).await.unwrap();

    held.abort();
    until(async || role.hanging() == 1).await;
    assert_eq!(echo(&third).await, None);
}

#[tokio::test]
async fn free_keys_that_fill_the_strangers_memory_displace_only_their_own_address() {
    let (role, peer) = serve(Limits { stranger_bytes: 9 * MIB, ..Limits::default() }).await;
    let elsewhere = Relay::to(&peer).await;
    let ours = call(&stranger(), &peer, Hang(zeros(MIB)));
    until(async || role.hanging() == 1).await;
    let flood = [(); 7].map(|()| call(&stranger(), &elsewhere.peer, Hang(zeros(MIB))));
    until(async || role.hanging() == 8).await;

    ask(&stranger(), &peer, Echo(zeros(2 * MIB))).await.unwrap();
    until(async || flood.iter().filter(|call| call.is_finished()).count() == 2).await;
    let more = ask(&stranger(), &elsewhere.peer, Hang(zeros(4 * MIB))).await;
    assert_eq!(more.err(), Some(Refusal::Busy.into()));
    assert!(!ours.is_finished());
}

/// A node names its own address, so it can pass its verifiers' handshakes on to another node.
#[tokio::test]
async fn a_dial_that_is_led_to_another_server_costs_the_caller_no_connection_there() {
    let (role, peer) = serve(Limits { connections_per_key: 1, ..Limits::default() }).await;
    let (relay, client) = (Relay::to(&peer).await, stranger());
    let in_flight = call(&client, &peer, Hang(zeros(1)));
    until(async || role.hanging() == 1).await;

    let misled = Peer { key: SecretKey::generate().public(), ..relay.peer.clone() };
    assert_eq!(client.warm(&misled, TrafficClass::Bulk, PATIENCE).await, Err(Error::WrongKey));
    until(async || relay.closed.load(SeqCst) == 1).await;
    ask(&client, &peer, Echo(zeros(1))).await.unwrap();
    assert!(!in_flight.is_finished());
}

#[tokio::test]
async fn calls_that_carry_nothing_count_against_memory_too() {
    let (role, peer) = serve(Limits { stranger_bytes: MIB, ..Limits::default() }).await;
    let client = stranger();
    let calls: Vec<_> = (0..200).map(|_| call(&client, &peer, Hang(zeros(0)))).collect();
    let refused = || calls.iter().filter(|call| call.is_finished()).count();
    until(async || role.hanging() + refused() == 200).await;
    assert!(role.hanging() <= 32, "{} are held", role.hanging());
}

#[tokio::test]
async fn one_key_has_few_connections_among_the_proofs() {
    let ((_, peer), key) = (serve(Limits::default()).await, SecretKey::generate());
    let (relay, clients) = (Relay::to(&peer).await, [(); 8].map(|()| Client::new(&key)));
    for client in &clients {
        ask(client, &relay.peer, ThreadName(())).await.unwrap();
    }
    until(async || relay.closed.load(SeqCst) == 4).await;
}

/// A node may give a name whose servers never answer, and a look-up cannot be called off.
#[test]
fn a_name_is_looked_up_while_others_hang() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().max_blocking_threads(1).build().unwrap().block_on(async {
        let (_release, released) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || released.recv());
        let (_, peer) = serve(Limits::default()).await;
        let by_name = Peer { address: peer.address.replace("127.0.0.1", "localhost"), ..peer };
        ask(&stranger(), &by_name, WhoAmI(())).await.unwrap();
    });
}

/// The flood is far more work than the server's one thread can do while the others' calls are made.
#[test]
fn an_address_that_keeps_the_servers_thread_busy_holds_up_only_itself() {
    const CONNECTIONS: usize = 60;
    const CALLS: usize = 40 * CONNECTIONS;
    let mut threads = tokio::runtime::Builder::new_multi_thread();
    let serving = threads.worker_threads(1).enable_all().build().unwrap();
    let (role, peer, trusted) = serving.block_on(serve_trusting_one(Limits::default()));
    threads.build().unwrap().block_on(async {
        let elsewhere = Relay::to(&peer).await;
        let crowd = [(); CONNECTIONS].map(|()| stranger());
        for client in &crowd {
            ask(client, &elsewhere.peer, WhoAmI(())).await.unwrap();
        }
        let work = |client| call(client, &elsewhere.peer, Work(2));
        let flood: Vec<_> = crowd.iter().cycle().take(CALLS).map(work).collect();
        until(async || role.fetches() > 0).await;

        for client in [&trusted, &stranger()] {
            for _ in 0..20 {
                ask(client, &peer, WhoAmI(())).await.unwrap();
            }
        }
        assert!(role.fetches() < CALLS / 2, "{} of its calls went first", role.fetches());
        // They may as well be honest callers behind one address, so each is served in the end.
        for call in flood {
            call.await.unwrap().unwrap();
        }
    });
}

#[tokio::test]
async fn connections_that_fill_the_strangers_memory_displace_only_their_own_address() {
    let limits = Limits { stranger_connection_bytes: 2 * MIB, ..Limits::default() };
    let (role, peer, trusted) = serve_trusting_one(limits).await;
    let elsewhere = Relay::to(&peer).await;
    let calls = [(); 40].map(|()| call(&stranger(), &elsewhere.peer, Hang(zeros(0))));
    let ended = || calls.iter().filter(|call| call.is_finished()).count();
    until(async || role.hanging() + ended() == calls.len()).await;
    assert!(role.hanging() <= 16, "{} are held", role.hanging());

    ask(&stranger(), &peer, WhoAmI(())).await.unwrap();
    ask(&trusted, &elsewhere.peer, WhoAmI(())).await.unwrap();
}
