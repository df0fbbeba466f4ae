//! Uploads and reads that arrive at random, at fixed average rates.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use rand::RngExt;
use rand_distr::{Distribution, Exp1, LogNormal, Zipf};
use serde::Serialize;
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep_until};

use crate::file::File;
use crate::{Files, Latency, Outcome, Sample};

/// So that there is something to read from the first moment.
const FILES_BEFOREHAND: usize = 50;

/// How much traffic. The defaults are the standard run's.
#[derive(Debug, Clone, Copy, Serialize, clap::Args)]
pub struct Workload {
    /// Uploads a minute.
    #[arg(long, default_value_t = 5000.0)]
    pub uploads: f64,
    /// Reads a minute: half by Zipf's law, and half uniform over all that is stored.
    #[arg(long, default_value_t = 20_000.0)]
    pub reads: f64,
    /// The mean of the log-normal file sizes.
    #[arg(long, default_value_t = 16.0)]
    pub mean_kib: f64,
    /// The standard deviation of their logarithm.
    #[arg(long, default_value_t = 1.0)]
    pub sigma: f64,
}

/// Every request that was made.
#[derive(Debug)]
pub struct Record {
    /// What the samples count their times from.
    pub started: Instant,
    /// Time to receipt.
    pub uploads: Vec<Sample>,
    /// Reads of popular files.
    pub popular_reads: Vec<Sample>,
    /// Reads of any file, sealed or not.
    pub cold_reads: Vec<Sample>,
    /// The file of each upload.
    pub(crate) uploaded_files: Vec<File>,
    /// The file of each cold read.
    pub(crate) cold_files: Vec<File>,
}

impl Default for Record {
    fn default() -> Self {
        Self::new(Instant::now(), Default::default())
    }
}

impl Record {
    fn new(started: Instant, streams: [Vec<(Sample, File)>; 3]) -> Self {
        let [(uploads, uploaded_files), (popular_reads, _), (cold_reads, cold_files)] =
            streams.map(|stream| stream.into_iter().unzip());
        Self { started, uploads, popular_reads, cold_reads, uploaded_files, cold_files }
    }

    /// The latency of both kinds of read together.
    pub fn all_reads(&self) -> Latency {
        Latency::of(self.cold_reads.iter().chain(&self.popular_reads))
    }
}

/// Traffic that is running.
pub struct Traffic {
    started: Instant,
    /// Dropping it ends the arrivals.
    running: watch::Sender<()>,
    streams: [JoinHandle<Vec<(Sample, File)>>; 3],
}

impl Traffic {
    /// Saves a few files, and starts.
    pub async fn start(files: &Files, workload: Workload) -> Result<Self> {
        let sizes = LogNormal::new(
            (workload.mean_kib * 1024.0).ln() - workload.sigma.powi(2) / 2.0,
            workload.sigma,
        )?;
        let size = move || sizes.sample(&mut rand::rng()).ceil() as usize;
        join_all((0..FILES_BEFOREHAND).map(|_| files.upload(size()))).await;
        ensure!(files.count() > 0, "the gateway saves nothing");

        let (started, running) = (Instant::now(), watch::Sender::new(()));
        let arrivals = |per_minute| Arrivals {
            per_minute,
            started,
            running: running.subscribe(),
            files: files.clone(),
        };
        let save = |files: Files, file| async move { files.save(file).await };
        let read = |files: Files, file| async move { files.read(file).await };
        let any = |files: &Files| files.nth(rand::random_range(0..files.count()));
        let streams = [
            arrivals(workload.uploads).spawn(move |_| File::fresh(size()), save),
            arrivals(workload.reads / 2.0).spawn(|files| files.nth(zipf(files.count())), read),
            arrivals(workload.reads / 2.0).spawn(any, read),
        ];
        Ok(Self { started, running, streams })
    }

    /// The time since the start, as samples count it.
    pub fn elapsed(&self) -> Duration {
        self.started.elapsed()
    }

    /// Sends no more, and waits for the answers that are still out.
    pub async fn stop(self) -> Result<Record> {
        drop(self.running);
        let [uploads, popular_reads, cold_reads] = self.streams;
        Ok(Record::new(self.started, [uploads.await?, popular_reads.await?, cold_reads.await?]))
    }
}

fn zipf(files: usize) -> usize {
    Zipf::new(files as f64, 1.0).map_or(0, |zipf| zipf.sample(&mut rand::rng()) as usize - 1)
}

/// A Poisson process.
struct Arrivals {
    per_minute: f64,
    started: Instant,
    running: watch::Receiver<()>,
    files: Files,
}

impl Arrivals {
    fn spawn<F>(
        mut self,
        choose: impl Fn(&Files) -> File + Send + 'static,
        request: impl Fn(Files, File) -> F + Send + 'static,
    ) -> JoinHandle<Vec<(Sample, File)>>
    where
        F: Future<Output = Outcome> + Send + 'static,
    {
        tokio::spawn(async move {
            let (mut requests, mut at) = (JoinSet::new(), Duration::ZERO);
            while let Ok(gap) = Duration::try_from_secs_f64(self.draw_gap_s()) {
                at += gap;
                let scheduled = self.started + at;
                tokio::select! {
                    () = sleep_until(scheduled) => {}
                    _ = self.running.changed() => break,
                }
                let file = choose(&self.files);
                let answer = request(self.files.clone(), file);
                requests.spawn(async move {
                    let outcome = answer.await;
                    (Sample { at, took: scheduled.elapsed(), outcome }, file)
                });
            }
            requests.join_all().await
        })
    }

    fn draw_gap_s(&self) -> f64 {
        rand::rng().sample::<f64, _>(Exp1) * 60.0 / self.per_minute
    }
}
