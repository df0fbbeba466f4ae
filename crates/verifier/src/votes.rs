//! Putting a vote to the ledger.

use consensus::Class;
use protocol::{Action, SecretKey, Signed, Transaction, Vote};

use crate::shared::Head;

/// Until the next slot is judged a vote is the same bytes each time, so it waits in the pool only
/// once, however far the ledger lags.
pub(crate) fn submit(head: &Head, key: &SecretKey, vote: Vote) {
    let transaction = Transaction {
        expires: head.ledger.time().tick.after(Transaction::MAX_LIFE_TICKS / 2),
        salt: 0,
        action: Action::Vote(vote),
    };
    let signed = Signed::new(transaction, &head.ledger.genesis().key, key);
    if let Err(error) = head.consensus.submit(Class::Verifier, codec::encode(&signed).into()) {
        tracing::warn!(%error, "a vote must wait");
    }
}
