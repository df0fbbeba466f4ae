//! `cargo xtask bench`: the standard run. It ends, and stops counting, once every byte is sealed.
#![recursion_limit = "256"]

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use client::s3::{Credentials, S3};
use futures::future::OptionFuture;
use load::neighbour::{Burst, Neighbour};
use load::sealing::{SealWatcher, sealing_timeout, until_all_is_sealed};
use load::standard::{
    Shape, closed_sector_fill, count_pads, cpu_s, disk_bytes, faults_except, mean_stages_s,
    until_pads_are_made,
};
use load::{Files, Latency, Outcome, Placement, Traffic, Workload};
use rig::{Process, Rig};
use serde_json::json;
use tokio::join;
use tokio::time::{Instant, sleep};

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
    /// AWS_SECRET_ACCESS_KEY. Its time to answer a PUT is reported under `receipts`. To measure a
    /// running Lanternvault network, with the time until sealed, use `cargo xtask fleet`.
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
    let reads = record.all_reads();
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
    let launched = Instant::now();
    let rig = shape.start().await;
    let ready_s = launched.elapsed().as_secs_f64();
    until_pads_are_made(&rig).await;
    let network = rig.network();
    let start_up = json!({
        "ready_s": ready_s,
        "pads_made_s": launched.elapsed().as_secs_f64(),
        "pads": count_pads(&network).await?,
        "node_cpu_s": cpu_s(&rig.nodes()),
        "verifier_cpu_s": cpu_s(&rig.verifiers()),
    });
    let watcher = SealWatcher::start(&network);
    let neighbour = OptionFuture::from(beside.map(|burst| Neighbour::prepare(&rig, burst)));
    let (files, neighbour) = join!(Files::new(rig.s3()), neighbour);
    let (files, mut neighbour) = (files?, neighbour.transpose()?);

    let cpu_by_role = || [rig.nodes(), rig.verifiers(), rig.gateways()].map(|all| cpu_s(&all));
    let cpu_before_s = cpu_by_role();
    let traffic = Traffic::start(&files, workload).await?;
    let (bytes_before, half) = (files.bytes(), Duration::from_secs(seconds) / 2);
    sleep(half).await;
    let harmed = Vec::from_iter(OptionFuture::from(harm.map(|harm| harm.inflict(&rig))).await);
    let put = OptionFuture::from(neighbour.as_mut().map(Neighbour::put)).await;
    let put_took = put.map(|()| traffic.elapsed() - half);
    sleep((2 * half).saturating_sub(traffic.elapsed())).await;
    let second_half = traffic.elapsed() - half;
    let record = traffic.stop().await?;
    let all_sealed = until_all_is_sealed(&network, sealing_timeout(rig.profile())).await;
    let run_s = record.started.elapsed().as_secs_f64();
    let cpu_after_s = cpu_by_role();
    let seal_times = watcher.times_of(&Placement::of(&files).await).await;
    let lost_files = files.count_lost().await;

    let large = neighbour.filter(|_| beside == Some(Burst::Huge));
    let stream_mb_s = OptionFuture::from(large.as_ref().map(Neighbour::stream)).await;

    let receipts = Latency::of(&record.uploads);
    let early = record.uploads.iter().filter(|upload| upload.at + upload.took < half);
    let sent_within =
        |took| record.uploads.iter().filter(move |upload| (half..half + took).contains(&upload.at));
    let refusals = record.uploads.iter().filter(|upload| upload.outcome == Outcome::Refused);
    let reads = record.all_reads();
    let honest_faults = faults_except(&rig, &harmed).await;
    let status = rig.status().await;
    let sealed = seal_times.latencies(&record);
    let halfway = record.started + half;
    let late_mb = seal_times.bytes_sealed(halfway..halfway + second_half) as f64 / 1e6;
    let pad_bytes = count_pads(&network).await? * rig.profile().segment_bytes();
    let stored_bytes = disk_bytes(&rig).saturating_sub(pad_bytes as u64);
    // A neighbour's bytes are not counted here, and a process that was killed takes its time along.
    let is_plain = beside.is_none() && harm.is_none();
    let cpu_s_per_mb = |role: usize| {
        is_plain.then(|| (cpu_after_s[role] - cpu_before_s[role]) * 1e6 / files.bytes() as f64)
    };
    let verifiers: Vec<_> = rig.verifiers().into_iter().filter(|it| !harmed.contains(it)).collect();
    // A virtual machine's speed moves with its host's other guests.
    let ceiling_after_mb_s = OptionFuture::from(offer.map(|_| shape.ceiling_mb_s())).await;
    let report = json!({
        "workload": workload,
        "seal_s": seal_s,
        "receipt_p99_seals": receipts.p99_s / seal_s,
        "receipts": receipts,
        "until_sealed": sealed.until_sealed,
        "cold_reads": sealed.cold_reads,
        "masked_reads": sealed.masked_reads,
        "all_reads": reads,
        "mb_s": (files.bytes() - bytes_before) as f64 / 1e6 / run_s,
        "second_half_mb_s": late_mb / second_half.as_secs_f64(),
        "all_sealed_s": all_sealed.is_ok().then_some(run_s),
        "start_up": start_up,
        "node_cpu_s_per_mb": cpu_s_per_mb(0),
        "verifier_cpu_s_per_mb": cpu_s_per_mb(1),
        "gateway_cpu_s_per_mb": cpu_s_per_mb(2),
        "pad_disk_mb": pad_bytes as f64 / 1e6,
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
        "disk_bytes_per_lab_byte": beside.is_none().then(|| stored_bytes as f64 / files.bytes() as f64),
        "closed_sector_fill": closed_sector_fill(&rig).await?,
        "sectors": status.sectors,
        "open_sectors": status.open_sectors,
        "receipt_mean_stages_s": mean_stages_s(&rig.gateways(), "archive_stage_seconds").await?,
        "verifier_mean_stages_s": mean_stages_s(&verifiers, "verifier_stage_seconds").await?,
    });
    println!("{report}");
    ensure_intact(reads, lost_files)?;
    ensure!(honest_faults == 0, "an honest node was faulted");
    all_sealed
}

fn ensure_intact(reads: Latency, lost_files: usize) -> Result<()> {
    ensure!(reads.wrong == 0 && lost_files == 0, "a read was wrong, or a saved file was lost");
    Ok(())
}
