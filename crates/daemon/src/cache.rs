//! Sharing one fetch among the callers that want the same answer at about the same time.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::OnceCell;
use tokio::time::Instant;

use crate::lock;

/// A cache drops its expired entries each time that it grows by this many.
const PRUNE_EVERY: usize = 1024;

/// Answers that expire. Concurrent callers share one fetch.
pub struct Cache<K, V> {
    life: Duration,
    entries: Mutex<HashMap<K, Entry<V>>>,
}

/// An answer and when it arrived.
type Entry<V> = Arc<OnceCell<(V, Instant)>>;

impl<K: Eq + Hash, V: Clone> Cache<K, V> {
    /// Each answer is reused for this long.
    pub fn new(life: Duration) -> Self {
        Self { life, entries: Mutex::default() }
    }

    /// The answer for a key. `fetch` runs only if there is none, and no other caller is fetching it.
    pub async fn get(&self, key: K, fetch: impl Future<Output = V>) -> V {
        let entry = self.entry(key);
        entry.get_or_init(|| async { (fetch.await, Instant::now()) }).await.0.clone()
    }

    fn entry(&self, key: K) -> Entry<V> {
        let is_live = |entry: &Entry<V>| match entry.get() {
            Some((_, fetched)) => fetched.elapsed() < self.life,
            None => Arc::strong_count(entry) > 1,
        };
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
