//! The planted cheaters. Each is short of exactly one replica's worth, the least that is promised
//! to be caught.

use protocol::calls::node::Target;

use crate::plan::Plan;
use crate::state::row_of;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Cheat {
    /// Has dropped a replica, and says so when asked for it.
    Dropped,
    /// Has holes scattered over all its replicas, and guesses what was in them.
    Scattered,
    /// Holds a replica only for its turn in the sweep. At other times it reseals, a little too late.
    Resealing,
}

impl Cheat {
    /// How a synthetic node cheats, if it does.
    pub(super) fn of(plan: &Plan, node: u32) -> Option<Self> {
        let kinds = [Self::Dropped, Self::Scattered, Self::Resealing];
        (node < plan.cheaters).then(|| kinds[node as usize % kinds.len()])
    }

    /// Whether it lacks the leaf at this place in a challenge.
    pub(super) fn lacks(self, plan: &Plan, place: usize, target: &Target) -> bool {
        // A row within the first lap of the sweep comes first in its slot's challenge.
        let row = plan.replicas.min(plan.profile().window_slots) / 2;
        let is_the_one = row_of(plan, target.replica.sector) == u64::from(row);
        match self {
            Self::Dropped => is_the_one,
            Self::Resealing => is_the_one && place > 0,
            Self::Scattered => {
                let spot = target.leaf + row_of(plan, target.replica.sector);
                spot.is_multiple_of(plan.replicas.into())
            }
        }
    }
}
