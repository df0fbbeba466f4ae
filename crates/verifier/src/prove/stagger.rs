//! Spreading calls out in time. A whole slot's answers at once would overflow the queues on our
//! link, and we would take the proofs that were lost there for late ones.

use std::time::{Duration, Instant};

use tokio::task::JoinSet;
use tokio::time::sleep_until;

const TIMER_GRAIN: Duration = Duration::from_millis(2);
/// The time between openings. At full size this fills the slot evenly.
const GAP: Duration = Duration::from_nanos(4500);
/// All are asked for within so many deadlines, since the last must leave while the beacon is fresh.
const SPREAD_DEADLINES: f64 = 0.4;

/// Starts the calls, each given with the number of openings that it asks for, and waits for all.
pub(super) async fn stagger<T: Send + 'static>(
    deadline: Duration,
    calls: Vec<(usize, impl Future<Output = T> + Send + 'static)>,
) -> Vec<T> {
    let total: usize = calls.iter().map(|(openings, _)| openings).sum();
    let gap = GAP.min(deadline.mul_f64(SPREAD_DEADLINES / total.max(1) as f64));
    let mut due = Instant::now();
    let mut started = JoinSet::new();
    for (openings, call) in calls {
        if due > Instant::now() + TIMER_GRAIN {
            sleep_until(due.into()).await;
        }
        started.spawn(call);
        due += gap * openings as u32;
    }
    let mut outcomes = Vec::new();
    while let Some(ended) = started.join_next().await {
        match super::joined(ended) {
            Some(outcome) => outcomes.push(outcome),
            // A node that was left out would be reported as having passed.
            None => std::future::pending().await,
        }
    }
    outcomes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_that_a_stopping_runtime_cancels_give_no_panic_and_no_outcome() {
        let stopped = tokio::runtime::Runtime::new().unwrap().handle().clone();
        let _entered = stopped.enter();
        let calls = stagger(Duration::from_secs(5), vec![(1, async {})]);
        assert_eq!(futures::FutureExt::now_or_never(calls), None);
    }

    #[tokio::test]
    async fn a_call_waits_for_the_openings_before_it() {
        let (began, stamp) = (Instant::now(), async || Instant::now());
        let calls = vec![(20_000, stamp()), (1, stamp())];
        let last = stagger(Duration::from_secs(5), calls).await.into_iter().max();
        assert!(last >= Some(began + Duration::from_millis(85)));
    }
}
