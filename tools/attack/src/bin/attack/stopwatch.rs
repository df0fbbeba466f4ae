//! Timing on a machine that has other work to do.

use std::hint::black_box;
use std::time::{Duration, Instant};

use seal::Kernel;

/// Short enough that some bursts have a core to themselves, and long enough for the clock.
const BURST_ROOTS: u32 = 100;

const SAMPLING: Duration = Duration::from_secs(4);

/// What `work` returns, and how many seconds it took.
pub(crate) fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let start = Instant::now();
    (work(), start.elapsed().as_secs_f64())
}

/// The least time ever seen, here or before, for a step's two roots. The mix is left out, since an
/// attacker can do nearly all of it on other cores.
pub(crate) struct FastestStep(f64);

impl FastestStep {
    pub(crate) fn the_record() -> Self {
        Self(seal::RECORD_STEP.as_secs_f64())
    }

    /// Gives the machine one more chance to show its best, and returns that in seconds.
    pub(crate) fn measure_s(&mut self) -> f64 {
        self.0 = self.0.min(sample_step_s());
        self.0
    }
}

fn sample_step_s() -> f64 {
    let best_on_this_core = |_: rayon::BroadcastContext| {
        let (start, mut best_s) = (Instant::now(), f64::INFINITY);
        while start.elapsed() < SAMPLING {
            for &kernel in Kernel::available() {
                let burst = || (0..BURST_ROOTS).fold(black_box([7; 32]), |x, _| kernel.root(x));
                best_s = best_s.min(timed(|| black_box(burst())).1);
            }
        }
        best_s
    };
    let burst_s = rayon::broadcast(best_on_this_core).into_iter().fold(f64::INFINITY, f64::min);
    2.0 * burst_s / f64::from(BURST_ROOTS)
}
