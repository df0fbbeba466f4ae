//! `cargo xtask flood --rounds`: how many repairs a second real verifiers can admit.
//!
//! Replicas are one tiny segment with a toy seal, so that a few nodes make them as often as 2,800
//! would. All that verifiers do for each is real, but for the size of the segment that they decode.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures::future::join_all;
use load::standard::{faults_except, mean_stages_s};
use load::{Files, Latency, Traffic, Workload, fill};
use protocol::Profile;
use protocol::calls::question::Now;
use rig::{PATIENCE, Process, Rig, Setup, small_profile, wait_for};
use serde_json::json;

/// Four million in the 22 hours that are left once they are due.
const NEEDED_PER_S: f64 = 50.5;

/// Destroys a region of tiny replicas under seven verifiers. It prints one JSON object.
#[derive(Parser)]
#[command(bin_name = "cargo xtask flood --rounds")]
struct Options {
    #[command(flatten)]
    workload: Workload,
    /// Each MB makes a dozen repairs.
    #[arg(long, default_value_t = 300)]
    stored_mb: usize,
    /// How many repairs each of twelve survivors has at a time.
    #[arg(long, default_value_t = 64)]
    hands: u32,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Options { workload, stored_mb, hands } = Options::parse();
    let Profile { slot_ms, deadline_ms, hedge_ticks, repair_ticks, .. } = Profile::production();
    let timed = Profile { slot_ms, deadline_ms, hedge_ticks, repair_ticks, ..small_profile() };
    let profile = Profile { sector_segments: 1, repair_after: 1, repairs_per_node: hands, ..timed };
    let rig = Setup { profile, nodes: 16, regions: 4, verifiers: 7, ..Setup::default() };
    let rig = rig.start().await;
    let (stored, files) = (Files::new(rig.s3()).await?, Files::new(rig.s3()).await?);
    fill::fill(&rig, &stored, stored_mb).await?;
    rig.wait_for_windows(1).await;

    let traffic = Traffic::start(&files, workload).await?;
    let (mut destroyed, region) = (rig.nodes(), rig.nodes().remove(0).region);
    destroyed.retain(|node| node.region == region);
    join_all(destroyed.iter().map(Process::kill)).await;
    wait_for("the first repair", async || rig.status().await.repairs.done > 0).await;
    let (began, before, from) = (Instant::now(), readings(&rig).await?, traffic.elapsed());
    while rig.status().await.under_replicated > 0 {
        ensure!(began.elapsed() < 10 * PATIENCE, "the repair never ended");
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    let (after, took_s) = (readings(&rig).await?, began.elapsed().as_secs_f64());
    let [repairs, slots, rounds, blocks, cores] =
        std::array::from_fn(|index| (after[index] - before[index]) / took_s);
    let record = traffic.stop().await?;
    let receipts = Latency::of(record.uploads.iter().filter(|upload| upload.at >= from));
    let honest_faults = faults_except(&rig, &destroyed).await;
    let report = json!({
        "took_s": took_s,
        "per_s": { "repairs": repairs, "slots": slots, "rounds": rounds, "blocks": blocks },
        "cores_of_one_verifier": cores,
        "verifier_stages_s": mean_stages_s(&rig.verifiers(), "verifier_stage_seconds").await?,
        "receipts": receipts,
        "honest_faults": honest_faults,
    });
    println!("{report}");
    ensure!(honest_faults == 0, "a surviving node was faulted");
    ensure!(receipts.refused + receipts.failed == 0, "an upload was not saved");
    ensure!(repairs >= NEEDED_PER_S, "too few repairs a second for 800 TB in a day");
    Ok(())
}

/// So far: repairs, slots, and the first verifier's rounds, blocks and seconds on a core.
async fn readings(rig: &Rig) -> Result<[f64; 5]> {
    let verifier = rig.verifiers().remove(0);
    let pid = verifier.pid().context("a verifier has died")?;
    let (_, cpu_s) = rig::cpu_time(&format!("/proc/{pid}")).context("a verifier has died")?;
    Ok([
        rig.status().await.repairs.done as f64,
        rig.network().ask(&Now, PATIENCE).await?.tick.0 as f64,
        verifier.metric("verifier_reports_total").await,
        verifier.metric("verifier_height").await,
        cpu_s,
    ])
}
