//! Storing something worth losing.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use rig::Rig;
use serde::Serialize;

use crate::{Files, Outcome};

const FILE_MB: usize = 50;
/// Enough to keep the gateway's queue full.
const FILES_AT_ONCE: usize = 8;
const TRIES: usize = 300;

/// How the filling went.
#[derive(Serialize)]
pub struct Filled {
    stored_mb: u64,
    mb_s: f64,
    /// The share of segments that nodes sealed in lanes, and not alone.
    in_lanes: f64,
}

/// Saves so much, in large files.
pub async fn fill(rig: &Rig, files: &Files, stored_mb: usize) -> Result<Filled> {
    let started = Instant::now();
    let uploads = stream::iter(0..stored_mb.div_ceil(FILE_MB)).map(|_| upload(files));
    uploads.buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
    let mb_s = files.bytes() as f64 / 1e6 / started.elapsed().as_secs_f64();
    let (lanes, alone) = (sealed(rig, "lanes").await, sealed(rig, "alone").await);
    Ok(Filled { stored_mb: files.bytes() / 1_000_000, mb_s, in_lanes: lanes / (lanes + alone) })
}

/// A full queue may refuse, and is tried again.
async fn upload(files: &Files) -> Result<()> {
    for _ in 0..TRIES {
        if files.upload(FILE_MB * 1_000_000).await == Outcome::Right {
            return Ok(());
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    bail!("the gateway would not save a large file")
}

async fn sealed(rig: &Rig, how: &str) -> f64 {
    let metric = format!("node_seal_seconds_count{{how=\"{how}\"}}");
    let nodes = rig.nodes();
    futures::future::join_all(nodes.iter().map(|node| node.metric(&metric))).await.iter().sum()
}
