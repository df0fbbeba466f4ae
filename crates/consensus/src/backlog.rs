//! The blocks that are final and that the application has yet to take.
//!
//! Junk costs next to nothing to order and a signature check to execute, so one liar could order it
//! ten times faster than anyone executes, and every verdict would fall further behind for ever. So a
//! verifier with over a block's worth waiting votes for no other until it has caught up.

use std::collections::BTreeMap;

use tokio::sync::watch;

use crate::proposal::{MAX_BLOCK_TRANSACTIONS, Proposal};
use crate::{Anchor, MAX_BLOCK_BYTES, pool};

/// An era, and an index in its chain.
type Place = (u64, u64);

#[derive(Clone)]
pub(crate) struct Backlog(watch::Sender<Waiting>);

struct Waiting {
    taken: Place,
    weights: BTreeMap<Place, usize>,
}

impl Backlog {
    pub(crate) fn after(anchor: &Anchor) -> Self {
        Self(watch::Sender::new(Waiting { taken: place(anchor), weights: BTreeMap::new() }))
    }

    pub(crate) fn finalized(&self, era: u64, block: &Proposal) {
        let (at, weight) = ((era, block.index), block.transactions.iter().map(pool::weight).sum());
        self.0.send_modify(|Waiting { taken, weights }| {
            // So many are over the bound already, whatever they hold.
            if weight > 0 && at > *taken && weights.len() <= MAX_BLOCK_TRANSACTIONS {
                weights.insert(at, weight);
            }
        });
    }

    pub(crate) fn taken(&self, anchor: &Anchor) {
        self.0.send_modify(|Waiting { taken, weights }| {
            *taken = place(anchor);
            *weights = weights.split_off(&(taken.0, taken.1 + 1));
        });
    }

    pub(crate) async fn until_short(&self) {
        let is_short = |now: &Waiting| now.weights.values().sum::<usize>() <= MAX_BLOCK_BYTES;
        drop(self.0.subscribe().wait_for(is_short).await);
    }
}

fn place(anchor: &Anchor) -> Place {
    let era = &anchor.membership.era;
    (era.number, anchor.height.saturating_sub(era.base))
}
