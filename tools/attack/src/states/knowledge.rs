//! What an attacker who keeps states knows, as time passes. A step stands for the label it writes.

use std::sync::Arc;

use crate::Graph;

/// How the attacker came by one label.
#[derive(Clone, Copy)]
pub(super) enum Move {
    /// It took the step's two roots, which is one unit of time.
    Make { step: usize },
    /// It solved the step's kept state for the parent with this index, which takes no time.
    Deduce { step: usize, parent: usize },
}

#[derive(Clone, Copy, Default)]
struct Step {
    unknown_parents: u8,
    is_known: bool,
    has_state: bool,
}

/// The first steps of a graph, of which only the plaintext is known at first.
#[derive(Clone)]
pub(super) struct Knowledge<'a> {
    graph: &'a Graph,
    /// For each row of the graph, how far ahead the steps that read its label lie, nearest first.
    readers: Arc<[Vec<u32>]>,
    steps: Vec<Step>,
    /// The steps that may be possible in the next unit of time.
    candidates: Vec<usize>,
    unannounced: Vec<usize>,
    moves: Option<Vec<Move>>,
}

impl<'a> Knowledge<'a> {
    pub(super) fn new(graph: &'a Graph, steps: usize) -> Self {
        let period = graph.period();
        let mut readers = vec![Vec::new(); period];
        for row in 0..period {
            for &distance in graph.distances(row) {
                readers[row.wrapping_sub(distance as usize) % period].push(distance);
            }
        }
        readers.iter_mut().for_each(|distances| distances.sort_unstable());
        let fresh = |step: usize| {
            let unknown = graph.distances(step).iter().filter(|&&back| back as usize <= step);
            Step { unknown_parents: unknown.count() as u8, ..Step::default() }
        };
        Self {
            graph,
            readers: readers.into(),
            steps: (0..steps).map(fresh).collect(),
            candidates: vec![0],
            unannounced: Vec::new(),
            moves: None,
        }
    }

    pub(super) fn record_moves(&mut self) {
        self.moves = Some(Vec::new());
    }

    pub(super) fn into_moves(self) -> Vec<Move> {
        self.moves.unwrap_or_default()
    }

    pub(super) fn len(&self) -> usize {
        self.steps.len()
    }

    /// The first step from `from` on whose label is unknown, or the number of steps.
    pub(super) fn first_unknown(&self, from: usize) -> usize {
        from + self.steps[from..].iter().take_while(|step| step.is_known).count()
    }

    pub(super) fn lacks_a_parent(&self, step: usize) -> bool {
        self.steps[step].unknown_parents > 0
    }

    /// The steps that this one reads, and those that read it.
    pub(super) fn neighbours(&self, step: usize) -> impl Iterator<Item = usize> {
        let parents = self.graph.distances(step).iter();
        let parents = parents.filter_map(move |&back| step.checked_sub(back as usize));
        let readers = self.readers[step % self.readers.len()].iter();
        let readers = readers.map(move |&ahead| step + ahead as usize);
        parents.chain(readers.take_while(|&reader| reader < self.len()))
    }

    pub(super) fn keep_state(&mut self, step: usize) {
        self.steps[step].has_state = true;
        self.candidates.push(step);
        self.deduce(step);
        self.announce();
    }

    /// Takes a label as known already. That is true of a kept state's label when the play begins in
    /// the middle of a seal, since its old label was known a round before.
    pub(super) fn assume(&mut self, step: usize) {
        self.learn(step);
        self.announce();
    }

    /// Makes every step that is possible now, side by side.
    pub(super) fn tick(&mut self) {
        let mut candidates = std::mem::take(&mut self.candidates);
        candidates.retain(|&step| self.is_possible(step));
        for step in candidates.drain(..) {
            if self.learn(step) {
                self.record(Move::Make { step });
            }
        }
        self.candidates = candidates;
        self.announce();
    }

    fn is_possible(&self, step: usize) -> bool {
        let old = step.checked_sub(self.graph.width());
        (self.steps[step].has_state || !self.lacks_a_parent(step))
            && old.is_none_or(|old| self.steps[old].is_known)
    }

    /// Returns whether the label is news.
    fn learn(&mut self, step: usize) -> bool {
        let is_news = !std::mem::replace(&mut self.steps[step].is_known, true);
        if is_news {
            self.unannounced.push(step);
        }
        is_news
    }

    /// Tells the readers of every label that was just learned, which may let more be deduced.
    fn announce(&mut self) {
        while let Some(step) = self.unannounced.pop() {
            if step + self.graph.width() < self.len() {
                self.candidates.push(step + self.graph.width());
            }
            let row = step & (self.readers.len() - 1);
            for index in 0..self.readers[row].len() {
                let reader = step + self.readers[row][index] as usize;
                let Some(state) = self.steps.get_mut(reader) else { break };
                state.unknown_parents -= 1;
                match state.unknown_parents {
                    0 => self.candidates.push(reader),
                    _ => self.deduce(reader),
                }
            }
        }
    }

    /// A parent that a step reads twice counts twice, and so is never deduced from it.
    #[inline]
    fn deduce(&mut self, step: usize) {
        if !self.steps[step].has_state || self.steps[step].unknown_parents != 1 {
            return;
        }
        let unknown = |(index, &back): (usize, &u32)| {
            let parent = step.checked_sub(back as usize)?;
            (!self.steps[parent].is_known).then_some((index, parent))
        };
        if let Some((index, parent)) =
            self.graph.distances(step).iter().enumerate().find_map(unknown)
        {
            self.learn(parent);
            self.record(Move::Deduce { step, parent: index });
        }
    }

    fn record(&mut self, next: Move) {
        if let Some(moves) = &mut self.moves {
            moves.push(next);
        }
    }
}
