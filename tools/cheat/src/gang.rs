//! Rogues that share one process, and how members of a rig become them, or liars.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::{Parser, ValueEnum};
use daemon::PidFile;
use futures::future::try_join_all;
use protocol::PublicKey;
use rig::Process;

use crate::{Kind, Reseals, Rogue, Treachery};

const RESEALS_FILE: &str = "reseals.json";

/// Runs nodes that all play the same trick, and may collude.
#[derive(Parser)]
pub struct Gang {
    /// The trick.
    kind: Kind,
    /// Each node's folder, as a devnet lays it out.
    #[arg(required = true)]
    dirs: Vec<PathBuf>,
}

impl Gang {
    /// Runs until SIGINT or SIGTERM. The pid files are claimed once every node answers.
    pub async fn run(self) -> Result<()> {
        let stop = daemon::stop_signal();
        daemon::raise_open_files_limit()?;
        let rogues = try_join_all(self.dirs.iter().map(|dir| Rogue::open(dir))).await?;
        let trick = self.kind.prepare(&rogues)?;
        try_join_all(rogues.into_iter().map(|rogue| rogue.start(trick.clone()))).await?;
        let claims = self.dirs.iter().rev().map(|dir| PidFile::claim(&dir.join("pid")));
        let _claims = claims.collect::<Result<Vec<_>, _>>()?;
        stop.await;
        Ok(fs::write(self.dirs[0].join(RESEALS_FILE), serde_json::to_vec(&trick.reseals())?)?)
    }

    /// What a gang that has been stopped left in its first node's folder.
    pub fn reseals(dir: &Path) -> Option<Reseals> {
        serde_json::from_slice(&fs::read(dir.join(RESEALS_FILE)).ok()?).ok()?
    }
}

/// Kills whatever runs these nodes, and starts them again as one gang.
pub async fn turn(nodes: &[Process], kind: Kind) {
    for node in nodes {
        if node.pid().is_some() {
            node.kill().await;
        }
    }
    run_as(&nodes[0], "rogue", kind, nodes.iter().map(|node| node.file(""))).await;
}

/// Kills a verifier, and starts a liar in its seat.
pub async fn corrupt(verifier: &Process, treachery: Treachery, friends: &[PublicKey]) {
    verifier.kill().await;
    let args = [verifier.file("")].into_iter().chain(friends.iter().map(ToString::to_string));
    run_as(verifier, "turncoat", treachery, args).await;
}

async fn run_as(
    member: &Process,
    program: &str,
    kind: impl ValueEnum,
    args: impl Iterator<Item = String>,
) {
    let program = rig::beside(program).to_string_lossy().into_owned();
    let kind = kind.to_possible_value().expect("every kind has a name").get_name().to_owned();
    let argv = [program, kind].into_iter().chain(args).collect();
    Process { argv, ..member.clone() }.restart().await;
}
