//! What an operator does with a node.

mod init;
mod status;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use proof::Layout;
use protocol::{Action, Consent, Credits, Genesis, PublicKey, Signed};

use super::Service;
use crate::ledger::act;
use crate::options::Signer;
use crate::output::{Output, count};
use crate::values;

#[derive(Subcommand)]
pub(crate) enum Node {
    /// Check that this machine is fit to be a node, and make its keys and configuration.
    Init(init::Init),
    /// Run a node, until interrupted.
    Run(Service),
    /// Show a node's earnings, collateral, space and proofs, and each fault with its reason.
    Status(status::ShowStatus),
    /// Put a node on the ledger under your operator key, and stake collateral on it.
    Register {
        /// The node's configuration.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The region that the treasury assigned when it admitted you.
        #[arg(long)]
        region: String,
        /// The collateral. By default, enough to fill its disks.
        #[arg(long, value_name = "CREDITS")]
        stake: Option<u64>,
        #[command(flatten)]
        signer: Signer,
    },
    /// Add to a node's collateral.
    Stake {
        #[command(flatten)]
        yours: Yours,
        /// How much.
        credits: u64,
    },
    /// Move a node's earnings to its operator's account.
    Withdraw(Yours),
    /// Give notice. The node hands over every replica, and then gets its collateral back.
    Leave(Yours),
}

#[derive(Args)]
pub(crate) struct Yours {
    /// The node's public key.
    #[arg(value_parser = values::public_key)]
    node: PublicKey,
    #[command(flatten)]
    signer: Signer,
}

impl Node {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        match self {
            Self::Init(command) => command.run(out).await,
            Self::Status(command) => command.run(out).await,
            Self::Run(service) => service.run(node::run).await,
            Self::Register { config, region, stake, signer } => {
                let config: node::Config = daemon::read_config(&config)?;
                let network = signer.connect_to(&config.network_file)?;
                let operator = network.key().public();
                let action = registration(&config, network.genesis(), operator, region, stake)?;
                act(&network, action, "registered: it gets replicas once it answers", out).await
            }
            Self::Stake { yours: Yours { node, signer }, credits } => {
                let done = format!("staked {} more", count(credits, "credit"));
                let action = Action::Stake { node, amount: Credits(credits) };
                act(&signer.connect()?, action, done, out).await
            }
            Self::Withdraw(Yours { node, signer }) => {
                let done = "the node's earnings are in your account";
                act(&signer.connect()?, Action::Withdraw { node }, done, out).await
            }
            Self::Leave(Yours { node, signer }) => {
                let done = "notice given: keep the node running while `status` lists it";
                act(&signer.connect()?, Action::Leave { node }, done, out).await
            }
        }
    }
}

/// The action that registers a node, with its consent.
pub(crate) fn registration(
    config: &node::Config,
    genesis: &Genesis,
    operator: PublicKey,
    region: String,
    stake: Option<u64>,
) -> Result<Action> {
    config.check(&genesis.profile)?;
    let node = daemon::load_key(&config.key_file)?;
    let consent = Signed::new(Consent { operator }, &genesis.key, &node);
    let offer = config.offer(&Layout::new(genesis.profile.segment_bytes())?);
    let to_fill = genesis.profile.prices.segment_collateral.times(offer.capacity_segments);
    Ok(Action::RegisterNode { consent, region, offer, stake: stake.map_or(to_fill, Credits) })
}
