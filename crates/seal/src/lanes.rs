//! Segments that are sealed side by side, and where their labels lie meanwhile.
//!
//! A step reads the same thirteen positions in every segment, and five of them are far apart. If
//! each label stayed in its own segment, those would cost a cache miss and a page walk in every
//! lane. So the segments are cut into square tiles, as many labels long as there are lanes, and each
//! tile is transposed in place. One position of all the lanes is then a contiguous *row*.

use crate::{Key, Label};

/// A segment of the right length that is being sealed.
pub(crate) struct Lane<'a> {
    pub(crate) key: Key,
    pub(crate) labels: &'a mut [Label],
}

/// Lanes of equal length, whose number is a power of two.
pub(crate) struct Lanes<'a>(Vec<Lane<'a>>);

impl<'a> Lanes<'a> {
    pub(crate) fn new(lanes: Vec<Lane<'a>>) -> Self {
        assert!(lanes.len().is_power_of_two(), "every kernel's widths are powers of two");
        Self(lanes)
    }

    #[inline(always)]
    pub(crate) fn width(&self) -> usize {
        self.0.len()
    }

    #[inline(always)]
    pub(crate) fn key(&self, lane: usize) -> &Key {
        &self.0[lane].key
    }

    /// Turns segments into rows, or rows back into segments.
    pub(crate) fn transpose(&mut self) {
        let width = self.width();
        for tile in (0..self.0[0].labels.len()).step_by(width) {
            for later in 1..width {
                let (earlier, rest) = self.0.split_at_mut(later);
                for (lane, label) in earlier.iter_mut().zip(&mut rest[0].labels[tile..]) {
                    std::mem::swap(&mut lane.labels[tile + later], label);
                }
            }
        }
    }

    /// Every lane's label at this position, once they have been transposed.
    #[inline(always)]
    pub(crate) fn row(&self, position: usize) -> &[Label] {
        let lane = position & (self.width() - 1);
        &self.0[lane].labels[position - lane..][..self.width()]
    }

    #[inline(always)]
    pub(crate) fn row_mut(&mut self, position: usize) -> &mut [Label] {
        let (width, lane) = (self.width(), position & (self.width() - 1));
        &mut self.0[lane].labels[position - lane..][..width]
    }

    /// The only lane of a batch of one, which transposing leaves as it is.
    pub(crate) fn alone(&mut self) -> &mut Lane<'a> {
        &mut self.0[0]
    }
}
