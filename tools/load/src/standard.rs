//! The standard network, and what is measured on it beside the traffic.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use client::Network;
use futures::future::join_all;
use protocol::calls::question::Locate;
use protocol::calls::report::{GetStatus, VerdictsOf};
use protocol::{PadState, Profile, PublicKey, REPLICAS, SectorId, Window};
use rig::{PATIENCE, Process, Ran, Rig, Setup};
use serde::Deserialize;
use tokio::process::Command;

use crate::sealing::all_tails;

/// Which network to start. The defaults are the standard run's.
#[derive(Debug, Clone, clap::Args)]
pub struct Shape {
    /// `rig`, `production` or a profile file.
    #[arg(long, default_value = "rig")]
    pub profile: String,
    /// How many nodes.
    #[arg(long, default_value_t = 24)]
    pub nodes: u16,
    /// How many regions.
    #[arg(long, default_value_t = 6)]
    pub regions: u16,
    /// Keep the catalogue in PostgreSQL, and not in SQLite.
    #[arg(long)]
    pub postgres: bool,
}

/// What `calibrate` says of this machine.
#[derive(Debug, Clone, Copy, Deserialize)]
pub struct Calibration {
    /// One lone seal.
    pub seal_s: f64,
    /// Sealing in lanes.
    pub seal_mb_s_per_core: f64,
}

impl Shape {
    /// The profile that is named.
    pub fn profile(&self) -> Profile {
        let from_file = || daemon::read_config(self.profile.as_ref()).expect("a profile file");
        Profile::named(&self.profile).unwrap_or_else(from_file)
    }

    /// Measures the seal. Do it before the network starts, while the machine is idle.
    pub async fn calibrate(&self) -> Calibration {
        let mut calibrate = Command::new(rig::binary());
        Ran::of(calibrate.args(["calibrate", "--json", "--profile", &self.profile])).await.json()
    }

    /// The lab bytes that this machine could seal, with every core busy and nothing else to do.
    pub async fn ceiling_mb_s(&self) -> Result<f64> {
        let cores = std::thread::available_parallelism()?.get();
        let all = join_all((0..cores).map(|_| self.calibrate())).await;
        Ok(all.iter().map(|core| core.seal_mb_s_per_core).sum::<f64>() / REPLICAS as f64)
    }

    /// Starts the network, with four verifiers and one gateway.
    pub async fn start(&self) -> Rig {
        let (profile, nodes, regions) = (self.profile(), self.nodes, self.regions);
        Setup { profile, nodes, regions, postgres: self.postgres, ..Setup::default() }.start().await
    }
}

/// [`faults`] on any node of a rig but these.
pub async fn faults_except(rig: &Rig, harmed: &[Process]) -> u64 {
    let is_unharmed = |id: &PublicKey| harmed.iter().all(|process| process.id != *id);
    faults(&rig.network(), is_unharmed).await.expect("a ledger that answers")
}

/// Replica-windows that were faulty so far, on the nodes that count. The open window counts too.
pub async fn faults(network: &Network, counts: impl Fn(&PublicKey) -> bool) -> Result<u64> {
    let status = network.ask(&GetStatus, PATIENCE).await?;
    let mut all: Vec<_> = status.nodes.iter().map(|node| (node.id, node.faulty_replicas)).collect();
    let mut next = Some(Window(0));
    while let Some(from) = next {
        let page = network.ask(&VerdictsOf { from, until: status.window }, PATIENCE).await?;
        all.extend(page.verdicts.iter().map(|verdict| (verdict.node, verdict.faulty_replicas)));
        next = page.next;
    }
    Ok(all.iter().filter(|(id, _)| counts(id)).map(|(_, count)| u64::from(*count)).sum())
}

/// How full the closed sectors are on average, of those that hold anything.
pub async fn closed_sector_fill(rig: &Rig) -> Result<f64> {
    let (network, mut sizes) = (rig.network(), Vec::new());
    let mut unseen = rig.status().await.sectors;
    for id in (0..).map(SectorId) {
        let sector = network.ask(&Locate(id), Duration::from_secs(10)).await?;
        let holding = sector.filter(|sector| sector.segments > 0);
        unseen -= u64::from(holding.is_some());
        sizes.extend(holding.filter(|sector| !sector.open).map(|sector| sector.segments));
        if unseen == 0 {
            break;
        }
    }
    let most = sizes.len() as u32 * rig.profile().sector_segments;
    Ok(f64::from(sizes.iter().sum::<u32>()) / f64::from(most))
}

/// What all the nodes' files take up on disk.
pub fn disk_bytes(rig: &Rig) -> u64 {
    rig.nodes().into_iter().map(|node| rig::allocated_bytes(node.data_dir)).sum()
}

/// The seconds that those of these processes that still run have spent on a core.
pub fn cpu_s(processes: &[Process]) -> f64 {
    let used = |process: &Process| rig::cpu_time(&format!("/proc/{}", process.pid()?));
    processes.iter().filter_map(used).map(|(_, seconds)| seconds).sum()
}

/// How many pads the ledger knows.
pub async fn count_pads(network: &Network) -> Result<usize> {
    Ok(all_tails(network).await?.iter().map(|tails| tails.pads.len()).sum())
}

/// Waits until the nodes have stopped sealing pads, which they go on with after a network is ready.
pub async fn until_pads_are_made(rig: &Rig) {
    /// Less than the one core that any seal takes, for long enough to span a pause between seals.
    const IDLE_CORES: f64 = 0.8;
    const IDLE_TIME: Duration = Duration::from_secs(3);
    let network = rig.network();
    let are_made = async || {
        let cpu_before_s = cpu_s(&rig.nodes());
        tokio::time::sleep(IDLE_TIME).await;
        let cores = (cpu_s(&rig.nodes()) - cpu_before_s) / IDLE_TIME.as_secs_f64();
        let tails = all_tails(&network).await.expect("a ledger that answers");
        let mut pads = tails.iter().flat_map(|tails| &tails.pads);
        cores < IDLE_CORES && pads.all(|pad| pad.state != PadState::Unchecked)
    };
    rig::wait_for("the nodes to finish their pads", are_made).await;
}

/// The mean of each stage of a Prometheus histogram that is labelled by stage, over some processes.
pub async fn mean_stages_s(
    processes: &[Process],
    histogram: &str,
) -> Result<BTreeMap<String, f64>> {
    let running = processes.iter().filter(|process| process.pid().is_some());
    let pages: Vec<_> = running.map(|process| process.metrics.clone()).collect();
    mean_stages_at(&pages, histogram).await
}

/// The same, from the URLs of their metrics.
pub async fn mean_stages_at(pages: &[String], histogram: &str) -> Result<BTreeMap<String, f64>> {
    let mut totals = BTreeMap::<String, [f64; 2]>::new();
    for page in pages {
        let text = reqwest::get(page).await?.text().await?;
        for (column, suffix) in ["sum", "count"].into_iter().enumerate() {
            let name = format!("{histogram}_{suffix}{{stage=\"");
            for (stage, value) in
                text.lines().filter_map(|line| line.split_once(&name)?.1.split_once("\"} "))
            {
                totals.entry(stage.into()).or_default()[column] += value.parse::<f64>()?;
            }
        }
    }
    Ok(totals
        .into_iter()
        .map(|(stage, [sum, count])| (stage, (sum / count * 1e4).round() / 1e4))
        .collect())
}
