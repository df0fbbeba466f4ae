//! The search for one cut made of states, by simulated annealing.
//!
//! A cut lets a second front begin at its border while the first is still on its way there. Some
//! states are chosen in advance, and the second front keeps another wherever it would have to wait.
//! So every choice gives a working cut, and the search only has to make it cheaper.

use std::collections::BTreeSet;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use super::knowledge::Knowledge;
use crate::Graph;
use crate::cuts::Pattern;

/// A cut is first tried at every so many rows of the graph's period.
const ROWS_BETWEEN_SITES: usize = 8;
/// How many sites go on to each stage, and what part of the trials each of them gets there.
const STAGES: [(usize, usize); 3] = [(64, 128), (8, 8), (4, 1)];
/// At first a change that loses this many steps is taken one time in e.
const START_TEMPERATURE: f64 = 0.5;
/// How far ahead the second front begins. The search does best near these, and worse beyond them.
const LEADS: [usize; 3] = [400, 600, 800];

/// What the search may change about a cut.
#[derive(Clone)]
struct Choice {
    /// Where the first front is when the second begins.
    start: usize,
    /// Where the second front begins.
    border: usize,
    chosen: BTreeSet<usize>,
}

/// One place in the graph, and the best cut found there.
struct Site {
    first_row: usize,
    view: Graph,
    choice: Choice,
    cut: Pattern,
}

/// The cut that saves most when [`super::spread`] over the seal. The best sites get `trials`
/// changes each. A cut can be made once in a period, so a small one may leave hints unused.
pub fn find_cut(graph: &Graph, trials: usize) -> Pattern {
    let periods = graph.steps() / graph.period();
    let saved =
        |cut: &Pattern| (graph.width() / cut.kept.len().max(1)).min(periods) * cut.saved as usize;
    let cuts = LEADS.par_iter().map(|&lead| best_with(graph, lead.min(graph.width() / 4), trials));
    cuts.max_by_key(saved).expect("there are leads to try")
}

fn best_with(graph: &Graph, lead: usize, trials: usize) -> Pattern {
    let rows: Vec<_> = (0..graph.period()).step_by(ROWS_BETWEEN_SITES).collect();
    let mut sites: Vec<_> = rows.into_par_iter().map(|row| Site::new(graph, row, lead)).collect();
    let rank =
        |sites: &mut Vec<Site>| sites.sort_by(|a, b| b.cut.worth().total_cmp(&a.cut.worth()));
    for (survivors, part) in STAGES {
        rank(&mut sites);
        sites.truncate(survivors);
        sites.par_iter_mut().for_each(|site| site.anneal(lead, trials / part));
    }
    rank(&mut sites);
    let Site { first_row, cut, .. } = sites.swap_remove(0);
    Pattern { kept: cut.kept.iter().map(|step| first_row + step).collect(), ..cut }
}

impl Site {
    fn new(graph: &Graph, first_row: usize, lead: usize) -> Self {
        let view = graph.starting_at(first_row);
        let choice = Choice { start: lead / 8, border: lead / 8 + lead, chosen: BTreeSet::new() };
        let cut = choice.play(&Self::blank(&view, lead));
        Self { first_row, view, choice, cut }
    }

    fn blank(view: &Graph, lead: usize) -> Knowledge<'_> {
        Knowledge::new(view, 3 * lead)
    }

    fn anneal(&mut self, lead: usize, trials: usize) {
        let blank = Self::blank(&self.view, lead);
        let mut random = SmallRng::seed_from_u64((self.first_row + trials) as u64);
        let mut choice = self.choice.clone();
        let mut cut = self.cut.clone();
        for trial in 0..trials {
            let next_choice = choice.changed(&cut, &blank, &mut random);
            let next = next_choice.play(&blank);
            let extra_states = next.kept.len() as f64 - cut.kept.len() as f64;
            let gain =
                f64::from(next.saved) - f64::from(cut.saved) - self.cut.worth() * extra_states;
            let temperature = START_TEMPERATURE * (1.0 - trial as f64 / trials as f64);
            // A much shorter cut could not be repeated often enough to use up the hints.
            let is_long = next.saved as usize >= lead * 7 / 8;
            if is_long && random.random::<f64>() < (gain / temperature).exp() {
                choice = next_choice;
                cut = next;
                if cut.worth() > self.cut.worth() {
                    self.choice = choice.clone();
                    self.cut = cut.clone();
                }
            }
        }
    }
}

impl Choice {
    /// Runs both fronts until the first reaches the border.
    fn play(&self, blank: &Knowledge) -> Pattern {
        let mut knowledge = blank.clone();
        let mut kept = Vec::new();
        let mut keep = |knowledge: &mut Knowledge, step| {
            kept.push(step);
            knowledge.keep_state(step);
            knowledge.assume(step);
        };
        self.chosen.iter().for_each(|&step| keep(&mut knowledge, step));
        let mut first = 0;
        let mut second = self.border;
        let mut time = 0;
        loop {
            first = knowledge.first_unknown(first);
            if first >= self.border {
                return Pattern { kept, saved: (first - time) as u32 };
            }
            second = knowledge.first_unknown(second);
            while time >= self.start && second < knowledge.len() && knowledge.lacks_a_parent(second)
            {
                keep(&mut knowledge, second);
                second = knowledge.first_unknown(second);
            }
            knowledge.tick();
            time += 1;
        }
    }

    /// Mostly it trades one state for a neighbour's on the other side of the border.
    fn changed(&self, cut: &Pattern, blank: &Knowledge, random: &mut SmallRng) -> Self {
        let mut next = self.clone();
        let Some(&state) = cut.kept.choose(random) else { return next };
        let across = |step: usize, random: &mut SmallRng| {
            let crosses = |&other: &usize| (other < self.border) != (step < self.border);
            let other = blank.neighbours(step).filter(crosses).choose(random);
            other.or_else(|| blank.neighbours(step).choose(random)).unwrap_or(step)
        };
        let nudged = |value: usize, random: &mut SmallRng| {
            value
                .saturating_add_signed(random.random_range(-6..=6i32) as isize)
                .min(blank.len() / 2)
        };
        match random.random_range(0..20) {
            0 => next.start = nudged(self.start, random),
            1 => next.border = nudged(self.border, random),
            2..6 => {
                if !next.chosen.remove(&state) {
                    next.chosen.insert(state);
                }
            }
            kind => {
                let other = across(state, random);
                next.chosen.remove(&state);
                next.chosen.insert(match kind {
                    6..8 => blank.neighbours(other).choose(random).unwrap_or(other),
                    8 => blank.neighbours(state).choose(random).unwrap_or(other),
                    _ => other,
                });
                if kind >= 16 {
                    next.chosen.remove(&across(other, random));
                }
            }
        }
        next
    }
}
