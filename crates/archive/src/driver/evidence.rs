//! The word of a batch's three nodes that each has synced the evidence of its receipt. Until the batch
//! is sealed, a few lost journals can leave the verifiers unable to sign again, and any node may be
//! the last.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use client::Network;
use daemon::lock;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use protocol::calls::lanes::{AwaitEvidence, KeepReceipt};
use protocol::calls::node::NodeError;
use protocol::{BatchHeader, Certified, Form, REPLICAS, Saved};
use tokio::time::{Instant, timeout_at};

use super::Driver;
use super::sending::Attempt;
use crate::planner::{Destination, Event, STORE_TIMEOUT};

/// It covers the batch's transfer. The planner acts on a late answer long before this.
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(3600);

/// By seat: whether the node has got and synced the certificate by itself.
pub(super) struct Confirmations([Shared<BoxFuture<'static, bool>>; REPLICAS]);

impl Confirmations {
    pub(super) fn ask(network: &Network, to: &Destination, header: BatchHeader) -> Self {
        let call = AwaitEvidence { header, marks: network.marks() };
        Self(to.nodes.clone().map(|node| {
            let (client, call) = (network.client().clone(), call.clone());
            let ask = async move { client.call(&node, &call, CONFIRM_TIMEOUT).await };
            ask.map(|reply| matches!(reply, Ok(Ok(())))).boxed().shared()
        }))
    }

    /// Keeps the calls moving while nothing else waits for them.
    pub(super) async fn collect(&self) -> Infallible {
        join_all(self.0.clone()).await;
        pending().await
    }
}

impl Driver {
    /// Says whether all three nodes have synced a certificate. It is brought to each node that has
    /// failed to get it by itself, or has not said so by `bring_at`.
    pub(super) async fn store_on_nodes(
        &self,
        attempt: &Attempt,
        certificate: &Certified<Saved>,
        Confirmations(confirmed): &Confirmations,
        bring_at: Instant,
    ) -> bool {
        if certificate.statement.replicas.iter().any(|it| it.form != Form::Masked) {
            return true;
        }
        let store = async |seat: usize| {
            let bring = async {
                _ = timeout_at(bring_at, confirmed[seat].clone()).await;
                let (certificate, marks) = (certificate.clone(), self.network.marks());
                let (node, call) = (&attempt.to.nodes[seat], KeepReceipt { certificate, marks });
                self.metrics.brought_certificates.inc();
                self.network.client().call(node, &call, STORE_TIMEOUT).await
            };
            let reply = tokio::select! {
                biased;
                true = confirmed[seat].clone() => Ok(Ok(())),
                reply = bring => reply,
            };
            match reply {
                Ok(Ok(())) => {
                    let stored = Event::Stored { attempt: attempt.id, seat };
                    lock(&self.state).planner.handle(stored, self.now());
                }
                Ok(Err(NodeError::Busy)) => {}
                _ => self.tell(Event::Unopened { attempt: attempt.id, seat }),
            }
            matches!(reply, Ok(Ok(())))
        };
        !join_all((0..REPLICAS).map(store)).await.contains(&false)
    }
}
