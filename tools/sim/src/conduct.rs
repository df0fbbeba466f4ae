//! The ways in which a node may cheat.

use ledger::Summons;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Conduct {
    Honest,
    /// Keeps nothing sealed, and starts to reseal the moment that any liar knows the beacon.
    Reseals,
    /// The same, but too slowly even to be excused.
    ResealsSlowly,
    /// Has everything, and aims just past each deadline in the hope of a stall.
    Dawdles,
    /// Commits to bytes that are not the seal of the data.
    Forges,
    /// Proves, but serves no reads.
    Hoards,
    /// Sends the proof of an earlier round.
    Replays,
    /// Lacks the last leaf of every challenge, and owns up to it.
    LacksALeaf,
    /// Proves its tails, and never seals them.
    NeverSeals,
}

impl Conduct {
    pub(crate) const CHEATS: [Self; 6] =
        [Self::Reseals, Self::Reseals, Self::Reseals, Self::Forges, Self::Hoards, Self::Replays];

    pub(crate) fn cannot_prove(self) -> bool {
        !matches!(
            self,
            Self::Honest | Self::Dawdles | Self::Forges | Self::Hoards | Self::NeverSeals
        )
    }
}

/// Nodes that all stay silent in any slot that asks their leader for a leaf that it lacks, so that
/// verifiers suspect their own network. The leader has its data back when the calm begins.
#[derive(Debug)]
pub(crate) struct Gang {
    pub(crate) leader: usize,
    /// The leader lacks one leaf in so many.
    pub(crate) hole_spacing: u64,
    /// The leader is one of them.
    pub(crate) members: Vec<usize>,
}

impl Gang {
    pub(crate) fn is_hit(&self, summonses: &[Summons]) -> bool {
        let leaders = summonses.iter().filter(|summons| summons.node.0 as usize == self.leader);
        let mut targets = leaders.flat_map(|summons| &summons.challenge.targets);
        targets.any(|target| target.leaf.is_multiple_of(self.hole_spacing))
    }
}
