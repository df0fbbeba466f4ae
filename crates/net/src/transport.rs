//! Calls that touch no socket, for a simulation.

use bytes::Bytes;
use futures::future::BoxFuture;
use protocol::Peer;

use crate::Error;

/// Carries a client's calls in place of its connections.
pub trait Transport: Send + Sync {
    /// Delivers an encoded call of this name at most once, and gives the encoded reply.
    fn deliver(
        &self,
        peer: &Peer,
        name: &'static str,
        request: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, Error>>;
}
