//! Telling other nodes from free keys, when those crowd the questions put to the ledger.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};

use daemon::lock;
use protocol::PublicKey;
use protocol::calls::report::GetStatus;
use tokio::sync::Notify;

use super::Setback;
use crate::Node;

/// The network's nodes. The list is long, so it is fetched only when it is needed.
#[derive(Default)]
pub(crate) struct Roll {
    nodes: Mutex<HashSet<PublicKey>>,
    needed: Notify,
}

impl Roll {
    /// The caller, if it is known to be a node. All others count as one.
    pub(crate) fn find(&self, caller: PublicKey) -> Option<PublicKey> {
        lock(&self.nodes).get(&caller).copied()
    }

    /// A caller has been turned away, who may be a node that is not yet listed.
    pub(crate) fn suspect_a_gap(&self) {
        self.needed.notify_one();
    }
}

impl Node {
    pub(super) async fn call_the_roll(self: Arc<Self>) -> Result<(), Setback> {
        self.roll.needed.notified().await;
        let status = self.ask(GetStatus).await?;
        *lock(&self.roll.nodes) = status.nodes.iter().map(|node| node.id).collect();
        Ok(())
    }
}
