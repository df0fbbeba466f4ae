//! Decoding for readers: once for all who ask at about the same time, and behind seals when there is too much.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use daemon::lock;
use fair::Rate;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};

/// How many whole segments are sent from one decode. A request is tiny, and each reply a copy.
const MOST_COPIES: f64 = 16.0;
/// How many finished decodes stay in memory for the next readers of their segments.
const MOST_CACHED: usize = 4;

/// Work that is under way, and the few results that have been [cached](Self::cache).
pub(crate) struct Flights<K, T>(Mutex<HashMap<K, Flight<T>>>);

struct Flight<T> {
    work: WeakShared<BoxFuture<'static, T>>,
    copies: f64,
    cached: Option<Cached<T>>,
}

struct Cached<T> {
    /// Keeps the result in memory.
    _work: Shared<BoxFuture<'static, T>>,
    expires: Instant,
    last_used: Instant,
}

impl<T: Clone> Flight<T> {
    fn can_be_joined(&self, now: Instant) -> bool {
        match &self.cached {
            Some(cached) => now < cached.expires,
            None => self.work.upgrade().is_some_and(|work| work.peek().is_none()),
        }
    }
}

impl<K: Eq + Hash, T: Clone> Flights<K, T> {
    pub(crate) fn new() -> Self {
        Self(Mutex::default())
    }

    /// Waits for the work under this key, which is `work` unless some is under way already and
    /// can spare these `copies` of its result. It is dropped when the last who waits for it leaves.
    pub(crate) fn join(
        &self,
        key: K,
        copies: f64,
        now: Instant,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Shared<BoxFuture<'static, T>> {
        let mut flights = lock(&self.0);
        flights.retain(|_, flight| flight.can_be_joined(now));
        let joined = flights.get_mut(&key).and_then(|flight| {
            flight.copies += copies;
            flight.work.upgrade().filter(|_| flight.copies <= MOST_COPIES)
        });
        joined.unwrap_or_else(|| {
            let work = work.boxed().shared();
            flights
                .extend(work.downgrade().map(|work| (key, Flight { work, copies, cached: None })));
            work
        })
    }

    /// Lets later callers join this work although it has ended, in place of the least recently
    /// used result. Use does not extend its `life`, so the disk is read again before long.
    pub(crate) fn cache(
        &self,
        key: &K,
        work: Shared<BoxFuture<'static, T>>,
        life: Duration,
        now: Instant,
    ) {
        let mut flights = lock(&self.0);
        let is_same = |it: &&mut Flight<T>| it.work.upgrade().is_some_and(|it| it.ptr_eq(&work));
        let Some(flight) = flights.get_mut(key).filter(is_same) else { return };
        let expires = flight.cached.as_ref().map_or(now + life, |cached| cached.expires);
        flight.cached = Some(Cached { _work: work, expires, last_used: now });

        let mut cached: Vec<_> = flights.values_mut().filter(|it| it.cached.is_some()).collect();
        cached.sort_by_key(|flight| Reverse(flight.cached.as_ref().map(|it| it.last_used)));
        cached.into_iter().skip(MOST_CACHED).for_each(|flight| flight.cached = None);
    }
}

/// The CPU time for which others' requests may go ahead of seals.
pub(crate) struct Reserve(Rate);

impl Reserve {
    /// For while no seal is short of time: half of the node's cores.
    pub(crate) fn ample(cores: f64, now: Instant) -> Self {
        Self(Rate::with_burst(cores / 2.0, Duration::from_secs(30), now))
    }

    /// For while a seal is short of time: too little to make a difference to it.
    pub(crate) fn least(cores: f64, now: Instant) -> Self {
        Self(Rate::with_burst(cores / 64.0, Duration::from_secs(1), now))
    }

    /// For a verifier, or for all peers together, while a seal is short of time. It is several
    /// times what checking the node's own seals takes.
    pub(crate) fn small(cores: f64, now: Instant) -> Self {
        Self(Rate::with_burst(cores / 16.0, Duration::from_secs(5), now))
    }

    pub(crate) fn is_spent(&self, now: Instant) -> bool {
        !self.0.wait(now).is_zero()
    }

    pub(crate) fn spend(&self, took: Duration, now: Instant) {
        self.0.charge(took.as_secs_f64(), now);
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use itertools::Itertools;

    use super::*;

    #[tokio::test]
    async fn work_is_shared_while_it_runs_and_never_after() {
        let flights = Flights::new();
        let now = Instant::now();
        let (first, second) =
            (flights.join('a', 1.0, now, ready(1)), flights.join('a', 1.0, now, ready(2)));
        assert_eq!(flights.join('b', 1.0, now, ready(3)).await, 3);
        assert_eq!(second.await, 1);
        assert_eq!(flights.join('a', 1.0, now, ready(4)).await, 4);
        assert_eq!(first.await, 1);
    }

    #[tokio::test]
    async fn a_cached_result_expires_however_often_it_is_used_and_the_least_used_makes_way() {
        let flights = Flights::new();
        let began = Instant::now();
        let read = async |key: usize, second: u64| {
            let now = began + Duration::from_secs(second);
            let work = flights.join(key, 0.0, now, ready(second));
            let decoded_at = work.clone().await;
            flights.cache(&key, work, Duration::from_secs(100), now);
            decoded_at
        };
        assert_eq!([read(0, 0).await, read(0, 99).await, read(0, 100).await], [0, 0, 100]);
        for key in 1..=MOST_CACHED {
            read(key, 100 + 2 * key as u64).await;
            assert_eq!(read(0, 101 + 2 * key as u64).await, 100);
        }
        assert_eq!([read(2, 150).await, read(1, 151).await], [104, 151]);
    }

    #[tokio::test]
    async fn work_that_everyone_has_left_is_not_joined() {
        let flights = Flights::new();
        let now = Instant::now();
        drop(flights.join('a', 1.0, now, pending()));
        assert_eq!(flights.join('a', 1.0, now, ready(1)).now_or_never(), Some(1));
    }

    #[tokio::test]
    async fn one_decode_serves_any_number_of_small_reads_but_few_whole_segments() {
        let flights = Flights::new();
        let now = Instant::now();
        let decodes = async |copies| {
            let reads = (0..64).map(|read| flights.join('a', copies, now, ready(read)));
            futures::future::join_all(reads).await.into_iter().unique().count()
        };
        assert_eq!([decodes(0.001).await, decodes(1.0).await], [1, 4]);
    }

    #[test]
    fn the_reserve_allows_a_burst_and_comes_back_with_time() {
        let (now, decode) = (Instant::now(), Duration::from_millis(200));
        let reserve = Reserve::least(16.0, now);
        reserve.spend(decode, now);
        assert!(!reserve.is_spent(now));
        reserve.spend(decode, now);
        assert!(reserve.is_spent(now + 2 * decode));
        assert!(!reserve.is_spent(now + 3 * decode));
    }
}
