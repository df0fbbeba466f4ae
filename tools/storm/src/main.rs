//! `cargo xtask storm`: unmodified verifiers under the proofs of a whole network.
//!
//! A storm has four kinds of part, each a process that works out its share from the same options:
//!
//! - a *keeper* seeds one verifier with a full ledger, runs it, harms it on cue, and measures it;
//! - a *swarm* plays synthetic nodes, each with its own key, port and connections, and a payer that
//!   appends to their tails;
//! - a *depot* runs real nodes, where uploads land;
//! - the *referee* runs a gateway and its traffic, and holds the outcome to the promises.
//!
//! The parts take no orders. They go by the ledger's time, and publish [`news`].

mod depot;
mod figures;
mod findings;
mod keeper;
mod member;
mod news;
mod plan;
mod progress;
mod referee;
mod seeder;
mod state;
mod swarm;

use std::path::{Path, PathBuf};
use std::process::Child;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::Parser;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::sleep;

use plan::{Part, Plan};

/// Synthetic nodes have the same allocator as real ones.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs one window of proofs, with uploads, cheaters and harm to the verifiers, and prints one JSON
/// object. At full size, one machine needs about 32 cores, 96 GiB and 250 GB of disk.
#[derive(Parser)]
#[command(bin_name = "cargo xtask storm", args_override_self = true)]
struct Options {
    #[command(flatten)]
    plan: Plan,
    /// Play only `referee`, `keeper-N`, `swarm-N` or `depot-N`, counting from 0 in its list of
    /// hosts. Give all parts the same other options. All but the referee run until interrupted.
    #[arg(long)]
    play: Option<Part>,
    /// An empty folder for disks and logs, which is kept. [default: a temporary one]
    #[arg(long)]
    dir: Option<PathBuf>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let interrupted = daemon::stop_signal();
    daemon::raise_open_files_limit()?;
    let Options { mut plan, play, dir } = Options::parse();
    plan.settle()?;
    let temporary = tempfile::Builder::new().prefix("storm-").tempdir()?;
    let dir = std::path::absolute(dir.as_deref().unwrap_or(temporary.path()))?;
    let storm = async {
        match play {
            Some(part) => play_one(&plan, part, &dir).await,
            None => play_all(&plan, &dir).await,
        }
    };
    tokio::select! {
        ended = storm => ended,
        () = interrupted => if play.is_some_and(|part| part != Part::Referee) {
            Ok(())
        } else {
            bail!("interrupted")
        },
    }
}

async fn play_one(plan: &Plan, part: Part, dir: &Path) -> Result<()> {
    match part {
        Part::Referee => referee::play(plan, dir).await,
        Part::Keeper(seat) => keeper::play(plan, seat, dir).await,
        Part::Seeder(seat) => seeder::play(plan, seat, dir).await,
        Part::Swarm(index) => swarm::play(plan, index, dir).await,
        Part::Depot(index) => depot::play(plan, index, dir).await,
    }
}

async fn play_all(plan: &Plan, dir: &Path) -> Result<()> {
    let start = |part| Ok((part, Player(plan.command(part, dir)?.spawn()?)));
    let mut players = plan.players().map(start).collect::<Result<Vec<_>>>()?;
    let one_fails = async {
        loop {
            for (part, Player(child)) in &mut players {
                if let Some(status) = child.try_wait()? {
                    bail!("{part} ended with {status}");
                }
            }
            sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        ended = referee::play(plan, dir) => ended,
        failed = one_fails => failed,
    }
}

/// A part in a process of its own, which is asked to clean up and end when this is dropped.
struct Player(Child);

impl Drop for Player {
    fn drop(&mut self) {
        if let Ok(None) = self.0.try_wait() {
            _ = kill_process(Pid::from_child(&self.0), Signal::TERM);
            _ = self.0.wait();
        }
    }
}
