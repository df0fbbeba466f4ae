//! What an operator can watch.

use std::time::Duration;

use daemon::registered;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use protocol::calls::node::NodeError;
use serde::{Deserialize, Serialize};

use crate::prover::Missing;
use crate::retention::Trash;
use crate::seal_queue;
use crate::store::Space;

type Labels = Vec<(&'static str, String)>;
type Histograms = Family<Labels, Histogram, fn() -> Histogram>;

/// A node's pads and tails.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TailVitals {
    /// Pads that could be used for a new segment now.
    pub free_pads: u32,
    /// Pads that mask a segment.
    pub lent_pads: u32,
    /// Pads that verifiers have yet to decode.
    pub unchecked_pads: u32,
    /// Pads on the ledger that are damaged or missing here, and are being sealed again.
    pub damaged_pads: u32,
    /// The most unsealed segments that the node takes on.
    pub pad_ration: u32,
    /// Masked segments that may get more batches.
    pub filling_segments: u32,
    /// Masked segments that are waiting for their seal.
    pub complete_segments: u32,
    /// Masked segments whose seal is committed, and is being checked.
    pub committed_segments: u32,
    /// The size of all masked batches on the disk, saved or not.
    pub masked_bytes: u64,
}

/// A node's metrics. Clones count together.
#[derive(Debug, Clone)]
pub struct Metrics {
    calls: Histograms,
    read_waits: Histograms,
    lab_reads: Family<Labels, Counter>,
    proof_deadlines: Histogram,
    missing: Family<Labels, Counter>,
    pub(crate) seals: seal_queue::Metrics,
    segments: Family<Labels, Gauge>,
    pads: Family<Labels, Gauge>,
    pads_ready: Gauge,
    pads_wanted: Gauge,
    pad_ration: Gauge,
    tail_segments: Family<Labels, Gauge>,
    masked_bytes: Gauge,
    trash_segments: Gauge,
    trash_in_term_segments: Gauge,
    pub(crate) unsealed_bytes: Gauge,
    /// Disks that are configured and cannot be used.
    pub(crate) absent_disks: Gauge,
    /// Replicas that are known to need healing.
    pub(crate) wounded_replicas: Gauge,
    /// Segments fetched from peers and sealed.
    pub(crate) restored_segments: Counter,
}

impl Metrics {
    /// Registers them all, under `node_`.
    pub fn new(registry: &mut Registry) -> Self {
        let to = registry.sub_registry_with_prefix("node");
        let seconds = || {
            Histograms::new_with_constructor(|| Histogram::new(exponential_buckets(0.001, 2.0, 18)))
        };
        let shares = Histogram::new([0.01, 0.02, 0.05, 0.1, 0.25, 0.5, 0.75, 1.0]);
        let metrics = Self {
            calls: registered(to, "call_seconds", "Calls answered, by outcome", seconds()),
            read_waits: registered(to, "read_wait_seconds", "Labs' waits for a turn", seconds()),
            lab_reads: registered(to, "lab_reads", "Labs' reads, by source", Family::default()),
            proof_deadlines: registered(
                to,
                "proof_deadlines",
                "Share of the deadline taken",
                shares,
            ),
            missing: registered(
                to,
                "missing_openings",
                "Openings not given, by reason",
                Family::default(),
            ),
            seals: seal_queue::Metrics::new(to),
            segments: registered(
                to,
                "segments",
                "Segments held, and room for more",
                Family::default(),
            ),
            pads: registered(to, "pads", "Pads, by state", Family::default()),
            pads_ready: registered(to, "pads_ready", "Checked pads, lent or not", Gauge::default()),
            pads_wanted: registered(to, "pads_wanted", "The stock to make", Gauge::default()),
            pad_ration: registered(
                to,
                "pad_ration",
                "The most unsealed segments taken on at once",
                Gauge::default(),
            ),
            tail_segments: registered(
                to,
                "tail_segments",
                "Masked segments, by stage",
                Family::default(),
            ),
            masked_bytes: registered(
                to,
                "masked_bytes",
                "Masked batches on the disk",
                Gauge::default(),
            ),
            trash_segments: registered(
                to,
                "trash_segments",
                "Released by the ledger, and still held",
                Gauge::default(),
            ),
            trash_in_term_segments: registered(
                to,
                "trash_in_term_segments",
                "In the trash, though saved and still in their term",
                Gauge::default(),
            ),
            unsealed_bytes: registered(
                to,
                "unsealed_bytes",
                "Unsealed copies on the disks",
                Gauge::default(),
            ),
            absent_disks: registered(
                to,
                "absent_disks",
                "Disks that cannot be used",
                Gauge::default(),
            ),
            wounded_replicas: registered(
                to,
                "wounded_replicas",
                "Replicas to heal",
                Gauge::default(),
            ),
            restored_segments: registered(
                to,
                "restored_segments",
                "Repaired or healed",
                Counter::default(),
            ),
        };
        // Prometheus sees no rise in a counter that first appears at 1.
        Missing::ALL.into_iter().for_each(|reason| drop(metrics.missing(reason)));
        metrics
    }

    pub(crate) fn answered(&self, call: &str, error: Option<&NodeError>, took: Duration) {
        let outcome = error.map_or_else(|| label("outcome", "ok"), |it| named("outcome", it));
        self.calls.get_or_create(&vec![label("call", call), outcome]).observe(took.as_secs_f64());
    }

    pub(crate) fn waited_to_read(&self, queue: &str, waited: Duration) {
        self.read_waits.get_or_create(&vec![label("queue", queue)]).observe(waited.as_secs_f64());
    }

    pub(crate) fn served_lab(&self, source: &str) {
        self.lab_reads.get_or_create(&vec![label("source", source)]).inc();
    }

    pub(crate) fn proved(&self, took: Duration, deadline: Duration) {
        self.proof_deadlines.observe(took.div_duration_f64(deadline));
    }

    pub(crate) fn missing(&self, reason: Missing) -> Counter {
        self.missing.get_or_create_owned(&vec![named("reason", &reason)])
    }

    pub(crate) fn trash(&self, trash: Trash) {
        self.trash_segments.set(trash.segments as i64);
        self.trash_in_term_segments.set(trash.in_term_segments as i64);
    }

    pub(crate) fn tails(&self, tails: &TailVitals) {
        let counts = [
            (&self.pads, label("state", "free"), tails.free_pads),
            (&self.pads, label("state", "lent"), tails.lent_pads),
            (&self.pads, label("state", "unchecked"), tails.unchecked_pads),
            (&self.pads, label("state", "damaged"), tails.damaged_pads),
            (&self.tail_segments, label("stage", "filling"), tails.filling_segments),
            (&self.tail_segments, label("stage", "complete"), tails.complete_segments),
            (&self.tail_segments, label("stage", "committed"), tails.committed_segments),
        ];
        for (family, label, count) in counts {
            family.get_or_create(&vec![label]).set(count.into());
        }
        self.pad_ration.set(tails.pad_ration.into());
        self.masked_bytes.set(tails.masked_bytes as i64);
    }

    pub(crate) fn stock(&self, ready_pads: usize, wanted_pads: usize) {
        self.pads_ready.set(ready_pads as i64);
        self.pads_wanted.set(wanted_pads as i64);
    }

    pub(crate) fn space(&self, space: Space) {
        for (state, segments) in [("used", space.used_segments), ("free", space.free_segments)] {
            self.segments.get_or_create(&vec![label("state", state)]).set(segments as i64);
        }
    }
}

fn label(name: &'static str, value: &str) -> (&'static str, String) {
    (name, value.to_lowercase())
}

fn named(name: &'static str, variant: &impl std::fmt::Debug) -> (&'static str, String) {
    label(name, format!("{variant:?}").split(' ').next().unwrap_or_default())
}
