//! First challenges of sealed bytes. A batch has its own in its lane.
//!
//! Repairs and background seals can come by the thousand, and a round costs every verifier milliseconds.
//! So they queue for a few shared rounds, and all that are committed meanwhile share the next.

use std::collections::BTreeMap;

use proof::Seed;
use protocol::{NodeId, ReplicaId};

use crate::Ledger;
use crate::judging::Judgement;
use crate::state::{Claim, Debut, Purpose, Round};

/// More than one, since a silent node holds a round for a whole deadline.
const SHARED_ROUNDS: usize = 4;
/// How many of those that wait are looked at for one round.
const QUEUED_PER_ROUND: usize = 256;

impl Ledger {
    pub(super) fn queue_for_challenge(&mut self, replica: ReplicaId) {
        self.tables.debuts.insert((self.head.next_round, replica), ());
    }

    /// Those that have waited longest go first, and a node has one in a round.
    pub(super) fn challenge_queued(&mut self) {
        let is_shared = |round: &&Round| matches!(round.purpose, Purpose::FirstChallenge(_));
        while self.tables.debuts.len() > 0
            && self.rounds().filter(is_shared).count() < SHARED_ROUNDS
        {
            let mut debuts = BTreeMap::new();
            for key in self.tables.debuts.keys().take(QUEUED_PER_ROUND).collect::<Vec<_>>() {
                let waiting = self.repair_debut(key.1).or_else(|| self.seal_debut(key.1));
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

    pub(super) fn settle_debuts(
        &mut self,
        debuts: &BTreeMap<NodeId, Debut>,
        seed: &Seed,
        judgement: &Judgement,
    ) {
        for (&node, debut) in debuts {
            if !self.is_awaited(debut) {
                continue;
            }
            if judgement.failures.contains_key(&node) {
                self.fail_debut(debut);
            } else if matches!(debut.claim, Claim::Seal { .. }) && judgement.unheard.contains(&node)
            {
                self.seal_went_unheard(debut.replica);
            } else if judgement.is_void_for(node) {
                self.queue_for_challenge(debut.replica);
            } else {
                self.pass_debut(debut, seed);
            }
        }
    }

    fn is_awaited(&self, &Debut { claim, replica, .. }: &Debut) -> bool {
        match claim {
            Claim::Repair => self.tables.repairs.contains(replica),
            Claim::Retired => false,
            Claim::Seal { serial } => {
                self.seal_check(replica).is_some_and(|it| it.serial == serial)
            }
        }
    }

    fn fail_debut(&mut self, &Debut { claim, replica, .. }: &Debut) {
        match claim {
            Claim::Repair => self.refuse_repair(replica),
            Claim::Retired => {}
            Claim::Seal { .. } => self.fail_seal_check(replica),
        }
    }

    fn pass_debut(&mut self, debut: &Debut, seed: &Seed) {
        let replica = debut.replica;
        match debut.claim {
            Claim::Repair => self.repair_challenged(debut, seed),
            Claim::Retired => {}
            Claim::Seal { .. } => self.advance_seal(replica, |it| it.challenged = true),
        }
    }
}
