//! The calls and questions that concern pads and masked batches. Batches arrive through [`super::lanes`].

use bytes::Bytes;
use proof::{Batch, CHUNK_BYTES, DataRoot, DataTree, Layout};
use serde::{Deserialize, Serialize};

use super::node::{MAX_BULK_BYTES, NodeError, Warrant};
use super::verifier::Endorsed;
use super::{asks, call};
use crate::{
    BatchHeader, Certified, LaneId, PadId, PadInfo, PlacedBatch, PublicKey, ReplicaId, Saved,
    SectorId, Signed, Statement, TailSegment, TrafficClass, Within,
};

/// Asks how many pads a node has free for the caller, of the seal that it has most of. The answer
/// promises nothing.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct FreePads;

call!(FreePads, "node/free-pads/1" => u32);

/// A gateway asks the same for each seal, since a sector can use only the pads of its own.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct FreePadsBySeal;

call!(FreePadsBySeal, "node/free-pads-by-seal/1" => Vec<(seal::Params, u32)>,
    MAX_REPLY_BYTES: usize = 8 << 10);

/// A sector's owner is waiting for a sealed certificate. The node then seals this segment and those
/// before it as soon as they are complete, without waiting for others to fill its lanes.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct SealSoon {
    /// The sector.
    pub sector: SectorId,
    /// The segment's index.
    pub segment: u32,
}

call!(SealSoon, "node/seal-soon/1" => Result<(), NodeError>);

/// A verifier asks for a whole pad, to decode it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct FetchPad(pub PadId);

call!(FetchPad, "node/pad/1" => Result<Bytes, NodeError>,
    CLASS: TrafficClass = TrafficClass::Bulk,
    MAX_REPLY_BYTES: usize = MAX_BULK_BYTES);

impl Statement for Warrant<FetchPad> {
    const KIND: &'static str = "pad warrant 1";
}

/// One of a verifier's decoders brings its warrant. The pad comes out of that verifier's share.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FetchPadOnBehalf(pub Signed<Warrant<FetchPad>>);

call!(FetchPadOnBehalf, "node/pad-on-behalf/1" => Result<Bytes, NodeError>,
    CLASS: TrafficClass = TrafficClass::Bulk,
    MAX_REPLY_BYTES: usize = MAX_BULK_BYTES);

/// Asks a verifier for a share of a batch's certificate. Like a question, it waits a while for an
/// answer, and `None` means to ask again.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct CertifyBatch {
    /// The sector.
    pub sector: SectorId,
    /// The batch.
    pub placed: PlacedBatch,
}

/// Why a batch will never have a certificate of its own. Both are *final*.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Uncertified {
    /// The place went to another batch, or can no longer be filled.
    #[error("the batch was not saved, and can no longer be")]
    Refused,
    /// The segment was sealed long ago, and the ledger no longer knows its batches.
    #[error("the ledger no longer knows whether the batch was saved")]
    Forgotten,
}

call!(CertifyBatch, "verifier/certify-batch/1" => Option<Result<Endorsed<Saved>, Uncertified>>);

/// Which pads and masked segments does this node have? Waits until the version is not `known`.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct TailsOf {
    /// The node.
    pub node: PublicKey,
    /// The version that it has seen. With `None` the answer comes at once.
    pub known: Option<u64>,
}

/// The answer to [`TailsOf`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tails {
    /// Grows with every change to the rest. A further batch in a segment is no change.
    pub version: u64,
    /// The seal that new sectors get, and so that new pads need.
    pub seal: Option<seal::Params>,
    /// In the order of their numbers.
    pub pads: Vec<PadInfo>,
    /// Every segment whose masked pages may still be challenged or counted on, including one whose
    /// lane is still unused.
    pub segments: Vec<TailSegment>,
}

asks!(TailsOf, "ledger/tails/1" => Tails);

/// Which batches are saved in this segment? `None` if it has none, or if the ledger has forgotten
/// them, which it does no sooner than a window after every replica has sealed the segment.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct BatchesOf {
    /// The sector.
    pub sector: SectorId,
    /// The segment's index.
    pub segment: u32,
}

/// The answer to [`BatchesOf`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentBatches {
    /// In order.
    pub batches: Vec<Batch>,
    /// Whether no more can be added. Then the list is *final*.
    pub is_complete: bool,
}

asks!(BatchesOf, "ledger/batches/1" => Option<SegmentBatches>);

/// Asks a node which batches make up a segment that it has sealed. Anyone may ask, since the list
/// was on the ledger once.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ListBatches {
    /// The copy.
    pub replica: ReplicaId,
    /// The segment's index.
    pub segment: u32,
}

/// The answer to [`ListBatches`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum BatchList {
    /// The batches of a shared segment, in order.
    Shared(Vec<Batch>),
    /// One batch fills the segment. Any root could be called such a batch's hash, so this has the
    /// hashes for the range of all its chunks, which cannot lead to a shared segment's root.
    Full(Within),
}

impl BatchList {
    /// The list for a segment that is one batch, given the tree over it.
    pub fn full(layout: &Layout, tree: &DataTree) -> Result<Self, proof::Error> {
        let chunks = 0..(layout.segment_bytes() / CHUNK_BYTES) as u32;
        Ok(Self::Full(Within { digest: tree.digest(chunks.clone())?, proof: tree.prove(chunks)? }))
    }

    /// The batches, if they are those of the segment with this root.
    pub fn check(self, layout: &Layout, root: DataRoot) -> Option<Vec<Batch>> {
        let full = Batch::full(layout.segment_bytes(), root);
        match self {
            Self::Shared(batches) => {
                let is_shared = (1..layout.pages() as usize).contains(&batches.len())
                    && batches.iter().all(|batch| batch.end_page() <= layout.shared_pages());
                (is_shared && layout.data_root(&batches) == root).then_some(batches)
            }
            Self::Full(Within { digest, proof }) => {
                let checked = proof.verify_digest(&root, full.size_bytes(), full.chunks(), &digest);
                checked.ok().map(|()| vec![full])
            }
        }
    }
}

call!(ListBatches, "node/batches/1" => Result<BatchList, NodeError>,
    CLASS: TrafficClass = TrafficClass::Bulk,
    MAX_REPLY_BYTES: usize = 2 << 20);

/// A sector's owner asks a node for the certificates of the batches that it holds masked in a segment.
/// If no holder has the whole segment, nothing else shows that its first batches were saved.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ListCertified {
    /// The sector.
    pub sector: SectorId,
    /// The segment's index.
    pub segment: u32,
}

call!(ListCertified, "node/certified/1" => Result<Vec<Certified<Saved>>, NodeError>,
    CLASS: TrafficClass = TrafficClass::Bulk,
    MAX_REPLY_BYTES: usize = 8 << 20);

/// Like [`ListCertified`], for the headers that the owner itself signed. A node has those before the
/// certificate is made.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ListHeaders(pub LaneId);

call!(ListHeaders, "node/headers/1" => Result<Vec<Signed<BatchHeader>>, NodeError>,
    CLASS: TrafficClass = TrafficClass::Bulk,
    MAX_REPLY_BYTES: usize = 2 << 20);

/// What are the data roots of all of this sector's segments? `None` if it has none, or has ended.
/// Holders [list](super::node::ListRoots) those that they have sealed, which spares the verifiers.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct DataRootsOf(pub SectorId);

asks!(DataRootsOf, "ledger/data-roots/1" => Option<Vec<DataRoot>>);
