//! What an operator tells a node.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use daemon::words::size;
use proof::Layout;
use protocol::{NodeOffer, Profile};
use serde::{Deserialize, Serialize};

/// A node's configuration file.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The node's identity. Keep it off the data disks, so that losing one loses only data.
    pub key_file: PathBuf,
    /// The network's genesis, as JSON.
    pub network_file: PathBuf,
    /// The first disk.
    pub data_dir: PathBuf,
    /// How much of the first disk the node may fill.
    pub capacity_bytes: u64,
    /// Where it answers calls.
    pub listen: SocketAddr,
    /// Where others reach it, as `host:port`, if that is not `listen`.
    pub public_address: Option<String>,
    /// Where it serves Prometheus metrics, if anywhere.
    // Off if left out, and no reason is recorded. `node init` sets it. Set it wherever Prometheus
    // should watch this process, as deploy/prometheus.yml does. The gain was not measured. No
    // journal entry discusses it.
    pub metrics_listen: Option<SocketAddr>,
    /// How many cores the node can count on for sealing. By default, all that the machine has.
    pub seal_cores: Option<Cores>,
    /// The most pads to keep, if that is to be fewer than the cores and the profile allow.
    // A limit saves the room and the sealing that pads take. No reason for the default is recorded,
    // but a node with fewer pads takes fewer uploads at once. Set it only if that room or time is
    // needed for something else. The gain was not measured. No journal entry discusses this
    // setting.
    pub pads: Option<u32>,
    /// Further disks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub extra_disks: Vec<DiskConfig>,
}

/// A number of cores, which need not be whole on a machine that is shared.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "f64")]
pub struct Cores(f64);

impl Cores {
    const MOST: f64 = 4096.0;

    /// All that this process may use.
    pub fn of_this_machine() -> Self {
        Self(std::thread::available_parallelism().map_or(1, NonZeroUsize::get) as f64)
    }

    /// The number itself.
    pub fn get(self) -> f64 {
        self.0
    }

    /// How many threads it takes to use them all.
    pub fn threads(self) -> usize {
        self.0.ceil() as usize
    }
}

impl TryFrom<f64> for Cores {
    type Error = ConfigError;

    fn try_from(cores: f64) -> Result<Self, ConfigError> {
        (cores > 0.0 && cores <= Self::MOST).then_some(Self(cores)).ok_or(ConfigError::Cores(cores))
    }
}

/// One disk.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DiskConfig {
    /// A folder on it, for the node's sole use.
    pub path: PathBuf,
    /// How much of it the node may fill.
    pub capacity_bytes: u64,
}

/// A configuration with which a node could earn nothing.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says what it means")]
pub enum ConfigError {
    #[error("nobody can call a node at `{0}`: set `public_address` to its HOST:PORT")]
    Address(String),
    #[error("{} holds no segment: give its `capacity_bytes` in bytes", size(*.0))]
    Capacity(u64),
    #[error("a node cannot seal on {0} cores: give more than 0, and at most {most}", most = Cores::MOST)]
    Cores(f64),
}

impl Config {
    /// Checks what the parser cannot.
    pub fn check(&self, profile: &Profile) -> Result<(), ConfigError> {
        if !daemon::is_dialable(&self.address()) {
            return Err(ConfigError::Address(self.address()));
        }
        let mut sizes = self.disks().into_iter().map(|disk| disk.capacity_bytes);
        let tiny = sizes.find(|bytes| (1..profile.segment_bytes() as u64).contains(bytes));
        tiny.map_or(Ok(()), |bytes| Err(ConfigError::Capacity(bytes)))
    }

    fn address(&self) -> String {
        self.public_address.clone().unwrap_or_else(|| self.listen.to_string())
    }

    /// Every disk, `data_dir` first.
    pub fn disks(&self) -> Vec<DiskConfig> {
        let first = DiskConfig { path: self.data_dir.clone(), capacity_bytes: self.capacity_bytes };
        [first].into_iter().chain(self.extra_disks.iter().cloned()).collect()
    }

    /// What to register the node with: its address, and its room while every disk is sound.
    pub fn offer(&self, layout: &Layout) -> NodeOffer {
        NodeOffer {
            address: self.address(),
            capacity_segments: self.disks().iter().map(|disk| disk.segments(layout)).sum(),
        }
    }
}

impl DiskConfig {
    /// How many segments fit.
    pub fn segments(&self, layout: &Layout) -> u64 {
        self.capacity_bytes / layout.stored_bytes() as u64
    }
}
