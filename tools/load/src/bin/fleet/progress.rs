//! A line of figures at intervals, so that a run that is cut short has still measured something.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use client::Network;
use daemon::lock;
use load::{Files, Latency, Outcome, Record, Sample, TrafficLog};
use protocol::REPLICAS;
use protocol::calls::report::GetStatus;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const INTERVAL: Duration = Duration::from_secs(30);

/// Prints until it is dropped.
pub(crate) struct Progress {
    traffic: Arc<Mutex<Option<TrafficLog>>>,
    _task: JoinSet<()>,
}

/// The counters at one moment. Bytes are a lab's, and are not counted for each replica.
#[derive(Clone, Copy)]
struct Totals {
    at: Instant,
    saved_bytes: f64,
    read_bytes: f64,
    masked_bytes: f64,
    /// Sealed segments count in full, however little is in them.
    segment_bytes: f64,
    under_replicated: u64,
}

impl Progress {
    /// `sets` must have been made from one another, and be all that is being saved.
    pub(crate) fn start(network: &Network, sets: Vec<Files>) -> Self {
        let traffic = Arc::<Mutex<_>>::default();
        let mut task = JoinSet::new();
        task.spawn(print_lines(network.clone(), sets, traffic.clone()));
        Self { traffic, _task: task }
    }

    /// Adds the latencies of some traffic to each line, or stops doing so.
    pub(crate) fn follow(&self, traffic: Option<TrafficLog>) {
        *lock(&self.traffic) = traffic;
    }
}

async fn print_lines(network: Network, sets: Vec<Files>, traffic: Arc<Mutex<Option<TrafficLog>>>) {
    let began = Instant::now();
    let mut last: Option<Totals> = None;
    for tick in 0.. {
        sleep_until(began + INTERVAL * tick).await;
        let mut line = json!({ "at_s": began.elapsed().as_secs() });
        match Totals::now(&network, &sets).await {
            Some(now) => line["rates"] = json!(last.replace(now).map(|last| now.rates_since(last))),
            None => line["rates"] = json!("the ledger does not answer"),
        }
        let traffic = lock(&traffic).clone();
        if let Some(traffic) = traffic {
            let record = traffic.answered();
            let interval_began = record.started.elapsed().saturating_sub(INTERVAL);
            line["lately"] = latencies(&record, interval_began);
            line["so_far"] = latencies(&record, Duration::ZERO);
            line["in_flight"] = json!(traffic.in_flight());
        }
        eprintln!("progress: {line}");
    }
}

impl Totals {
    async fn now(network: &Network, sets: &[Files]) -> Option<Self> {
        let status = network.ask(&GetStatus, INTERVAL / 2).await.ok()?;
        Some(Self {
            at: Instant::now(),
            saved_bytes: sets.iter().map(Files::bytes).sum::<u64>() as f64,
            read_bytes: sets.first()?.read_bytes() as f64,
            masked_bytes: status.masked_bytes as f64 / REPLICAS as f64,
            segment_bytes: status.sealed_bytes as f64 / REPLICAS as f64,
            under_replicated: status.under_replicated,
        })
    }

    fn rates_since(&self, earlier: Self) -> Value {
        let seconds = (self.at - earlier.at).as_secs_f64();
        let mb_s =
            |bytes: fn(&Self) -> f64| rounded((bytes(self) - bytes(&earlier)) / 1e6 / seconds);
        json!({
            "saved_mb_s": mb_s(|it| it.saved_bytes),
            "sealed_mb_s": mb_s(|it| it.saved_bytes - it.masked_bytes),
            "segments_mb_s": mb_s(|it| it.segment_bytes),
            "read_mb_s": mb_s(|it| it.read_bytes),
            "saved_mb": (self.saved_bytes / 1e6) as u64,
            "masked_mb": (self.masked_bytes / 1e6) as u64,
            "under_replicated": self.under_replicated,
        })
    }
}

/// Of the requests that were answered from this time on.
fn latencies(record: &Record, from: Duration) -> Value {
    let is_recent = |sample: &&Sample| sample.at + sample.took >= from;
    let p50_p99 = |samples: &[Sample]| {
        let latency = Latency::of(samples.iter().filter(is_recent));
        [latency.p50_s, latency.p99_s].map(rounded)
    };
    let count = |outcome| {
        let requests = record.uploads.iter().chain(&record.first_bytes).filter(is_recent);
        requests.filter(|request| request.outcome == outcome).count()
    };
    let [small, large] = record.uploads_by_size();
    json!({
        "receipt_to_8_mib_s": p50_p99(&small),
        "receipt_larger_s": p50_p99(&large),
        "first_byte_s": p50_p99(&record.first_bytes),
        "refused": count(Outcome::Refused),
        "failed": count(Outcome::Failed),
        "wrong": count(Outcome::Wrong),
    })
}

fn rounded(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}
