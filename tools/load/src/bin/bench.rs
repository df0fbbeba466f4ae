//! `cargo xtask bench`: the standard run.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use client::s3::{Credentials, S3};
use futures::future::OptionFuture;
use load::neighbour::{Burst, Neighbour};
use load::standard::{Shape, closed_sector_fill, disk_bytes, faults_except, mean_stages_s};
use load::{Files, Latency, Outcome, Traffic, Workload};
use rig::{Process, Rig};
use serde_json::json;
use tokio::join;
use tokio::time::sleep;

/// Runs uploads and reads against a fresh network, checks every answer, and prints one JSON object.
#[derive(Parser)]
#[command(bin_name = "cargo xtask bench")]
struct Options {
    #[command(flatten)]
    shape: Shape,
    #[command(flatten)]
    workload: Workload,
    /// For how long requests arrive.
    #[arg(long, default_value_t = 120)]
    seconds: u64,
    /// What goes wrong halfway, and stays wrong.
    #[arg(long)]
    harm: Option<Harm>,
    /// What a second tenant saves halfway. The run lasts until it is done.
    #[arg(long)]
    beside: Option<Burst>,
    /// Instead of `--uploads`: offer this multiple of what the machine's cores could seal.
    #[arg(long)]
    offer: Option<f64>,
    /// Start no network, and send the traffic to any S3 store. Set AWS_ACCESS_KEY_ID and
    /// AWS_SECRET_ACCESS_KEY. Its time to answer a PUT is reported under `receipts`.
    #[arg(long, value_name = "URL", conflicts_with_all = ["harm", "beside", "offer"])]
    endpoint_url: Option<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Harm {
    KillNode,
    PauseNode,
    /// Verifiers lead in turn, so any one of them is soon the leader.
    KillVerifier,
    PauseVerifier,
}

impl Harm {
    /// A node is hit where it hurts: the victim is the one that holds most.
    async fn inflict(self, rig: &Rig) -> Process {
        let fullest = rig.status().await.nodes.into_iter().max_by_key(|node| node.segments);
        let victim = match self {
            Self::KillNode | Self::PauseNode => rig.process(&fullest.expect("a node").id),
            Self::KillVerifier | Self::PauseVerifier => rig.verifiers().swap_remove(0),
        };
        match self {
            Self::KillNode | Self::KillVerifier => victim.kill().await,
            Self::PauseNode | Self::PauseVerifier => victim.pause(),
        }
        victim
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    daemon::raise_open_files_limit()?;
    match &options.endpoint_url {
        Some(url) => measure_store(url, options.workload, options.seconds).await,
        None => measure_network(options).await,
    }
}

async fn measure_store(url: &str, workload: Workload, seconds: u64) -> Result<()> {
    let s3 = S3::new(url, Credentials::from_env().context("no access key")?)?;
    let files = Files::new(s3).await?;
    let traffic = Traffic::start(&files, workload).await?;
    sleep(Duration::from_secs(seconds)).await;
    let record = traffic.stop().await?;
    let lost_files = files.count_lost().await;
    let reads = Latency::of(record.cold_reads.iter().chain(&record.popular_reads));
    let report = json!({
        "workload": workload,
        "receipts": Latency::of(&record.uploads),
        "cold_reads": Latency::of(&record.cold_reads),
        "all_reads": reads,
        "lost_files": lost_files,
    });
    println!("{report}");
    ensure_intact(reads, lost_files)
}

async fn measure_network(options: Options) -> Result<()> {
    let Options { shape, mut workload, seconds, harm, beside, offer, .. } = options;
    let seal_s = shape.calibrate().await.seal_s;
    let mut ceiling_mb_s = None;
    if let Some(offer) = offer {
        let offered_mb_s = offer * *ceiling_mb_s.insert(shape.ceiling_mb_s().await?);
        workload.uploads = 60.0 * offered_mb_s * 1e6 / (workload.mean_kib * 1024.0);
    }
    let rig = shape.start().await;
    let neighbour = OptionFuture::from(beside.map(|burst| Neighbour::prepare(&rig, burst)));
    let (files, neighbour) = join!(Files::new(rig.s3()), neighbour);
    let (files, mut neighbour) = (files?, neighbour.transpose()?);

    let traffic = Traffic::start(&files, workload).await?;
    let (bytes_before, half) = (files.bytes(), Duration::from_secs(seconds) / 2);
    sleep(half).await;
    let bytes_halfway = files.bytes();
    let harmed = Vec::from_iter(OptionFuture::from(harm.map(|harm| harm.inflict(&rig))).await);
    let put = OptionFuture::from(neighbour.as_mut().map(Neighbour::put)).await;
    let put_took = put.map(|()| traffic.elapsed() - half);
    sleep((2 * half).saturating_sub(traffic.elapsed())).await;
    let late_mb_s =
        (files.bytes() - bytes_halfway) as f64 / 1e6 / (traffic.elapsed() - half).as_secs_f64();
    let record = traffic.stop().await?;
    let lost_files = files.count_lost().await;

    let large = neighbour.filter(|_| beside == Some(Burst::Huge));
    let stream_mb_s = OptionFuture::from(large.as_ref().map(Neighbour::stream)).await;

    let receipts = Latency::of(&record.uploads);
    let early = record.uploads.iter().filter(|upload| upload.at + upload.took < half);
    let sent_within =
        |took| record.uploads.iter().filter(move |upload| (half..half + took).contains(&upload.at));
    let refusals = record.uploads.iter().filter(|upload| upload.outcome == Outcome::Refused);
    let reads = Latency::of(record.cold_reads.iter().chain(&record.popular_reads));
    let honest_faults = faults_except(&rig, &harmed).await;
    let unharmed: Vec<_> = rig.nodes().into_iter().filter(|node| !harmed.contains(node)).collect();
    let status = rig.status().await;
    let last_receipt =
        record.uploads.iter().map(|upload| upload.at + upload.took).max().unwrap_or_default();
    // A virtual machine's speed moves with its host's other guests.
    let ceiling_after_mb_s = OptionFuture::from(offer.map(|_| shape.ceiling_mb_s())).await;
    let report = json!({
        "workload": workload,
        "seal_s": seal_s,
        "receipt_p99_seals": receipts.p99_s / seal_s,
        "receipts": receipts,
        "cold_reads": Latency::of(&record.cold_reads),
        "all_reads": reads,
        "mb_s": (files.bytes() - bytes_before) as f64 / 1e6 / last_receipt.as_secs_f64(),
        "second_half_mb_s": late_mb_s,
        "ceiling_mb_s": ceiling_mb_s,
        "ceiling_after_mb_s": ceiling_after_mb_s.transpose()?,
        "first_half_receipt_p99_s": Latency::of(early).p99_s,
        "beside_receipt_p99_s": put_took.map(|took| Latency::of(sent_within(took)).p99_s),
        "beside_put_seals": put_took.map(|took| took.as_secs_f64() / seal_s),
        "beside_stream_mb_s": stream_mb_s.transpose()?,
        "refusals": receipts.refused,
        "slowest_refusal_s": refusals.map(|refusal| refusal.took.as_secs_f64()).reduce(f64::max),
        "wrong_reads": reads.wrong,
        "lost_files": lost_files,
        "honest_faults": honest_faults,
        "disk_bytes_per_lab_byte": beside.is_none().then(|| disk_bytes(&rig) as f64 / files.bytes() as f64),
        "closed_sector_fill": closed_sector_fill(&rig).await?,
        "sectors": status.sectors,
        "open_sectors": status.open_sectors,
        "receipt_mean_stages_s": mean_stages_s(&rig.gateways(), "archive_stage_seconds").await?,
        "node_mean_stages_s": mean_stages_s(&unharmed, "append_stage_seconds").await?,
    });
    println!("{report}");
    ensure_intact(reads, lost_files)?;
    ensure!(honest_faults == 0, "an honest node was faulted");
    Ok(())
}

fn ensure_intact(reads: Latency, lost_files: usize) -> Result<()> {
    ensure!(reads.wrong == 0 && lost_files == 0, "a read was wrong, or a saved file was lost");
    Ok(())
}
