//! Reading the ledger.

mod clients;
mod directory;
mod duties;
mod lanes;
mod nodes;
mod people;
mod release;
mod tails;

use protocol::calls::question::Question;
use protocol::{Tick, Transaction};

pub use directory::Directory;
pub(crate) use duties::Origin;
pub use duties::Summons;

/// The ledger can answer this question. Ledgers at the same height give the same answer.
pub trait Answers<Q: Question> {
    /// `None` means not yet: a later block may bring the answer.
    fn answer(&self, question: &Q) -> Option<Q::Answer>;
}

/// Whether the outcomes of transactions with this expiry have been dropped.
pub(crate) fn is_forgotten(expires: Tick, now: Tick) -> bool {
    expires.after(Transaction::MAX_LIFE_TICKS) < now
}
