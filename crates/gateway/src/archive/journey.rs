//! When a segment reached each stage on its way to a receipt.

use tokio::time::Instant;

/// The moments of the append that was saved.
#[derive(Debug, Clone, Copy)]
pub(super) struct Stamps {
    pub(super) sent: Instant,
    pub(super) committed: Instant,
    pub(super) admitted: Instant,
    pub(super) certified: Instant,
}

/// Each stage that a batch went through, in order, with the moment at which it ended.
#[derive(Debug, Clone, Copy)]
pub(super) struct Journey(pub(super) [(&'static str, Instant); 6]);
