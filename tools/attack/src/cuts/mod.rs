//! Attacks that keep labels from the middle of the seal, so that the steps after each start early.
//!
//! The graph repeats itself, so each method searches one period for [`Pattern`]s of several
//! densities, and [`lay`] repeats the best of them along the whole seal.

mod anneal;
mod cover;
mod greedy;
mod stretch;
mod timed;
mod wide;

use std::ops::Range;

pub use anneal::local_search;
pub use greedy::{greedy, valiant};
pub use stretch::Stretch;
pub use timed::timed;
pub use wide::wide;

use crate::Graph;

/// Which steps of one period have their labels kept.
#[derive(Clone, Debug, Default)]
pub struct Pattern {
    /// The steps, counted from the start of the period.
    pub kept: Vec<usize>,
    /// By how many steps that shortens the period's longest path.
    pub saved: u32,
}

impl Pattern {
    /// The steps saved for each hint.
    pub(crate) fn worth(&self) -> f64 {
        f64::from(self.saved) / self.kept.len().max(1) as f64
    }
}

/// Runs of labels at even spaces: the obvious attack, and the weakest.
pub fn checkpoints(stretch: &Stretch) -> Vec<Pattern> {
    let powers = |limit: usize| (0..).map(|power| 1 << power).take_while(move |&it| it <= limit);
    let shapes = powers(stretch.len()).flat_map(|space| powers(space).map(move |run| (space, run)));
    let kept = |space, run| (0..stretch.len()).filter(|step| step % space < run).collect();
    shapes.map(|(space, run)| stretch.pattern(kept(space, run))).collect()
}

/// At most `count` nodes, written by these steps, that save as much as `patterns` can.
pub fn lay(graph: &Graph, patterns: &[Pattern], steps: Range<usize>, count: usize) -> Vec<usize> {
    let (first, end) = (steps.start.div_ceil(graph.period()), steps.end.div_ceil(graph.period()));
    let periods = end.saturating_sub(first);
    let nothing = Pattern::default();
    let choices = || patterns.iter().chain([&nothing]);
    // The best use of a budget is a dense pattern for a while and then a sparser one.
    let mixes =
        choices().filter(|sparse| sparse.kept.len() * periods <= count).flat_map(|sparse| {
            choices().filter(|dense| dense.kept.len() > sparse.kept.len()).map(move |dense| {
                let spare = count - sparse.kept.len() * periods;
                (dense, (spare / (dense.kept.len() - sparse.kept.len())).min(periods), sparse)
            })
        });
    let saved = |&(dense, dense_periods, sparse): &(&Pattern, usize, &Pattern)| {
        dense.saved as usize * dense_periods + sparse.saved as usize * (periods - dense_periods)
    };
    let Some((dense, dense_periods, sparse)) = mixes.max_by_key(saved) else { return Vec::new() };
    repeat(graph, dense, first..first + dense_periods)
        .chain(repeat(graph, sparse, first + dense_periods..end))
        .filter(|&node| node < graph.width() + steps.end)
        .collect()
}

fn repeat(graph: &Graph, pattern: &Pattern, periods: Range<usize>) -> impl Iterator<Item = usize> {
    periods.flat_map(move |period| {
        pattern.kept.iter().map(move |step| graph.width() + period * graph.period() + step)
    })
}
