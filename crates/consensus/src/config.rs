//! What a verifier's consensus is told at start.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use commonware_p2p::Ingress;
use protocol::{PublicKey, SecretKey};
use serde::{Deserialize, Serialize};

use crate::types::to_key;
use crate::{Error, MAX_MEMBERS};

/// One verifier's settings.
#[derive(Debug, Clone)]
pub struct Config {
    /// Who this verifier is.
    pub identity: SecretKey,
    /// Where it listens for other verifiers.
    pub listen: SocketAddr,
    /// The founders, for the ceremony. After it, where to find the members for whom the ledger has
    /// named no address.
    pub peers: Vec<Member>,
    /// The blocks. Consensus must have this folder to itself.
    pub data_dir: PathBuf,
    /// The key share and the journal of votes. It must be outside every folder that is ever
    /// emptied or restored, and is synced to at every vote.
    pub secrets_dir: PathBuf,
    /// How long to wait for things.
    pub timing: Timing,
    /// A height that the chain is known to have reached. No vote is cast until it is there again, so
    /// that verifiers which have all lost blocks do not put others in their place.
    pub min_height: u64,
}

/// A verifier, and where its consensus listens.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its identity.
    pub key: PublicKey,
    /// `host:port`, where the host is a name or an IP address.
    pub address: String,
}

impl Member {
    /// Checks that these are between one and [`MAX_MEMBERS`] distinct, well-formed members.
    pub fn check_committee(members: &[Self]) -> Result<(), Error> {
        let distinct: BTreeSet<_> = members.iter().map(|member| member.key).collect();
        if distinct.len() != members.len() || !(1..=MAX_MEMBERS).contains(&members.len()) {
            return Err(Error::Invalid(format!("committee: need 1-{MAX_MEMBERS} distinct keys")));
        }
        members.iter().try_for_each(|member| to_key(&member.key).and(member.ingress()).map(drop))
    }

    pub(crate) fn ingress(&self) -> Result<Ingress, Error> {
        let by_name = || {
            let (host, port) = self.address.rsplit_once(':')?;
            Some(Ingress::Dns { host: host.try_into().ok()?, port: port.parse().ok()? })
        };
        let by_ip = self.address.parse().ok().map(Ingress::Socket);
        by_ip.or_else(by_name).ok_or_else(|| Error::Invalid(format!("address {}", self.address)))
    }
}

/// Timers, in rising order. They affect speed only, never safety. The defaults suit anything from
/// loopback to 80 ms between regions.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Timing {
    /// A leader gathers transactions for at least this long, which caps the rate of blocks.
    pub block_gap_ms: u32,
    /// A leader with nothing to order proposes an empty block after this long.
    pub idle_block_ms: u32,
    /// A leader that has not proposed by now loses its turn. Allow an idle block and a round trip.
    pub leader_timeout_ms: u32,
    /// A block that has not gathered its votes by now is given up. A verifier that has been silent
    /// for this long loses its turns without being waited for.
    pub view_timeout_ms: u32,
    /// A connection that has been silent for this long is closed and dialled again.
    pub link_timeout_ms: u32,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            block_gap_ms: 10,
            idle_block_ms: 200,
            leader_timeout_ms: 450,
            view_timeout_ms: 900,
            link_timeout_ms: 3000,
        }
    }
}

impl Timing {
    pub(crate) fn check(&self) -> Result<(), Error> {
        let timers = [
            self.block_gap_ms,
            self.idle_block_ms,
            self.leader_timeout_ms,
            self.view_timeout_ms,
            self.link_timeout_ms,
        ];
        let rising = timers.is_sorted_by(|shorter, longer| shorter < longer);
        rising.then_some(()).ok_or_else(|| Error::Invalid("timing: the timers must rise".into()))
    }
}

pub(crate) fn millis(ms: u32) -> Duration {
    Duration::from_millis(ms.into())
}
