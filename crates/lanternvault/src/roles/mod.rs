//! The commands of the three roles.

mod backup;
mod dashboard;
mod gateway;
mod node;
mod resume;
mod service;

pub(crate) use self::dashboard::Dashboard;
pub(crate) use self::gateway::Gateway;
pub(crate) use self::node::{Node, registration};
use anyhow::Result;
use clap::Subcommand;
use serde_json::json;

use self::service::Service;
use crate::output::Output;

#[derive(Subcommand)]
pub(crate) enum Verifier {
    /// Make the network's key together with the other founders, who must all run this at once.
    Ceremony(Service),
    /// Run a verifier, until interrupted.
    Run(Service),
    /// Let a verifier that waits for nodes after a reboot go on without them.
    Resume(resume::Resume),
    /// Write the latest checkpoint of the ledger to a file, while the verifiers run.
    Backup(backup::Create),
    /// Check every byte of a backup, and that no verifier has been replaced since it was made.
    CheckBackup(backup::Check),
    /// Rebuild a stopped verifier from its last backup and the blocks since. Nothing is lost.
    Restore(backup::Restore),
}

impl Verifier {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        match self {
            Self::Ceremony(service) => {
                let key = service.run(verifier::ceremony).await?;
                out.show(json!({ "network_key": key }), key)
            }
            Self::Run(service) => service.run(verifier::run).await,
            Self::Resume(command) => command.run(out).await,
            Self::Backup(command) => command.run(out).await,
            Self::CheckBackup(command) => command.run(out).await,
            Self::Restore(command) => command.run(out),
        }
    }
}

#[derive(Subcommand)]
pub(crate) enum Decoder {
    /// Run a decoder, until interrupted.
    Run(Service),
}
