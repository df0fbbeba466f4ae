//! The calls between the gateways and the network, which may be late or lost in either direction.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use daemon::lock;
use futures::FutureExt;
use futures::future::{self, BoxFuture};
use net::Error;
use protocol::{Peer, PublicKey};
use tokio::sync::oneshot;

use crate::network::Network;
use crate::outage::Outage;
use crate::{Millis, host};

/// How long a verifier holds a question that it cannot answer yet.
const LONG_POLL_MS: Millis = 5000;
const LATEST_MS: Millis = 4000;

/// One gateway's end of its links.
#[derive(Default)]
pub(crate) struct Outbox(Mutex<Vec<Call>>);

struct Call {
    peer: PublicKey,
    name: &'static str,
    request: Bytes,
    reply: oneshot::Sender<Result<Bytes, Error>>,
}

enum Stage {
    Outbound,
    /// The peer has had it since then, and had no answer at this height of the ledger.
    Held(Millis, u64),
    Inbound(Result<Bytes, Error>),
}

struct Message {
    gateway: usize,
    call: Call,
    stage: Stage,
    due: Millis,
}

/// All that is on its way. A request is delivered even if its gateway has crashed since.
#[derive(Default)]
pub(crate) struct Links {
    messages: Vec<Message>,
    /// The chance that a message is lost, and again that it is very late.
    pub(crate) trouble: f64,
    /// Until when each gateway is cut off.
    pub(crate) cut_until: [Millis; 2],
    pub(crate) outage: Option<Outage>,
}

impl net::Transport for Outbox {
    fn deliver(
        &self,
        peer: &Peer,
        name: &'static str,
        request: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, Error>> {
        let (reply, replied) = oneshot::channel();
        lock(&self.0).push(Call { peer: peer.key, name, request, reply });
        // Nobody tells the caller of a message that was lost.
        async { if let Ok(reply) = replied.await { reply } else { future::pending().await } }
            .boxed()
    }
}

impl Links {
    pub(crate) fn collect(&mut self, gateway: usize, outbox: &Arc<Outbox>) {
        for call in lock(&outbox.0).drain(..) {
            self.send(Message { gateway, call, stage: Stage::Outbound, due: 0 });
        }
    }

    pub(crate) fn step(&mut self, network: &mut Network) {
        let (now, height) = (host::now(), network.ledger.height());
        let is_due = |message: &mut Message| match message.stage {
            Stage::Held(_, asked_at) if asked_at < height => true,
            _ => message.due <= now,
        };
        for mut message in Vec::from_iter(self.messages.extract_if(.., is_due)) {
            let since = match message.stage {
                Stage::Inbound(reply) => {
                    _ = message.call.reply.send(reply);
                    continue;
                }
                Stage::Held(..) if message.call.reply.is_closed() => continue,
                Stage::Held(since, _) => since,
                Stage::Outbound => now,
            };
            let Call { peer, name, ref request, .. } = message.call;
            if let Some(reply) =
                self.outage.as_ref().and_then(|it| it.reply(message.gateway, peer, name))
            {
                self.send(Message { stage: Stage::Inbound(reply), ..message });
                continue;
            }
            message.due = since + LONG_POLL_MS;
            match network.answer(peer, name, request) {
                None if now < message.due => {
                    self.messages.push(Message { stage: Stage::Held(since, height), ..message });
                }
                answer => {
                    let reply = answer.unwrap_or_else(|| codec::encode(&None::<()>));
                    self.send(Message { stage: Stage::Inbound(Ok(reply.into())), ..message });
                }
            }
        }
    }

    fn send(&mut self, mut message: Message) {
        let now = host::now();
        if now < self.cut_until[message.gateway] || rand::random_bool(self.trouble) {
            if rand::random() {
                return;
            }
            message.stage = Stage::Inbound(Err(Error::Interrupted("the link broke".into())));
        }
        let latest = if rand::random_bool(self.trouble) { LATEST_MS } else { 20 };
        self.messages.push(Message { due: now + rand::random_range(1..latest), ..message });
    }
}
