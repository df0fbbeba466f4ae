//! What the long-running commands share: a configuration, a log and a pid file.

use std::fs::File;
use std::io::{self};
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Args;
use daemon::PidFile;
use rustix::stdio::dup2_stderr;
use serde::de::DeserializeOwned;

use crate::options::unwritable;
use crate::output::one_line;

#[derive(Args)]
pub(crate) struct Service {
    /// The configuration, as TOML.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Append logs to this file, and not to stderr. RUST_LOG filters them.
    #[arg(long, value_name = "FILE")]
    log: Option<PathBuf>,
    /// Write the process's id to this file, and keep it locked while running.
    // Its lock tells other programs whether the role runs, and is never stale. Off by default, and
    // no reason is recorded. Use it if something other than the role's parent must find it, as
    // `devnet` does. The gain was not measured. See journal/devnet.md.
    #[arg(long, value_name = "FILE")]
    pid_file: Option<PathBuf>,
}

impl Service {
    /// Runs a role. If it fails, both its log and whoever started it are told why.
    pub(crate) async fn run<C: DeserializeOwned, T, E: Into<anyhow::Error>>(
        self,
        role: impl AsyncFnOnce(C) -> Result<T, E>,
    ) -> Result<T> {
        // Its tasks keep their ports after the role has returned, so the lock lasts until the exit.
        std::mem::forget(self.pid_file.as_deref().map(PidFile::claim).transpose()?);
        let stderr = self.log.as_deref().map(redirect_stderr).transpose()?;
        daemon::init_logs();
        let outcome = match daemon::read_config(&self.config) {
            Ok(config) => role(config).await.map_err(Into::into),
            Err(error) => Err(error.into()),
        };
        if let (Err(error), Some(stderr)) = (&outcome, stderr) {
            tracing::error!("{}", one_line(error));
            dup2_stderr(stderr)?;
        }
        outcome
    }
}

/// Moves the descriptor itself, so that a panic reaches the log too. Returns the old stderr.
fn redirect_stderr(log: &Path) -> Result<OwnedFd> {
    let stderr = io::stderr().as_fd().try_clone_to_owned()?;
    let file = File::options().create(true).append(true).open(log);
    dup2_stderr(file.map_err(|error| unwritable(log, &error))?)?;
    Ok(stderr)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// A process cannot see its own lock, which lasts for as long as it has the file open.
    #[tokio::test]
    async fn the_pid_file_stays_locked_after_the_role_has_failed() {
        let folder = tempfile::tempdir().unwrap();
        let [config, pid_file] =
            ["absent.toml", "pid"].map(|name| folder.path().canonicalize().unwrap().join(name));
        let service = Service { config, log: None, pid_file: Some(pid_file.clone()) };
        service.run(async |()| io::Result::Ok(())).await.unwrap_err();
        let mut open = fs::read_dir("/proc/self/fd").unwrap().flatten();
        assert!(open.any(|it| fs::read_link(it.path()).is_ok_and(|path| path == pid_file)));
    }
}
