//! How long seals wait and take, for each class.

use std::time::Duration;

use daemon::registered;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

type Label = (&'static str, &'static str);
type Histograms = Family<[Label; 2], Histogram, fn() -> Histogram>;

/// A sealer's metrics. Clones count together.
#[derive(Debug, Clone)]
pub struct Metrics {
    queue: Family<[Label; 1], Gauge>,
    waits: Histograms,
    seals: Histograms,
}

impl Metrics {
    /// Registers them all.
    pub fn new(to: &mut Registry) -> Self {
        let seconds = || {
            Histograms::new_with_constructor(|| Histogram::new(exponential_buckets(0.001, 2.0, 18)))
        };
        Self {
            queue: registered(to, "seal_queue", "Segments waiting to be sealed", Family::default()),
            waits: registered(to, "seal_wait_seconds", "A segment's wait for a thread", seconds()),
            seals: registered(to, "seal_seconds", "A segment's time on its thread", seconds()),
        }
    }

    pub(crate) fn seal_queue(&self, class: &'static str, waiting: usize) {
        self.queue.get_or_create(&[("class", class)]).set(waiting as i64);
    }

    pub(crate) fn sealed(
        &self,
        class: &'static str,
        lanes: usize,
        waited: Duration,
        took: Duration,
    ) {
        let labels = [("class", class), ("how", if lanes == 1 { "alone" } else { "lanes" })];
        self.waits.get_or_create(&labels).observe(waited.as_secs_f64());
        self.seals.get_or_create(&labels).observe(took.as_secs_f64());
    }
}
