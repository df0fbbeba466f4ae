//! What the planner is told, and what it asks for.

use std::time::Duration;

use protocol::calls::node::NodeError;
use protocol::{Credits, LaneId, Peer, PublicKey, REPLICAS, Rejection, SectorId, Tick};

use crate::SaveError;

/// Names an [`Upload`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct UploadId(pub u64);

/// Names a batch. Its bytes stay the same wherever it is sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BatchId(pub u64);

/// Names one try at saving one batch in one place.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AttemptId(pub u64);

/// Something that is to go into a batch.
#[derive(Debug, Clone)]
pub struct Upload {
    /// Whose it is.
    pub tenant: String,
    /// What it is.
    pub content: Content,
    /// Whether it belongs to a large file, whose time depends on throughput and not on latency.
    pub is_bulk: bool,
}

/// The figures that show whether the client, the gateway or the nodes limit throughput.
#[derive(Debug, Clone, Copy)]
pub struct Pressure {
    /// The batches in flight that fill a new segment each.
    pub backlog_batches: usize,
    /// How many there may be.
    pub backlog_limit: usize,
    /// The bytes that are in no batch yet.
    pub waiting_bytes: usize,
    /// Whether every idle sector has a node with no pad to spare for a large file.
    pub is_short_of_pads: bool,
}

/// What an upload holds, with its size in bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Content {
    /// A file's bytes, at most a segment of them. A whole segment's worth is a batch by itself.
    /// Anything shorter may be cut into as many as [`super::MAX_SLICES`] slices.
    Piece(usize),
    /// A record, which must fit an empty segment. It never goes before a piece of at most
    /// [`super::SMALL_BYTES`] that its tenant added earlier, unless that fills a segment.
    Record(usize),
}

/// All or part of an upload, in a batch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Slice {
    /// The upload.
    pub upload: UploadId,
    /// How many of its next bytes.
    pub size_bytes: usize,
}

/// Where a batch is to go.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Destination {
    /// The lane.
    pub lane: LaneId,
    /// Its nodes, in the order of their seats.
    pub nodes: [Peer; REPLICAS],
    /// How many batches have been sent to it before.
    pub index: u32,
    /// Where the batch starts.
    pub first_page: u32,
    /// Whether it closes the lane.
    pub is_last: bool,
}

/// What the planner wants done. None of these may block it.
#[derive(Debug, Clone, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Command {
    /// Ask a node for its free pads, and answer with [`Event::Probed`].
    Probe(Peer),
    /// Open a sector without the [shunned](super::Planner::shunned) nodes and the
    /// [silent region](super::Planner::silent_region) if that can be had, and answer with
    /// [`Event::Opened`] or [`Event::NotOpened`].
    OpenSector,
    /// Close a sector, however long that takes.
    CloseSector(SectorId),
    /// Open a lane, and answer with [`Event::LaneOpened`]. If it opens, tell its nodes, and answer
    /// with [`Event::LaneClosed`] in the end.
    OpenLane { lane: LaneId, nodes: Box<[Peer; REPLICAS]> },
    /// Ask for a place in the ledger's queue for pads. There is no answer.
    AwaitPads(SectorId),
    /// Keep an unused lane open for longer.
    PayRent(LaneId),
    /// Stop sending bytes to a lane, and have it closed, however long that takes.
    Freeze(LaneId),
    /// Make a batch of so many pages out of these slices.
    Pack { batch: BatchId, pages: u32, slices: Vec<Slice> },
    /// Send a batch to three nodes, and answer for each with [`Event::Sent`] while its bytes leave,
    /// and then with [`Event::Masked`]. Relay for them if there is no receipt so long after that.
    /// Answer with [`Event::Saved`] whenever there is one, even if the lane has closed.
    Send { attempt: AttemptId, batch: BatchId, to: Box<Destination>, relay_after: Duration },
    /// The planner has lost interest in the answers to a [`Command::Send`].
    Cancel(AttemptId),
    /// A batch is not saved, and never will be.
    RefuseBatch(BatchId, SaveError),
    /// What is left of an upload will not be sent.
    RefuseUpload(UploadId, SaveError),
}

/// What has happened outside the planner.
#[derive(Debug, Clone)]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Event {
    /// The gateway holds its key's lease, and may open sectors.
    MayOpenSectors,
    /// The account's credit, and the ledger's time.
    Ledger { balance: Credits, tick: Tick },
    /// The seal that the ledger now prefers for new sectors.
    CurrentSeal(seal::Params),
    /// A node's free pads of each seal, or `None` if the call failed.
    Probed { node: PublicKey, free_pads: Option<Vec<(seal::Params, u32)>> },
    /// A node takes batches, but has refused our reads.
    Withholding(PublicKey),
    /// A new sector is ours to use.
    Opened { sector: SectorId, nodes: Box<[Peer; REPLICAS]>, seal: seal::Params },
    /// The regions of a sector's nodes, by seat.
    Located { sector: SectorId, regions: Vec<String> },
    /// No sector came of a request, perhaps because the ledger had no place for it.
    NotOpened { too_few_nodes: bool },
    /// Whether the ledger shows any of an open sector's nodes as passing its challenges.
    Reviewed { sector: SectorId, is_proved: bool },
    /// A sector is closed, or its nodes have changed.
    SectorLost(SectorId),
    /// The ledger's answer to a [`Command::OpenLane`].
    LaneOpened(LaneId, Result<(), Rejection>),
    /// A lane has closed with its first so many batches. It is `u32::MAX` if nobody knows any more.
    LaneClosed { lane: LaneId, kept: u32 },
    /// How many bytes of a batch have left for one node so far.
    Sent { attempt: AttemptId, seat: usize, sent_bytes: usize },
    /// One node's answer. A signature has been checked against the request.
    Masked { attempt: AttemptId, seat: usize, answer: Result<(), MaskFailure> },
    /// One node gave the relay no good answer to the first challenge, or did not keep the certificate.
    Unopened { attempt: AttemptId, seat: usize },
    /// The relay has overtaken the nodes' own calls, and is passing on an answer to the first challenge.
    Relayed(AttemptId),
    /// The verifiers have answered, and their certificate is on its way to the nodes.
    Certified(AttemptId),
    /// One node has synced that certificate.
    Stored { attempt: AttemptId, seat: usize },
    /// The batch has its receipt.
    Saved(AttemptId),
    /// The ledger no longer knows whether it kept the batch.
    Forgotten(AttemptId),
}

/// Why a node did not sign for a batch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MaskFailure {
    /// It said why.
    Declined(NodeError),
    /// The call failed, or the signature was for something else.
    NoAnswer,
}
