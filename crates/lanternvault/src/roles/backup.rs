//! `verifier backup`, `verifier check-backup` and `verifier restore`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use verifier::backup::{self, Contents};

use crate::options::NetworkFile;
use crate::output::{Output, count};

#[derive(Args)]
pub(crate) struct Create {
    /// The file to write, which must not exist.
    file: PathBuf,
    /// The verifier's configuration, as TOML.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(Args)]
pub(crate) struct Check {
    /// The backup.
    file: PathBuf,
    #[command(flatten)]
    network: NetworkFile,
}

#[derive(Args)]
pub(crate) struct Restore {
    /// The last backup that this verifier made.
    file: PathBuf,
    /// The verifier's configuration, as TOML. The verifier must be stopped.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl Create {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let contents = backup::create(&daemon::read_config(&self.config)?, &self.file).await?;
        out.show(&contents, describe(&contents))
    }
}

impl Check {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let contents = backup::check(self.network.visit()?.genesis().clone(), self.file).await?;
        out.show(&contents, format!("intact: {}", describe(&contents)))
    }
}

impl Restore {
    pub(crate) fn run(self, out: Output) -> Result<()> {
        let config = daemon::read_config(&self.config)?;
        let restored = backup::restore(&config, &self.file)?;
        let text = format!(
            "restored: {}\nStart the verifier, and it will replay its blocks to height {} and \
             beyond. Its previous checkpoint is in {}.",
            describe(&restored.contents),
            restored.previous_height.unwrap_or(0),
            restored.set_aside.display(),
        );
        out.show(&restored, text)
    }
}

fn describe(contents: &Contents) -> String {
    let Contents { height, window, sectors, epoch, digest } = contents;
    format!(
        "height {height}, window {window}, {}, committee epoch {epoch}, digest {digest}",
        count(*sectors, "sector")
    )
}
