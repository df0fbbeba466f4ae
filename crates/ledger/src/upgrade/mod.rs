//! Changing the rules of a running ledger.
//!
//! A new build executes blocks under the previous release's rules, and its verifier votes [`Ready`].
//! After the block that brings the (2f+1)th vote, `migration` turns the state into this release's.
//! This module is the only one that imports the frozen rules.

mod migration;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use bytes::Bytes;
use protocol::{Committee, Genesis, RULES_VERSION, SecretKey, Signed, Statement};
use rules_9 as previous;
pub use rules_9::{Genuine, Precheck};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Ledger, PageId, RestoreError};

/// The versions of the rules that this build can upgrade from.
pub const PREVIOUS_RULES: RangeInclusive<u32> = 8..=9;

/// The page that every checkpoint of the previous release has, and none of this one's.
pub const PREVIOUS_HEAD: PageId = PageId { table: 0, number: 8 };

/// Votes are counted afresh after each multiple of this height, and after each handover.
///
/// The count cannot be part of the state, which must stay what the previous release computes. That
/// release checkpoints only at multiples of 256 and at handovers, so every verifier still counts
/// the same votes, wherever it resumed. And the vote of one that has gone back soon lapses.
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

/// A ledger that is still under the previous release's rules. It answers nothing.
#[derive(Clone)]
pub struct PreviousLedger {
    genesis: Genesis,
    ledger: previous::Ledger,
    ballot: u64,
    /// The seats that have voted in that ballot.
    ready: BTreeSet<usize>,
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
        Self { genesis, ballot: ledger.height(), ledger, ready: BTreeSet::new() }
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
        let is_carried = self.count_votes(transactions) && !is_handover;
        if is_handover {
            self.ledger.hand_over(height, digest, transactions);
        } else {
            let genuine = check(self.ledger.prechecks(transactions)).into_iter().collect();
            self.ledger.apply_prechecked(height, digest, transactions, genuine);
        }
        self.ledger.update_digest(&before);
        if is_handover || height.is_multiple_of(BALLOT_BLOCKS) {
            (self.ballot, self.ready) = (height, BTreeSet::new());
        }
        is_carried
    }

    fn count_votes(&mut self, transactions: &[Bytes]) -> bool {
        let (committee, wanted) = (self.committee(), self.ready());
        let had_quorum = self.ready.len() >= committee.quorum();
        let votes = transactions.iter().filter_map(|bytes| codec::decode(bytes).ok());
        for vote in votes.filter(|vote: &Signed<Ready>| vote.statement == wanted) {
            if let Some(seat) = committee.seat_of(&vote.author)
                && !self.ready.contains(&seat)
                && vote.is_genuine(&self.genesis.key)
            {
                self.ready.insert(seat);
            }
        }
        !had_quorum && self.ready.len() >= committee.quorum()
    }

    /// What the next block's votes must say.
    pub fn ready(&self) -> Ready {
        Ready { rules: RULES_VERSION, ballot: self.ballot }
    }

    /// This verifier's vote, as a transaction.
    pub fn vote(&self, key: &SecretKey) -> Bytes {
        codec::encode(&Signed::new(self.ready(), &self.genesis.key, key)).into()
    }

    /// If nodes and gateways may still be catching up with a restore from a backup, the last window
    /// of that. Only the previous release can finish it.
    pub fn unfinished_restore(&self) -> Option<u32> {
        let last = self.ledger.head.restored_in.0 + self.genesis.profile.trash_windows;
        self.ledger.is_soon_after_restore().then_some(last)
    }

    /// The same state under this release's rules. It depends on nothing else.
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
