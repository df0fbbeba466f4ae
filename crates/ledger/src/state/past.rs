//! What is left of the restores that rolled a ledger back under release 0.1.
//!
//! Each restore began a numbered *history*, which skipped the ids that the lost one may have used.
//! Only the migration writes these records, and they are empty in a network that was never restored.

use std::collections::BTreeMap;
use std::ops::Range;

use protocol::{NodeId, SectorId, Window};
use serde::{Deserialize, Serialize};

use crate::Ledger;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PastRestores {
    /// Where the last history's ids, ticks and versions of tails start.
    pub(crate) first_id: u64,
    /// Where its replica numbers start, in the sectors that it inherited.
    pub(crate) first_number: u32,
    /// For each restore, the sector ids that it skipped.
    pub(crate) skipped: Vec<Range<SectorId>>,
    /// For each restore, oldest first, the verdicts that are labelled with its number.
    pub(crate) labels: Vec<VerdictLabel>,
}

/// The verdicts that were yet to be given when a history began.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct VerdictLabel {
    history: u8,
    /// The window that was open.
    from: Window,
    /// The nodes whose verdicts were delayed, each from an earlier window.
    delayed: BTreeMap<NodeId, Window>,
}

impl PastRestores {
    /// The history in which a node's verdict on a window was given.
    pub(crate) fn history_of_verdict(&self, node: NodeId, window: Window) -> u8 {
        let is_since = |it: &&VerdictLabel| *it.delayed.get(&node).unwrap_or(&it.from) <= window;
        self.labels.iter().rfind(is_since).map_or(0, |it| it.history)
    }

    /// The first id from `sector` on that was not skipped.
    pub(crate) fn first_unskipped(&self, sector: SectorId) -> SectorId {
        self.skipped.iter().fold(sector, |at, ids| if ids.contains(&at) { ids.end } else { at })
    }

    /// The number from which this sector's repairs count.
    pub(crate) fn first_number_in(&self, sector: SectorId) -> u32 {
        if self.is_inherited(sector) { self.first_number } else { 0 }
    }

    fn is_inherited(&self, sector: SectorId) -> bool {
        sector.0 < self.first_id
    }
}

impl Ledger {
    /// Whether a lost history may have opened this sector, appended to it or moved it. A lab may
    /// hold a receipt for that, so nodes keep whatever they have of it.
    pub(crate) fn may_hold_lost_data(&self, sector: SectorId) -> bool {
        let past = &self.head.past;
        past.first_unskipped(sector) != sector
            || self.tables.open_at_backup.contains(sector)
            || (past.is_inherited(sector) && self.tables.sectors.contains(sector))
    }
}
