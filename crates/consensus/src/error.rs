//! What can go wrong.

use std::io;

/// Why consensus could not start or go on.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Peers no longer keep the next block. Stop, fetch a newer checkpoint and start from that.
    #[error("the next block is no longer kept; a newer checkpoint is needed")]
    Behind,
    /// The next finalized block does not follow the anchor that consensus was started from.
    #[error("the checkpoint is not part of this network's history")]
    Diverged,
    /// A configuration, committee or anchor that cannot be used.
    #[error("invalid {0}")]
    Invalid(String),
    /// The listening address is taken, or is not this machine's.
    #[error(
        "cannot listen for other verifiers: {0}; stop what is using that port, or change `consensus_listen`"
    )]
    Listen(io::Error),
    /// The data folder or the secrets folder failed, or is damaged.
    #[error("consensus storage failed: {0}")]
    Disk(#[from] io::Error),
    /// Consensus has ended, and the log says why.
    #[error("consensus has stopped")]
    Stopped,
}

impl Error {
    pub(crate) fn disk(cause: impl ToString) -> Self {
        Self::Disk(io::Error::other(cause.to_string()))
    }

    pub(crate) fn key_generation(cause: impl std::fmt::Display) -> Self {
        Self::Invalid(format!("key generation: {cause}"))
    }
}

/// Why a transaction was not taken.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    /// It is over [`MAX_TRANSACTION_BYTES`](crate::MAX_TRANSACTION_BYTES).
    #[error("the transaction is too large")]
    TooLarge,
    /// Too many of its class are waiting. Try again later.
    #[error("too many transactions are waiting")]
    Full,
}
