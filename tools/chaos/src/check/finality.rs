//! Whatever the network has said once, it never contradicts.

use std::collections::BTreeMap;

use itertools::Itertools;
use protocol::{Form, Saved};

use super::Finding;
use crate::Record;
use crate::record::Got;

/// Every verifier, at every time, names the same nodes in a window, once each, and gives each the
/// same verdict. It may call one delayed only if that was not given a window earlier.
pub(super) fn verdicts_stand(record: &Record) -> Finding {
    let (mut finding, mut first, mut given) =
        (Finding::default(), BTreeMap::new(), BTreeMap::new());
    for said in &record.announcements {
        for (&window, verdicts) in &said.verdicts {
            let delayed = said.delayed.iter().filter(|it| it.0 == window).map(|it| it.1);
            let nodes = verdicts.iter().map(|it| it.node).chain(delayed.clone()).sorted();
            let nodes = nodes.collect_vec();
            let (by, earlier) = first.entry(window).or_insert((said, nodes.clone()));
            let by = *by;
            let agrees = verdicts.iter().all(|verdict| {
                given.entry((window, verdict.node)).or_insert((said.window, verdict)).1 == verdict
            });
            let mut takes_back = delayed.filter_map(|node| given.get(&(window, node)));
            let takes_back = takes_back.any(|(open, _)| *open < said.window);
            finding.expect(
                *earlier == nodes && nodes.iter().all_unique() && agrees && !takes_back,
                || {
                    let [one, other] =
                        [by, said].map(|a| format!("verifier {} at {}", a.verifier, a.at_ms));
                    format!("{one} and {other} differ on window {window}")
                },
            );
        }
    }
    finding
}

/// Certificates agree on what a sector holds, and on who sealed each replica to what. A later one may
/// name a repaired replica, under a new number. In the end the ledger has it all, on three nodes.
/// What a batch's segment holds in the end is for `saved_ends_up_sealed`.
pub(super) fn receipts_stand(record: &Record) -> Finding {
    let (mut finding, mut first, mut copies) =
        (Finding::default(), BTreeMap::new(), BTreeMap::new());
    for read in &record.reads {
        let Got::Receipt { of: Some(_), certificates, .. } = &read.got else { continue };
        for saved in certificates {
            let place = saved.id();
            let earlier = *first.entry(place).or_insert(saved);
            let contacts = earlier.contacts.clone();
            let agrees = *earlier
                == Saved { replicas: earlier.replicas, contacts, ..saved.clone() }
                && saved.replicas.iter().all(|it| {
                    // Such a commitment is to all that the node had sealed by then, which grows.
                    let is_sealed_since = saved.data_root().is_none() && it.form == Form::Sealed;
                    is_sealed_since || *copies.entry((place, it.number)).or_insert(it) == it
                });
            finding.expect(agrees, || format!("{saved:?} contradicts {earlier:?}"));
        }
    }
    for (sector, found) in &record.sectors {
        for saved in first.values().filter(|saved| saved.sector == *sector) {
            let stands = found.as_ref().is_some_and(|found| {
                let is_all_of_it = found.segments == saved.segments()
                    && saved.data_root().is_none_or(|root| root == found.data_root);
                (found.segments > saved.segments() || is_all_of_it)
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
