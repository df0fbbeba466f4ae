//! Every attack we know, tried against one graph.

use rayon::prelude::*;
use serde::Serialize;

use crate::cuts::{self, Pattern, Stretch};
use crate::{Game, Graph, backwards};

/// How many of the best holes are played out in full.
const FINALISTS: usize = 7;

/// Holes are ranked in windows that start this far before them, and so end before the step that
/// reads the hole from nearly a round away.
const LEAD: usize = 256;

/// In a mix, one part in each of these is spent on cuts and the rest on sealed labels.
const MIXES: [usize; 4] = [2, 4, 16, 256];

/// Cuts are wasted in the last rounds of a mix, which decoding reaches.
const DECODED_ROUNDS: usize = 3;

/// One of [`cuts::timed`]'s trades is allowed for so many of local search's trials in a window.
const TRIALS_PER_TRADE: usize = 15;

/// A way to choose the labels to keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Method {
    /// [`cuts::checkpoints`].
    Checkpoints,
    /// [`cuts::valiant`].
    Valiant,
    /// [`cuts::wide`].
    WideValiant,
    /// [`cuts::greedy`].
    Greedy,
    /// [`cuts::local_search`].
    LocalSearch,
    /// [`cuts::timed`].
    TimedCuts,
    /// Wide cuts for a part of the seal, and the best of local search for the rest.
    BothScales,
    /// [`backwards::drop_last`].
    DropLast,
    /// Some cuts from local search, and sealed labels to decode from.
    Mixed,
    /// [`backwards::window`] or [`backwards::ancestors_of`] the best hole.
    BestHole,
}

impl Method {
    /// Every method.
    pub const ALL: [Self; 10] = [
        Self::Checkpoints,
        Self::Valiant,
        Self::WideValiant,
        Self::Greedy,
        Self::LocalSearch,
        Self::TimedCuts,
        Self::BothScales,
        Self::DropLast,
        Self::Mixed,
        Self::BestHole,
    ];
}

/// The best that one method found.
#[derive(Clone, Debug)]
pub struct Attack {
    /// How it was found.
    pub method: Method,
    /// The nodes to keep.
    pub kept: Vec<usize>,
    /// How many steps in a row it then takes to know one more sealed label than was allowed.
    pub depth: u32,
}

/// What the methods have learned about a graph, whatever the number of labels kept.
pub struct Search<'a> {
    graph: &'a Graph,
    checkpoints: Vec<Pattern>,
    valiant: Vec<Pattern>,
    greedy: Vec<Pattern>,
    annealed: Vec<Pattern>,
    timed: Vec<Pattern>,
    wide: Vec<usize>,
    holes: Vec<usize>,
}

impl<'a> Search<'a> {
    /// Studies the graph, which is the slow part. Local search makes `trials` in each window.
    pub fn new(graph: &'a Graph, trials: usize) -> Self {
        let stretch = Stretch::of(graph);
        let (valiant, greedy) = rayon::join(|| cuts::valiant(&stretch), || cuts::greedy(&stretch));
        let mut annealed = [&valiant[..], &greedy[..]].concat();
        annealed.extend(cuts::local_search(&stretch, &annealed, trials));
        let (checkpoints, holes) = (
            cuts::checkpoints(&stretch),
            backwards::rank_holes(graph, LEAD.min(graph.width() - 1)),
        );
        let (timed, wide) = (cuts::timed(graph, trials / TRIALS_PER_TRADE), cuts::wide(graph));
        Self { graph, checkpoints, valiant, greedy, annealed, timed, wide, holes }
    }

    /// This method's best attack with `count` labels, which must be fewer than a whole segment.
    pub fn attack(&self, method: Method, count: usize) -> Attack {
        let judge = |kept: Vec<usize>| {
            assert!(kept.len() <= count, "{method:?} kept more than it may");
            Attack { method, depth: Game::play(self.graph, &kept).depth(count + 1), kept }
        };
        let attacks = self.candidates(method, count).into_par_iter().map(judge);
        attacks.min_by_key(|attack| attack.depth).expect("every method has a candidate")
    }

    fn candidates(&self, method: Method, count: usize) -> Vec<Vec<usize>> {
        match method {
            Method::Checkpoints => vec![self.cuts(0, &self.checkpoints, count)],
            Method::Valiant => vec![self.cuts(0, &self.valiant, count)],
            Method::WideValiant => vec![self.cuts(count, &[], count)],
            Method::Greedy => vec![self.cuts(0, &self.greedy, count)],
            Method::LocalSearch => vec![self.cuts(0, &self.annealed, count)],
            Method::TimedCuts => vec![self.cuts(0, &self.timed, count)],
            Method::BothScales => (1..8)
                .map(|eighths| self.cuts(count * eighths / 8, &self.annealed, count))
                .collect(),
            Method::DropLast => vec![backwards::drop_last(self.graph, count)],
            Method::Mixed => {
                MIXES.iter().flat_map(|part| self.mixes(count / part, count)).collect()
            }
            Method::BestHole => self.holes(count),
        }
    }

    /// Spends `wide_count` on wide cuts, and the rest on patterns, up to the last label needed.
    fn cuts(&self, wide_count: usize, patterns: &[Pattern], count: usize) -> Vec<usize> {
        let steps = self.graph.steps() - self.graph.width() + count;
        let wide = &self.wide[..wide_count.min(self.wide.len())];
        let first_step = wide.last().map_or(0, |node| node + 1 - self.graph.width());
        let narrow = cuts::lay(self.graph, patterns, first_step..steps, count - wide.len());
        fill([wide, &narrow].concat(), self.graph.sealed().rev(), count)
    }

    fn mixes(&self, cut_count: usize, count: usize) -> [Vec<usize>; 2] {
        let steps = self.graph.steps().saturating_sub(DECODED_ROUNDS * self.graph.width());
        let cuts = cuts::lay(self.graph, &self.annealed, 0..steps, cut_count);
        let sealed = self.graph.sealed();
        [fill(cuts.clone(), sealed.clone(), count), fill(cuts, sealed.rev(), count)]
    }

    fn holes(&self, count: usize) -> Vec<Vec<usize>> {
        let graph = self.graph;
        let finalists = self.holes.iter().take(FINALISTS);
        // The same rows, a period later, are sealed labels.
        let targets =
            finalists.clone().map(|hole| hole + graph.period()).chain([graph.nodes() - 1]);
        let targets: Vec<_> = targets.filter(|target| graph.sealed().contains(target)).collect();
        let ancestors = targets.par_iter().map(|&it| backwards::ancestors_of(graph, it, count));
        let mut candidates: Vec<_> = ancestors.collect();
        if count + 1 == graph.width() {
            let leads = [0, LEAD, graph.width() / 16, graph.width() / 4];
            let windows = |&hole| leads.map(|lead| backwards::window(graph, hole, lead.min(count)));
            candidates.extend(finalists.flat_map(windows));
        }
        candidates
    }
}

fn fill(mut kept: Vec<usize>, spare: impl Iterator<Item = usize>, count: usize) -> Vec<usize> {
    kept.extend(spare.take(count - kept.len()));
    kept
}
