//! Telling the ledger which release this node runs, without which it gets no new work after an upgrade.

use std::sync::Arc;

use protocol::calls::release::ReleaseOf;
use protocol::calls::report::StatusOf;
use protocol::{Action, Release};

use crate::Node;
use crate::error::Setback;

impl Node {
    /// Once the ledger has the release, this never returns.
    pub(super) async fn announce_release(self: Arc<Self>) -> Result<(), Setback> {
        let Some(_registered) = self.ask(StatusOf(self.key())).await? else { return Ok(()) };
        if self.ask(ReleaseOf(self.key())).await? != Some(Release::current()) {
            self.network.submit(Action::AnnounceRelease(Release::current())).await?;
        }
        std::future::pending().await
    }
}
