//! Callers cannot fill a verifier's uplink. TCP divides a link by connection, so these tests count
//! the connections that have bytes waiting for it, while their callers take none.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::join_all;
use protocol::calls::report::GetStatus;
use protocol::calls::verifier::CertifyCommittee;
use protocol::{Peer, SecretKey};
use tokio::io::copy;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::watch;

use crate::rig::{PATIENCE, Rig, eventually};

const CONNECTIONS: u8 = 40;
/// No reply to a stranger is long on a network this small, but many short ones fill a link as well.
const CALLS_PER_CONNECTION: usize = 250;
const BACKLOG_BYTES: usize = 16 << 10;

/// Relays one connection from `source`, and reads no more from the verifier once `stalled` is set.
/// Gives the peer to call, and the port that the verifier sees.
async fn relay(to: &Peer, source: Ipv4Addr, mut stalled: watch::Receiver<bool>) -> (Peer, u16) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    socket.bind((source, 0).into()).unwrap();
    let mut verifier = socket.connect(to.address.parse().unwrap()).await.unwrap();
    let port = verifier.local_addr().unwrap().port();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let (mut caller, _) = listener.accept().await.unwrap();
        let (mut calls, mut to_caller) = caller.split();
        let (mut replies, mut to_verifier) = verifier.split();
        let pass_replies = async {
            tokio::select! {
                _ = copy(&mut replies, &mut to_caller) => {}
                _ = stalled.wait_for(|&stalled| stalled) => {}
            }
        };
        let _ = tokio::join!(copy(&mut calls, &mut to_verifier), pass_replies);
        std::future::pending::<()>().await;
    });
    (Peer { key: to.key, address }, port)
}

/// The unacknowledged bytes of each connection that `server` still has to one of these ports.
fn send_queues(server: SocketAddr, ports: &[u16]) -> Vec<usize> {
    let SocketAddr::V4(server) = server else { panic!("the rig uses IPv4") };
    let local = format!("{:08X}:{:04X}", u32::from_ne_bytes(server.ip().octets()), server.port());
    let hex = |digits| usize::from_str_radix(digits, 16).unwrap();
    let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let rows = table.lines().map(|row| row.split_whitespace().collect::<Vec<_>>());
    let ours = rows.filter(|row| row[1] == local && ports.contains(&(hex(&row[2][9..]) as u16)));
    // The kernel repeats rows if the table grows while it is read.
    let by_caller: BTreeMap<_, _> = ours.map(|row| (row[2], hex(&row[4][..8]))).collect();
    by_caller.into_values().collect()
}

/// Strangers at so many addresses ask for all that they can. Until the verifier has cut off
/// `permits` of them, only that many may have a backlog at once, and others must be served.
async fn flood_is_bounded(addresses: u8, permits: usize, honest: impl AsyncFn(&Rig) -> bool) {
    let rig = Rig::start().await;
    rig.slots_pass(0, 1).await;
    let (peer, listen) = (&rig.members[0].verifier.peer, rig.members[0].config.listen);
    let stall = watch::Sender::new(false);
    let connect = async |key: SecretKey, index: u8| {
        let source = Ipv4Addr::new(127, 0, 1, 1 + index % addresses);
        let (peer, port) = relay(peer, source, stall.subscribe()).await;
        let client = net::Client::new(&key);
        client.call(&peer, &CertifyCommittee, PATIENCE).await.unwrap();
        ((client, peer), port)
    };
    // On a busy machine, an address from which no known key has called gets too little time to flood.
    for index in 0..addresses {
        connect(rig.treasury.key().clone(), index).await;
    }
    let strangers = join_all((0..CONNECTIONS).map(|index| connect(SecretKey::generate(), index)));
    let (strangers, ports): (Vec<_>, Vec<_>) = strangers.await.into_iter().unzip();
    stall.send_replace(true);
    for (stranger, peer) in strangers {
        tokio::spawn(async move {
            let call = || stranger.call(&peer, &CertifyCommittee, PATIENCE);
            join_all(std::iter::repeat_with(call).take(CALLS_PER_CONNECTION)).await
        });
    }

    let most = AtomicUsize::new(0);
    let look = || {
        let queues = send_queues(listen, &ports);
        let backlogs = queues.iter().filter(|&&bytes| bytes > BACKLOG_BYTES).count();
        // A connection that is being cut off has already passed its permit on.
        assert!(backlogs <= 2 * permits + 4, "too many compete with challenges: {queues:?}");
        most.fetch_max(backlogs, Relaxed);
        queues.len()
    };
    eventually(async || Some(look()).filter(|_| most.load(Relaxed) >= permits)).await;
    assert!(honest(&rig).await, "an honest caller was not served");
    eventually(async || (look() + permits <= CONNECTIONS.into()).then_some(())).await;
}

/// Whether the verifier gives this client more than its allowance of unpaced replies.
async fn is_served_at_length(rig: &Rig, client: &net::Client) -> bool {
    let peer = &rig.members[0].verifier.peer;
    let call = || client.call(peer, &CertifyCommittee, PATIENCE);
    let replies = join_all(std::iter::repeat_with(call).take(CALLS_PER_CONNECTION)).await;
    replies.iter().all(Result::is_ok) && client.call(peer, &GetStatus, PATIENCE).await.is_ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn one_address_has_a_bounded_share_of_a_verifiers_uplink() {
    let stranger = net::Client::new(&SecretKey::generate());
    flood_is_bounded(1, 2, async |rig| is_served_at_length(rig, &stranger).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_have_all_strangers_together_and_they_hold_up_no_owner_or_verifier() {
    let honest = async |rig: &Rig| {
        let verifier = daemon::load_key(&rig.members[1].config.key_file).unwrap();
        is_served_at_length(rig, &net::Client::new(rig.treasury.key())).await
            && is_served_at_length(rig, &net::Client::new(&verifier)).await
    };
    flood_is_bounded(CONNECTIONS, 8, honest).await;
}
