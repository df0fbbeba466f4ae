//! Sharing a server's threads among its callers, by the time that each takes of them.
//!
//! Whatever runs for a caller is timed: its handshakes, its connections and its calls' handlers.
//! One party, which is a trusted key or else an address, may take half of a runtime's threads, and
//! all strangers together three quarters. Beyond that their connections and new calls wait, and
//! take turns. Nothing is refused or closed, so a crowd of honest callers behind one
//! address is at worst served at half the speed.
//!
//! Half is too much when the machine is short of cores. Time then has a [price](scarcity::price),
//! which shrinks an address's share towards the [weight](crate::Router::know) of the heaviest key
//! that has lately called from it. Addresses that weigh next to nothing have one such share among them.

use std::cell::Cell;
use std::collections::HashMap;
use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use daemon::lock;
use fair::{Rate, Weight};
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
/// How long an address keeps the weight of a key that has called from it.
pub(crate) const KNOWN_FOR: Duration = Duration::from_secs(600);
/// How often a connection's key is weighed.
const WEIGHING_INTERVAL: Duration = Duration::from_secs(1);
/// An address that weighs less has no share of its own on a busy machine.
const LIGHT: Weight = Weight::part(1, 100_000);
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

#[derive(PartialEq, Eq, Hash)]
enum Holder {
    One(Party),
    Strangers,
    LightAddresses,
}

/// The shares of all parties on all of a server's runtimes.
pub(crate) struct Meters {
    shares: Mutex<Shares>,
    /// A role that knows no keys cannot tell whom to make give way.
    knows_keys: bool,
}

#[derive(Default)]
struct Shares {
    by_party: HashMap<(runtime::Id, Holder), Arc<Share>>,
    kept_at_last_sweep: usize,
}

/// One connection's use of one runtime.
#[derive(Clone)]
pub(crate) struct Meter {
    own: Arc<Share>,
    strangers: Option<Arc<Share>>,
    /// Shared by all light addresses. `None` for a caller that never gives way.
    light: Option<Arc<Share>>,
    caller: Arc<Mutex<Caller>>,
    /// Held by the first of one connection's calls that wait.
    calls: Arc<tokio::sync::Mutex<()>>,
}

/// What is known of a connection's key.
enum Caller {
    /// Its handshake has not ended. It has had processor time that is `unpriced`, and that will
    /// cost `at_most` so much.
    Unnamed {
        unpriced: Duration,
        at_most: Duration,
    },
    Weighed {
        at: Instant,
    },
}

struct Share {
    thread_seconds: Rate,
    /// An address's weight, and until when it lasts. `None` until a handshake from it has ended.
    weight: Mutex<Option<(Weight, Instant)>>,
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
            own: share(Holder::One(party), PARTY_SHARE),
            strangers: is_stranger.then(|| share(Holder::Strangers, STRANGERS_SHARE)),
            light: (is_stranger && self.knows_keys)
                .then(|| share(Holder::LightAddresses, PARTY_SHARE)),
            caller: Arc::new(Mutex::new(Caller::Unnamed {
                unpriced: Duration::ZERO,
                at_most: Duration::ZERO,
            })),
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
    /// Gives this address its caller's weight, unless it has more. It must be called when a
    /// handshake ends, however that went.
    pub(crate) fn recognise<W: Into<Weight>>(&self, weigh: impl FnOnce() -> W) {
        let now = Instant::now();
        let mut caller = lock(&self.caller);
        let (unpriced, at_most) = match *caller {
            Caller::Weighed { at } if now < at + WEIGHING_INTERVAL => return,
            Caller::Weighed { .. } => Default::default(),
            Caller::Unnamed { unpriced, at_most } => (unpriced, at_most),
        };
        *caller = Caller::Weighed { at: now };
        let weight = weigh().into();
        let mut own = lock(&self.own.weight);
        if own.is_none_or(|(heaviest, until)| heaviest <= weight || until <= now) {
            *own = Some((weight, now + KNOWN_FOR));
        }
        drop(own);
        let cost_s = at_most.as_secs_f64().min(unpriced.as_secs_f64() * weight.price());
        self.charge_address(now, Duration::from_secs_f64(cost_s).saturating_sub(unpriced));
    }

    fn price(&self, now: Instant) -> f64 {
        let weight = if self.light.is_some() { self.own.weight(now) } else { Some(Weight::WHOLE) };
        match weight.unwrap_or_default().price() {
            ..=1.0 => 1.0,
            highest => scarcity::price(now).min(highest),
        }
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
        for common in [self.light_share(Instant::now()), self.strangers.as_ref()] {
            if let Some(common) = common.filter(|it| !it.wait().is_zero()) {
                drop(common.turn().await);
            }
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
        let price = self.price(began);
        // The price is on processor time, so that even the highest leaves a caller some of that.
        let had = (price > 1.0).then(scarcity::thread_time);
        let step = work.poll(context);
        let took = began.elapsed().min(LONGEST_STEP);
        let used = had.map(|had| scarcity::thread_time().saturating_sub(had).min(took));
        let mut used = used.unwrap_or_default();
        // A heavier key may be calling, so a handshake from a known address is priced when it ends.
        if let Caller::Unnamed { unpriced, at_most } = &mut *lock(&self.caller)
            && self.own.weight(began) > Some(Weight::NONE)
        {
            *at_most += used.mul_f64(price);
            *unpriced += std::mem::take(&mut used);
        }
        self.charge_address(began, took.max(used.mul_f64(price)));
        self.strangers.iter().for_each(|share| share.charge(began, took));
        step
    }

    fn must_wait(&self) -> bool {
        let mut shares = self.strangers.iter().chain(self.priced_shares(Instant::now()));
        shares.any(|share| !share.wait().is_zero())
    }

    fn charge_address(&self, began: Instant, cost: Duration) {
        self.priced_shares(began).for_each(|share| share.charge(began, cost));
    }

    fn priced_shares(&self, now: Instant) -> impl Iterator<Item = &Arc<Share>> {
        self.light_share(now).into_iter().chain([&self.own])
    }

    /// An address that is not weighed yet is left out, since thousands of nodes may be calling a
    /// verifier that has just started.
    fn light_share(&self, now: Instant) -> Option<&Arc<Share>> {
        self.light.as_ref().filter(|_| self.own.weight(now).is_some_and(|it| it < LIGHT))
    }
}

impl Share {
    fn new(threads: f64) -> Self {
        Self {
            thread_seconds: Rate::with_burst(threads, BURST, Instant::now()),
            weight: <_>::default(),
            queue: <_>::default(),
        }
    }

    fn weight(&self, now: Instant) -> Option<Weight> {
        lock(&self.weight).filter(|&(_, until)| now < until).map(|(weight, _)| weight)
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

    #[test]
    fn a_party_with_a_stake_gives_way_too_if_it_takes_all_that_it_can() {
        let staked = async {
            let meter = Meters::new(true).of(STRANGER, &Handle::current());
            meter.recognise(|| true);
            cost(meter, 100).await
        };
        let (charged, took) = on_a_busy_core(staked);
        assert!(charged > took, "a party with a stake kept its share");
    }

    #[test]
    fn the_payer_of_all_the_storage_keeps_its_share() {
        let payer = async {
            let meter = Meters::new(true).of(STRANGER, &Handle::current());
            meter.recognise(|| Weight::WHOLE);
            cost(meter, 20).await
        };
        let (charged, took) = on_a_busy_core(payer);
        assert!(charged <= took, "it was charged {charged:?} for {took:?}");
    }

    #[test]
    fn a_handshake_behind_a_light_key_is_priced_when_it_ends() {
        let owed = on_a_busy_core(async {
            let meters = Meters::new(true);
            meters.of(STRANGER, &Handle::current()).recognise(|| true);
            let handshake = meters.of(STRANGER, &Handle::current());
            cost(handshake.clone(), 100).await;
            let before = handshake.own.thread_seconds.paid_until();
            handshake.recognise(|| false);
            (handshake.own.thread_seconds.paid_until() - before).mul_f64(PARTY_SHARE)
        });
        assert!(owed >= 20 * Duration::from_millis(100), "it paid only {owed:?} more");
    }

    #[tokio::test]
    async fn light_addresses_wait_for_each_other_and_no_heavy_or_new_one_does() {
        let meters = Meters::new(true);
        let meter = |host, weight: Option<Weight>| {
            let meter = meters.of(Party::Address([10, 0, 0, host].into()), &Handle::current());
            weight.inspect(|&weight| meter.recognise(|| weight));
            meter
        };
        meter(0, Some(Weight::NONE)).charge_address(Instant::now(), Duration::from_secs(3600));
        let weights = [Some(Weight::NONE), Some(Weight::LEAST), Some(Weight::part(1, 3000)), None];
        let waits =
            Vec::from_iter((1..).zip(weights).map(|(host, it)| meter(host, it).must_wait()));
        assert_eq!(waits, [true, true, false, false]);
    }
}
