//! One whole window of the real node, with uploads and reads, between two cold starts.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use client::Network;
use client::s3::{Credentials, S3};
use load::{Files, Latency, Outcome, Sample, Traffic, Workload};
use proof::CHUNK_BYTES;
use protocol::calls::node::Read;
use protocol::calls::report::VerdictsOf;
use protocol::{Peer, Window};
use serde_json::json;
use tokio::process::{Child, Command};
use tokio::task::JoinSet;
use tokio::time::{interval, sleep};

use crate::device::{self, Requests};
use crate::holdings::Holdings;

const MOST_MEMORY_MIB: f64 = 256.0;
const LONGEST_START: Duration = Duration::from_secs(10);
const READ_TIMEOUT: Duration = Duration::from_secs(30);
const LOOK_PAUSE: Duration = Duration::from_millis(20);

/// What the node does beside proving. A full network's node gets half an upload and 7 reads a minute.
#[derive(clap::Args)]
pub(crate) struct Demand {
    /// The gateway. AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must be set too.
    #[arg(long, env = "AWS_ENDPOINT_URL", value_name = "URL")]
    endpoint_url: String,
    /// Uploads a minute, of 8 KiB each.
    #[arg(long, default_value_t = 3.0)]
    uploads: f64,
    /// Reads a minute, each of a random segment.
    #[arg(long, default_value_t = 7.0)]
    reads: f64,
    /// The most requests to the device for each replica, whatever they were for.
    #[arg(long, default_value_t = 6.1)]
    most_reads_per_replica: f64,
}

pub(crate) async fn run(holdings: Holdings, demand: Demand) -> Result<()> {
    let holdings = Arc::new(holdings);
    let network = Network::new(holdings.genesis.clone(), &holdings.owner);
    device::keep_uncached(holdings.config.data_dir.clone());
    let (mut node, first_start) = start_cold(&holdings, &network).await?;
    eprintln!("the node was ready in {first_start:.1?}: start the others");
    while network.time().await.is_err() {}

    let (began, before) = (Instant::now(), Requests::under(&holdings.dir)?);
    let s3 = S3::new(&demand.endpoint_url, Credentials::from_env().context("no access key")?)?;
    let uploading = tokio::spawn(start_uploads(s3, demand.uploads));
    let mut reads = JoinSet::new();
    let asked = VerdictsOf { from: Window(0), until: Window(1) };
    let verdicts = tokio::select! {
        page = network.ask(&asked, 2 * holdings.genesis.profile.window()) => page?.verdicts,
        never = keep_reading(&holdings, &network, demand.reads, &mut reads) => match never {},
    };
    let (took, requests) = (began.elapsed(), Requests::under(&holdings.dir)?.since(before));
    let (files, traffic) = uploading.await??;
    let (uploads, reads) = (traffic.stop().await?.uploads, reads.join_all().await);
    let memory_mib = node.id().and_then(rig::peak_memory_mib).context("the node has ended")?;
    let metrics = holdings.config.metrics_listen.context("the node serves no metrics")?;
    eprintln!("{}", reqwest::get(format!("http://{metrics}/metrics")).await?.text().await?);
    let lost_files = files.count_lost().await;
    node.kill().await?;
    let (_node, restart) = start_cold(&holdings, &network).await?;

    let verdict = verdicts.iter().find(|it| it.node == holdings.node).context("no verdict")?;
    let reads_per_replica = requests.reads as f64 / holdings.replicas() as f64;
    let (receipts, reads) = (Latency::of(&uploads), Latency::of(&reads));
    let report = json!({
        "replicas": holdings.replicas(),
        "window_s": took.as_secs_f64(),
        "faulty_replicas": verdict.faulty_replicas,
        "device_reads": requests.reads,
        "device_writes": requests.writes,
        "reads_per_replica": reads_per_replica,
        "peak_memory_mib": memory_mib,
        "starts_s": [first_start.as_secs_f64(), restart.as_secs_f64()],
        "receipts": receipts,
        "reads": reads,
        "lost_files": lost_files,
    });
    println!("{report}");
    ensure!(verdict.passed, "the node was faulted");
    ensure!(reads.wrong == 0 && lost_files == 0, "a read was wrong, or a saved file was lost");
    ensure!(receipts.max_s.is_finite() && reads.max_s.is_finite(), "a request was not served");
    ensure!(reads_per_replica <= demand.most_reads_per_replica, "the disk was read too often");
    ensure!(memory_mib <= MOST_MEMORY_MIB, "the node took too much memory");
    ensure!(first_start.max(restart) <= LONGEST_START, "the node was slow to start");
    Ok(())
}

/// Starts the node with nothing cached, and times it until it has served a segment.
async fn start_cold(holdings: &Holdings, network: &Network) -> Result<(Child, Duration)> {
    let (mut command, folder) = (Command::new(rig::binary()), holdings.dir.join("node-0"));
    command.args(["node", "run", "--config"]).arg(folder.join("config.toml"));
    command.arg("--log").arg(folder.join("log")).kill_on_drop(true);
    device::drop_caches()?;
    let (began, mut node) = (Instant::now(), command.spawn()?);
    while read(holdings, network).await != Outcome::Right {
        ensure!(node.try_wait()?.is_none(), "the node has ended");
        sleep(LOOK_PAUSE).await;
    }
    Ok((node, began.elapsed()))
}

async fn start_uploads(s3: S3, uploads: f64) -> Result<(Files, Traffic)> {
    while !s3.is_ready().await {
        sleep(Duration::from_secs(1)).await;
    }
    let files = Files::new(s3).await?;
    let workload = Workload {
        uploads,
        reads: 0.0,
        mean_kib: 8.0,
        sigma: 0.0,
        burst: NonZeroU32::MIN,
        surges: false,
    };
    let traffic = Traffic::start(&files, workload).await?;
    Ok((files, traffic))
}

async fn keep_reading(
    holdings: &Arc<Holdings>,
    network: &Network,
    per_minute: f64,
    reads: &mut JoinSet<Sample>,
) -> std::convert::Infallible {
    let (began, mut pace) = (Instant::now(), interval(Duration::from_secs_f64(60.0 / per_minute)));
    loop {
        let due = pace.tick().await.into_std();
        let (holdings, network) = (holdings.clone(), network.clone());
        reads.spawn(async move {
            let outcome = read(&holdings, &network).await;
            Sample { at: due - began, took: due.elapsed(), outcome }
        });
    }
}

async fn read(holdings: &Holdings, network: &Network) -> Outcome {
    let replica = Holdings::replica(rand::random_range(0..holdings.replicas()));
    let segment = rand::random_range(0..holdings.segments());
    let chunks = 0..(holdings.layout.segment_bytes() / CHUNK_BYTES) as u32;
    let node =
        Peer { key: holdings.node, address: holdings.config.offer(&holdings.layout).address };
    let call = Read { replica, segment, batch: None, chunks, grant: None };
    match network.client().call(&node, &call, READ_TIMEOUT).await {
        Ok(Ok(read)) if read.bytes == holdings.plaintext(replica.sector, segment) => Outcome::Right,
        Ok(Ok(_)) => Outcome::Wrong,
        Ok(Err(_)) => Outcome::Refused,
        Err(_) => Outcome::Failed,
    }
}
