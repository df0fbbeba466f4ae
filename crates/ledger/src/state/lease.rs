//! Who acts for a gateway's key.

use protocol::calls::question::{Leeway, Unheeded};
use protocol::{LeaseId, Tick};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lease {
    pub(crate) id: LeaseId,
    /// The last tick before it lapses.
    pub(crate) until: Tick,
    pub(crate) leeway: Option<Leeway>,
    /// Whether a rival has asked for it since it was last taken or kept.
    pub(crate) is_awaited: bool,
    /// Before this tick the key is taken to have two living catalogues, whichever has the lease.
    pub(crate) contested_until: Tick,
}

impl Lease {
    pub(crate) fn has_rival(&self, now: Tick) -> bool {
        self.is_awaited || now < self.contested_until
    }
}

/// The verifiers that a key's gateways have stopped heeding.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct UnheededByLease {
    /// As the holder of the lease has said.
    pub(crate) now: Option<Unheeded>,
    /// As the holder of the one before it had.
    pub(crate) before: Option<Unheeded>,
}
