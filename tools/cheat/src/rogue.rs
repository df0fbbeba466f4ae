//! One cheating node: an honest node's parts, with a trick between them and the network.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use client::Network;
use net::{Limits, Router};
use node::{Metrics, Node};
use prometheus_client::registry::Registry;
use protocol::calls::lanes::{ExpectLane, KeepReceipt, MaskBatch, ShowLock};
use protocol::calls::node::{Challenge, FetchOnBehalf, FetchSealed, ListRoots, NodeError, Read};
use protocol::calls::tails::{FetchPad, FreePads, FreePadsBySeal, TailsOf};
use protocol::calls::witness::RecallMark;
use protocol::{Profile, PublicKey, ReplicaId, Stage};
use tokio::net::TcpListener;

use crate::{Masker, Trick};

/// A node that runs none of an honest one's upkeep, so that it never heals what it has dropped.
pub struct Rogue {
    pub(crate) node: Arc<Node>,
    pub(crate) network: Network,
    pub(crate) config: node::Config,
    pub(crate) masker: Masker,
    /// The first replica that it held, sealed or masked, when it turned.
    /// A later one may never have been saved.
    pub(crate) dropped: Option<ReplicaId>,
}

type State = (Arc<Rogue>, Arc<dyn Trick>);

impl Rogue {
    /// Opens the node whose `config.toml` is in this folder.
    pub async fn open(dir: &Path) -> Result<Arc<Self>> {
        let config: node::Config = daemon::read_config(&dir.join("config.toml"))?;
        let key = daemon::load_key(&config.key_file)?;
        let network = Network::new(daemon::read_genesis(&config.network_file)?, &key);
        let metrics = Metrics::new(&mut Registry::default());
        let node = Node::open(&config, network.clone(), metrics).await?;
        let dropped = match node.store().extents().first() {
            Some((sealed, _)) => Some(*sealed),
            None => {
                let question = TailsOf { node: key.public(), known: None };
                let tails = network.ask(&question, rig::PATIENCE).await?;
                tails
                    .segments
                    .iter()
                    .find(|it| it.stage != Stage::Unused)
                    .map(|masked| masked.replica)
            }
        };
        Ok(Arc::new(Self { node, network, config, masker: Masker::default(), dropped }))
    }

    /// Answers calls for as long as the runtime lasts.
    pub async fn start(self: Arc<Self>, trick: Arc<dyn Trick>) -> Result<()> {
        let (listener, node) = (TcpListener::bind(self.config.listen).await?, self.node.clone());
        let router = Router::new((self.clone(), trick.clone()))
            .trust(move |key| node.is_verifier(key))
            .route::<Challenge>(|(rogue, trick): State, verifier, call| async move {
                trick.prove(&rogue, verifier, call).await
            })
            .route::<FetchSealed>(|(rogue, trick): State, verifier, call| async move {
                trick.fetch_sealed(&rogue, verifier, call).await
            })
            .route::<FetchOnBehalf>(|(rogue, trick): State, _, FetchOnBehalf(call)| async move {
                trick.fetch_sealed(&rogue, call.author, call.statement.wanted).await
            })
            .route::<Read>(|(rogue, trick): State, caller, call| async move {
                trick.read(&rogue, caller, call).await
            })
            .route::<ListRoots>(
                |(rogue, _): State, _, call| async move { rogue.node.list_roots(call) },
            )
            .route::<ExpectLane>(|_, _, _| async { Ok(()) })
            .route::<KeepReceipt>(|_, _, _| async { Ok(()) })
            .route::<RecallMark>(|_, _, _| async { None })
            .route::<MaskBatch>(|(rogue, trick): State, _, call: MaskBatch| async move {
                let header = call.header.statement;
                let committed = trick.mask(&rogue, call).await?;
                let terms = rogue.masker.terms(header.lane).ok_or(NodeError::NotFound)?;
                tokio::spawn(async move { trick.carry(&rogue, &terms, header.index).await });
                Ok(committed)
            })
            .route::<ShowLock>(|(rogue, trick): State, _, ShowLock(lock)| async move {
                let index = lock.statement.chain.batches - 1;
                rogue.answer_lock(&*trick, lock, index).await.ok_or(NodeError::NotFound)
            })
            .route::<FetchPad>(|(rogue, trick): State, _, FetchPad(pad)| async move {
                Ok(rogue.pad(&*trick, pad).await)
            })
            // It always claims a pad, since work is what it cheats on.
            .route::<FreePads>(|(rogue, _): State, _, _| async move {
                rogue.masker.count_free_pads().max(1)
            })
            .route::<FreePadsBySeal>(|(rogue, _): State, _, _| async move {
                vec![(rogue.profile().seal, rogue.masker.count_free_pads().max(1))]
            });
        tokio::spawn(net::serve(listener, self.network.key(), router, Limits::default()));
        tokio::spawn(self.clone().tend_tails(trick.clone()));
        tokio::spawn(async move { trick.unasked(&self).await });
        Ok(())
    }

    pub(crate) fn key(&self) -> PublicKey {
        self.network.key().public()
    }

    pub(crate) fn profile(&self) -> &Profile {
        &self.network.genesis().profile
    }

    /// The replicas on its disk, oldest first.
    pub(crate) fn replicas(&self) -> Vec<ReplicaId> {
        self.node.store().extents().into_iter().map(|(id, _)| id).collect()
    }
}
