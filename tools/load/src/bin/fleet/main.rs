//! `cargo xtask fleet`: load on a network that `lanternvault layout` has spread over many machines.

mod fill;
mod outage;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use client::Network;
use client::s3::{Credentials, S3};
use futures::future::{OptionFuture, join_all, try_join_all};
use load::sealing::{SealWatcher, sealing_timeout, until_all_is_sealed};
use load::standard::{count_pads, faults, mean_stages_at};
use load::{Files, Latency, Traffic, Workload};
use protocol::SecretKey;
use serde_json::json;

use crate::fill::Fill;
use crate::outage::Doomed;

/// Fills a running network as fast as it will go, runs traffic, waits until all is sealed, and reads
/// every file back. It prints one JSON object.
/// AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must be set.
#[derive(Parser)]
#[command(bin_name = "cargo xtask fleet")]
struct Options {
    /// The folder that `lanternvault layout write` made.
    dir: PathBuf,
    #[command(flatten)]
    fill: Fill,
    #[command(flatten)]
    workload: Workload,
    /// For how long the traffic runs undisturbed, through the first gateway.
    #[arg(long, default_value_t = 0)]
    seconds: u64,
    #[command(flatten)]
    doomed: Option<Doomed>,
    /// The URLs of the metrics of gateways and verifiers, whose mean stage times are then reported.
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    metrics: Vec<String>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Options { dir, fill, workload, seconds, doomed, metrics } = Options::parse();
    daemon::raise_open_files_limit()?;
    let genesis = daemon::read_genesis(&dir.join("network.json"))?;
    let network = Network::new(genesis, &SecretKey::generate());
    let connect = async |endpoint| {
        Files::new(S3::new(endpoint, Credentials::from_env().context("no access key")?)?).await
    };
    let endpoints = std::fs::read_to_string(dir.join("endpoints"))?;
    let stored = try_join_all(endpoints.lines().map(connect)).await?;
    let files = connect(endpoints.lines().next().context("no gateway")?).await?;

    let watcher = SealWatcher::start(&network);
    let filled = fill.run(&stored).await;
    eprintln!("filled: {}", json!(filled));
    let traffic = OptionFuture::from((seconds > 0).then(|| Traffic::start(&files, workload)));
    let (mut outage, mut record) = (None, Default::default());
    if let Some(traffic) = traffic.await.transpose()? {
        eprintln!("the traffic is running");
        tokio::time::sleep(Duration::from_secs(seconds)).await;
        if let Some(doomed) = &doomed {
            outage = Some(doomed.watch(&network, &traffic).await?);
        }
        record = traffic.stop().await?;
    }
    let reads = record.all_reads();
    let receipts = Latency::of(&record.uploads);
    eprintln!("waiting until all is sealed, after receipts of: {}", json!(receipts));
    let profile = &network.genesis().profile;
    let all_sealed = until_all_is_sealed(&network, sealing_timeout(profile)).await;
    let all_sealed_s = all_sealed.is_ok().then(|| record.started.elapsed().as_secs_f64());
    let sealed = watcher.times_of(std::slice::from_ref(&files)).await.latencies(&record);
    let fill_times = watcher.times_of(&stored).await;
    let mut report = json!({
        "filled": filled.map(|filled| filled.report(&fill_times)),
        "receipts": receipts,
        "until_sealed": sealed.until_sealed,
        "all_sealed_s": all_sealed_s,
        "pads": count_pads(&network).await?,
        "cold_reads": sealed.cold_reads,
        "masked_reads": sealed.masked_reads,
        "receipt_mean_stages_s": mean_stages_at(&metrics, "archive_stage_seconds").await.ok(),
        "verifier_mean_stages_s": mean_stages_at(&metrics, "verifier_stage_seconds").await.ok(),
        "all_reads": reads,
        "outage": outage.as_ref().map(|outage| outage.report(&record)),
    });
    eprintln!("reading back, after: {report}");

    let lost = join_all(stored.iter().chain([&files]).map(Files::count_lost)).await;
    let lost_files: usize = lost.iter().sum();
    let survived = |id: &_| outage.as_ref().is_none_or(|outage| !outage.destroyed.contains(id));
    let honest_faults = faults(&network, survived).await?;
    (report["lost_files"], report["honest_faults"]) = (json!(lost_files), json!(honest_faults));
    println!("{report}");
    ensure!(reads.wrong == 0 && lost_files == 0, "a read was wrong, or a saved file was lost");
    ensure!(honest_faults == 0, "an honest node was faulted");
    ensure!(receipts.refused + receipts.failed == 0, "an upload of the traffic was not saved");
    ensure!(
        outage.is_none_or(|it| it.was_in_time()),
        "the repair took longer than the stated time"
    );
    all_sealed
}
