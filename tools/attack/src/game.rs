//! The pebbling game: how soon an attacker with a core for every step can know each node.
//!
//! A step ties together its old label, its new label and its parents. Given the parents, the old
//! label yields the new one in one unit of time, and the new label yields the old one at once.
//! No label yields a parent, since the mix is one-way. A state of the mix does: see [`crate::states`].

use seal::PARENTS;

use crate::Graph;

/// The earliest time, in steps, at which each node can be known.
pub struct Game<'a> {
    graph: &'a Graph,
    times: Vec<u32>,
}

/// How the attacker comes by a node at its earliest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    /// It is plaintext, or was kept.
    Held,
    /// By undoing the step that overwrote it.
    Undone,
    /// By making the step that writes it.
    Made,
}

impl<'a> Game<'a> {
    /// Plays perfectly, starting from the plaintext and the `kept` nodes.
    pub fn play(graph: &'a Graph, kept: &[usize]) -> Self {
        let mut game = Self::play_once(graph, kept);
        while let Some(lowest_gain) = game.undo_steps() {
            game.make_steps(lowest_gain + 1 - graph.width());
        }
        game
    }

    /// Decodes once and then seals once. That is nearly perfect play, for a fraction of the work.
    pub(crate) fn play_once(graph: &'a Graph, kept: &[usize]) -> Self {
        let mut game = Self { graph, times: vec![u32::MAX; graph.nodes()] };
        game.times[..graph.width()].fill(0);
        kept.iter().for_each(|&node| game.times[node] = 0);

        game.undo_steps();
        game.make_steps(0);
        game
    }

    /// When this node is first known.
    pub fn time(&self, node: usize) -> u32 {
        self.times[node]
    }

    /// The `count` sealed nodes that are known first, the earliest first.
    pub fn first_sealed(&self, count: usize) -> Vec<usize> {
        let mut sealed: Vec<_> = self.graph.sealed().collect();
        sealed.sort_by_key(|&node| self.times[node]);
        sealed.truncate(count);
        sealed
    }

    /// How long until `count` sealed labels are known.
    pub fn depth(&self, count: usize) -> u32 {
        *self.times[self.graph.sealed()].to_vec().select_nth_unstable(count - 1).1
    }

    /// How many sealed labels are known by this time.
    pub fn sealed_by(&self, time: u32) -> usize {
        self.times[self.graph.sealed()].iter().filter(|&&known| known <= time).count()
    }

    pub(crate) fn source(&self, node: usize, held: &[bool]) -> Source {
        if node < self.graph.width() || held[node] {
            Source::Held
        } else if node < self.graph.steps() && self.undone_at(node) == self.times[node] {
            Source::Undone
        } else {
            Source::Made
        }
    }

    /// Every node that the `wanted` ones rest on, with its source. The search does not go on from
    /// nodes below `floor`.
    pub(crate) fn trace(
        &self,
        kept: &[usize],
        wanted: &[usize],
        floor: usize,
    ) -> Vec<(usize, Source)> {
        let mut held = vec![false; self.times.len()];
        kept.iter().for_each(|&node| held[node] = true);
        let mut seen = vec![false; self.times.len()];
        let (mut found, mut open) = (Vec::new(), wanted.to_vec());
        while let Some(node) = open.pop() {
            if node < floor || std::mem::replace(&mut seen[node], true) {
                continue;
            }
            let source = self.source(node, &held);
            found.push((node, source));
            if let Some((step, label)) = source.step_and_input(self.graph, node) {
                let inputs = self.graph.parents(step).into_iter().chain([label]);
                open.extend(inputs.filter(|&input| !seen[input]));
            }
        }
        found
    }

    /// Undoes whatever steps gain time, the last first. Returns the lowest node that gained.
    fn undo_steps(&mut self) -> Option<usize> {
        let mut lowest_gain = None;
        for old in (self.graph.width()..self.graph.steps()).rev() {
            if self.times[old + self.graph.width()] < self.times[old] {
                let time = self.undone_at(old);
                if time < self.times[old] {
                    self.times[old] = time;
                    lowest_gain = Some(old);
                }
            }
        }
        lowest_gain
    }

    fn make_steps(&mut self, first_step: usize) {
        for step in first_step..self.graph.steps() {
            let new = step + self.graph.width();
            if self.times[new] == 0 {
                continue;
            }
            // No input is later than an honest seal has it, so one that late settles the matter.
            let previous = self.times[new - self.graph.distances(step)[PARENTS - 1] as usize];
            let ready = if previous as usize == step {
                previous
            } else {
                self.times[step].max(self.parents_at(step))
            };
            self.times[new] = self.times[new].min(ready + 1);
        }
    }

    fn undone_at(&self, old: usize) -> u32 {
        self.times[old + self.graph.width()].max(self.parents_at(old))
    }

    #[inline]
    fn parents_at(&self, step: usize) -> u32 {
        self.graph.parents(step).into_iter().fold(0, |time, parent| time.max(self.times[parent]))
    }
}

impl Source {
    /// The step that gives `node` in this way, and the label that it starts from.
    pub(crate) fn step_and_input(self, graph: &Graph, node: usize) -> Option<(usize, usize)> {
        match self {
            Self::Held => None,
            Self::Undone => Some((node, node + graph.width())),
            Self::Made => Some((node - graph.width(), node - graph.width())),
        }
    }
}
