//! What a node still has to prove of windows that have closed.

use std::ops::Range;

use protocol::{PublicKey, Window};
use serde::{Deserialize, Serialize};

/// One replica that was neither proved in time nor faulty when these windows closed.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Debt {
    pub(crate) windows: Range<Window>,
    /// Its length in each of them, added up. Their pay is still in escrow.
    pub(crate) segment_windows: u64,
    /// Who gets that back if it fails.
    pub(crate) owner: PublicKey,
}

/// A node that had debts when this window opened.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Arrears {
    /// Its verdicts wait from this window on.
    pub(crate) from: Window,
    /// What it has made up since, and is paid for when this window closes.
    pub(crate) made_up_segment_windows: u64,
}
