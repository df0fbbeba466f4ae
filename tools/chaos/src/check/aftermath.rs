//! What the system said and did during a disaster, against what the harness knows to be true.

use std::ops::Range;

use itertools::Itertools;
use protocol::REPLICAS;

use super::Finding;
use crate::Record;
use crate::record::{Fact, Status};

/// No command says that all is well once there has been time to notice that it is not.
pub(super) fn unsafe_is_not_called_safe(record: &Record) -> Finding {
    let mut finding = Finding::default();
    let notice_ms = record.time_to_notice().as_millis() as u64;
    for said in &record.aftermath.assurances {
        let danger = record.aftermath.facts.iter().find(|(during, fact)| {
            let concerns_it = match fact {
                Fact::NothingIsProved => true,
                Fact::Unreadable(key) => said.key.as_ref().is_none_or(|about| about == key),
                _ => false,
            };
            concerns_it
                && during.start + notice_ms <= said.during.start
                && said.during.end <= during.end
        });
        if let Some(danger) = danger {
            finding.expect(!said.says_safe, || format!("{said:?} despite {danger:?}"));
        }
    }
    finding
}

/// `renew` succeeds exactly if the gateway saved the same bytes, and then keeps the new receipt.
pub(super) fn renewal_is_checked(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for renewal in &record.aftermath.renewals {
        let is_honest = !renewal.was_swapped;
        let kept = renewal.approved == is_honest && renewal.kept_new_receipt == is_honest;
        finding.expect(kept, || format!("{renewal:?}"));
    }
    finding
}

/// Rebuilding a catalogue neither refunds anything nor charges it again.
pub(super) fn charges_stand(record: &Record) -> Finding {
    let mut finding = Finding::default();
    if let Some([before, after]) = record.aftermath.balances {
        finding.expect(before == after, || format!("a balance went from {before:?} to {after:?}"));
    }
    finding
}

/// While a running node has a file's bytes, `get` returns exactly those.
pub(super) fn held_can_be_read(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for retrieval in &record.aftermath.retrievals {
        finding.expect(retrieval.is_exact == Ok(true), || format!("{retrieval:?}"));
    }
    finding
}

/// No receipted segment loses a copy on a node that the harness did not harm.
pub(super) fn nothing_in_term_is_deleted(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for copies in &record.aftermath.copies {
        finding.expect(copies.after >= copies.before.min(REPLICAS), || format!("{copies:?}"));
    }
    finding
}

/// A node that lacks data passes no window, and one that has none earns nothing.
pub(super) fn short_is_not_passed_or_paid(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for (during, fact) in &record.aftermath.facts {
        let &(Fact::Short(node) | Fact::Erased(node)) = fact else { continue };
        for (_, verdict) in record.verdicts().filter(|(judged, _)| *judged == node) {
            let window = verdict.window;
            let Some(after) = record.after(window).filter(|_| record.lies_within(window, during))
            else {
                continue;
            };
            finding
                .expect(!verdict.passed, || format!("{verdict:?} despite {fact:?} in {during:?}"));
            if let (Fact::Erased(_), Some(open)) =
                (fact, record.after(protocol::Window(window.0 - 1)))
            {
                let is_unpaid = after.nodes[node].balance <= open.nodes[node].balance;
                finding.expect(is_unpaid, || format!("window {window} was paid despite {fact:?}"));
            }
        }
    }
    finding
}

/// However greedy its readers are, an honest node passes every window.
pub(super) fn readers_fault_nobody(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for (during, fact) in &record.aftermath.facts {
        let &Fact::OnlyRead(node) = fact else { continue };
        for (judged, verdict) in record.verdicts() {
            if judged == node && record.lies_within(verdict.window, during) {
                finding.expect(verdict.passed, || format!("{verdict:?} despite {fact:?}"));
            }
        }
    }
    finding
}

/// When only the verifiers fail, no node loses collateral, then or on their return.
pub(super) fn outage_costs_no_collateral(record: &Record) -> Finding {
    let mut finding = Finding::default();
    let outages = record.aftermath.facts.iter().filter(|it| it.1 == Fact::OnlyVerifiersFailed);
    for (during, _) in outages {
        for (before, after) in statuses_in(record, during).tuple_windows() {
            for (node, (was, is)) in before.nodes.iter().zip(&after.nodes).enumerate() {
                finding.expect(is.collateral >= was.collateral, || {
                    format!("node {node} went from {was:?} to {is:?} at {}", after.during.end)
                });
            }
        }
    }
    finding
}

fn statuses_in<'a>(record: &'a Record, time: &Range<u64>) -> impl Iterator<Item = &'a Status> {
    record.statuses.iter().filter(|status| time.contains(&status.during.end))
}
