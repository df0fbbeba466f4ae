//! How fast this machine seals, from its last few batches.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use itertools::Itertools;

use crate::Cores;

const SAMPLES: usize = 5;
/// A running batch's speed is measured over at least this long.
const SPEED_INTERVAL: Duration = Duration::from_millis(250);
/// While a node has repairs to seal, one part in this many of its sealing is left for them.
pub(super) const REPAIR_PARTS: usize = 4;
/// A ration is for a quarter of a window, and a segment may leave as little as three eighths.
const LEAST_TIME_IN_RATIONS: f64 = 1.5;

/// The time that one step of a lone seal would have taken, in seconds.
#[derive(Debug, Clone, Copy)]
struct Sample {
    cpu_s: f64,
    wall_s: f64,
}

/// What a node is sealing already.
#[derive(Debug, Default)]
pub struct Load {
    /// The work that is left in each running batch that has a deadline, in lone seals.
    pub seals_left: Vec<f64>,
    /// Whether it also has work with no deadline: repairs, healing or spare pads.
    pub has_repairs: bool,
}

/// Predicts how long a batch of seals takes on one thread.
#[derive(Debug, Clone)]
pub struct Pace {
    /// How long so many segments take together, where one alone takes 1.
    wait_in_seals: fn(usize) -> f64,
    /// The latest first.
    samples: VecDeque<Sample>,
    /// How many times longer work takes just now than with a core to itself.
    slowdown: f64,
    /// The lesser of that and the measurement before it, so that one bad moment refuses nothing.
    lasting_slowdown: f64,
}

impl Pace {
    /// Starts with no measurements.
    pub fn new(wait_in_seals: fn(usize) -> f64) -> Self {
        Self { wait_in_seals, samples: VecDeque::new(), slowdown: 1.0, lasting_slowdown: 1.0 }
    }

    /// Notes that so many segments took so many steps together.
    pub fn record(&mut self, segments: usize, steps: u64, cpu: Duration, wall: Duration) {
        let lone_steps = (self.wait_in_seals)(segments) * steps as f64;
        self.samples.truncate(SAMPLES - 1);
        self.samples.push_front(Sample {
            cpu_s: cpu.as_secs_f64() / lone_steps,
            wall_s: wall.as_secs_f64() / lone_steps,
        });
    }

    /// The usual time with a core to itself. It is zero until something has been measured.
    pub fn on_a_core(&self, seal: &seal::Params, segments: usize) -> Duration {
        let mut sorted = self.samples.iter().map(|it| it.cpu_s).sorted_by(f64::total_cmp);
        self.scale(sorted.nth(self.samples.len().saturating_sub(1) / 2), seal, segments)
    }

    pub(super) fn set_slowdown(&mut self, slowdown: f64) {
        self.lasting_slowdown = slowdown.min(self.slowdown).max(1.0);
        self.slowdown = slowdown.max(1.0);
    }

    /// The time with the share of a core that a thread gets just now.
    pub(super) fn at_present(&self, seal: &seal::Params, segments: usize) -> Duration {
        self.on_a_core(seal, segments).mul_f64(self.slowdown)
    }

    /// The longest time now or lately, whatever else the machine was doing.
    pub(super) fn at_worst(&self, seal: &seal::Params, segments: usize) -> Duration {
        let step_s = self.samples.iter().map(|it| it.wall_s).max_by(f64::total_cmp);
        self.scale(step_s, seal, segments).max(self.at_present(seal, segments))
    }

    fn scale(&self, step_s: Option<f64>, seal: &seal::Params, segments: usize) -> Duration {
        let lone_s = step_s.unwrap_or(0.0) * seal.steps() as f64;
        Duration::from_secs_f64(lone_s * (self.wait_in_seals)(segments))
    }

    /// How many more segments can be sealed in this time, up to `most`, on a machine as busy as it
    /// lately was or now is. Past batches gave way to other work, so they alone never leave an idle
    /// node with none.
    pub fn capacity(
        &self,
        seal: &seal::Params,
        cores: Cores,
        load: &Load,
        time: Duration,
        most: usize,
    ) -> usize {
        let at_present = self.on_a_core(seal, 1).mul_f64(self.lasting_slowdown);
        if self.samples.is_empty()
            || self.on_a_core(seal, 1) > time
            || at_present > time.mul_f64(LEAST_TIME_IN_RATIONS)
        {
            return 0;
        }
        let wall_s =
            self.samples.iter().map(|it| it.wall_s).sum::<f64>() / self.samples.len() as f64;
        // Each thread must finish in time, and together they have only the node's cores.
        let thread_seals = time.div_duration_f64(self.scale(Some(wall_s), seal, 1).max(at_present));
        let mut core_seals = cores.get() * time.div_duration_f64(self.on_a_core(seal, 1))
            - load.seals_left.iter().sum::<f64>();
        let mut total = 0;
        for thread in (0..cores.threads()).rev() {
            let ahead: f64 = load.seals_left.iter().skip(thread).step_by(cores.threads()).sum();
            let seals = core_seals.min(thread_seals - ahead);
            let fitting =
                (1..=2 * most).take_while(|&it| (self.wait_in_seals)(it) <= seals).count();
            core_seals -= (self.wait_in_seals)(fitting);
            total += fitting;
        }
        let for_repairs = if load.has_repairs { total / REPAIR_PARTS } else { 0 };
        (total - for_repairs).max(load.seals_left.is_empty().into()).min(most)
    }

    /// Whether other work has lately made a batch take half as long again.
    pub(super) fn is_contended(&self) -> bool {
        self.samples.iter().any(|it| it.wall_s > 1.5 * it.cpu_s)
    }
}

/// How fast a running batch is really going.
pub(super) struct Speedometer {
    expected: Duration,
    /// How long the whole batch would take at the speed of the last interval.
    measured: Duration,
    interval_began: Instant,
    share_left_then: f64,
}

impl Speedometer {
    pub(super) fn new(expected: Duration, now: Instant) -> Self {
        Self { expected, measured: Duration::ZERO, interval_began: now, share_left_then: 1.0 }
    }

    /// How long this share of the batch will take.
    pub(super) fn time_left(&mut self, share_left: f64, now: Instant) -> Duration {
        let elapsed = now.saturating_duration_since(self.interval_began);
        let share_done = self.share_left_then - share_left;
        if elapsed >= SPEED_INTERVAL && share_done > 0.0 {
            self.measured = elapsed.div_f64(share_done);
            self.interval_began = now;
            self.share_left_then = share_left;
        }
        self.expected.max(self.measured).mul_f64(share_left)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_that_gets_a_tenth_of_a_core_expects_to_take_ten_times_as_long() {
        let began = Instant::now();
        let mut speed = Speedometer::new(Duration::from_secs(8), began);
        let mut seconds_left = |share_left, second| {
            speed.time_left(share_left, began + Duration::from_secs(second)).as_secs()
        };
        assert_eq!(
            [seconds_left(1.0, 0), seconds_left(0.75, 2), seconds_left(0.5, 22)],
            [8, 6, 40]
        );
    }
}
