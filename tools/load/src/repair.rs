//! Watching the ledger until all that some lost nodes held has been made again.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use client::Network;
use protocol::calls::report::{GetStatus, Status};
use protocol::{Profile, PublicKey};
use rig::PATIENCE;
use serde::Serialize;

use crate::{Latency, Sample};

const LOOK_PAUSE: Duration = Duration::from_millis(500);
/// It only turns a hang into a failure.
const LONGEST_REPAIR: Duration = Duration::from_secs(1800);
/// How much slower the p99 receipt may be after the outage.
const MOST_SLOWDOWN: f64 = 1.5;

/// The repair of some nodes, from just after their loss.
pub struct Repair<'a> {
    network: &'a Network,
    nodes: &'a [PublicKey],
    lost_replicas: u64,
    lost_segments: u64,
    began: Instant,
}

/// What the lost nodes held.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct Loss {
    /// How many replicas.
    pub replicas: u64,
    /// Their mean length.
    pub mean_segments: f64,
    /// Their size together.
    pub mb: f64,
}

impl<'a> Repair<'a> {
    /// Starts to watch.
    pub fn of(network: &'a Network, nodes: &'a [PublicKey]) -> Self {
        Self { network, nodes, lost_replicas: 0, lost_segments: 0, began: Instant::now() }
    }

    /// Waits until a node has been given the first replica to make.
    pub async fn until_it_starts(&mut self) -> Result<()> {
        self.until(|status, left, lost| status.repairs.running > 0 || left < lost).await
    }

    /// Waits until every sector has three replicas elsewhere.
    pub async fn until_it_ends(&mut self) -> Result<Loss> {
        self.until(|status, left, _| (left, status.under_replicated) == (0, 0)).await?;
        let segments = self.lost_segments as f64;
        Ok(Loss {
            replicas: self.lost_replicas,
            mean_segments: segments / self.lost_replicas as f64,
            mb: segments * self.network.genesis().profile.segment_bytes() as f64 / 1e6,
        })
    }

    async fn until(&mut self, holds: impl Fn(&Status, u64, u64) -> bool) -> Result<()> {
        loop {
            let status = self.network.ask(&GetStatus, PATIENCE).await?;
            let lost = || status.nodes.iter().filter(|node| self.nodes.contains(&node.id));
            let left = lost().map(|node| node.segments).sum();
            let replicas = lost().map(|node| u64::from(node.replicas)).sum();
            self.lost_segments = self.lost_segments.max(left);
            self.lost_replicas = self.lost_replicas.max(replicas);
            if holds(&status, left, self.lost_segments) {
                return Ok(());
            }
            let has_time = self.began.elapsed() < LONGEST_REPAIR;
            ensure!(has_time, "the repair never ended: {:?}", status.repairs);
            tokio::time::sleep(LOOK_PAUSE).await;
        }
    }
}

/// The time within which a loss is promised to be made good.
pub fn stated_s(profile: &Profile, lost_mb: f64, spare_mb_s: f64) -> f64 {
    (profile.window() * (profile.repair_after + 1)).as_secs_f64() + 2.0 * lost_mb / spare_mb_s
}

/// The latency of some requests before and after an outage.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct Phases {
    /// Those that had been answered before it.
    pub undisturbed: Latency,
    /// All the others, so that those which it caught in flight count as disturbed.
    pub since_outage: Latency,
    /// Those that were sent after the first repair began.
    pub in_repair: Latency,
    /// The worse of the last two p99s, over the first.
    pub p99_slowdown: f64,
}

impl Phases {
    /// The times are by the traffic's clock.
    pub fn of(samples: &[Sample], outage: Duration, first_repair: Duration) -> Self {
        let is_before = |sample: &&Sample| sample.at + sample.took < outage;
        let undisturbed = Latency::of(samples.iter().filter(is_before));
        let since_outage = Latency::of(samples.iter().filter(|sample| !is_before(sample)));
        let in_repair = Latency::of(samples.iter().filter(|sample| sample.at >= first_repair));
        let p99_slowdown = since_outage.p99_s.max(in_repair.p99_s) / undisturbed.p99_s;
        Self { undisturbed, since_outage, in_repair, p99_slowdown }
    }

    /// Holds a flood to its two times, if these are its receipts.
    pub fn judge_flood(&self, took_s: f64, stated_s: f64) -> Result<()> {
        ensure!(took_s <= stated_s, "the repair took longer than the stated time");
        ensure!(self.p99_slowdown <= MOST_SLOWDOWN, "receipts were too slow during the repair");
        Ok(())
    }
}
