//! The calls and questions of lanes. The owner may relay what nodes and verifiers send each other.
//! The fifth trip is the reply to [`super::tails::CertifyBatch`].

use bytes::Bytes;
use proof::{Batch, Commitment, Opening};
use serde::{Deserialize, Serialize};

use super::node::{MAX_BULK_BYTES, NodeError};
use super::verifier::Endorsed;
use super::witness::Marks;
use super::{asks, call};
use crate::{
    BatchHeader, Certified, Committed, LaneId, LaneTerms, Locked, MAX_BATCHES_AHEAD, REPLICAS,
    Saved, Signed, TrafficClass,
};

/// The owner announces a new lane to a node, which fetches its terms and dials the verifiers.
/// `Ok` says that the node has the pad and is ready.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ExpectLane(pub LaneId);

call!(ExpectLane, "node/expect-lane/1" => Result<(), NodeError>);

/// Trip 1. A node masks and syncs a batch, after its predecessors, which may arrive later. It then
/// replies, and also carries the batch through trips 2 to 4. A repeat gets the same reply.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct MaskBatch {
    /// Signed by the lane's owner.
    pub header: Signed<BatchHeader>,
    /// The batch.
    pub bytes: Bytes,
}

call!(MaskBatch, "node/mask/2" => Result<Signed<Committed>, NodeError>,
    CLASS: TrafficClass = TrafficClass::Receipt,
    MAX_REQUEST_BYTES: usize = MAX_BULK_BYTES);

/// One batch in a [`Commit`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedBatch {
    /// Signed by the lane's owner.
    pub header: Signed<BatchHeader>,
    /// A node sends its own, and the relay all three.
    pub commits: Vec<Signed<Committed>>,
}

/// Trip 2: consecutive batches of one lane, and usually just one. The reply is trip 3: the lock
/// share for the last of them, once the verifier has all three nodes' signatures up to there.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Commit(pub Vec<SignedBatch>);

call!(Commit, "verifier/commit/1" => Result<Endorsed<Locked>, LaneError>,
    CLASS: TrafficClass = TrafficClass::Receipt,
    MAX_REQUEST_BYTES: usize = MAX_BATCHES_AHEAD as usize * 1024);

/// Trip 4: one node's answer to a batch's first challenge. `Ok` says that it was right and in time.
/// Only that node and the lane's owner may send it, so a receipt share shows that the node has seen
/// the lock certificate.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Open {
    /// The batch's own lock certificate.
    pub lock: Certified<Locked>,
    /// The node's seat.
    pub seat: u8,
    /// One for each target of [`LaneTerms::first_challenge`].
    pub openings: Vec<Opening>,
}

call!(Open, "verifier/open/1" => Result<(), LaneError>,
    CLASS: TrafficClass = TrafficClass::Receipt);

/// Trip 4 as a node makes it for itself. The reply is trip 5: the verifier's share of the batch's
/// certificate, once all three nodes have passed and the verifier has synced that.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct OpenAndCertify(pub Open);

call!(OpenAndCertify, "verifier/open-and-certify/1" => Result<Endorsed<Saved>, LaneError>,
    CLASS: TrafficClass = TrafficClass::Receipt);

/// The owner sends this with trip 1. The reply is trip 6, and says what that of [`KeepReceipt`] does.
/// It is an error if the node has given up on getting the certificate by itself.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AwaitEvidence {
    /// The batch's header.
    pub header: BatchHeader,
    /// The owner's marks.
    pub marks: Marks,
}

call!(AwaitEvidence, "node/await-evidence/1" => Result<(), NodeError>);

/// The relay brings a node a lock certificate, and takes its answer to the verifiers.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ShowLock(pub Certified<Locked>);

call!(ShowLock, "node/show-lock/1" => Result<Open, NodeError>);

/// The owner brings a certificate to a node that has not got it from the verifiers. The reply says
/// that the node has synced all this and the batch's lock certificate. Any one node can then show that
/// the batch was saved, whatever the owner and the verifiers forget.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct KeepReceipt {
    /// The batch's certificate.
    pub certificate: Certified<Saved>,
    /// The owner's marks, which cover the votes behind it.
    pub marks: Marks,
}

call!(KeepReceipt, "node/keep-receipt/1" => Result<(), NodeError>);

/// A verifier that may have lost votes asks one of a lane's nodes what has a receipt.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct RecallLane {
    /// The lane.
    pub lane: LaneId,
    /// Where the ledger's batches end.
    pub from_page: u32,
}

call!(RecallLane, "node/recall-lane/1" => LaneRecord);

/// What one node's disk has of a lane, beyond the ledger's batches.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct LaneRecord {
    /// Whether the disk is known to have lost nothing of the lane, so that no later receipt exists.
    pub is_whole: bool,
    /// The certificate of the last batch that has one.
    pub last: Option<Certified<Saved>>,
    /// That batch's lock certificate.
    pub lock: Option<Certified<Locked>>,
    /// In order, the batches up to that one whose three commitments the node knows.
    pub batches: Vec<(Batch, [Commitment; REPLICAS])>,
}

/// Why one verifier did not vote. None of these is the network's word.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says what it means")]
pub enum LaneError {
    #[error("the verifier still waits for its ledger or for another node: ask again")]
    Pending,
    #[error("the verifier lacks earlier batches: send them all from index {next}")]
    Behind { next: u32 },
    #[error("the lane is frozen or closed")]
    Frozen,
    #[error("the verifier does not vote in this lane, or has locked another chain")]
    Abstains,
    #[error("the deadline has passed, or the verifier has restarted")]
    Late,
    #[error("a signature, a place or an opening is wrong")]
    Invalid,
}

/// What are this lane's terms? Waits until it is opened. `None` if it has closed or can never open.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct TermsOf(pub LaneId);

asks!(TermsOf, "ledger/lane-terms/1" => Option<LaneTerms>);

/// How did this lane end? Waits until it has closed, or can never open.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct EndOfLane(pub LaneId);

/// The answer to [`EndOfLane`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum LaneEnd {
    /// It keeps these batches, and no other can ever have a receipt. The list is *final*. If it is
    /// empty, the sector is closed too.
    Kept(Vec<Batch>),
    /// It kept some, but was sealed over a window ago, and the ledger no longer knows which.
    Forgotten,
}

asks!(EndOfLane, "ledger/lane-end/1" => LaneEnd);

/// Is this lane *stranded*, because too few verifiers can give a tip? Then the answer is the page at
/// which the ledger's batches end, and its nodes must [list theirs](crate::Action::ListStored).
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct StrandedAt(pub LaneId);

asks!(StrandedAt, "ledger/lane-stranded/1" => Option<u32>);
