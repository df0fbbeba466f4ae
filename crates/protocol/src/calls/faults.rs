//! Why a node lost pay or collateral. The ledger keeps this, since the node may have been down.

use serde::{Deserialize, Serialize};

use super::asks;
use crate::{Credits, PublicKey, Window};

/// What went wrong for this node in the windows that [`super::report::HistoryOf`] covers, and so
/// far in the open one? Oldest first, and without those in which nothing did.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct FaultsOf(pub PublicKey);

asks!(FaultsOf, "ledger/faults/1" => Vec<(Window, Faults)>);

/// One node's troubles in one window. A faulty replica counts once, under its first fault.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Faults {
    /// Replicas that were challenged in a slot for which no usable proof came in time.
    pub silent: u32,
    /// Replicas that were challenged in a slot in which verifiers heard from hardly any node. That
    /// costs the window's pay, but never counts towards repair.
    pub unheard: u32,
    /// Replicas whose opening was missing or wrong, in a proof that came.
    pub unopened: u32,
    /// Replicas that were faulty because the node did not hand over a segment.
    pub unserved: u32,
    /// Replicas with a segment whose seal was not committed within a window of its first batch.
    pub overdue: u32,
    /// Replicas that had been given up, or had failed their full check.
    pub lost: u32,
    /// Replicas that were silent in announced maintenance, while their sectors' other two passed.
    pub maintenance: u32,
    /// Collateral that paid for replacing replicas which the node may still have.
    pub repair_fees: Credits,
    /// The rest of the collateral on those, which was suspended until the node proves its copies.
    pub suspended: Credits,
    /// Suspended collateral that was given back.
    pub redeemed: Credits,
    /// Collateral taken for replicas that were lost, or were not redeemed.
    pub forfeit_for_loss: Credits,
    /// Collateral taken for committing to bytes that were not the seal of the data.
    pub forfeit_for_forgery: Credits,
}

impl Faults {
    /// All the collateral that was taken for good.
    pub fn forfeits(&self) -> Credits {
        self.repair_fees + self.forfeit_for_loss + self.forfeit_for_forgery
    }
}
