//! The attack that keeps states of the mix: searched for, played out, and checked on real bytes.

use std::fmt;

use anyhow::{Result, ensure};
use attack::Graph;
use attack::states::{Replay, find_cut, spread};
use serde::Serialize;

use crate::race::Segment;

/// This search tries so many changes for each trial of the searches for labels.
const CHANGES_PER_TRIAL: usize = 5;

/// What an attacker achieves who keeps one hint fewer than a segment has labels.
#[derive(Serialize)]
pub(crate) struct StateAttack {
    states_per_cut: usize,
    rounds_skipped: f64,
    pub(crate) depth: u32,
}

impl StateAttack {
    /// Fails unless the hints really give the whole sealed segment.
    pub(crate) fn run(graph: &Graph, trials: usize, segment: &Segment) -> Result<Self> {
        let cut = find_cut(graph, trials * CHANGES_PER_TRIAL);
        let kept = spread(graph, &cut, graph.width() - 1);
        let replay = Replay::new(graph, &kept);
        let rebuilt = replay.rebuild(&segment.key, &segment.plaintext);
        ensure!(rebuilt == segment.sealed, "kept states made labels that are not the seal's");
        let skipped = graph.steps() - replay.depth() as usize;
        Ok(Self {
            states_per_cut: cut.kept.len(),
            rounds_skipped: skipped as f64 / graph.width() as f64,
            depth: replay.depth(),
        })
    }
}

impl fmt::Display for StateAttack {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { states_per_cut, rounds_skipped, .. } = self;
        writeln!(
            f,
            "  kept states: cuts of {states_per_cut} skip {rounds_skipped:.2} rounds, and rebuild \
             every sealed byte"
        )
    }
}
