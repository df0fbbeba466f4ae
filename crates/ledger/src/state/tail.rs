//! Batches, and the segments that nodes have yet to seal. A closed sector that all of its holders
//! have sealed has none of these records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use proof::{Batch, Commitment, DataRoot, SealedRoot};
use protocol::{NodeId, PadId, REPLICAS, RoundId, SectorId, Tick};
use serde::{Deserialize, Serialize};

use super::Progress;

/// How many slots have counted. Seals are due by this clock, which stops while verifiers are out.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SlotCount(pub(crate) u64);

impl SlotCount {
    pub(crate) fn after(self, slots: u32) -> Self {
        Self(self.0 + u64::from(slots))
    }
}

/// Where a batch starts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct BatchKey {
    pub(crate) sector: SectorId,
    pub(crate) segment: u32,
    pub(crate) first_page: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SavedBatch {
    pub(crate) batch: Batch,
    /// To the masked pages, by replica number. Only a sector's first three replicas take batches.
    pub(crate) commitments: [Commitment; REPLICAS],
    /// The first round that may draw it.
    pub(crate) from: RoundId,
}

/// A sector that takes batches, or that some holder has yet to seal.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tail {
    /// One for each of the sector's segments.
    pub(crate) data_roots: Vec<DataRoot>,
    /// How many pages the batches in each segment fill.
    pub(crate) filled_pages: Vec<u32>,
    /// While the last segment may get more batches, the time at which its lane is frozen.
    pub(crate) filling_until: Option<SlotCount>,
    /// By replica number, for seated and replaced replicas alike.
    pub(crate) replicas: BTreeMap<u32, ReplicaTail>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReplicaTail {
    pub(crate) node: NodeId,
    /// The roots of its sealed prefix.
    pub(crate) sealed: Vec<SealedRoot>,
    /// By index: every segment after that prefix, and those in it that an open round may still name.
    pub(crate) masked: BTreeMap<u32, MaskedSegment>,
    pub(crate) check: Option<SealCheck>,
    /// How many checks in a row have failed.
    pub(crate) failed_checks: u32,
    /// Whether verifiers have found a seal forged since its last one passed.
    pub(crate) has_false_commit: bool,
    /// The roots that it committed after that prefix, of seals that verifiers could not get and
    /// whose loss it had not admitted. It must show those very seals to redeem its copy.
    pub(crate) unshown: Vec<SealedRoot>,
    /// The next check does not begin before this.
    pub(crate) retry_from: SlotCount,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MaskedSegment {
    pub(crate) pad: PadId,
    /// A commit from this time on is late.
    pub(crate) overdue_from: SlotCount,
    /// The last tick before that, if every slot counts and the deadline is not moved. Nodes plan by
    /// it, and no rule reads it.
    pub(crate) due: Tick,
    pub(crate) commit: Option<Commit>,
}

/// A node's word that it has sealed a segment.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Commit {
    pub(crate) root: SealedRoot,
    pub(crate) is_timely: bool,
}

/// The first challenge and the decode of a run of committed segments.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SealCheck {
    /// That of its inspection.
    pub(crate) serial: u64,
    pub(crate) segments: Range<u32>,
    /// Its commitment is to the prefix that ends with the run.
    pub(crate) progress: Progress,
    /// For how many slots a timely commit had already put off the deadline when the check began.
    pub(crate) slots_past_due: u32,
    /// From this time on, the check fails if an honest verifier could not get the segments.
    pub(crate) stalled_from: SlotCount,
    /// The times at which its first challenge went unheard, and was drawn again.
    pub(crate) unheard_at: BTreeSet<SlotCount>,
}

impl Tail {
    /// The segment whose lane has batches, and has not closed.
    pub(crate) fn filling(&self) -> Option<u32> {
        self.filling_until.map(|_| self.filled_pages.len() as u32 - 1)
    }

    /// How many pages are filled from this segment on.
    pub(crate) fn pages_from(&self, segment: u32) -> u64 {
        self.filled_pages.iter().skip(segment as usize).copied().map(u64::from).sum()
    }
}

impl ReplicaTail {
    pub(crate) fn new(node: NodeId) -> Self {
        Self {
            node,
            sealed: Vec::new(),
            masked: BTreeMap::new(),
            check: None,
            failed_checks: 0,
            has_false_commit: false,
            unshown: Vec::new(),
            retry_from: SlotCount(0),
        }
    }

    pub(crate) fn sealed_segments(&self) -> u32 {
        self.sealed.len() as u32
    }

    /// The segments after its sealed prefix.
    pub(crate) fn unsealed(&self) -> impl Iterator<Item = &MaskedSegment> {
        self.masked.range(self.sealed_segments()..).map(|(_, segment)| segment)
    }

    /// How long ago the first of its unsealed segments was due, unless it is overdue and so faulty.
    pub(crate) fn slots_past_due(&self, now: SlotCount, filling: Option<u32>) -> u32 {
        let first = self.unsealed().next().filter(|_| !self.is_overdue(now, filling));
        first.map_or(0, |segment| now.0.saturating_sub(segment.overdue_from.0) as u32)
    }

    /// The end of the last unsealed segment that its challenges cannot vouch for, if there is one:
    /// it is past due, when conspirators could share one copy.
    pub(crate) fn unproved_until(&self, now: SlotCount) -> Option<u32> {
        let mut unsealed = self.masked.range(self.sealed_segments()..);
        let last = unsealed.rfind(|(_, it)| it.overdue_from <= now);
        last.map(|(index, _)| index + 1)
    }

    /// Only a timely commit stops the clock. Otherwise a node could stay clear by committing again
    /// after every check that fails.
    /// The segment that is `filling` cannot be sealed yet, however long its lane takes to close.
    pub(crate) fn is_overdue(&self, now: SlotCount, filling: Option<u32>) -> bool {
        self.masked.range(self.sealed_segments()..).any(|(&index, segment)| {
            let is_stopped =
                Some(index) == filling || segment.commit.is_some_and(|it| it.is_timely);
            segment.overdue_from <= now && !is_stopped
        })
    }
}
