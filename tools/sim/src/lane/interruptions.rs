//! What else may happen to a sector while one of its batches is under way.

use protocol::{Action, LeaseId, Verifier};

use super::{Attack, LANE};
use crate::founding::key;

/// Names an event by how far the batch has come.
macro_rules! at_each_trip {
    ($event:literal) => {
        [
            concat!($event, " before the commitments"),
            concat!($event, " between lock shares"),
            concat!($event, " before the openings"),
            concat!($event, " between receipt shares"),
            concat!($event, " after the receipt"),
        ]
    };
}

const NAMES: [[&str; 5]; 5] = [
    at_each_trip!("interrupted by a demand"),
    at_each_trip!("interrupted by a takeover"),
    at_each_trip!("interrupted by a renewal"),
    at_each_trip!("interrupted by a lost replica"),
    at_each_trip!("interrupted by a handover"),
];

impl Attack {
    /// Comes before each message about a batch, and now and then puts another event first.
    pub(super) fn interrupt(&mut self, fork: usize) {
        if !self.is_interruptible || !self.events.percent(1) || self.ledger().lane(LANE).is_none() {
            return;
        }
        let fork = &self.forks[fork];
        let trips = [
            !fork.lock_shares.is_empty(),
            fork.lock.is_some(),
            !fork.receipt_shares.is_empty(),
            fork.receipt_shares.len() >= self.needed(),
        ];
        let event = self.events.below(NAMES.len());
        self.outcome.note(true, NAMES[event][trips.into_iter().map(usize::from).sum::<usize>()]);
        let (owner, sector) = (key("gateway", 0), LANE.sector);
        match event {
            0 => self.order(&owner, Action::Demand { sector, segment: LANE.segment }),
            1 => self.order(&owner, Action::TakeLease { lease: LeaseId(1), after: None }),
            2 => self.order(&owner, Action::Renew { sector, ends: self.terms.ends.after(3) }),
            3 => self.order(&key("node", 0), Action::GiveUp(vec![LANE.replica(0)])),
            _ => self.begin_handover(),
        }
        let seat = self.events.below(self.honest.len());
        self.honest[seat].block = self.blocks.len() - 1;
    }

    /// The last liar is replaced, in the first block that the lane allows.
    fn begin_handover(&mut self) {
        let old = self.terms.committee.verifiers.last().expect("a committee").clone();
        let mut new = Verifier::clone(&old);
        new.peer.key = key("newcomer", 0).public();
        self.order(&key("treasury", 0), Action::ReplaceVerifier { old: old.peer.key, new });
    }
}
