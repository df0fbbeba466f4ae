//! The nodes that are no witnesses at a start: those that were away already, and those with empty disks.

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
    /// `None` until this verifier has served, and so has given the nodes marks to hold.
    away: Mutex<Option<BTreeSet<PublicKey>>>,
    /// The nodes that have replied with no mark since we started.
    blank: Mutex<HashSet<PublicKey>>,
}

impl Absentees {
    /// Without a file that can be read, every node is waited for.
    pub(crate) fn open(secrets_dir: &Path) -> Self {
        let file = secrets_dir.join(FILE);
        let away = serde_json::from_slice(&std::fs::read(&file).unwrap_or_default());
        Self { file, away: Mutex::new(away.ok()), blank: Mutex::default() }
    }

    pub(crate) async fn follow(&self, ledger: &Ledger) -> io::Result<()> {
        let away = Some(BTreeSet::from_iter(ledger.away_nodes()));
        if away != *lock(&self.away) {
            let (file, json) = (self.file.clone(), serde_json::to_vec(&away)?);
            blocking(move || daemon::write_atomically(&file, &json)).await?;
            *lock(&self.away) = away;
        }
        Ok(())
    }

    pub(crate) fn note_blank(&self, node: PublicKey) {
        if lock(&self.away).is_some() {
            lock(&self.blank).insert(node);
        }
    }

    /// Whether the nodes that we have `heard` are two thirds of all, or else two thirds of those that
    /// were not away and a quarter of all. A blank node cannot say that we were not rolled back, so it
    /// is in neither count, unless another has shown that we were.
    pub(crate) fn are_enough(
        &self,
        nodes: &[Peer],
        heard: &HashSet<PublicKey>,
        is_behind: bool,
    ) -> bool {
        let (away, blank) = (lock(&self.away), lock(&self.blank));
        let most_have_replied = |is_awaited: &dyn Fn(&PublicKey) -> bool| {
            let keys = nodes.iter().map(|node| &node.key);
            let awaited = keys.filter(|key| is_awaited(key) && (is_behind || !blank.contains(key)));
            3 * awaited.clone().filter(|key| heard.contains(key)).count() >= 2 * awaited.count()
        };
        let was_present = |key: &PublicKey| away.as_ref().is_none_or(|away| !away.contains(key));
        most_have_replied(&|_| true)
            || (most_have_replied(&was_present) && 4 * heard.len() >= nodes.len())
    }
}
