//! Repairs that are under way.

use crate::protocol::{NodeId, SegmentSet, Tick};
use serde::{Deserialize, Serialize};

use super::Progress;

/// A new replica that is neither saved nor refused yet. Its sector is closed, and so cannot change.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repair {
    /// Who is making it.
    pub node: NodeId,
    /// The number of the replica whose seat it is to take.
    pub replaces: u32,
    /// Whether that one was to be replaced at its node's expense when this began.
    pub was_due: bool,
    /// Whether its node was then in maintenance, and another replica had failed, which spares it the fee.
    pub is_spared_the_fee: bool,
    /// The lost segments, for which it seals zeros.
    pub placeholders: SegmentSet,
    pub began: Tick,
    pub expires: Tick,
    /// How many demands its node has made for it.
    pub demands: u32,
    /// `None` until it is committed.
    pub progress: Option<Progress>,
}
