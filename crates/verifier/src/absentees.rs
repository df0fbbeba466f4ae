//! The nodes that were away when this verifier last ran, so that its next start need not wait for them.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use daemon::{blocking, lock};
use ledger::Ledger;
use protocol::{Peer, PublicKey};

const FILE: &str = "away.json";

pub(crate) struct Absentees {
    file: PathBuf,
    away: Mutex<BTreeSet<PublicKey>>,
}

impl Absentees {
    /// Without a file that can be read, every node is waited for.
    pub(crate) fn open(secrets_dir: &Path) -> Self {
        let file = secrets_dir.join(FILE);
        let away = serde_json::from_slice(&std::fs::read(&file).unwrap_or_default());
        Self { file, away: Mutex::new(away.unwrap_or_default()) }
    }

    pub(crate) async fn follow(&self, ledger: &Ledger) -> io::Result<()> {
        let away = BTreeSet::from_iter(ledger.away_nodes());
        if away != *lock(&self.away) {
            let (file, json) = (self.file.clone(), serde_json::to_vec(&away)?);
            blocking(move || daemon::write_atomically(&file, &json)).await?;
            *lock(&self.away) = away;
        }
        Ok(())
    }

    /// Whether the nodes that we have `heard` are two thirds of all, or else two thirds of those that
    /// were not away and a quarter of all.
    pub(crate) fn are_enough(&self, nodes: &[Peer], heard: &HashSet<PublicKey>) -> bool {
        let away = lock(&self.away);
        let awaited = || nodes.iter().filter(|node| !away.contains(&node.key));
        let replied = awaited().filter(|node| heard.contains(&node.key)).count();
        3 * heard.len() >= 2 * nodes.len()
            || (3 * replied >= 2 * awaited().count() && 4 * heard.len() >= nodes.len())
    }
}
