//! Drives the archive alone against a running devnet, with no S3 and no catalogue in the way.
//!
//! One tenant saves small files on a Poisson schedule while another saves one large file, and then
//! that is read back. It prints their times and the archive's metrics.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use archive::Archive;
use clap::Parser;
use client::Network;
use futures::TryStreamExt;
use prometheus_client::registry::Registry;
use protocol::{Action, Credits, Label, Receipt, SecretKey};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

const SMALL_MEAN_BYTES: f64 = 16384.0;
const BLOCK_BYTES: usize = 1 << 20;

#[derive(Parser)]
struct Args {
    /// The devnet's folder.
    devnet: PathBuf,
    /// How many small files to save. Their sizes are log-normal, with a mean of 16 KiB.
    #[arg(long, default_value_t = 5000)]
    files: u32,
    /// How many of them a minute.
    #[arg(long, default_value_t = 5000.0)]
    rate: f64,
    /// The size of the large file.
    #[arg(long, default_value_t = 0)]
    large_mib: usize,
}

#[tokio::main]
async fn main() -> Result<()> {
    daemon::init_logs();
    let args = Args::parse();
    let genesis = daemon::read_genesis(&args.devnet.join("network.json"))?;
    let treasury = daemon::load_key(&args.devnet.join("treasury.key"))?;
    let key = SecretKey::generate();
    let funds = Action::Issue { to: key.public(), amount: Credits(1 << 50) };
    Network::new(genesis.clone(), &treasury).submit(funds).await?;

    let mut registry = Registry::default();
    let (mut jobs, network) = (daemon::Jobs::new(&mut registry), Network::new(genesis, &key));
    let archive = Archive::start(network, None, &mut registry, &mut jobs);
    archive.open_sectors(None, |_| async { true });
    while !archive.ready() {
        sleep(Duration::from_millis(100)).await;
    }
    tokio::try_join!(small_files(&archive, &args), large_file(&archive, args.large_mib))?;

    let mut metrics = String::new();
    prometheus_client::encoding::text::encode(&mut metrics, &registry)?;
    let totals =
        metrics.lines().filter(|line| line.starts_with("archive") && !line.contains("le="));
    totals.for_each(|line| println!("{line}"));
    Ok(())
}

async fn small_files(archive: &Archive, args: &Args) -> Result<()> {
    let exponential = || -(1.0 - rand::random::<f64>()).ln();
    let (mut uploads, mut due, mut total_bytes) = (JoinSet::new(), Instant::now(), 0);
    for _ in 0..args.files {
        due += Duration::from_secs_f64(exponential() * 60.0 / args.rate);
        sleep_until(due).await;
        let normal =
            (2.0 * exponential()).sqrt() * rand::random_range(0.0..std::f64::consts::PI).cos();
        let (archive, size_bytes) =
            (archive.clone(), (SMALL_MEAN_BYTES * (normal - 0.5).exp()) as usize);
        total_bytes += size_bytes;
        uploads
            .spawn(async move { save(&archive, "small", size_bytes).await.map(|_| due.elapsed()) });
    }
    let outcomes = uploads.join_all().await.into_iter();
    let mut times: Vec<_> = outcomes.map(|took| took.unwrap_or(Duration::MAX)).collect();
    times.sort();
    let rank = |percent: usize| times.len().saturating_sub(1) * percent / 100;
    let at = |percent| times.get(rank(percent)).copied().unwrap_or_default();
    println!("{total_bytes} bytes: p50 {:.2?}, p99 {:.2?}, worst {:.2?}", at(50), at(99), at(100));
    Ok(())
}

async fn large_file(archive: &Archive, size_mib: usize) -> Result<()> {
    if size_mib == 0 {
        return Ok(());
    }
    let (size_bytes, began) = (size_mib << 20, Instant::now());
    let rate = |began: Instant| size_bytes as f64 / 1e6 / began.elapsed().as_secs_f64();
    let receipt = save(archive, "large", size_bytes).await?;
    println!("saved the large file at {:.1} MB/s", rate(began));
    let began = Instant::now();
    let blocks = archive.reader().read(&receipt.claim, 0..size_bytes as u64);
    blocks.try_for_each(async |_| Ok(())).await?;
    println!("read it at {:.0} MB/s", rate(began));
    Ok(())
}

async fn save(archive: &Archive, tenant: &str, size_bytes: usize) -> Result<Receipt> {
    static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];
    let mut writer = archive.writer(tenant, size_bytes as u64)?;
    for start in (0..size_bytes).step_by(BLOCK_BYTES) {
        writer.write(&ZEROS[..BLOCK_BYTES.min(size_bytes - start)]).await?;
    }
    let (tenant, bucket, key) = (tenant.into(), "load".into(), "k".repeat(40));
    let label =
        Label { tenant, bucket, key, version: u64::MAX, sha256: None, metadata: vec![0; 64] };
    Ok(archive.save(label, Some(vec![writer.finish()?])).await?)
}
