//! What a node can be asked.

use std::ops::Range;

use bytes::Bytes;
use proof::{Batch, DataRoot, Layout, Opening, RangeProof, SealedRoot, Tie};
use serde::{Deserialize, Serialize};

use super::call;
use crate::{Grant, PadId, PlacedBatch, ReplicaId, RoundId, Signed, Statement, Tick, TrafficClass};

/// The most openings in one [`Challenge`].
pub const MAX_TARGETS: usize = 8192;
/// The largest segment or batch that one call can carry.
pub const MAX_PAYLOAD_BYTES: usize = 64 << 20;
/// Room for that, with its roots and proofs.
pub(super) const MAX_BULK_BYTES: usize = MAX_PAYLOAD_BYTES + (64 << 10);

/// A verifier asks for openings, and times the reply. It names the leaves outright, so a node
/// needs no view of the ledger to prove. Honest verifiers all send the same challenge: a node
/// answers it once, and works first on whichever challenge the most verifiers have sent.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Challenge {
    /// The round whose beacon picked the leaves.
    pub round: RoundId,
    /// The leaves. A node that holds nothing is asked for none, to see whether it is there.
    pub targets: Vec<Target>,
}

/// One leaf to open.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Target {
    /// The copy.
    pub replica: ReplicaId,
    /// Open against the commitment to this many segments. The copy may have grown since.
    pub segments: u32,
    /// The leaf, counted from the start of the copy.
    pub leaf: u64,
    /// If the leaf is in a masked batch, `segments` counts that batch's pages, and `leaf` counts
    /// from its start.
    pub masked: Option<MaskedTarget>,
}

/// The masked batch that a [`Target`] lies in.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MaskedTarget {
    /// The batch.
    pub placed: PlacedBatch,
    /// The pad that it was masked with.
    pub pad: PadId,
}

impl Target {
    /// A leaf of a sealed replica.
    pub fn sealed(replica: ReplicaId, segments: u32, leaf: u64) -> Self {
        Self { replica, segments, leaf, masked: None }
    }

    /// A leaf of a masked batch.
    pub fn masked(replica: ReplicaId, placed: PlacedBatch, pad: PadId, leaf: u64) -> Self {
        let masked = Some(MaskedTarget { placed, pad });
        Self { replica, segments: placed.batch.pages, leaf, masked }
    }

    /// The most that its opening takes, given the layout of the network's segments.
    pub fn max_opening_bytes(&self, layout: &Layout) -> usize {
        match self.masked {
            Some(_) => Tie::MAX_OPENING_BYTES,
            None => Opening::size_bytes(layout, self.segments),
        }
    }
}

/// The answer to a [`Challenge`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Proof {
    /// The round that it answers.
    pub round: RoundId,
    /// One for each target, in order. `None` owns up to a leaf that could not be read in time.
    pub openings: Vec<Option<Opening>>,
}

call!(Challenge, "node/challenge/1" => Proof,
    CLASS: TrafficClass = TrafficClass::Proof,
    MAX_REQUEST_BYTES: usize = MAX_TARGETS * 48,
    MAX_REPLY_BYTES: usize = MAX_TARGETS * Tie::MAX_OPENING_BYTES);

/// Asks a node to decode a segment and send part of it. The sector's owner, verifiers and the
/// sector's other nodes, present or coming, may ask. Anyone else needs the owner's grant.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Read {
    /// The copy.
    pub replica: ReplicaId,
    /// The segment's index in the sector.
    pub segment: u32,
    /// The batch to read from, masked or sealed. With `None` the chunks and the proof are of the
    /// segment's whole plaintext, which only [`DataRoot::matches`] can check.
    pub batch: Option<Batch>,
    /// Which chunks, counted from the start of the batch.
    pub chunks: Range<u32>,
    /// The owner's leave.
    pub grant: Option<Signed<Grant>>,
}

/// The answer to [`Read`]. Check it before passing on a byte.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Chunks {
    /// The plaintext.
    pub bytes: Bytes,
    /// Its path to the segment's data root.
    pub proof: RangeProof,
}

call!(Read, "node/read/1" => Result<Chunks, NodeError>,
    CLASS: TrafficClass = TrafficClass::Bulk,
    MAX_REPLY_BYTES: usize = MAX_BULK_BYTES);

/// A [`Read`] for a lab that wants its file, and may be told [`NodeError::Overloaded`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LabRead {
    /// What is wanted.
    pub read: Read,
    /// Whether to wait as long for a decode as a [`Read`] does, and not be refused quickly.
    pub is_patient: bool,
    /// Whether the bytes may come from an unsealed copy. Then they show nothing about the replica.
    pub may_be_unsealed: bool,
}

call!(LabRead, "node/read/2" => Result<Chunks, NodeError>,
    CLASS: TrafficClass = TrafficClass::Bulk,
    MAX_REPLY_BYTES: usize = MAX_BULK_BYTES);

/// Asks for the roots of a copy's first `segments` segments. The ledger has only the roots over
/// them, which is what to check these against.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ListRoots {
    /// The copy.
    pub replica: ReplicaId,
    /// How many.
    pub segments: u32,
}

/// The answer to [`ListRoots`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roots {
    /// Of the plaintext.
    pub data: Vec<DataRoot>,
    /// Of the sealed bytes.
    pub sealed: Vec<SealedRoot>,
}

call!(ListRoots, "node/roots/1" => Result<Roots, NodeError>);

/// Asks for the data roots that a copy still has, by segment index. A node that has lost the record
/// of one segment cannot answer [`ListRoots`], but other holders may fill its gaps.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ListHeldRoots {
    /// The copy.
    pub replica: ReplicaId,
}

call!(ListHeldRoots, "node/held-roots/1" => Vec<Option<DataRoot>>);

/// A verifier asks for a segment as it is sealed, to decode it for itself.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct FetchSealed {
    /// The copy.
    pub replica: ReplicaId,
    /// The segment's index in the sector.
    pub segment: u32,
}

call!(FetchSealed, "node/sealed/1" => Result<Bytes, NodeError>,
    CLASS: TrafficClass = TrafficClass::Bulk,
    MAX_REPLY_BYTES: usize = MAX_BULK_BYTES);

/// A verifier's call for a segment or a pad, for whoever brings it in time.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Warrant<C = FetchSealed> {
    /// What may be fetched.
    pub wanted: C,
    /// The last tick at which it may be.
    pub expires: Tick,
}

impl Statement for Warrant {
    const KIND: &'static str = "warrant 1";
}

/// One of a verifier's decoders brings its warrant. The segment comes out of that verifier's share.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FetchOnBehalf(pub Signed<Warrant>);

call!(FetchOnBehalf, "node/sealed-on-behalf/2" => Result<Bytes, NodeError>,
    CLASS: TrafficClass = TrafficClass::Bulk,
    MAX_REPLY_BYTES: usize = MAX_BULK_BYTES);

/// Why a node did not do as asked.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says what it means")]
pub enum NodeError {
    #[error("the node is too busy, or is still catching up")]
    Busy,
    #[error("the node has no room")]
    Full,
    #[error("the caller may not ask that")]
    Unauthorised,
    #[error("the request does not match the ledger, or is out of range")]
    Invalid,
    #[error("the node does not have that")]
    NotFound,
    #[error("the node's disk failed, or its copy is damaged")]
    Disk,
    #[error("the node has no free pad")]
    NoPad,
    /// Only for a [`LabRead`]. Other callers are told [`Self::Busy`].
    #[error("the node has more reads than it can decode")]
    Overloaded { retry_ms: u32 },
}
