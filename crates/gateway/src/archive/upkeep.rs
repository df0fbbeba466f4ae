//! The jobs that keep the pool stocked and true, so that none of this is on an upload's path.

use std::sync::Arc;
use std::time::Duration;

use client::{ReadError, SubmitError};
use daemon::Jobs;
use futures::FutureExt;
use futures::future;
use protocol::calls::node::Capacity;
use protocol::calls::question::BalanceOf;
use protocol::{Action, Effect, Lane, Peer, Rejection, SectorId};
use tokio::time::sleep;

use super::Archive;
use super::driver::Claim;
use super::pool::{OpenSector, Pool};

const BALANCE_TIMEOUT: Duration = Duration::from_secs(10);
const REVIEW_PAUSE_SLOTS: u32 = 3;

impl Archive {
    /// Begins to keep sectors open. Each is used only if `claim` agrees, once it has been opened.
    pub fn open_sectors<F: Future<Output = bool> + Send + 'static>(
        &self,
        jobs: &mut Jobs,
        claim: impl Fn(SectorId) -> F + Send + Sync + 'static,
    ) {
        let claim = Arc::new(move |id| claim(id).boxed());
        match &self.0.driver {
            Some(driver) => driver.open_sectors(claim),
            None => jobs.spawn("open_sectors", self.clone().keep_spares(claim)),
        }
    }

    pub(super) fn start_upkeep(&self, jobs: &mut Jobs) {
        jobs.spawn("probe_nodes", self.clone().keep_probing());
        jobs.spawn("review_sectors", self.clone().keep_reviewing());
        let archive = self.clone();
        jobs.repeat("read_balance", self.0.tuning.probe_pause, move || {
            archive.clone().read_balance()
        });
    }

    /// Closes a sector for good, however long the ledger takes.
    pub(super) async fn close_sector(self, id: SectorId) {
        while let Err(SubmitError::Unknown(_) | SubmitError::TurnedAway(_)) =
            self.0.network.submit(Action::CloseSector(id)).await
        {}
    }

    async fn read_balance(self) -> Result<(), client::NoAnswer> {
        let question = BalanceOf(self.0.network.key().public());
        let balance = self.0.network.ask(&question, BALANCE_TIMEOUT).await?;
        self.0.pool.change(|pool| pool.set_balance(balance));
        self.0.metrics.balance_credits.set(balance.0 as i64);
        Ok(())
    }

    async fn keep_spares(self, claim: Claim) {
        loop {
            self.0.pool.when(|pool| pool.begin_opening().then_some(())).await;
            let (archive, claim) = (self.clone(), claim.clone());
            tokio::spawn(async move {
                if !archive.open_sector(claim).await {
                    sleep(archive.0.network.genesis().profile.slot()).await;
                }
                archive.0.pool.change(Pool::opened);
            });
        }
    }

    async fn open_sector(&self, claim: Claim) -> bool {
        let term_windows = self.0.network.genesis().profile.term_windows;
        match self.0.network.submit(Action::OpenSector { term_windows }).await {
            Ok(Effect::Opening(id)) => {
                self.0.pool.change(|pool| pool.set_too_few_nodes(false));
                match future::join(self.meet(id), claim(id)).await {
                    (Some(sector), true) => {
                        self.0.pool.change(|pool| pool.put(sector));
                        return true;
                    }
                    (Some(_), false) => self.clone().close_sector(id).await,
                    (None, _) => {}
                }
            }
            Err(SubmitError::Rejected(Rejection::TooFewNodes)) => {
                self.0.pool.change(|pool| pool.set_too_few_nodes(true));
            }
            other => tracing::warn!(outcome = ?other, "cannot open a sector"),
        }
        false
    }

    /// Learns a new sector's nodes, unless the beacon finds no place for it.
    async fn meet(&self, id: SectorId) -> Option<OpenSector> {
        let nodes = loop {
            match self.0.reader.locate(id).await {
                Ok(info) => break info.seats.clone().map(|seat| seat.node),
                Err(ReadError::Unlocated(_)) => {}
                Err(_) => return None,
            }
        };
        // Until its nodes have answered it is no spare, and the pool would open yet another.
        future::join_all(nodes.iter().map(|node| self.probe(node))).await;
        Some(OpenSector { id, nodes, roots: Vec::new() })
    }

    async fn keep_probing(self) {
        loop {
            self.probe_all();
            let cores = self.0.pool.read(Pool::prompt_cores);
            self.0.packer.change(|packer| packer.linger.set_cores(cores));
            self.0.metrics.open_sectors.set(self.0.pool.read(Pool::size) as i64);
            sleep(self.0.tuning.probe_pause).await;
        }
    }

    fn probe_all(&self) {
        for node in self.0.pool.change(Pool::begin_probes) {
            let archive = self.clone();
            tokio::spawn(async move {
                archive.probe(&node).await;
                // The next append or read should not have to shake hands first.
                let shared = &archive.0;
                shared.network.client().warm(&node, Lane::Bulk, shared.tuning.probe_timeout).await
            });
        }
    }

    async fn probe(&self, node: &Peer) {
        let room = self.0.network.client().call(node, &Capacity, self.0.tuning.probe_timeout).await;
        let takes_but_never_gives = room.is_ok() && self.0.reader.is_refused_by(&node.key);
        self.0.pool.change(|pool| {
            pool.probes.end(node.key, room.ok());
            if takes_but_never_gives {
                pool.grudges.blame(&[node.key]);
            }
        });
    }

    async fn keep_reviewing(self) {
        loop {
            sleep(self.0.network.genesis().profile.slot() * REVIEW_PAUSE_SLOTS).await;
            let idle: Vec<_> = self.0.pool.read(|pool| pool.idle().cloned().collect());
            future::join_all(idle.iter().map(|sector| self.review(sector))).await;
        }
    }

    /// The ledger closes a sector on any fault. An empty one is never challenged, so has none.
    async fn review(&self, sector: &OpenSector) {
        let retire = || self.0.pool.change(|pool| pool.retire(sector.id));
        match self.0.reader.locate(sector.id).await {
            Ok(info) if info.open => {
                let moved = info.seats.iter().map(|seat| &seat.node).ne(&sector.nodes);
                let lost = self.0.pool.read(|pool| pool.probes.has_lost(&sector.nodes));
                if (moved || lost && info.segments == 0) && retire() {
                    tokio::spawn(self.clone().close_sector(sector.id));
                }
            }
            Err(ReadError::Unlocated(_)) => {}
            _ => _ = retire(),
        }
    }
}
