//! Who acts for a gateway's key.

use crate::protocol::Leeway;
use crate::protocol::{LeaseId, Tick};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub id: LeaseId,
    /// The last tick before it lapses.
    pub until: Tick,
    pub leeway: Option<Leeway>,
    /// Whether a rival has asked for it since it was last taken or kept.
    pub is_awaited: bool,
    /// Before this tick the key is taken to have two living catalogues, whichever has the lease.
    pub contested_until: Tick,
}

impl Lease {
    pub(crate) fn has_rival(&self, now: Tick) -> bool {
        self.is_awaited || now < self.contested_until
    }
}
