//! A seal that is made a stride at a time, so that it can wait, change threads or be given up.

use crate::backend::{Backend, Lane};
use crate::{Error, Graph, Job, Params};

/// How many steps a stride takes: some milliseconds.
pub const STRIDE: u64 = 1024;

/// Seals that are under way. Until they are done, the segments hold neither plaintext nor a seal.
pub struct Sealing<'a> {
    backend: &'static dyn Backend,
    graph: &'static Graph,
    steps: u64,
    /// Those that are not done, of which the first few go together.
    lanes: Vec<Lane<'a>>,
    next_step: u64,
}

impl<'a> Sealing<'a> {
    pub(crate) fn new(
        backend: &'static dyn Backend,
        params: &Params,
        jobs: &'a mut [Job],
    ) -> Result<Self, Error> {
        let lane = |job: &'a mut Job| Ok(Lane { key: job.key, labels: params.split(job.segment)? });
        let lanes = jobs.iter_mut().map(lane).collect::<Result<_, Error>>()?;
        Ok(Self { backend, graph: Graph::of(params), steps: params.steps(), lanes, next_step: 0 })
    }

    /// Whether every segment is sealed.
    pub fn is_done(&self) -> bool {
        self.lanes.is_empty()
    }

    /// Takes the next [`STRIDE`] steps, if there are any.
    pub fn stride(&mut self) {
        let width = self.lanes.len().min(self.backend.lanes());
        if width == 0 {
            return;
        }
        let end = self.steps.min(self.next_step + STRIDE);
        self.backend.seal(self.graph, &mut self.lanes[..width], self.next_step..end);
        self.next_step = end % self.steps;
        if end == self.steps {
            self.lanes.drain(..width);
        }
    }

    /// Takes all the steps that are left.
    pub fn finish(mut self) {
        while !self.is_done() {
            self.stride();
        }
    }
}
