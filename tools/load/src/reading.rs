//! Timing four ways of reading sealed bytes, one after another, on a network that is otherwise idle.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

use crate::file::File;
use crate::sealing::SealWatcher;
use crate::traffic::{Request, zipf};
use crate::{Files, Latency, Outcome, Placement, Workload};

/// About as many as `lanternvault put` has in flight for a folder of large files.
const UPLOADS_AT_ONCE: usize = 64;
const UPLOAD_TRIES: usize = 300;
const MAX_COLD_READS: usize = 1000;
const POPULAR_FILES: usize = 100;
const POPULAR_TIME: Duration = Duration::from_secs(20);

/// How much to save and read.
#[derive(Debug, Clone, Copy, clap::Args)]
pub struct ReadPlan {
    /// How many files the data set has that is read in order. Their sizes are the traffic's.
    #[arg(long, default_value_t = 1000)]
    data_set_files: u32,
    /// The size of the file that is streamed.
    #[arg(long, default_value_t = 1024)]
    large_mib: usize,
    /// How many cold reads run at once.
    #[arg(long, default_value_t = 4)]
    cold_at_once: usize,
}

/// Files that nobody has read yet.
#[derive(Serialize, Deserialize)]
pub struct ReadSet {
    /// No two share a segment, with each other or with the rest.
    cold: Vec<File>,
    /// In the order of their keys.
    data_set: Vec<File>,
    large: File,
}

/// The results.
#[derive(Serialize)]
pub struct Readings {
    /// Each read decodes a segment that no other has touched.
    cold: Reading,
    /// One client reads a data set in order, a file at a time.
    scan: Reading,
    /// Files that have been read once through each gateway, chosen by Zipf's law.
    popular: Reading,
    /// One large file, in one request.
    stream: Reading,
}

#[derive(Serialize)]
struct Reading {
    first_byte: Latency,
    whole: Latency,
    mb_s: f64,
}

impl ReadSet {
    /// Saves a data set and a large file, and asks for them to be sealed. The cold reads are of
    /// files in `unread`.
    pub async fn save(
        plan: ReadPlan,
        workload: Workload,
        files: &Files,
        unread: &Placement,
        watcher: &SealWatcher,
    ) -> Result<Self> {
        let size = workload.sizes()?;
        let first_name = rand::random::<u128>() << u32::BITS;
        let file = |number| File { name: first_name + u128::from(number), size_bytes: size() };
        let data_set: Vec<_> = (0..plan.data_set_files).map(file).collect();
        let large = File::fresh(plan.large_mib << 20);
        let client = files.through(0);
        let uploads = stream::iter(&data_set).map(|&file| save_patiently(&client, file));
        uploads.buffer_unordered(UPLOADS_AT_ONCE).try_collect::<()>().await?;
        save_patiently(&client, large).await?;

        let placement = Placement::of(files).await;
        tokio::join!(watcher.hurry(files, &placement), watcher.hurry(files, unread));
        Ok(Self { cold: in_untouched_segments(unread, &placement), data_set, large })
    }

    /// Reads the files. They must be sealed, and in no cache.
    pub async fn read(&self, plan: ReadPlan, workload: Workload, files: &Files) -> Readings {
        let client = files.through(0);
        Readings {
            cold: read_each("cold", files, &self.cold, plan.cold_at_once).await,
            scan: read_each("scan", &client, &self.data_set, 1).await,
            popular: self.read_popular(files, plan, workload.reads / 2.0).await,
            stream: read_each("stream", &client, &[self.large], 1).await,
        }
    }

    async fn read_popular(&self, files: &Files, plan: ReadPlan, per_minute: f64) -> Reading {
        let popular = &self.cold[..self.cold.len().min(POPULAR_FILES)];
        for gateway in 0..files.gateway_count() {
            read_each("warm-up", &files.through(gateway), popular, plan.cold_at_once).await;
        }
        let count = (per_minute * POPULAR_TIME.as_secs_f64() / 60.0) as u32;
        let started = Instant::now();
        let read = |number| {
            let file = *popular.get(zipf(popular.len()))?;
            let at = POPULAR_TIME * number / count;
            let files = files.clone();
            Some(tokio::spawn(async move {
                sleep_until(started + at).await;
                Request::answered(file, files.read(file).await, started, at)
            }))
        };
        let reads = join_all((0..count).filter_map(read)).await;
        let reads: Vec<_> = reads.into_iter().map(|it| it.expect("no read panics")).collect();
        Reading::of("popular", &reads, started)
    }
}

impl Readings {
    /// Whether every read gave the right bytes.
    pub fn are_right(&self) -> bool {
        let readings = [&self.cold, &self.scan, &self.popular, &self.stream];
        readings.iter().all(|reading| reading.whole.failed + reading.whole.wrong == 0)
    }
}

impl Reading {
    /// Also prints it, for a run that is cut short.
    fn of(name: &str, reads: &[Request], started: Instant) -> Self {
        let size_bytes: usize = reads.iter().map(|read| read.file.size_bytes).sum();
        let reading = Self {
            first_byte: Latency::of(reads.iter().map(|read| &read.first_byte)),
            whole: Latency::of(reads.iter().map(|read| &read.whole)),
            mb_s: size_bytes as f64 / 1e6 / started.elapsed().as_secs_f64(),
        };
        eprintln!("{name}: {}", serde_json::json!(reading));
        reading
    }
}

async fn read_each(name: &str, files: &Files, wanted: &[File], at_once: usize) -> Reading {
    let started = Instant::now();
    let read = |&file| async move {
        let at = started.elapsed();
        Request::answered(file, files.read(file).await, started, at)
    };
    let reads: Vec<_> = stream::iter(wanted).map(read).buffer_unordered(at_once).collect().await;
    Reading::of(name, &reads, started)
}

async fn save_patiently(files: &Files, file: File) -> Result<()> {
    for _ in 0..UPLOAD_TRIES {
        match files.save(file).await {
            Outcome::Refused => sleep(Duration::from_secs(1)).await,
            outcome => {
                ensure!(outcome == Outcome::Right, "an upload failed");
                return Ok(());
            }
        }
    }
    anyhow::bail!("the gateway kept refusing an upload")
}

/// Files of `candidates`, in random order, whose segments hold no other that was chosen and
/// nothing of `reserved`.
fn in_untouched_segments(candidates: &Placement, reserved: &Placement) -> Vec<File> {
    let mut touched: HashSet<_> = reserved.files.iter().flat_map(|it| &it.pieces).collect();
    let mut candidates: Vec<_> = candidates.files.iter().collect();
    candidates.shuffle(&mut rand::rng());
    candidates.retain(|placed| {
        let is_cold = placed.pieces.iter().all(|segment| !touched.contains(segment));
        touched.extend(placed.pieces.iter().filter(|_| is_cold));
        is_cold
    });
    candidates.iter().take(MAX_COLD_READS).map(|placed| placed.file).collect()
}
