//! How long the repair queue will take, going by how fast it has been moving.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use protocol::calls::report::Repairs;

/// Several times as long as one `production` repair, since they tend to end in waves.
const MEMORY: Duration = Duration::from_secs(1800);

/// How many repairs had been done, at each look since the queue was last empty.
#[derive(Default)]
pub(crate) struct Pace(VecDeque<(Instant, u64)>);

impl Pace {
    pub(crate) fn time_left(&mut self, now: Instant, repairs: &Repairs) -> Option<Duration> {
        let left = repairs.queued + repairs.running;
        self.0.push_back((now, repairs.done));
        self.0.retain(|(at, _)| left > 0 && now - *at <= MEMORY);
        let (since, done_then) = self.0.front()?;
        let share_left = left as f64 / repairs.done.saturating_sub(*done_then) as f64;
        Duration::try_from_secs_f64((now - *since).as_secs_f64() * share_left).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_left_follows_from_the_repairs_seen_to_end_in_this_flood() {
        let (mut pace, start) = (Pace::default(), Instant::now());
        let mut look = |at_s, queued, done| {
            let repairs = Repairs { queued, done, ..Repairs::default() };
            pace.time_left(start + Duration::from_secs(at_s), &repairs).map(|left| left.as_secs())
        };
        assert_eq!(look(0, 0, 7), None);
        assert_eq!(look(100, 40, 7), None);
        assert_eq!(look(105, 40, 7), None, "none has ended yet");
        assert_eq!(look(110, 30, 17), Some(30), "the idle time before does not count");
    }
}
