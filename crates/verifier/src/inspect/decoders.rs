//! A verifier's view of its decoders: which of them answer, and which has least to do.

use std::time::Duration;

use futures::future::join_all;
use protocol::Peer;
use tokio::sync::watch;
use tokio::time::sleep;

use super::order::{Decode, Hail};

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

    /// Whether a decoder saw the segment to be sound. One that falls silent is not waited for.
    pub(super) async fn vouch(&self, call: impl FnOnce() -> Decode, timeout: Duration) -> bool {
        // One that fails at once always has least in hand, so chance breaks ties and near ties.
        let load = |it: &&Decoder| it.is_up.receiver_count() + rand::random_range(0..4);
        let Some(decoder) = self.up().min_by_key(load) else { return false };
        let (mut is_up, call) = (decoder.is_up.subscribe(), call());
        tokio::select! {
            reply = self.client.call(&decoder.peer, &call, timeout) => reply == Ok(true),
            _ = is_up.wait_for(|is_up| !is_up) => false,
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
