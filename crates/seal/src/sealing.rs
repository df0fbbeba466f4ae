//! A seal that is made a stride at a time, so that it can wait, change threads or be given up.

use crate::backend::Backend;
use crate::lanes::{Lane, Lanes};
use crate::{Error, Graph, Job, Label, Params};

/// How many steps a stride takes: some milliseconds.
pub const STRIDE: u64 = 1024;

/// Seals that are under way. Until they are done, the segments hold neither plaintext nor a seal.
pub struct Sealing<'a> {
    backend: &'static dyn Backend,
    graph: &'static Graph,
    steps: u64,
    /// Those that are not done, of which the first few go together.
    lanes: Vec<Lane<'a>>,
    /// Segments for the lanes that the batch leaves empty.
    filler: Vec<Label>,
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
        let graph = Graph::of(params);
        Ok(Self { backend, graph, steps: params.steps(), lanes, filler: Vec::new(), next_step: 0 })
    }

    /// Whether every segment is sealed.
    pub fn is_done(&self) -> bool {
        self.lanes.is_empty()
    }

    /// Takes the next [`STRIDE`] steps, if there are any.
    pub fn stride(&mut self) {
        let count = self.lanes.len().min(self.backend.lanes());
        let Some(first) = self.lanes.first() else { return };
        let (key, labels) = (first.key, first.labels.len());
        let mut widths = self.backend.waits().iter().map(|&(width, _)| width);
        let width = widths.find(|&width| width >= count).unwrap_or(count);
        self.filler.resize((width - count) * labels, Label::default());

        let real = self.lanes[..count].iter_mut().map(|it| Lane { key: it.key, labels: it.labels });
        let spare = self.filler.chunks_mut(labels).map(|labels| Lane { key, labels });
        let mut lanes = Lanes::new(real.chain(spare).collect());
        let end = self.steps.min(self.next_step + STRIDE);
        if self.next_step == 0 {
            lanes.transpose();
        }
        self.backend.seal(self.graph, &mut lanes, self.next_step..end);
        self.next_step = end % self.steps;
        if end == self.steps {
            lanes.transpose();
            self.lanes.drain(..count);
        }
    }

    /// Takes all the steps that are left.
    pub fn finish(mut self) {
        while !self.is_done() {
            self.stride();
        }
    }
}
