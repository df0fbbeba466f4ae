//! First challenges.
//!
//! A receipt waits for an append's, so each has a round of its own at once. Repairs can come by the
//! thousand, and a round costs every verifier milliseconds. So only a few rounds are open for
//! repairs, and all that are committed meanwhile share the next.

use std::collections::BTreeMap;

use proof::Seed;
use protocol::{AdmissionId, NodeId};

use crate::Ledger;
use crate::judging::Judgement;
use crate::state::{Debut, Purpose, Round};

/// More than one, since a silent node holds a round for a whole deadline.
const ROUNDS_FOR_REPAIRS: usize = 4;
/// How many of those that wait are looked at for one round.
const REPAIRS_PER_ROUND: usize = 256;

impl Ledger {
    pub(super) fn call_for_challenge(&mut self, node: NodeId, debut: Debut) {
        match debut.admission {
            AdmissionId::Repair(new) => self.tables.debuts.insert((self.head.next_round, new), ()),
            _ => self.open_round(Purpose::FirstChallenge(BTreeMap::from([(node, debut)]).into())),
        }
    }

    /// Those that have waited longest go first, and a node has one in a round.
    pub(super) fn challenge_repairs(&mut self) {
        let is_for_repairs = |round: &&Round| {
            let is_repair = |debut: &Debut| matches!(debut.admission, AdmissionId::Repair(_));
            matches!(&round.purpose, Purpose::FirstChallenge(all) if all.values().any(is_repair))
        };
        while self.tables.debuts.len() > 0
            && self.rounds().filter(is_for_repairs).count() < ROUNDS_FOR_REPAIRS
        {
            let mut debuts = BTreeMap::new();
            for key in self.tables.debuts.keys().take(REPAIRS_PER_ROUND).collect::<Vec<_>>() {
                let waiting = self.debut_of(AdmissionId::Repair(key.1));
                if waiting.as_ref().is_none_or(|(node, _)| !debuts.contains_key(node)) {
                    self.tables.debuts.remove(key);
                    debuts.extend(waiting);
                }
            }
            if !debuts.is_empty() {
                self.open_round(Purpose::FirstChallenge(debuts.into()));
            }
        }
    }

    /// `None` if the repair has ended while it waited.
    fn debut_of(&self, admission: AdmissionId) -> Option<(NodeId, Debut)> {
        let repair = self.tables.admissions.get(admission)?;
        let (new, segments) = (repair.candidates[0], repair.segments.clone());
        let commitment = new.progress?.commitment;
        Some((new.node, Debut { admission, replica: new.replica, segments, commitment }))
    }

    pub(super) fn settle_debuts(
        &mut self,
        debuts: &BTreeMap<NodeId, Debut>,
        seed: &Seed,
        judgement: &Judgement,
    ) {
        for (&node, debut) in debuts {
            if !self.tables.admissions.contains(debut.admission) {
                continue;
            }
            if judgement.failures.contains_key(&node) {
                self.refuse(debut.admission);
            } else if judgement.is_void_for(node) {
                self.call_for_challenge(node, debut.clone());
            } else {
                self.passed_first_challenge(debut.admission, node, seed);
            }
        }
    }
}
