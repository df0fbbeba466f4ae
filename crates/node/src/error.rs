//! Why a node stops, or has to try something again.

use std::io;

use client::{NoAnswer, ReadError, SubmitError};

use crate::ConfigError;
use crate::store::{OpenError, StoreError};

/// Why a node could not start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The key file or the network file cannot be used.
    #[error(transparent)]
    File(#[from] daemon::FileError),
    /// The network's segments have a size that cannot be proved.
    #[error("the network file's profile cannot be used: {0}")]
    Profile(#[from] proof::Error),
    /// The first disk cannot be used.
    #[error(transparent)]
    Disk(#[from] OpenError),
    /// The folders of pads and masked batches cannot be used.
    #[error("cannot open the pads and masked batches in `data_dir`: {0}")]
    Tails(io::Error),
    /// See [`ConfigError`].
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// An address is taken, or is not this machine's.
    #[error(transparent)]
    Listen(#[from] daemon::ListenError),
    /// The system will not start more threads.
    #[error("cannot start the threads that prove and serve: {0}")]
    Threads(io::Error),
}

/// Why background work has to be tried again.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Setback {
    #[error(transparent)]
    Ledger(#[from] NoAnswer),
    #[error(transparent)]
    Submit(#[from] SubmitError),
    #[error(transparent)]
    Source(#[from] ReadError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the seal was not made")]
    Unsealed,
}
