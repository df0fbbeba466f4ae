//! Destroying a region, and watching the ledger until all that it held has been made again.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use load::Traffic;
use load::repair::{Loss, Repair};
use protocol::calls::report::GetStatus;
use rig::{PATIENCE, Process, Rig};

use crate::spare::CoreTime;

/// What happened and when, by the traffic's clock.
pub(crate) struct Outage {
    pub(crate) destroyed: Vec<Process>,
    pub(crate) lost: Loss,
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
        let segments_in = |region: &&String| -> u64 {
            before.nodes.iter().filter(|it| it.region == **region).map(|it| it.segments).sum()
        };
        let regions = before.nodes.iter().map(|node| &node.region);
        let region = regions.max_by_key(segments_in).expect("a node");
        let mut destroyed = rig.nodes();
        destroyed.retain(|node| node.region == *region);

        let began = traffic.elapsed();
        join_all(destroyed.iter().map(Process::kill)).await;
        destroyed.iter().for_each(Process::empty_data_dir);

        let ids: Vec<_> = destroyed.iter().map(|node| node.id).collect();
        let mut repair = Repair::of(&network, &ids);
        repair.until_it_starts().await?;
        let (first_repair, cores) = (traffic.elapsed(), CoreTime::now(rig)?);
        let lost = repair.until_it_ends().await?;
        let (repaired, idle_share) =
            (traffic.elapsed(), CoreTime::now(rig)?.idle_share_since(cores));
        Ok(Self { destroyed, lost, began, first_repair, repaired, idle_share })
    }
}
