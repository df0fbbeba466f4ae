//! Waiting for someone to destroy a region, and timing its repair.

use std::time::Duration;

use anyhow::{Result, ensure};
use client::Network;
use futures::future::join_all;
use load::repair::{Repair, stated_s};
use load::{Latency, Record, Sample, Traffic};
use protocol::calls::report::GetStatus;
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
    /// What the other nodes could seal together, for the stated time. Too high a figure is stricter.
    #[arg(long, required = false, requires = "region")]
    spare_mb_s: f64,
}

/// What happened and when, by the traffic's clock.
pub(crate) struct Outage {
    pub(crate) destroyed: Vec<PublicKey>,
    lost_mb: f64,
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
        ensure!(!nodes.is_empty(), "no node is in `{}`", self.region);
        eprintln!("destroy `{}` now", self.region);
        let mut gone =
            join_all(nodes.iter().map(|node| last_answer(network, node.peer(), traffic))).await;
        gone.sort();

        let mut repair = Repair::of(network, &self.region);
        repair.until_it_starts().await?;
        let first_repair = traffic.elapsed();
        let (lost_mb, repaired) = (repair.until_it_ends().await?, traffic.elapsed());
        Ok(Outage {
            destroyed: nodes.iter().map(|node| node.id).collect(),
            lost_mb,
            repairs: network.ask(&GetStatus, PATIENCE).await?.repairs.done,
            stated_s: stated_s(&network.genesis().profile, lost_mb, self.spare_mb_s),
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
    pub(crate) fn was_in_time(&self) -> bool {
        self.since_outage_s(self.repaired) <= self.stated_s
    }

    pub(crate) fn report(&self, record: &Record) -> Value {
        // Requests that the outage caught in flight count as disturbed.
        let phases = |samples: &[Sample]| {
            let is_before = |sample: &&Sample| sample.at + sample.took < self.began[0];
            json!({
                "undisturbed": Latency::of(samples.iter().filter(is_before)),
                "since_outage": Latency::of(samples.iter().filter(|sample| !is_before(sample))),
                "in_repair": Latency::of(samples.iter().filter(|it| it.at >= self.first_repair)),
            })
        };
        json!({
            "destroyed": self.destroyed.len(),
            "destroying_s": self.since_outage_s(self.began[1]),
            "lost_mb": self.lost_mb,
            "repairs": self.repairs,
            "first_repair_s": self.since_outage_s(self.first_repair),
            "took_s": self.since_outage_s(self.repaired),
            "stated_s": self.stated_s,
            "receipts": phases(&record.uploads),
            "receipts_to_8_mib": phases(&record.uploads_by_size()[0]),
            "first_bytes": phases(&record.first_bytes),
            "uniform_reads": phases(&record.cold_reads),
        })
    }

    fn since_outage_s(&self, time: Duration) -> f64 {
        (time - self.began[0]).as_secs_f64()
    }
}
