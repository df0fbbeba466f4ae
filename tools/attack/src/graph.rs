//! A seal's graph, unrolled so that every value a label ever has is a node of its own.

use std::ops::Range;

use seal::{PARENTS, Params};

/// How far back each parent of one step lies.
pub type Row = [u32; PARENTS];

/// The first `width` nodes are the plaintext and the last `width` are the sealed labels. Step `i`
/// makes node `width + i` from node `i` and from its parents.
#[derive(Clone, Debug)]
pub struct Graph {
    width: usize,
    rounds: usize,
    rows: Vec<Row>,
}

impl Graph {
    /// The graph that these parameters really seal with.
    pub fn of(params: &Params) -> Self {
        let rows = seal::Graph::of(params).table().to_vec();
        Self::new(params.labels(), params.rounds() as usize, rows)
    }

    /// A graph whose steps use `rows` in turn, over and over.
    ///
    /// # Panics
    /// Unless the rows are a power of two in number, with every distance inside one round.
    pub fn new(width: usize, rounds: usize, rows: Vec<Row>) -> Self {
        assert!(rows.len().is_power_of_two());
        assert!(rows.as_flattened().iter().all(|&back| (1..width).contains(&(back as usize))));
        Self { width, rounds, rows }
    }

    /// The same graph with no parent more than `reach` steps back. This is weak on purpose.
    pub fn short_sighted(&self, reach: u32) -> Self {
        let rows = self.rows.iter().map(|row| row.map(|back| 1 + (back - 1) % reach)).collect();
        Self::new(self.width, self.rounds, rows)
    }

    /// The end of this graph, as if the labels that its last `rounds` start from were plaintext.
    pub fn last_rounds(&self, rounds: usize) -> Self {
        let rounds = rounds.min(self.rounds);
        Self { rounds, ..self.starting_at((self.rounds - rounds) * self.width) }
    }

    /// The same graph, as if it began with this step's row.
    pub(crate) fn starting_at(&self, step: usize) -> Self {
        let mut rows = self.rows.clone();
        rows.rotate_left(step % self.period());
        Self { rows, ..*self }
    }

    /// How many labels a segment has.
    pub fn width(&self) -> usize {
        self.width
    }

    /// How many steps an honest seal takes.
    pub fn steps(&self) -> usize {
        self.width * self.rounds
    }

    /// How many nodes there are, plaintext included.
    pub fn nodes(&self) -> usize {
        self.width + self.steps()
    }

    /// The nodes that make up the sealed segment.
    pub fn sealed(&self) -> Range<usize> {
        self.steps()..self.nodes()
    }

    /// After how many steps the distances repeat.
    pub fn period(&self) -> usize {
        self.rows.len()
    }

    /// How far back the parents of this step lie.
    #[inline]
    pub fn distances(&self, step: usize) -> &Row {
        &self.rows[step & (self.rows.len() - 1)]
    }

    /// The nodes that this step mixes, besides node `step` itself.
    #[inline]
    pub fn parents(&self, step: usize) -> [usize; PARENTS] {
        self.distances(step).map(|back| self.width + step - back as usize)
    }
}
