//! `cargo xtask crowd`: what a gateway takes to hold many uploads at once, and to find them again.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures::future::join_all;
use load::standard::Shape;
use load::{Files, Outcome};
use rig::{Process, Rig, peak_memory_mib, wait_for};
use serde_json::json;

const MEMORY_LIMIT_MIB: u64 = 2048;

/// Halts the ledger until every upload is waiting at the gateway, and then lets them through.
/// Rebuilds the gateway from an empty disk, reads every file back, and prints one JSON object.
#[derive(Parser)]
#[command(bin_name = "cargo xtask crowd")]
struct Options {
    #[command(flatten)]
    shape: Shape,
    /// How many uploads wait at once, each on its own connection.
    #[arg(long, default_value_t = 10_000)]
    uploads: usize,
    /// The size of each.
    #[arg(long, default_value_t = 16 << 10)]
    size_bytes: usize,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Options { shape, uploads, size_bytes } = Options::parse();
    daemon::raise_open_files_limit()?;
    let rig = shape.start().await;
    let (files, gateway) = (Files::new(rig.s3()).await?, &rig.gateways()[0]);

    let paused = &rig.verifiers()[..2];
    paused.iter().for_each(Process::pause);
    let sent: Vec<_> = (0..uploads)
        .map(|_| files.clone())
        .map(|files| tokio::spawn(async move { files.upload(size_bytes).await }))
        .collect();
    let answered = || sent.iter().filter(|upload| upload.is_finished()).count();
    let waiting = async || gateway.metric("writes_in_flight").await as usize;
    wait_for("the uploads to arrive", async || waiting().await + answered() >= uploads).await;
    let waited_at_once = waiting().await;
    paused.iter().for_each(Process::resume);
    let resumed = Instant::now();
    let outcomes = join_all(sent).await;
    let saved = outcomes.iter().filter(|outcome| matches!(outcome, Ok(Outcome::Right))).count();
    let drain_s = resumed.elapsed().as_secs_f64();
    let peak_mib = gateway.pid().and_then(peak_memory_mib).context("the gateway has died")? as u64;

    let restart_s = restart(&rig, |_| ()).await;
    let lose_disks = |gateway: &Process| {
        gateway.empty_data_dir();
        rig.postgres().inspect(|postgres| postgres.replace_disk(None));
    };
    let rebuild_s = restart(&rig, lose_disks).await;
    let lost_files = files.count_lost().await;
    let report = json!({
        "waited_at_once": waited_at_once,
        "saved": saved,
        "peak_mib": peak_mib,
        "drain_s": drain_s,
        "restart_s": restart_s,
        "rebuild_s": rebuild_s,
        "lost_files": lost_files,
    });
    println!("{report}");
    ensure!(saved == uploads && lost_files == 0, "an upload was not saved, or was lost");
    ensure!(peak_mib < MEMORY_LIMIT_MIB, "the gateway took too much memory");
    Ok(())
}

/// The time from a crash until an upload would succeed.
async fn restart(rig: &Rig, change_disk: impl FnOnce(&Process)) -> f64 {
    let began = Instant::now();
    rig.restart_gateway(change_disk).await;
    rig.wait_for_gateway().await;
    began.elapsed().as_secs_f64()
}
