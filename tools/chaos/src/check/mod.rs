//! One checker for each promise. Each is a pure function of the record.

mod aftermath;
mod files;
mod finality;
mod history;
mod proving;
mod races;
mod recovery;
mod tails;
#[cfg(test)]
mod tests;
mod timeline;

use std::collections::BTreeMap;

use serde::Serialize;

use crate::Record;
use crate::harm::Disaster;
use crate::record::{Goal, Got, Outcome};

type Checker = fn(&Record) -> Finding;

/// Each starts with the number of the promise in `docs/reference/promises.md` that it holds.
const PROMISES: [(&str, Checker); 29] = [
    ("1_saved_has_a_receipt", files::saved_has_a_receipt),
    ("1_saved_stays", files::saved_stays),
    ("1_saved_ends_up_sealed", tails::saved_ends_up_sealed),
    ("1_refused_leaves_nothing", files::refused_leaves_nothing),
    ("1_applied_once", races::applied_once),
    ("1_charges_stand", aftermath::charges_stand),
    ("2_reads_are_exact", files::reads_are_exact),
    ("2_all_can_be_read", recovery::all_can_be_read),
    ("3_every_window_is_judged", proving::every_window_is_judged),
    ("3_silent_or_late_is_faulty", proving::silent_or_late_is_faulty),
    ("3_marked_in_time", recovery::marked_in_time),
    ("3_unharmed_is_never_faulty", proving::unharmed_is_never_faulty),
    ("3_unharmed_keeps_collateral", proving::unharmed_keeps_collateral),
    ("3_readers_fault_nobody", aftermath::readers_fault_nobody),
    ("3_outage_costs_no_collateral", aftermath::outage_costs_no_collateral),
    ("4_hollow_is_faulty", proving::hollow_is_faulty),
    ("4_short_is_not_passed_or_paid", aftermath::short_is_not_passed_or_paid),
    ("5_verdicts_stand", finality::verdicts_stand),
    ("5_receipts_stand", finality::receipts_stand),
    ("5_batches_never_conflict", tails::batches_never_conflict),
    ("5_verifiers_never_go_back", finality::verifiers_never_go_back),
    ("5_rebuilt_and_converged", recovery::rebuilt_and_converged),
    ("5_unharmed_keeps_running", recovery::unharmed_keeps_running),
    ("5_repairable_is_repaired", recovery::repairable_is_repaired),
    ("6_unsafe_is_not_called_safe", aftermath::unsafe_is_not_called_safe),
    ("6_sound_files_pass_audit", recovery::sound_files_pass_audit),
    ("6_renewal_is_checked", aftermath::renewal_is_checked),
    ("7_nothing_in_term_is_deleted", aftermath::nothing_in_term_is_deleted),
    ("7_held_can_be_read", aftermath::held_can_be_read),
];

/// What one checker found.
#[derive(Default)]
struct Finding {
    /// How many things it looked at. With none, it has shown nothing.
    cases: u64,
    /// Those that break the promise.
    breaches: Vec<String>,
}

impl Finding {
    fn expect(&mut self, kept: bool, breach: impl FnOnce() -> String) {
        self.cases += 1;
        if !kept {
            self.breaches.push(breach());
        }
    }
}

/// What all the checkers found, in one record or in many.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// The first few breaches of each promise that was broken.
    pub broken: BTreeMap<&'static str, Vec<String>>,
    /// How many things each checker looked at.
    pub cases: BTreeMap<&'static str, u64>,
    /// How much happened.
    pub counts: BTreeMap<&'static str, u64>,
    /// How many runs reached each disaster.
    pub disasters: BTreeMap<Disaster, u64>,
    /// The longest wait of each kind.
    pub longest_ms: BTreeMap<Goal, u64>,
}

const BREACHES_SHOWN: usize = 3;

/// Holds a record to every promise.
pub fn check(record: &Record) -> Report {
    let mut report = Report::default();
    report.add(record);
    report
}

/// The checkers that `docs/reference/promises.md` cites for this run's storm or disaster, and that found
/// nothing in it to judge. Such a run has not shown what it is cited for.
pub fn unjudged(record: &Record) -> Vec<&'static str> {
    let mut cited = record.disaster.map_or(Vec::new(), |(disaster, _)| cited_for(disaster));
    if !record.before_disaster().harms.is_empty() {
        cited.extend([
            "3_every_window_is_judged",
            "3_silent_or_late_is_faulty",
            "4_hollow_is_faulty",
        ]);
    }
    let cases = check(record).cases;
    cited.retain(|checker| cases[checker] == 0);
    cited
}

fn cited_for(disaster: Disaster) -> Vec<&'static str> {
    const UNSAFE: &str = "6_unsafe_is_not_called_safe";
    const SHORT: &str = "4_short_is_not_passed_or_paid";
    const REPAIRED: &str = "5_repairable_is_repaired";
    const KEPT: &str = "7_nothing_in_term_is_deleted";
    const READ: &str = "7_held_can_be_read";
    match disaster {
        Disaster::NodesErased => vec![UNSAFE, SHORT],
        Disaster::LedgerHalted | Disaster::VerifiersCutOff => {
            vec![UNSAFE, "3_outage_costs_no_collateral"]
        }
        Disaster::SegmentCorrupted => vec![UNSAFE, REPAIRED, SHORT],
        Disaster::SurvivorCorrupted | Disaster::TailCorrupted => vec![UNSAFE, REPAIRED],
        Disaster::SurvivorRefuses | Disaster::FullNetwork => vec![REPAIRED],
        Disaster::RenewalSwapped => vec!["6_renewal_is_checked"],
        Disaster::CollusiveSilence => vec![SHORT],
        Disaster::LedgerLost | Disaster::VerifiersRolledBack => vec![UNSAFE, KEPT, READ],
        Disaster::RuleChanged
        | Disaster::LedgerRestored
        | Disaster::CheckpointsCorrupted
        | Disaster::JournalsLost
        | Disaster::VerifiersGone => {
            vec![KEPT, READ]
        }
        Disaster::DarkSector => vec![READ],
        Disaster::EndedFilesForgotten => vec!["1_charges_stand"],
        Disaster::GreedyReader => vec!["3_readers_fault_nobody"],
    }
}

impl Report {
    /// Checks one more record.
    pub fn add(&mut self, record: &Record) {
        for (promise, checker) in PROMISES {
            let Finding { cases, breaches } = checker(record);
            *self.cases.entry(promise).or_default() += cases;
            if !breaches.is_empty() {
                let shown = self.broken.entry(promise).or_default();
                shown.extend(breaches.into_iter().take(BREACHES_SHOWN - shown.len()));
            }
        }
        let writes = record.writes.iter().map(|write| match write.outcome {
            Outcome::Saved => "writes_saved",
            Outcome::Refused(_) => "writes_refused",
            Outcome::Unknown(_) => "writes_unknown",
        });
        let reads = record.reads.iter().map(|read| match read.got {
            Got::Error(_) | Got::Bytes { whole: false, .. } => "reads_failed",
            _ => "reads_answered",
        });
        let masked = record.certificates().filter(|saved| saved.data_root().is_none());
        let reads = reads.chain(masked.map(|_| "batch_certificates"));
        let harms = record.harms.iter().map(|_| "harms");
        for name in writes.chain(reads).chain(harms).chain(record.exits.iter().map(|_| "exits")) {
            *self.counts.entry(name).or_default() += 1;
        }
        if let Some((disaster, _)) = record.disaster {
            *self.disasters.entry(disaster).or_default() += 1;
        }
        for wait in &record.waits {
            let longest_ms = self.longest_ms.entry(wait.goal).or_default();
            *longest_ms = (wait.during.end - wait.during.start).max(*longest_ms);
        }
    }
}
