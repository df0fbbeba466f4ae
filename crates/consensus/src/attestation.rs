//! What verifiers say that executing the blocks led to. Consensus carries these statements and
//! authenticates their authors. It never judges them, so a false one cannot make a block invalid.

use std::collections::BTreeMap;

use protocol::PublicKey;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

/// The state that the blocks up to a height led to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    /// The last block executed.
    pub height: u64,
    /// The version of the rules in force.
    pub rules: u32,
    /// The state digest.
    pub digest: [u8; 32],
}

/// Passes attestations between the application and consensus.
#[derive(Clone, Default)]
pub(crate) struct Attestations {
    /// What we tell our peers.
    pub ours: watch::Sender<Option<Attestation>>,
    /// What we put in the blocks that we propose.
    pub for_blocks: watch::Sender<Option<Attestation>>,
    /// What each peer last told us.
    pub theirs: watch::Sender<BTreeMap<PublicKey, Attestation>>,
}
