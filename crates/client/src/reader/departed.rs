//! Reading from nodes that have left the network.
//!
//! Such a node keeps its copy of a degraded sector, which may be the last, but the ledger does not
//! list it. So a read that every listed holder has failed asks those that still run.

use std::pin::pin;
use std::sync::Mutex;
use std::time::Duration;

use daemon::{Cache, lock};
use futures::{StreamExt, stream};
use net::Progress;
use protocol::calls::directory::{DirectoryChanges, FindReplicas};
use protocol::calls::node::NodeError;
use protocol::calls::report::StatusOf;
use protocol::{Peer, Profile, PublicKey, ReplicaId, SectorId};
use tokio::time::timeout;

use super::Reader;
use super::heat::{Heat, Holder};
use super::reputation::Errand;
use super::request::Request;

const ASK_TIMEOUT: Duration = Duration::from_secs(10);
const FIND_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a failed read waits for a new list of nodes, before it goes by the last one.
const LIST_PATIENCE: Duration = Duration::from_secs(1);
const LISTS_PER_WINDOW: u32 = 8;
const CONCURRENT_CALLS: usize = 64;
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// These nodes have no collateral to lose, so they get only so long, and the time for the bytes.
const READ_PATIENCE: Duration = Duration::from_secs(5);
const LEAST_BYTES_PER_S: f64 = 256e3;

/// What a reader knows of the nodes that have left.
pub(super) struct Departed {
    running: Mutex<Vec<Peer>>,
    refreshed: Cache<(), ()>,
}

impl Departed {
    pub(super) fn new(profile: &Profile) -> Self {
        let refreshed = Cache::new(profile.window() / LISTS_PER_WINDOW);
        Self { running: Mutex::default(), refreshed }
    }

    pub(super) fn last_listed(&self) -> Vec<Peer> {
        lock(&self.running).clone()
    }
}

impl Reader {
    /// The nodes that have left the network, and have lately answered.
    pub async fn departed_nodes(&self) -> Vec<Peer> {
        let Departed { running, refreshed } = &self.0.departed;
        let refresh = async {
            let everyone = DirectoryChanges { known: Vec::new() };
            let Ok(pages) = self.0.network.ask(&everyone, ASK_TIMEOUT).await else { return };
            let keys = Vec::from_iter(pages.into_iter().flat_map(|page| page.departed));
            let calls = stream::iter(keys).map(|key| self.peer_if_running(key));
            let peers: Vec<_> = calls.buffer_unordered(CONCURRENT_CALLS).collect().await;
            *lock(running) = peers.into_iter().flatten().collect();
        };
        refreshed.get((), refresh).await;
        self.0.departed.last_listed()
    }

    /// The ledger is asked for its address only if it has not just answered.
    async fn peer_if_running(&self, key: PublicKey) -> Option<Peer> {
        let answering =
            async |node: Peer| self.copies_at(node.clone(), SectorId(0)).await.map(|_| node);
        let known = self.0.departed.last_listed().into_iter().find(|node| node.key == key);
        if let Some(node) = known
            && let Some(node) = answering(node).await
        {
            return Some(node);
        }
        let address = self.0.network.ask(&StatusOf(key), ASK_TIMEOUT).await.ok()??.address;
        answering(Peer { key, address }).await
    }

    async fn copies_at(&self, node: Peer, sector: SectorId) -> Option<Vec<Holder>> {
        let found = self.0.network.client().call(&node, &FindReplicas(sector), FIND_TIMEOUT).await;
        let holder = |number| (node.clone(), ReplicaId { sector, number });
        Some(found.ok()?.numbers.0.into_iter().map(holder).collect())
    }

    /// Like [`Reader::race`], among the nodes that have left.
    pub(super) async fn race_departed<C: Request<Reply = Result<R, NodeError>>, R, T>(
        &self,
        errand: Errand<'_>,
        call: impl Fn(PublicKey, ReplicaId) -> C,
        check: impl Fn(R) -> Option<T>,
    ) -> Option<T> {
        let (owner, reader) = (self.last_seen(errand.sector)?.owner, self.clone());
        // A task of its own, so that a slow list is ready for the next read.
        _ = timeout(LIST_PATIENCE, tokio::spawn(async move { reader.departed_nodes().await }))
            .await;
        let nodes = self.0.departed.last_listed();
        let found = stream::iter(nodes).map(|node| self.copies_at(node, errand.sector));
        let found = found.buffer_unordered(CONCURRENT_CALLS);
        let holders = pin!(found.flat_map(|copies| stream::iter(copies.unwrap_or_default())));
        let attempt = |holder: Holder, progress: Progress| {
            self.try_until_not_busy(holder, owner, errand, &call, &check, progress)
        };
        let patience =
            READ_PATIENCE + Duration::from_secs_f64(errand.size_bytes as f64 / LEAST_BYTES_PER_S);
        let mut heat = Heat::new(&self.0.link, errand, HEDGE_DELAY);
        Some(timeout(patience, heat.run(holders, attempt, |_| true)).await.ok()?.ok()?.1)
    }
}
