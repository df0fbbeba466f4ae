//! What an operator tells a verifier.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::PathBuf;

use consensus::Member;
use protocol::{Peer, SecretKey};
use serde::{Deserialize, Serialize};

const DEFAULT_KEEP_BLOCKS: u64 = 32_768;

/// A verifier's configuration file.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Its identity.
    pub key_file: PathBuf,
    /// The network's genesis, as JSON. The ceremony does not read it, since it comes first.
    pub network_file: PathBuf,
    /// Blocks and checkpoints. All of it can be had again from the other verifiers.
    pub data_dir: PathBuf,
    /// Its share of the network's key, and the journal of its votes. Keep it apart from `data_dir`.
    pub secrets_dir: PathBuf,
    /// Where it answers calls.
    pub listen: SocketAddr,
    /// Where it takes part in consensus.
    pub consensus_listen: SocketAddr,
    /// Where it serves `/metrics`.
    pub metrics_listen: SocketAddr,
    /// Consensus's timers. The defaults suit up to 80 ms between verifiers.
    #[serde(default)]
    pub timing: consensus::Timing,
    /// How far a peer may fall behind our last checkpoint and still catch up from blocks. By
    /// default, 32,768.
    pub keep_blocks: Option<u64>,
    /// How fast repaired replicas are fetched to be decoded in full. By default, 100 or as much
    /// as clears a flood in about three days, which is 1,400 for 800 TB.
    pub backlog_mb_per_s: Option<NonZeroU32>,
    /// Processes on other machines that fetch and decode segments for it. It takes their word
    /// that one is sound.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub decoders: Vec<Peer>,
    /// The first committee, this verifier included. Only the ceremony needs it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub founders: Vec<protocol::Verifier>,
}

impl Config {
    pub(crate) fn blocks_dir(&self) -> PathBuf {
        self.data_dir.join("blocks")
    }

    /// The settings for its consensus among these verifiers.
    pub fn consensus(
        &self,
        key: &SecretKey,
        verifiers: &[protocol::Verifier],
    ) -> consensus::Config {
        consensus::Config {
            identity: key.clone(),
            listen: self.consensus_listen,
            peers: members(verifiers),
            data_dir: self.blocks_dir(),
            secrets_dir: self.secrets_dir.clone(),
            timing: self.timing,
            keep_blocks: self.keep_blocks.unwrap_or(DEFAULT_KEEP_BLOCKS),
        }
    }
}

pub(crate) fn members(verifiers: &[protocol::Verifier]) -> Vec<Member> {
    let member = |verifier: &protocol::Verifier| Member {
        key: verifier.peer.key,
        address: verifier.consensus_address.clone(),
    };
    verifiers.iter().map(member).collect()
}
