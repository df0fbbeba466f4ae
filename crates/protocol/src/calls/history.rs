//! How a gateway learns that what it remembers is from a fork of the ledger, or from its own past.

use serde::{Deserialize, Serialize};

use super::call;
use crate::{Signed, Statement};

/// Is this block on the log? A verifier waits until it has come so far. It says yes if it no longer
/// has its block of that height.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct HasBlock {
    /// The block's height.
    pub height: u64,
    /// Its digest.
    pub block: [u8; 32],
}

call!(HasBlock, "verifier/has-block/1" => Option<bool>);

/// How far one run of a gateway has come. The verifiers witness this, as the gateway does their logs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The run.
    pub run: u64,
    /// It rises as the run goes on.
    pub count: u64,
    /// Tells apart two stamps with one count, of which one was made after a return to a snapshot.
    pub nonce: u64,
}

impl Statement for Stamp {
    const KIND: &'static str = "stamp 1";
}

/// Shows a verifier a stamp. It replies with the first that it was shown of that run's highest count.
/// It keeps stamps across restarts, and replies however far behind the ledger it is.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ShowStamp(pub Signed<Stamp>);

call!(ShowStamp, "verifier/stamp/1" => Option<Signed<Stamp>>);
