//! Room in our own memory for admissions' segments. When decoders die, all that they had in hand
//! comes back at once.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use daemon::lock;
use protocol::NodeId;
use tokio::sync::Semaphore;

const SEGMENTS: usize = 96;
/// A place is held for as long as the node takes to send. So many in each round trip are still
/// several times what it can seal.
pub(super) const SEGMENTS_PER_NODE: usize = 6;

pub(super) struct Room {
    all: Semaphore,
    /// One for each node that the ledger has named, so the ledger bounds it.
    shares: Mutex<HashMap<NodeId, Arc<Semaphore>>>,
}

impl Room {
    pub(super) fn new() -> Self {
        Self { all: Semaphore::new(SEGMENTS), shares: Mutex::default() }
    }

    /// Waits for a place for one of this node's segments, which is given back when dropped.
    pub(super) async fn place_for(&self, node: NodeId) -> impl Sized {
        let new_share = || Arc::new(Semaphore::new(SEGMENTS_PER_NODE));
        let share = lock(&self.shares).entry(node).or_insert_with(new_share).clone();
        (share.acquire_owned().await, self.all.acquire().await)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_dozen_nodes_whose_long_appends_hang_leave_room_for_others() {
        let room = Room::new();
        let asked = (0..12).flat_map(|node| [NodeId(node); 24]);
        let _held: Vec<_> = asked.map(|node| room.place_for(node).now_or_never()).collect();
        assert!(room.place_for(NodeId(12)).now_or_never().is_some());
    }
}
