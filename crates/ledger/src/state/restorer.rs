//! Putting a ledger together from its pages, on any number of threads.

use std::sync::{Mutex, PoisonError};

use protocol::{FOUNDING_RULES, Genesis, RULES_VERSION};

use super::{Head, Ledger, PageId, RestoreError, Tables, head_page};

/// Takes all of a ledger's pages, in any order. They must be known to be one ledger's pages: this
/// checks their form, and not that they agree with each other.
pub struct Restorer {
    /// Each call decodes into a clone of these, and takes the lock only to hand in the result.
    empty: Tables,
    restored: Mutex<(Option<Head>, Tables)>,
    drops_roots: bool,
}

impl Default for Restorer {
    fn default() -> Self {
        let empty = Tables::default();
        Self { restored: Mutex::new((None, empty.clone())), empty, drops_roots: false }
    }
}

impl Restorer {
    /// One whose ledger has [dropped](Ledger::drop_stored_roots) all of its data roots.
    pub fn dropping_roots() -> Self {
        Self { drops_roots: true, ..Self::default() }
    }

    /// Decodes some of the pages.
    pub fn add<B: AsRef<[u8]>>(
        &self,
        pages: impl IntoIterator<Item = (PageId, B)>,
    ) -> Result<(), RestoreError> {
        let (mut head, mut part) = (None, self.empty.clone());
        for (id, bytes) in pages {
            match (FOUNDING_RULES..=RULES_VERSION).any(|rules| id == head_page(rules)) {
                true => codec::decode(bytes.as_ref()).map(|decoded| head = Some(decoded)),
                false if self.drops_roots && id.may_be_dropped() => {
                    part.data_roots.list_page(id.number, bytes.as_ref())
                }
                false => part.restore_page(id, bytes.as_ref()),
            }
            .map_err(|_| RestoreError(id))?;
        }
        let restored = &mut *self.restored.lock().unwrap_or_else(PoisonError::into_inner);
        restored.0 = head.or(restored.0.take());
        restored.1.absorb(part)
    }

    /// The ledger, once every call to [`Self::add`] has succeeded.
    pub fn finish(self, genesis: Genesis) -> Result<Ledger, RestoreError> {
        let (head, tables) = self.restored.into_inner().unwrap_or_else(PoisonError::into_inner);
        let head = head.ok_or(RestoreError(head_page(RULES_VERSION)))?;
        Ok(Ledger::resuming(genesis, head, tables))
    }
}
