//! Whatever the network has said once, it never contradicts.

use std::collections::BTreeMap;

use itertools::Itertools;
use protocol::Saved;

use super::Finding;
use crate::Record;
use crate::record::Got;

/// Every verifier, at every time, gives the same verdicts on a window.
pub(super) fn verdicts_stand(record: &Record) -> Finding {
    let (mut finding, mut first) = (Finding::default(), BTreeMap::new());
    for said in &record.announcements {
        for (window, verdicts) in &said.verdicts {
            let (by, earlier) = *first.entry(window).or_insert((said, verdicts));
            finding.expect(earlier == verdicts, || {
                let [one, other] =
                    [by, said].map(|a| format!("verifier {} at {}", a.verifier, a.at_ms));
                format!("{one} and {other} differ on window {window}")
            });
        }
    }
    finding
}

/// Certificates agree on what a sector holds, and on who sealed each replica to what. A later one may
/// name a repaired replica, under a new number. In the end the ledger has it all, on three nodes.
pub(super) fn receipts_stand(record: &Record) -> Finding {
    let (mut finding, mut first, mut copies) =
        (Finding::default(), BTreeMap::new(), BTreeMap::new());
    for read in &record.reads {
        let Got::Receipt { of: Some(_), certificates, .. } = &read.got else { continue };
        for saved in certificates {
            let place = (saved.sector, saved.segments);
            let earlier = *first.entry(place).or_insert(saved);
            let agrees = *earlier == Saved { replicas: earlier.replicas, ..saved.clone() }
                && saved
                    .replicas
                    .iter()
                    .all(|it| *copies.entry((place, it.number)).or_insert(it) == it);
            finding.expect(agrees, || format!("{saved:?} contradicts {earlier:?}"));
        }
    }
    for (sector, found) in &record.sectors {
        for saved in first.range((*sector, 0)..=(*sector, u32::MAX)).map(|(_, saved)| saved) {
            let stands = found.as_ref().is_some_and(|found| {
                (found.segments > saved.segments || found.data_root == saved.data_root)
                    && found.ends >= saved.ends
                    && found.seats.iter().map(|seat| seat.node.key).all_unique()
            });
            finding.expect(stands, || format!("the ledger has {found:?} for {saved:?}"));
        }
    }
    finding
}

/// None votes twice, and one that has lost its disk catches up before it answers. An answer may be
/// a moment old, which can put it in the window before.
pub(super) fn verifiers_never_go_back(record: &Record) -> Finding {
    let (mut finding, mut furthest) = (Finding::default(), BTreeMap::new());
    for said in &record.announcements {
        let reached = furthest.entry(said.verifier).or_insert(said.window);
        *reached = said.window.max(*reached);
        finding.expect(said.double_votes == 0 && said.window.after(1) >= *reached, || {
            let (verifier, at_ms, window, votes) = (said.verifier, said.at_ms, said.window, said.double_votes);
            format!("verifier {verifier} at {at_ms}: window {window} after {reached}, {votes} double votes")
        });
    }
    finding
}
