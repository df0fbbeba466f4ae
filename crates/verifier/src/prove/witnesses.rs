//! Whom a roll call asks.
//!
//! With a new sample each time, some roll call would soon find three quarters silent when only half
//! of the nodes are, and we would take that for an outage. So one sample serves for many. How its
//! members reply has no say in whether they stay, or a small gang could come to fill it.

use std::collections::BTreeSet;

use protocol::NodeId;
use rand::seq::IteratorRandom;

/// So many that a gang of half of the nodes is hardly ever three quarters of the sample.
const WITNESSES: usize = 24;
/// That is 32 deadlines of roll calls.
const CALLS_PER_SAMPLE: u32 = 256;

#[derive(Default)]
pub(super) struct Witnesses {
    sample: BTreeSet<NodeId>,
    calls: u32,
}

impl Witnesses {
    pub(super) fn choose(&mut self, present: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
        if self.calls == 0 {
            self.sample.clear();
        }
        self.calls = (self.calls + 1) % CALLS_PER_SAMPLE;
        let (mut chosen, others): (Vec<_>, Vec<_>) =
            present.partition(|it| self.sample.contains(it));
        chosen.extend(others.into_iter().sample(&mut rand::rng(), WITNESSES - chosen.len()));
        chosen.sort_unstable();
        self.sample = chosen.iter().copied().collect();
        chosen
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sample_lasts_for_a_while_apart_from_those_that_go_away() {
        let mut witnesses = Witnesses::default();
        let first = witnesses.choose((0..3000).map(NodeId));
        let present = || (0..3000).map(NodeId).filter(|node| *node != first[0]);
        let second = witnesses.choose(present());
        assert_eq!(second.len(), WITNESSES);
        assert_eq!(second.iter().filter(|node| first.contains(node)).count(), WITNESSES - 1);
        assert!((2..CALLS_PER_SAMPLE).all(|_| witnesses.choose(present()) == second));
        assert_ne!(witnesses.choose(present()), second);
    }
}
