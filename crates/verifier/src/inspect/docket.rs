//! The ledger's open inspections, as far as scheduling them goes.

use std::ops::Range;
use std::time::{Duration, Instant};

use ledger::{Inspection, Ledger};
use protocol::{NodeId, PublicKey, ReplicaId, Scope};

/// The backlog may be millions long, so each sweep reads only this much of it.
const SCAN_DUTIES: usize = 4096;

/// An inspection that is undecided.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Duty {
    /// Why.
    pub scope: Scope,
    /// Which copy.
    pub replica: ReplicaId,
    /// Unique, and greater for later ones.
    pub serial: u64,
    /// Who holds the copy.
    pub node: NodeId,
    /// Whether that node answers slots.
    pub present: bool,
    /// The segments to fetch.
    pub segments: Range<u32>,
    /// A bit for each seat that has voted.
    pub votes: u32,
    /// How long after their deadline the check began, if it is for seals that were committed in time.
    pub slots_past_due: u32,
    /// Who is waiting for it, if it is a demand.
    pub requester: Option<PublicKey>,
}

impl Duty {
    pub(super) fn has_vote(&self, seat: usize) -> bool {
        self.votes >> seat & 1 == 1
    }
}

/// Where duties are found.
pub trait Docket {
    /// Those of one scope, in the order of their replicas.
    fn duties(&self, scope: Scope, from: ReplicaId) -> impl Iterator<Item = Duty>;

    /// One of them.
    fn duty(&self, scope: Scope, replica: ReplicaId) -> Option<Duty>;

    /// How many replicas the backlog's pace must allow for.
    fn backlog_replicas(&self) -> u64;
}

impl Docket for Ledger {
    fn duties(&self, scope: Scope, from: ReplicaId) -> impl Iterator<Item = Duty> {
        self.inspections(scope, from).map(|inspection| duty_of(self, inspection))
    }

    fn duty(&self, scope: Scope, replica: ReplicaId) -> Option<Duty> {
        self.inspection(scope, replica).map(|inspection| duty_of(self, inspection))
    }

    fn backlog_replicas(&self) -> u64 {
        self.unchecked_repairs().max(self.suspended_replicas())
    }
}

fn duty_of(ledger: &Ledger, inspection: &Inspection) -> Duty {
    let &Inspection { scope, replica, serial, node, ref segments, .. } = inspection;
    let voted = (0..ledger.committee().verifiers.len()).filter(|&seat| inspection.has_vote(seat));
    let (present, votes) = (ledger.is_inspectable(node), voted.map(|seat| 1 << seat).sum());
    let slots_past_due = if scope == Scope::Seal { ledger.slots_past_due(replica) } else { 0 };
    let segments = segments.clone();
    let requester = inspection.requester.map(|requester| requester.key);
    Duty { scope, replica, serial, node, present, segments, votes, slots_past_due, requester }
}

/// Goes round the backlog. A duty is overdue, and so everyone's, once it has outlasted a whole lap
/// and a window: by then we have done our own part of all that is as old.
#[derive(Clone, Copy)]
pub(super) struct BacklogScan {
    window: Duration,
    from: ReplicaId,
    /// Serials below these have been seen, had been seen at `marked_at`, and are overdue.
    seen: u64,
    marked: u64,
    overdue: u64,
    marked_at: Instant,
}

impl BacklogScan {
    pub(super) fn new(window: Duration, now: Instant) -> Self {
        Self { window, from: ReplicaId::FIRST, seen: 0, marked: 0, overdue: 0, marked_at: now }
    }

    /// The next duties that are `wanted`, which is also told whether each is overdue.
    pub(super) fn advance(
        &mut self,
        now: Instant,
        docket: &impl Docket,
        room: usize,
        wanted: impl Fn(&Duty, bool) -> bool,
    ) -> Vec<Duty> {
        let mut found = Vec::new();
        for (read, duty) in docket.duties(Scope::Backlog, self.from).enumerate() {
            if read == SCAN_DUTIES || found.len() == room {
                self.from = duty.replica;
                return found;
            }
            self.seen = self.seen.max(duty.serial + 1);
            if wanted(&duty, duty.serial < self.overdue) {
                found.push(duty);
            }
        }
        self.from = ReplicaId::FIRST;
        if now >= self.marked_at + self.window {
            (self.overdue, self.marked, self.marked_at) = (self.marked, self.seen, now);
        }
        found
    }
}
