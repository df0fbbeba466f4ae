//! The last run in which this verifier served. It is kept apart from the journal of lanes, and so
//! shows whether any run has served since that journal was put back. A second copy is among the
//! blocks, so that both can be put back only together with the blocks that the run made.

use std::io;
use std::path::{Path, PathBuf};

use daemon::blocking;

use crate::config::BLOCKS_DIR;

const FILE: &str = "has-served";

pub(crate) struct LastRun {
    files: [PathBuf; 2],
    /// What each held when we started, if it was there.
    found: [Option<String>; 2],
}

impl LastRun {
    pub(crate) fn open(secrets_dir: &Path) -> Self {
        let files = [secrets_dir.join(FILE), secrets_dir.join(BLOCKS_DIR).join(FILE)];
        let read = |file: &PathBuf| {
            file.exists().then(|| std::fs::read_to_string(file).unwrap_or_default())
        };
        Self { found: files.each_ref().map(read), files }
    }

    /// Whether any run before this one has served.
    pub(crate) fn exists(&self) -> bool {
        self.found.iter().any(Option::is_some)
    }

    /// Whether that run is known to be the last which served before this one.
    pub(crate) fn is(&self, run: u64) -> bool {
        self.found.iter().all(|found| *found == Some(run.to_string()))
    }

    pub(crate) async fn note(&self, run: u64) -> io::Result<()> {
        let files = self.files.clone();
        let write =
            move |file: &PathBuf| daemon::write_atomically(file, run.to_string().as_bytes());
        blocking(move || files.iter().try_for_each(write)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_note_that_is_put_back_without_the_blocks_hides_no_later_run() {
        let folder = tempfile::tempdir().unwrap();
        let secrets = folder.path();
        std::fs::create_dir(secrets.join("blocks")).unwrap();
        LastRun::open(secrets).note(1).await.unwrap();
        assert!(LastRun::open(secrets).is(1));
        let older = std::fs::read(secrets.join(FILE)).unwrap();
        LastRun::open(secrets).note(2).await.unwrap();
        std::fs::write(secrets.join(FILE), older).unwrap();
        assert!(!LastRun::open(secrets).is(1), "a run that served is forgotten");
    }
}
