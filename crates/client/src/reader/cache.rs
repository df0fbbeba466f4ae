//! Checked bytes of files that were read lately, in bounded memory.
//!
//! Bytes are found by the hash that they were checked against and the key that decrypted them, and
//! never by a file's name. So the cache cannot serve one version for another, and whether a file
//! still exists is for the caller to find out first.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use bytes::Bytes;
use daemon::lock;
use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared};
use hashlink::LruCache;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use proof::DataRoot;
use tokio::time::Instant;

use super::ReadError;
use super::prefix::Checked;

/// What an entry takes beside its bytes.
const ENTRY_BYTES: usize = 256;
/// One read may fill one part in this many, so that a large file does not push out all the others.
const READ_PARTS: usize = 8;

/// The least recently used bytes make way. Readers who want the same bytes at once share one fetch.
pub struct ReadCache {
    capacity_bytes: usize,
    life: Duration,
    state: Mutex<State>,
    hits: Counter,
    misses: Counter,
}

/// Everything that a slice's plaintext depends on.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct SliceId {
    pub(super) batch: DataRoot,
    pub(super) chunks: Range<u32>,
    pub(super) key: [u8; 32],
    pub(super) piece_number: usize,
    pub(super) wanted_bytes: Range<u32>,
}

struct State {
    entries: LruCache<SliceId, Entry>,
    size_bytes: usize,
    /// A fetch is dropped when the last reader who waits for it leaves.
    fetching: HashMap<SliceId, (Weak<Checked>, WeakShared<Fetch>)>,
}

pub(super) type Fetch = BoxFuture<'static, Result<Bytes, ReadError>>;

struct Entry {
    bytes: Bytes,
    expires: Instant,
}

impl ReadCache {
    /// Bytes are served for at most `life` after they were fetched, however often they are used.
    pub fn new(capacity_bytes: usize, life: Duration, registry: &mut Registry) -> Arc<Self> {
        let entries = LruCache::new_unbounded();
        let state = Mutex::new(State { entries, size_bytes: 0, fetching: HashMap::new() });
        let cache =
            Self { capacity_bytes, life, state, hits: <_>::default(), misses: <_>::default() };
        let registry = registry.sub_registry_with_prefix("read_cache");
        registry.register("hits", "Slices of files that needed no new fetch", cache.hits.clone());
        registry.register("misses", "Slices fetched from the nodes", cache.misses.clone());
        Arc::new(cache)
    }

    /// The most that it holds.
    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes as u64
    }

    /// How much of the start of one read it keeps.
    pub fn max_read_bytes(&self) -> u64 {
        (self.capacity_bytes / READ_PARTS) as u64
    }

    /// `fetch` and its checked prefix, or stand-ins if the bytes are here or on their way. A failure
    /// is not kept.
    pub(super) fn get_or_fetch(
        self: Arc<Self>,
        id: SliceId,
        (checked, fetch): (Arc<Checked>, Fetch),
    ) -> (Arc<Checked>, Fetch) {
        let mut state = lock(&self.state);
        if let Some(entry) = state.entries.get(&id).filter(|it| Instant::now() < it.expires) {
            self.hits.inc();
            return (checked, std::future::ready(Ok(entry.bytes.clone())).boxed());
        }
        if let Some((checked, under_way)) = state.fetching.get(&id)
            && let Some(under_way) = under_way.upgrade().filter(|it| it.peek().is_none())
        {
            self.hits.inc();
            return (checked.upgrade().unwrap_or_default(), under_way.boxed());
        }
        self.misses.inc();
        let (cache, key) = (self.clone(), id.clone());
        let fetch = async move { fetch.await.inspect(|bytes| cache.insert(key, bytes)) };
        let fetch = fetch.boxed().shared();
        // Fetches that have ended are swept out only when the table would have to grow.
        if state.fetching.len() == state.fetching.capacity() {
            state.fetching.retain(|_, (_, fetch)| fetch.upgrade().is_some());
        }
        state
            .fetching
            .extend(fetch.downgrade().map(|fetch| (id, (Arc::downgrade(&checked), fetch))));
        (checked, fetch.boxed())
    }

    fn insert(&self, id: SliceId, bytes: &Bytes) {
        let entry = Entry { bytes: bytes.clone(), expires: Instant::now() + self.life };
        let mut state = lock(&self.state);
        state.size_bytes += entry.size_bytes();
        let replaced = state.entries.insert(id, entry);
        state.size_bytes -= replaced.map_or(0, |entry| entry.size_bytes());
        while (state.size_bytes > self.capacity_bytes || state.has_stalest_expired())
            && let Some((_, evicted)) = state.entries.remove_lru()
        {
            state.size_bytes -= evicted.size_bytes();
        }
    }
}

impl State {
    /// An expired entry can wait behind one that has not expired, but for no more than one life.
    fn has_stalest_expired(&self) -> bool {
        self.entries.iter().next().is_some_and(|(_, entry)| entry.expires <= Instant::now())
    }
}

impl Entry {
    fn size_bytes(&self) -> usize {
        self.bytes.len() + ENTRY_BYTES
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    const LIFE: Duration = Duration::from_secs(100);

    /// A cache with room for three slices of one byte.
    fn cache() -> Arc<ReadCache> {
        ReadCache::new(3 * (ENTRY_BYTES + 1), LIFE, &mut Registry::default())
    }

    fn id(name: u8) -> SliceId {
        let batch = DataRoot([name; 32]);
        SliceId { batch, chunks: 0..1, key: [0; 32], piece_number: 0, wanted_bytes: 0..1 }
    }

    fn get(
        cache: &Arc<ReadCache>,
        id: SliceId,
        fetch: impl Future<Output = Result<Bytes, ReadError>> + Send + 'static,
    ) -> Fetch {
        cache.clone().get_or_fetch(id, (Arc::default(), fetch.boxed())).1
    }

    /// Reads a slice that the nodes would now give as `byte`.
    async fn read(cache: &Arc<ReadCache>, name: u8, byte: u8) -> u8 {
        get(cache, id(name), ready(Ok(vec![byte].into()))).await.unwrap()[0]
    }

    #[tokio::test]
    async fn the_least_recently_used_makes_way() {
        let cache = cache();
        for name in [1, 2, 3, 1, 4] {
            read(&cache, name, 0).await;
        }
        for (name, expected) in [(1, 0), (3, 0), (4, 0), (2, 1)] {
            assert_eq!(read(&cache, name, 1).await, expected, "slice {name}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn bytes_expire_however_often_they_are_used() {
        let cache = cache();
        for (byte, expected) in [(0, 0), (1, 0), (2, 2), (3, 2)] {
            assert_eq!(read(&cache, 1, byte).await, expected);
            tokio::time::advance(LIFE / 2).await;
        }
        assert_eq!(lock(&cache.state).size_bytes, ENTRY_BYTES + 1);
    }

    #[tokio::test(start_paused = true)]
    async fn under_steady_reads_it_holds_only_what_has_not_expired() {
        let cache = ReadCache::new(1 << 20, LIFE, &mut Registry::default());
        for name in 0..100 {
            read(&cache, name, 0).await;
            tokio::time::advance(LIFE / 4).await;
        }
        assert_eq!(lock(&cache.state).size_bytes, 4 * (ENTRY_BYTES + 1));
    }

    #[tokio::test]
    async fn readers_share_a_fetch_but_not_one_that_has_failed_or_been_left() {
        let cache = cache();
        let failure = async {
            tokio::task::yield_now().await;
            Err(ReadError::OutOfRange)
        };
        let first = get(&cache, id(1), failure);
        let second = get(&cache, id(1), ready(Ok(Bytes::new())));
        let (first, second) = futures::join!(first, second);
        assert!(first.is_err() && second.is_err());
        assert_eq!(read(&cache, 1, 7).await, 7);

        for name in 2..200 {
            assert!(get(&cache, id(name), pending()).now_or_never().is_none());
        }
        assert_eq!(read(&cache, 199, 8).now_or_never(), Some(8));
        assert!(lock(&cache.state).fetching.len() < 8);
    }
}
