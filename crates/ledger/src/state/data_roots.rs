//! The data roots of the sectors that have no tail. They are most of a ledger's bytes, and no rule
//! reads them, so a verifier [drops](Ledger::drop_stored_roots) those that its checkpoint has.
//!
//! The ledger then knows only which sectors have roots, which is all that the digest needs: a row is
//! written once, when its tail ends, and removed once. Whoever needs a dropped row reads its page,
//! checks it, and [puts it back](Ledger::with_stored_page) into a clone. Any stored version of the
//! page that has the row will do.

use std::collections::BTreeSet;
use std::sync::Arc;

use codec::Malformed;
use proof::DataRoot;
use protocol::SectorId;

use super::packed::PackedSet;
use super::pages::{Key, decode_rows};
use super::{DATA_ROOTS_TABLE, Ledger, PageId, RestoreError, Table};

type Roots = Arc<[DataRoot]>;

#[derive(Clone, Default)]
pub(crate) struct DataRoots {
    listed: PackedSet<SectorId>,
    /// The listed rows that have not been dropped.
    in_memory: Table<SectorId, Roots>,
}

impl DataRoots {
    pub(crate) fn get(&self, id: SectorId) -> Option<&Roots> {
        self.in_memory.get(id)
    }

    pub(crate) fn insert(&mut self, id: SectorId, roots: Roots) {
        self.listed.insert(id, ());
        self.in_memory.insert(id, roots);
    }

    pub(crate) fn remove(&mut self, id: SectorId) {
        self.listed.remove(id);
        self.in_memory.remove(id);
    }

    #[cfg(feature = "laboratory")]
    pub(crate) fn iter(&self) -> impl Iterator<Item = (SectorId, &Roots)> {
        self.in_memory.iter()
    }

    fn is_dropped(&self, id: SectorId) -> bool {
        self.listed.contains(id) && !self.in_memory.contains(id)
    }

    pub(super) fn changed_pages(&self, earlier: Option<&Self>) -> Vec<u64> {
        self.listed.changed_pages(earlier.map(|earlier| &earlier.listed))
    }

    /// No row may have been dropped since `earlier`.
    pub(super) fn visit_changes(
        &self,
        earlier: &Self,
        mut visit: impl FnMut(SectorId, Option<&Roots>),
    ) {
        let mut changed = BTreeSet::new();
        self.listed.visit_changes(&earlier.listed, |id, _| _ = changed.insert(id));
        self.in_memory.visit_changes(&earlier.in_memory, |id, _| _ = changed.insert(id));
        changed.into_iter().for_each(|id| visit(id, self.get(id)));
    }

    pub(super) fn has_dropped_from(&self, number: u64) -> bool {
        self.listed.rows_on(number).into_iter().flatten().any(|(id, ())| self.is_dropped(id))
    }

    pub(super) fn encode_page(&self, number: u64) -> Option<Vec<u8>> {
        assert!(!self.has_dropped_from(number), "a page's dropped rows are put back first");
        self.in_memory.encode_page(number)
    }

    pub(super) fn restore_page(&mut self, number: u64, bytes: &[u8]) -> Result<(), Malformed> {
        self.list_page(number, bytes)?;
        self.in_memory.restore_page(number, bytes)
    }

    /// Restores a page with all of its rows dropped.
    pub(super) fn list_page(&mut self, number: u64, bytes: &[u8]) -> Result<(), Malformed> {
        let rows = decode_rows::<SectorId, Vec<DataRoot>>(number, bytes)?;
        self.listed.add_page(number, &Vec::from_iter(rows.iter().map(|(id, _)| (*id, ()))))
    }

    pub(super) fn absorb(&mut self, other: Self) -> Result<(), u64> {
        self.listed.absorb(other.listed)?;
        self.in_memory.absorb(other.in_memory)
    }
}

impl PageId {
    /// Whether a ledger may drop this page's rows from memory.
    pub fn may_be_dropped(self) -> bool {
        self.table == DATA_ROOTS_TABLE
    }
}

impl Ledger {
    /// Frees the data roots that an earlier clone has, once that clone's pages are stored. This
    /// changes no page and no digest, as long as it is done between blocks.
    pub fn drop_stored_roots(&mut self, stored: &Self) {
        let ours = &mut self.tables.data_roots.in_memory;
        for (id, roots) in stored.tables.data_roots.in_memory.iter() {
            if ours.get(id) == Some(roots) {
                ours.remove(id);
            }
        }
    }

    /// The stored page without which this ledger cannot answer about a sector's data roots.
    pub fn page_needed_for(&self, sector: SectorId) -> Option<PageId> {
        let page = PageId { table: DATA_ROOTS_TABLE, number: sector.page() };
        self.tables.data_roots.is_dropped(sector).then_some(page)
    }

    /// Whether some of this page's rows are only in the store.
    pub fn has_dropped_from(&self, id: PageId) -> bool {
        id.may_be_dropped() && self.tables.data_roots.has_dropped_from(id.number)
    }

    /// A clone that has back those of its dropped rows that are on this page. The bytes must be
    /// known to be those of an earlier or later state of the same ledger.
    pub fn with_stored_page(&self, id: PageId, bytes: &[u8]) -> Result<Self, RestoreError> {
        let rows = decode_rows(id.number, bytes).ok().filter(|_| id.may_be_dropped());
        let mut ledger = self.clone();
        for (sector, roots) in rows.ok_or(RestoreError(id))? {
            if self.tables.data_roots.is_dropped(sector) {
                ledger.tables.data_roots.in_memory.insert(sector, roots);
            }
        }
        Ok(ledger)
    }
}
