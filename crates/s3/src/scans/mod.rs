//! Prefetching for clients that read a bucket in the order of its keys.
//!
//! The first read of each segment waits for its decode, and a scan would meet one every few files.
//! So the files that come next are brought into the read cache. That is only ever a guess: a read
//! still finds its version in the catalogue, and takes from the cache only bytes with that hash.

mod detector;

use std::sync::{Arc, Mutex};
use std::time::Instant;

use client::ReadCache;
use daemon::lock;
use metadata::names::Name;
use objects::{Failure, Query, Store};
use tokio::sync::Semaphore;

use self::detector::{Detector, ScanId, Step, Upcoming};

/// Beyond this many, a read is noted but leads to no work.
const SCANS_AT_WORK: usize = 32;
/// The least that a file counts for while it is being fetched.
const MIN_FETCH_BYTES: u64 = 64 << 10;

pub(super) struct Prefetcher {
    store: Arc<Store>,
    cache: Arc<ReadCache>,
    detector: Mutex<Detector>,
    workers: Arc<Semaphore>,
    fetching_bytes: Arc<Semaphore>,
}

impl Prefetcher {
    /// `None` if there is no cache to prefetch into. All scans together may fill half of it.
    pub(super) fn new(store: &Arc<Store>) -> Option<Arc<Self>> {
        let cache = store.reads.cache.clone()?;
        let ahead_bytes = cache.capacity_bytes() / 2;
        Some(Arc::new(Self {
            store: store.clone(),
            cache,
            detector: Mutex::new(Detector::new(ahead_bytes)),
            workers: Arc::new(Semaphore::new(SCANS_AT_WORK)),
            fetching_bytes: Arc::new(Semaphore::new(ahead_bytes as usize)),
        }))
    }

    /// Notes that a client has begun to read this file.
    pub(super) fn note_read(self: &Arc<Self>, name: Name) {
        let scan = lock(&self.detector).read(name, Instant::now());
        if let Ok(worker) = self.workers.clone().try_acquire_owned() {
            let prefetcher = self.clone();
            tokio::spawn(async move {
                let _worker = worker;
                if let Err(failure) = prefetcher.advance(scan).await {
                    tracing::debug!(%failure, "cannot prefetch");
                    lock(&prefetcher.detector).forget(scan);
                }
            });
        }
    }

    async fn advance(self: &Arc<Self>, scan: ScanId) -> Result<(), Failure> {
        loop {
            let step = lock(&self.detector).next_step(scan, Instant::now());
            match step {
                None => return Ok(()),
                Some(Step::List { after: Name { bucket, key }, limit }) => {
                    let query = Query { after: key, limit, ..Query::all(bucket) };
                    let files = self.store.reads.peek_objects(query).await?.items.into_iter();
                    let files = files.map(|it| Upcoming { key: it.key, size_bytes: it.size_bytes });
                    lock(&self.detector).listed(scan, files.collect(), limit);
                }
                Some(Step::Fetch(name)) => self.start_fetch(&name).await?,
            }
        }
    }

    async fn start_fetch(self: &Arc<Self>, name: &Name) -> Result<(), Failure> {
        let Some(version) = self.store.reads.peek_version(name, None).await? else { return Ok(()) };
        let claim = version.claim;
        self.store.reads.prepare_to_read(&claim).await?;
        let size_bytes =
            claim.entry.size_bytes().max(MIN_FETCH_BYTES).min(self.cache.max_read_bytes());
        let permits = size_bytes.try_into().unwrap_or(u32::MAX);
        let room = self.fetching_bytes.clone().acquire_many_owned(permits).await;
        let (reader, cache) = (self.store.reads.reader().clone(), self.cache.clone());
        tokio::spawn(async move {
            let _room = room;
            reader.prefetch(&claim, &cache).await;
        });
        Ok(())
    }
}
