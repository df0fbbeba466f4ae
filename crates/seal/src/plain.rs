//! The seal as specified. It runs on any processor, and every other kernel must give its bytes.

use std::ops::Range;

use crate::backend::Backend;
use crate::field::Words;
use crate::lanes::{Lane, Lanes};
use crate::mix::{State, mix};
use crate::{Graph, Key, Label, PARENTS, sloth};

pub(crate) struct Plain;

impl Backend for Plain {
    fn name(&self) -> &'static str {
        "plain"
    }

    fn seal(&self, graph: &Graph, lanes: &mut Lanes, steps: Range<u64>) {
        let Lane { key, labels } = lanes.alone();
        for step in steps {
            let mask = self.mix(key, step, &graph.parents(step, labels));
            let label = &mut labels[graph.position(step)];
            *label = sloth::forward::<Words>(label.xor(mask).into()).into();
        }
    }

    fn unseal(&self, graph: &Graph, key: &Key, labels: &mut [Label], steps: u64) {
        for step in (0..steps).rev() {
            let mask = self.mix(key, step, &graph.parents(step, labels));
            let label = &mut labels[graph.position(step)];
            *label = mask.xor(sloth::backward::<Words>((*label).into()).into());
        }
    }

    fn mix(&self, key: &Key, step: u64, parents: &[Label; PARENTS]) -> Label {
        mix(key.bytes().xor(Words([step, 0, 0, 0]).into()), |parent| parents[parent])
    }

    fn root(&self, x: Label) -> Label {
        sloth::root::<Words>(x.into()).into()
    }
}
