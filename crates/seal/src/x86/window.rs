//! Reading the parents of more than the step at hand.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::ops::Range;

use crate::distances::WINDOW;
use crate::lanes::Lanes;
use crate::{Graph, LABEL_BYTES, Label, PARENTS};

/// How many steps are undone at once, and how far ahead their parents are asked for.
pub(super) const STEPS: usize = WINDOW / 2;

/// How many of a step's parents, counting from the first, are far enough back to have left the nearest
/// cache when there are sixteen lanes.
const FAR_PARENTS: usize = 8;

const CACHE_LINE_BYTES: usize = 64;

/// The parents that unsealing asks for ahead of time: the four farthest.
const FARTHEST_PARENTS: Range<usize> = 1..5;

/// For each distance in a window's rows, how far its step is into the window.
const STEP_IN_WINDOW: [u32; STEPS * PARENTS] = {
    let (mut steps, mut index) = ([0; STEPS * PARENTS], 0);
    while index < steps.len() {
        steps[index] = (index / PARENTS) as u32;
        index += 1;
    }
    steps
};

/// Where the parents of some consecutive steps start, in bytes.
#[derive(Default)]
#[repr(align(64))]
pub(super) struct Window([[u32; PARENTS]; STEPS]);

impl Window {
    /// Moves to the steps from `first`, which is a multiple of [`STEPS`].
    #[inline(always)]
    pub(super) fn move_to(&mut self, graph: &Graph, first: u64, labels: &[Label]) {
        let last_label = labels.len().checked_sub(1).expect("a segment has labels") as u32;
        let distances = &graph.table()[first as usize % graph.table().len()..][..STEPS];
        let offsets = self.0.as_flattened_mut().iter_mut();
        for ((offset, distance), step) in offsets.zip(distances.as_flattened()).zip(&STEP_IN_WINDOW)
        {
            let written = (first as u32).wrapping_add(*step).wrapping_sub(*distance);
            *offset = (written & last_label) * LABEL_BYTES as u32;
        }
    }

    /// Starts fetching an eighth of these steps' farthest parents in each of turns 0 to 7. All at
    /// once, they would hold up other loads.
    #[inline(always)]
    pub(super) fn prefetch(&self, labels: &[Label], steps: Range<usize>, turn: usize) {
        let share = steps.len().div_ceil(8);
        if turn * share < steps.len() {
            for offsets in &self.0[steps.start + turn * share..][..share] {
                for &offset in &offsets[FARTHEST_PARENTS] {
                    fetch(labels.as_ptr().wrapping_byte_add(offset as usize));
                }
            }
        }
    }

    /// # Safety
    ///
    /// `labels` must be those that the window was last moved over.
    #[inline(always)]
    pub(super) unsafe fn parent<'a>(
        &self,
        labels: &'a [Label],
        step: usize,
        parent: usize,
    ) -> &'a Label {
        // SAFETY: `move_to` masked every offset to a label of this slice.
        unsafe { &*labels.as_ptr().byte_add(self.0[step][parent] as usize) }
    }
}

/// Starts fetching what a later step will read.
#[inline(always)]
pub(super) fn prefetch(graph: &Graph, step: u64, lanes: &Lanes) {
    let rows: [_; FAR_PARENTS] =
        std::array::from_fn(|parent| lanes.row(graph.parent_position(step, parent)).as_ptr());
    let last_byte = lanes.width() * LABEL_BYTES - 1;
    // The rows take turns, so that their page walks overlap.
    for byte in (0..last_byte).step_by(CACHE_LINE_BYTES).chain([last_byte]) {
        rows.iter().for_each(|row| fetch_byte(row.wrapping_byte_add(byte)));
    }
}

/// Segments are not aligned, so a label may lie across two cache lines.
#[inline(always)]
fn fetch(label: *const Label) {
    fetch_byte(label);
    fetch_byte(label.wrapping_byte_add(LABEL_BYTES - 1));
}

#[inline(always)]
fn fetch_byte(byte: *const Label) {
    // SAFETY: every x86-64 has SSE, and a prefetch cannot fault.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(byte.cast()) }
}
