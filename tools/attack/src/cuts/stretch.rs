//! One period of the graph on its own, and its longest paths.

use super::Pattern;
use crate::Graph;

/// The steps of one period and the edges between them.
pub struct Stretch<'a> {
    graph: &'a Graph,
    parents: Vec<Vec<usize>>,
}

impl<'a> Stretch<'a> {
    /// The first period of this graph.
    pub fn of(graph: &'a Graph) -> Self {
        let parents = |step: usize| {
            let backs = graph.distances(step).iter().map(|&back| back as usize);
            backs.chain([graph.width()]).filter_map(|back| step.checked_sub(back)).collect()
        };
        Self { graph, parents: (0..graph.period()).map(parents).collect() }
    }

    pub(super) fn graph(&self) -> &Graph {
        self.graph
    }

    pub(super) fn len(&self) -> usize {
        self.parents.len()
    }

    pub(super) fn parents(&self, step: usize) -> &[usize] {
        &self.parents[step]
    }

    pub(super) fn pattern(&self, kept: Vec<usize>) -> Pattern {
        Pattern { saved: self.len() as u32 - self.depth(&self.flags(&kept)), kept }
    }

    pub(super) fn flags(&self, kept: &[usize]) -> Vec<bool> {
        let mut flags = vec![false; self.len()];
        kept.iter().for_each(|&step| flags[step] = true);
        flags
    }

    /// The longest path that avoids the kept steps.
    pub(super) fn depth(&self, kept: &[bool]) -> u32 {
        self.paths_to(kept).into_iter().max().unwrap_or(0)
    }

    /// The longest path that ends at each step.
    pub(super) fn paths_to(&self, kept: &[bool]) -> Vec<u32> {
        let mut paths = vec![0; self.len()];
        for step in (0..self.len()).filter(|&step| !kept[step]) {
            paths[step] = 1 + self.parents[step].iter().fold(0, |best, &at| paths[at].max(best));
        }
        paths
    }

    /// The longest path that starts at each step.
    pub(super) fn paths_from(&self, kept: &[bool]) -> Vec<u32> {
        let after = self.paths_after(kept).into_iter().zip(kept);
        after.map(|(path, &kept)| if kept { 0 } else { path + 1 }).collect()
    }

    /// The longest path that leads up to each step, kept or not.
    pub(super) fn paths_before(&self, kept: &[bool]) -> Vec<u32> {
        let paths = self.paths_to(kept);
        let longest =
            |parents: &Vec<usize>| parents.iter().fold(0, |best, &at| paths[at].max(best));
        self.parents.iter().map(longest).collect()
    }

    /// The longest path that goes on from each step, kept or not.
    pub(super) fn paths_after(&self, kept: &[bool]) -> Vec<u32> {
        let mut paths = vec![0; self.len()];
        for step in (0..self.len()).rev().filter(|&step| !kept[step]) {
            self.parents[step].iter().for_each(|&at| paths[at] = paths[at].max(paths[step] + 1));
        }
        paths
    }
}

pub(super) fn kept_steps(flags: &[bool]) -> Vec<usize> {
    (0..flags.len()).filter(|&step| flags[step]).collect()
}
