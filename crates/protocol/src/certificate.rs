//! What the network signs.

use std::fmt;

use proof::{Commitment, SectorRoot};
use serde::{Deserialize, Serialize};

use crate::threshold::NetworkSignature;
use crate::{
    NetworkKey, Peer, PlacedBatch, PublicKey, REPLICAS, RoundId, SectorId, Statement, Window,
};

/// The most nodes whose addresses a [`Saved`] carries.
pub const CONTACTS: usize = 16;

/// A statement that 2f+1 verifiers signed. Anyone can check it offline with the network key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Certified<T> {
    /// What the network is said to have signed.
    pub statement: T,
    /// The evidence.
    pub signature: NetworkSignature,
}

impl<T: Statement> Certified<T> {
    /// Whether this network really signed it.
    pub fn is_genuine(&self, network: &NetworkKey) -> bool {
        network.signed(&self.statement, &self.signature)
    }
}

/// The heart of a receipt: these bytes are on these three nodes, each of which passed its first
/// challenge, and are paid for until the end of this window.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Saved {
    /// Where the bytes are.
    pub sector: SectorId,
    /// Who paid, and may grant reads.
    pub owner: PublicKey,
    /// The size of the network's segments.
    pub segment_bytes: u32,
    /// What is saved.
    pub contents: Contents,
    /// The three copies as they were when verifiers checked them in full. One may have been replaced
    /// by a repair that was still to be checked. The ledger says where they live now.
    pub replicas: [SavedReplica; REPLICAS],
    /// The last window that is paid for.
    pub ends: Window,
    /// Where the nodes in the three seats and some others listened then. If the verifiers are ever
    /// gone, any one of these that still runs can lead a reader to the sector's present holders.
    pub contacts: Vec<Peer>,
}

/// What a certificate covers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum Contents {
    /// The sector's first segments, which all three nodes have sealed. It may have more.
    Segments {
        /// How many.
        count: u32,
        /// The root over their data roots.
        data_root: SectorRoot,
    },
    /// One batch, which the nodes may not have sealed yet.
    Batch(PlacedBatch),
}

/// How a node keeps the bytes that a certificate covers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Form {
    /// Masked with one of its pads. The commitment is to the batch's masked pages.
    Masked,
    /// Sealed. The commitment is to all the segments that it had sealed.
    Sealed,
}

impl fmt::Display for Form {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Masked => "masked",
            Self::Sealed => "sealed",
        })
    }
}

/// Names a certificate by what it covers. The same may be certified again with other replicas.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CertificateId {
    /// The sector.
    pub sector: SectorId,
    /// A count of segments, or above those a batch's segment and first page.
    pub number: u64,
}

impl CertificateId {
    /// Of the certificate for a sector's first segments.
    pub fn of_segments(sector: SectorId, count: u32) -> Self {
        Self { sector, number: count.into() }
    }

    /// Of the certificate for the batch that starts here.
    pub fn of_batch(sector: SectorId, segment: u32, first_page: u32) -> Self {
        Self { sector, number: (u64::from(segment) + 1) << 32 | u64::from(first_page) }
    }
}

impl Saved {
    /// Its name.
    pub fn id(&self) -> CertificateId {
        match self.contents {
            Contents::Segments { count, .. } => CertificateId::of_segments(self.sector, count),
            Contents::Batch(PlacedBatch { segment, batch }) => {
                CertificateId::of_batch(self.sector, segment, batch.first_page)
            }
        }
    }

    /// How many segments the sector has, at least.
    pub fn segments(&self) -> u32 {
        match self.contents {
            Contents::Segments { count, .. } => count,
            Contents::Batch(placed) => placed.segment.saturating_add(1),
        }
    }

    /// The root over those segments' data roots, unless it is the certificate of one batch.
    pub fn data_root(&self) -> Option<SectorRoot> {
        match self.contents {
            Contents::Segments { data_root, .. } => Some(data_root),
            Contents::Batch(_) => None,
        }
    }
}

/// One of a sector's three copies.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedReplica {
    /// Who holds it.
    pub node: PublicKey,
    /// See [`crate::ReplicaId::number`].
    pub number: u32,
    /// The root over what it stores.
    pub commitment: Commitment,
    /// Whether that is masked or sealed.
    pub form: Form,
}

impl Statement for Saved {
    const KIND: &'static str = "saved 2";
}

/// The network's signature on this is the round's beacon.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundOpened {
    /// The round.
    pub round: RoundId,
    /// The digest of the finalized block that opened it.
    pub block: [u8; 32],
}

impl Statement for RoundOpened {
    const KIND: &'static str = "round 1";
}
