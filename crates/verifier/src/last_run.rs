//! The last run in which this verifier served. It is kept apart from the journal of lanes, and so
//! shows whether any run has served since that journal was put back.

use std::io;
use std::path::{Path, PathBuf};

use daemon::blocking;

const FILE: &str = "has-served";

pub(crate) struct LastRun {
    file: PathBuf,
    /// What the file held when we started, if there was one.
    found: Option<String>,
}

impl LastRun {
    pub(crate) fn open(secrets_dir: &Path) -> Self {
        let file = secrets_dir.join(FILE);
        let found = file.exists().then(|| std::fs::read_to_string(&file).unwrap_or_default());
        Self { file, found }
    }

    /// Whether any run before this one has served.
    pub(crate) fn exists(&self) -> bool {
        self.found.is_some()
    }

    /// Whether that run is known to be the last which served before this one.
    pub(crate) fn is(&self, run: u64) -> bool {
        self.found == Some(run.to_string())
    }

    pub(crate) async fn note(&self, run: u64) -> io::Result<()> {
        let file = self.file.clone();
        blocking(move || daemon::write_atomically(&file, run.to_string().as_bytes())).await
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
