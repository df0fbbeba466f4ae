//! Patterns built by taking, again and again, the cut that saves the most for each label.

use std::collections::{BTreeSet, BinaryHeap};

use rayon::prelude::*;

use super::cover::cover;
use super::stretch::kept_steps;
use super::{Pattern, Stretch};

/// Past one label in this many, a pattern cannot save enough for each label to be worth it.
const DENSEST: usize = 2;

/// The lengths of runs, and of the longest edges that one of Valiant's cuts severs.
const SIZES: [usize; 18] = [1, 2, 3, 4, 5, 6, 7, 8, 12, 16, 24, 32, 48, 64, 96, 128, 256, 512];

/// Greedy removal of single labels and of runs.
pub fn greedy(stretch: &Stretch) -> Vec<Pattern> {
    take_best_first(stretch, &runs(stretch))
}

/// Valiant's attack severs all short edges at evenly spaced places. This one severs them with few
/// labels, and wherever that is cheapest.
pub fn valiant(stretch: &Stretch) -> Vec<Pattern> {
    take_best_first(stretch, &covers(stretch))
}

pub(super) fn runs(stretch: &Stretch) -> Vec<Vec<usize>> {
    cuts(stretch, |place, size| (place..stretch.len().min(place + size)).collect())
}

pub(super) fn covers(stretch: &Stretch) -> Vec<Vec<usize>> {
    let inside = |cut: Vec<usize>| cut.into_iter().filter(|&step| step < stretch.len()).collect();
    cuts(stretch, |place, size| inside(cover(stretch.graph(), place, size)))
}

/// Cuts of every size. Large ones are tried at fewer places, since neighbours differ little.
fn cuts(stretch: &Stretch, cut: impl Fn(usize, usize) -> Vec<usize>) -> Vec<Vec<usize>> {
    let places = |size: usize| (0..stretch.len()).step_by(size.div_ceil(16));
    let all = SIZES.into_iter().flat_map(|size| places(size).map(move |place| (place, size)));
    let distinct: BTreeSet<_> = all.map(|(place, size)| cut(place, size)).collect();
    distinct.into_iter().filter(|cut| !cut.is_empty()).collect()
}

/// Returns the pattern after each cut. A cut's worth is looked at again only when it is next.
pub(super) fn take_best_first(stretch: &Stretch, cuts: &[Vec<usize>]) -> Vec<Pattern> {
    let with = |kept: &[bool], cut: &[usize]| {
        let mut kept = kept.to_vec();
        cut.iter().for_each(|&step| kept[step] = true);
        kept
    };
    // Steps saved for each thousand labels added.
    let worth = |kept: &[bool], depth: u32, cut: &[usize]| {
        let added = cut.iter().filter(|&&step| !kept[step]).count().max(1);
        (depth - stretch.depth(&with(kept, cut))) as usize * 1000 / added
    };
    let mut kept = stretch.flags(&[]);
    let mut depth = stretch.depth(&kept);
    let queue: Vec<_> = cuts.par_iter().map(|cut| (worth(&kept, depth, cut), cut)).collect();
    let mut queue = BinaryHeap::from(queue);

    let mut patterns = Vec::new();
    while let Some((promised, cut)) = queue.pop().filter(|&(promised, _)| promised > 0) {
        let actual = worth(&kept, depth, cut);
        if actual < promised {
            queue.push((actual, cut));
            continue;
        }
        kept = with(&kept, cut);
        depth = stretch.depth(&kept);
        patterns.push(stretch.pattern(kept_steps(&kept)));
        if kept_steps(&kept).len() * DENSEST > stretch.len() {
            break;
        }
    }
    patterns
}
