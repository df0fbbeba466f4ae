//! Putting a vote to the ledger.

use std::time::{Duration, Instant};

use consensus::Class;
use protocol::{Action, SecretKey, Signed, Transaction, Vote};

use crate::shared::Head;

/// A vote that the ledger does not show is submitted again after this long.
pub(crate) const RESUBMIT_AFTER: Duration = Duration::from_secs(1);

/// Whether it is time to submit a vote. If so, it will be again after [`RESUBMIT_AFTER`].
pub(crate) fn is_due(submit_at: &mut Instant, now: Instant) -> bool {
    let due = *submit_at <= now;
    if due {
        *submit_at = now + RESUBMIT_AFTER;
    }
    due
}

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
