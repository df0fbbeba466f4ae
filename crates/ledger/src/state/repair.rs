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
    pub(crate) circumstances: Circumstances,
    /// The lost segments, for which it seals zeros.
    pub(crate) placeholders: SegmentSet,
    pub(crate) began: Tick,
    pub(crate) expires: Tick,
    /// How many demands its node has made for it.
    pub(crate) demands: u32,
    /// `None` until it is committed.
    pub(crate) progress: Option<Progress>,
}

/// How the old replica's node stood when a repair began. What it does later cannot lower its charge.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Circumstances {
    /// It was in maintenance, and another replica had failed. This spares it the repair fee.
    pub(crate) in_maintenance: bool,
    /// It had an unsealed tail, and had neither been silent lately nor given the replica up. So it
    /// could have sealed it, and chose not to. Any silence counts, since short outages can bring a
    /// replica due, and a cheater gains nothing by one that it would not gain by giving up.
    pub(crate) neglected_tail: bool,
}
