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
    #[arg(long, value_name = "FILE")]
    pid_file: Option<PathBuf>,
}

impl Service {
    /// Runs a role. If it fails, both its log and whoever started it are told why.
    pub(crate) async fn run<C: DeserializeOwned, T, E: Into<anyhow::Error>>(
        self,
        role: impl AsyncFnOnce(C) -> Result<T, E>,
    ) -> Result<T> {
        let _locked = self.pid_file.as_deref().map(PidFile::claim).transpose()?;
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
