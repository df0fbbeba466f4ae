//! Nodes that keep one pad and one segment in memory, and misbehave in one way each.

use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use client::Network;
use daemon::lock;
use net::{Limits, Router};
use proof::{Batch, DataRoot, DataTree, Layout, PageRoots, SealedRoot};
use protocol::calls::lanes::Open;
use protocol::calls::node::{
    Challenge, Chunks, FetchSealed, ListRoots, NodeError, Proof, Read, Roots, Target,
};
use protocol::calls::tails::{FetchPad, TailsOf};
use protocol::calls::witness::RecallMark;
use protocol::{
    Action, BatchHeader, Certified, ChainHash, Committed, Consent, Credits, LaneTerms, Locked,
    NodeOffer, PadId, PadState, PlacedBatch, ReplicaId, SealCommit, SecretKey, Signed,
};

use crate::rig::{PATIENCE, Rig, SEGMENT_BYTES, eventually};

const PAD: PadId = PadId(0);
const PLAIN: &[u8] = &[7; SEGMENT_BYTES];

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
    pad: Bytes,
    masked: OnceLock<(ReplicaId, Bytes)>,
    sealed: OnceLock<Sealed>,
}

struct Sealed {
    bytes: Bytes,
    root: SealedRoot,
    stored: Vec<u8>,
}

/// The one batch that is ever saved. It fills a sector's first segment.
pub(crate) fn placed() -> PlacedBatch {
    PlacedBatch { segment: 0, batch: Batch::full(SEGMENT_BYTES, DataRoot::of(PLAIN)) }
}

fn layout() -> Layout {
    Layout::new(SEGMENT_BYTES).unwrap()
}

impl Node {
    /// Registers a node that is its own operator's only one, and waits until its pad is checked.
    pub(crate) async fn start(rig: &Rig, region: usize) -> Arc<Self> {
        let genesis = rig.treasury.genesis();
        let [network, operator] =
            [(); 2].map(|()| Network::new(genesis.clone(), &SecretKey::generate()));
        let seal = genesis.profile.seal;
        let mut pad = vec![0; SEGMENT_BYTES];
        let pad_key = PAD.seal_key(&seal, &genesis.key, &network.key().public());
        seal::seal(&seal, &pad_key, &mut pad).unwrap();
        let node = Arc::new(Self {
            network,
            conduct: Conduct::Honest.into(),
            pad: pad.into(),
            masked: OnceLock::new(),
            sealed: OnceLock::new(),
        });
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(net::serve(listener, node.network.key(), node.router(), Limits::default()));

        let (to, stake) = (operator.key().public(), Credits(1_000_000));
        rig.treasury.submit(Action::Issue { to, amount: stake }).await.unwrap();
        let admission = Action::AdmitOperator {
            operator: to,
            name: "someone".into(),
            region: region.to_string(),
            nodes: 1,
        };
        rig.treasury.submit(admission).await.unwrap();
        let consent = Signed::new(Consent { operator: to }, &genesis.key, node.network.key());
        let (region, offer) = (region.to_string(), NodeOffer { address, capacity_segments: 100 });
        operator.submit(Action::RegisterNode { consent, region, offer, stake }).await.unwrap();

        let offer = Action::OfferPad { pad: PAD, seal, root: DataRoot::of(&node.pad) };
        node.network.submit(offer).await.unwrap();
        let asked = TailsOf { node: node.network.key().public(), known: None };
        eventually(async || {
            let pads = node.network.ask(&asked, PATIENCE).await.ok()?.pads;
            pads.into_iter().find(|pad| pad.state == PadState::Free)
        })
        .await;
        node
    }

    pub(crate) fn behave(&self, conduct: Conduct) {
        *lock(&self.conduct) = conduct;
    }

    fn is(&self, conduct: Conduct) -> bool {
        *lock(&self.conduct) == conduct
    }

    pub(crate) fn mask(&self, replica: ReplicaId, header: &BatchHeader) -> Signed<Committed> {
        let (network, key) = (&self.network.genesis().key, self.network.key());
        let mut bytes = PLAIN.to_vec();
        if !self.is(Conduct::CommitsToPlaintext) {
            let mask = PAD.mask(network, &key.public(), replica, &placed());
            mask.apply(&self.pad, &mut bytes).unwrap();
        }
        let commitment = PageRoots::of(&bytes).commitment();
        self.masked.get_or_init(|| (replica, bytes.into()));
        Signed::new(
            Committed { header: header.hash(), parent: ChainHash::START, commitment },
            network,
            key,
        )
    }

    pub(crate) fn open(&self, terms: &LaneTerms, seat: usize, lock: Certified<Locked>) -> Open {
        let targets = terms.first_challenge(seat, placed().batch, &lock.signature);
        let openings = self.prove(&Challenge { round: <_>::default(), targets }).openings;
        Open { lock, seat: seat as u8, openings: openings.into_iter().flatten().collect() }
    }

    pub(crate) async fn commit_seal(&self) {
        let (replica, seal) = (self.masked.wait().0, self.network.genesis().profile.seal);
        let mut bytes = PLAIN.to_vec();
        if !self.is(Conduct::CommitsToPlaintext) {
            let node = self.network.key().public();
            let key = replica.seal_key(&seal, &node, 0, &DataRoot::of(PLAIN));
            seal::seal(&seal, &key, &mut bytes).unwrap();
        }
        let (root, stored) = layout().store(&bytes).unwrap();
        self.sealed.get_or_init(|| Sealed { bytes: bytes.into(), root, stored });
        let commit = SealCommit { replica, segment: 0, root };
        self.network.submit(Action::CommitSeals(vec![commit])).await.unwrap();
    }

    fn router(self: &Arc<Self>) -> Router<Arc<Self>> {
        Router::new(self.clone())
            .route(|node: Arc<Self>, _, challenge: Challenge| async move { node.prove(&challenge) })
            .route(|_, _, RecallMark| async { None })
            .route(|node: Arc<Self>, _, _: FetchPad| async move { Ok(node.pad.clone()) })
            .route(|node: Arc<Self>, _, _: ListRoots| async move {
                Ok(Roots { data: vec![DataRoot::of(PLAIN)], sealed: vec![node.sealed.wait().root] })
            })
            .route(|node: Arc<Self>, _, _: FetchSealed| async move {
                Ok(node.sealed.wait().bytes.clone())
            })
            .route(|node: Arc<Self>, _, read: Read| async move {
                let proof = DataTree::build(PLAIN).unwrap().prove(read.chunks).unwrap();
                (!node.is(Conduct::WillNotServe))
                    .then_some(Chunks { bytes: PLAIN.into(), proof })
                    .ok_or(NodeError::Busy)
            })
    }

    fn prove(&self, challenge: &Challenge) -> Proof {
        let open = |target: &Target| {
            let leaf = target.leaf ^ u64::from(self.is(Conduct::OpensAnotherLeaf));
            if target.masked.is_some() {
                let ((replica, masked), me) = (self.masked.get()?, self.network.key().public());
                let mask = PAD.mask(&self.network.genesis().key, &me, *replica, &placed());
                return mask.open(leaf, masked, &self.pad, PLAIN).ok();
            }
            let sealed = self.sealed.get()?;
            layout().open(leaf, &sealed.stored[layout().locate(leaf).1], &[sealed.root]).ok()
        };
        let round = challenge.round.after(self.is(Conduct::ProvesAnotherRound).into());
        Proof { round, openings: challenge.targets.iter().map(open).collect() }
    }
}
