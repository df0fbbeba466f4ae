//! Background jobs: named, counted, retried, and never silently dead.

use std::fmt::Display;
use std::panic::AssertUnwindSafe;
use std::time::Duration;

use futures::FutureExt;
use prometheus_client::metrics::{counter::Counter, family::Family};
use prometheus_client::registry::Registry;
use tokio::task::JoinSet;
use tokio::time::sleep;

const FIRST_RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Short, because a role that waits out a long back-off after an outage misses proofs.
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(2);
/// The same for a job that seldom runs. `JobKeepsFailing` needs a failure in every five minutes.
const MAX_RARE_RETRY_PAUSE: Duration = Duration::from_secs(120);

type Labels = [(&'static str, &'static str); 2];

/// A role's background jobs. Dropping this stops them.
///
/// A job that panics aborts the process: every role is safe to restart, and none to run in part.
pub struct Jobs {
    tasks: JoinSet<()>,
    runs: Family<Labels, Counter>,
}

impl Jobs {
    /// No jobs yet. Their runs will be counted as `job_runs_total{job, outcome}`.
    pub fn new(registry: &mut Registry) -> Self {
        let runs = Family::default();
        registry.register("job_runs", "Finished runs of each background job", runs.clone());
        Self { tasks: JoinSet::new(), runs }
    }

    /// Runs `job` now, and again `pause` after each success. A failure is logged and retried,
    /// after a pause that doubles up to `pause`, but to at least two seconds and at most two minutes.
    pub fn repeat<F, E>(
        &mut self,
        name: &'static str,
        pause: Duration,
        mut job: impl FnMut() -> F + Send + 'static,
    ) where
        F: Future<Output = Result<(), E>> + Send,
        E: Display,
    {
        let [successes, failures] = ["ok", "error"]
            .map(|outcome| self.runs.get_or_create_owned(&[("job", name), ("outcome", outcome)]));
        self.spawn(name, async move {
            let mut retry_pause = Duration::ZERO;
            loop {
                let wait = match job().await {
                    Ok(()) => {
                        successes.inc();
                        retry_pause = Duration::ZERO;
                        pause
                    }
                    Err(error) => {
                        failures.inc();
                        tracing::warn!(job = name, error = format!("{error:#}"), "job failed");
                        let longest = pause.clamp(MAX_RETRY_PAUSE, MAX_RARE_RETRY_PAUSE);
                        retry_pause = (retry_pause * 2).clamp(FIRST_RETRY_PAUSE, longest);
                        retry_pause
                    }
                };
                sleep(wait).await;
            }
        });
    }

    /// Runs a job that has its own loop, such as a server, on the current runtime.
    pub fn spawn(&mut self, name: &'static str, job: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn(async move {
            if AssertUnwindSafe(job).catch_unwind().await.is_err() {
                tracing::error!(job = name, "job panicked; ending the process");
                std::process::abort();
            }
        });
    }
}
