//! How fast this machine seals, measured on the seals themselves while they run.

use std::time::{Duration, Instant};

/// A short stretch of one thread's sealing.
#[derive(Debug, Clone, Copy)]
pub struct Sample {
    /// How many segments were in its lanes.
    pub segments: usize,
    /// How many steps they took together.
    pub steps: u64,
    /// The thread's CPU time.
    pub cpu: Duration,
    /// The time that passed. A thread at low priority gives none, since it lets others go first.
    pub wall: Option<Duration>,
}

/// A ratio of two sums, in which older terms count for exponentially less.
#[derive(Debug, Default)]
struct RecentRatio {
    numerator: f64,
    denominator: f64,
    updated: Option<Instant>,
}

impl RecentRatio {
    fn add(&mut self, numerator: f64, denominator: f64, memory: Duration, now: Instant) {
        let age = self.updated.replace(now).map_or(Duration::ZERO, |then| now - then);
        let kept = (-age.div_duration_f64(memory)).exp();
        self.numerator = self.numerator * kept + numerator;
        self.denominator = self.denominator * kept + denominator;
    }

    fn get(&self) -> Option<f64> {
        (self.denominator > 0.0).then(|| self.numerator / self.denominator)
    }
}

/// The cost of a seal, and the share of a core that a sealing thread gets.
#[derive(Debug)]
pub(super) struct Pace {
    /// After this long, a sample counts for about a third of what it did.
    memory: Duration,
    cpu_s_per_lone_step: RecentRatio,
    wall_per_cpu: RecentRatio,
    /// The slowdown before the latest sample.
    earlier_slowdown: f64,
}

impl Pace {
    pub(super) fn new(memory: Duration) -> Self {
        let (cpu_s_per_lone_step, wall_per_cpu) = <_>::default();
        Self { memory, cpu_s_per_lone_step, wall_per_cpu, earlier_slowdown: 1.0 }
    }

    /// Takes in a sample, each step of which cost as much as `cost` steps of a lone seal.
    pub(super) fn record(&mut self, sample: Sample, cost: f64, now: Instant) {
        let cpu_s = sample.cpu.as_secs_f64();
        self.cpu_s_per_lone_step.add(cpu_s, cost * sample.steps as f64, self.memory, now);
        if let Some(wall) = sample.wall {
            self.earlier_slowdown = self.slowdown();
            self.wall_per_cpu.add(wall.as_secs_f64(), cpu_s, self.memory, now);
        }
    }

    /// The CPU seconds of one lone seal, unless nothing has been measured.
    pub(super) fn lone_cpu_s(&self, seal: &seal::Params) -> Option<f64> {
        Some(self.cpu_s_per_lone_step.get()? * seal.steps() as f64)
    }

    /// Whether [`Self::slowdown`] rests on a recent sample.
    pub(super) fn is_fresh(&self, now: Instant) -> bool {
        self.wall_per_cpu.updated.is_some_and(|then| now < then + self.memory)
    }

    /// The slowdown that does not rest on the latest sample alone.
    pub(super) fn lasting_slowdown(&self) -> f64 {
        self.slowdown().min(self.earlier_slowdown)
    }

    /// How many times longer a seal has lately taken than with a core to itself.
    pub(super) fn slowdown(&self) -> f64 {
        self.wall_per_cpu.get().unwrap_or(1.0).max(1.0)
    }
}
