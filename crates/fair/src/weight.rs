//! What a caller counts for, where keys and addresses are free.

/// A caller's part of something that must be paid for, such as all the storage, from 0 to 1. The
/// parts of many keys add up to no more than one key would have had.
#[derive(Debug, Default, Clone, Copy, PartialEq, PartialOrd)]
pub struct Weight(f64);

impl Weight {
    /// A stranger's.
    pub const NONE: Self = Self(0.0);
    /// That of a key which cost something, and has no part in anything yet.
    pub const LEAST: Self = Self(1e-12);
    /// That of a caller which yields to nobody.
    pub const WHOLE: Self = Self(1.0);

    /// So many parts of `all`.
    pub const fn part(own: u64, all: u64) -> Self {
        if all == 0 { Self::NONE } else { Self((own as f64 / all as f64).min(1.0)) }
    }

    /// The greater of the two.
    #[must_use]
    pub fn max(self, other: Self) -> Self {
        Self(self.0.max(other.0))
    }

    /// How many times over this caller's work counts, so that it gets only its part.
    pub fn price(self) -> f64 {
        self.max(Self::LEAST).0.recip()
    }

    /// The same as a whole number, for one piece of work in a [`FairOrder`](crate::FairOrder).
    pub fn cost(self) -> u64 {
        (1000.0 * self.price()) as u64
    }
}

impl std::iter::Sum for Weight {
    fn sum<I: Iterator<Item = Self>>(weights: I) -> Self {
        Self(weights.map(|it| it.max(Self::LEAST).0).sum::<f64>().min(1.0))
    }
}

/// From whether a key cost anything.
impl From<bool> for Weight {
    fn from(has_a_stake: bool) -> Self {
        if has_a_stake { Self::LEAST } else { Self::NONE }
    }
}
