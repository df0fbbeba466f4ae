//! `cargo xtask disk`: the proof storm at one node's disk. `docs/reference/scale.md` has the steps.
//!
//! It works on the folder that `lanternvault layout write` made, and `node-0` is the node under test.

mod device;
mod holdings;
mod naive;
mod window;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Parser, Subcommand};

use crate::holdings::Holdings;

/// Gives one real node a full node's count of replicas, and watches its disk for a window.
#[derive(Parser)]
#[command(bin_name = "cargo xtask disk")]
struct Options {
    /// The network's folder. Its profile should have small segments and a seal of one round.
    dir: PathBuf,
    /// How many sectors the node holds, with all three replicas of each.
    #[arg(long, default_value_t = 6667)]
    sectors: u64,
    #[command(subcommand)]
    step: Step,
}

#[derive(Subcommand)]
enum Step {
    /// Before the folder is copied: give the verifiers a ledger that has those replicas.
    Seed,
    /// On the node's machine, before its disk is slowed: write them, and a naive layout beside them.
    Fill,
    /// There, as root, before the verifiers start: run the node for a window, and restart it.
    Run(window::Demand),
    /// There, with the node stopped: try both layouts on both schedules.
    Compare,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Options { dir, sectors, step } = Options::parse();
    let holdings = Holdings::new(dir, sectors)?;
    match step {
        Step::Seed => holdings.seed_verifiers().await,
        Step::Fill => holdings.fill().and_then(|()| naive::fill(&holdings)),
        Step::Run(demand) => window::run(holdings, demand).await,
        Step::Compare => naive::compare(&holdings),
    }
}
