//! The options that many commands share. A devnet's `env` file sets them all.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use client::s3::{Credentials, S3};
use client::{Checker, Network};
use daemon::FileError;
use protocol::{Genesis, NetworkKey, Profile, SecretKey};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::output::note;
use crate::values;

/// How long a person is kept waiting for an answer that the ledger already has.
pub const ASK_TIMEOUT: Duration = Duration::from_secs(20);

const OR_ENV: &str = "or `source` a devnet's env file";

/// Which network.
#[derive(Args)]
pub struct NetworkFile {
    /// The network's genesis.
    #[arg(long, env = "LANTERNVAULT_NETWORK", value_name = "FILE")]
    network: Option<PathBuf>,
}

impl NetworkFile {
    pub fn path(&self) -> Result<&Path> {
        let Some(path) = &self.network else {
            bail!("no network is named: pass --network with its genesis file, {OR_ENV}");
        };
        Ok(path)
    }

    pub fn genesis(&self) -> Result<Genesis> {
        Ok(daemon::read_genesis(self.path()?)?)
    }

    /// The network, for questions that anyone may ask.
    pub fn visit(&self) -> Result<Network> {
        open_network(self.path()?, &SecretKey::generate())
    }
}

/// How every command reaches the verifiers.
pub fn open_network(genesis_file: &Path, key: &SecretKey) -> Result<Network> {
    Ok(Network::open(genesis_file, key)?.without_going_back())
}

/// What receipts are checked against.
#[derive(Args)]
pub struct Trust {
    #[command(flatten)]
    pub file: NetworkFile,
    /// The network's public key, which is all that a check needs. It overrides the genesis.
    #[arg(long, value_name = "HEX", value_parser = values::network_key)]
    network_key: Option<NetworkKey>,
}

impl Trust {
    pub fn key(&self) -> Result<NetworkKey> {
        self.network_key.map_or_else(|| Ok(self.file.genesis()?.key), Ok)
    }

    /// The same, or `None` if no network is named.
    pub fn key_if_named(&self) -> Result<Option<NetworkKey>> {
        let is_named = self.network_key.is_some() || self.file.network.is_some();
        is_named.then(|| self.key()).transpose()
    }

    /// The network, if a genesis is named and has the key that is trusted.
    pub fn visit(&self) -> Result<Option<Network>> {
        let is_named = self.file.network.is_some() && self.file.genesis()?.key == self.key()?;
        is_named.then(|| self.file.visit()).transpose()
    }

    pub fn checker(&self) -> Result<Checker> {
        self.key().map(Checker::new)
    }
}

/// Who signs, on which network.
#[derive(Args)]
pub struct Signer {
    #[command(flatten)]
    pub file: NetworkFile,
    /// The key file of whoever signs and pays.
    #[arg(long, env = "LANTERNVAULT_KEY", value_name = "FILE")]
    key: Option<PathBuf>,
}

impl Signer {
    pub fn has_key(&self) -> bool {
        self.key.is_some()
    }

    pub fn connect(&self) -> Result<Network> {
        let key = self.key()?;
        open_network(self.file.path()?, &key)
    }

    /// Connects to the network that a configuration names. An option may name no other.
    pub fn connect_to(&self, network_file: &Path) -> Result<Network> {
        let network = open_network(network_file, &self.key()?)?;
        ensure!(
            self.file.network.is_none() || self.file.genesis()?.key == network.genesis().key,
            "the configuration is for another network: leave out --network and LANTERNVAULT_NETWORK"
        );
        Ok(network)
    }

    fn key(&self) -> Result<SecretKey> {
        let Some(path) = &self.key else {
            bail!("no key is named: pass --key with a file that `lanternvault key new` made");
        };
        Ok(daemon::load_key(path)?)
    }
}

/// Which gateway. The secret has no option, since others can see a command line.
#[derive(Args)]
pub struct Endpoint {
    /// The gateway. AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must be set too.
    #[arg(long, env = "AWS_ENDPOINT_URL", value_name = "URL")]
    endpoint_url: Option<String>,
}

impl Endpoint {
    pub fn url(&self) -> Result<&str> {
        let Some(url) = &self.endpoint_url else {
            bail!("no gateway is named: pass --endpoint-url, {OR_ENV}");
        };
        Ok(url)
    }

    pub fn connect(&self) -> Result<S3> {
        let url = self.url()?;
        let Some(credentials) = Credentials::from_env() else {
            bail!("no access key: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, {OR_ENV}");
        };
        Ok(S3::new(url, credentials)?)
    }
}

/// A built-in profile by its name, or any other from a TOML file.
pub fn find_profile(name: &str) -> Result<Profile> {
    let profile = match Profile::named(name) {
        Some(profile) => profile,
        None if Path::new(name).exists() => daemon::read_config(Path::new(name))?,
        None => bail!("no profile `{name}`: name {} or a file", Profile::NAMES.join(", ")),
    };
    profile.check().with_context(|| name.to_owned())?;
    Ok(profile)
}

pub fn warn_if_insecure(profile: &Profile) {
    if profile.insecure {
        let name = &profile.name;
        note(format_args!("warning: the profile `{name}` is INSECURE; use it only for tests"));
    }
}

pub fn warn_if_out_of_date(s3: &S3) {
    if s3.saw_read_only() {
        note("warning: the gateway is in read-only mode, so its answers may be out of date");
    }
}

pub fn read_json<T: DeserializeOwned>(path: &Path, what: &str) -> Result<T> {
    let json =
        fs::read(path).map_err(|error| FileError::unreadable(path, error, "check the path"))?;
    let wrong =
        |error| FileError::new(path, format!("this is not {what} ({error}); check the path"));
    Ok(serde_json::from_slice(&json).map_err(wrong)?)
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write_text(path, &(serde_json::to_string_pretty(value)? + "\n"))
}

pub fn write_text(path: &Path, text: &str) -> Result<()> {
    check_replaceable(path)?;
    let written = daemon::write_atomically(path, text.as_bytes());
    written.map_err(|error| unwritable(path, &error))
}

/// Files are written beside their place and then renamed, which would destroy a device or a pipe,
/// or a link such as `/dev/stdout`.
pub fn check_replaceable(path: &Path) -> Result<()> {
    let is_special = path.metadata().is_ok_and(|it| !it.is_file() && !it.is_dir());
    ensure!(
        !is_special && !path.read_link().is_ok_and(|target| target.starts_with("/proc")),
        "{} is a device, a pipe or a socket, and is left alone: name a plain file",
        path.display()
    );
    Ok(())
}

/// The error's own words would name a temporary file.
pub fn unwritable(path: &Path, error: &io::Error) -> anyhow::Error {
    let (path, why) = (path.display(), error.kind());
    anyhow!("cannot write {path}: {why}; check that its folder exists and can be written to")
}
