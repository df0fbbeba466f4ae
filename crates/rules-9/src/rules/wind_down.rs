//! The last thing that happens under these rules.

use std::mem::take;

use crate::Ledger;

impl Ledger {
    /// Leaves no upload in flight, and writes into the records what only these rules could derive.
    pub fn wind_down(&mut self) {
        self.mark_copies_in_doubt();
        // The owner is not to blame for this refusal, so it pays no fee.
        for sector in self.tables.batch_appends.keys().collect::<Vec<_>>() {
            let append = &mut self.tables.batch_appends[sector];
            let held = take(&mut append.escrow) + take(&mut append.surcharge);
            self.release_escrow(self.tables.sectors[sector].owner, held);
        }
        // Closing a sector refuses its append in flight, and completes its last segment.
        for sector in self.tables.open.keys().collect::<Vec<_>>() {
            self.close_sector(sector);
        }
        if self.head.history > 0 {
            for sector in self.tables.sectors.keys().collect::<Vec<_>>() {
                self.tables.sectors[sector].next_number = self.next_number(sector);
            }
        }
    }
}
