//! Admission control for bodies that wait on the disk for their receipts.
//!
//! A burst waits its turn, however large. So does a client that keeps a fixed number of uploads
//! open, since waiting already slows it down. A tenant whose queue goes on growing is refused
//! whatever would wait too long at the rate at which the network has lately been saving.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Mutex;
use std::time::Duration;

use archive::Throughput;
use daemon::lock;
use tokio::time::Instant;

use crate::failure::Failure;

/// A third of the 60 s for which stock clients wait, since the rate can fall after an admission.
const MAX_WAIT: Duration = Duration::from_secs(20);
/// Once a body has waited this long, the network has had work throughout, so the bytes saved in
/// that time show its capacity.
const MEASURED_OVER: Duration = Duration::from_secs(10);
/// For this long after a refusal, a tenant's uploads are not taken for a new burst.
const REFUSAL_MEMORY: Duration = Duration::from_secs(30);
/// More than `lanternvault put` has in flight.
const MIN_BUSY_BYTES: u64 = 272 << 20;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Backlogs {
    state: Mutex<State>,
    busy_bytes: u64,
}

#[derive(Default)]
struct State {
    /// One for each tenant, which the gateway's configuration bounds.
    queues: HashMap<String, Queue>,
    /// How many bytes had been saved, and when. Only the first is older than [`MEASURED_OVER`].
    samples: VecDeque<(Instant, u64)>,
    short_of_pads_at: Option<Instant>,
    arrivals: u64,
}

#[derive(Default)]
struct Queue {
    /// When each body joined, in order of arrival.
    joined: BTreeMap<u64, Instant>,
    size_bytes: u64,
    /// The most bodies that it has held since it was last empty.
    peak_bodies: usize,
    refused_at: Option<Instant>,
}

/// Dropping it leaves the queue.
pub(super) struct Queued<'a> {
    backlogs: &'a Backlogs,
    tenant: String,
    arrival: u64,
    size_bytes: u64,
}

impl Backlogs {
    /// While the nodes have pads, a wait comes from a fault that will pass or from a slow link, and
    /// a tenant may queue `busy_bytes` whatever the rate.
    pub(crate) fn new(busy_bytes: u64) -> Self {
        Self { state: Mutex::default(), busy_bytes: busy_bytes.max(MIN_BUSY_BYTES) }
    }

    pub(crate) fn join(
        &self,
        tenant: &str,
        size_bytes: u64,
        network: Throughput,
        now: Instant,
    ) -> Result<Queued<'_>, Failure> {
        let state = &mut *lock(&self.state);
        state.sample(network, now);
        let is_sealing = state.short_of_pads_at.is_some_and(|at| now < at + MEASURED_OVER);
        let is_too_long = state.queues.get(tenant).is_some_and(|queue| {
            (is_sealing || queue.size_bytes > self.busy_bytes)
                && queue.keeps_growing(now)
                && state.would_wait_too_long(queue.size_bytes, size_bytes, now)
        });
        let queue = state.queues.entry(tenant.to_owned()).or_default();
        if is_too_long {
            queue.refused_at = Some(now);
            return Err(Failure::Overloaded);
        }
        state.arrivals += 1;
        queue.joined.insert(state.arrivals, now);
        queue.size_bytes += size_bytes;
        queue.peak_bodies = queue.peak_bodies.max(queue.joined.len());
        Ok(Queued { backlogs: self, tenant: tenant.into(), arrival: state.arrivals, size_bytes })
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
    fn would_wait_too_long(&self, queued_bytes: u64, size_bytes: u64, now: Instant) -> bool {
        let Some((first, last)) = self.samples.front().zip(self.samples.back()) else {
            return false;
        };
        let ahead = self.queues.values().map(|it| it.size_bytes.min(queued_bytes + size_bytes));
        let to_save_bytes = ahead.sum::<u64>() + size_bytes;
        let bytes_per_s = last.1.saturating_sub(first.1) as f64 / (last.0 - first.0).as_secs_f64();
        self.queues.values().any(|queue| queue.is_standing(now))
            && to_save_bytes as f64 > bytes_per_s * MAX_WAIT.as_secs_f64()
    }
}

impl Queue {
    fn is_standing(&self, now: Instant) -> bool {
        self.joined.values().next().is_some_and(|oldest| *oldest + MEASURED_OVER <= now)
    }

    /// An empty queue never does, so a file of any size gets in.
    fn keeps_growing(&self, now: Instant) -> bool {
        let was_refused = self.refused_at.is_some_and(|at| now < at + REFUSAL_MEMORY);
        (was_refused && !self.joined.is_empty())
            || (self.is_standing(now) && self.joined.len() >= self.peak_bodies)
    }
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        if let Some(queue) = lock(&self.backlogs.state).queues.get_mut(&self.tenant) {
            queue.joined.remove(&self.arrival);
            queue.size_bytes -= self.size_bytes;
            if queue.joined.is_empty() {
                queue.peak_bodies = 0;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    /// For two minutes, a network saves one file of 1 MB a second, and `offer` says from the second
    /// and the queue's length how many arrive. Gives the refusals, and the queue's final length.
    fn run(is_short_of_pads: bool, offer: impl Fn(u64, usize) -> usize) -> (usize, usize) {
        let (backlogs, began) = (Backlogs::new(500 * MB), Instant::now());
        let (mut queue, mut refusals) = (VecDeque::new(), 0);
        for second in 0..120 {
            let network = Throughput { saved_bytes: second * MB, is_short_of_pads };
            let now = began + Duration::from_secs(second);
            let _light = [(); 3].map(|()| backlogs.join("light", MB, network, now).unwrap());
            for _ in 0..offer(second, queue.len()) {
                match backlogs.join("heavy", MB, network, now) {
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
    fn while_the_nodes_have_pads_only_a_very_long_queue_is_refused() {
        assert_eq!(run(false, |_, _| 3).0, 0);
        assert_eq!(run(false, |_, _| 10).1, 500);
    }
}
