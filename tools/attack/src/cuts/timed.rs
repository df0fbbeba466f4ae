//! Valiant's cuts, with each edge measured in time and not in steps.
//!
//! A kept label shortens the paths that pass it, so an edge that looks too short may be long enough
//! once the rest of the cut is counted, and then needs no label of its own.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use super::cover::{cover, edges_past, touch_all};
use super::greedy::take_best_first;
use super::stretch::kept_steps;
use super::{Pattern, Stretch};
use crate::Graph;

/// The period is begun at this many rows, so that every place is near the middle of one.
const VIEWS: usize = 8;

/// How many places are tried in each view.
const PLACES: usize = 32;

/// Reaches go in even ratios from a 32nd of the period to a half.
const REACHES: u32 = 24;

/// How many of each view's cheapest places are cut, at each reach.
const CHEAPEST: usize = 4;

/// A new cover changes the times that it was made for, so it is made this many times.
const RETIMINGS: usize = 4;

/// How many of each view's best cuts are then improved.
const FINALISTS: usize = 3;

/// Patterns of one cut to a period, of two, and so on: the cheapest that the table has. The best
/// cuts are improved by this many `trades` each.
pub fn timed(graph: &Graph, trades: usize) -> Vec<Pattern> {
    let period = graph.period();
    let views: Vec<_> = (0..VIEWS)
        .map(|view| view * period / VIEWS)
        .map(|first| (first, graph.starting_at(first)))
        .collect();
    let shift = |steps: &[usize], by: usize| steps.iter().map(|it| (it + by) % period).collect();
    let found = |(first, view): &(usize, Graph)| {
        let cuts = cuts_near_the_middle(&Stretch::of(view), trades);
        cuts.iter().map(|cut| shift(&cut.kept, *first)).collect::<Vec<Vec<_>>>()
    };
    let cuts: Vec<_> = views.par_iter().flat_map(found).collect();
    let combined = |(first, view): &(usize, Graph)| {
        let cuts: Vec<_> = cuts.iter().map(|cut| shift(cut, period - first)).collect();
        let patterns = take_best_first(&Stretch::of(view), &cuts).into_iter();
        patterns.map(|it| Pattern { kept: shift(&it.kept, *first), ..it }).collect::<Vec<_>>()
    };
    views.par_iter().flat_map(combined).collect()
}

fn cuts_near_the_middle(stretch: &Stretch, trades: usize) -> Vec<Pattern> {
    let (graph, span) = (stretch.graph(), stretch.len() / VIEWS);
    let places = (0..PLACES).map(|at| (stretch.len() - span) / 2 + at * span / PLACES);
    let at_reach = |rung: u32| {
        let share = (4.0 * f64::from(rung) / f64::from(REACHES) - 5.0).exp2();
        let reach = (share * stretch.len() as f64) as usize;
        let mut places: Vec<_> = places.clone().collect();
        places.sort_by_cached_key(|&place| cover(graph, place, reach).len());
        let sites = places.into_iter().take(CHEAPEST).map(|place| Site::new(stretch, place));
        sites.map(move |site| (site.cut(reach), site))
    };
    let mut cuts: Vec<_> = (0..REACHES).into_par_iter().flat_map_iter(at_reach).collect();
    cuts.sort_by(|a, b| b.0.worth().total_cmp(&a.0.worth()));
    cuts.par_iter_mut().take(FINALISTS).for_each(|(cut, site)| site.improve(cut, trades));
    cuts.into_iter().map(|(cut, _)| cut).collect()
}

/// One place, and the edges that pass it.
struct Site<'a> {
    stretch: &'a Stretch<'a>,
    edges: Vec<(usize, usize)>,
}

impl<'a> Site<'a> {
    fn new(stretch: &'a Stretch, place: usize) -> Self {
        let edges = edges_past(stretch.graph(), place, stretch.len());
        Self { stretch, edges: edges.filter(|&(_, child)| child < stretch.len()).collect() }
    }

    /// A cut that saves about `reach` steps.
    fn cut(&self, reach: usize) -> Pattern {
        let mut kept = Vec::new();
        for _ in 0..RETIMINGS {
            kept = touch_all(self.too_short(&self.stretch.flags(&kept), reach as u32));
        }
        self.thinned(&kept)
    }

    /// Trades a label for the other ends of its edges, and covers again for a saving up to 31 steps
    /// greater. The result stands unless it is worse.
    fn improve(&self, cut: &mut Pattern, trades: usize) {
        let mut random = SmallRng::seed_from_u64(0);
        for _ in 0..trades {
            let Some(&spared) = cut.kept.choose(&mut random) else { return };
            let saving = cut.saved + (1 << random.random_range(0..6)) - 1;
            let mut kept = self.stretch.flags(&cut.kept);
            let short: Vec<_> = self.too_short(&kept, saving).collect();
            for &(parent, child) in short.iter().filter(|edge| edge.0 == spared || edge.1 == spared)
            {
                (kept[parent], kept[child]) = (child == spared, parent == spared);
            }
            let open = short.into_iter().filter(|&(parent, child)| !kept[parent] && !kept[child]);
            let next = self.thinned(&[touch_all(open), kept_steps(&kept)].concat());
            if next.worth() >= cut.worth() {
                *cut = next;
            }
        }
    }

    /// The edges that, with both ends released, would lie on a path that saves less than `saving`.
    fn too_short(&self, kept: &[bool], saving: u32) -> impl Iterator<Item = (usize, usize)> {
        let (before, after) = (self.stretch.paths_before(kept), self.stretch.paths_after(kept));
        let depth = (self.stretch.len() as u32).saturating_sub(saving);
        let edges = self.edges.iter().copied();
        edges.filter(move |&(parent, child)| before[parent] + 2 + after[child] > depth)
    }

    /// Releases the label that saves least, for as long as that is less than the average.
    fn thinned(&self, kept: &[usize]) -> Pattern {
        let mut kept = self.stretch.flags(kept);
        loop {
            let cut = self.stretch.pattern(kept_steps(&kept));
            let (before, after) =
                (self.stretch.paths_before(&kept), self.stretch.paths_after(&kept));
            let depth = self.stretch.len() as u32 - cut.saved;
            let loss =
                |&step: &usize| ((before[step] + 1 + after[step]).saturating_sub(depth), step);
            match cut.kept.iter().map(loss).min() {
                Some((loss, step)) if f64::from(loss) < cut.worth() => kept[step] = false,
                _ => return cut,
            }
        }
    }
}
