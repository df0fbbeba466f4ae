//! What must come about, and in what time.

use std::ops::Range;

use super::Finding;
use crate::Record;
use crate::harm::{Ailment, Disaster, Member};
use crate::record::{Exit, Goal, Harmed};

/// Once the harms are over, no read keeps failing, even on a gateway with a new disk.
pub(super) fn all_can_be_read(record: &Record) -> Finding {
    in_time(record, &[Goal::ReadBack])
}

pub(super) fn marked_in_time(record: &Record) -> Finding {
    in_time(record, &[Goal::Marked])
}

pub(super) fn rebuilt_and_converged(record: &Record) -> Finding {
    in_time(record, &[Goal::Converged, Goal::WindowsClosed, Goal::Rebuilt])
}

/// Even after a disaster, whatever still has a source gets new replicas, from a node or from its owner.
pub(super) fn repairable_is_repaired(record: &Record) -> Finding {
    in_time(record, &[Goal::Salvaged, Goal::SavedAgain])
}

/// An audit that always failed would also never call an unsafe file safe.
pub(super) fn sound_files_pass_audit(record: &Record) -> Finding {
    in_time(record, &[Goal::Audited])
}

pub(super) fn in_time(record: &Record, goals: &[Goal]) -> Finding {
    let mut finding = Finding::default();
    for wait in record.waits.iter().filter(|wait| goals.contains(&wait.goal)) {
        let took_ms = wait.during.end - wait.during.start;
        finding.expect(took_ms < wait.limit_ms, || format!("too slow: {wait:?}"));
    }
    finding
}

/// A process may stop if its disk has failed it in this life, a verifier also if its rules were
/// changed, and neither for any other reason. It must do so with an error, and not in a crash. Only
/// the consensus library answers a bad disk with a panic.
pub(super) fn unharmed_keeps_running(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for exit in &record.exits {
        let is_orderly = exit.status == "exit status: 1";
        let has_cause =
            has_bad_disk(record, exit.member, &exit.during) || has_diverged(record, exit);
        finding.expect(is_orderly && has_cause, || format!("{exit:?}"));
    }
    for (member, file) in &record.panics {
        let is_meant = matches!(member, Member::Verifier(_)) && file.contains("/commonware-");
        let has_cause = has_bad_disk(record, *member, &(0..u64::MAX));
        finding.expect(is_meant && has_cause, || format!("{member:?} panicked at {file}"));
    }
    finding
}

fn has_diverged(record: &Record, exit: &Exit) -> bool {
    matches!(exit.member, Member::Verifier(_))
        && matches!(record.disaster, Some((Disaster::RuleChanged, began_ms)) if began_ms < exit.during.start)
}

fn has_bad_disk(record: &Record, member: Member, life: &Range<u64>) -> bool {
    use Ailment::{DiskFull, Flipped, Hollowed, SyncFails};
    record.harms.iter().any(|Harmed { during, harm }| {
        matches!(harm.ailment_of(member), Some(DiskFull | SyncFails | Flipped | Hollowed))
            && during.start < life.end
            && life.start <= during.end
    })
}
