//! What the slots have shown of whether we can reach the nodes.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use protocol::{NodeId, Profile};

use super::judge::{Heard, Hearing, time_to_notice_isolation};

pub(super) struct Reach {
    /// When the latest challenges left, and for how long they show that we reach the nodes.
    asked_at: Option<Instant>,
    in_touch_for: Duration,
    isolated: bool,
    /// When the challenges left of the latest slot that found us cut off.
    isolated_at: Option<Instant>,
    /// The nodes that sent no proof when we last challenged them.
    pub(super) silent: BTreeSet<NodeId>,
}

impl Reach {
    pub(super) fn new(profile: &Profile) -> Self {
        let in_touch_for = time_to_notice_isolation(profile);
        Self {
            asked_at: None,
            in_touch_for,
            isolated: false,
            isolated_at: None,
            silent: BTreeSet::new(),
        }
    }

    /// Slots overlap, so one may end after a later one, which then has the newer news.
    pub(super) fn handle_slot(&mut self, hearings: &[Hearing], isolated: bool) {
        let asked_at = hearings.first().map(|hearing| hearing.left);
        if isolated {
            self.isolated_at = self.isolated_at.max(asked_at);
        }
        if asked_at >= self.asked_at {
            self.asked_at = asked_at;
            self.isolated = isolated;
            for Hearing { node, heard, .. } in hearings {
                match heard {
                    Heard::Proof { .. } => self.silent.remove(node),
                    Heard::Nothing | Heard::Nonsense => self.silent.insert(*node),
                };
            }
        }
    }

    /// Connections come back one by one after an outage, and the challenges that were on their way
    /// arrive late. A node that misses one that left before this time may not be at fault.
    pub(super) fn recovers_at(&self) -> Option<Instant> {
        self.isolated_at.map(|at| at + 2 * self.in_touch_for)
    }

    pub(super) fn is_isolated(&self) -> bool {
        self.isolated
    }

    pub(super) fn is_in_touch(&self, now: Instant) -> bool {
        !self.isolated && self.asked_at.is_some_and(|at| now < at + self.in_touch_for)
    }
}
