//! Changing the rules of a running ledger.
//!
//! A new build executes blocks under the rules that are in force, and its verifier votes [`Ready`].
//! They change after the block that brings the (2f+1)th vote. `migration` turns release 0.1's state
//! into release 0.2's, and `in_place` goes on from there. Here "previous" means release 0.1.
//! This module is the only one that imports its frozen rules.

mod ballot;
mod in_place;
mod migration;

use std::ops::RangeInclusive;

use bytes::Bytes;
use protocol::{Committee, FOUNDING_RULES, Genesis, SecretKey};
use rules_9 as previous;
pub use rules_9::{Genuine, Precheck};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Ledger, PageId, RestoreError};
pub(crate) use ballot::Ballot;
pub use ballot::Ready;

/// The versions of the rules whose ledgers must be migrated.
pub const PREVIOUS_RULES: RangeInclusive<u32> = 8..=9;

/// The page that every checkpoint of the previous release has, and none of this one's.
pub const PREVIOUS_HEAD: PageId = PageId { table: 0, number: 8 };

/// A ledger that is still under the previous release's rules. It answers nothing.
#[derive(Clone)]
pub struct PreviousLedger {
    genesis: Genesis,
    ledger: previous::Ledger,
    ballot: Ballot,
}

impl PreviousLedger {
    /// The state before the first block of a network that began under this version.
    pub fn new(genesis: Genesis, rules: u32) -> Self {
        let mut ledger = previous::Ledger::new(recode(&genesis));
        ledger.head.rules = rules;
        Self::resuming(genesis, ledger)
    }

    /// Like [`Ledger::restore`], for a checkpoint of the previous release.
    pub fn restore<B: AsRef<[u8]>>(
        genesis: Genesis,
        pages: impl IntoIterator<Item = (PageId, B)>,
    ) -> Result<Self, RestoreError> {
        let pages = pages.into_iter().map(|(id, bytes)| (recode(&id), bytes));
        match previous::Ledger::restore(recode(&genesis), pages) {
            Ok(ledger) => Ok(Self::resuming(genesis, ledger)),
            Err(previous::RestoreError(page)) => Err(RestoreError(recode(&page))),
        }
    }

    fn resuming(genesis: Genesis, ledger: previous::Ledger) -> Self {
        Self { genesis, ballot: Ballot::new(FOUNDING_RULES, ledger.height()), ledger }
    }

    /// Applies the next finalized block, and says whether it brought the (2f+1)th vote.
    /// `check` runs the block's signature checks, on as many threads as it likes.
    pub fn apply(
        &mut self,
        (height, digest): (u64, [u8; 32]),
        transactions: &[Bytes],
        is_handover: bool,
        check: impl FnOnce(Vec<Precheck>) -> Vec<Genuine>,
    ) -> bool {
        let before = self.ledger.clone();
        let (committee, network) = (self.committee(), &self.genesis.key);
        let is_carried =
            self.ballot.count((height, is_handover), transactions, &committee, network);
        if is_handover {
            self.ledger.hand_over(height, digest, transactions);
        } else {
            let genuine = check(self.ledger.prechecks(transactions)).into_iter().collect();
            self.ledger.apply_prechecked(height, digest, transactions, genuine);
        }
        self.ledger.update_digest(&before);
        is_carried
    }

    /// What the next block's votes must say.
    pub fn ready(&self) -> Ready {
        self.ballot.wanted
    }

    /// This verifier's vote, as a transaction.
    pub fn vote(&self, key: &SecretKey) -> Bytes {
        self.ready().signed(&self.genesis.key, key)
    }

    /// If nodes and gateways may still be catching up with a restore from a backup, the last window
    /// of that. Only the previous release can finish it.
    pub fn unfinished_restore(&self) -> Option<u32> {
        let last = self.ledger.head.restored_in.0 + self.genesis.profile.trash_windows;
        self.ledger.is_soon_after_restore().then_some(last)
    }

    /// The same state under release 0.2's rules. It depends on nothing else.
    pub fn migrate(self) -> Ledger {
        migration::migrate(self.genesis, self.ledger)
    }

    /// See [`Ledger::height`].
    pub fn height(&self) -> u64 {
        self.ledger.height()
    }

    /// See [`Ledger::rules_version`].
    pub fn rules_version(&self) -> u32 {
        self.ledger.rules_version()
    }

    /// See [`Ledger::digest`].
    pub fn digest(&self) -> [u8; 32] {
        self.ledger.digest()
    }

    /// See [`Ledger::committee`].
    pub fn committee(&self) -> Committee {
        recode(self.ledger.committee())
    }

    /// See [`Ledger::next_committee`].
    pub fn next_committee(&self) -> Option<Committee> {
        recode(&self.ledger.next_committee())
    }
}

/// Converts between a frozen type and a live one that has the same encoding.
fn recode<T: DeserializeOwned>(value: &impl Serialize) -> T {
    codec::decode(&codec::encode(value)).expect("a change of format has its step in the migration")
}
