//! Restores leave an eighth of the machine idle, as long as that costs them no more than their reserve.
//!
//! A low priority is not enough: with no core idle, uploads took nearly twice as long.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use super::machine;

const LOOK_PAUSE: Duration = Duration::from_millis(10);

/// Paces the calling thread through one batch.
pub(super) struct Courtesy {
    /// The share of a core on which the batch keeps up with a whole core that seals one by one.
    reserve: f64,
    began: Instant,
    worked_before: Duration,
}

impl Courtesy {
    pub(super) fn new(segments: usize) -> Self {
        let reserve = seal::wait_in_seals(segments) / segments as f64;
        Self { reserve, began: Instant::now(), worked_before: thread_time() }
    }

    /// Calls `stride` for as long as it says that there is more to do.
    pub(super) fn run(self, mut stride: impl FnMut() -> bool) {
        while stride() {
            self.give_way();
        }
    }

    /// Waits while the machine is crowded and the batch is ahead.
    fn give_way(&self) {
        let worked = thread_time() - self.worked_before;
        while self.is_ahead(worked, self.began.elapsed()) && machine::is_crowded() {
            std::thread::sleep(LOOK_PAUSE);
        }
    }

    /// It counts time on a core, so a thread that the kernel already starves never pauses as well.
    fn is_ahead(&self, worked: Duration, elapsed: Duration) -> bool {
        worked.as_secs_f64() > elapsed.as_secs_f64() * self.reserve
    }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_batch_may_pause_until_it_is_down_to_its_reserve() {
        let batch = Courtesy { reserve: 0.125, ..Courtesy::new(16) };
        assert!(batch.is_ahead(SECOND, 7 * SECOND));
        assert!(!batch.is_ahead(SECOND, 8 * SECOND));
    }

    #[test]
    fn a_lone_segment_never_pauses() {
        assert!(!Courtesy::new(1).is_ahead(SECOND, SECOND));
    }
}
