//! What is made before there is a network: keys, a profile and the genesis.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use protocol::{Committee, Genesis, NetworkKey, Profile, PublicKey, Verifier};
use serde_json::json;

use crate::options::{find_profile, warn_if_insecure, write_json};
use crate::output::Output;
use crate::values;

#[derive(Subcommand)]
pub(crate) enum Key {
    /// Make a key, and print its public half. An existing file is never replaced.
    New {
        /// Where to keep the secret.
        file: PathBuf,
    },
    /// Print a key's public half, which is its name on the ledger.
    Show {
        /// The key file.
        file: PathBuf,
    },
}

impl Key {
    pub(crate) fn run(self, out: Output) -> Result<()> {
        let key = match self {
            Self::New { file } => daemon::create_key(&file)?.public(),
            Self::Show { file } => daemon::load_key(&file)?.public(),
        };
        out.show(json!({ "key": key }), key)
    }
}

#[derive(Args)]
pub(crate) struct ShowProfile {
    /// `rig`, `production` or a profile file.
    profile: String,
}

impl ShowProfile {
    pub(crate) fn run(self, out: Output) -> Result<()> {
        let profile = find_profile(&self.profile)?;
        warn_if_insecure(&profile);
        out.show(&profile, toml::to_string(&profile)?.trim_end())
    }
}

#[derive(Args)]
pub(crate) struct MakeGenesis {
    /// What `verifier ceremony` printed.
    #[arg(long, value_name = "HEX", value_parser = values::network_key)]
    network_key: NetworkKey,
    /// The configuration of any verifier at the ceremony, which lists them all.
    #[arg(long, value_name = "FILE")]
    founders: PathBuf,
    /// The public key that will issue credit and admit operators.
    #[arg(long, value_name = "KEY", value_parser = values::public_key)]
    treasury: PublicKey,
    /// `rig`, `production` or a profile file.
    #[arg(long)]
    profile: String,
    /// Where to write it. Every member of the network needs a copy.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl MakeGenesis {
    pub(crate) fn run(self, out: Output) -> Result<()> {
        let path = self.out.display();
        ensure!(
            !self.out.exists(),
            "{path} exists, and a genesis never changes: name another file"
        );
        let config: verifier::Config = daemon::read_config(&self.founders)?;
        config.check_founders()?;
        let profile = find_profile(&self.profile)?;
        warn_if_insecure(&profile);
        let genesis = genesis(self.network_key, self.treasury, profile, config.founders)
            .with_context(|| format!("check `founders` in {}", self.founders.display()))?;
        write_json(&self.out, &genesis)?;
        out.show(&genesis, format_args!("wrote {path}: give every member a copy"))
    }
}

pub(crate) fn genesis(
    key: NetworkKey,
    treasury: PublicKey,
    profile: Profile,
    founders: Vec<Verifier>,
) -> Result<Genesis> {
    let committee = Committee { epoch: 0, verifiers: founders };
    let genesis = Genesis { key, treasury, profile, committee };
    genesis.check()?;
    Ok(genesis)
}
