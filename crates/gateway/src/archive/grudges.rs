//! Which nodes have lately held up an append, or refuse our reads. The ledger cannot punish that,
//! since it cannot tell what they were sent. We can, so their sectors are used last.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use protocol::{Peer, Profile, PublicKey};

/// How long a grudge is borne, in receipt targets.
const MEMORY_TARGETS: u32 = 16;

pub(super) struct Grudges {
    memory: Duration,
    /// How many appends in a row each node may have held up, and when that is forgotten.
    against: HashMap<PublicKey, (u32, Instant)>,
}

impl Grudges {
    pub(super) fn new(profile: &Profile) -> Self {
        Self { memory: profile.receipt_target() * MEMORY_TARGETS, against: HashMap::new() }
    }

    /// At least one of these nodes has held up an append.
    pub(super) fn blame(&mut self, suspects: &[PublicKey]) {
        let now = Instant::now();
        self.against.retain(|_, (_, until)| now < *until);
        for &node in suspects {
            let (count, until) = self.against.entry(node).or_insert((0, now));
            (*count, *until) = (count.saturating_add(1), now + self.memory);
        }
    }

    /// These nodes have saved an append.
    pub(super) fn forgive(&mut self, nodes: &[Peer]) {
        self.against.retain(|key, _| nodes.iter().all(|node| node.key != *key));
    }

    /// The worst count among these nodes.
    pub(super) fn worst(&self, nodes: &[Peer]) -> u32 {
        let grudges = nodes.iter().filter_map(|node| self.against.get(&node.key));
        let borne = grudges.filter(|(_, until)| Instant::now() < *until);
        borne.map(|(count, _)| *count).max().unwrap_or(0)
    }
}
