//! `cargo xtask flood`: a region is destroyed during the standard run.

mod outage;
mod spare;

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use load::repair::{Phases, stated_s};
use load::sealing::{sealing_timeout, until_all_is_sealed};
use load::standard::{Shape, faults_except, until_pads_are_made};
use load::{Files, Latency, Traffic, Workload, fill};
use protocol::REPLICAS;
use rig::wait_for;
use serde_json::json;

use crate::outage::Outage;
use crate::spare::CoreTime;

/// With less to spare, the stated time is so long that keeping to it shows nothing.
const LEAST_IDLE_SHARE: f64 = 0.1;

/// Fills a fresh network, starts the standard traffic, destroys one region, and times the repair.
/// It prints one JSON object.
#[derive(Parser)]
#[command(bin_name = "cargo xtask flood")]
struct Options {
    #[command(flatten)]
    shape: Shape,
    #[command(flatten)]
    workload: Workload,
    /// How much lab data is stored first, in large files that the traffic does not read.
    #[arg(long, default_value_t = 2000)]
    stored_mb: usize,
    /// For how long the traffic runs undisturbed. It then goes on until the repair ends.
    #[arg(long, default_value_t = 60)]
    seconds: u64,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Options { shape, workload, stored_mb, seconds } = Options::parse();
    let all_cores_mb_s = spare::all_cores_mb_s(&shape.profile().seal)?;
    let fill_s = (REPLICAS * stored_mb) as f64 / all_cores_mb_s;
    eprintln!(
        "this machine seals {all_cores_mb_s:.1} MB/s, so filling takes {fill_s:.0} s at best"
    );
    let rig = shape.start().await;
    let (stored, files) = (Files::new(rig.s3()).await?, Files::new(rig.s3()).await?);
    let filled = fill::fill(&rig, &stored, stored_mb).await?;
    // The filling's seals would count as everyday work, and lengthen the stated time.
    until_all_is_sealed(&rig.network(), sealing_timeout(rig.profile())).await?;
    until_pads_are_made(&rig).await;

    let traffic = Traffic::start(&files, workload).await?;
    let cores = CoreTime::now(&rig)?;
    tokio::time::sleep(Duration::from_secs(seconds)).await;
    let idle_share = CoreTime::now(&rig)?.idle_share_since(cores);
    let outage = Outage::inflict(&rig, &traffic).await?;
    let Outage { lost, began, first_repair, repaired, .. } = outage;
    let (record, stopped) = (traffic.stop().await?, std::time::Instant::now());
    wait_for("the backlog", async || rig.status().await.repairs.unchecked == 0).await;
    let backlog_s = stopped.elapsed().as_secs_f64();
    let lost_files = stored.count_lost().await + files.count_lost().await;
    let honest_faults = faults_except(&rig, &outage.destroyed).await;

    let receipts = Phases::of(&record.uploads, began, first_repair);
    let reads = Latency::of(record.cold_reads.iter().chain(&record.popular_reads));
    let spare_mb_s = all_cores_mb_s * idle_share;
    let (took_s, stated_s) =
        ((repaired - began).as_secs_f64(), stated_s(rig.profile(), lost.mb, spare_mb_s));
    let repair_mb_s = lost.mb / (repaired - first_repair).as_secs_f64();
    let report = json!({
        "filled": filled,
        "lost": lost,
        "repairs": rig.status().await.repairs.done,
        "took_s": took_s,
        "stated_s": stated_s,
        "first_repair_s": (first_repair - began).as_secs_f64(),
        "backlog_s": backlog_s,
        "all_cores_mb_s": all_cores_mb_s,
        "idle_share_undisturbed": idle_share,
        "idle_share_in_repair": outage.idle_share,
        "spare_mb_s": spare_mb_s,
        "spare_share_used": repair_mb_s / spare_mb_s,
        "receipts": receipts,
        "all_reads": reads,
        "lost_files": lost_files,
        "honest_faults": honest_faults,
    });
    println!("{report}");
    ensure!(reads.wrong == 0 && lost_files == 0, "a read was wrong, or a saved file was lost");
    ensure!(honest_faults == 0, "a surviving node was faulted");
    let since_outage = receipts.since_outage;
    ensure!(since_outage.refused + since_outage.failed == 0, "an upload was not saved");
    ensure!(idle_share >= LEAST_IDLE_SHARE, "this machine has too little to spare for a verdict");
    receipts.judge_flood(took_s, stated_s)
}
