//! Verdicts against what was done to the nodes.

use std::ops::Range;

use itertools::Itertools;
use protocol::Window;

use super::Finding;
use crate::Record;
use crate::harm::{Ailment, Harm, Member, Trouble};
use crate::record::{Harmed, Status};

/// Each node that held data when a window opened has one verdict for it by the end of the run,
/// and has either passed or had a replica marked.
pub(super) fn every_window_is_judged(record: &Record) -> Finding {
    let record = &record.before_disaster();
    let mut finding = Finding::default();
    let judged = record.verdicts().map(|(node, verdict)| (verdict.window, node)).counts();
    let open = record.announcements.iter().map(|said| said.window.0).max().unwrap_or(0);
    for (window, node) in (0..open).map(Window).cartesian_product(0..record.nodes.len()) {
        if replicas_throughout(record, node, window) > 0 {
            let count = judged.get(&(window, node)).copied().unwrap_or(0);
            finding
                .expect(count == 1, || format!("node {node}: {count} verdicts on window {window}"));
        }
    }
    for (node, verdict) in record.verdicts() {
        let is_either = verdict.passed != (verdict.faulty_replicas > 0);
        finding.expect(is_either, || format!("node {node} got {verdict:?}"));
    }
    finding
}

/// A node whose proofs cannot have reached any verifier in time has every replica marked.
pub(super) fn silent_or_late_is_faulty(record: &Record) -> Finding {
    let stops_proofs = |trouble| match trouble {
        Some(Trouble::Delay(ms)) => ms > record.profile.deadline_ms,
        other => other == Some(Trouble::Cut),
    };
    must_fail(record, |harm, node| {
        let is_beyond_reach = |verifier| {
            stops_proofs(harm.trouble_between(node, verifier))
                || harm.trouble_between(verifier, node) == Some(Trouble::Cut)
        };
        matches!(harm.ailment_of(node), Some(Ailment::Killed | Ailment::Paused))
            || record.all_verifiers().all(is_beyond_reach)
    })
}

/// So has one that answers without its data.
pub(super) fn hollow_is_faulty(record: &Record) -> Finding {
    must_fail(record, |harm, node| harm.ailment_of(node) == Some(Ailment::Hollowed))
}

/// Looks at each window that surely opened during such a harm, and closed before its end.
fn must_fail(record: &Record, disables: impl Fn(&Harm, Member) -> bool) -> Finding {
    let record = &record.before_disaster();
    let mut finding = Finding::default();
    for (node, verdict) in record.verdicts() {
        let cause = record.harms.iter().find(|Harmed { during, harm }| {
            record.lies_within(verdict.window, during) && disables(harm, Member::Node(node))
        });
        let replicas = replicas_at_the_start(record, node, verdict.window);
        if cause.is_some() && replicas > 0 {
            let failed = !verdict.passed && verdict.faulty_replicas >= replicas;
            finding.expect(failed, || {
                format!("node {node}, of {replicas} replicas, got {verdict:?} despite {cause:?}")
            });
        }
    }
    finding
}

/// How many replicas a node held both before a window and after it.
fn replicas_throughout(record: &Record, node: usize, window: Window) -> u32 {
    let held = |status: Option<&Status>| status.map_or(0, |status| status.nodes[node].replicas);
    held(record.before(window)).min(held(record.after(window)))
}

/// How many it held both before a window opened and just after. It must prove those even if they
/// are replaced before the window closes.
fn replicas_at_the_start(record: &Record, node: usize, window: Window) -> u32 {
    let held = |status: Option<&Status>| status.map_or(0, |status| status.nodes[node].replicas);
    let opened = record.statuses.iter().find(|status| status.window >= window);
    held(record.before(window)).min(held(opened))
}

/// No harm to others costs a node collateral, even if it cuts the verifiers off from all the nodes.
pub(super) fn unharmed_keeps_collateral(record: &Record) -> Finding {
    let record = &record.before_disaster();
    let mut finding = Finding::default();
    for (before, after) in record.statuses.iter().tuple_windows() {
        for (node, (was, is)) in before.nodes.iter().zip(&after.nodes).enumerate() {
            if !has_been_harmed(record, Member::Node(node), after.during.end) {
                finding.expect(is.collateral >= was.collateral, || {
                    format!("node {node} went from {was:?} to {is:?} at {}", after.during.end)
                });
            }
        }
    }
    finding
}

/// Strikes add up over many windows, so any earlier harm counts. A cut that parts a verifier from
/// every node is the verifier's, and trouble on links to f verifiers is no excuse.
fn has_been_harmed(record: &Record, node: Member, until_ms: u64) -> bool {
    let begun = record.harms.iter().filter(|it| it.during.start < until_ms).map(|it| &it.harm);
    let is_ill = |harm: &Harm| !matches!(harm.ailment_of(node), None | Some(Ailment::ClockJump(_)));
    let trouble = |harm: &Harm, node, verifier| {
        harm.trouble_between(node, verifier).or(harm.trouble_between(verifier, node))
    };
    let is_outage = |harm, verifier| {
        let mut nodes = (0..record.nodes.len()).map(Member::Node);
        nodes.all(|node| trouble(harm, node, verifier) == Some(Trouble::Cut))
    };
    let has_bad_link = |&verifier: &Member| {
        begun.clone().any(|it| trouble(it, node, verifier).is_some() && !is_outage(it, verifier))
    };
    begun.clone().any(is_ill)
        || record.all_verifiers().filter(has_bad_link).count() > (record.verifiers - 1) / 3
}

/// No harm to verifiers, to the gateway, to other nodes or to any clock gets a node faulted.
pub(super) fn unharmed_is_never_faulty(record: &Record) -> Finding {
    let record = &record.before_disaster();
    let mut finding = Finding::default();
    for (node, verdict) in record.verdicts() {
        let challenges = record.challenges_of(verdict.window);
        if !has_excuse(record, Member::Node(node), &challenges) {
            finding.expect(verdict.passed, || {
                format!("node {node} got {verdict:?} in {challenges:?}")
            });
        }
    }
    finding
}

/// Lost data may be found out at any later time. Bad links to f verifiers are no excuse.
fn has_excuse(record: &Record, node: Member, challenges: &Range<u64>) -> bool {
    let begun = record.harms.iter().filter(|harmed| harmed.during.start < challenges.end);
    let is_felt =
        |harmed: &Harmed| harmed.during.end.saturating_add(record.grace_ms()) > challenges.start;
    let is_ill = begun.clone().any(|harmed| match harmed.harm.ailment_of(node) {
        None | Some(Ailment::ClockJump(_)) => false,
        Some(ailment) => ailment.destroys() || is_felt(harmed),
    });
    let has_bad_link = |&verifier: &Member| {
        begun.clone().filter(|harmed| is_felt(harmed)).any(|Harmed { harm, .. }| {
            harm.trouble_between(node, verifier).or(harm.trouble_between(verifier, node)).is_some()
        })
    };
    is_ill || record.all_verifiers().filter(has_bad_link).count() > (record.verifiers - 1) / 3
}
