//! What the roles say to each other: ids, profiles, transactions, calls and certificates.
//!
//! Everything here is plain data. The rules that act on it are in `ledger`, and the sockets that
//! carry it are in `net`.

mod calendar;
pub mod calls;
mod certificate;
mod credits;
mod description;
mod entry;
mod freshness;
mod genesis;
mod ids;
mod keys;
mod lane;
mod object_lock;
mod profile;
mod receipt;
mod rejection;
mod release;
mod rpc;
mod sector;
mod segment_set;
mod statement;
mod tail;
pub mod threshold;
mod transaction;
mod vote;

pub use calendar::{Calendar, CreditLimit, DatedFile, DatedPage, Outlook, Renewal};
pub use certificate::{
    CONTACTS, CertificateId, Certified, Contents, Form, RoundOpened, Saved, SavedReplica,
};
pub use credits::{Credits, Quote, TenantId};
pub use description::{DescribedPart, Description, DescriptionHash, NameCommitment, Salt};
pub use entry::{
    Checksum, DeletionId, Entry, FileKey, Label, Part, Piece, Record, Sha256, VersionId,
};
pub use freshness::{Evidence, Stale, UnixTime};
pub use genesis::{Committee, Genesis, GenesisError, MAX_VERIFIERS, Verifier};
pub use ids::{LeaseId, NodeId, PadId, ReplicaId, RoundId, SectorId, Tick, Window};
pub use keys::{PublicKey, SecretKey, Signature};
pub use lane::{
    BatchHeader, Chain, ChainHash, Committed, LaneBatch, LaneId, LaneNode, LaneTerms, Locked,
    LockedBatches, MAX_BATCHES_AHEAD, StoredBatch,
};
pub use object_lock::{LockPage, LockedVersion, Retention, RetentionMode};
pub use profile::{MAX_SECTOR_SEGMENTS, Prices, Profile, ProfileError};
pub use receipt::{Claim, Link, PieceProof, Place, PlacedPiece, Receipt, RecordProof, Within};
pub use rejection::Rejection;
pub use release::{FOUNDING_RULES, RULES_VERSION, Release};
pub use rpc::{Call, Peer, TrafficClass};
pub use sector::{Grant, REPLICAS, RepairTerms, SeatInfo, SectorInfo};
pub use segment_set::SegmentSet;
pub use statement::{Signed, Statement};
pub use tail::{PadInfo, PadState, PlacedBatch, Stage, TailSegment};
pub use threshold::NetworkKey;
pub use transaction::{
    Action, Consent, Effect, LEASE_TICKS, MAX_AVOIDED_NODES, NodeOffer, SealCommit, Transaction,
    TransactionId,
};
pub use vote::{Finding, Miss, Scope, Vote};

/// The header with which a gateway in read-only mode marks every answer. Such an answer may be out
/// of date: the file may since have been overwritten or deleted, or its term may have ended.
pub const READ_ONLY_HEADER: &str = "x-lanternvault-read-only";

/// The header with which a gateway marks a receipt whose name has a write in flight. That write
/// may replace or delete the file, even if its client has gone.
pub const BEING_WRITTEN_HEADER: &str = "x-lanternvault-being-written";

/// The header with which a signed `ListObjectsV2` waits for the writes under its prefix that are in
/// flight when it arrives, so that it shows their outcome.
pub const AWAIT_WRITES_HEADER: &str = "x-lanternvault-await-writes";

/// The header that makes an upload fail with 412 if it would replace a file that has SSE-C.
pub const SPARE_ENCRYPTED_HEADER: &str = "x-lanternvault-spare-encrypted";

/// The header in which `DeleteObject` takes a [`DeletionId`].
pub const DELETION_ID_HEADER: &str = "x-lanternvault-deletion-id";
