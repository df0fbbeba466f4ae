//! Noticing that verifiers are falling behind with this node's seals. There are no clocks here.
//!
//! Verifiers fetch every seal over the node's uplink, and one that does not come is a fault. So a
//! node whose seals wait too long takes no new batches, which would only add more.

use std::collections::HashMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use protocol::{Profile, ReplicaId, Stage};

type Place = (ReplicaId, u32);

/// How long the node's committed seals have been waiting for their checks.
#[derive(Debug)]
pub(super) struct CheckBacklog {
    /// How long a seal has waited when it holds up new batches. One that is older still is stuck for
    /// another reason, which must not stop the node for good.
    late: Range<Duration>,
    /// A check that fails does not start this time again.
    first_committed: HashMap<Place, Instant>,
    waiting_since: Vec<Instant>,
}

impl CheckBacklog {
    /// Verifiers give up on a seal after half a window.
    pub(super) fn new(profile: &Profile) -> Self {
        let longest_wait = profile.window() / 4 + profile.deadline() * 2;
        let late = longest_wait..longest_wait * 4;
        Self { late, first_committed: HashMap::new(), waiting_since: Vec::new() }
    }

    /// Takes in the ledger's whole list of the node's masked segments.
    pub(super) fn update(&mut self, listed: impl Iterator<Item = (Place, Stage)>, now: Instant) {
        let earlier = std::mem::take(&mut self.first_committed);
        self.waiting_since.clear();
        for (place, stage) in listed {
            let is_committed = stage == Stage::Committed;
            let since = earlier.get(&place).copied().or(is_committed.then_some(now));
            self.first_committed.extend(since.map(|since| (place, since)));
            self.waiting_since.extend(since.filter(|_| is_committed));
        }
    }

    /// Whether the node should take no new batches.
    pub(super) fn is_too_long(&self, now: Instant) -> bool {
        self.waiting_since.iter().any(|&since| self.late.contains(&now.duration_since(since)))
    }
}

#[cfg(test)]
mod tests {
    use proof::DataRoot;

    use super::*;

    #[test]
    fn batches_give_way_for_as_long_as_an_old_seal_waits_for_a_check() {
        let profile = Profile::production();
        let mut backlog = CheckBacklog::new(&profile);
        let start = Instant::now();
        let later = start + profile.window() / 3;
        let mut after = |stage: Option<Stage>, now| {
            backlog.update(stage.map(|stage| ((ReplicaId::FIRST, 0), stage)).into_iter(), now);
            backlog.is_too_long(now)
        };
        assert!(!after(Some(Stage::Committed), start));
        assert!(after(Some(Stage::Committed), later));
        assert!(!after(Some(Stage::Complete(DataRoot([0; 32]))), later));
        assert!(after(Some(Stage::Committed), later));
        assert!(!after(Some(Stage::Sealed), later));
        assert!(!after(Some(Stage::Committed), later + profile.window()));
        assert!(!after(None, later));
        assert!(!after(Some(Stage::Committed), later));
    }
}
