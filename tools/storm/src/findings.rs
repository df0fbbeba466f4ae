//! Holds what the referee saw to the promises, which no machine excuses, and to the targets.

use std::time::Duration;

use anyhow::{Result, ensure};
use load::{Latency, Outcome, Record, Sample};
use protocol::calls::report::{Status, Verdict};
use protocol::{PublicKey, REPLICAS};
use serde_json::json;

use crate::figures::Figures;
use crate::news::{ProofTimes, TailCounts};
use crate::plan::{Plan, key_of};
use crate::swarm::Cheat;

const MOST_VOID_SHARE: f64 = 0.001;
const MOST_CORES: f64 = 4.0;
const MOST_GIB: f64 = 10.0;
const LONGEST_P99_RECEIPT_S: f64 = 1.5;
const LONGEST_P99_APPEND_S: f64 = 0.5;
/// Of the appends that were planned. A payer skips those that fall due while it waits for one.
const LEAST_SAVED_SHARE: f64 = 0.99;
/// The same in each tenth of the window, so that a rate which falls cannot hide in the mean.
const LEAST_SAVED_SHARE_OF_A_TENTH: f64 = 0.95;
const LONGEST_RESTART_S: f64 = 60.0;
const LONGEST_REJOIN_S: f64 = 15.0 * 60.0;
/// A cheater may pass this share of its windows.
const PROMISED_ESCAPES: f64 = 0.01;
/// How often a network that just keeps that promise may be said to break it.
const FALSE_ALARMS: f64 = 0.001;

pub(crate) struct Findings<'a> {
    pub(crate) plan: &'a Plan,
    /// Of the window.
    pub(crate) verdicts: Vec<Verdict>,
    pub(crate) later_verdicts: Vec<Verdict>,
    /// The cheaters that were asked in it for what they lack.
    pub(crate) found_wanting: Vec<u32>,
    /// As it closed.
    pub(crate) tails: TailCounts,
    pub(crate) proofs: ProofTimes,
    /// The synthetic ones, timed from its first slot.
    pub(crate) appends: Vec<Sample>,
    pub(crate) void_challenges: u64,
    /// After the starving.
    pub(crate) at_end: Status,
    /// From its first slot until its verdicts were final.
    pub(crate) window_took: Duration,
    /// In the traffic's time.
    pub(crate) closed_at: Duration,
    pub(crate) slots_while_starved: u64,
    pub(crate) verifiers: Vec<Figures>,
    pub(crate) record: Record,
    pub(crate) lost_files: usize,
}

impl Findings<'_> {
    /// Prints one JSON object, and fails if anything is broken or missed.
    pub(crate) fn report(&self) -> Result<()> {
        let (plan, profile) = (self.plan, self.plan.profile());
        let (caught, honest_faults, honest_faults_later) = self.faults();
        let [receipts, at_close] = around(&self.record.uploads, self.closed_at);
        let [appends, appends_at_close] = around(&self.appends, self.window_took);
        let reads = self.record.all_reads();
        let verdicts_late_s = self.window_took.as_secs_f64() - profile.window().as_secs_f64();
        let failed = self.verdicts.iter().filter(|verdict| !verdict.passed).count();
        let everyone = plan.nodes as usize + plan.real_nodes;
        let broken = failing([
            ("a verdict for every node", self.verdicts.len() == everyone),
            ("no honest fault", honest_faults == 0),
            ("no honest fault while starved", honest_faults_later == 0),
            ("cheaters caught", plan.cheaters - caught <= escapes_allowed(plan.cheaters)),
            ("no pass without a replica", self.hopeless_cheaters_failed()),
            ("every honest tail challenged", self.fewest_tail_draws() > 0),
            ("no wrong read or lost file", reads.wrong == 0 && self.lost_files == 0),
        ]);
        let all = |holds: fn(&Figures) -> bool| self.verifiers.iter().all(holds);
        let is_unstalled = |before: Latency, across: Latency| {
            across.p99_s.is_finite()
                && across.p99_s <= before.p99_s + profile.deadline().as_secs_f64()
        };
        let by_tenth = self.appends_per_s_by_tenth();
        let least_in_a_tenth = LEAST_SAVED_SHARE_OF_A_TENTH * plan.appends;
        let missed = failing([
            ("every honest node proven", failed == caught as usize),
            ("void openings", self.void_share() < MOST_VOID_SHARE),
            ("verdicts within grace", verdicts_late_s <= profile.grace().as_secs_f64()),
            ("cores", all(|it| it.cost.busiest_10_s_cores <= MOST_CORES)),
            ("memory", all(|it| it.cost.peak_gib <= MOST_GIB)),
            ("restart", all(|it| it.restart_s.is_none_or(|s| s <= LONGEST_RESTART_S))),
            ("rejoin", all(|it| it.rejoin_s.is_none_or(|s| s <= LONGEST_REJOIN_S))),
            ("receipts", receipts.p99_s <= LONGEST_P99_RECEIPT_S),
            ("receipts at the close", is_unstalled(receipts, at_close)),
            ("appends", appends.p99_s <= LONGEST_P99_APPEND_S),
            ("appends at the close", appends_at_close.p99_s <= LONGEST_P99_APPEND_S),
            ("appends a second", self.appends_per_s() >= LEAST_SAVED_SHARE * plan.appends),
            ("a steady rate", by_tenth.iter().all(|&it| it >= least_in_a_tenth)),
            ("swarms in time", self.proofs.late == 0),
            ("no failed read", reads.refused + reads.failed == 0),
        ]);
        let report = json!({
            "nodes": plan.nodes,
            "replicas": plan.replicas,
            "slots": profile.window_slots,
            "honest_faults": honest_faults,
            "honest_faults_while_starved": honest_faults_later,
            "honest_nodes_not_passed": failed - caught as usize,
            "cheaters": plan.cheaters,
            "cheaters_asked_for_what_they_lack": self.found_wanting.len(),
            "cheaters_caught": caught,
            "void_share": self.void_share(),
            "verdicts_after_window_s": verdicts_late_s,
            "slots_while_starved": self.slots_while_starved,
            "receipts": receipts,
            "receipts_at_close": at_close,
            "appends": appends,
            "appends_at_close": appends_at_close,
            "appends_per_s": self.appends_per_s(),
            "appends_per_s_by_tenth": by_tenth,
            "sectors_ended": self.tails.sectors_ended,
            "honest_proofs": self.proofs,
            "fewest_slots_that_drew_a_tail": self.fewest_tail_draws(),
            "seals_checked": self.tails.seals_checked,
            "reads": reads,
            "lost_files": self.lost_files,
            "verifiers": self.verifiers,
            "broken": broken,
            "missed": missed,
        });
        println!("{report}");
        ensure!(broken.is_empty() && missed.is_empty(), "broken: {broken:?}, missed: {missed:?}");
        Ok(())
    }

    /// Cheaters that failed the window, and honest replicas that were faulty in it, and after it.
    fn faults(&self) -> (u32, u32, u32) {
        let cheaters = self.plan.cheaters_keys();
        let if_honest = |node: &PublicKey, faults| if cheaters.contains(node) { 0 } else { faults };
        let honest = |verdicts: &[Verdict]| -> u32 {
            verdicts.iter().map(|verdict| if_honest(&verdict.node, verdict.faulty_replicas)).sum()
        };
        let open = self.at_end.nodes.iter().map(|it| if_honest(&it.id, it.faulty_replicas));
        let caught = self.verdicts.iter().filter(|it| !it.passed && cheaters.contains(&it.node));
        let later = honest(&self.later_verdicts) + open.sum::<u32>();
        (caught.count() as u32, honest(&self.verdicts), later)
    }

    fn hopeless_cheaters_failed(&self) -> bool {
        let hopeless = |&node: &u32| Cheat::of(self.plan, node).is_some_and(Cheat::is_hopeless);
        (0..self.plan.cheaters).filter(hopeless).all(|node| {
            let key = key_of("synthetic node", node as usize).public();
            self.verdicts.iter().any(|verdict| verdict.node == key && !verdict.passed)
        })
    }

    /// A slot asks as many openings of one node as of any other.
    fn void_share(&self) -> f64 {
        self.void_challenges as f64
            / f64::from(self.plan.nodes)
            / f64::from(self.plan.profile().window_slots)
    }

    /// The fewest slots that drew a masked page of any node that shares no tail with a cheater.
    fn fewest_tail_draws(&self) -> u32 {
        let honest = self.plan.nodes - self.plan.honest_tails() * REPLICAS as u32..self.plan.nodes;
        let slots = |node| self.tails.slots_drawn.get(&node).copied().unwrap_or(0);
        honest.map(slots).min().unwrap_or(0)
    }

    fn appends_per_s(&self) -> f64 {
        let is_saved = |it: &&Sample| it.at <= self.window_took && it.outcome == Outcome::Right;
        self.appends.iter().filter(is_saved).count() as f64 / self.window_took.as_secs_f64()
    }

    fn appends_per_s_by_tenth(&self) -> [f64; 10] {
        let tenth = self.window_took / 10;
        std::array::from_fn(|index| {
            let span = tenth * index as u32..tenth * (index as u32 + 1);
            let is_saved = |it: &&Sample| span.contains(&it.at) && it.outcome == Outcome::Right;
            self.appends.iter().filter(is_saved).count() as f64 / tenth.as_secs_f64()
        })
    }
}

/// The requests that were over before the window closed, and those on their way as it did.
fn around(requests: &[Sample], closed_at: Duration) -> [Latency; 2] {
    let sent = requests.iter().filter(|request| request.at <= closed_at);
    let (before, across): (Vec<&Sample>, _) =
        sent.partition(|request| request.at + request.took < closed_at);
    [before, across].map(Latency::of)
}

fn failing<const N: usize>(checks: [(&'static str, bool); N]) -> Vec<&'static str> {
    checks.into_iter().filter(|(_, holds)| !holds).map(|(name, _)| name).collect()
}

/// The most of so many cheaters that may pass by luck, by the binomial distribution.
fn escapes_allowed(cheaters: u32) -> u32 {
    let (n, odds) = (f64::from(cheaters), PROMISED_ESCAPES / (1.0 - PROMISED_ESCAPES));
    let mut exactly = (1.0 - PROMISED_ESCAPES).powf(n);
    let (mut escapes, mut more) = (0, 1.0 - exactly);
    while more > FALSE_ALARMS {
        exactly *= odds * (n - f64::from(escapes)) / f64::from(escapes + 1);
        (escapes, more) = (escapes + 1, more - exactly);
    }
    escapes
}

#[cfg(test)]
mod tests {
    #[test]
    fn luck_excuses_three_cheaters_of_thirty() {
        assert_eq!([0, 6, 30].map(super::escapes_allowed), [0, 2, 3]);
    }
}
