//! The node directory, and the calls with which a reader finds a sector without the ledger.
//!
//! Nodes and gateways copy the directory from the ledger while it works. None of this is secret:
//! the ledger tells anyone who the nodes are and which of them hold a sector.

use codec::{AtMost, byte_string};
use serde::{Deserialize, Serialize};

use super::node::NodeError;
use super::{asks, call};
use crate::{Peer, PublicKey, SectorId, TrafficClass};

/// How many consecutive node ids one page of the ledger's directory covers.
pub const DIRECTORY_PAGE_NODES: usize = 64;
/// The most nodes that one node lists.
pub const MAX_LISTED_NODES: usize = 8192;
/// The most replicas of one sector that a node reports. It rarely has more than one.
pub const MAX_REPORTED_REPLICAS: usize = 4;

byte_string! {
    /// The hash of a directory or of one of its pages, which spares sending it twice.
    DirectoryDigest, 32
}

impl DirectoryDigest {
    /// The digest of a page or of a list of nodes.
    pub fn of(listing: &impl Serialize) -> Self {
        Self(blake3::hash(&codec::encode(listing)).into())
    }
}

/// Asks the ledger for the pages of its directory that differ from the caller's copy.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DirectoryChanges {
    /// The digest of each page that the caller has, starting with page 0.
    pub known: Vec<DirectoryDigest>,
}

/// One page of the ledger's directory.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryPage {
    /// Its position, counted from 0.
    pub number: u32,
    /// The nodes that have not left, whether or not they are running.
    pub members: Vec<Peer>,
    /// The nodes that have handed over all their replicas and left.
    pub departed: Vec<PublicKey>,
}

asks!(DirectoryChanges, "ledger/directory/1" => Vec<DirectoryPage>);

/// Asks a node whether it holds any part of a sector. It answers from memory.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct FindReplicas(pub SectorId);

/// The answer to [`FindReplicas`]. It is only the node's word, and says where to try a read.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundReplicas {
    /// The [`crate::ReplicaId::number`] of each replica that the node holds.
    pub numbers: AtMost<u32, MAX_REPORTED_REPLICAS>,
    /// The digest of the node's answer to [`ListNodes`].
    pub directory: DirectoryDigest,
}

call!(FindReplicas, "node/find-replicas/1" => FoundReplicas, MAX_REPLY_BYTES: usize = 256);

/// Asks a node for its copy of the directory.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ListNodes;

call!(ListNodes, "node/directory/1" => Result<AtMost<Peer, MAX_LISTED_NODES>, NodeError>,
    CLASS: TrafficClass = TrafficClass::Bulk,
    MAX_REPLY_BYTES: usize = MAX_LISTED_NODES * 300);

/// Asks a node which of the caller's degraded sectors it has an unlisted copy of. A member offers
/// such copies to the ledger, and a node that has left cannot.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ListStandby;

/// The most sectors in an answer to [`ListStandby`].
pub const MAX_STANDBY_SECTORS: usize = 1 << 16;

call!(ListStandby, "node/standby/1" => Result<AtMost<SectorId, MAX_STANDBY_SECTORS>, NodeError>,
    CLASS: TrafficClass = TrafficClass::Bulk,
    MAX_REPLY_BYTES: usize = MAX_STANDBY_SECTORS * 16);
