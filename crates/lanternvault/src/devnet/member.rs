//! One process of a network: its folder and its ports.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::Result;
use protocol::{Peer, PublicKey};

use super::shard::Shard;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Gateway,
    Verifier,
    Node,
    Decoder,
}

#[derive(Clone)]
pub(super) struct Member {
    pub(super) role: Role,
    /// Only a node's means anything to the ledger.
    pub(super) region: String,
    pub(super) dir: PathBuf,
    /// Its machine, if that is not this one.
    pub(super) host: Option<String>,
    pub(super) first_port: u16,
    /// The key file of a decoder's verifier.
    pub(super) works_for: Option<PathBuf>,
    /// Only a gateway's means anything.
    pub(super) shard: Shard,
}

impl Role {
    pub(super) fn ports(self) -> u16 {
        if self == Self::Verifier { 3 } else { 2 }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Gateway => "gateway",
            Self::Verifier => "verifier",
            Self::Node => "node",
            Self::Decoder => "decoder",
        })
    }
}

impl Member {
    pub(super) fn id(&self) -> Result<PublicKey> {
        Ok(daemon::load_key(&self.key_file())?.public())
    }

    /// The command line of `run` or `ceremony`, which works from any folder.
    pub(super) fn argv(&self, verb: &str) -> Result<Vec<String>> {
        let path = |path: PathBuf| path.to_string_lossy().into_owned();
        let mut argv = vec![path(std::env::current_exe()?), self.role.to_string(), verb.into()];
        argv.extend(["--config".into(), path(self.config_file())]);
        argv.extend(["--log".into(), path(self.log_file())]);
        argv.extend(["--pid-file".into(), path(self.pid_file())]);
        Ok(argv)
    }

    pub(super) fn listen(&self) -> SocketAddr {
        self.socket(0)
    }

    pub(super) fn metrics_listen(&self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.first_port + 1).into()
    }

    pub(super) fn consensus_listen(&self) -> SocketAddr {
        self.socket(2)
    }

    /// Where others reach a socket of its own.
    pub(super) fn address_of(&self, socket: SocketAddr) -> String {
        self.host.as_ref().map_or(socket.to_string(), |host| format!("{host}:{}", socket.port()))
    }

    pub(super) fn peer(&self) -> Result<Peer> {
        Ok(Peer { key: self.id()?, address: self.address_of(self.listen()) })
    }

    pub(super) fn s3_endpoint(&self) -> String {
        let scheme = if self.shard.tls.is_some() { "https" } else { "http" };
        format!("{scheme}://{}", self.address_of(self.listen()))
    }

    fn socket(&self, offset: u16) -> SocketAddr {
        let ip = if self.host.is_some() { Ipv4Addr::UNSPECIFIED } else { Ipv4Addr::LOCALHOST };
        (ip, self.first_port + offset).into()
    }

    pub(super) fn key_file(&self) -> PathBuf {
        self.dir.join("identity.key")
    }

    pub(super) fn operator_key_file(&self) -> PathBuf {
        self.dir.join("operator.key")
    }

    pub(super) fn config_file(&self) -> PathBuf {
        self.dir.join("config.toml")
    }

    pub(super) fn data_dir(&self) -> PathBuf {
        self.dir.join("data")
    }

    pub(super) fn secrets_dir(&self) -> PathBuf {
        self.dir.join("secrets")
    }

    pub(super) fn log_file(&self) -> PathBuf {
        self.dir.join("log")
    }

    pub(super) fn pid_file(&self) -> PathBuf {
        self.dir.join("pid")
    }
}
