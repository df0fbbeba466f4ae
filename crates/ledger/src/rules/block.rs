//! Applying a block, at a cost that a lying leader cannot raise by much.
//!
//! Consensus does not look inside transactions, so a liar's own blocks may hold anything. Signature
//! checks are most of a block's cost, and only so many of them may lead to nothing.

use std::collections::HashMap;

use bytes::Bytes;
use protocol::{Action, PublicKey, Rejection, Signed, Transaction};

use crate::{Ledger, Precheck};

/// Honest leaders screen what they propose, so their blocks have no forgeries at all.
const MAX_FORGERIES: u32 = 64;
/// After this many that changed nothing, an author's other transactions in the block are passed over.
const MAX_USELESS_PER_AUTHOR: u32 = 64;
/// Signatures are checked ahead for this many at a time, so that the limits hold for those checks too.
const PRECHECKED_AT_ONCE: usize = 256;

/// How much of a block was looked at.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Applied {
    /// All of it.
    Whole,
    /// It had so many forgeries that the rest was passed over. Honest ones must be offered again.
    CutShort,
}

/// The signature checks in one block that led to nothing.
#[derive(Default)]
struct Waste {
    forgeries: u32,
    useless: HashMap<PublicKey, u32>,
}

impl Waste {
    fn allows(&self, author: &PublicKey) -> bool {
        self.forgeries < MAX_FORGERIES
            && self.useless.get(author).is_none_or(|&count| count < MAX_USELESS_PER_AUTHOR)
    }
}

impl Ledger {
    /// Applies the next finalized block. Whatever is not a valid transaction is passed over.
    pub fn apply(&mut self, height: u64, digest: [u8; 32], transactions: &[Bytes]) -> Applied {
        self.apply_prechecked(height, digest, transactions, |_, _| ())
    }

    /// Like [`Ledger::apply`], with the same result. `check` may call [`Ledger::precheck`] on many threads.
    pub fn apply_prechecked(
        &mut self,
        height: u64,
        digest: [u8; 32],
        transactions: &[Bytes],
        check: impl FnMut(&Self, &[Precheck]),
    ) -> Applied {
        let applied = self.apply_transactions(height, digest, transactions, check);
        self.count_ready(transactions, false);
        applied
    }

    pub(super) fn apply_transactions(
        &mut self,
        height: u64,
        digest: [u8; 32],
        transactions: &[Bytes],
        mut check: impl FnMut(&Self, &[Precheck]),
    ) -> Applied {
        (self.head.height, self.head.block) = (height, digest);
        let (mut waste, mut applied) = (Waste::default(), Applied::Whole);
        for some in transactions.chunks(PRECHECKED_AT_ONCE) {
            let decoded = some.iter().filter_map(|bytes| codec::decode(bytes).ok());
            let known =
                decoded.filter(|it: &Signed<Transaction>| self.knows_action(&it.statement.action));
            let some: Vec<_> = known.filter(|it| waste.allows(&it.author)).collect();
            check(self, &self.prechecks(&some));
            some.into_iter().for_each(|transaction| self.apply_one(transaction, &mut waste));
            if waste.forgeries == MAX_FORGERIES {
                applied = Applied::CutShort;
                break;
            }
        }
        self.open_slots();
        self.challenge_queued();
        applied
    }

    fn apply_one(&mut self, transaction: Signed<Transaction>, waste: &mut Waste) {
        let author = transaction.author;
        if !waste.allows(&author) || self.is_moot(&transaction) {
            return;
        }
        let Ok(toll) = self.check_cheaply(&transaction) else { return };
        let is_useless = match self.check_costly(toll, &transaction) {
            Err(Rejection::Forged) => return waste.forgeries += 1,
            Err(_) => true,
            Ok(()) => {
                let is_vote = matches!(transaction.statement.action, Action::Vote(_));
                let vote = is_vote.then(|| transaction.clone());
                self.take_toll(author, toll);
                self.execute(transaction);
                // A vote that was counted is moot from then on.
                vote.is_some_and(|vote| !self.is_moot(&vote))
            }
        };
        *waste.useless.entry(author).or_default() += u32::from(is_useless);
    }
}
