//! When a certified batch may be acknowledged.
//!
//! Until it is sealed, a few lost journals can leave the verifiers unable to sign again, and any node
//! may be the last. So either all three nodes have synced the certificate, or they have synced the
//! lock certificate and every verifier has signed, so that any 2f+1 can sign again.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use client::{Network, Unanimity};
use daemon::lock;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use prometheus_client::metrics::counter::Counter;
use protocol::calls::lanes::{AwaitEvidence, Evidence, KeepReceipt};
use protocol::calls::node::NodeError;
use protocol::{BatchHeader, Certified, Form, Peer, REPLICAS, Saved};
use tokio::time::{Instant, timeout_at};

use super::Driver;
use super::sending::Attempt;
use crate::planner::{Destination, Event, STORE_TIMEOUT};

/// It covers the batch's transfer. The planner acts on a late answer long before this.
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(3600);

/// Whether a node has got and synced some evidence by itself.
type Confirmation = Shared<BoxFuture<'static, bool>>;

/// What a batch's nodes say of its evidence, by seat.
pub(super) struct Confirmations {
    network: Network,
    nodes: [Peer; REPLICAS],
    locks: [Confirmation; REPLICAS],
    certificates: [Confirmation; REPLICAS],
    brought: Counter,
}

impl Confirmations {
    pub(super) fn ask(driver: &Driver, to: &Destination, header: BatchHeader) -> Self {
        let (network, marks) = (driver.network.clone(), driver.network.marks());
        let [locks, certificates] = [Evidence::Lock, Evidence::Certificate].map(|evidence| {
            to.nodes.clone().map(|node| {
                let call = AwaitEvidence { header, evidence, marks: marks.clone() };
                let client = network.client().clone();
                let ask = async move { client.call(&node, &call, CONFIRM_TIMEOUT).await };
                ask.map(|reply| matches!(reply, Ok(Ok(())))).boxed().shared()
            })
        });
        let brought = driver.metrics.brought_certificates.clone();
        Self { network, nodes: to.nodes.clone(), locks, certificates, brought }
    }

    /// Keeps the calls moving while nothing else waits for them.
    pub(super) async fn collect(&self) -> Infallible {
        join_all(self.locks.iter().chain(&self.certificates).cloned()).await;
        pending().await
    }

    async fn all_have_the_lock(&self) -> bool {
        !join_all(self.locks.clone()).await.contains(&false)
    }

    /// Ends once a node has synced the certificate, or has failed to. The certificate is brought to it
    /// if it cannot get it by itself, or has not said so by `bring_at`. `None` if there is no answer.
    fn store(
        &self,
        seat: usize,
        certificate: Certified<Saved>,
        bring_at: Instant,
    ) -> Shared<BoxFuture<'static, Option<Result<(), NodeError>>>> {
        let (network, node) = (self.network.clone(), self.nodes[seat].clone());
        let (confirmed, brought) = (self.certificates[seat].clone(), self.brought.clone());
        let store = async move {
            let bring = async {
                _ = timeout_at(bring_at, confirmed.clone()).await;
                brought.inc();
                let call = KeepReceipt { certificate, marks: network.marks() };
                network.client().call(&node, &call, STORE_TIMEOUT).await.ok()
            };
            tokio::select! {
                biased;
                true = confirmed.clone() => Some(Ok(())),
                reply = bring => reply,
            }
        };
        store.boxed().shared()
    }
}

impl Driver {
    /// Says whether the batch may be acknowledged.
    pub(super) async fn await_evidence(
        &self,
        attempt: &Attempt,
        certificate: &Certified<Saved>,
        unanimity: Unanimity<'_>,
        nodes: &Confirmations,
        bring_at: Instant,
    ) -> bool {
        if certificate.statement.replicas.iter().any(|it| it.form != Form::Masked) {
            return true;
        }
        let stores: [_; REPLICAS] =
            std::array::from_fn(|seat| nodes.store(seat, certificate.clone(), bring_at));
        let is_stored = async |seat: usize| {
            let reply = stores[seat].clone().await;
            match reply {
                Some(Ok(())) => {
                    let stored = Event::Stored { attempt: attempt.id, seat };
                    lock(&self.state).planner.handle(stored, self.now());
                }
                Some(Err(NodeError::Busy)) => {}
                _ => self.tell(Event::Unopened { attempt: attempt.id, seat }),
            }
            reply == Some(Ok(()))
        };
        tokio::select! {
            biased;
            stored = join_all((0..REPLICAS).map(is_stored)) => !stored.contains(&false),
            (true, true) = futures::future::join(unanimity, nodes.all_have_the_lock()) => {
                self.metrics.unanimous_batches.inc();
                // A node that the verifiers' replies do not reach still gets the certificate.
                tokio::spawn(join_all(stores.clone()));
                true
            }
        }
    }
}
