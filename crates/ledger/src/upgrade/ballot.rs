//! Counting the verifiers' votes to change the rules.

use std::collections::BTreeSet;

use bytes::Bytes;
use protocol::{Committee, NetworkKey, SecretKey, Signed, Statement};
use serde::{Deserialize, Serialize};

/// Votes are counted afresh after each multiple of this height, and after each handover.
///
/// The count cannot be part of the state, which must stay what the previous release computes.
/// Checkpoints are only at multiples of 256, at handovers and at a migration, so every verifier
/// still counts the same votes, wherever it resumed.
const BALLOT_BLOCKS: u64 = 64;

/// A verifier's vote to change the rules. The previous release skips it, as it does any bytes that
/// are not a genuine transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ready {
    /// The version to change to.
    pub rules: u32,
    /// The height after which the count that it belongs to began.
    pub ballot: u64,
}

impl Statement for Ready {
    const KIND: &'static str = "ready 1";
}

impl Ready {
    /// This key's vote, as a transaction.
    pub fn signed(self, network: &NetworkKey, key: &SecretKey) -> Bytes {
        codec::encode(&Signed::new(self, network, key)).into()
    }
}

/// One count of the votes.
#[derive(Clone)]
pub(crate) struct Ballot {
    /// What the next block's votes must say.
    pub(super) wanted: Ready,
    seats: BTreeSet<usize>,
}

impl Ballot {
    /// A count of the votes for these rules, which begins after this height.
    pub(crate) fn new(rules: u32, height: u64) -> Self {
        Self { wanted: Ready { rules, ballot: height }, seats: BTreeSet::new() }
    }

    /// Counts the next block's votes, and says whether it brought the (2f+1)th.
    pub(super) fn count(
        &mut self,
        (height, is_handover): (u64, bool),
        transactions: &[Bytes],
        committee: &Committee,
        network: &NetworkKey,
    ) -> bool {
        let had_quorum = self.seats.len() >= committee.quorum();
        for bytes in transactions {
            self.seats.extend(self.new_voter(bytes, committee, network));
        }
        let is_carried = !is_handover && !had_quorum && self.seats.len() >= committee.quorum();
        if is_handover || height.is_multiple_of(BALLOT_BLOCKS) {
            *self = Self::new(self.wanted.rules, height);
        }
        is_carried
    }

    /// The seat whose vote this is, if it would count.
    pub(super) fn new_voter(
        &self,
        bytes: &[u8],
        committee: &Committee,
        network: &NetworkKey,
    ) -> Option<usize> {
        let vote: Signed<Ready> = codec::decode(bytes).ok()?;
        let seat = committee.seat_of(&vote.author).filter(|seat| !self.seats.contains(seat))?;
        (vote.statement == self.wanted && vote.is_genuine(network)).then_some(seat)
    }
}
