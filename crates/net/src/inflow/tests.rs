//! Peers that shake hands properly, and then send frames that no call needs.

use std::time::Duration;

use protocol::{Call, Peer, SecretKey, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use self::unshipped::Prove;
use crate::tls::{Acceptor, Connector};
use crate::{Client, Error, Limits, Router};

const PATIENCE: Duration = Duration::from_secs(40);
const FLOOD_BYTES: usize = 2 << 20;
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

/// No role serves this call, so it is not among those that are fuzzed.
mod unshipped {
    use super::*;

    #[derive(Serialize, Deserialize)]
    pub(super) struct Prove;

    impl Call for Prove {
        const NAME: &'static str = "prove";
        const CLASS: TrafficClass = TrafficClass::Proof;
        const MAX_REPLY_BYTES: usize = 30_000;
        type Reply = ();
    }
}

fn frame(kind: u8, flags: u8, stream: u32, body: &[u8]) -> Vec<u8> {
    let length = (body.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), body].concat()
}

/// Frames that HTTP/2 takes any number of.
fn junk() -> Vec<(&'static str, Vec<u8>)> {
    vec![
        ("settings", frame(4, 0, 0, &[0, 4, 0, 0, 4, 0])),
        ("pings", frame(6, 0, 0, &[0; 8])),
        ("replies to pings", frame(6, 1, 0, &[0; 8])),
        ("window updates", frame(8, 0, 0, &[0, 0, 0, 1])),
        ("priorities", frame(2, 0, 1, &[0; 5])),
        ("frames of no known kind", frame(0x77, 0, 0, &[])),
    ]
}

/// Sends the frame over and over and then a ping, and says whether the other end got that far.
async fn is_read_to_the_end(
    stream: impl AsyncRead + AsyncWrite,
    opening: &[u8],
    junk: &[u8],
) -> bool {
    const LAST: &[u8] = b"the end.";
    let (mut reading, mut writing) = tokio::io::split(stream);
    let flood = junk.repeat(FLOOD_BYTES / junk.len());
    let all = [opening, &frame(4, 0, 0, &[]), &flood, &frame(6, 0, 0, LAST)].concat();
    let send = async {
        let _may_be_cut_off = writing.write_all(&all).await.and(writing.flush().await);
        std::future::pending().await
    };
    let listen = async {
        let mut heard = Vec::new();
        while reading.read_buf(&mut heard).await.is_ok_and(|bytes| bytes > 0) {
            if heard.windows(LAST.len()).any(|bytes| bytes == LAST) {
                return true;
            }
            heard.drain(..heard.len().saturating_sub(LAST.len()));
        }
        false
    };
    let either = async {
        tokio::select! { ended = send => ended, ended = listen => ended }
    };
    timeout(PATIENCE, either).await.unwrap()
}

async fn listen() -> (TcpListener, SecretKey, Peer) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let key = SecretKey::generate();
    let peer = Peer { key: key.public(), address: listener.local_addr().unwrap().to_string() };
    (listener, key, peer)
}

#[tokio::test]
async fn a_node_that_answers_a_challenge_with_junk_is_cut_off_and_has_replied_badly() {
    let long = ("long frames", frame(0x77, 0, 0, &[0; 16_000]));
    for (kind, junk) in junk().into_iter().chain([long]) {
        let (listener, key, peer) = listen().await;
        let node = async {
            let (socket, _) = listener.accept().await.unwrap();
            let (mut stream, _) = Acceptor::new(&key).accept(socket).await.unwrap();
            let mut heard = Vec::new();
            // The call's name is compressed, so it is known by the flags and stream of its headers.
            while !heard.windows(6).any(|bytes| bytes == [1, 5, 0, 0, 0, 1]) {
                assert!(stream.read_buf(&mut heard).await.unwrap() > 0);
            }
            is_read_to_the_end(stream, &[], &junk).await
        };
        let verifier = Client::new(&SecretKey::generate());
        let (was_read, reply) = tokio::join!(node, verifier.call(&peer, &Prove, PATIENCE));
        assert_eq!((was_read, reply), (false, Err(Error::BadReply)), "{kind}");
    }
}

/// A window of zero holds every reply back, though each is only a byte long.
#[tokio::test]
async fn short_replies_that_cannot_be_sent_count_against_memory_as_their_calls_did() {
    #[derive(Serialize, Deserialize)]
    struct Ask;

    impl Call for Ask {
        const NAME: &'static str = "a";
        type Reply = u8;
    }

    let (listener, key, peer) = listen().await;
    let router = Router::new(()).route::<Ask>(|(), _, _| async { 7 });
    let limits = Limits { stranger_bytes: 1 << 20, ..Limits::default() };
    tokio::spawn(crate::serve(listener, &key, router, limits));
    let socket = TcpStream::connect(&peer.address).await.unwrap();
    let connector = Connector::new(&SecretKey::generate());
    let mut stream = connector.connect(socket, peer.key, TrafficClass::Control).await.unwrap();
    let no_window = frame(4, 0, 0, &[0, 4, 0, 0, 0, 0]);
    stream.write_all(&[PREFACE, &no_window].concat()).await.unwrap();

    let mut held = 0;
    for call in 0..100 {
        let post = frame(1, 5, 2 * call + 1, b"\x83\x87\x01\x01p\x04\x02/a");
        stream.write_all(&post).await.unwrap();
        let mut header = [0; 9];
        while header[3] != 1 {
            stream.read_exact(&mut header).await.unwrap();
            stream.read_exact(&mut vec![0; header[2].into()]).await.unwrap();
        }
        let has_a_body = header[4] & 1 == 0;
        held += usize::from(has_a_body);
    }
    assert!((1..=32).contains(&held), "{held} are held");
}

#[tokio::test]
async fn junk_ends_a_connection_on_any_class_and_at_either_end() {
    for class in
        [TrafficClass::Proof, TrafficClass::Control, TrafficClass::Bulk, TrafficClass::Lease]
    {
        for (kind, junk) in junk() {
            let (listener, key, peer) = listen().await;
            let node = async {
                let (socket, _) = listener.accept().await.unwrap();
                let (stream, _) = Acceptor::new(&key).accept(socket).await.unwrap();
                is_read_to_the_end(stream, &[], &junk).await
            };
            let client = Client::new(&SecretKey::generate());
            let (was_read, _) = tokio::join!(node, client.warm(&peer, class, PATIENCE));
            assert!(!was_read, "{kind} from a server, on {class:?}");

            let serving = crate::serve(listener, &key, Router::new(()), Limits::default());
            let serving = tokio::spawn(serving);
            let socket = TcpStream::connect(&peer.address).await.unwrap();
            let connector = Connector::new(&SecretKey::generate());
            let stream = connector.connect(socket, peer.key, class).await.unwrap();
            let was_read = is_read_to_the_end(stream, PREFACE, &junk).await;
            assert!(!was_read, "{kind} from a caller, on {class:?}");
            serving.abort();
        }
    }
}
