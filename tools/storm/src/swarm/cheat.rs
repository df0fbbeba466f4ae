//! The planted cheaters. Each is short of exactly one replica's worth, the least that is promised
//! to be caught, or of its tail.

use protocol::calls::node::Target;

use crate::plan::Plan;
use crate::state::row_of;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Cheat {
    /// Has dropped a replica, and says so when asked for it.
    Dropped,
    /// Has holes scattered over all its replicas, and guesses what was in them.
    Scattered,
    /// Holds a replica only for its turn in the sweep. At other times it reseals, a little too late.
    Resealing,
    /// Has dropped a replica, and has a lying verifier for a friend: the first to ask for the proof
    /// is shown the right one. The others get a guess.
    Bluffing,
    /// The same, but the others get no answer.
    Withholding,
    /// Shows a batch until it has its receipt, and from then on guesses the masked pages.
    Tailless,
}

impl Cheat {
    /// How a synthetic node cheats, if it does.
    pub(crate) fn of(plan: &Plan, node: u32) -> Option<Self> {
        use Cheat::*;
        let kinds = [Dropped, Scattered, Resealing, Bluffing, Withholding, Tailless];
        (node < plan.cheaters).then(|| kinds[node as usize % kinds.len()])
    }

    /// Whether it is certain to be asked for what it lacks, so that no luck can help.
    pub(crate) fn is_hopeless(self) -> bool {
        !matches!(self, Self::Scattered | Self::Resealing)
    }

    /// Whether it lacks the leaf at this place in a slot's challenge.
    pub(super) fn lacks(self, plan: &Plan, place: usize, target: &Target) -> bool {
        // A row within the first lap of the sweep comes first in its slot's challenge.
        let row = plan.replicas.min(plan.profile().window_slots) / 2;
        let is_the_one = row_of(plan, target.replica.sector) == u64::from(row);
        match self {
            Self::Dropped | Self::Bluffing | Self::Withholding => is_the_one,
            Self::Resealing => is_the_one && place > 0,
            Self::Tailless => target.masked.is_some(),
            Self::Scattered => {
                let spot = target.leaf + row_of(plan, target.replica.sector);
                spot.is_multiple_of(plan.replicas.into())
            }
        }
    }
}
