//! Threads for whatever computes, one pool for each urgency, so that none queues behind another.

use std::io;
use std::num::NonZero;
use std::sync::Arc;

use daemon::Priority;
use tokio::sync::{Semaphore, oneshot};

use crate::certificates::Certificates;

pub(crate) struct Workers {
    /// Signs and combines shares of beacons.
    pub(crate) beacons: Pool,
    /// Checks and signs what receipts wait for.
    pub(crate) lanes: ShortJobs,
    pub(crate) certificates: Certificates,
    /// Applies blocks. Most of that is checking signatures, which its threads share.
    pub(crate) blocks: Pool,
    /// Picks leaves and checks openings.
    pub(crate) proofs: Pool,
    /// Does what callers ask.
    pub(crate) answers: Pool,
    /// Reads data roots from the checkpoint. It waits while the next one is written.
    pub(crate) checkpoint: Pool,
    /// Decodes new seals, pads and samples of repairs, and checks reads.
    pub(crate) decoding: Pool,
    /// Decodes repaired replicas.
    pub(crate) backlog: Pool,
}

impl Workers {
    pub(crate) fn start() -> io::Result<Self> {
        Ok(Self {
            beacons: Pool::start("beacons", 2, None)?,
            lanes: ShortJobs(Arc::new(Semaphore::new(threads(8)))),
            certificates: Certificates::start()?,
            blocks: Pool::start("blocks", threads(4), None)?,
            proofs: Pool::start("openings", threads(4), None)?,
            answers: Pool::start("answers", threads(2), None)?,
            checkpoint: Pool::start("checkpoint", 1, None)?,
            decoding: Pool::start("decoding", threads(8), Some(Priority::Low))?,
            backlog: Pool::start("backlog", threads(32), Some(Priority::Lowest))?,
        })
    }
}

/// One for each core, up to `most`.
pub(crate) fn threads(most: usize) -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get).min(most)
}

/// Takes work in the order in which it comes. A panic in it ends the process.
pub(crate) struct Pool(rayon::ThreadPool);

impl Pool {
    pub(crate) fn start(
        name: &'static str,
        threads: usize,
        priority: Option<Priority>,
    ) -> io::Result<Self> {
        let builder = rayon::ThreadPoolBuilder::new()
            .num_threads(threads)
            .thread_name(move |_| name.into())
            .start_handler(move |_| {
                if let Some(Err(error)) = priority.map(daemon::lower_thread_priority) {
                    tracing::warn!(%error, "decoding will compete with proofs");
                }
            });
        builder.build().map(Self).map_err(io::Error::other)
    }

    /// Work that nobody waits for any more is skipped.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (done, result) = oneshot::channel();
        self.0.spawn(move || {
            if !done.is_closed() {
                drop(done.send(work()));
            }
        });
        result.await.expect("work that is waited for is done")
    }
}

/// Like a [`Pool`], for a stream of jobs of under a millisecond. A pool's threads spin and wake each
/// other after each job, which would cost more than these jobs do.
pub(crate) struct ShortJobs(Arc<Semaphore>);

impl ShortJobs {
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let turn = self.0.clone().acquire_owned().await;
        let in_turn = move || {
            let _turn = turn;
            work()
        };
        daemon::blocking(in_turn).await
    }
}
