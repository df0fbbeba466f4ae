//! Reading a sector that the ledger cannot locate, because the verifiers are gone or have lost it.
//!
//! A search can call every node of the network, so a reader searches only for the sectors of
//! receipts that were passed to [`Reader::allow_search`]. Whatever the nodes claim, the bytes are
//! checked against the receipt's roots as in any other read.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use daemon::lock;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::calls::directory::MAX_LISTED_NODES;
use protocol::calls::node::NodeError;
use protocol::{Call, Peer, PublicKey, Receipt, ReplicaId, SectorId};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use super::crawl::{Crawl, Directories};
use super::race::{FIRST_BUSY_PAUSE, LONGEST_BUSY_PAUSE};
use super::reputation::Errand;
use super::{ReadError, Reader};

/// How long the ledger may take to locate a sector before the nodes are asked instead.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(3);
/// After such a timeout, reads go to the nodes first for this long.
const LEDGER_BACKOFF: Duration = Duration::from_secs(300);
const SEARCH_TIMEOUT: Duration = Duration::from_secs(600);
const CONCURRENT_SEARCHES: usize = 8;
/// How long a read from one claimant may take before the crawl looks for another as well.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
const SECTORS_REMEMBERED: usize = 50_000;

/// What a reader knows of the network apart from the ledger.
pub(super) struct Search {
    sectors: Mutex<HashMap<SectorId, Arc<Sector>>>,
    contacts: Mutex<HashSet<Peer>>,
    directories: Directories,
    permits: Semaphore,
    ledger_timed_out: Mutex<Option<Instant>>,
}

struct Sector {
    owner: PublicKey,
    certified_holders: Vec<Peer>,
    /// The replica that the last search read from.
    source: Mutex<Option<(Peer, ReplicaId)>>,
    /// Held during a search, so that concurrent reads of the sector share its result.
    searching: tokio::sync::Mutex<()>,
}

impl Default for Search {
    fn default() -> Self {
        Self {
            sectors: Mutex::default(),
            contacts: Mutex::default(),
            directories: Directories::default(),
            permits: Semaphore::new(CONCURRENT_SEARCHES),
            ledger_timed_out: Mutex::default(),
        }
    }
}

impl Reader {
    /// Lets reads of this receipt's file ask the nodes who holds it, if the ledger cannot say.
    pub fn allow_search(&self, receipt: &Receipt) {
        let mut sectors = lock(&self.0.search.sectors);
        if sectors.len() > SECTORS_REMEMBERED {
            sectors.clear();
        }
        for saved in receipt.certificates.iter().map(|certificate| &certificate.statement) {
            let is_holder = |node: &&Peer| saved.replicas.iter().any(|it| it.node == node.key);
            sectors.entry(saved.sector).or_insert_with(|| {
                Arc::new(Sector {
                    owner: saved.owner,
                    certified_holders: saved.contacts.iter().filter(is_holder).cloned().collect(),
                    source: Mutex::default(),
                    searching: tokio::sync::Mutex::default(),
                })
            });
            self.add_contacts(&saved.contacts);
        }
    }

    /// Adds nodes from which a search can start. One live node of the network is enough.
    pub fn add_contacts(&self, nodes: &[Peer]) {
        let mut contacts = lock(&self.0.search.contacts);
        let room = (2 * MAX_LISTED_NODES).saturating_sub(contacts.len());
        contacts.extend(nodes.iter().take(room).cloned());
    }

    /// Like [`Reader::race`], but falls back on a search where one is allowed.
    pub(super) async fn race_or_search<C: Call<Reply = Result<R, NodeError>>, R, T>(
        &self,
        errand: Errand,
        call: impl Fn(PublicKey, ReplicaId) -> C,
        check: impl Fn(R) -> Option<T>,
    ) -> Result<T, ReadError> {
        let sector = lock(&self.0.search.sectors).get(&errand.sector).cloned();
        let Some(sector) = sector else { return self.race(errand, call, check).await };
        let was_found_by_search = lock(&sector.source).is_some();
        let located =
            if was_found_by_search { None } else { self.locate_promptly(errand.sector).await };
        let by_ledger = match located {
            Some(Ok(())) => Some(Box::pin(self.race(errand, &call, &check)).await),
            Some(Err(error)) => Some(Err(error)),
            None => None,
        };
        if let Some(Ok(read)) = by_ledger {
            return Ok(read);
        }
        let attempt = |node: Peer, replica| {
            let (call, check, owner) = (&call, &check, sector.owner);
            async move { self.try_until_not_busy(&node, errand, || call(owner, replica), check).await }
        };
        let not_found = match Box::pin(self.search(errand.sector, &sector, attempt)).await {
            Ok(read) => return Ok(read),
            Err(error) => error,
        };
        match by_ledger {
            Some(failed) => failed,
            // The ledger may only have been slow.
            None => match Box::pin(self.race(errand, &call, &check)).await {
                Err(ReadError::Unlocated(_)) => Err(not_found),
                outcome => outcome,
            },
        }
    }

    /// `None` if the ledger does not answer quickly, or has lately failed to.
    async fn locate_promptly(&self, sector: SectorId) -> Option<Result<(), ReadError>> {
        let timed_out = &self.0.search.ledger_timed_out;
        if self.last_seen(sector).is_some() {
            return Some(Ok(()));
        }
        if lock(timed_out).is_some_and(|at| at.elapsed() < LEDGER_BACKOFF) {
            return None;
        }
        let located = timeout(LEDGER_TIMEOUT, self.locate(sector)).await;
        if located.is_err() {
            *lock(timed_out) = Some(Instant::now());
        }
        Some(located.ok()?.map(drop))
    }

    /// Reads from the replica that served last, and crawls for another if that fails.
    async fn search<T, F: Future<Output = Result<T, String>>>(
        &self,
        id: SectorId,
        sector: &Sector,
        attempt: impl Fn(Peer, ReplicaId) -> F,
    ) -> Result<T, ReadError> {
        let search = async {
            loop {
                let source = lock(&sector.source).clone();
                if let Some((node, replica)) = source.clone()
                    && let Ok(read) = attempt(node, replica).await
                {
                    return Ok(read);
                }
                let _searching = sector.searching.lock().await;
                if *lock(&sector.source) == source {
                    let _permit = self.0.search.permits.acquire().await;
                    return self.crawl(id, sector, &attempt).await;
                }
            }
        };
        let late = || ReadError::Unavailable { sector: id, last: "the search timed out".into() };
        timeout(SEARCH_TIMEOUT, search).await.unwrap_or_else(|_| Err(late()))
    }

    /// Tries each node that claims to hold the sector, until one gives the right bytes.
    async fn crawl<T, F: Future<Output = Result<T, String>>>(
        &self,
        id: SectorId,
        sector: &Sector,
        attempt: &impl Fn(Peer, ReplicaId) -> F,
    ) -> Result<T, ReadError> {
        let mut crawl = Crawl::new(
            self.0.network.client().clone(),
            self.0.search.directories.clone(),
            id,
            sector.certified_holders.clone(),
            lock(&self.0.search.contacts).iter().cloned().collect(),
        );
        let mut reads = FuturesUnordered::new();
        let mut is_exhausted = false;
        let mut last_failure = None;
        loop {
            let delay = if reads.is_empty() { Duration::ZERO } else { HEDGE_DELAY };
            let next_claim = async {
                sleep(delay).await;
                crawl.next().await
            };
            tokio::select! {
                claim = next_claim, if !is_exhausted => match claim {
                    Some((node, replicas)) => reads.extend(replicas.into_iter().map(|replica| {
                        let node = node.clone();
                        async move { (attempt(node.clone(), replica).await, (node, replica)) }
                    })),
                    None => is_exhausted = true,
                },
                Some((outcome, source)) = reads.next() => match outcome {
                    Ok(read) => {
                        *lock(&sector.source) = Some(source);
                        return Ok(read);
                    }
                    Err(reason) => last_failure = Some(reason),
                },
                else => break,
            }
        }
        Err(match last_failure {
            Some(last) => ReadError::Unavailable { sector: id, last },
            None => ReadError::NoHolder { sector: id, answered: crawl.answered },
        })
    }

    async fn try_until_not_busy<C: Call<Reply = Result<R, NodeError>>, R, T>(
        &self,
        node: &Peer,
        errand: Errand,
        call: impl Fn() -> C,
        check: &impl Fn(R) -> Option<T>,
    ) -> Result<T, String> {
        let deadline = Instant::now() + self.0.busy_timeout;
        let mut pause = FIRST_BUSY_PAUSE;
        loop {
            match self.try_node(node, errand, call(), check).await {
                Err(miss) if miss.busy && Instant::now() < deadline => sleep(pause).await,
                outcome => return outcome.map_err(|miss| miss.reason),
            }
            pause = (pause * 2).min(LONGEST_BUSY_PAUSE);
        }
    }
}
