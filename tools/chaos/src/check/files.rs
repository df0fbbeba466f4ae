//! What labs were told about their files.

use itertools::Itertools;

use super::Finding;
use super::history::histories;
use crate::Record;
use crate::record::{Got, Outcome};

/// Each receipt is valid for bytes that were sent, and names three commitments on three nodes.
pub(super) fn saved_has_a_receipt(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for read in &record.reads {
        let Got::Receipt { of, certificates, .. } = &read.got else { continue };
        let are_three_copies = certificates.iter().all(|saved| {
            let nodes = saved.replicas.map(|replica| replica.node);
            nodes.iter().all_unique()
                && nodes.iter().all(|node| record.nodes.contains(node))
                && saved
                    .replicas
                    .iter()
                    .tuple_combinations()
                    .all(|(a, b)| a.commitment != b.commitment)
        });
        let kept = of.is_some() && !certificates.is_empty() && are_three_copies;
        finding.expect(kept, || format!("a receipt shows no three copies of the file: {read:?}"));
    }
    finding
}

/// Once a write is acknowledged, or has been seen, nothing older is seen again.
pub(super) fn saved_stays(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for history in histories(record) {
        for (sighting, newer) in history.overtaken() {
            finding.expect(newer.is_none(), || format!("{:?} came after {newer:?}", sighting.read));
        }
    }
    finding
}

/// Nothing is ever seen of an upload that got a 503. An undone deletion is for [`saved_stays`].
pub(super) fn refused_leaves_nothing(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for history in histories(record) {
        let shown = history.sightings.iter().filter(|sighting| !sighting.is_absence());
        for sighting in shown.filter(|sighting| sighting.unrefused().next().is_none()) {
            if let Some(refused) = sighting.sources.first() {
                finding.breaches.push(format!("{:?} shows {refused:?}", sighting.read));
            }
        }
    }
    let refusals =
        record.writes.iter().filter(|write| matches!(write.outcome, Outcome::Refused(_)));
    Finding { cases: refusals.count() as u64, ..finding }
}

/// Every byte that is read was sent under that name, in that place, and a whole answer lacks none.
pub(super) fn reads_are_exact(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for sighting in histories(record).flat_map(|history| history.sightings) {
        if matches!(sighting.read.got, Got::Bytes { .. } | Got::Listed) {
            finding.expect(!sighting.sources.is_empty(), || {
                format!("nobody sent {:?}", sighting.read)
            });
        }
    }
    finding
}
