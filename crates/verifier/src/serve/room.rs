//! The room for connections and waiting calls, which grows with the ledger's number of nodes.
//! Only the treasury admits nodes, so no caller can raise it.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use rustix::process::{Resource, getrlimit};
use tokio::sync::{Semaphore, watch};
use tokio::time::sleep;

use super::Desk;

const LEAST_PROMPT_CALLS: usize = 16_384;
const PROMPT_CALLS_PER_NODE: usize = 5;
/// A node with lanes has three connections to us, and strangers may take only half of the files.
const OPEN_FILES_PER_NODE: u64 = 6;

/// Places for the calls that wait for the next block, of all callers together.
pub(super) struct PromptCalls {
    places: Semaphore,
    in_all: AtomicUsize,
}

impl Default for PromptCalls {
    fn default() -> Self {
        Self { places: Semaphore::new(LEAST_PROMPT_CALLS), in_all: LEAST_PROMPT_CALLS.into() }
    }
}

impl Deref for PromptCalls {
    type Target = Semaphore;

    fn deref(&self) -> &Semaphore {
        &self.places
    }
}

impl PromptCalls {
    pub(super) fn waiting(&self) -> usize {
        self.in_all.load(Ordering::Relaxed).saturating_sub(self.places.available_permits())
    }

    fn grow_for(&self, nodes: usize) {
        let wanted = nodes * PROMPT_CALLS_PER_NODE;
        let had = self.in_all.fetch_max(wanted, Ordering::Relaxed);
        self.places.add_permits(wanted.saturating_sub(had));
    }
}

/// Never returns. The count stays as it was while there is no ledger.
pub(super) async fn follow_the_ledger(desk: Arc<Desk>, nodes: watch::Sender<usize>) {
    loop {
        let count = desk.shared.head().map_or(0, |head| head.ledger.node_count());
        if count > *nodes.borrow() {
            nodes.send_replace(count);
            desk.prompt_calls.grow_for(count);
            let needed = count as u64 * OPEN_FILES_PER_NODE;
            if let Some(limit) = getrlimit(Resource::Nofile).current.filter(|&it| it < needed) {
                tracing::warn!(
                    nodes = count,
                    limit,
                    "some nodes may lose their connections: let this verifier open {needed} files \
                     or more, with `LimitNOFILE` or `ulimit -n`, and restart it"
                );
            }
        }
        sleep(desk.shared.network.genesis().profile.slot()).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn places_grow_with_the_nodes_and_those_in_use_stay_counted() {
        let calls = PromptCalls::default();
        let _waiting = calls.try_acquire_many(7).unwrap();
        for (nodes, places) in [(3, LEAST_PROMPT_CALLS), (30_000, 150_000), (10_000, 150_000)] {
            calls.grow_for(nodes);
            assert_eq!((calls.waiting(), calls.available_permits()), (7, places - 7));
        }
    }
}
