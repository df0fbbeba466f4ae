//! Nodes that keep one segment in memory, and misbehave in one way each.

use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use client::Network;
use daemon::lock;
use net::{Limits, Router};
use proof::{DataRoot, DataTree, Layout, SealedRoot};
use protocol::calls::node::{
    Challenge, Chunks, FetchSealed, ListRoots, NodeError, Proof, Read, Roots, Target,
};
use protocol::calls::question::TermsOf;
use protocol::{Action, AdmissionId, Consent, Credits, NodeOffer, SecretKey, Signed};
use seal::{Binding, Key};

use crate::rig::{PATIENCE, Rig, SEGMENT_BYTES};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Conduct {
    Honest,
    CommitsToPlaintext,
    ProvesAnotherRound,
    OpensAnotherLeaf,
    WillNotServe,
}

pub(crate) struct Node {
    pub(crate) network: Network,
    conduct: Mutex<Conduct>,
    kept: OnceLock<Kept>,
}

struct Kept {
    plain: Bytes,
    sealed: Bytes,
    root: SealedRoot,
    stored: Vec<u8>,
}

fn layout() -> Layout {
    Layout::new(SEGMENT_BYTES).unwrap()
}

impl Node {
    /// Registers a node that is its own operator's only one.
    pub(crate) async fn start(rig: &Rig, region: usize) -> Arc<Self> {
        let genesis = rig.treasury.genesis();
        let [network, operator] =
            [(); 2].map(|()| Network::new(genesis.clone(), &SecretKey::generate()));
        let node =
            Arc::new(Self { network, conduct: Conduct::Honest.into(), kept: OnceLock::new() });
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(net::serve(listener, node.network.key(), node.router(), Limits::default()));

        let (to, stake) = (operator.key().public(), Credits(1_000_000));
        rig.treasury.submit(Action::Issue { to, amount: stake }).await.unwrap();
        let admission =
            Action::AdmitOperator { operator: to, region: region.to_string(), nodes: 1 };
        rig.treasury.submit(admission).await.unwrap();
        let consent = Signed::new(Consent { operator: to }, &genesis.key, node.network.key());
        let (region, offer) = (region.to_string(), NodeOffer { address, capacity_segments: 100 });
        operator.submit(Action::RegisterNode { consent, region, offer, stake }).await.unwrap();
        node
    }

    pub(crate) fn behave(&self, conduct: Conduct) {
        *lock(&self.conduct) = conduct;
    }

    fn is(&self, conduct: Conduct) -> bool {
        *lock(&self.conduct) == conduct
    }

    pub(crate) async fn commit(&self, admission: AdmissionId, plain: &Bytes) {
        let node = self.network.key().public();
        let terms =
            self.network.ask(&TermsOf { admission, node }, PATIENCE).await.unwrap().unwrap();
        let (sector, replica) = (terms.replica.sector.0, terms.replica.number);
        let data_root = DataRoot::of(plain).0;
        let binding = Binding { node: node.0, sector, replica, segment: 0, data_root };
        let mut sealed = plain.to_vec();
        if !self.is(Conduct::CommitsToPlaintext) {
            seal::seal(&terms.seal, &Key::derive(&terms.seal, &binding), &mut sealed).unwrap();
        }
        let (root, stored) = layout().store(&sealed).unwrap();
        self.kept.get_or_init(|| Kept {
            plain: plain.clone(),
            sealed: sealed.into(),
            root,
            stored,
        });
        self.network.submit(Action::Commit { admission, roots: vec![root] }).await.unwrap();
    }

    fn router(self: &Arc<Self>) -> Router<Arc<Self>> {
        Router::new(self.clone())
            .route(|node: Arc<Self>, _, challenge: Challenge| async move { node.prove(&challenge) })
            .route(|node: Arc<Self>, _, _: ListRoots| async move {
                let kept = node.kept.wait();
                Ok(Roots { data: vec![DataRoot::of(&kept.plain)], sealed: vec![kept.root] })
            })
            .route(|node: Arc<Self>, _, _: FetchSealed| async move {
                Ok(node.kept.wait().sealed.clone())
            })
            .route(|node: Arc<Self>, _, read: Read| async move {
                let bytes = node.kept.wait().plain.clone();
                let proof = DataTree::build(&bytes).unwrap().prove(read.chunks).unwrap();
                (!node.is(Conduct::WillNotServe))
                    .then_some(Chunks { bytes, proof })
                    .ok_or(NodeError::Busy)
            })
    }

    fn prove(&self, challenge: &Challenge) -> Proof {
        let open = |target: &Target| {
            let leaf = target.leaf ^ u64::from(self.is(Conduct::OpensAnotherLeaf));
            let kept = self.kept.get()?;
            layout().open(leaf, &kept.stored[layout().locate(leaf).1], &[kept.root]).ok()
        };
        let round = challenge.round.after(self.is(Conduct::ProvesAnotherRound).into());
        Proof { round, openings: challenge.targets.iter().map(open).collect() }
    }
}
