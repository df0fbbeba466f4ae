//! From release 0.2's rules to today's, on a ledger that goes on answering.
//!
//! The two have the same records, and the few rules that differ ask [`Ledger::has_rules_11`].

use bytes::Bytes;
use protocol::{Action, FOUNDING_RULES, Genesis, RULES_VERSION, SectorId};

use super::Ready;
use crate::Ledger;

impl Ledger {
    /// The state from which a network's blocks are executed. Its genesis does not say which release
    /// founded it, so every network begins under the same rules, and its blocks bring it to later ones.
    pub fn founding(genesis: Genesis) -> Self {
        let mut ledger = Self::new(genesis);
        ledger.head.rules = FOUNDING_RULES;
        ledger
    }

    /// What a vote for this release's rules must say, until they are in force.
    pub fn ready(&self) -> Option<Ready> {
        (self.head.rules < RULES_VERSION).then_some(self.ballot.wanted)
    }

    /// Whether these bytes are such a vote, which the next block would count.
    pub fn wants_ready(&self, bytes: &[u8]) -> bool {
        self.ready().is_some()
            && self.ballot.new_voter(bytes, self.committee(), &self.genesis().key).is_some()
    }

    pub(crate) fn has_rules_11(&self) -> bool {
        self.head.rules >= 11
    }

    /// Release 0.2 cannot decode a later variant than its last, so its rules skip those as junk.
    pub(crate) fn knows_action(&self, action: &Action) -> bool {
        let variant = |action: &Action| codec::encode(action)[0];
        self.has_rules_11() || variant(action) <= variant(&Action::CloseStranded(SectorId(0)))
    }

    /// Ends a block. If it brought the (2f+1)th vote, the next is under the new rules.
    pub(crate) fn count_ready(&mut self, transactions: &[Bytes], is_handover: bool) {
        if self.ready().is_none() {
            return;
        }
        let (block, network) = ((self.head.height, is_handover), self.genesis().key);
        if self.ballot.count(block, transactions, &self.head.committee, &network) {
            self.head.rules = RULES_VERSION;
        }
    }
}
