//! Which release each node runs.
//!
//! Operators cannot all upgrade at once. A node on a release without lanes is challenged and paid as
//! ever, but is given no new sector and no repair, since it may not know what those now involve.

use protocol::{NodeId, PublicKey, Rejection, Release};

use super::membership::require_text;
use crate::Ledger;

const MAX_VERSION_BYTES: usize = 32;

impl Ledger {
    pub(super) fn announce_release(
        &mut self,
        key: PublicKey,
        release: Release,
    ) -> Result<(), Rejection> {
        let node = self.as_node(key)?;
        require_text(&release.version, MAX_VERSION_BYTES)?;
        self.tables.releases.insert(node, release);
        Ok(())
    }

    pub(super) fn is_outdated(&self, node: NodeId) -> bool {
        self.tables.releases.get(node).is_some_and(Release::is_outdated)
    }
}
