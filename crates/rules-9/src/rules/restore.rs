//! Starting a new history from a backup.
//!
//! The history between the backup and the restore is lost, but nodes, gateways and receipts still
//! hold its results. The restored ledger cannot know what they are, so it reuses none of that
//! history's ids or beacons, and it releases nothing that the lost history may have wanted kept.

use crate::protocol::SectorId;

use crate::Ledger;

/// How many replica numbers each history has for a sector that it inherits.
const NUMBERS_PER_HISTORY: u32 = 1 << (u32::BITS - u8::BITS);

impl Ledger {
    /// Where this history's numbers for a sector's replicas start. A lost history may have given those
    /// below to repairs with other nodes or other contents, which the nodes still have or are making.
    pub(super) fn first_number_of_history(&self, sector: SectorId) -> u32 {
        match self.predates_restore(sector) && !self.has_previous_rules() {
            true => u32::from(self.head.history) * NUMBERS_PER_HISTORY,
            false => 0,
        }
    }

    /// The number that the next repair of this sector gets.
    pub(crate) fn next_number(&self, sector: SectorId) -> u32 {
        self.tables.sectors[sector].next_number.max(self.first_number_of_history(sector))
    }

    /// Whether a lost history may have saved something in this sector's replicas that this ledger
    /// does not know of. It may have opened the sector, appended to it, or moved it to other nodes.
    pub(crate) fn may_hold_lost_data(&self, sector: SectorId) -> bool {
        self.head.lost_sectors.iter().any(|lost| lost.contains(&sector))
            || self.tables.open_at_backup.contains(sector)
            || (self.predates_restore(sector) && self.tables.sectors.contains(sector))
    }

    /// Whether a missing replica of this sector may be one that a lost history told its node to
    /// delete. The nodes then have `trash_windows` in which such replicas are replaced at no cost.
    pub(super) fn may_have_been_released(&self, sector: SectorId) -> bool {
        self.predates_restore(sector) && self.is_soon_after_restore()
    }

    /// Whether nodes and gateways are still in the time that they have to catch up with a restore.
    pub fn is_soon_after_restore(&self) -> bool {
        !self.head.lost_sectors.is_empty()
            && self.head.window <= self.head.restored_in.after(self.profile().trash_windows)
    }

    fn predates_restore(&self, sector: SectorId) -> bool {
        self.head.lost_sectors.last().is_some_and(|lost| sector < lost.end)
    }
}
