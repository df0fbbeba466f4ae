//! `cargo xtask diary`: traffic against a network that someone else runs, and harms.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use chaos::Lab;
use clap::{Parser, Subcommand};
use client::Network;
use client::s3::{Credentials, S3};
use load::audit::Findings;
use load::diary::Diary;
use load::sealing::{SealWatcher, until_all_is_sealed};
use load::{Files, Latency, Placement, Traffic, Workload};
use protocol::SecretKey;
use serde_json::json;

/// Keeps a diary of what a running network says, or holds it to one. Prints one JSON object.
#[derive(Parser)]
#[command(bin_name = "cargo xtask diary")]
struct Options {
    /// The gateway. AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must be set too.
    #[arg(long, env = "AWS_ENDPOINT_URL", value_name = "URL")]
    endpoint_url: String,
    /// The network's genesis.
    #[arg(long, env = "LANTERNVAULT_NETWORK", value_name = "FILE")]
    network: PathBuf,
    /// The diary. Its receipts open their files.
    file: PathBuf,
    #[command(subcommand)]
    task: Task,
}

#[derive(Subcommand)]
enum Task {
    /// Upload, also in parts, and read, and add every answer, receipt and verdict to the diary.
    Keep {
        #[command(flatten)]
        workload: Workload,
        /// For how long requests arrive.
        #[arg(long, default_value_t = 120)]
        seconds: u64,
        /// How many seconds to wait afterwards for everything to be sealed. A file that is not
        /// sealed by then counts as failed under `until_sealed`, and `check` waits for it again.
        #[arg(long, default_value_t = 90)]
        seal_wait: u64,
    },
    /// Check every file, receipt, replica and verdict in the diary. All members must be up.
    Check,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Options { endpoint_url, network, file, task } = Options::parse();
    daemon::raise_open_files_limit()?;
    let credentials = Credentials::from_env().context("no access key")?;
    let s3 = S3::new(&endpoint_url, credentials.clone())?;
    let network = Network::new(daemon::read_genesis(&network)?, &SecretKey::generate());
    let lab = Lab::open(&endpoint_url, credentials, network.genesis().key).await?;
    match task {
        Task::Keep { workload, seconds, seal_wait } => {
            let [traffic_time, seal_wait] = [seconds, seal_wait].map(Duration::from_secs);
            keep(&file, s3, lab, &network, workload, traffic_time, seal_wait).await
        }
        Task::Check => {
            let findings = Findings::of(&file, &s3, &lab, &network).await?;
            println!("{}", json!(findings));
            ensure!(findings.are_clean(), "a promise was broken");
            Ok(())
        }
    }
}

async fn keep(
    file: &Path,
    s3: S3,
    lab: Lab,
    network: &Network,
    workload: Workload,
    traffic_time: Duration,
    seal_wait: Duration,
) -> Result<()> {
    let diary = Diary::open(file)?;
    for verifier in &network.genesis().committee.verifiers {
        tokio::spawn(diary.clone().follow_verdicts(network.clone(), verifier.peer.clone()));
    }
    let watcher = SealWatcher::start(network);
    let parts = tokio::spawn(diary.clone().keep_sending_parts(lab));
    let files = Files::new(s3).await?.noted_in(diary);
    let traffic = Traffic::start(&files, workload).await?;
    tokio::time::sleep(traffic_time).await;
    let record = traffic.stop().await?;
    parts.abort();
    if let Err(error) = until_all_is_sealed(network, seal_wait).await {
        eprintln!("{error}");
    }
    let sealed = watcher.times_of(&Placement::of(&files).await).await.latencies(&record);
    let report = json!({
        "receipts": Latency::of(&record.uploads),
        "until_sealed": sealed.until_sealed,
        "cold_reads": sealed.cold_reads,
        "masked_reads": sealed.masked_reads,
        "popular_reads": Latency::of(&record.popular_reads),
    });
    println!("{report}");
    Ok(())
}
