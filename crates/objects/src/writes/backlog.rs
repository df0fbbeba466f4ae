//! Admission control for puts. It acts on their headers, so a refusal costs no disk and no change
//! to the catalogue.
//!
//! A burst waits its turn. So does a client that keeps a fixed number of uploads open, since waiting
//! already slows it down. A tenant whose queue goes on growing is *overloading* the network, and is
//! refused whatever would wait long at the rate at which the network has lately been saving.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::hash::BuildHasher;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use archive::Throughput;
use daemon::lock;
use metadata::names::Name;
use tokio::time::Instant;

use crate::failure::Failure;

/// The nodes have minutes of sealing in hand when pads run short, so a longer queue would gain nothing.
const MAX_WAIT: Duration = Duration::from_secs(3);
/// Once an upload has waited this long, the network has had work throughout, so the bytes saved in
/// that time show its capacity.
const MEASURED_OVER: Duration = Duration::from_secs(10);
/// A queue goes on growing if it has reached so many new peaks in that time, each a second or more
/// after the last. Another stock client that starts makes only one or two.
const RISES: usize = 3;
const RISE_INTERVAL: Duration = Duration::from_secs(1);
/// For this long after a refusal, a tenant's uploads are not taken for a new burst.
const REFUSAL_MEMORY: Duration = Duration::from_secs(30);
/// No stock client keeps more uploads open.
const STOCK_UPLOADS: usize = 256;
/// More at once are a flood, whatever they wait for. Each takes a connection, which other tenants need too.
const MAX_BURST_UPLOADS: usize = 5120;
/// A tenant with less queued is never refused, so a light one outlasts a stall, and a file of any
/// size gets in.
const MIN_QUEUE_BYTES: u64 = 1 << 20;
/// About what a file's record and padding add to it.
const OVERHEAD_BYTES: u64 = 1 << 10;
/// More than `lanternvault put` has in flight.
const MIN_BUSY_BYTES: u64 = 272 << 20;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Backlogs {
    state: Arc<Mutex<State>>,
    busy_bytes: u64,
}

#[derive(Default)]
struct State {
    /// Two for each tenant, which the gateway's configuration bounds.
    queues: HashMap<Senders, Queue>,
    /// How many bytes had been saved, and when. Only the first is older than [`MEASURED_OVER`].
    samples: VecDeque<(Instant, u64)>,
    short_of_pads_at: Option<Instant>,
    arrivals: u64,
}

/// A tenant, and whether its keys with limits are meant. Those have a queue apart, so that they cannot
/// shut out its owner. They share it, so that a tenant gains nothing by issuing more.
type Senders = (String, bool);

/// Some senders' puts, from their headers to their receipts.
#[derive(Default)]
struct Queue {
    uploads: usize,
    /// How many of them each key with limits has, and their size.
    by_key: HashMap<String, (usize, u64)>,
    size_bytes: u64,
    /// When each whole body began to wait for the network, and its number.
    waiting: BTreeSet<(Instant, u64)>,
    /// The most uploads that it has held since it was last empty, and the last times that this rose.
    peak: usize,
    rises: [Option<Instant>; RISES],
    refused_at: Option<Instant>,
    /// The hashes of the names that were last refused.
    refused: VecDeque<u64>,
}

/// Dropping it leaves the queue.
pub(super) struct Queued {
    state: Arc<Mutex<State>>,
    senders: Senders,
    limited_key: Option<String>,
    arrival: u64,
    size_bytes: u64,
    waits_since: Option<Instant>,
    /// Whether it may wait for pads however small it is. A flood of small files would queue minutes
    /// of work before it was seen to go on growing, so the archive must be free to shed those.
    pub(super) is_patient: bool,
    /// Whether its tenant has more puts open than any stock client would.
    pub(super) is_of_a_flood: bool,
}

impl Backlogs {
    /// While the nodes have pads, a wait comes from a fault that will pass or from a slow link, and
    /// a tenant may queue `busy_bytes` whatever the rate.
    pub(super) fn new(busy_bytes: u64) -> Self {
        Self { state: Arc::default(), busy_bytes: busy_bytes.max(MIN_BUSY_BYTES) }
    }

    /// A put of a name that `is_in_flight` is never refused, since it probably joins that write.
    pub(super) fn join(
        &self,
        (name, size_bytes, limited_key): (&Name, u64, Option<&str>),
        is_in_flight: bool,
        network: Throughput,
        now: Instant,
    ) -> Result<Queued, Failure> {
        let (state, senders) =
            (&mut *lock(&self.state), (name.bucket.tenant.clone(), limited_key.is_some()));
        let (size_bytes, name) =
            (size_bytes + OVERHEAD_BYTES, state.queues.hasher().hash_one(name));
        state.sample(network, now);
        let is_sealing = state.short_of_pads_at.is_some_and(|at| now < at + MEASURED_OVER);
        let is_excess = state.queues.get(&senders).is_some_and(|queue| {
            let is_full = is_sealing || queue.size_bytes > self.busy_bytes;
            ((is_full && queue.is_overloading(now)) || queue.uploads >= MAX_BURST_UPLOADS)
                && queue.size_bytes >= MIN_QUEUE_BYTES
                && state.would_wait_too_long(queue.size_bytes, size_bytes)
                && !is_in_flight
                && !queue.has_a_place_for_retry(name)
                && !limited_key.is_some_and(|key| queue.is_light_beside_a_flood(key))
        });
        let queue = state.queues.entry(senders.clone()).or_default();
        if is_excess {
            queue.refused_at = Some(now);
            queue.refused.truncate(STOCK_UPLOADS);
            queue.refused.push_front(name);
            return Err(Failure::Overloaded);
        }
        let is_patient = queue.uploads < queue.peak.max(STOCK_UPLOADS) || queue.was_refused(now);
        let is_of_a_flood = queue.uploads >= STOCK_UPLOADS;
        queue.add(size_bytes, limited_key, now);
        state.arrivals += 1;
        let (arrival, state) = (state.arrivals, self.state.clone());
        Ok(Queued {
            state,
            senders,
            limited_key: limited_key.map(Into::into),
            arrival,
            size_bytes,
            waits_since: None,
            is_patient,
            is_of_a_flood,
        })
    }
}

impl State {
    fn sample(&mut self, network: Throughput, now: Instant) {
        if network.is_short_of_pads {
            self.short_of_pads_at = Some(now);
        }
        if self.samples.back().is_none_or(|(at, _)| *at + SAMPLE_INTERVAL <= now) {
            self.samples.push_back((now, network.saved_bytes));
        }
        while self.samples.get(1).is_some_and(|(at, _)| *at + MEASURED_OVER <= now) {
            self.samples.pop_front();
        }
    }

    /// Tenants are served equally, so no other sends more before this body than its own tenant does.
    fn would_wait_too_long(&self, queued_bytes: u64, size_bytes: u64) -> bool {
        let Some((first, last)) = self.samples.front().zip(self.samples.back()) else {
            return false;
        };
        let ahead = self.queues.values().map(|it| it.size_bytes.min(queued_bytes + size_bytes));
        let to_save_bytes = ahead.sum::<u64>() + size_bytes;
        let seconds = (last.0 - first.0).min(MEASURED_OVER).as_secs_f64();
        let bytes_per_s = last.1.saturating_sub(first.1) as f64 / seconds;
        to_save_bytes as f64 > bytes_per_s * MAX_WAIT.as_secs_f64()
    }
}

impl Queue {
    fn add(&mut self, size_bytes: u64, limited_key: Option<&str>, now: Instant) {
        if let Some(key) = limited_key {
            let own = self.by_key.entry(key.into()).or_default();
            *own = (own.0 + 1, own.1 + size_bytes);
        }
        self.uploads += 1;
        self.size_bytes += size_bytes;
        if self.uploads > self.peak {
            self.peak = self.uploads;
            if self.rises[0].is_none_or(|last| last + RISE_INTERVAL <= now) {
                self.rises.rotate_right(1);
                self.rises[0] = Some(now);
            }
        }
    }

    fn is_overloading(&self, now: Instant) -> bool {
        let is_standing = self.waiting.first().is_some_and(|it| it.0 + MEASURED_OVER <= now);
        let keeps_rising = self.rises[RISES - 1].is_some_and(|at| now < at + MEASURED_OVER);
        self.was_refused(now) || (is_standing && keeps_rising && self.uploads >= self.peak)
    }

    /// Such a key is let in as a light tenant is. However many there are, they add only one stock
    /// client's uploads to the longest queue.
    fn is_light_beside_a_flood(&self, key: &str) -> bool {
        let (own_uploads, own_bytes) = self.by_key.get(key).copied().unwrap_or_default();
        let floods = self.by_key.values().map(|it| it.0).filter(|it| *it >= STOCK_UPLOADS);
        let flooding: usize = floods.sum();
        own_bytes < MIN_QUEUE_BYTES
            && own_uploads + 1 < STOCK_UPLOADS
            && flooding > 0
            && self.uploads < flooding + STOCK_UPLOADS
    }

    fn was_refused(&self, now: Instant) -> bool {
        self.refused_at.is_some_and(|at| now < at + REFUSAL_MEMORY)
    }

    /// A client that comes back after a refusal gives up after a few more. So it may wait, as long
    /// as the queue gets no longer than it has been.
    fn has_a_place_for_retry(&self, name: u64) -> bool {
        self.uploads < self.peak && self.refused.contains(&name)
    }
}

impl Queued {
    /// Notes that its body is whole, and waits for the network.
    pub(super) fn begin_waiting(&mut self, now: Instant) {
        self.waits_since = Some(now);
        self.change(|queue| _ = queue.waiting.insert((now, self.arrival)));
    }

    /// Notes that the archive was too busy for it, which for part of a flood shows an overload.
    pub(super) fn note_shed(&self, now: Instant) {
        if !self.is_patient {
            self.change(|queue| queue.refused_at = Some(now));
        }
    }

    fn change(&self, change: impl FnOnce(&mut Queue)) {
        lock(&self.state).queues.get_mut(&self.senders).map(change);
    }
}

impl Drop for Queued {
    fn drop(&mut self) {
        self.change(|queue| {
            self.waits_since.map(|since| queue.waiting.remove(&(since, self.arrival)));
            if let Some(key) = &self.limited_key
                && let Some((uploads @ 2.., size_bytes)) = queue.by_key.remove(key)
            {
                queue.by_key.insert(key.clone(), (uploads - 1, size_bytes - self.size_bytes));
            }
            queue.uploads -= 1;
            queue.size_bytes -= self.size_bytes;
            if queue.uploads == 0 {
                queue.peak = 0;
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use metadata::names::Bucket;

    use super::*;

    const MB: u64 = 1_000_000;

    fn put(
        backlogs: &Backlogs,
        (tenant, key): (&str, u64),
        network: Throughput,
        now: Instant,
    ) -> Result<Queued, Failure> {
        let name = Bucket { tenant: tenant.into(), name: "runs".into() }.key(key.to_string());
        let mut queued = backlogs.join((&name, MB - OVERHEAD_BYTES, None), false, network, now)?;
        queued.begin_waiting(now);
        Ok(queued)
    }

    /// For two minutes, a network saves one file of 1 MB a second, and `offer` says from the second
    /// and the queue's length how many arrive. Gives the refusals, and the queue's final length.
    fn run(is_short_of_pads: bool, offer: impl Fn(u64, usize) -> usize) -> (usize, usize) {
        let (backlogs, began) = (Backlogs::new(500 * MB), Instant::now());
        let (mut queue, mut refusals) = (VecDeque::new(), 0);
        for second in 0..120 {
            let network = Throughput { saved_bytes: second * MB, is_short_of_pads };
            let now = began + Duration::from_secs(second);
            let _light = [(); 3].map(|()| put(&backlogs, ("light", 0), network, now).unwrap());
            for number in 0..offer(second, queue.len()) as u64 {
                match put(&backlogs, ("heavy", 1000 * second + number), network, now) {
                    Ok(queued) => queue.push_back(queued),
                    Err(_) => refusals += 1,
                }
            }
            assert!(queue.pop_front().is_some(), "the network was left idle");
        }
        (refusals, queue.len())
    }

    #[test]
    fn a_tenant_that_offers_three_times_the_capacity_is_refused_the_excess_and_no_other_is() {
        let (refusals, wait_s) = run(true, |_, _| 3);
        assert!(refusals > 200 && wait_s as u64 <= MAX_WAIT.as_secs(), "{refusals}, {wait_s}");
    }

    #[test]
    fn neither_a_burst_nor_a_client_with_a_fixed_number_of_uploads_is_refused() {
        assert_eq!(run(true, |second, _| if second < 5 { 200 } else { 0 }).0, 0);
        assert_eq!(run(true, |_, queued| 50 - queued).0, 0);
    }

    #[test]
    fn nor_is_a_second_such_client_that_starts_while_the_first_is_waiting() {
        assert_eq!(run(true, |second, queued| if second < 60 { 20 } else { 40 } - queued).0, 0);
    }

    #[test]
    fn a_flood_is_refused_from_when_it_is_first_shed_but_a_retry_may_take_a_free_place() {
        let (backlogs, now) = (Backlogs::new(0), Instant::now());
        let network = Throughput { saved_bytes: 0, is_short_of_pads: true };
        let put = |key, at| put(&backlogs, ("heavy", key), network, at);
        let mut queue = Vec::from_iter((0..300).map(|key| put(key, now).unwrap()));
        assert_eq!(queue.iter().filter(|it| it.is_patient).count(), STOCK_UPLOADS);
        queue.pop().unwrap().note_shed(now);
        let later = now + RISE_INTERVAL;
        let tries = [300, 300, 301, 301].map(|key| put(key, later));
        assert_eq!(tries.map(|it| it.is_ok_and(|it| it.is_patient)), [false, true, false, false]);
    }

    #[test]
    fn a_limited_key_s_stalled_puts_do_not_shut_out_its_owner() {
        let (backlogs, now) = (Backlogs::new(0), Instant::now());
        let network = Throughput { saved_bytes: 0, is_short_of_pads: false };
        let name = Bucket { tenant: "lab".into(), name: "runs".into() }.key("key");
        let put = |is_limited: bool, at| {
            backlogs.join((&name, 100, is_limited.then_some("key")), false, network, at)
        };
        let _stalled = Vec::from_iter((0..MAX_BURST_UPLOADS).map(|_| put(true, now).unwrap()));
        assert_eq!([true, false].map(|it| put(it, now + RISE_INTERVAL).is_ok()), [false, true]);
    }

    #[test]
    fn nor_do_they_shut_out_other_limited_keys_whose_number_gains_a_tenant_little() {
        let (backlogs, now) = (Backlogs::new(0), Instant::now());
        let network = Throughput { saved_bytes: 0, is_short_of_pads: false };
        let name = catalogue::fixtures::bucket().key("key");
        let put = |key: usize, at| {
            backlogs.join((&name, 100, Some(&key.to_string())), false, network, at)
        };
        let _stalled = Vec::from_iter((0..MAX_BURST_UPLOADS).map(|_| put(0, now).unwrap()));
        assert!(put(0, now + RISE_INTERVAL).is_err());
        let others = Vec::from_iter((1..1000).filter_map(|key| put(key, now + RISE_INTERVAL).ok()));
        assert_eq!(others.len(), STOCK_UPLOADS);
    }

    #[test]
    fn while_the_nodes_have_pads_only_a_very_long_queue_is_refused() {
        assert_eq!(run(false, |_, _| 3).0, 0);
        assert_eq!(run(false, |_, _| 10).1, 500);
    }
}
