//! Which nodes count as witnesses when a verifier starts. One with an empty disk does not.

use std::collections::HashSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use daemon::{blocking, lock};
use protocol::{Peer, PublicKey};

const FILE: &str = "has-served";

pub(crate) struct Absentees {
    file: PathBuf,
    /// Whether this verifier has ever given the nodes marks to hold.
    has_served: AtomicBool,
    /// The nodes that have replied with no mark since we started.
    blank: Mutex<HashSet<PublicKey>>,
}

impl Absentees {
    pub(crate) fn open(secrets_dir: &Path) -> Self {
        let file = secrets_dir.join(FILE);
        Self { has_served: file.exists().into(), file, blank: Mutex::default() }
    }

    pub(crate) async fn note_serving(&self) -> io::Result<()> {
        if !self.has_served.load(Ordering::Relaxed) {
            let file = self.file.clone();
            blocking(move || daemon::write_atomically(&file, b"")).await?;
            self.has_served.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    pub(crate) fn note_blank(&self, node: PublicKey) {
        if self.has_served.load(Ordering::Relaxed) {
            lock(&self.blank).insert(node);
        }
    }

    /// How many more nodes must be `heard` to make two thirds of all. A blank node cannot say that we
    /// were not rolled back, so it is left out, unless another has shown that we were.
    pub(crate) fn lacking(
        &self,
        nodes: &[Peer],
        heard: &HashSet<PublicKey>,
        is_behind: bool,
    ) -> usize {
        let blank = lock(&self.blank);
        let awaited = nodes.iter().filter(|node| is_behind || !blank.contains(&node.key));
        let replies = awaited.clone().filter(|node| heard.contains(&node.key)).count();
        (2 * awaited.count()).div_ceil(3).saturating_sub(replies)
    }
}
