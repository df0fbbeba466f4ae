//! What a server lets its callers take.

use std::time::Duration;

use rustix::process::{Resource, getrlimit};

/// Bounds on a server. Keys cost nothing to make, so strangers are also bounded all together.
///
/// When a bound on connections is reached, the newcomer is let in and an older connection is
/// closed. When a bound on bytes is reached, the call is refused as busy, unless another address
/// holds more of the strangers' bytes: then that one loses a connection.
#[derive(Debug, Clone)]
pub struct Limits {
    /// Connections that have yet to say who they are.
    pub handshakes: usize,
    /// How long they may take to say it.
    pub handshake_timeout: Duration,
    /// Connections of all strangers together. Trusted keys are not counted.
    pub stranger_connections: usize,
    /// The memory that those hold apart from their calls: 128 KiB each, and 1 KiB for each call that
    /// one has had in flight at once, since HTTP/2 keeps that room.
    pub stranger_connection_bytes: usize,
    /// Connections of one key on one class. Among proofs it is never over 4.
    pub connections_per_key: usize,
    /// Calls in flight on one connection. Further ones wait at the caller.
    pub streams: u32,
    /// Bytes of requests and unsent replies held for one key on one class, with 32 KiB for each call.
    /// Among proofs it is never over 16 MiB.
    pub caller_bytes: usize,
    /// The same for all strangers on one class together.
    pub stranger_bytes: usize,
    /// How far a request or a reply may fall behind 8 KiB/s on its way, or a bulk reply behind 2 KiB/s.
    pub transfer_timeout: Duration,
}

/// How many peers the default limits are for.
const DEFAULT_PEERS: usize = 3000;

/// Strangers who could use up the descriptors would lock out trusted keys as well.
fn share_of_open_files(parts: u64) -> usize {
    let open_files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (open_files / parts).try_into().unwrap_or(usize::MAX)
}

impl Limits {
    /// These limits, with those on all strangers together raised in proportion if there are over
    /// 3,000 peers, as far as the process may open files.
    pub fn for_peers(&self, peers: usize) -> Self {
        let raise = |limit: usize| limit.saturating_mul(peers.max(DEFAULT_PEERS)) / DEFAULT_PEERS;
        let within = |limit, parts| raise(limit).min(share_of_open_files(parts)).max(limit);
        Self {
            handshakes: within(self.handshakes, 8),
            stranger_connections: within(self.stranger_connections, 2),
            stranger_connection_bytes: raise(self.stranger_connection_bytes),
            stranger_bytes: raise(self.stranger_bytes),
            ..*self
        }
    }
}

impl Default for Limits {
    /// Sized for 3,000 peers, if the process may open enough files: raise that limit first.
    fn default() -> Self {
        Self {
            handshakes: share_of_open_files(8).min(4096),
            handshake_timeout: Duration::from_secs(5),
            stranger_connections: share_of_open_files(2).min(12_288),
            stranger_connection_bytes: 2 << 30,
            connections_per_key: 32,
            streams: 512,
            caller_bytes: 512 << 20,
            stranger_bytes: 2 << 30,
            transfer_timeout: Duration::from_secs(60),
        }
    }
}
