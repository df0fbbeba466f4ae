//! `verifier resume`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use serde_json::json;

use crate::output::Output;

#[derive(Args)]
pub(crate) struct Resume {
    /// Your word that no older copy of this verifier's `secrets_dir` has been put back. If one has,
    /// the ledger may fork and lose files.
    #[arg(long, required = true)]
    not_restored: bool,
    /// The verifier's configuration, as TOML. The verifier must be running on this machine.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl Resume {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        verifier::resume::not_restored(&daemon::read_config(&self.config)?).await?;
        out.show(
            json!({ "resumed": true }),
            "This verifier no longer waits for nodes. The network goes on once 2f+1 verifiers do.",
        )
    }
}
