//! A set of segment indices within one sector.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

use serde::{Deserialize, Serialize};

use crate::protocol::MAX_SECTOR_SEGMENTS;

const _: () = assert!(MAX_SECTOR_SEGMENTS <= u128::BITS);

/// Some of a sector's segments, as a bitmap. It ignores an index that no sector can have.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentSet(u128);

impl SegmentSet {
    /// No segments.
    pub(crate) const EMPTY: Self = Self(0);

    /// Every segment of a sector that has `count` of them.
    pub(crate) fn first(count: u32) -> Self {
        Self(1u128.checked_shl(count).map_or(u128::MAX, |next| next - 1))
    }

    /// One segment.
    pub(crate) fn only(index: u32) -> Self {
        Self(1u128.checked_shl(index).unwrap_or(0))
    }

    /// Whether it has no segments.
    pub(crate) fn is_empty(self) -> bool {
        self == Self::EMPTY
    }

    /// How many segments it has.
    pub(crate) fn len(self) -> u32 {
        self.0.count_ones()
    }

    /// Whether it has this segment.
    pub(crate) fn contains(self, index: u32) -> bool {
        !(self & Self::only(index)).is_empty()
    }

    /// The indices, ascending.
    pub(crate) fn iter(self) -> impl Iterator<Item = u32> {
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
