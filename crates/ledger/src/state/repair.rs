//! Repairs that are under way.

use protocol::{NodeId, SegmentSet, Tick};
use serde::{Deserialize, Serialize};

use super::Progress;

/// A new replica that is neither saved nor refused yet. Its sector is closed, and so cannot change.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Repair {
    /// Who is making it.
    pub(crate) node: NodeId,
    /// The number of the replica whose seat it is to take.
    pub(crate) replaces: u32,
    /// Whether that one was to be replaced at its node's expense when this began.
    pub(crate) was_due: bool,
    /// Whether its node was then in maintenance, and another replica had failed, which spares it the fee.
    pub(crate) is_spared_the_fee: bool,
    /// The lost segments, for which it seals zeros.
    pub(crate) placeholders: SegmentSet,
    pub(crate) began: Tick,
    pub(crate) expires: Tick,
    /// How many demands its node has made for it.
    pub(crate) demands: u32,
    /// `None` until it is committed.
    pub(crate) progress: Option<Progress>,
}
