//! Reading a sector that the ledger cannot locate, because the verifiers are gone or have lost it.
//!
//! A search can call every node of the network, so a reader searches only for the sectors of
//! receipts that were passed to [`Reader::allow_search`]. Whatever the nodes claim, the bytes are
//! checked against the receipt's roots as in any other read.

use std::collections::{HashMap, HashSet};
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use daemon::lock;
use futures::{StreamExt, stream};
use net::Progress;
use protocol::calls::directory::MAX_LISTED_NODES;
use protocol::calls::node::NodeError;
use protocol::{Peer, PublicKey, Receipt, ReplicaId, SectorId};
use tokio::sync::{MutexGuard, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use super::crawl::{Crawl, Directories};
use super::heat::{Heat, Holder};
use super::race::{FIRST_BUSY_PAUSE, LONGEST_BUSY_PAUSE, Miss};
use super::reputation::Errand;
use super::request::Request;
use super::{ReadError, Reader};

/// How long the ledger may take to locate a sector before the nodes are asked instead.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(3);
/// After such a timeout, reads go to the nodes first for this long.
const LEDGER_BACKOFF: Duration = Duration::from_secs(300);
/// No further holder is looked for after this long.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(600);
const CONCURRENT_SEARCHES: usize = 8;
/// How long one claimant may be silent before the crawl looks for another as well.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// The same for the one that served last, since a crawl may call every node.
const SOURCE_HEDGE_DELAY: Duration = Duration::from_secs(3);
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
    source: Mutex<Option<Holder>>,
    /// Held during a search, so that concurrent reads of the sector share its result.
    searching: tokio::sync::Mutex<()>,
}

/// Those whom one read asks: the replica that served last, and then whoever a crawl finds.
struct Claimants<'a> {
    reader: &'a Reader,
    id: SectorId,
    sector: &'a Sector,
    tried_source: Option<Holder>,
    crawl: Option<(Crawl, MutexGuard<'a, ()>, Option<SemaphorePermit<'a>>)>,
    found: Vec<Holder>,
}

impl Claimants<'_> {
    async fn next(&mut self) -> Option<Holder> {
        let Self { reader, sector, .. } = *self;
        let search = &reader.0.search;
        loop {
            if let Some(holder) = self.found.pop() {
                return Some(holder);
            }
            if let Some((crawl, ..)) = &mut self.crawl {
                let (node, replicas) = crawl.next().await?;
                self.found.extend(replicas.into_iter().map(|replica| (node.clone(), replica)));
                continue;
            }
            let source = lock(&sector.source).clone();
            if source != self.tried_source {
                self.tried_source.clone_from(&source);
                return source;
            }
            let searching = sector.searching.lock().await;
            if *lock(&sector.source) == source {
                let permit = search.permits.acquire().await.ok();
                let crawl = Crawl::new(
                    reader.0.network.client().clone(),
                    search.directories.clone(),
                    self.id,
                    sector.certified_holders.clone(),
                    lock(&search.contacts).iter().cloned().collect(),
                );
                self.crawl = Some((crawl, searching, permit));
            }
        }
    }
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

    /// Like [`Reader::race`], but falls back on a search where one is allowed, and last on the nodes
    /// that have left.
    pub(super) async fn race_or_search<C: Request<Reply = Result<R, NodeError>>, R, T>(
        &self,
        errand: Errand<'_>,
        call: impl Fn(PublicKey, ReplicaId) -> C,
        check: impl Fn(R) -> Option<T>,
    ) -> Result<T, ReadError> {
        let error = match self.race_or_crawl(errand, &call, &check).await {
            Err(error @ ReadError::Unavailable { .. }) => error,
            outcome => return outcome,
        };
        Box::pin(self.race_departed(errand, call, check)).await.ok_or(error)
    }

    async fn race_or_crawl<C: Request<Reply = Result<R, NodeError>>, R, T>(
        &self,
        errand: Errand<'_>,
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
        if let Some(outcome @ (Ok(_) | Err(ReadError::Overloaded(_)))) = by_ledger {
            return outcome;
        }
        let attempt = |holder: Holder, progress: Progress| {
            self.try_until_not_busy(holder, sector.owner, errand, &call, &check, progress)
        };
        let not_found = match Box::pin(self.search(errand, &sector, attempt)).await {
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

    /// Tries each node that claims to hold the sector, until one gives the right bytes.
    async fn search<T, F: Future<Output = Result<T, Miss>>>(
        &self,
        errand: Errand<'_>,
        sector: &Sector,
        attempt: impl Fn(Holder, Progress) -> F,
    ) -> Result<T, ReadError> {
        let id = errand.sector;
        let delay = lock(&sector.source).as_ref().map_or(HEDGE_DELAY, |_| SOURCE_HEDGE_DELAY);
        let mut claimants =
            Claimants { reader: self, id, sector, tried_source: None, crawl: None, found: vec![] };
        let outcome = {
            let holders = pin!(
                stream::unfold(&mut claimants, |claimants| async {
                    Some((claimants.next().await?, claimants))
                })
                .take_until(sleep(SEARCH_TIMEOUT))
            );
            let mut heat = Heat::new(&self.0.link, errand, delay);
            heat.run(holders, attempt, |_| true).await
        };
        let last = match outcome {
            Ok((source, read)) => {
                *lock(&sector.source) = Some(source);
                return Ok(read);
            }
            Err(Some(miss)) => miss.reason,
            Err(None) => {
                let answered = claimants.crawl.map_or(0, |(crawl, ..)| crawl.answered);
                return Err(ReadError::NoHolder { sector: id, answered });
            }
        };
        Err(ReadError::Unavailable { sector: id, last })
    }

    pub(super) async fn try_until_not_busy<C: Request<Reply = Result<R, NodeError>>, R, T>(
        &self,
        (node, replica): Holder,
        owner: PublicKey,
        errand: Errand<'_>,
        call: &impl Fn(PublicKey, ReplicaId) -> C,
        check: &impl Fn(R) -> Option<T>,
        progress: Progress,
    ) -> Result<T, Miss> {
        let deadline = Instant::now() + self.0.busy_timeout;
        let mut pause = FIRST_BUSY_PAUSE;
        loop {
            match self.try_node(&node, errand, call(owner, replica), check, &progress).await {
                Err(miss) if miss.busy && Instant::now() < deadline => {
                    sleep(miss.retry_after.unwrap_or(pause)).await
                }
                outcome => return outcome,
            }
            pause = (pause * 2).min(LONGEST_BUSY_PAUSE);
        }
    }
}
