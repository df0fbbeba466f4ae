//! How long a swarm took over its honest nodes' proofs. That tells a node which was really late from one
//! which was wrongly faulted.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::time::sleep;

use crate::news::News;

const TICK: Duration = Duration::from_millis(20);

/// Times one proof until it is dropped, so that one which the verifier gave up on counts too.
pub(super) struct Stopwatch<'a> {
    news: &'a watch::Sender<News>,
    deadline: Duration,
    began: Instant,
}

impl<'a> Stopwatch<'a> {
    pub(super) fn start(news: &'a watch::Sender<News>, deadline: Duration) -> Self {
        Self { news, deadline, began: Instant::now() }
    }
}

impl Drop for Stopwatch<'_> {
    fn drop(&mut self) {
        let took = self.began.elapsed();
        self.news.send_modify(|News { proofs, .. }| {
            proofs.count += 1;
            proofs.late += u64::from(took > self.deadline);
            proofs.slowest_s = proofs.slowest_s.max(took.as_secs_f64());
        });
    }
}

/// A challenge waits for the swarm's threads before any stopwatch starts, and its proof waits again
/// afterwards. A timer waits in the same queues.
pub(super) async fn time_stalls(news: watch::Sender<News>) -> Infallible {
    loop {
        let due = Instant::now() + TICK;
        sleep(TICK).await;
        let stall_s = due.elapsed().as_secs_f64();
        news.send_modify(|News { proofs, .. }| {
            proofs.longest_stall_s = proofs.longest_stall_s.max(stall_s);
        });
    }
}
