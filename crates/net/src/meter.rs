//! Sharing a server's threads among its callers, by the time that each takes of them.
//!
//! Whatever runs for a caller is timed: its handshakes, its connections and its calls' handlers.
//! One party, which is a trusted key or else an address, may take half of a runtime's threads, and
//! all strangers together three quarters. Beyond that their connections and new calls wait, and
//! take turns. Nothing is refused or closed, so a crowd of honest callers behind one
//! address is at worst served at half the speed.
//!
//! Half is too much when the machine is short of cores. So an address from which no
//! [known](crate::Router::know) key has lately called then pays a higher [price](scarcity::price).

use std::cell::Cell;
use std::collections::HashMap;
use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use daemon::lock;
use fair::Rate;
use protocol::PublicKey;
use tokio::runtime::{self, Handle};

use crate::scarcity;

const PARTY_SHARE: f64 = 0.5;
const STRANGERS_SHARE: f64 = 0.75;
/// How far ahead of its share a party may get.
const BURST: Duration = Duration::from_millis(50);
/// A longer step was most likely a pause of the whole process, for which no caller should wait.
const LONGEST_STEP: Duration = Duration::from_millis(25);
/// A connection that has had its thread for this long reads no more until others have had it.
const SLICE: Duration = Duration::from_millis(1);
/// How long a known key's call keeps its address at the ordinary price.
const KNOWN_FOR: Duration = Duration::from_secs(600);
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
pub(crate) struct Meters {
    shares: Mutex<Shares>,
    /// A role that knows no keys cannot tell whom to make give way.
    knows_keys: bool,
}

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
    may_give_way: bool,
    /// Held by the first of one connection's calls that wait.
    calls: Arc<tokio::sync::Mutex<()>>,
}

struct Share {
    thread_seconds: Rate,
    known_until: Mutex<Option<Instant>>,
    /// Held by the first of those who wait.
    queue: tokio::sync::Mutex<()>,
}

impl Meters {
    pub(crate) fn new(knows_keys: bool) -> Self {
        Self { shares: Mutex::default(), knows_keys }
    }

    pub(crate) fn of(&self, party: Party, runtime: &Handle) -> Meter {
        let mut shares = lock(&self.shares);
        shares.sweep();
        let mut share = |party, part: f64| {
            let new = || Arc::new(Share::new(part * runtime.metrics().num_workers() as f64));
            shares.by_party.entry((runtime.id(), party)).or_insert_with(new).clone()
        };
        let is_stranger = matches!(party, Party::Address(_));
        Meter {
            own: share(Some(party), PARTY_SHARE),
            strangers: is_stranger.then(|| share(None, STRANGERS_SHARE)),
            may_give_way: is_stranger && self.knows_keys,
            calls: Arc::default(),
        }
    }
}

impl Shares {
    /// A debt is kept, or hanging up would clear it.
    fn sweep(&mut self) {
        if self.by_party.len() >= LEAST_SWEPT.max(2 * self.kept_at_last_sweep) {
            let now = Instant::now();
            self.by_party
                .retain(|_, it| Arc::strong_count(it) > 1 || it.thread_seconds.paid_until() > now);
            self.kept_at_last_sweep = self.by_party.len();
        }
    }
}

impl Meter {
    /// Lets this address keep its whole share on a busy machine, if its caller is known.
    pub(crate) fn recognise(&self, is_known: impl FnOnce() -> bool) {
        let now = Instant::now();
        if self.gives_way(now + KNOWN_FOR / 2) && is_known() {
            *lock(&self.own.known_until) = Some(now + KNOWN_FOR);
        }
    }

    fn gives_way(&self, at: Instant) -> bool {
        self.may_give_way && lock(&self.own.known_until).is_none_or(|until| until < at)
    }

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
        let price = if self.gives_way(began) { scarcity::price(began) } else { 1.0 };
        // The price is on processor time, so that even the highest leaves a caller some of that.
        let had = (price > 1.0).then(scarcity::thread_time);
        let step = work.poll(context);
        let took = began.elapsed().min(LONGEST_STEP);
        let used = had.map(|had| scarcity::thread_time().saturating_sub(had).min(took));
        self.own.charge(began, took.max(used.unwrap_or_default().mul_f64(price)));
        self.strangers.iter().for_each(|share| share.charge(began, took));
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
        Self {
            thread_seconds: Rate::with_burst(threads, BURST, Instant::now()),
            known_until: <_>::default(),
            queue: <_>::default(),
        }
    }

    fn charge(&self, began: Instant, took: Duration) {
        self.thread_seconds.charge(took.as_secs_f64(), began);
    }

    fn wait(&self) -> Duration {
        self.thread_seconds.wait(Instant::now())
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
    use std::sync::atomic::{AtomicBool, Ordering};

    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

    use super::*;

    const STRANGER: Party = Party::Address(IpAddr::V4(std::net::Ipv4Addr::LOCALHOST));

    /// Runs `test` on a core that it shares with five busy threads, once they have made it wait.
    fn on_a_busy_core<T>(test: impl Future<Output = T>) -> T {
        let mut core = CpuSet::new();
        core.set(sched_getcpu());
        sched_setaffinity(None, &core).unwrap();
        let runtime = runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let (is_over, give_up) = (AtomicBool::new(false), Instant::now() + Duration::from_secs(60));
        let spin = || {
            while !is_over.load(Ordering::Relaxed) && Instant::now() < give_up {
                std::hint::spin_loop()
            }
        };
        std::thread::scope(|threads| {
            (0..5).for_each(|_| drop(threads.spawn(spin)));
            work(Duration::from_millis(100));
            let outcome = runtime.block_on(test);
            is_over.store(true, Ordering::Relaxed);
            outcome
        })
    }

    fn work(processor_time: Duration) {
        let done = scarcity::thread_time() + processor_time;
        while scarcity::thread_time() < done {}
    }

    /// What the caller's share is charged for so many milliseconds of processor time, and how long
    /// those took. The share is in debt beforehand, so that none of the charge is paid meanwhile.
    async fn cost(meter: Meter, steps: u32) -> (Duration, Duration) {
        meter.own.charge(Instant::now(), Duration::from_secs(3600));
        let (before, began) = (meter.own.thread_seconds.paid_until(), Instant::now());
        for _ in 0..steps {
            meter.clone().charge(async { work(Duration::from_millis(1)) }).await;
        }
        ((meter.own.thread_seconds.paid_until() - before).mul_f64(PARTY_SHARE), began.elapsed())
    }

    /// Its work takes about six times its length here, and that is all that it would be charged.
    #[test]
    fn a_stranger_gives_way_while_the_machine_is_short_of_cores() {
        let stranger =
            async { cost(Meters::new(true).of(STRANGER, &Handle::current()), 100).await };
        let (charged, _) = on_a_busy_core(stranger);
        assert!(charged >= 24 * Duration::from_millis(100), "the stranger kept its share");
    }

    #[test]
    fn nobody_gives_way_behind_the_address_of_a_known_key() {
        let neighbour = async {
            let meters = Meters::new(true);
            meters.of(STRANGER, &Handle::current()).recognise(|| true);
            cost(meters.of(STRANGER, &Handle::current()), 100).await
        };
        let (charged, took) = on_a_busy_core(neighbour);
        assert!(charged <= took, "it was charged {charged:?} for {took:?}");
    }

    /// See `journal/bug-stranger-on-busy-cores.md`.
    #[test]
    #[should_panic(expected = "a party with a stake kept its share")]
    fn a_party_with_a_stake_gives_way_too_if_it_takes_all_that_it_can() {
        let staked = async {
            let meter = Meters::new(true).of(STRANGER, &Handle::current());
            meter.recognise(|| true);
            cost(meter, 100).await
        };
        let (charged, took) = on_a_busy_core(staked);
        assert!(charged > took, "a party with a stake kept its share");
    }
}
