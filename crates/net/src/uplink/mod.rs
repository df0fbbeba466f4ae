//! Sharing a server's uplink among those who download from it.
//!
//! TCP divides a link by connection, and keys are free, so a reader with thousands of connections
//! would leave a proof one part in thousands. The server does not know its link's rate, so it
//! bounds what does not depend on the rate:
//!
//! - A connection needs a *permit* to send, and holds it until the peer has acknowledged every
//!   byte. So only a few connections compete with proofs at any moment.
//! - A connection with a permit has only as many unacknowledged bytes as it has lately delivered in
//!   a little over two round trips. So the queue at the link stays short, and a fast link is filled.
//!
//! A connection is paced for good once a handler has called [`send_as`] on it, and otherwise only
//! while it carries a reply that [`crate::Router::pace`] has picked.

mod shares;
mod socket;
mod window;

pub use shares::Principal;
pub(crate) use shares::Uplink;
pub(crate) use socket::{PacedReply, PacedSocket, Pacer};

use std::sync::Arc;

use crate::Refusal;

tokio::task_local! {
    /// The pacer of the connection whose call is being answered.
    pub(crate) static PACER: Arc<Pacer>;
}

/// From now on, takes whatever is sent on the calling connection out of this principal's share of
/// the uplink. A handler calls it before it does the work for a long reply. Outside a handler it
/// does nothing.
///
/// It fails if the principal has as many connections as it may, and no address has more of them
/// than the caller's.
pub fn send_as(principal: Principal) -> Result<(), Refusal> {
    PACER.try_with(|pacer| pacer.pace_for_good(principal)).unwrap_or(Ok(()))
}
