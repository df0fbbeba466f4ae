//! Watching the ledger until all that a lost region held has been made again.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use client::Network;
use protocol::Profile;
use protocol::calls::report::{GetStatus, NodeStatus, Status};
use rig::PATIENCE;

const LOOK_PAUSE: Duration = Duration::from_millis(500);
/// Far beyond any stated time. It only turns a hang into a failure.
const LONGEST_REPAIR: Duration = Duration::from_secs(1800);

/// The repair of one region, from just after its loss.
pub struct Repair<'a> {
    network: &'a Network,
    region: &'a str,
    lost_segments: u64,
    began: Instant,
}

impl<'a> Repair<'a> {
    /// Starts to watch.
    pub fn of(network: &'a Network, region: &'a str) -> Self {
        Self { network, region, lost_segments: 0, began: Instant::now() }
    }

    /// Waits until a node has been given the first replica to make.
    pub async fn until_it_starts(&mut self) -> Result<()> {
        self.until(|status, left, lost| status.repairs.running > 0 || left < lost).await
    }

    /// Waits until every sector has three replicas elsewhere, and says how many MB were lost.
    pub async fn until_it_ends(&mut self) -> Result<f64> {
        self.until(|status, left, _| (left, status.under_replicated) == (0, 0)).await?;
        let segment_bytes = self.network.genesis().profile.segment_bytes();
        Ok(self.lost_segments as f64 * segment_bytes as f64 / 1e6)
    }

    async fn until(&mut self, holds: impl Fn(&Status, u64, u64) -> bool) -> Result<()> {
        loop {
            let status = self.network.ask(&GetStatus, PATIENCE).await?;
            let left = segments_in(&status, self.region);
            self.lost_segments = left.max(self.lost_segments);
            if holds(&status, left, self.lost_segments) {
                return Ok(());
            }
            let has_time = self.began.elapsed() < LONGEST_REPAIR;
            ensure!(has_time, "the repair never ended: {:?}", status.repairs);
            tokio::time::sleep(LOOK_PAUSE).await;
        }
    }
}

/// What the ledger says that a region holds.
pub fn segments_in(status: &Status, region: &str) -> u64 {
    let is_there = |node: &&NodeStatus| node.region == region;
    status.nodes.iter().filter(is_there).map(|node| node.segments).sum()
}

/// The time within which a loss is promised to be made good.
pub fn stated_s(profile: &Profile, lost_mb: f64, spare_mb_s: f64) -> f64 {
    (profile.window() * (profile.repair_after + 1)).as_secs_f64() + 2.0 * lost_mb / spare_mb_s
}
