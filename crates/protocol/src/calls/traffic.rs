//! How much of its link a node uses. Only the node knows, and nothing checks its word.

use serde::{Deserialize, Serialize};

use crate::Call;

/// Anyone asks a node for its [`Traffic`].
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct GetTraffic;

impl Call for GetTraffic {
    const NAME: &'static str = "node/traffic/1";
    type Reply = Traffic;
}

/// A node's traffic since it started. The counts advance only once a window, so that a stranger
/// cannot watch single reads and uploads in them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// Proofs, reads, and segments for verifiers and repairers.
    pub sent_bytes: u64,
    /// Challenges, uploads, and segments to repair.
    pub received_bytes: u64,
    /// The time that they cover. It is 0 during the node's first window.
    pub elapsed_s: u64,
}
