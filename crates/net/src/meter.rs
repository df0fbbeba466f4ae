//! Sharing a server's threads among its callers, by the time that each takes of them.
//!
//! Whatever runs for a caller is timed: its handshakes, its connections and its calls' handlers.
//! One party, which is a trusted key or else an address, may take half of a runtime's threads, and
//! all strangers together three quarters. Beyond that their connections and new calls wait, and
//! take turns. Nothing is refused or closed, so a crowd of honest callers behind one
//! address is at worst served at half the speed.

use std::cell::Cell;
use std::collections::HashMap;
use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use daemon::lock;
use protocol::PublicKey;
use tokio::runtime::{self, Handle};

const PARTY_SHARE: f64 = 0.5;
const STRANGERS_SHARE: f64 = 0.75;
/// How far ahead of its share a party may get.
const BURST: Duration = Duration::from_millis(50);
/// A longer step was most likely a pause of the whole process, for which no caller should wait.
const LONGEST_STEP: Duration = Duration::from_millis(25);
/// A connection that has had its thread for this long reads no more until others have had it.
const SLICE: Duration = Duration::from_millis(1);
/// Shares that are neither in use nor in debt are forgotten once there are this many.
const LEAST_SWEPT: usize = 1024;

thread_local! {
    /// When the connection that has this thread must pass it on.
    static SLICE_ENDS: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Who pays for the time.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Party {
    Trusted(PublicKey),
    Address(IpAddr),
}

/// The shares of all parties on all of a server's runtimes.
#[derive(Default)]
pub(crate) struct Meters(Mutex<Shares>);

#[derive(Default)]
struct Shares {
    /// `None` is all strangers together.
    by_party: HashMap<(runtime::Id, Option<Party>), Arc<Share>>,
    kept_at_last_sweep: usize,
}

/// One connection's use of one runtime.
#[derive(Clone)]
pub(crate) struct Meter {
    own: Arc<Share>,
    strangers: Option<Arc<Share>>,
    /// Held by the first of one connection's calls that wait.
    calls: Arc<tokio::sync::Mutex<()>>,
}

struct Share {
    threads: f64,
    paid_until: Mutex<Instant>,
    /// Held by the first of those who wait.
    queue: tokio::sync::Mutex<()>,
}

impl Meters {
    pub(crate) fn of(&self, party: Party, runtime: &Handle) -> Meter {
        let mut shares = lock(&self.0);
        shares.sweep();
        let mut share = |party, part: f64| {
            let new = || Arc::new(Share::new(part * runtime.metrics().num_workers() as f64));
            shares.by_party.entry((runtime.id(), party)).or_insert_with(new).clone()
        };
        let is_stranger = matches!(party, Party::Address(_));
        Meter {
            own: share(Some(party), PARTY_SHARE),
            strangers: is_stranger.then(|| share(None, STRANGERS_SHARE)),
            calls: Arc::default(),
        }
    }
}

impl Shares {
    /// A debt is kept, or hanging up would clear it.
    fn sweep(&mut self) {
        if self.by_party.len() >= LEAST_SWEPT.max(2 * self.kept_at_last_sweep) {
            let now = Instant::now();
            self.by_party.retain(|_, it| Arc::strong_count(it) > 1 || *lock(&it.paid_until) > now);
            self.kept_at_last_sweep = self.by_party.len();
        }
    }
}

impl Meter {
    /// Waits until a call may start. A connection's calls have one place in its party's queue, so
    /// that no other connection, and no answer to a ping, waits behind hundreds of them.
    pub(crate) async fn admit_call(&self) {
        if self.must_wait() {
            let _first = self.calls.lock().await;
            self.turn().await;
        }
    }

    async fn turn(&self) {
        // An address has one place in the strangers' queue, however many of its connections wait.
        let _first = self.own.turn().await;
        if let Some(strangers) = self.strangers.as_ref().filter(|it| !it.wait().is_zero()) {
            drop(strangers.turn().await);
        }
    }

    /// Runs a connection, each step of which waits for its turn and is charged.
    pub(crate) async fn run<T>(&self, connection: impl Future<Output = T>) -> T {
        let mut connection = pin!(connection);
        let mut turn = pin!(None);
        poll_fn(|context| {
            if turn.is_none() && self.must_wait() {
                turn.set(Some(self.turn()));
            }
            if let Some(waiting) = turn.as_mut().as_pin_mut() {
                ready!(waiting.poll(context));
                turn.set(None);
            }
            SLICE_ENDS.set(Some(Instant::now() + SLICE));
            let step = self.step(connection.as_mut(), context);
            SLICE_ENDS.set(None);
            step
        })
        .await
    }

    /// Runs a call, which is charged but never held up: it may hold something that others need.
    pub(crate) async fn charge<T>(self, call: impl Future<Output = T>) -> T {
        let mut call = pin!(call);
        poll_fn(|context| self.step(call.as_mut(), context)).await
    }

    fn step<T>(&self, work: Pin<&mut impl Future<Output = T>>, context: &mut Context) -> Poll<T> {
        let began = Instant::now();
        let step = work.poll(context);
        let took = began.elapsed().min(LONGEST_STEP);
        self.shares().for_each(|share| share.charge(began, took));
        step
    }

    fn must_wait(&self) -> bool {
        self.shares().any(|share| !share.wait().is_zero())
    }

    fn shares(&self) -> impl Iterator<Item = &Arc<Share>> {
        self.strangers.iter().chain([&self.own])
    }
}

impl Share {
    fn new(threads: f64) -> Self {
        Self { threads, paid_until: Mutex::new(Instant::now()), queue: <_>::default() }
    }

    fn charge(&self, began: Instant, took: Duration) {
        let mut paid_until = lock(&self.paid_until);
        *paid_until = began.max(*paid_until) + took.div_f64(self.threads);
    }

    fn wait(&self) -> Duration {
        lock(&self.paid_until).saturating_duration_since(Instant::now() + BURST)
    }

    /// The first in the queue sleeps only once, so those who find no debt cannot starve it.
    async fn turn(&self) -> tokio::sync::MutexGuard<'_, ()> {
        let first = self.queue.lock().await;
        let wait = self.wait();
        if !wait.is_zero() {
            tokio::time::sleep(wait).await;
        }
        first
    }
}

/// Pending if the connection that is running has used up its slice. It is then woken again, after
/// the runtime has looked at its timers and its other sockets.
pub(crate) fn poll_slice(context: &mut Context) -> Poll<()> {
    match SLICE_ENDS.get() {
        Some(ends) if ends < Instant::now() => pin!(tokio::task::yield_now()).poll(context),
        _ => Poll::Ready(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An open bug. See `journal/bug-stranger-on-busy-cores.md`.
    #[tokio::test]
    #[should_panic(expected = "the stranger kept its share")]
    async fn a_stranger_gives_way_while_trusted_callers_are_short_of_time() {
        let (meters, runtime) = (Meters::default(), Handle::current());
        let trusted = meters.of(Party::Trusted(PublicKey([1; 32])), &runtime);
        let stranger = meters.of(Party::Address([127, 0, 0, 1].into()), &runtime);
        trusted.own.charge(Instant::now(), Duration::from_secs(3600));
        stranger.shares().for_each(|share| share.charge(Instant::now(), BURST / 4));
        assert!(trusted.must_wait());
        assert!(stranger.must_wait(), "the stranger kept its share");
    }
}
