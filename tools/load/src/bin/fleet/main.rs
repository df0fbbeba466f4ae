//! `cargo xtask fleet`: load on a network that `lanternvault layout` has spread over many machines.

mod fill;
mod outage;
mod progress;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use client::Network;
use client::s3::{Credentials, S3};
use futures::future::{OptionFuture, join_all};
use load::reading::{ReadPlan, ReadSet, Readings};
use load::sealing::{SealWatcher, sealing_timeout, until_all_is_sealed};
use load::standard::{count_pads, faults, mean_stages_at};
use load::{
    FILES_BEFOREHAND, Files, Latency, Outcome, Placement, Record, Sample, StockClient, Traffic,
    Workload,
};
use protocol::SecretKey;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::fill::Fill;
use crate::outage::{Doomed, Outage};
use crate::progress::Progress;

/// Fills a running network as fast as it will go, times reads, runs traffic, waits until all is
/// sealed, and reads every file back. It prints progress every 30 s, and then one JSON object.
/// AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must be set.
#[derive(Parser)]
#[command(bin_name = "cargo xtask fleet", args_override_self = true)]
struct Options {
    /// The folder that `lanternvault layout write` made.
    dir: PathBuf,
    /// The gateways share a catalogue, so each request may go to any of them.
    #[arg(long)]
    shared_catalogue: bool,
    #[command(flatten)]
    fill: Fill,
    /// After the filling, save a data set and a large file, list them and some of the filling's
    /// files here, and time reads of them once they are sealed. If the list exists, only read what
    /// it names: restart the nodes and the gateways first, to empty their caches.
    #[arg(long, value_name = "FILE")]
    read_set: Option<PathBuf>,
    #[command(flatten)]
    read_plan: ReadPlan,
    #[command(flatten)]
    workload: Workload,
    /// Send files of 8 MiB or more in parts, and read them in ranges, as stock clients do.
    #[arg(long)]
    parts: bool,
    /// For how long the traffic runs undisturbed.
    #[arg(long, default_value_t = 0)]
    seconds: u64,
    #[command(flatten)]
    doomed: Option<Doomed>,
    /// At the end, have the last segments sealed at once, and not after half a window.
    #[arg(long)]
    hurry: bool,
    /// Nodes are being harmed meanwhile, so allow their faults, and read back without waiting for seals.
    #[arg(long)]
    harmed: bool,
    /// Write each upload to this file, in JSON: when it was due and how long it took, in seconds,
    /// and its size in bytes. One that was not saved took `null`.
    #[arg(long, value_name = "FILE")]
    receipts: Option<PathBuf>,
    /// The URLs of the metrics of gateways and verifiers, whose mean stage times are then reported.
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    metrics: Vec<String>,
}

/// A run, and what it has saved in each of its phases.
struct Run {
    options: Options,
    network: Network,
    watcher: SealWatcher,
    progress: Progress,
    filling: Files,
    read_set: Files,
    traffic: Files,
}

#[tokio::main]
async fn main() -> Result<()> {
    daemon::raise_open_files_limit()?;
    let run = Run::connect(Options::parse()).await?;
    let Run { options, network, watcher, .. } = &run;

    let filled = options.fill.run(&run.filling).await;
    eprintln!("filled: {}", json!(filled));
    let fill_places = Placement::of(&run.filling).await;
    let readings = options.read_set.as_ref().map(|list| run.time_reads(list, &fill_places));
    let readings = OptionFuture::from(readings).await.transpose()?;
    let (record, outage) = run.run_traffic().await?;

    let (reads, receipts) = (record.all_reads(), Latency::of(&record.uploads));
    let [small_receipts, large_receipts] = record.uploads_by_size().map(|it| Latency::of(&it));
    let smallest = record.uploads_of(..=64 << 10);
    if let Some(file) = &options.receipts {
        let took = |it: &Sample| (it.outcome == Outcome::Right).then_some(it.took.as_secs_f64());
        let rows =
            record.sized_uploads().map(|(it, bytes)| (it.at.as_secs_f64(), took(&it), bytes));
        fs::write(file, serde_json::to_vec(&Vec::from_iter(rows))?)?;
    }
    let mut report = json!({
        "readings": readings,
        "saved_bytes": run.filling.bytes() + run.read_set.bytes() + run.traffic.bytes(),
        "receipts": receipts,
        "receipts_to_64_kib": Latency::of(&smallest),
        "receipts_near_1_mib": Latency::of(&record.uploads_of(768 << 10..=1280 << 10)),
        "receipts_near_8_mib": Latency::of(&record.uploads_of(6 << 20..=10 << 20)),
        "receipts_to_8_mib": small_receipts,
        "receipts_larger": large_receipts,
        "first_bytes": Latency::of(&record.first_bytes),
        "all_reads": reads,
        "outage": outage.as_ref().map(|outage| outage.report(&record)),
    });
    eprintln!("waiting until all is sealed, after: {report}");

    let traffic_places = Placement::of(&run.traffic).await;
    if options.hurry {
        join_all([&fill_places, &traffic_places].map(|it| watcher.hurry(&run.traffic, it))).await;
    }
    let all_sealed = OptionFuture::from((!options.harmed).then(|| run.until_all_is_sealed())).await;
    let all_sealed_s =
        matches!(all_sealed, Some(Ok(()))).then(|| record.started.elapsed().as_secs_f64());
    let sealed = watcher.times_of(&traffic_places).await.latencies(&record);
    let fill_times = watcher.times_of(&fill_places).await;
    let stages = async |histogram| json!(mean_stages_at(&options.metrics, histogram).await.ok());
    report["filled"] = json!(filled.map(|filled| filled.report(&fill_times)));
    report["until_sealed"] = json!(sealed.until_sealed);
    report["all_sealed_s"] = json!(all_sealed_s);
    report["pads"] = json!(count_pads(network).await?);
    report["cold_reads"] = json!(sealed.cold_reads);
    report["masked_reads"] = json!(sealed.masked_reads);
    report["receipt_mean_stages_s"] = stages("archive_stage_seconds").await;
    report["verifier_mean_stages_s"] = stages("verifier_stage_seconds").await;
    eprintln!("reading back, after: {report}");

    let began = Instant::now();
    let lost_files =
        fill_places.count_lost(&run.filling).await + traffic_places.count_lost(&run.traffic).await;
    report["read_back_s"] = json!(began.elapsed().as_secs_f64());
    report["lost_files"] = json!(lost_files);
    let survived = |id: &_| outage.as_ref().is_none_or(|outage| !outage.destroyed.contains(id));
    let honest_faults = faults(network, survived).await?;
    report["honest_faults"] = json!(honest_faults);
    println!("{report}");
    ensure!(reads.wrong == 0 && lost_files == 0, "a read was wrong, or a saved file was lost");
    ensure!(reads.failed == 0, "a read of the traffic failed");
    ensure!(readings.is_none_or(|it| it.are_right()), "a timed read failed or was wrong");
    ensure!(honest_faults == 0 || options.harmed, "an honest node was faulted");
    ensure!(receipts.refused + receipts.failed == 0, "an upload of the traffic was not saved");
    outage.map_or(Ok(()), |outage| outage.judge(&record))?;
    all_sealed.unwrap_or(Ok(()))
}

impl Run {
    async fn connect(options: Options) -> Result<Self> {
        let genesis = daemon::read_genesis(&options.dir.join("network.json"))?;
        let network = Network::new(genesis, &SecretKey::generate());
        let credentials = Credentials::from_env().context("no access key")?;
        let endpoints = fs::read_to_string(options.dir.join("endpoints"))?;
        let gateways = endpoints.lines().map(|endpoint| S3::new(endpoint, credentials.clone()));
        let gateways = gateways.collect::<Result<_, _>>()?;
        let mut filling = Files::on_gateways(gateways, options.shared_catalogue).await?;
        if options.parts {
            let clients = endpoints.lines().map(|it| StockClient::new(it, credentials.clone()));
            filling = filling.in_parts(clients.collect::<Result<_>>()?);
        }
        let [read_set, traffic] = [filling.another_set(), filling.another_set()];
        let sets = vec![filling.clone(), read_set.clone(), traffic.clone()];
        Ok(Self {
            watcher: SealWatcher::start(&network),
            progress: Progress::start(&network, sets),
            options,
            network,
            filling,
            read_set,
            traffic,
        })
    }

    async fn time_reads(&self, list: &Path, unread: &Placement) -> Result<Readings> {
        let Options { read_plan, workload, .. } = self.options;
        if !list.exists() {
            let set = ReadSet::save(read_plan, workload, &self.read_set, unread, &self.watcher);
            fs::write(list, serde_json::to_vec(&set.await?)?)?;
        }
        let set: ReadSet = serde_json::from_slice(&fs::read(list)?)?;
        self.until_all_is_sealed().await?;
        Ok(set.read(read_plan, workload, &self.read_set).await)
    }

    async fn run_traffic(&self) -> Result<(Record, Option<Outage>)> {
        let Options { workload, seconds, ref doomed, .. } = self.options;
        if seconds == 0 {
            return Ok(Default::default());
        }
        // The first files are the most popular. One from the sizes' tail would set the whole load.
        let mean_bytes = (workload.mean_kib * 1024.0) as usize;
        join_all((0..FILES_BEFOREHAND).map(|_| self.traffic.upload(mean_bytes))).await;
        let traffic = Traffic::start(&self.traffic, workload).await?;
        self.progress.follow(Some(traffic.log()));
        eprintln!("the traffic is running");
        sleep(Duration::from_secs(seconds)).await;
        let outage = doomed.as_ref().map(|doomed| doomed.watch(&self.network, &traffic));
        let outage = OptionFuture::from(outage).await.transpose()?;
        eprintln!("requests that left late: {:.2}%", traffic.log().late_percent());
        let record = traffic.stop().await?;
        self.progress.follow(None);
        Ok((record, outage))
    }

    async fn until_all_is_sealed(&self) -> Result<()> {
        until_all_is_sealed(&self.network, sealing_timeout(&self.network.genesis().profile)).await
    }
}
