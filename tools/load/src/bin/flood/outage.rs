//! Destroying a region, and watching the ledger until all that it held has been made again.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use load::Traffic;
use load::repair::{Repair, segments_in};
use protocol::calls::report::GetStatus;
use rig::{PATIENCE, Process, Rig};

use crate::spare::CoreTime;

/// What happened and when, by the traffic's clock.
pub(crate) struct Outage {
    pub(crate) destroyed: Vec<Process>,
    pub(crate) lost_mb: f64,
    pub(crate) began: Duration,
    pub(crate) first_repair: Duration,
    pub(crate) repaired: Duration,
    /// The share of the cores that stayed idle from the first repair to the last.
    pub(crate) idle_share: f64,
}

impl Outage {
    /// It hits the region that holds most.
    pub(crate) async fn inflict(rig: &Rig, traffic: &Traffic) -> Result<Self> {
        let network = rig.network();
        let before = network.ask(&GetStatus, PATIENCE).await?;
        let regions = before.nodes.iter().map(|node| &node.region);
        let region = regions.max_by_key(|region| segments_in(&before, region)).expect("a node");
        let mut destroyed = rig.nodes();
        destroyed.retain(|node| node.region == *region);

        let began = traffic.elapsed();
        join_all(destroyed.iter().map(Process::kill)).await;
        destroyed.iter().for_each(Process::empty_data_dir);

        let mut repair = Repair::of(&network, region);
        repair.until_it_starts().await?;
        let (first_repair, cores) = (traffic.elapsed(), CoreTime::now()?);
        let lost_mb = repair.until_it_ends().await?;
        let (repaired, idle_share) = (traffic.elapsed(), CoreTime::now()?.idle_share_since(cores));
        Ok(Self { destroyed, lost_mb, began, first_repair, repaired, idle_share })
    }
}
