//! How long seals wait and take.

use std::time::Duration;

use daemon::registered;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

type Histograms = Family<[(&'static str, &'static str); 1], Histogram, fn() -> Histogram>;

/// The queue's metrics. Clones count together.
#[derive(Debug, Clone)]
pub(crate) struct Metrics {
    queue: Gauge,
    waits: Histograms,
    seals: Histograms,
    lanes: Histogram,
}

impl Metrics {
    pub(crate) fn new(to: &mut Registry) -> Self {
        let seconds = || {
            Histograms::new_with_constructor(|| Histogram::new(exponential_buckets(0.001, 2.0, 18)))
        };
        Self {
            queue: registered(to, "seal_queue", "Segments waiting to be sealed", Gauge::default()),
            waits: registered(to, "seal_wait_seconds", "A segment's wait for a thread", seconds()),
            seals: registered(to, "seal_seconds", "A segment's time on its thread", seconds()),
            lanes: registered(
                to,
                "seal_lanes",
                "Segments in a batch",
                Histogram::new(exponential_buckets(1.0, 2.0, 5)),
            ),
        }
    }

    pub(super) fn waiting(&self, segments: usize) {
        self.queue.set(segments as i64);
    }

    pub(super) fn began(&self, segments: usize) {
        self.lanes.observe(segments as f64);
    }

    pub(super) fn sealed(&self, lanes: usize, waited: Duration, took: Duration) {
        let labels = [("how", if lanes == 1 { "alone" } else { "lanes" })];
        self.waits.get_or_create(&labels).observe(waited.as_secs_f64());
        self.seals.get_or_create(&labels).observe(took.as_secs_f64());
    }
}
