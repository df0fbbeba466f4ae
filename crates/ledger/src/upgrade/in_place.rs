//! From release 0.2's rules to today's, one version at a time, on a ledger that goes on answering.
//!
//! These versions have the same records, and the few rules that differ ask
//! [`Ledger::has_rules_11`] or [`Ledger::has_rules_12`].

use bytes::Bytes;
use protocol::{Action, FOUNDING_RULES, Genesis, RULES_VERSION, SectorId};

use super::{Ballot, Ready};
use crate::Ledger;

impl Ledger {
    /// The state from which a network's blocks are executed. Its genesis does not say which release
    /// founded it, so every network begins under the same rules, and its blocks bring it to later ones.
    pub fn founding(genesis: Genesis) -> Self {
        Self::under(FOUNDING_RULES, genesis)
    }

    /// An empty ledger under one of the versions from [`FOUNDING_RULES`] to [`RULES_VERSION`].
    pub fn under(rules: u32, genesis: Genesis) -> Self {
        let mut ledger = Self::new(genesis);
        ledger.enact(rules);
        ledger
    }

    /// Puts a version in force, and begins to count the votes for the next.
    pub(super) fn enact(&mut self, rules: u32) {
        self.head.rules = rules;
        self.ballot = Ballot::new(rules + 1, self.head.height);
    }

    /// What a vote for the next version must say, until this release's rules are in force.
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

    pub(crate) fn has_rules_12(&self) -> bool {
        self.head.rules >= 12
    }

    /// A release cannot decode a later variant than its last, so its rules skip those as junk.
    pub(crate) fn knows_action(&self, action: &Action) -> bool {
        if self.has_rules_12() {
            return true;
        }
        let last = match self.has_rules_11() {
            true => Action::OpenSectorAvoiding { term_windows: 0, nodes: vec![], region_of: None },
            false => Action::CloseStranded(SectorId(0)),
        };
        let variant = |action: &Action| codec::encode(action)[0];
        variant(action) <= variant(&last)
    }

    /// Ends a block. If it brought the (2f+1)th vote, the next is under the new rules.
    pub(crate) fn count_ready(&mut self, transactions: &[Bytes], is_handover: bool) {
        if self.ready().is_none() {
            return;
        }
        let (block, network) = ((self.head.height, is_handover), self.genesis().key);
        if self.ballot.count(block, transactions, &self.head.committee, &network) {
            self.enact(self.head.rules + 1);
        }
    }
}
