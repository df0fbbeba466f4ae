//! Why a node stops.

use std::io;

use crate::ConfigError;
use crate::store::OpenError;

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
    /// See [`ConfigError`].
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// An address is taken, or is not this machine's.
    #[error(transparent)]
    Listen(#[from] daemon::ListenError),
    /// The system will not start more threads.
    #[error("cannot start the threads that prove: {0}")]
    Threads(io::Error),
}
