//! What only the running node knows of itself. But for its traffic, it tells none but its own key.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use daemon::lock;
use protocol::Call;
use protocol::calls::traffic::Traffic;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::Node;
use crate::metrics::TailVitals;
use crate::prover::Missing;
use crate::retention::Trash;

const RECENT_PROOFS: usize = 4096;

/// Asks for [`Vitals`].
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct GetVitals;

impl Call for GetVitals {
    const NAME: &'static str = "node/vitals/1";
    type Reply = Vitals;
}

/// How a node has fared since it started.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Vitals {
    /// Unless it has been asked to open nothing yet.
    pub proofs: Option<ProofTimes>,
    /// How many openings it could not give, for each reason that has come up.
    pub missing_openings: Vec<(Missing, u64)>,
    /// Disks that are configured and cannot be used.
    pub absent_disks: u64,
    /// Replicas that it knows to need healing.
    pub wounded_replicas: u64,
    /// What the ledger has released and the node still holds.
    pub trash: Trash,
    /// Its pads and masked segments.
    pub tails: TailVitals,
}

/// From a challenge's arrival until its proof was ready to leave.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct ProofTimes {
    /// How many of the latest this covers. Each verifier's challenge counts.
    pub count: u32,
    /// Half took no longer.
    pub median_ms: f64,
    /// The longest.
    pub slowest_ms: f64,
}

/// The times of the latest proofs.
#[derive(Default)]
pub(crate) struct Stopwatch(Mutex<VecDeque<Duration>>);

impl Stopwatch {
    pub(crate) fn record(&self, took: Duration) {
        let mut times = lock(&self.0);
        times.truncate(RECENT_PROOFS - 1);
        times.push_front(took);
    }

    fn read(&self) -> Option<ProofTimes> {
        let mut times = Vec::from(lock(&self.0).clone());
        times.sort();
        let ms = |time: &Duration| time.as_secs_f64() * 1e3;
        let slowest_ms = ms(times.last()?);
        Some(ProofTimes {
            count: times.len() as u32,
            median_ms: ms(&times[times.len() / 2]),
            slowest_ms,
        })
    }
}

impl Node {
    pub(crate) async fn meter_traffic(self: Arc<Self>) {
        let started = Instant::now();
        loop {
            sleep(self.profile().window()).await;
            *lock(&self.traffic) = Traffic {
                sent_bytes: net::sent_bytes(),
                received_bytes: net::received_bytes(),
                elapsed_s: started.elapsed().as_secs(),
            };
        }
    }

    pub(crate) fn vitals(&self) -> Vitals {
        let missing = Missing::ALL.map(|reason| (reason, self.metrics.missing(reason).get()));
        Vitals {
            proofs: self.stopwatch.read(),
            missing_openings: missing.into_iter().filter(|(_, count)| *count > 0).collect(),
            absent_disks: self.store.absent_disks() as u64,
            wounded_replicas: self.metrics.wounded_replicas.get().unsigned_abs(),
            trash: self.trash(),
            tails: self.tails.vitals(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_proofs_count() {
        let stopwatch = Stopwatch::default();
        assert_eq!(stopwatch.read(), None);
        (1..=5000).rev().for_each(|s| stopwatch.record(Duration::from_secs(s)));
        let expected = ProofTimes { count: 4096, median_ms: 2049e3, slowest_ms: 4096e3 };
        assert_eq!(stopwatch.read(), Some(expected));
    }
}
