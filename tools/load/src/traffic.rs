//! Uploads and reads that arrive at random, at fixed average rates.

use std::num::NonZeroU32;
use std::ops::RangeBounds;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, ensure};
use daemon::lock;
use futures::future::{join_all, try_join_all};
use rand::rngs::StdRng;
use rand_distr::{Distribution, LogNormal, Zipf};
use serde::Serialize;
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep_until};

use crate::file::File;
use crate::files::Answer;
use crate::schedule::Schedule;
use crate::{Files, Latency, Sample};

/// So that there is something to read from the first moment.
pub const FILES_BEFOREHAND: usize = 50;
/// Where the sizes' tail is cut off, so that every file goes up in one request.
const MAX_FILE_BYTES: usize = 1 << 30;
/// The target for a receipt's latency is for files up to this size.
const SMALL_FILE_BYTES: usize = 8 << 20;
/// A request that leaves later than this was held up by the load's own machine.
const LATE: Duration = Duration::from_millis(20);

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
    /// How many uploads arrive together, on average.
    #[arg(long, default_value = "1")]
    pub burst: NonZeroU32,
    /// Upload at twice the mean rate for a fifth of every minute, and more slowly for the rest.
    #[arg(long)]
    pub surges: bool,
}

impl Workload {
    /// Draws the sizes of files.
    pub(crate) fn sizes(&self) -> Result<impl Fn() -> usize + Copy + use<>> {
        let mu = (self.mean_kib * 1024.0).ln() - self.sigma.powi(2) / 2.0;
        let sizes = LogNormal::new(mu, self.sigma)?;
        Ok(move || (sizes.sample(&mut rand::rng()).ceil() as usize).min(MAX_FILE_BYTES))
    }
}

/// A request that has been answered.
#[derive(Clone, Copy)]
pub(crate) struct Request {
    pub(crate) file: File,
    pub(crate) whole: Sample,
    /// The same, timed until the first byte of a file came.
    pub(crate) first_byte: Sample,
}

impl Request {
    /// Call it as soon as the answer is whole. `at` counts from `started`.
    pub(crate) fn answered(file: File, answer: Answer, started: Instant, at: Duration) -> Self {
        let whole = Sample { at, took: (started + at).elapsed(), outcome: answer.outcome };
        let took = answer.first_byte.map_or(whole.took, |came| came - (started + at));
        Self { file, whole, first_byte: Sample { took, ..whole } }
    }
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
    /// Reads of both kinds, until their first bytes.
    pub first_bytes: Vec<Sample>,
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
    fn new(started: Instant, streams: [Vec<Request>; 3]) -> Self {
        let first_bytes = streams[1..].iter().flatten().map(|read| read.first_byte).collect();
        let [(uploads, uploaded_files), (popular_reads, _), (cold_reads, cold_files)] =
            streams.map(|stream| stream.into_iter().map(|it| (it.whole, it.file)).unzip());
        Self {
            started,
            uploads,
            popular_reads,
            cold_reads,
            first_bytes,
            uploaded_files,
            cold_files,
        }
    }

    /// The latency of both kinds of read together.
    pub fn all_reads(&self) -> Latency {
        Latency::of(self.cold_reads.iter().chain(&self.popular_reads))
    }

    /// The uploads of files up to 8 MiB, and those of larger ones.
    pub fn uploads_by_size(&self) -> [Vec<Sample>; 2] {
        [self.uploads_of(..=SMALL_FILE_BYTES), self.uploads_of(SMALL_FILE_BYTES + 1..)]
    }

    /// The uploads of files of these sizes.
    pub fn uploads_of(&self, bytes: impl RangeBounds<usize>) -> Vec<Sample> {
        self.sized_uploads().filter(|(_, size)| bytes.contains(size)).map(|(it, _)| it).collect()
    }

    /// Each upload, with its file's size in bytes.
    pub fn sized_uploads(&self) -> impl Iterator<Item = (Sample, usize)> {
        self.uploads.iter().zip(&self.uploaded_files).map(|(it, file)| (*it, file.size_bytes))
    }
}

/// Traffic that is running.
pub struct Traffic {
    /// Dropping it ends the arrivals.
    running: watch::Sender<()>,
    streams: [JoinHandle<()>; 3],
    log: TrafficLog,
}

/// The requests of some traffic so far: its uploads, its popular reads and its uniform reads.
#[derive(Clone)]
pub struct TrafficLog {
    started: Instant,
    streams: [Arc<Mutex<StreamLog>>; 3],
}

#[derive(Default)]
struct StreamLog {
    sent: usize,
    sent_late: usize,
    answered: Vec<Request>,
}

impl Traffic {
    /// Saves a few files, and starts.
    pub async fn start(files: &Files, workload: Workload) -> Result<Self> {
        let size = workload.sizes()?;
        join_all((0..FILES_BEFOREHAND).map(|_| files.upload(size()))).await;
        ensure!(files.count() > 0, "the gateway saves nothing");

        let log = TrafficLog { started: Instant::now(), streams: Default::default() };
        let running = watch::Sender::new(());
        let arrivals = |stream: usize, schedule| Arrivals {
            schedule,
            started: log.started,
            running: running.subscribe(),
            files: files.clone(),
            log: log.streams[stream].clone(),
        };
        let save = |files: Files, file| async move {
            Answer { outcome: files.save(file).await, first_byte: None }
        };
        let read = |files: Files, file| async move { files.read(file).await };
        let any = |files: &Files| files.nth(rand::random_range(0..files.count()));
        let Workload { burst, surges, .. } = workload;
        let uploads = Schedule { per_minute: workload.uploads, burst, surges };
        let reads = Schedule::even(workload.reads / 2.0);
        let streams = [
            arrivals(0, uploads).spawn(move |_| File::fresh(size()), save),
            arrivals(1, reads).spawn(|files| files.nth(zipf(files.count())), read),
            arrivals(2, reads).spawn(any, read),
        ];
        Ok(Self { running, streams, log })
    }

    /// The time since the start, as samples count it.
    pub fn elapsed(&self) -> Duration {
        self.log.started.elapsed()
    }

    /// For looking at the traffic while it runs.
    pub fn log(&self) -> TrafficLog {
        self.log.clone()
    }

    /// Sends no more, and waits for the answers that are still out.
    pub async fn stop(self) -> Result<Record> {
        drop(self.running);
        try_join_all(self.streams).await?;
        Ok(self.log.answered())
    }
}

impl TrafficLog {
    /// The requests that have been answered.
    pub fn answered(&self) -> Record {
        Record::new(self.started, self.streams.each_ref().map(|it| lock(it).answered.clone()))
    }

    /// The share of requests that left late. They are timed from when they were due all the same.
    pub fn late_percent(&self) -> f64 {
        let count = |of: fn(&StreamLog) -> usize| {
            self.streams.iter().map(|it| of(&lock(it))).sum::<usize>() as f64
        };
        100.0 * count(|it| it.sent_late) / count(|it| it.sent)
    }

    /// How many requests have not been answered.
    pub fn in_flight(&self) -> usize {
        self.streams.iter().map(|it| lock(it)).map(|it| it.sent - it.answered.len()).sum()
    }
}

pub(crate) fn zipf(files: usize) -> usize {
    Zipf::new(files as f64, 1.0).map_or(0, |zipf| zipf.sample(&mut rand::rng()) as usize - 1)
}

struct Arrivals {
    schedule: Schedule,
    started: Instant,
    running: watch::Receiver<()>,
    files: Files,
    log: Arc<Mutex<StreamLog>>,
}

impl Arrivals {
    fn spawn<F>(
        mut self,
        choose: impl Fn(&Files) -> File + Send + 'static,
        request: impl Fn(Files, File) -> F + Send + 'static,
    ) -> JoinHandle<()>
    where
        F: Future<Output = Answer> + Send + 'static,
    {
        tokio::spawn(async move {
            let mut requests = JoinSet::new();
            for at in self.schedule.times(rand::make_rng::<StdRng>()) {
                tokio::select! {
                    () = sleep_until(self.started + at) => {}
                    _ = self.running.changed() => break,
                }
                let file = choose(&self.files);
                let answer = request(self.files.clone(), file);
                let (log, started) = (self.log.clone(), self.started);
                lock(&log).sent += 1;
                requests.spawn(async move {
                    lock(&log).sent_late += usize::from((started + at).elapsed() > LATE);
                    let request = Request::answered(file, answer.await, started, at);
                    lock(&log).answered.push(request);
                });
                // A task holds its memory until it is joined.
                while let Some(ended) = requests.try_join_next() {
                    ended.expect("a request does not panic");
                }
            }
            requests.join_all().await;
        })
    }
}
