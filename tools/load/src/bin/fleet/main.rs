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
use load::standard::faults;
use load::{Files, Latency, Traffic, Workload};
use protocol::SecretKey;
use serde_json::json;

use crate::fill::Fill;
use crate::outage::Doomed;

/// Fills a running network as fast as it will go, runs traffic, and reads every file back. It prints
/// one JSON object. AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must be set.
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
}

#[tokio::main]
async fn main() -> Result<()> {
    let Options { dir, fill, workload, seconds, doomed } = Options::parse();
    daemon::raise_open_files_limit()?;
    let genesis = daemon::read_genesis(&dir.join("network.json"))?;
    let network = Network::new(genesis, &SecretKey::generate());
    let connect = async |endpoint| {
        Files::new(S3::new(endpoint, Credentials::from_env().context("no access key")?)?).await
    };
    let endpoints = std::fs::read_to_string(dir.join("endpoints"))?;
    let stored = try_join_all(endpoints.lines().map(connect)).await?;
    let files = connect(endpoints.lines().next().context("no gateway")?).await?;

    let filled = json!(fill.run(&stored).await);
    eprintln!("filled: {filled}");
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
    let reads = Latency::of(record.cold_reads.iter().chain(&record.popular_reads));
    let receipts = Latency::of(&record.uploads);
    let mut report = json!({
        "filled": filled,
        "receipts": receipts,
        "cold_reads": Latency::of(&record.cold_reads),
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
    Ok(())
}
