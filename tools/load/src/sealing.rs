//! How long files take to be sealed, as a lab that waits for the sealed certificate would see it.
//!
//! During a run the ledger is only asked how far each sector is sealed. Files are
//! matched with their segments afterwards, so that fetching receipts does not add to the load.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use client::Network;
use daemon::lock;
use futures::future::{join_all, try_join_all};
use protocol::calls::question::Locate;
use protocol::calls::report::GetStatus;
use protocol::calls::tails::{Tails, TailsOf};
use protocol::{Profile, SectorId};
use rig::PATIENCE;
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval, sleep, timeout};

use crate::file::File;
use crate::placement::{Placed, Segment};
use crate::{Files, Latency, Outcome, Placement, Record, Sample};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Sectors are asked about in turn, so that the load on the verifiers does not grow with their
/// number. A time is late by up to this much for each sector that is still followed.
const TURN_INTERVAL: Duration = Duration::from_millis(25);
/// How long it may take to see the last seals, once the ledger has no masked bytes.
const LAST_TURN_TIMEOUT: Duration = Duration::from_secs(60);

/// When the network would first certify each segment as sealed, by sector and index.
type SegmentTimes = Arc<Mutex<BTreeMap<Segment, Instant>>>;

/// Follows every sector of a network until it is dropped.
pub struct SealWatcher {
    times: SegmentTimes,
    _task: JoinSet<()>,
}

impl SealWatcher {
    /// Start it before the first upload.
    pub fn start(network: &Network) -> Self {
        let times = SegmentTimes::default();
        let mut task = JoinSet::new();
        task.spawn(follow_sectors(network.clone(), times.clone()));
        Self { times, _task: task }
    }

    /// When each of these files was sealed. Call it after [`until_all_is_sealed`].
    pub async fn times_of(&self, placement: &Placement) -> SealTimes {
        let deadline = Instant::now() + LAST_TURN_TIMEOUT;
        while !self.unsealed(placement).is_empty() && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
        }
        let times = lock(&self.times);
        let sealed_at = |placed: &Placed| {
            let all: Option<Vec<_>> = placed.segments().map(|it| times.get(&it)).collect();
            Some((placed.file, *all?.into_iter().max()?))
        };
        SealTimes(placement.files.iter().filter_map(sealed_at).collect())
    }

    /// Asks for these files to be sealed now, and not when their segments fill or grow old.
    pub async fn hurry(&self, files: &Files, placement: &Placement) {
        join_all(self.unsealed(placement).into_values().map(|file| files.hurry(file))).await;
    }

    /// One file of the last segment of each sector in which any of them is still to be sealed.
    fn unsealed(&self, placement: &Placement) -> BTreeMap<SectorId, File> {
        let times = lock(&self.times);
        let segments = placement.files.iter().flat_map(|it| it.segments().map(|at| (at, it.file)));
        let unsealed: BTreeMap<_, _> = segments.filter(|(at, _)| !times.contains_key(at)).collect();
        unsealed.into_iter().map(|((sector, _), file)| (sector, file)).collect()
    }
}

async fn follow_sectors(network: Network, times: SegmentTimes) {
    let mut turns = interval(TURN_INTERVAL);
    turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let turns = Arc::new(tokio::sync::Mutex::new(turns));
    let mut followers = JoinSet::new();
    for sector in (0..).map(SectorId) {
        // This waits for a sector that does not exist yet.
        while network.ask(&Locate(sector), PATIENCE).await.is_err() {}
        followers.spawn(follow_sector(network.clone(), sector, times.clone(), turns.clone()));
    }
}

async fn follow_sector(
    network: Network,
    sector: SectorId,
    times: SegmentTimes,
    turns: Arc<tokio::sync::Mutex<Interval>>,
) {
    let mut sealed = 0;
    loop {
        sleep(POLL_INTERVAL).await;
        turns.lock().await.tick().await;
        let Ok(answer) = network.ask(&Locate(sector), PATIENCE).await else { continue };
        let Some(info) = answer else { return };
        let newly_sealed = sealed..info.sealed_segments;
        lock(&times).extend(newly_sealed.map(|index| ((sector, index), Instant::now())));
        sealed = sealed.max(info.sealed_segments);
        if !info.open && sealed == info.segments {
            return;
        }
    }
}

/// When files were sealed on all three of their nodes. A file that never was is missing.
pub struct SealTimes(HashMap<File, Instant>);

/// The part of a report that depends on when files were sealed.
#[derive(Debug, Serialize)]
pub struct SealedLatencies {
    /// From an upload's scheduled time until a sealed certificate covered it.
    pub until_sealed: Latency,
    /// The uniform reads of files that were sealed by then.
    pub cold_reads: Latency,
    /// The other uniform reads, which need no decode.
    pub masked_reads: Latency,
}

impl SealTimes {
    /// The size of the files that were sealed in this period.
    pub fn bytes_sealed(&self, period: impl std::ops::RangeBounds<Instant>) -> u64 {
        let within = self.0.iter().filter(|(_, time)| period.contains(time));
        within.map(|(file, _)| file.size_bytes as u64).sum()
    }

    /// The latencies of some traffic. A file that was never sealed counts as failed.
    pub fn latencies(&self, record: &Record) -> SealedLatencies {
        let until_sealed = |(upload, file): (&Sample, &File)| match self.0.get(file) {
            Some(&sealed) => {
                let took = sealed.saturating_duration_since(record.started + upload.at);
                Sample { took: took.max(upload.took), ..*upload }
            }
            None if upload.outcome == Outcome::Right => {
                Sample { outcome: Outcome::Failed, ..*upload }
            }
            None => *upload,
        };
        let uploads: Vec<_> =
            record.uploads.iter().zip(&record.uploaded_files).map(until_sealed).collect();
        let reads = |were_sealed: bool| {
            let reads = record.cold_reads.iter().zip(&record.cold_files).filter(|(read, file)| {
                were_sealed == self.0.get(file).is_some_and(|&it| it <= record.started + read.at)
            });
            Latency::of(reads.map(|(read, _)| read))
        };
        SealedLatencies {
            until_sealed: Latency::of(&uploads),
            cold_reads: reads(true),
            masked_reads: reads(false),
        }
    }
}

/// Ample for a tail to be sealed, even if a node has died and repair must replace it first.
pub fn sealing_timeout(profile: &Profile) -> Duration {
    profile.window() * (profile.repair_after + 3) + PATIENCE
}

/// Waits until the ledger counts no masked bytes.
pub async fn until_all_is_sealed(network: &Network, limit: Duration) -> Result<()> {
    let mut masked_bytes = None;
    let sealed = timeout(limit, async {
        while masked_bytes != Some(0) {
            sleep(POLL_INTERVAL).await;
            let status = network.ask(&GetStatus, PATIENCE).await;
            masked_bytes = status.ok().map(|status| status.masked_bytes);
        }
    });
    sealed.await.with_context(|| format!("bytes still masked after {limit:?}: {masked_bytes:?}"))
}

/// Every node's pads and masked segments, by the ledger.
pub async fn all_tails(network: &Network) -> Result<Vec<Tails>> {
    let nodes = network.ask(&GetStatus, PATIENCE).await?.nodes;
    let questions: Vec<_> = nodes.iter().map(|it| TailsOf { node: it.id, known: None }).collect();
    Ok(try_join_all(questions.iter().map(|question| network.ask(question, PATIENCE))).await?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_reads_of_sealed_files_are_cold_and_an_unsealed_file_is_infinitely_slow() {
        let seconds = Duration::from_secs;
        let sample = |at| Sample { at: seconds(at), took: seconds(1), outcome: Outcome::Right };
        let [sealed, unsealed] = [1, 2].map(|name| File { name, size_bytes: 1 });
        let record = Record {
            uploads: vec![sample(2), sample(2)],
            uploaded_files: vec![sealed, unsealed],
            cold_reads: vec![sample(9), sample(11), sample(11)],
            cold_files: vec![sealed, sealed, unsealed],
            ..Record::default()
        };
        let found = SealTimes([(sealed, record.started + seconds(10))].into()).latencies(&record);
        assert_eq!((found.until_sealed.p50_s, found.until_sealed.max_s), (8.0, f64::INFINITY));
        assert_eq!((found.cold_reads.requests, found.masked_reads.requests), (1, 2));
    }
}
