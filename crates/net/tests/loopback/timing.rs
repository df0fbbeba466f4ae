//! What a stamp says of a reply while the caller's own runtime is held up.

use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use net::{Limits, Router, Stamped};
use protocol::{Call, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;
use tokio::time::sleep;

use crate::rig::{MIB, PATIENCE, Role, Server, stranger};

const MS: Duration = Duration::from_millis(1);

#[derive(Serialize, Deserialize)]
struct Prove {
    takes_ms: u32,
    bytes: usize,
}

impl Call for Prove {
    const NAME: &'static str = "prove";
    const CLASS: TrafficClass = TrafficClass::Proof;
    const MAX_REQUEST_BYTES: usize = 32;
    const MAX_REPLY_BYTES: usize = 9 * MIB;
    type Reply = Bytes;
}

struct Timed {
    reply: Stamped<Prove>,
    /// When the server's handler began and ended.
    handled: [Instant; 2],
    resumed: Instant,
}

/// The caller's only thread sleeps for a second, either before its request has left or afterwards.
fn call_while_busy(call: Prove, has_left: bool) -> Timed {
    let (elsewhere, (tell, told)) = (Runtime::new().unwrap(), std::sync::mpsc::channel());
    let router = Router::new(Role::default()).route(move |_, _, call: Prove| {
        let tell = tell.clone();
        async move {
            tell.send(Instant::now()).unwrap();
            sleep(MS * call.takes_ms).await;
            tell.send(Instant::now()).unwrap();
            Bytes::from(vec![0; call.bytes])
        }
    });
    let peer = elsewhere.block_on(Server::start(router, Limits::default())).peer;
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let client = stranger();
        client.warm(&peer, TrafficClass::Proof, PATIENCE).await.unwrap();
        let mut reply = Box::pin(client.call_stamped(&peer, &call, PATIENCE));
        assert!(futures::poll!(&mut reply).is_pending());
        let mut began = None;
        while has_left && began.is_none() {
            tokio::task::yield_now().await;
            began = told.try_recv().ok();
        }
        let ended = began.map(|_| told.recv().unwrap());
        thread::sleep(1000 * MS);
        let (resumed, reply) = (Instant::now(), reply.await.unwrap());
        Timed {
            reply,
            handled: [began, ended].map(|it| it.unwrap_or_else(|| told.recv().unwrap())),
            resumed,
        }
    })
}

#[test]
fn a_reply_is_dated_by_its_arrival_and_the_wait_for_it_is_counted() {
    let Timed { reply, handled: [began, ended], resumed } =
        call_while_busy(Prove { takes_ms: 1000, bytes: 4000 }, true);
    assert!((ended..resumed).contains(&reply.arrived), "it is dated by when it was read");
    // A busy machine may wake the timekeeper late, and then it vouches for less.
    assert!(reply.awaited > Duration::ZERO, "the peer's own time is not seen");
    assert!(reply.awaited < resumed - began - 500 * MS, "our delay is put down to the peer");
}

#[test]
fn no_time_is_counted_before_the_request_has_left() {
    let Timed { reply, resumed, .. } = call_while_busy(Prove { takes_ms: 0, bytes: 4000 }, false);
    assert!(reply.awaited <= reply.arrived - resumed);
}

#[test]
fn nor_while_the_peer_waits_for_us_to_read() {
    let Timed { reply, handled: [began, _], resumed } =
        call_while_busy(Prove { takes_ms: 200, bytes: 8 * MIB }, true);
    assert!(reply.arrived > resumed);
    assert!(reply.awaited < resumed - began - 500 * MS, "our delay is put down to the peer");
}
