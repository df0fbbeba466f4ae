//! The strongest attack known: keep states of the mix instead of labels.
//!
//! A *state* is the 32-byte input of a step's final hash. It gives the step's mask, and so its
//! label, without any of the parents. The mix is also a permutation in each parent, so once eleven
//! parents are known, the state gives the twelfth at no cost. One hint can so be worth two labels.
//!
//! [`find_cut`] searches for a set of states that lets a second front start early, [`spread`]
//! repeats it through the seal, and a [`Replay`] says how long the seal then takes and rebuilds it.

mod knowledge;
mod search;

use seal::{Kernel, Key, Label, PARENTS, mix_state};

use self::knowledge::{Knowledge, Move};
pub use self::search::find_cut;
use crate::Graph;
use crate::cuts::Pattern;

/// The steps whose states to keep: as many copies of `cut` as `count` hints pay for, evenly apart.
/// Hints that are left over go to the last steps, where each saves one.
pub fn spread(graph: &Graph, cut: &Pattern, count: usize) -> Vec<usize> {
    let span = cut.kept.iter().max().map_or(0, |last| last + 1);
    let periods = (graph.steps() - span) / graph.period() + 1;
    let copies = (count / cut.kept.len().max(1)).min(periods);
    let starts = (0..copies).map(|copy| copy * periods / copies * graph.period());
    let in_cuts = starts.flat_map(|start| cut.kept.iter().map(move |step| start + step));
    let mut is_kept = vec![false; graph.steps()];
    let wanted = in_cuts.chain((0..graph.steps()).rev());
    wanted.filter(|&step| !std::mem::replace(&mut is_kept[step], true)).take(count).collect()
}

/// A whole seal, played with the states of some steps in hand and a core for every step.
pub struct Replay<'a> {
    graph: &'a Graph,
    kept: &'a [usize],
    moves: Vec<Move>,
    depth: u32,
}

impl<'a> Replay<'a> {
    /// Plays the seal from the plaintext and the states of the `kept` steps.
    pub fn new(graph: &'a Graph, kept: &'a [usize]) -> Self {
        let mut knowledge = Knowledge::new(graph, graph.steps());
        knowledge.record_moves();
        kept.iter().for_each(|&step| knowledge.keep_state(step));
        let mut depth = 0;
        let mut unknown = graph.steps() - graph.width();
        loop {
            unknown = knowledge.first_unknown(unknown);
            if unknown == graph.steps() {
                return Self { graph, kept, moves: knowledge.into_moves(), depth };
            }
            knowledge.tick();
            depth += 1;
        }
    }

    /// How many steps in a row it takes until every sealed label is known.
    pub fn depth(&self) -> u32 {
        self.depth
    }

    /// Seals honestly to collect the states, and then makes the sealed segment again from the
    /// plaintext and those states alone, in the order of the play.
    pub fn rebuild(&self, key: &Key, plaintext: &[u8]) -> Vec<u8> {
        let kernel = Kernel::fastest();
        let states = self.collect_states(key, plaintext);
        let mut labels = self.only_plaintext(plaintext);
        for &next in &self.moves {
            match next {
                Move::Make { step } => {
                    let mask = match states[step] {
                        Some(state) => mix_state::mask(state),
                        None => kernel.mix(key, step as u64, &self.parents(step, &labels)),
                    };
                    labels[self.graph.width() + step] = kernel.forward(labels[step], mask);
                }
                Move::Deduce { step, parent } => {
                    let state = states[step].expect("parents are deduced from kept states");
                    let others = self.parents(step, &labels);
                    labels[self.graph.parents(step)[parent]] =
                        mix_state::solve_for_parent(key, step as u64, &others, parent, state);
                }
            }
        }
        labels[self.graph.sealed()].as_flattened().to_vec()
    }

    fn collect_states(&self, key: &Key, plaintext: &[u8]) -> Vec<Option<Label>> {
        let kernel = Kernel::fastest();
        let mut labels = self.only_plaintext(plaintext);
        for step in 0..self.graph.steps() {
            let mask = kernel.mix(key, step as u64, &self.parents(step, &labels));
            labels[self.graph.width() + step] = kernel.forward(labels[step], mask);
        }
        let mut states = vec![None; self.graph.steps()];
        for &step in self.kept {
            states[step] = Some(mix_state::of(key, step as u64, &self.parents(step, &labels)));
        }
        states
    }

    fn only_plaintext(&self, plaintext: &[u8]) -> Vec<Label> {
        let mut labels = plaintext.as_chunks().0.to_vec();
        labels.resize(self.graph.nodes(), Label::default());
        labels
    }

    fn parents(&self, step: usize, labels: &[Label]) -> [Label; PARENTS] {
        self.graph.parents(step).map(|node| labels[node])
    }
}
