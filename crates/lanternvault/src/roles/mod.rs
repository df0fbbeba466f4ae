//! The commands of the three roles.

mod dashboard;
mod gateway;
mod node;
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
}

impl Verifier {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        match self {
            Self::Ceremony(service) => {
                let key = service.run(verifier::ceremony).await?;
                out.show(json!({ "network_key": key }), key)
            }
            Self::Run(service) => service.run(verifier::run).await,
        }
    }
}

#[derive(Subcommand)]
pub(crate) enum Decoder {
    /// Run a decoder, until interrupted.
    Run(Service),
}
