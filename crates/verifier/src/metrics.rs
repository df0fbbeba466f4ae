//! What a verifier counts and times.

use std::time::Instant;

use client::health::NetworkHealth;
use daemon::registered;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};
use prometheus_client::registry::Registry;

type Label = [(&'static str, &'static str); 1];

pub(crate) struct Metrics {
    pub(crate) height: Gauge,
    pub(crate) confirmed_height: Gauge,
    pub(crate) level: Gauge,
    pub(crate) link_queue_ms: Gauge,
    pub(crate) checkpoint_height: Gauge,
    pub(crate) log_bytes: Gauge,
    pub(crate) needs_backup: Gauge,
    pub(crate) witnessed_height: Gauge,
    pub(crate) double_votes: Gauge,
    proofs_stale: Gauge,
    unproven_nodes: Gauge,
    pub(crate) under_replicated: Gauge,
    pub(crate) repairs_without_a_place: Gauge,
    pub(crate) lost_segments: Gauge,
    pub(crate) proof_deadlines: Histogram,
    pub(crate) reports: Counter,
    pub(crate) slots: Counter,
    pub(crate) proof_bytes: Counter,
    pub(crate) excuses: Counter,
    pub(crate) abstentions: Counts,
    pub(crate) misses: Counts,
    pub(crate) findings: Counts,
    pub(crate) decoded: Counts,
    pub(crate) decoders_up: Gauge,
    pub(crate) turned_away: Counts,
    stages: Family<Label, Histogram, fn() -> Histogram>,
}

/// Counters by reason.
#[derive(Default, Clone)]
pub(crate) struct Counts(Family<Label, Counter>);

impl Counts {
    pub(crate) fn count(&self, reason: &'static str) {
        self.0.get_or_create(&[("reason", reason)]).inc();
    }
}

impl Metrics {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let to = registry.sub_registry_with_prefix("verifier");
        let mut gauge = |name, help| registered(to, name, help, Gauge::default());
        let height = gauge("height", "The last block executed");
        let confirmed_height = gauge("confirmed_height", "The last state that 2f+1 agree on");
        let level = gauge("level", "1 while it answers and votes");
        let link_queue_ms = gauge("link_queue_ms", "How long packets lately waited on its link");
        let checkpoint_height = gauge("checkpoint_height", "The last checkpoint on disk");
        let log_bytes = gauge("log_bytes", "The blocks on disk");
        let needs_backup = gauge("needs_backup", "1 if its log does not reach its last backup");
        let witnessed_height = gauge("witnessed_height", "It answers nothing below this block");
        let double_votes = gauge("double_votes", "Verifiers seen to vote twice in this era");
        let proofs_stale = gauge("proofs_stale", "1 unless its ledger shows fresh proofs");
        proofs_stale.set(1);
        let unproven_nodes = gauge("unproven_nodes", "Nodes with replicas and no fresh proofs");
        let under_replicated = gauge("under_replicated", "Sectors short of a passing replica");
        let repairs_without_a_place = gauge("repairs_without_a_place", "No node may take them");
        let lost_segments = gauge("lost_segments", "Segments that no holder can serve");
        let decoders_up = gauge("decoders_up", "Decoders that answer");
        let mut counts = |name, help| Counts(registered(to, name, help, Family::default()));
        let abstentions = counts("abstentions", "Rounds abstained from");
        let misses = counts("misses", "Challenges that a node fell short in");
        let findings = counts("findings", "Inspections voted on");
        let decoded = counts("decoded", "Segments and pads decoded, by where");
        let turned_away = counts("turned_away", "Calls over their caller's ration");
        let shares = Histogram::new([0.01, 0.02, 0.05, 0.1, 0.2, 0.4, 0.6, 0.8, 1.0]);
        let seconds: fn() -> _ = || Histogram::new(exponential_buckets(0.001, 2.0, 17));
        let stages = Family::new_with_constructor(seconds);
        Self {
            height,
            confirmed_height,
            level,
            link_queue_ms,
            checkpoint_height,
            log_bytes,
            needs_backup,
            witnessed_height,
            double_votes,
            proofs_stale,
            unproven_nodes,
            under_replicated,
            repairs_without_a_place,
            lost_segments,
            abstentions,
            misses,
            findings,
            decoded,
            decoders_up,
            turned_away,
            reports: registered(to, "reports", "Rounds judged", Counter::default()),
            slots: registered(to, "slots", "Those of them that were slots", Counter::default()),
            proof_bytes: registered(
                to,
                "proof_bytes",
                "Of answers to challenges",
                Counter::default(),
            ),
            excuses: registered(
                to,
                "excuses",
                "Proofs that we may have made late",
                Counter::default(),
            ),
            proof_deadlines: registered(
                to,
                "proof_deadlines",
                "A proof's time, in deadlines",
                shares,
            ),
            stages: registered(to, "stage_seconds", "How long each stage of work takes", stages),
        }
    }

    /// Notes how the whole network is doing. `None` means that this verifier has no ledger to tell by.
    pub(crate) fn network(&self, health: Option<&NetworkHealth>) {
        self.proofs_stale.set(health.is_none_or(|it| it.not_proving.is_some()).into());
        let Some(NetworkHealth { status, unproven_nodes, .. }) = health else { return };
        self.unproven_nodes.set(*unproven_nodes as i64);
        self.under_replicated.set(status.under_replicated as i64);
        self.repairs_without_a_place.set(status.repairs.without_a_place as i64);
        self.lost_segments.set(status.repairs.lost_segments as i64);
    }

    /// Notes that a stage has just ended.
    pub(crate) fn time(&self, stage: &'static str, began: Instant) {
        self.stages.get_or_create(&[("stage", stage)]).observe(began.elapsed().as_secs_f64());
    }
}
