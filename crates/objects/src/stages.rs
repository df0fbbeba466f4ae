//! Where a request's time goes, from its headers to its answer.
//!
//! Each stage begins where the last ended, so they add up to the whole and no wait can hide.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use daemon::lock;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::time::Instant;

tokio::task_local! {
    static CURRENT: Stopwatch;
}

type Labels = [(&'static str, String); 2];

/// The clock of one request, which the tasks that work on it share.
#[derive(Clone)]
pub struct Stopwatch(Arc<Mutex<Laps>>);

struct Laps {
    last: Instant,
    spent: [Duration; NAMES.len()],
}

/// The times of all requests, by operation and stage.
pub struct StageTimes(Family<Labels, Histogram, fn() -> Histogram>);

macro_rules! stages {
    ($($(#[$doc:meta])* $stage:ident $name:ident,)*) => {
        /// One part of a request's time. A request has only some of them.
        #[derive(Debug, Clone, Copy)]
        pub enum Stage {
            $($(#[$doc])* $stage,)*
        }

        const NAMES: &[&str] = &[$(stringify!($name),)*];

        fn log(operation: &str, [$($name,)*]: [f64; NAMES.len()]) {
            tracing::debug!(target: "stages", operation, $($name,)* "request");
        }
    };
}

stages! {
    /// Its signature, its key and its first line of the access log.
    Authorize authorize,
    /// Finding its bucket, file or upload.
    Lookup lookup,
    /// Until it may send or fetch its bytes.
    Admission admission,
    /// Taking in and hashing its body.
    Body body,
    /// Making a part durable in the spool.
    Keep keep,
    /// Holding back a part's answer while the network is behind.
    Throttle throttle,
    /// Working out its lock and its price.
    Price price,
    /// The commit that gives it its serial.
    Begin begin,
    /// Handing its bytes to the archive, or waiting for its parts to be saved.
    Pack pack,
    /// Until the archive has its receipt.
    Archive archive,
    /// The commit that records the receipt.
    Record record,
    /// Until a download has its first bytes.
    Fetch fetch,
    /// The rest of its own work, such as joining an earlier attempt or waiting for a seal.
    Other other,
    /// The verifiers' confirmation, as far as it does not overlap the other stages.
    Lease lease,
    /// Its last line of the access log.
    Answer answer,
}

impl Stage {
    /// Gives this stage the time since the last one ended, if the task is working on a request.
    pub fn end(self) {
        _ = CURRENT.try_with(|stopwatch| stopwatch.lap(self));
    }
}

impl Stopwatch {
    pub fn start() -> Self {
        Self(Arc::new(Mutex::new(Laps { last: Instant::now(), spent: <_>::default() })))
    }

    /// That of the request on which this task is working, or else a new one.
    pub(crate) fn current() -> Self {
        CURRENT.try_with(Self::clone).unwrap_or_else(|_| Self::start())
    }

    /// Does some of its request's work.
    pub fn time<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), work)
    }

    fn lap(&self, stage: Stage) {
        let (laps, now) = (&mut *lock(&self.0), Instant::now());
        laps.spent[stage as usize] += now - std::mem::replace(&mut laps.last, now);
    }
}

impl StageTimes {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let help = "Each request's time from its headers to its answer, by stage";
        let histogram: fn() -> _ = || Histogram::new(exponential_buckets(5e-4, 2., 18));
        let seconds = Family::new_with_constructor(histogram);
        Self(daemon::registered(registry, "request_stage_seconds", help, seconds))
    }

    /// Ends a request's last stage, and counts them all.
    pub fn observe(&self, operation: &str, stopwatch: &Stopwatch) {
        stopwatch.lap(Stage::Answer);
        let spent = lock(&stopwatch.0).spent.map(|it| it.as_secs_f64());
        let stages = NAMES.iter().copied().zip(spent).filter(|(_, seconds)| *seconds > 0.0);
        for (stage, seconds) in stages.chain([("whole", spent.iter().sum())]) {
            let labels = [("operation", operation.into()), ("stage", stage.into())];
            self.0.get_or_create(&labels).observe(seconds);
        }
        log(operation, spent);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_stages_of_a_request_add_up_to_the_whole_across_its_tasks() {
        let (mut registry, stopwatch) = (Registry::default(), Stopwatch::start());
        let times = StageTimes::new(&mut registry);
        let spend = async |seconds, stage: Stage| {
            sleep(Duration::from_secs(seconds)).await;
            stage.end();
        };
        let request = async {
            spend(1, Stage::Price).await;
            tokio::spawn(Stopwatch::current().time(spend(2, Stage::Archive))).await.unwrap();
            spend(4, Stage::Price).await;
        };
        stopwatch.time(request).await;
        spend(8, Stage::Body).await;
        times.observe("Put", &stopwatch);
        let mut page = String::new();
        prometheus_client::encoding::text::encode(&mut page, &registry).unwrap();
        for (stage, seconds) in [("price", 5), ("archive", 2), ("answer", 8), ("whole", 15)] {
            let line = format!(r#"_sum{{operation="Put",stage="{stage}"}} {seconds}.0"#);
            assert!(page.contains(&line), "no {line}");
        }
        assert!(!page.contains("body"));
    }
}
