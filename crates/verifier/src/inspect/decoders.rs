//! A verifier's view of its decoders: which of them answer, and which has least to do.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use protocol::{Call, Peer};
use tokio::sync::watch;
use tokio::time::sleep;

use super::order::Hail;

const HAIL_PAUSE: Duration = Duration::from_millis(250);
const HAIL_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Decoders {
    client: net::Client,
    all: Vec<Decoder>,
}

struct Decoder {
    peer: Peer,
    /// Each segment in its hands holds a receiver.
    is_up: watch::Sender<bool>,
}

/// One examination's use of the decoders.
///
/// A decoder gets only a short time, since a wait for it never counts against the node. So a segment
/// from a node with a slow link is cut off there, and sent again to the verifier. After one such
/// waste the verifier fetches the rest itself.
pub(super) struct Delegation<'a> {
    decoders: &'a Decoders,
    has_timed_out: AtomicBool,
}

impl Delegation<'_> {
    /// Whether a decoder saw the segment or the pad to be sound.
    pub(super) async fn vouch<C: Call<Reply = bool>>(
        &self,
        call: impl FnOnce() -> C,
        timeout: Duration,
    ) -> bool {
        if self.has_timed_out.load(Relaxed) {
            return false;
        }
        let reply = self.decoders.ask(call, timeout).await;
        self.has_timed_out.fetch_or(reply == Some(Err(net::Error::TimedOut)), Relaxed);
        reply == Some(Ok(true))
    }
}

impl Decoders {
    pub(super) fn new(peers: &[Peer], client: net::Client) -> Self {
        let decoder =
            |peer: &Peer| Decoder { peer: peer.clone(), is_up: watch::Sender::new(false) };
        Self { client, all: peers.iter().map(decoder).collect() }
    }

    pub(super) async fn watch(&self) {
        join_all(self.all.iter().map(|decoder| decoder.watch(&self.client))).await;
    }

    pub(super) fn count_up(&self) -> usize {
        self.up().count()
    }

    pub(super) fn delegation(&self) -> Delegation<'_> {
        Delegation { decoders: self, has_timed_out: AtomicBool::new(false) }
    }

    /// The reply of a decoder, if any is up. One that falls silent is not waited for.
    async fn ask<C: Call<Reply = bool>>(
        &self,
        call: impl FnOnce() -> C,
        timeout: Duration,
    ) -> Option<Result<bool, net::Error>> {
        // One that fails at once always has least in hand, so chance breaks ties and near ties.
        let load = |it: &&Decoder| it.is_up.receiver_count() + rand::random_range(0..4);
        let decoder = self.up().min_by_key(load)?;
        let (mut is_up, call) = (decoder.is_up.subscribe(), call());
        tokio::select! {
            reply = self.client.call(&decoder.peer, &call, timeout) => Some(reply),
            _ = is_up.wait_for(|is_up| !is_up) => None,
        }
    }

    fn up(&self) -> impl Iterator<Item = &Decoder> {
        self.all.iter().filter(|decoder| *decoder.is_up.borrow())
    }
}

impl Decoder {
    async fn watch(&self, client: &net::Client) {
        loop {
            let reply = client.call(&self.peer, &Hail, HAIL_TIMEOUT).await;
            let decoder = &self.peer.address;
            match (self.is_up.send_replace(reply.is_ok()), reply) {
                (false, Ok(())) => tracing::info!(decoder, "a decoder answers"),
                (true, Err(error)) => tracing::warn!(decoder, %error, "a decoder is silent"),
                _ => {}
            }
            sleep(HAIL_PAUSE).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use proof::{DataRoot, SealedRoot};
    use protocol::calls::node::{FetchSealed, Warrant};
    use protocol::{NetworkKey, ReplicaId, SecretKey, SectorId, Signed, Tick};
    use tokio::net::TcpListener;

    use super::super::order::{Decode, Order};
    use super::*;

    #[tokio::test]
    async fn once_a_decoder_has_run_out_of_time_the_rest_of_that_examination_is_not_sent_to_one() {
        let key = SecretKey::generate();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer = Peer { key: key.public(), address: listener.local_addr().unwrap().to_string() };
        // The first segment never arrives, the second is left to the verifier, and the rest are sound.
        let router = net::Router::new(()).route::<Decode>(|(), _, call: Decode| async move {
            match call.warrant.statement.wanted.segment {
                0 => pending().await,
                segment => segment > 1,
            }
        });
        tokio::spawn(net::serve(listener, &key, router, net::Limits::default()));
        let client = net::Client::new(&SecretKey::generate());
        let decoders = Decoders::new(std::slice::from_ref(&peer), client);
        decoders.all[0].is_up.send_replace(true);

        let call = |segment| {
            let replica = ReplicaId { sector: SectorId(0), number: 0 };
            let warrant = Warrant { wanted: FetchSealed { replica, segment }, expires: Tick(0) };
            let order = Order {
                node: peer.clone(),
                seal: protocol::Profile::rig().seal,
                sealed_root: SealedRoot([0; 32]),
                data_root: DataRoot([0; 32]),
                is_placeholder: false,
            };
            let warrant = Signed::new(warrant, &NetworkKey([0; 96]), &key);
            Decode { order, warrant, is_urgent: true }
        };
        let (long, [slow, other]) =
            (Duration::from_secs(60), [(); 2].map(|()| decoders.delegation()));
        assert!(!slow.vouch(|| call(1), long).await);
        assert!(slow.vouch(|| call(2), long).await);
        assert!(!slow.vouch(|| call(0), Duration::from_millis(100)).await);
        assert!(!slow.vouch(|| call(2), long).await);
        assert!(other.vouch(|| call(2), long).await);
    }
}
