//! Asking the verifiers about a file's sectors.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use daemon::lock;
use futures::{StreamExt, TryStreamExt, stream};
use proof::{DataRoot, SectorRoot};
use protocol::calls::question::Now;
use protocol::calls::report::{Custody, CustodyOf};
use protocol::{Committee, SectorId, Stale, UnixTime};
use tokio::sync::OnceCell;
use tokio::time::Instant;

use super::file::{Condition, FileHealth, Footprint, SectorHealth, Segments};
use super::network::{NetworkHealth, NotProving};
use crate::{Network, NoAnswer, ReadError, Reader};

const SECTORS_AT_ONCE: usize = 8;
/// A cache drops its expired entries each time that it grows by this many.
const PRUNE_EVERY: usize = 1024;

/// Tells how files are doing. A folder's files share a few sectors, so each answer is reused for
/// one slot.
pub struct HealthChecker {
    network: Network,
    reader: Reader,
    timeout: Duration,
    overall: Cache<(), Result<Option<NotProving>, NoAnswer>>,
    /// By sector, and the number of segments that it must have.
    custody: Cache<(SectorId, u32), Result<CustodyAt, NoAnswer>>,
    roots: Cache<(SectorId, SectorRoot), Result<Roots, ReadError>>,
}

/// A sector's custody, unless it has ended, and the verifiers' time just after they gave it.
type CustodyAt = Option<(Arc<Custody>, UnixTime)>;

/// The data root of each of a sector's segments.
type Roots = Arc<[DataRoot]>;

/// Why a file's health is unknown.
#[derive(Debug, Clone, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says what it means")]
pub enum HealthError {
    #[error("there is no evidence that anything is being proved, because {0}")]
    Unreachable(#[from] NoAnswer),
    #[error(transparent)]
    NotProving(#[from] NotProving),
    #[error(
        "the verifiers gave no answer about sector {0}: they may be down, or have been restarted \
         on a state from before it was saved"
    )]
    UnknownSector(SectorId),
    #[error("no node lists the segments of its sector: {0}")]
    Unlisted(#[from] ReadError),
}

impl HealthChecker {
    /// Each question to the verifiers waits for at most `timeout`.
    pub fn new(reader: Reader, timeout: Duration) -> Self {
        let network = reader.network().clone();
        let slot = network.genesis().profile.slot();
        Self {
            network,
            reader,
            timeout,
            overall: Cache::new(slot),
            custody: Cache::new(slot),
            roots: Cache::new(slot),
        }
    }

    /// Checks that the network as a whole has fresh proofs.
    pub async fn check_network(&self) -> Result<(), HealthError> {
        let fetch =
            async { Ok(NetworkHealth::fetch(&self.network, self.timeout).await?.not_proving) };
        self.overall.get((), fetch).await?.map_or(Ok(()), |not_proving| Err(not_proving.into()))
    }

    /// How a file is doing.
    pub async fn check_file(&self, footprint: &Footprint) -> Result<FileHealth, HealthError> {
        let checks: Vec<_> =
            footprint.0.iter().map(|(id, it)| self.check_sector(*id, it)).collect();
        stream::iter(checks).buffered(SECTORS_AT_ONCE).try_collect().await.map(FileHealth)
    }

    /// Whether fresh proofs show at least one whole copy, so that the file need not be saved again.
    /// While the whole network lacks proofs that is unknown, and saving it again would not help.
    pub async fn is_kept(&self, footprint: &Footprint) -> Result<bool, HealthError> {
        let health = self.check_file(footprint).await?;
        if health.condition() == Condition::Unproven {
            match self.check_network().await {
                // Slots are being answered, so these failures are fresh although the sweep is not.
                Err(HealthError::NotProving(NotProving(Stale::Unswept(_))))
                    if health.0.iter().any(SectorHealth::has_only_failed_replicas) => {}
                checked => checked?,
            }
        }
        Ok(health.condition() <= Condition::AtRisk)
    }

    async fn check_sector(
        &self,
        id: SectorId,
        segments: &Segments,
    ) -> Result<SectorHealth, HealthError> {
        let absent = |condition| SectorHealth { id, custody: None, condition };
        let needed = segments.roots.keys().last().map_or(0, |last| last.saturating_add(1));
        let found = self.custody(id, needed).await.map_err(|error| match error {
            NoAnswer::Timeout => HealthError::UnknownSector(id),
            error => error.into(),
        })?;
        let Some((custody, now)) = found else {
            let has_ended = self.network.ask(&Now, self.timeout).await?.window > segments.ends;
            return Ok(absent(if has_ended { Condition::Ended } else { Condition::NotOnLedger }));
        };
        if custody.segments < needed {
            return Ok(absent(Condition::NotOnLedger));
        }
        let profile = &self.network.genesis().profile;
        let health = SectorHealth::assess(id, segments, custody.clone(), now, profile);
        if health.condition <= Condition::AtRisk && !self.holds(id, &custody, segments).await? {
            return Ok(absent(Condition::NotOnLedger));
        }
        Ok(health)
    }

    /// An answer that predates the file's segments is asked for again, from a quorum, whose answer
    /// is no older than the receipt.
    async fn custody(&self, id: SectorId, needed: u32) -> Result<CustodyAt, NoAnswer> {
        let ask = async |enough| match self
            .network
            .ask_until(enough, &CustodyOf(id), self.timeout)
            .await?
        {
            Some(it) => Ok(Some((Arc::new(it), self.network.wall_clock(self.timeout).await?))),
            None => Ok(None),
        };
        match self.custody.get((id, 0), ask(Committee::one_honest)).await? {
            Some((custody, _)) if custody.segments < needed => {
                self.custody.get((id, needed), ask(Committee::quorum)).await
            }
            found => Ok(found),
        }
    }

    /// Whether the sector that is being proved contains these segments. A ledger that was rolled
    /// back can give the same id, and the same places in it, to other data.
    async fn holds(
        &self,
        id: SectorId,
        custody: &Custody,
        segments: &Segments,
    ) -> Result<bool, ReadError> {
        let list =
            async { Ok(self.reader.roots(id, custody.segments, &custody.data_root).await?.into()) };
        let roots = self.roots.get((id, custody.data_root), list).await?;
        Ok(segments.roots.iter().all(|(index, root)| roots.get(*index as usize) == Some(root)))
    }
}

/// Answers that expire. Concurrent callers share one fetch.
struct Cache<K, V> {
    life: Duration,
    entries: Mutex<HashMap<K, CacheEntry<V>>>,
}

/// An answer and when it arrived.
type CacheEntry<V> = Arc<OnceCell<(V, Instant)>>;

impl<K: Eq + Hash, V: Clone> Cache<K, V> {
    fn new(life: Duration) -> Self {
        Self { life, entries: Mutex::default() }
    }

    async fn get(&self, key: K, fetch: impl Future<Output = V>) -> V {
        let entry = self.entry(key);
        entry.get_or_init(|| async { (fetch.await, Instant::now()) }).await.0.clone()
    }

    fn entry(&self, key: K) -> CacheEntry<V> {
        let is_live =
            |entry: &CacheEntry<V>| entry.get().is_none_or(|(_, at)| at.elapsed() < self.life);
        let mut entries = lock(&self.entries);
        if !entries.contains_key(&key) && entries.len().is_multiple_of(PRUNE_EVERY) {
            entries.retain(|_, entry| is_live(entry));
        }
        let entry = entries.entry(key).or_default();
        if !is_live(entry) {
            *entry = Arc::default();
        }
        entry.clone()
    }
}
