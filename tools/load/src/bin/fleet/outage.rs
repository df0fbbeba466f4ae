//! Waiting for someone to destroy nodes of one region, and timing their repair.

use std::time::Duration;

use anyhow::{Result, ensure};
use client::Network;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use load::repair::{Loss, Phases, Repair, stated_s};
use load::{Record, Sample, Traffic};
use protocol::calls::report::{GetStatus, NodeStatus};
use protocol::calls::tails::FreePads;
use protocol::{Peer, PublicKey};
use rig::PATIENCE;
use serde_json::{Value, json};
use tokio::time::sleep;

const KNOCK_PAUSE: Duration = Duration::from_millis(250);
/// A node that has not answered for so long is taken to have gone when it last did.
const GONE_AFTER: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub(crate) struct Doomed {
    /// Then go on until you have destroyed this region's machines, and it has been repaired.
    #[arg(long, required = false, requires_all = ["spare_mb_s", "seconds"])]
    region: String,
    /// How many of the region's nodes you will destroy, if not all. Any of them will do.
    #[arg(long, requires = "region")]
    destroy: Option<usize>,
    /// What the other nodes could seal together, for the stated time. Too high a figure is stricter.
    #[arg(long, required = false, requires = "region")]
    spare_mb_s: f64,
}

/// What happened and when, by the traffic's clock.
pub(crate) struct Outage {
    pub(crate) destroyed: Vec<PublicKey>,
    lost: Loss,
    repairs: u64,
    stated_s: f64,
    /// When the first of the nodes went, and the last.
    began: [Duration; 2],
    first_repair: Duration,
    repaired: Duration,
}

impl Doomed {
    pub(crate) async fn watch(&self, network: &Network, traffic: &Traffic) -> Result<Outage> {
        let mut nodes = network.ask(&GetStatus, PATIENCE).await?.nodes;
        nodes.retain(|node| node.region == self.region);
        let count = self.destroy.unwrap_or(nodes.len());
        ensure!((1..=nodes.len()).contains(&count), "`{}` has {} nodes", self.region, nodes.len());
        eprintln!("destroy {count} nodes of `{}` now", self.region);
        let watch =
            async |node: &NodeStatus| (last_answer(network, node.peer(), traffic).await, node.id);
        let watched: FuturesUnordered<_> = nodes.iter().map(watch).collect();
        let (mut gone, destroyed): (Vec<_>, Vec<_>) = watched.take(count).unzip().await;
        gone.sort();

        let mut repair = Repair::of(network, &destroyed);
        repair.until_it_starts().await?;
        let first_repair = traffic.elapsed();
        let (lost, repaired) = (repair.until_it_ends().await?, traffic.elapsed());
        Ok(Outage {
            destroyed,
            lost,
            repairs: network.ask(&GetStatus, PATIENCE).await?.repairs.done,
            stated_s: stated_s(&network.genesis().profile, lost.mb, self.spare_mb_s),
            began: [gone[0], gone[gone.len() - 1]],
            first_repair,
            repaired,
        })
    }
}

async fn last_answer(network: &Network, node: Peer, traffic: &Traffic) -> Duration {
    let mut answered = traffic.elapsed();
    while traffic.elapsed() < answered + GONE_AFTER {
        if network.client().call(&node, &FreePads, GONE_AFTER / 4).await.is_ok() {
            answered = traffic.elapsed();
        }
        sleep(KNOCK_PAUSE).await;
    }
    answered
}

impl Outage {
    pub(crate) fn judge(&self, record: &Record) -> Result<()> {
        self.phases(&record.uploads).judge_flood(self.since_outage_s(self.repaired), self.stated_s)
    }

    pub(crate) fn report(&self, record: &Record) -> Value {
        json!({
            "destroyed": self.destroyed.len(),
            "destroying_s": self.since_outage_s(self.began[1]),
            "lost": self.lost,
            "repairs": self.repairs,
            "first_repair_s": self.since_outage_s(self.first_repair),
            "took_s": self.since_outage_s(self.repaired),
            "stated_s": self.stated_s,
            "receipts": self.phases(&record.uploads),
            "receipts_to_8_mib": self.phases(&record.uploads_by_size()[0]),
            "first_bytes": self.phases(&record.first_bytes),
            "uniform_reads": self.phases(&record.cold_reads),
        })
    }

    fn phases(&self, samples: &[Sample]) -> Phases {
        Phases::of(samples, self.began[0], self.first_repair)
    }

    fn since_outage_s(&self, time: Duration) -> f64 {
        (time - self.began[0]).as_secs_f64()
    }
}
