//! One append to one sector, watched closely enough to abandon it long before the ledger would.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use client::{CertifyError, SubmitError};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use proof::SectorRoot;
use protocol::calls::node::{NodeError, Store, StoreInLanes};
use protocol::calls::question::EndOf;
use protocol::{Action, AdmissionId, Certified, Peer, PublicKey, Rejection, Saved};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep};

use super::Archive;
use super::journey::Stamps;
use super::pool::{OpenSector, Pool};

/// The first node to commit may be lying, so the others may lag it by this much more than usual.
const LAGS_BEHIND_ONE: u32 = 4;
/// Nodes that stall together never lag each other, so a whole append has only so many lags.
const LAGS_IN_ALL: u32 = 8;

/// How an append ended, for good.
pub(super) enum Ending {
    Saved {
        certificate: Arc<Certified<Saved>>,
        stamps: Stamps,
        still_open: bool,
    },
    /// It never began, so the sector is as it was.
    Unaffordable,
    /// The sector is closed without it.
    Refused,
}

/// A reason to stop waiting for an append.
#[derive(Debug, thiserror::Error)]
enum Trouble {
    #[error("the ledger said: {0}")]
    Ledger(#[from] SubmitError),
    #[error("the node at {0} said: {1}")]
    Node(String, NodeError),
    #[error("the node at {0} failed: {1}")]
    Link(String, net::Error),
    #[error("a node stopped answering")]
    Lost,
    #[error("a node lags far behind another")]
    Lagging(Vec<PublicKey>),
    #[error("every node says that it has committed, but the ledger does not admit the append")]
    Unadmitted,
    #[error("it has taken several times as long as a receipt should")]
    Overdue,
}

struct Append<'a> {
    archive: &'a Archive,
    nodes: &'a [Peer],
    store: Store,
    in_lanes: bool,
    /// Multiplies how long a node may lag, so that a network that is only slow gets there in the end.
    patience: u32,
    sent: Instant,
    applied: SetOnce<()>,
    committed: SetOnce<Instant>,
    admitted: SetOnce<Instant>,
}

impl Archive {
    /// Appends `segments`, with whose roots the sector's roots already end.
    pub(super) async fn append(
        &self,
        sector: &OpenSector,
        segments: Vec<Bytes>,
        in_lanes: bool,
        patience: u32,
    ) -> Ending {
        let append = Append {
            archive: self,
            nodes: &sector.nodes,
            store: Store { sector: sector.id, roots: sector.roots.clone(), segments },
            in_lanes,
            patience,
            sent: Instant::now(),
            applied: SetOnce::new(),
            committed: SetOnce::new(),
            admitted: SetOnce::new(),
        };
        let mut verdict = pin!(append.verdict());
        let trouble = tokio::select! {
            biased;
            certificate = &mut verdict => return append.ending(certificate, true),
            Err(trouble) = append.drive() => trouble,
        };
        if let Trouble::Ledger(SubmitError::Rejected(Rejection::Unaffordable { .. })) = trouble {
            return Ending::Unaffordable;
        }
        let suspects = match &trouble {
            Trouble::Lagging(laggards) => laggards.clone(),
            Trouble::Unadmitted | Trouble::Overdue => {
                sector.nodes.iter().map(|node| node.key).collect()
            }
            _ => Vec::new(),
        };
        self.0.pool.change(|pool| pool.grudges.blame(&suspects));
        // Closing forces the ledger's verdict. While the ledger is halted, this is where we wait.
        tracing::info!(sector = %sector.id, %trouble, "closing a sector early");
        tokio::spawn(self.clone().close_sector(sector.id));
        append.ending(verdict.await, false)
    }
}

impl Append<'_> {
    /// Does all that the append needs, and ends only on trouble.
    async fn drive(&self) -> Result<Infallible, Trouble> {
        // A first attempt at a prompt append has the least work to lose, and no time.
        let is_lost = |Pool { probes, .. }: &Pool| {
            probes.has_lost(self.nodes) || (self.patience == 1 && probes.suspects(self.nodes))
        };
        let lost = async {
            while !self.archive.0.pool.read(is_lost) {
                sleep(self.archive.0.tuning.probe_pause / 2).await;
            }
        };
        tokio::select! {
            Err(trouble) = self.submit() => Err(trouble),
            Err(trouble) = self.store_everywhere() => Err(trouble),
            () = lost => Err(Trouble::Lost),
            () = self.overdue() => Err(Trouble::Overdue),
        }
    }

    async fn overdue(&self) {
        let (archive, slot) = (self.archive, self.archive.0.network.genesis().profile.slot());
        let allowed = archive.0.tuning.lag * LAGS_IN_ALL * self.patience;
        archive.ticks_pass(allowed.div_duration_f64(slot) as u32).await;
    }

    /// The ledger's last word: the certificate, or `None` if there never will be one.
    async fn verdict(&self) -> Option<Certified<Saved>> {
        let network = &self.archive.0.network;
        loop {
            match network.certify(self.store.sector, self.store.roots.len() as u32).await {
                Ok(certificate) => return Some(certificate),
                Err(CertifyError::Refused(_)) => return None,
                Err(CertifyError::Unknown(_)) => {}
            }
        }
    }

    fn ending(&self, certificate: Option<Certified<Saved>>, still_open: bool) -> Ending {
        let Some(certificate) = certificate else { return Ending::Refused };
        if certificate.statement.data_root() != Some(SectorRoot::of(&self.store.roots)) {
            // An append from before a restart took the place.
            tokio::spawn(self.archive.clone().close_sector(self.store.sector));
            return Ending::Refused;
        }
        let certified = Instant::now();
        let admitted = self.admitted.get().copied().unwrap_or(certified);
        let committed = self.committed.get().copied().unwrap_or(admitted).min(admitted);
        let stamps = Stamps { sent: self.sent, committed, admitted, certified };
        Ending::Saved { certificate: Arc::new(certificate), stamps, still_open }
    }

    async fn submit(&self) -> Result<(), Trouble> {
        let (network, Store { sector, roots, segments }) = (&self.archive.0.network, &self.store);
        let (sector, first) = (*sector, (roots.len() - segments.len()) as u32);
        network.submit(Action::Append { sector, first, roots: roots.clone() }).await?;
        _ = self.applied.set(());
        // Only to tell the time that admission takes from the time that the certificate does.
        let end = EndOf(AdmissionId::Append { sector, first });
        if network.ask(&end, self.life()).await.is_ok() {
            _ = self.admitted.set(Instant::now());
        }
        Ok(())
    }

    /// The second node to commit shows how long the work takes under today's load.
    async fn store_everywhere(&self) -> Result<Infallible, Trouble> {
        let mut stores: FuturesUnordered<_> = self.nodes.iter().map(|n| self.store_on(n)).collect();
        let mut awaited: Vec<_> = self.nodes.iter().map(|node| node.key).collect();
        let (mut allowed, lag) = (Duration::MAX, self.archive.0.tuning.lag);
        while !awaited.is_empty() {
            if awaited.len() < self.nodes.len() {
                let least = if awaited.len() > 1 { LAGS_BEHIND_ONE * lag } else { lag };
                allowed = self.sent.elapsed().max(least) * self.patience;
            }
            let done = tokio::time::timeout(allowed, stores.next()).await;
            let done = done.map_err(|_| Trouble::Lagging(awaited.clone()))?.transpose()?;
            awaited.retain(|&node| Some(node) != done);
        }
        _ = self.committed.set(Instant::now());
        // A node may say so and not commit, or commit and keep its seal from the verifiers.
        sleep(2 * allowed).await;
        Err(Trouble::Unadmitted)
    }

    async fn store_on(&self, node: &Peer) -> Result<PublicKey, Trouble> {
        let client = self.archive.0.network.client();
        loop {
            let reply = match self.in_lanes {
                true => client.call(node, &StoreInLanes(self.store.clone()), self.life()).await,
                false => client.call(node, &self.store, self.life()).await,
            };
            let trouble = match reply {
                Ok(Ok(())) => return Ok(node.key),
                Ok(Err(error)) => Trouble::Node(node.address.clone(), error),
                Err(error) => Trouble::Link(node.address.clone(), error),
            };
            let is_busy = matches!(
                trouble,
                Trouble::Node(_, NodeError::Busy)
                    | Trouble::Link(_, net::Error::Refused(net::Refusal::Busy))
            );
            if !self.applied.initialized() {
                // The node may only have tired of waiting for the ledger.
                self.applied.wait().await;
            } else if !is_busy || !self.until_room_on(node).await {
                return Err(trouble);
            }
        }
    }

    /// Says whether there is still time. Sending again on the off chance would cost every byte again.
    async fn until_room_on(&self, node: &Peer) -> bool {
        let (pool, tuning) = (&self.archive.0.pool, &self.archive.0.tuning);
        while self.sent.elapsed() < tuning.lag * self.patience {
            sleep(tuning.probe_pause).await;
            let room = pool.read(|pool| pool.probes.least_room(std::slice::from_ref(node)));
            if room.is_some_and(|room| room.segments as usize >= self.store.segments.len()) {
                return true;
            }
        }
        false
    }

    /// How long the ledger waits for an append, if it runs on time.
    fn life(&self) -> Duration {
        let profile = &self.archive.0.network.genesis().profile;
        profile.slot() * profile.append_ticks
    }
}
