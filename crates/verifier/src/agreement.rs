//! Compares the state that this verifier computes with the states that the others attest to.
//!
//! A state is *confirmed* once 2f+1 verifiers, this one included, have attested to it. Only
//! confirmed states are answered from, checkpointed or attested to in blocks. This verifier has
//! *diverged* once f+1 contradict it, which the f Byzantine verifiers cannot bring about alone. State
//! digests are chained, so agreement at one height implies agreement at every lower one.

use std::collections::{BTreeMap, VecDeque};

use consensus::Attestation;
use protocol::{Committee, PublicKey};

/// How many of our own states are kept for comparison with peers that lag.
const STATES_KEPT: usize = 4096;
/// How many attestations are kept for each peer that is ahead of us.
const AHEAD_KEPT: usize = 64;

/// Evidence that this verifier does not compute the ledger that the network has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Divergence {
    /// A replay did not reproduce the last state that this verifier answered from.
    #[error(
        "this verifier has diverged: replaying the blocks up to {} under rules version {} does not \
         give the state that it answered from before, under version {}. It has changed nothing. \
         Go back to the build and the `network_file` that it last ran with",
        .ours.height, .ours.rules, .earlier.rules
    )]
    FromItself {
        /// The result of the replay.
        ours: Attestation,
        /// The earlier result.
        earlier: Attestation,
    },
    /// At least f+1 verifiers computed another state.
    #[error(
        "this verifier has diverged: {dissenters} others computed a different state by block {}, \
         under rules version {}. Its checkpoint is from before that. Start it with the build and \
         the `network_file` that the network last agreed on",
        .theirs.height, .theirs.rules
    )]
    FromPeers {
        /// How many.
        dissenters: usize,
        /// The earliest of their attestations.
        theirs: Attestation,
    },
}

pub(crate) struct Agreement {
    me: PublicKey,
    /// Consecutive, and never empty.
    ours: VecDeque<Attestation>,
    /// The state that an earlier run answered from, until the replay has reproduced it.
    to_reproduce: Option<Attestation>,
    peers: BTreeMap<PublicKey, PeerRecord>,
}

#[derive(Default)]
struct PeerRecord {
    /// Attestations to blocks that we have yet to execute.
    ahead: BTreeMap<u64, Attestation>,
    /// The greatest height at which it agreed with us.
    agreed: Option<u64>,
    /// Its attestation at the greatest height at which it did not.
    disagreed: Option<Attestation>,
}

impl Agreement {
    /// Starts from a checkpoint's state. `answered` is the last state that an earlier run answered
    /// from. A checkpoint beyond it was confirmed, so there is then nothing to reproduce.
    pub(crate) fn new(
        me: PublicKey,
        start: Attestation,
        answered: Option<Attestation>,
    ) -> Result<Self, Divergence> {
        let mut agreement = Self {
            me,
            ours: VecDeque::new(),
            to_reproduce: answered.filter(|answered| answered.height >= start.height),
            peers: BTreeMap::new(),
        };
        agreement.executed(start).map(|()| agreement)
    }

    /// Records the state after the next block.
    pub(crate) fn executed(&mut self, ours: Attestation) -> Result<(), Divergence> {
        if let Some(earlier) = self.to_reproduce.filter(|earlier| earlier.height == ours.height) {
            // The digest covers the rules in force. A watermark may name later ones, after a vote.
            if earlier.digest != ours.digest {
                return Err(Divergence::FromItself { ours, earlier });
            }
            self.to_reproduce = None;
        }
        if self.ours.len() == STATES_KEPT {
            self.ours.pop_front();
        }
        self.ours.push_back(ours);
        for peer in self.peers.values_mut() {
            if let Some(theirs) = peer.ahead.remove(&ours.height) {
                peer.compare(theirs, ours);
            }
        }
        Ok(())
    }

    /// Records an attestation. Those in our own earlier blocks count against us like any other.
    pub(crate) fn hear(&mut self, from: PublicKey, theirs: Attestation) {
        let is_ahead = theirs.height > self.latest().height;
        let ours = self.state_at(theirs.height);
        let peer = self.peers.entry(from).or_default();
        if let Some(ours) = ours {
            peer.compare(theirs, ours);
        } else if is_ahead {
            peer.ahead.insert(theirs.height, theirs);
            if peer.ahead.len() > AHEAD_KEPT {
                peer.ahead.pop_last();
            }
        }
    }

    /// Fails if f+1 verifiers contradict us, and have not agreed with us at a later height.
    pub(crate) fn check(&self, committee: &Committee) -> Result<(), Divergence> {
        let members = committee.verifiers.iter().filter_map(|it| self.peers.get(&it.peer.key));
        let dissent: Vec<_> = members.filter_map(PeerRecord::dissent).collect();
        match dissent.iter().min_by_key(|theirs| theirs.height) {
            Some(&theirs) if dissent.len() >= committee.one_honest() => {
                Err(Divergence::FromPeers { dissenters: dissent.len(), theirs })
            }
            _ => Ok(()),
        }
    }

    /// What to tell the peers. There is nothing until the replay has reproduced the earlier run:
    /// verifiers that restart together under a changed rule would otherwise confirm each other.
    pub(crate) fn announcement(&self) -> Option<Attestation> {
        self.to_reproduce.is_none().then(|| self.latest())
    }

    /// The latest confirmed state.
    pub(crate) fn confirmed(&self, committee: &Committee) -> Option<Attestation> {
        let latest = self.announcement()?.height;
        let agreed = |key| match key == self.me {
            true => Some(latest),
            false => self.peers.get(&key)?.agreed,
        };
        let mut heights: Vec<_> =
            committee.verifiers.iter().filter_map(|it| agreed(it.peer.key)).collect();
        heights.sort_unstable();
        self.state_at(*heights.iter().rev().nth(committee.quorum() - 1)?)
    }

    fn latest(&self) -> Attestation {
        self.ours[self.ours.len() - 1]
    }

    fn state_at(&self, height: u64) -> Option<Attestation> {
        self.ours.get(height.checked_sub(self.ours[0].height)?.try_into().ok()?).copied()
    }
}

impl PeerRecord {
    fn compare(&mut self, theirs: Attestation, ours: Attestation) {
        if theirs == ours {
            self.agreed = self.agreed.max(Some(ours.height));
        } else if self.disagreed.is_none_or(|earlier| earlier.height < theirs.height) {
            self.disagreed = Some(theirs);
        }
    }

    fn dissent(&self) -> Option<Attestation> {
        self.disagreed.filter(|theirs| Some(theirs.height) > self.agreed)
    }
}

#[cfg(test)]
mod tests;
