//! What one call does.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use bytes::Bytes;
use net::{Client, Encoded, Error, Limits, Patience, Progress, Refusal, Router};
use protocol::{Peer, SecretKey, TrafficClass};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::interval;

use crate::relay::Relay;
use crate::rig::*;

#[tokio::test]
async fn the_handler_learns_who_called() {
    let (_, peer) = serve(Limits::default()).await;
    let key = SecretKey::generate();
    assert_eq!(ask(&Client::new(&key), &peer, WhoAmI(())).await, Ok(key.public()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_large_calls_at_once_each_get_their_own_bytes() {
    let ((_, peer), client) = (serve(Limits::default()).await, stranger());
    let segments: Vec<Bytes> = (0..12).map(|i| vec![i; 8 * MIB].into()).collect();
    let calls: Vec<_> = segments.iter().map(|s| call(&client, &peer, Echo(s.clone()))).collect();
    for (segment, call) in segments.iter().zip(calls) {
        assert!(call.await.unwrap().unwrap() == segment);
    }
}

#[tokio::test]
async fn a_server_with_the_wrong_key_is_told_nothing() {
    let (role, peer) = serve(Limits::default()).await;
    let wanted = Peer { key: SecretKey::generate().public(), ..peer };
    assert_eq!(ask(&stranger(), &wanted, Fetch(1)).await, Err(Error::WrongKey));
    assert_eq!(role.fetches(), 0);
}

#[tokio::test]
async fn a_request_that_breaks_the_rules_is_refused() {
    let ((_, peer), client) = (serve(Limits::default()).await, stranger());
    let oversized = ask(&client, &peer, UnboundedEcho(zeros(9 * MIB))).await;
    assert_eq!(oversized.err(), Some(Refusal::TooLarge.into()));
    let wrong_class = ask(&client, &peer, EchoAmongProofs(zeros(1))).await;
    assert_eq!(wrong_class, Err(Refusal::UnknownCall.into()));
    assert_eq!(ask(&client, &peer, Garbage(1)).await, Err(Refusal::Malformed.into()));
}

#[tokio::test]
async fn an_oversized_reply_is_an_error() {
    let (_, peer) = serve(Limits::default()).await;
    assert_eq!(ask(&stranger(), &peer, Fetch(64 * MIB)).await.err(), Some(Error::BadReply));
    let frugal = stranger().reading_at_most(1000);
    assert!(ask(&frugal, &peer, Fetch(900)).await.is_ok());
    assert_eq!(ask(&frugal, &peer, Fetch(1001)).await.err(), Some(Error::BadReply));
}

#[tokio::test]
async fn a_forbidden_caller_is_refused_before_its_request_is_read() {
    let friend = SecretKey::generate();
    let allowed = friend.public();
    let router = Router::new(Role::default())
        .route_if::<Echo>(move |_, caller| *caller == allowed, |_, _, call| async { call.0 });
    let server = Server::start(router, Limits::default()).await;
    let relay = Relay::to(&server.peer).await;
    relay.up_bytes.store(MIB, SeqCst);

    let refused = ask(&stranger(), &relay.peer, Echo(zeros(8 * MIB))).await;
    assert_eq!(refused.err(), Some(Refusal::Forbidden.into()));
    assert_eq!(ask(&Client::new(&friend), &server.peer, Echo(zeros(1))).await, Ok(zeros(1)));
}

#[tokio::test]
async fn dropping_a_call_cancels_its_handler() {
    let ((role, peer), client) = (serve(Limits::default()).await, stranger());
    let hang = Hang(zeros(1));
    let plain = client.call(&peer, &hang, Duration::MAX);
    let stamped = client.call_stamped(&peer, &hang, Duration::MAX);
    tokio::select! {
        _ = futures::future::join(plain, stamped) => panic!("the calls ended"),
        () = until(async || role.hanging() == 2) => {}
    }
    until(async || role.hanging() == 0).await;
}

#[tokio::test]
async fn a_call_that_runs_out_of_time_may_have_been_delivered() {
    let ((_, peer), client) = (serve(Limits::default()).await, stranger());
    client.warm(&peer, TrafficClass::Bulk, PATIENCE).await.unwrap();
    let error = client.call(&peer, &Hang(zeros(1)), Duration::from_millis(50)).await.unwrap_err();
    assert_eq!((error.maybe_delivered(), error), (true, Error::TimedOut));
}

#[tokio::test]
async fn a_patient_call_shows_its_progress_and_ends_when_the_bytes_stop() {
    let ((_, peer), client) = (serve(Limits::default()).await, stranger());
    let relay = Relay::to(&peer).await;
    let echo = Encoded::new(&Echo(zeros(4 * MIB)));
    let patience = Patience { silence: PATIENCE, least_bytes_per_s: 1000 };
    let progress = Progress::default();
    let echoed = client.call_patiently(&relay.peer, &echo, patience, &progress).await;
    assert!(echoed == Ok(zeros(4 * MIB)));
    assert!(progress.sent_bytes() > 4 * MIB && progress.received_bytes() > 4 * MIB);

    relay.down_bytes.store(MIB, SeqCst);
    let patience = Patience { silence: Duration::from_millis(500), ..patience };
    let progress = Progress::default();
    let echoed = client.call_patiently(&relay.peer, &echo, patience, &progress).await;
    assert_eq!(echoed.err(), Some(Error::TimedOut));
    assert!(progress.received_bytes() <= MIB);
}

#[tokio::test]
async fn a_server_does_not_cut_off_a_long_reply_that_keeps_moving() {
    let limits = Limits { transfer_timeout: Duration::from_secs(2), ..Limits::default() };
    let relay = Relay::to(&serve(limits).await.1).await;
    relay.is_slow.store(true, SeqCst);
    let fetch = Encoded::new(&Fetch(48 * MIB));
    let patience = Patience { silence: PATIENCE, least_bytes_per_s: 1000 };
    let fetched = stranger().call_patiently(&relay.peer, &fetch, patience, &<_>::default()).await;
    assert_eq!(fetched.map(|bytes| bytes.len()), Ok(48 * MIB));
}

#[tokio::test]
async fn a_reply_is_stamped_when_it_arrives_and_not_when_it_is_collected() {
    let ((role, peer), client) = (serve(Limits::default()).await, stranger());
    let mut stamped = Box::pin(client.call_stamped(&peer, &Fetch(3), PATIENCE));
    assert!(futures::poll!(&mut stamped).is_pending());
    until(async || role.fetches() == 1).await;
    // This reply follows the stamped one down the same connection.
    ask(&client, &peer, Fetch(3)).await.unwrap();

    let collected = Instant::now();
    let stamped = stamped.await.unwrap();
    assert!(stamped.arrived < collected);
    assert_eq!(stamped.decode(), Ok(zeros(3)));
}

#[tokio::test]
async fn a_long_request_on_a_slow_link_does_not_hold_up_the_pings_that_keep_it_open() {
    let (_, server) = serve(Limits::default()).await;
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(16 << 10).unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let link = socket.listen(1).unwrap();
    let peer = Peer { key: server.key, address: link.local_addr().unwrap().to_string() };
    // It carries 100 kB/s for longer than a ping may take, and is quick after that.
    tokio::spawn(async move {
        let (mut from_client, mut to_client) = link.accept().await?.0.into_split();
        let (mut from_server, mut to_server) =
            TcpStream::connect(server.address).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_server, &mut to_client).await });
        let (mut packet, mut pace) = ([0; 10_000], interval(Duration::from_millis(100)));
        for _ in 0..150 {
            pace.tick().await;
            let bytes = from_client.read(&mut packet).await?;
            to_server.write_all(&packet[..bytes]).await?;
        }
        tokio::io::copy(&mut from_client, &mut to_server).await
    });
    let echo = Encoded::new(&Echo(zeros(8 * MIB)));
    let patience = Patience { silence: PATIENCE, least_bytes_per_s: 1000 };
    let echoed = stranger().call_patiently(&peer, &echo, patience, &Progress::default()).await;
    assert_eq!(echoed.map(|bytes| bytes.len()), Ok(8 * MIB));
}

/// A link that carries one packet from the server in each `pause`, and is quick after so many
/// packets. It counts the bytes of those.
fn slow_downlink(server: Peer, pause: Duration, packets: usize) -> (Peer, Arc<AtomicUsize>) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let link = socket.listen(1).unwrap();
    let peer = Peer { key: server.key, address: link.local_addr().unwrap().to_string() };
    let carried_bytes = Arc::new(AtomicUsize::new(0));
    let count = carried_bytes.clone();
    tokio::spawn(async move {
        let (mut from_client, mut to_client) = link.accept().await?.0.into_split();
        let socket = TcpSocket::new_v4()?;
        socket.set_recv_buffer_size(16 << 10)?;
        let (mut from_server, mut to_server) =
            socket.connect(server.address.parse().unwrap()).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_server).await });
        let mut packet = [0; 1500];
        for _ in 0..packets {
            tokio::time::sleep(pause).await;
            let bytes = from_server.read(&mut packet).await?;
            count.fetch_add(bytes, SeqCst);
            to_client.write_all(&packet[..bytes]).await?;
        }
        tokio::io::copy(&mut from_server, &mut to_client).await
    });
    (peer, carried_bytes)
}

#[tokio::test]
async fn little_of_a_reply_that_is_given_up_is_still_sent() {
    let server = serve(Limits::default()).await.1;
    let (peer, carried_bytes) = slow_downlink(server, Duration::from_millis(1), 10_000);
    let client = stranger();
    tokio::select! {
        _ = client.call(&peer, &Fetch(16 * MIB), Duration::MAX) => panic!("the call ended"),
        () = until(async || carried_bytes.load(SeqCst) > MIB / 4) => {}
    }
    let before_bytes = carried_bytes.load(SeqCst);
    client.call(&peer, &Fetch(3), Duration::MAX).await.unwrap();
    let after_bytes = carried_bytes.load(SeqCst) - before_bytes;
    assert!(after_bytes < MIB, "the next reply waited behind {after_bytes} bytes");
}

#[tokio::test]
async fn a_connection_is_kept_while_the_answer_to_a_ping_waits_behind_a_reply_that_is_arriving() {
    let server = serve(Limits::default()).await.1;
    // It carries 7.5 kB/s for longer than a ping may take.
    let (peer, _) = slow_downlink(server, Duration::from_millis(200), 80);
    let fetched = stranger().call(&peer, &PacedFetch(MIB), Duration::MAX).await;
    assert_eq!(fetched.map(|bytes| bytes.len()), Ok(MIB));
}

#[tokio::test]
async fn a_server_does_not_hang_up_on_a_reply_that_a_reader_on_a_slow_link_still_waits_for() {
    let limits = Limits { transfer_timeout: Duration::from_secs(30), ..Limits::default() };
    // It carries 4.5 kB/s for 100 s, on a clock that stands still while the test gets no processor.
    let (peer, _) = slow_downlink(serve(limits).await.1, Duration::from_millis(330), 300);
    let client = stranger();
    client.call(&peer, &Fetch(3), PATIENCE).await.unwrap();
    let (_hold_clock, held) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || held.recv());
    tokio::time::pause();
    let tick = async {
        loop {
            std::thread::sleep(Duration::from_millis(1));
            tokio::time::advance(Duration::from_millis(10)).await;
        }
    };
    let fetched = tokio::select! {
        fetched = client.call(&peer, &Fetch(2 * MIB), Duration::MAX) => fetched,
        never = tick => never,
    };
    assert_eq!(fetched.map(|bytes| bytes.len()), Ok(2 * MIB));
}
