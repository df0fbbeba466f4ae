//! Every call that a node answers, and who may make it.

use std::sync::Arc;
use std::time::Instant;

use daemon::lock;
use net::Router;
use protocol::calls::directory::{FindReplicas, ListNodes, ListStandby};
use protocol::calls::lanes::{
    AwaitEvidence, ExpectLane, KeepReceipt, MaskBatch, RecallLane, ShowLock,
};
use protocol::calls::node::{
    Challenge, FetchOnBehalf, FetchSealed, LabRead, ListHeldRoots, ListRoots, NodeError, Read,
};
use protocol::calls::tails::{
    FetchPad, FetchPadOnBehalf, FreePads, FreePadsBySeal, ListBatches, ListCertified, ListHeaders,
    SealSoon,
};
use protocol::calls::traffic::GetTraffic;
use protocol::calls::witness::RecallMark;

use crate::{GetVitals, Node};

impl Node {
    /// An owner's part of our lanes, or a node's part of all the nodes.
    fn weight_of(&self, key: &protocol::PublicKey) -> fair::Weight {
        let directory = &self.discovery.directory;
        let nodes = directory.listing().nodes.len() as u64;
        fair::Weight::part(directory.contains(key).into(), nodes).max(self.tails.weight_of(key))
    }

    /// Everything that a node answers, and to whom.
    pub fn router(self: &Arc<Self>) -> Router<Arc<Self>> {
        let verifiers = |node: &Arc<Self>, caller: &_| node.is_verifier(caller);
        let (node, host) = (self.clone(), self.clone());
        Router::new(self.clone())
            .trust(move |key| node.is_verifier(key))
            .take_sockets_for(self.network.client())
            .know(move |key| host.weight_of(key))
            .route_if::<Challenge>(verifiers, Self::prove)
            .route_if::<FetchSealed>(verifiers, |node: Arc<Self>, caller, call| {
                node.clone().timed("fetch_sealed", node.fetch_sealed(caller, call))
            })
            .route_from(
                |_, _| true,
                |node: Arc<Self>, _, from, call: FetchOnBehalf| {
                    node.clone().timed("fetch_sealed", node.fetch_on_behalf(from, call))
                },
            )
            .route::<MaskBatch>(|node: Arc<Self>, caller, call| {
                node.clone().timed("mask", node.tails.clone().mask(caller, call))
            })
            .route::<ExpectLane>(|node: Arc<Self>, caller, ExpectLane(id)| async move {
                node.tails.expect_lane(caller, id).await
            })
            .route::<ShowLock>(|node: Arc<Self>, caller, ShowLock(lock)| async move {
                node.clone().timed("show_lock", node.tails.show_lock(caller, lock)).await
            })
            .route::<AwaitEvidence>(|node: Arc<Self>, caller, call| async move {
                node.clone().timed("await_evidence", node.tails.await_evidence(caller, call)).await
            })
            .route::<KeepReceipt>(|node: Arc<Self>, caller, call| {
                node.clone().timed("keep_receipt", node.tails.clone().keep_receipt(caller, call))
            })
            .route_if::<RecallLane>(verifiers, |node: Arc<Self>, _, call| async move {
                node.tails.recall_lane(call).await
            })
            .route::<FreePads>(|node: Arc<Self>, _, _| async move { node.tails.free_pads() })
            .route::<FreePadsBySeal>(|node: Arc<Self>, _, _| async move {
                node.tails.free_pads_by_seal()
            })
            .route::<SealSoon>(|node: Arc<Self>, caller, call| async move {
                node.tails.seal_soon(caller, call)
            })
            .route_if::<FetchPad>(verifiers, |node: Arc<Self>, caller, call| {
                node.clone().timed("fetch_pad", node.tails.clone().fetch_pad(caller, call))
            })
            .route_from(
                |_, _| true,
                |node: Arc<Self>, _, from, FetchPadOnBehalf(signed)| {
                    node.clone().timed("fetch_pad", async move {
                        node.check_warrant(&signed, from).await?;
                        node.tails.clone().fetch_pad(signed.author, signed.statement.wanted).await
                    })
                },
            )
            .route_from(
                |_, _| true,
                |node: Arc<Self>, caller, from, call: Read| {
                    node.clone().timed("read", node.read(caller, from, call))
                },
            )
            .route_from(
                |_, _| true,
                |node: Arc<Self>, caller, from, call: LabRead| {
                    node.clone().timed("read", node.lab_read(caller, from, call))
                },
            )
            .route::<ListBatches>(|node: Arc<Self>, caller, call| {
                node.clone().timed("list_batches", node.list_batches(caller, call))
            })
            .route::<ListCertified>(|node: Arc<Self>, caller, call| {
                node.clone()
                    .timed("list_certified", node.tails.clone().list_certified(caller, call))
            })
            .route::<ListHeaders>(|node: Arc<Self>, caller, call| {
                node.clone().timed("list_headers", node.tails.clone().list_headers(caller, call))
            })
            .route::<FindReplicas>(|node: Arc<Self>, _, FindReplicas(sector)| async move {
                node.discovery.find_replicas(&node.store, &node.masked, sector)
            })
            .route_from(
                |_, _| true,
                |node: Arc<Self>, _, from, ListNodes| async move {
                    node.discovery.list_nodes(from).await
                },
            )
            .route::<ListStandby>(
                |node: Arc<Self>, caller, _| async move { node.list_standby(caller) },
            )
            .route::<ListRoots>(|node: Arc<Self>, caller, call: ListRoots| async move {
                node.claim_uplink_for_roots(caller, call.replica)?;
                node.list_roots(call)
            })
            .route::<ListHeldRoots>(|node: Arc<Self>, caller, call: ListHeldRoots| async move {
                let claimed = node.claim_uplink_for_roots(caller, call.replica);
                claimed.map(|()| node.list_held_roots(call)).unwrap_or_default()
            })
            .route::<RecallMark>(|node: Arc<Self>, caller, _| async move {
                node.witness.mark_of(caller)
            })
            .route::<GetTraffic>(|node: Arc<Self>, _, _| async move { *lock(&node.traffic) })
            .route_if::<GetVitals>(
                |node, caller| *caller == node.key(),
                |node: Arc<Self>, _, _| async move { node.vitals() },
            )
    }

    async fn timed<T>(
        self: Arc<Self>,
        call: &str,
        reply: impl Future<Output = Result<T, NodeError>>,
    ) -> Result<T, NodeError> {
        let asked = Instant::now();
        let reply = reply.await;
        self.metrics.answered(call, reply.as_ref().err(), asked.elapsed());
        reply
    }
}
