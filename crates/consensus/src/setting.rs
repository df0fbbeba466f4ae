//! What lasts from start to stop, whichever committee is in office.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use bytes::Bytes;
use tokio::sync::watch;

use crate::attestation::Attestations;
use crate::backlog::Backlog;
use crate::pool::SharedPool;
use crate::secrets::Secrets;
use crate::types::{Context, Key, Signer};
use crate::{Config, Status};

pub(crate) struct Setting {
    pub config: Config,
    pub me: Key,
    pub signer: Signer,
    pub secrets: Secrets,
    /// The runtimes whose storage is the data folder and the secrets folder.
    pub context: Context,
    pub votes_context: Context,
    pub pool: Arc<SharedPool>,
    pub backlog: Backlog,
    pub discard_below: Arc<AtomicU64>,
    /// What our next block should carry for a resharing.
    pub dealer_log: watch::Sender<Bytes>,
    pub attestations: Attestations,
    pub status: watch::Sender<Status>,
}
