//! Nodes and gateways witness how far the ledger's log has come, so that verifiers which are all put
//! back to an older copy find out.

use serde::{Deserialize, Serialize};

use super::call;
use super::verifier::Endorsed;
use crate::{Certified, Statement};

/// The log has this block at this height.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogMark {
    /// The block's height.
    pub height: u64,
    /// Its digest, which commits to the blocks before it.
    pub block: [u8; 32],
}

impl Statement for LogMark {
    const KIND: &'static str = "log mark 1";
}

/// One verifier asks another for its share of a mark's certificate. `None` means to ask again.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct CertifyMark {
    /// The block's height.
    pub height: u64,
}

call!(CertifyMark, "verifier/mark/1" => Option<Endorsed<LogMark>>);

/// A witness shows a verifier the mark that it holds. It gets the verifier's latest in return, unless
/// the verifier has not reached the one shown or has another block there.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Testify(pub Option<Certified<LogMark>>);

call!(Testify, "verifier/testify/1" => Option<Certified<LogMark>>);

/// Asks a node for the mark that it holds.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct RecallMark;

call!(RecallMark, "node/mark/1" => Option<Certified<LogMark>>);
