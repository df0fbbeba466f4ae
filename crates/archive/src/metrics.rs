//! Where a receipt's time goes, and what packing costs.

use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::time::Instant;

use super::admission::Decision;
use super::planner::Pressure;

type LabelledSeconds = Family<[(&'static str, &'static str); 1], Histogram, fn() -> Histogram>;

/// Each stage that a batch went through, in order, with the moment at which it ended.
#[derive(Debug, Clone, Copy)]
pub(crate) struct StageTimes(pub(crate) [(&'static str, Instant); 5]);

pub(crate) struct Metrics {
    stage_seconds: LabelledSeconds,
    long_batch_seconds: LabelledSeconds,
    receipt_seconds: Histogram,
    pub(crate) saved_batches: Counter,
    pub(crate) saved_bytes: Counter,
    pub(crate) moved_batches: Counter,
    pub(crate) relayed_batches: Counter,
    pub(crate) brought_certificates: Counter,
    pub(crate) refused_batches: Counter,
    pub(crate) padding_bytes: Counter,
    pub(crate) open_sectors: Gauge,
    pub(crate) balance_credits: Gauge,
    backlog_batches: Gauge,
    backlog_limit: Gauge,
    waiting_bytes: Gauge,
    short_of_pads: Gauge,
    pub(crate) admission_waiting: Gauge,
    admission_seconds: LabelledSeconds,
    admission_refusals: Family<[(&'static str, &'static str); 1], Counter>,
}

impl Metrics {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("archive");
        macro_rules! register {
            ($($name:ident: $metric:expr, $help:literal;)*) => {{
                let metrics = Self { $($name: $metric),* };
                $(registry.register(stringify!($name), $help, metrics.$name.clone());)*
                metrics
            }};
        }
        register! {
            stage_seconds: Family::new_with_constructor(seconds), "Each stage of a receipt's time";
            long_batch_seconds: Family::new_with_constructor(seconds), "The same for each batch of over 4 MiB";
            receipt_seconds: seconds(), "From a file's last byte to its receipt";
            saved_batches: Counter::default(), "Batches saved";
            saved_bytes: Counter::default(), "Bytes of the batches saved";
            moved_batches: Counter::default(), "Batches sent again, or hedged, to another lane";
            relayed_batches: Counter::default(), "Batches so late that their messages were relayed";
            brought_certificates: Counter::default(), "Certificates sent to nodes that lacked them";
            refused_batches: Counter::default(), "Batches given up on";
            padding_bytes: Counter::default(), "Bytes of batches that hold nothing";
            open_sectors: Gauge::default(), "Sectors that are open for batches";
            balance_credits: Gauge::default(), "The account's credit";
            backlog_batches: Gauge::default(), "Batches in flight that fill a new segment each";
            backlog_limit: Gauge::default(), "How many of those the network seems able to carry";
            waiting_bytes: Gauge::default(), "Bytes in memory that wait for a batch";
            short_of_pads: Gauge::default(), "1 while no idle sector has pads for a large file";
            admission_waiting: Gauge::default(), "Puts and parts that wait to be let in";
            admission_seconds: Family::new_with_constructor(seconds), "How long those waited, by reason";
            admission_refusals: Family::default(), "Puts refused for load, by reason";
        }
    }

    pub(crate) fn pressure(&self, pressure: Pressure) {
        self.backlog_batches.set(pressure.backlog_batches as i64);
        self.backlog_limit.set(pressure.backlog_limit as i64);
        self.waiting_bytes.set(pressure.waiting_bytes as i64);
        self.short_of_pads.set(pressure.is_short_of_pads.into());
    }

    pub(crate) fn is_short_of_pads(&self) -> bool {
        self.short_of_pads.get() > 0
    }

    pub(crate) fn admission(&self, decision: Decision, waited: Duration) {
        let (Decision::Go(Some(reason)) | Decision::Refuse(reason)) = decision else { return };
        let label = [("reason", reason.label())];
        self.admission_seconds.get_or_create(&label).observe(waited.as_secs_f64());
        if matches!(decision, Decision::Refuse(_)) {
            self.admission_refusals.get_or_create(&label).inc();
        }
    }

    /// Divides a receipt's time by the stages of the last of its batches to be saved.
    pub(crate) fn receipt(&self, began: Instant, stages: impl Iterator<Item = StageTimes>) {
        self.receipt_seconds.observe(began.elapsed().as_secs_f64());
        let last = stages.max_by_key(|StageTimes([.., (_, certified)])| *certified);
        if let Some(last) = last {
            last.observe(began, &self.stage_seconds);
            let [waiting, moving, mask, checked, certified] = last.seconds(began).map(|it| it.1);
            tracing::debug!(target: "stages", waiting, moving, mask, checked, certified, "receipt");
        }
    }

    /// A large file has many batches and one receipt, so its batches are timed one by one.
    pub(crate) fn long_batch(&self, formed: Instant, stages: StageTimes) {
        stages.observe(formed, &self.long_batch_seconds);
    }
}

impl StageTimes {
    fn observe(self, since: Instant, histograms: &LabelledSeconds) {
        for (stage, seconds) in self.seconds(since) {
            histograms.get_or_create(&[("stage", stage)]).observe(seconds);
        }
    }

    fn seconds(self, mut since: Instant) -> [(&'static str, f64); 5] {
        self.0.map(|(stage, end)| {
            let took = end.saturating_duration_since(since);
            since += took;
            (stage, took.as_secs_f64())
        })
    }
}

/// From 2 ms to 3 minutes, each bucket a fifth longer than the last.
fn seconds() -> Histogram {
    Histogram::new(exponential_buckets(0.002, 1.2, 64))
}
