//! The ways in which a node may cheat.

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
}

impl Conduct {
    pub(crate) const CHEATS: [Self; 6] =
        [Self::Reseals, Self::Reseals, Self::Reseals, Self::Forges, Self::Hoards, Self::Replays];
}
