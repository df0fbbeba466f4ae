//! What is measured of one verifier.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// What a keeper measured.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Figures {
    pub(crate) cost: Cost,
    /// From its kill until it has judged a slot again.
    pub(crate) restart_s: Option<f64>,
    /// The same, with an empty disk.
    pub(crate) rejoin_s: Option<f64>,
}

/// Over the time that a verifier was running, its returns included.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Cost {
    pub(crate) mean_cores: f64,
    pub(crate) busiest_10_s_cores: f64,
    pub(crate) peak_gib: f64,
    pub(crate) proofs_mbit_s: f64,
    /// To the next power of two.
    pub(crate) longest_block_s: f64,
    pub(crate) cores_by_thread: BTreeMap<String, f64>,
    pub(crate) abstentions: BTreeMap<String, f64>,
}
