//! A set of segment indices within one sector.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

use serde::{Deserialize, Serialize};

use crate::MAX_SECTOR_SEGMENTS;

const _: () = assert!(MAX_SECTOR_SEGMENTS <= u128::BITS);

/// Some of a sector's segments, as a bitmap. It ignores an index that no sector can have.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentSet(u128);

impl SegmentSet {
    /// No segments.
    pub const EMPTY: Self = Self(0);

    /// Every segment of a sector that has `count` of them.
    pub fn first(count: u32) -> Self {
        Self(1u128.checked_shl(count).map_or(u128::MAX, |next| next - 1))
    }

    /// One segment.
    pub fn only(index: u32) -> Self {
        Self(1u128.checked_shl(index).unwrap_or(0))
    }

    /// Whether it has no segments.
    pub fn is_empty(self) -> bool {
        self == Self::EMPTY
    }

    /// How many segments it has.
    pub fn len(self) -> u32 {
        self.0.count_ones()
    }

    /// Whether it has this segment.
    pub fn contains(self, index: u32) -> bool {
        !(self & Self::only(index)).is_empty()
    }

    /// The indices, ascending.
    pub fn iter(self) -> impl Iterator<Item = u32> {
        (0..u128::BITS - self.0.leading_zeros()).filter(move |&index| self.contains(index))
    }
}

impl BitOr for SegmentSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for SegmentSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for SegmentSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl FromIterator<u32> for SegmentSet {
    fn from_iter<I: IntoIterator<Item = u32>>(indices: I) -> Self {
        indices.into_iter().map(Self::only).fold(Self::EMPTY, Self::bitor)
    }
}

impl fmt::Debug for SegmentSet {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_holds_every_index_that_a_sector_can_have_and_no_other() {
        assert!(SegmentSet::first(0).is_empty());
        assert_eq!(SegmentSet::first(MAX_SECTOR_SEGMENTS).len(), MAX_SECTOR_SEGMENTS);
        let set: SegmentSet = [127, 0, 128, u32::MAX].into_iter().collect();
        assert_eq!(set.iter().collect::<Vec<_>>(), [0, 127]);
    }
}
