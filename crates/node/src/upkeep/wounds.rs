//! The replicas that are known to need healing.

use std::collections::BTreeMap;
use std::time::Instant;

use itertools::Itertools;
use protocol::ReplicaId;

/// What is known to be wrong with a replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Wound {
    /// Whether segments that are held may be bad, so that all of them must be read.
    pub(super) suspect: bool,
    due: Instant,
}

/// Only replicas that are held or owed are ever listed, which bounds it.
#[derive(Debug, Default)]
pub(crate) struct Wounds(BTreeMap<ReplicaId, Wound>);

impl Wounds {
    /// Some of the replica is not held.
    pub(crate) fn incomplete(&mut self, replica: ReplicaId, now: Instant) {
        self.wound(replica, now);
    }

    /// Some of the replica could not be read, or has rotted.
    pub(super) fn suspect(&mut self, replica: ReplicaId, now: Instant) {
        self.wound(replica, now).suspect = true;
    }

    fn wound(&mut self, replica: ReplicaId, now: Instant) -> &mut Wound {
        self.0.entry(replica).or_insert(Wound { suspect: false, due: now })
    }

    pub(crate) fn contains(&self, replica: ReplicaId) -> bool {
        self.0.contains_key(&replica)
    }

    pub(super) fn count(&self) -> usize {
        self.0.len()
    }

    /// Those that have waited longest, so that hopeless ones do not hold up the rest.
    pub(super) fn due(&self, most: usize, now: Instant) -> Vec<(ReplicaId, Wound)> {
        let due = self.0.iter().filter(|(_, wound)| wound.due <= now);
        due.map(|(&id, &wound)| (id, wound)).k_smallest_by_key(most, |(_, it)| it.due).collect()
    }

    pub(super) fn postpone(&mut self, replica: ReplicaId, until: Instant) {
        self.0.entry(replica).and_modify(|wound| wound.due = until);
    }

    /// Forgets a wound, unless it has turned out worse than the one that was treated.
    pub(super) fn close(&mut self, replica: ReplicaId, treated: &Wound) {
        if self.0.get(&replica) == Some(treated) {
            self.0.remove(&replica);
        }
    }
}
