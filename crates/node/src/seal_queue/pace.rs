//! How fast this machine seals, from its last few batches.

use std::collections::VecDeque;
use std::time::Duration;

use itertools::Itertools;

const SAMPLES: usize = 5;
/// One part in this many of a node's sealing is left for repairs.
pub(super) const REPAIR_PARTS: usize = 4;

/// The time that one step of a lone seal would have taken, in seconds.
#[derive(Debug, Clone, Copy)]
struct Sample {
    cpu_s: f64,
    wall_s: f64,
}

/// Predicts how long a batch of seals takes on one thread.
#[derive(Debug, Clone)]
pub(super) struct Pace {
    /// How long so many segments take together, where one alone takes 1.
    wait_in_seals: fn(usize) -> f64,
    /// The latest first.
    samples: VecDeque<Sample>,
}

impl Pace {
    pub(super) fn new(wait_in_seals: fn(usize) -> f64) -> Self {
        Self { wait_in_seals, samples: VecDeque::new() }
    }

    /// Notes that so many segments took so many steps together.
    pub(super) fn record(&mut self, segments: usize, steps: u64, cpu: Duration, wall: Duration) {
        let lone_steps = (self.wait_in_seals)(segments) * steps as f64;
        self.samples.truncate(SAMPLES - 1);
        self.samples.push_front(Sample {
            cpu_s: cpu.as_secs_f64() / lone_steps,
            wall_s: wall.as_secs_f64() / lone_steps,
        });
    }

    /// The usual time with a core to itself. It is zero until something has been measured.
    pub(super) fn on_a_core(&self, seal: &seal::Params, segments: usize) -> Duration {
        let mut sorted = self.samples.iter().map(|it| it.cpu_s).sorted_by(f64::total_cmp);
        self.scale(sorted.nth(self.samples.len().saturating_sub(1) / 2), seal, segments)
    }

    /// The longest time lately, whatever else the machine was doing.
    pub(super) fn at_worst(&self, seal: &seal::Params, segments: usize) -> Duration {
        self.scale(self.samples.iter().map(|it| it.wall_s).max_by(f64::total_cmp), seal, segments)
    }

    fn scale(&self, step_s: Option<f64>, seal: &seal::Params, segments: usize) -> Duration {
        let lone_s = step_s.unwrap_or(0.0) * seal.steps() as f64;
        Duration::from_secs_f64(lone_s * (self.wait_in_seals)(segments))
    }

    /// How many segments these threads can seal in this time beside their repairs, up to `most`, on
    /// a machine as busy as it lately was. Contention alone never takes that below one.
    pub(super) fn capacity(
        &self,
        seal: &seal::Params,
        threads: usize,
        time: Duration,
        most: usize,
    ) -> usize {
        if self.samples.is_empty() || self.on_a_core(seal, 1) > time {
            return 0;
        }
        let wall_s =
            self.samples.iter().map(|it| it.wall_s).sum::<f64>() / self.samples.len() as f64;
        let fits = |segments: &usize| self.scale(Some(wall_s), seal, *segments) <= time;
        let total = threads * (1..=2 * most).take_while(fits).count();
        (total - total / REPAIR_PARTS).max(1).min(most)
    }

    /// Whether other work has lately made a batch take half as long again.
    pub(super) fn is_contended(&self) -> bool {
        self.samples.iter().any(|it| it.wall_s > 1.5 * it.cpu_s)
    }
}
