//! How the kinds of inspection differ in haste and in patience.

use std::time::Duration;

use protocol::{Profile, Scope};

use crate::rounds::time_to_notice_isolation;

const SEGMENTS_PER_HEAD_START: usize = 3;
/// However short the deadline is, a distant node needs a few round trips for a segment.
const LEAST_SLOW: Duration = Duration::from_secs(2);

pub(super) struct Policy {
    scope: Scope,
    /// Inspections that open together start at points spread over this long.
    spread: Duration,
    head_start: Duration,
    /// How long a node that answers slots may fail to deliver.
    pub(super) patience: Duration,
    /// How long we may wait for a node's replies, to this case and its others, though no call fails.
    pub(super) longest_wait: Option<Duration>,
    /// A node that keeps us waiting for longer than this, for a few segments, is slow.
    slow_after: Option<Duration>,
    pub(super) at_once: usize,
    pub(super) per_node: usize,
}

impl Policy {
    pub(super) fn of(scope: Scope, profile: &Profile) -> Self {
        let window = profile.window();
        let (spread, head_start, patience, at_once, per_node) = match scope {
            Scope::Repair => (Duration::ZERO, profile.deadline(), window / 2, 48, 4),
            Scope::Seal => (Duration::ZERO, profile.deadline(), window / 2, 24, 2),
            Scope::Pad => (Duration::ZERO, profile.deadline(), window / 2, 16, 4),
            Scope::Service => (window / 4, window / 8, window / 2, 16, 1),
            Scope::Demand | Scope::Recheck => {
                (Duration::ZERO, profile.deadline(), window / 2, 16, 1)
            }
            // Failing this costs the replica and its collateral. Its scan decides whose turn it is.
            Scope::Backlog | Scope::Retired => (Duration::ZERO, Duration::ZERO, 3 * window, 8, 1),
        };
        // However short the window, we must learn that we are cut off before we blame a node.
        let patience = patience.max(2 * time_to_notice_isolation(profile));
        // A commit stops the seal's clock, so only this bounds how long a segment stays masked.
        let longest_wait = (scope == Scope::Seal).then_some(2 * patience);
        let holds_up_labs = matches!(scope, Scope::Seal | Scope::Pad | Scope::Demand);
        let slow_after = holds_up_labs.then(|| profile.deadline().max(LEAST_SLOW));
        Self { scope, spread, head_start, patience, longest_wait, slow_after, at_once, per_node }
    }

    /// Whether a node has kept us waiting for too long. A check that began after its deadline has
    /// that much less time, or a node would gain a whole wait by keeping it behind another check.
    /// Slow verifiers may have done that, so the time allowed for failed calls is always left.
    pub(super) fn has_waited_enough(&self, waited: Duration, past_due: Duration) -> bool {
        self.longest_wait.is_some_and(|it| waited >= it.saturating_sub(past_due).max(self.patience))
    }

    pub(super) fn is_slow(&self, waited: Duration, segments: usize) -> bool {
        // Only a seal's check can be of many segments.
        let parts = if self.scope == Scope::Seal { parts(segments) } else { 1 };
        self.slow_after.is_some_and(|limit| waited > limit * parts)
    }

    /// How long the chosen verifiers have before the others step in, and double the work.
    pub(super) fn head_start(&self, segments: usize) -> Duration {
        self.head_start * parts(segments)
    }

    pub(super) fn delay(&self, serial: u64) -> Duration {
        const POINTS: u32 = 1021;
        const STRIDE: u32 = 631;
        self.spread * ((serial % u64::from(POINTS)) as u32 * STRIDE % POINTS) / POINTS
    }
}

fn parts(segments: usize) -> u32 {
    segments.div_ceil(SEGMENTS_PER_HEAD_START).max(1) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_secure_profile_lets_a_committed_seal_be_withheld_for_over_a_window() {
        let mut outcomes = std::collections::BTreeSet::new();
        for window_slots in 20..200 {
            for sector_segments in [1, 24, 100] {
                let profile =
                    Profile { slot_ms: 100, window_slots, sector_segments, ..Profile::rig() };
                let policy = Policy::of(Scope::Seal, &profile);
                let longest = policy.head_start(sector_segments as usize) + policy.patience;
                assert!(profile.check().is_err() || longest <= profile.window(), "{profile:?}");
                outcomes.insert(profile.check().is_ok());
            }
        }
        assert_eq!(outcomes.len(), 2);
    }
}
