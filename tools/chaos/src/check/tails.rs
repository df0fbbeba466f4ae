//! A receipt for a masked batch is as good as one for sealed segments.

use std::collections::BTreeMap;

use itertools::Itertools;
use proof::SectorRoot;
use protocol::{Contents, Form, REPLICAS, Saved};

use super::Finding;
use super::recovery::in_time;
use crate::Record;
use crate::record::{Goal, SealedSector};

/// Once the load has stopped, no byte stays masked. Whatever a receipt names is then sealed in its
/// place on three nodes, and each of them serves it.
pub(super) fn saved_ends_up_sealed(record: &Record) -> Finding {
    let mut finding = in_time(record, &[Goal::Sealed]);
    let Some(read_at_ms) = record.sealed_read_at_ms else { return finding };
    let before = record.reads.iter().filter(|read| read.during.end <= read_at_ms);
    for saved in before.flat_map(|read| read.certificates()).unique_by(|saved| saved.id()) {
        let found = record.sealed.get(&saved.sector.0);
        let is_kept = found.is_some_and(|found| holds(found, saved));
        finding.expect(is_kept, || format!("{saved:?} ended up as {found:?}"));
    }
    finding
}

fn holds(found: &SealedSector, saved: &Saved) -> bool {
    let Some(segments) = found.segments.get(..saved.segments() as usize) else { return false };
    let is_the_same = match saved.contents {
        Contents::Segments { data_root, .. } => {
            SectorRoot::of(&segments.iter().map(|it| it.root).collect_vec()) == data_root
        }
        Contents::Batch(placed) => {
            segments[placed.segment as usize].batches.contains(&placed.batch)
        }
    };
    is_the_same && segments.iter().all(|it| it.holders.iter().unique().count() == REPLICAS)
}

/// No two certified batches overlap, a replica's number always means the same node, and only a
/// batch's certificate calls a replica masked.
pub(super) fn batches_never_conflict(record: &Record) -> Finding {
    let mut finding = Finding::default();
    let mut nodes = BTreeMap::new();
    let mut batches = Vec::new();
    for saved in record.certificates() {
        let is_batch = matches!(saved.contents, Contents::Batch(_));
        let is_consistent = saved.replicas.iter().all(|replica| {
            let node = *nodes.entry((saved.sector, replica.number)).or_insert(replica.node);
            node == replica.node && (is_batch || replica.form == Form::Sealed)
        });
        finding.expect(is_consistent, || format!("the replicas of {saved:?} cannot be"));
        if let Contents::Batch(placed) = saved.contents {
            batches.push((saved.sector, placed.segment, placed.batch));
        }
    }
    for (one, next) in batches.into_iter().sorted().dedup().tuple_windows() {
        if (one.0, one.1) == (next.0, next.1) {
            let are_apart = one.2.end_page() <= next.2.first_page;
            finding.expect(are_apart, || format!("{one:?} overlaps {next:?}"));
        }
    }
    finding
}
