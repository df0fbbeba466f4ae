//! What an operator does with a node.

mod init;
mod status;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use daemon::words::span;
use proof::Layout;
use protocol::{Action, Consent, Credits, Genesis, Profile, PublicKey, Signed};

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
        /// The collateral. By default, enough for all the room that it can use.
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
    /// Announce that a node will be away. It loses that time's pay, and keeps its replicas.
    Maintenance {
        #[command(flatten)]
        yours: Yours,
        /// For how long, such as 4h. It must then wait 29 times as long before the next.
        #[arg(long = "for", value_name = "TIME", value_parser = values::duration)]
        time: Duration,
    },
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
            Self::Maintenance { yours, time } => announce_maintenance(yours, time, out).await,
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
    let to_fill = stake_to_fill(&genesis.profile, offer.capacity_segments);
    Ok(Action::RegisterNode { consent, region, offer, stake: stake.map_or(to_fill, Credits) })
}

/// The collateral for as much of this room as one node can be given.
fn stake_to_fill(profile: &Profile, capacity_segments: u64) -> Credits {
    profile.prices.segment_collateral.times(capacity_segments.min(profile.node_segments()))
}

/// The ledger counts whole windows, so the time is rounded up.
async fn announce_maintenance(yours: Yours, time: Duration, out: Output) -> Result<()> {
    let network = yours.signer.connect()?;
    let profile = &network.genesis().profile;
    let longest = profile.window() * profile.maintenance_windows;
    ensure!(
        time <= longest,
        "maintenance may last {} at most: give a shorter --for",
        span(longest)
    );
    let windows = time.as_millis().div_ceil(profile.window().as_millis()) as u32;
    let done = format!(
        "the node may be away for {} from now, and is not paid for that time; stop it once \
         `node status` shows no tails",
        span(profile.window() * windows)
    );
    act(&network, Action::AnnounceMaintenance { node: yours.node, windows }, done, out).await
}
