//! What every remote call declares about itself.

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::PublicKey;

/// A request, and the reply that it expects.
pub trait Call: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// The path under which the call is served. A change of format gets a new name.
    const NAME: &'static str;
    /// The connection that carries it.
    const CLASS: TrafficClass = TrafficClass::Control;
    /// The most bytes that a server reads of the request.
    const MAX_REQUEST_BYTES: usize = 64 << 10;
    /// The most bytes that a caller reads of the reply.
    const MAX_REPLY_BYTES: usize = 64 << 10;
    /// The answer.
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

/// Each class has a connection of its own, so that a proof never waits behind a segment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum TrafficClass {
    /// Challenges, proofs and beacon shares: whatever runs against a deadline.
    Proof,
    /// Small questions and transactions.
    Control,
    /// Segments, ranges and ledger pages.
    Bulk,
    /// The one question that every read through a gateway waits for.
    Lease,
    /// The batches and votes that a receipt waits for. It has two connections, and leaves its longest
    /// requests to [`Self::Bulk`]. A call may arrive twice, so repeating it must change nothing.
    Receipt,
}

impl TrafficClass {
    /// Whether its bodies can take a slow link many seconds.
    pub fn has_long_bodies(self) -> bool {
        matches!(self, Self::Bulk | Self::Receipt)
    }
}

/// Someone who can be called.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Peer {
    /// The key that the other end must prove it holds.
    pub key: PublicKey,
    /// Where it listens, as `host:port`.
    pub address: String,
}
