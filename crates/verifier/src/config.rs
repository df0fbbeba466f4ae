//! What an operator tells a verifier.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::PathBuf;

use consensus::Member;
use protocol::{Committee, Genesis, NetworkKey, Peer, PublicKey, SecretKey};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::state::{Store, Watermark};

/// In `secrets_dir`.
pub(crate) const BLOCKS_DIR: &str = "blocks";

/// A verifier's configuration file.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Its identity.
    pub key_file: PathBuf,
    /// The network's genesis, as JSON. The ceremony does not read it, since it comes first.
    pub network_file: PathBuf,
    /// The latest checkpoint, which can be made again from what is in `secrets_dir`.
    pub data_dir: PathBuf,
    /// Its share of the network's key, the journal of its votes, and the ledger's log. Keep it apart
    /// from `data_dir`, and never put an older copy back.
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
    /// How large the log may grow before the verifier takes a local backup and deletes the blocks
    /// behind it. By default, 4,096.
    pub max_log_mb: Option<u64>,
    /// How fast repaired replicas are fetched to be decoded in full. By default, 100 or as much
    /// as clears a flood in about three days, which is 1,400 for 800 TB.
    pub backlog_mb_per_s: Option<NonZeroU32>,
    /// Processes on other machines that fetch and decode segments for it. It takes their word
    /// that one is sound.
    // None by default, since they need more machines, and one that lies makes its verifier one of
    // the f liars. Add them when decoding fills the verifier's cores. With 150 nodes and none, four
    // verifiers stayed at 100% and 700 MB were saved in 150 s. With eight, the same machines saved
    // 48 MB/s. That is one run each, from before uploads used pads. See journal/decoders.md and
    // journal/many-machines.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub decoders: Vec<Peer>,
    /// The first committee, this verifier included. Only the ceremony needs it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub founders: Vec<protocol::Verifier>,
}

impl Config {
    /// Checks that `founders` could be a committee.
    pub fn check_founders(&self) -> Result<(), Error> {
        Committee::check_size(self.founders.len())?;
        self.founders.iter().try_for_each(|founder| {
            check_peer(&founder.peer, "founders")?;
            check_address(&founder.consensus_address, "founders")
        })
    }

    pub(crate) fn check_for_ceremony(&self, key: PublicKey) -> Result<(), Error> {
        self.check_founders()?;
        let founders: BTreeSet<_> = self.founders.iter().map(|founder| founder.peer.key).collect();
        let stranger = format!("{key} is not among the `founders`: add it, or check `key_file`");
        require(founders.contains(&key), stranger)?;
        let held = consensus::ceremony_held(&self.secrets_dir);
        require(
            held.is_none_or(|held| BTreeSet::from_iter(held.members()) == founders),
            "`secrets_dir` is from a ceremony among other founders: choose another folder",
        )?;
        self.check_folders()
    }

    /// It comes before a folder is stamped, so that a mistake leaves no mark.
    pub(crate) fn check_for_run(&self, key: PublicKey, genesis: &Genesis) -> Result<(), Error> {
        if let Some(held) = consensus::ceremony_held(&self.secrets_dir) {
            if NetworkKey::from(held.sharing().public()) != genesis.key {
                return Err(Error::WrongNetwork);
            }
            let foreign =
                "`secrets_dir` is not this key's: check `key_file`, or choose another folder";
            require(held.members().contains(&key), foreign)?;
        } else if self.data_dir.join(Store::FILES[0]).exists() {
            require(
                Watermark::exists(&self.secrets_dir) || self.blocks_dir().exists(),
                "this verifier has run before, but `secrets_dir` has none of its files: mount that \
                 disk. If they are lost, replace this verifier with one that has a new key and \
                 empty folders",
            )?;
        }
        self.decoders.iter().try_for_each(|decoder| check_peer(decoder, "decoders"))?;
        self.check_folders()?;
        let mounts = daemon::Mounts::beside(&self.key_file);
        for folder in [&self.secrets_dir, &self.data_dir] {
            mounts.admit(folder, daemon::has_files(folder))?;
        }
        Ok(())
    }

    fn check_folders(&self) -> Result<(), Error> {
        let inside = "`secrets_dir` would be lost with `data_dir`: move it out of that folder";
        require(!self.secrets_dir.starts_with(&self.data_dir), inside)
    }

    pub(crate) fn blocks_dir(&self) -> PathBuf {
        self.secrets_dir.join(BLOCKS_DIR)
    }

    /// Where the previous release keeps its blocks.
    pub(crate) fn old_blocks_dir(&self) -> PathBuf {
        self.data_dir.join("blocks")
    }

    pub(crate) fn committee_file(&self) -> PathBuf {
        self.secrets_dir.join("committee.json")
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
            min_height: 0,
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

fn check_peer(peer: &Peer, field: &str) -> Result<(), Error> {
    check_key(&peer.key, field).and_then(|()| check_address(&peer.address, field))
}

pub(crate) fn check_key(key: &PublicKey, field: &str) -> Result<(), Error> {
    require(key.is_well_formed(), format!("{key} in `{field}` is mistyped: copy it again"))
}

fn check_address(address: &str, field: &str) -> Result<(), Error> {
    let problem = format!("nobody can call `{address}` in `{field}`: write it as HOST:PORT");
    require(daemon::is_dialable(address), problem)
}

fn require(holds: bool, otherwise: impl Into<String>) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(Error::Config(otherwise.into())) }
}
