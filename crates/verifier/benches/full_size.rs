//! Saves, restarts and syncs a ledger of 3,000 nodes with 20,000 replicas each.
//!
//! `cargo bench -p verifier --bench full_size [-- REPLICAS_PER_NODE]` needs 16 GB of disk in the
//! temporary folder, and as much memory. The restart and the sync run in processes of their own, so
//! that their memory can be told apart; the restart begins with the file out of the page cache.

#[path = "../tests/state/lenders.rs"]
mod lenders;

use std::error::Error;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use client::Network;
use ledger::synthetic;
use proof::DataRoot;
use rustix::fs::{Advice, fadvise};
use serde_json::{Value, json};
use verifier::state::{Recovery, Shelf, Store};

const SEGMENTS: u8 = 12;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let figures = match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["--bench"] => measure(20_000).await?,
        [replicas, "--bench"] => measure(replicas.parse()?).await?,
        ["recover", genesis, folder] => recover(genesis, folder.as_ref()).await?,
        // A test runner starts benchmarks too.
        _ => return Ok(()),
    };
    println!("{figures}");
    Ok(())
}

async fn measure(replicas_per_node: u32) -> Result<Value> {
    let (genesis, listeners) = lenders::network().await;
    let (ours, empty) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let mut ledger = synthetic::filled(genesis.clone(), 3000, replicas_per_node);
    let roots = Vec::from_iter((0..SEGMENTS).map(|segment| DataRoot([segment; 32])));
    synthetic::give_data_roots(&mut ledger, 0..1000 * u64::from(replicas_per_node), &roots);
    let mut store = Store::open(ours.path())?;

    let began = Instant::now();
    let first = store.save(ledger.clone(), "anchor".into(), None)?;
    let first_save_s = began.elapsed().as_secs_f64();
    let before = ledger.clone();
    ledger.apply(1, [1; 32], &[]);
    let began = Instant::now();
    ledger.update_digest(&before);
    let idle_digest_us = began.elapsed().as_micros();
    let began = Instant::now();
    let second = store.save(ledger, "anchor".into(), Some(&first))?;
    let idle_save_s = began.elapsed().as_secs_f64();
    drop(store);

    let shelf = Arc::new(Shelf::default());
    shelf.add(second.into());
    for (seat, listener) in listeners.into_iter().enumerate().skip(1) {
        lenders::lend(seat, listener, shelf.clone(), |_| ());
    }
    let (genesis, file_bytes) = (serde_json::to_string(&genesis)?, evict(ours.path())?);
    let restart = in_a_new_process(&genesis, ours.path()).await?;
    drop(ours);
    Ok(json!({
        "replicas": 3000 * replicas_per_node,
        "file_gb": file_bytes as f64 / 1e9,
        "first_save_s": first_save_s,
        "idle_digest_us": idle_digest_us,
        "idle_save_s": idle_save_s,
        "restart": restart,
        "sync": in_a_new_process(&genesis, empty.path()).await?,
    }))
}

/// Drops a folder's files from the page cache, and adds up their sizes.
fn evict(folder: &Path) -> Result<u64> {
    let evict = |entry: std::io::Result<fs::DirEntry>| {
        let file = fs::File::open(entry?.path())?;
        fadvise(&file, 0, None, Advice::DontNeed)?;
        Ok(file.metadata()?.len())
    };
    fs::read_dir(folder)?.map(evict).sum()
}

async fn in_a_new_process(genesis: &str, folder: &Path) -> Result<Value> {
    let mut command = tokio::process::Command::new(std::env::current_exe()?);
    let child = command
        .args(["recover", genesis])
        .arg(folder)
        .stdout(std::process::Stdio::piped())
        .spawn()?;
    Ok(serde_json::from_slice(&child.wait_with_output().await?.stdout)?)
}

async fn recover(genesis: &str, folder: &Path) -> Result<Value> {
    let began = Instant::now();
    let network = Network::new(serde_json::from_str(genesis)?, &lenders::key(0));
    let (_, checkpoint) = Recovery { network: &network, folder }.run(0).await?;
    let seconds = began.elapsed().as_secs_f64();
    let height = checkpoint.ok_or("no checkpoint")?.ledger.height();
    let status = fs::read_to_string("/proc/self/status")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    let peak_kib: f64 = peak.ok_or("no peak memory")?.trim().parse()?;
    Ok(json!({ "seconds": seconds, "height": height, "peak_gib": peak_kib / f64::from(1 << 20) }))
}
