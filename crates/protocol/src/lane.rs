//! Lanes: segments that consensus opens in advance, and whose batches are certified without it.
//! `docs/design/lanes.md` describes the protocol.

use codec::byte_string;
use proof::challenge::FIRST_LEAVES_PER_SEGMENT;
use proof::{Batch, Commitment, DataRoot, Dice, Layout};
use serde::{Deserialize, Serialize};

use crate::calls::node::Target;
use crate::threshold::NetworkSignature;
use crate::{
    Committee, Contents, Form, LeaseId, PadId, Peer, PlacedBatch, PublicKey, REPLICAS, ReplicaId,
    Saved, SavedReplica, SectorId, Statement,
};

/// A verifier locks at most this many batches beyond those that its ledger has.
pub const MAX_BATCHES_AHEAD: u32 = 256;

byte_string! {
    /// The hash of one link of a chain, and so of all the links before it.
    ChainHash, 32
}

impl ChainHash {
    /// The parent of a chain's first link.
    pub const START: Self = Self([0; 32]);

    fn of<T: Statement>(link: &T) -> Self {
        Self(blake3::derive_key("lanternvault lane chain 1", &codec::encode(&(T::KIND, link))))
    }
}

/// The segment that a lane fills. No segment gets a second lane: an empty close ends its sector.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LaneId {
    /// The sector.
    pub sector: SectorId,
    /// The segment's index.
    pub segment: u32,
}

impl LaneId {
    /// The copy in one seat. Only a sector's first three replicas take batches.
    pub fn replica(self, seat: usize) -> ReplicaId {
        ReplicaId { sector: self.sector, number: seat as u32 }
    }

    /// A batch of this lane, as certificates name it.
    pub fn place(self, batch: Batch) -> PlacedBatch {
        PlacedBatch { segment: self.segment, batch }
    }
}

/// What opening a lane fixes for good. Every verifier derives the same receipts from it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneTerms {
    /// The lane.
    pub id: LaneId,
    /// Who signs its headers.
    pub owner: PublicKey,
    /// The owner's lease at the time, if it had ever taken one.
    pub lease: Option<LeaseId>,
    /// The verifiers that vote in it. It closes before they hand over.
    pub committee: Committee,
    /// By seat.
    pub nodes: [LaneNode; REPLICAS],
    /// How the pads are sealed, and the segment will be.
    pub seal: seal::Params,
    /// See [`Saved::ends`]. A later renewal does not change it.
    pub ends: crate::Window,
    /// See [`Saved::contacts`].
    pub contacts: Vec<Peer>,
}

/// One of a lane's three nodes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneNode {
    /// Who and where it is.
    pub peer: Peer,
    /// The pad that the ledger has lent to the lane.
    pub pad: PadId,
    /// That pad's root.
    pub pad_root: DataRoot,
}

impl LaneTerms {
    /// The seat of the node with this key.
    pub fn seat_of(&self, node: &PublicKey) -> Option<usize> {
        self.nodes.iter().position(|it| it.peer.key == *node)
    }

    /// What a lock share signs for the last batch of this chain.
    pub fn locked(&self, chain: Chain) -> Locked {
        Locked { lane: self.id, epoch: self.committee.epoch, chain }
    }

    /// The leaves that one node must open. `lock` must be this very batch's lock certificate.
    pub fn first_challenge(
        &self,
        seat: usize,
        batch: Batch,
        lock: &NetworkSignature,
    ) -> Vec<Target> {
        let LaneNode { ref peer, pad, .. } = self.nodes[seat];
        let mut dice = Dice::new(&lock.seed(), "first challenge of a batch", &peer.key.0);
        let (replica, leaves) = (self.id.replica(seat), Layout::PAGE.leaves(batch.pages));
        let target = |_| Target::masked(replica, self.id.place(batch), pad, dice.below(leaves));
        (0..FIRST_LEAVES_PER_SEGMENT).map(target).collect()
    }

    /// What a receipt share signs.
    pub fn saved(&self, batch: &LaneBatch) -> Saved {
        let replica = |seat: usize| SavedReplica {
            node: self.nodes[seat].peer.key,
            number: seat as u32,
            commitment: batch.commitments[seat],
            form: Form::Masked,
        };
        Saved {
            sector: self.id.sector,
            owner: self.owner,
            segment_bytes: self.seal.segment_bytes() as u32,
            contents: Contents::Batch(self.id.place(batch.batch)),
            replicas: std::array::from_fn(replica),
            ends: self.ends,
            contacts: self.contacts.clone(),
        }
    }
}

/// The owner's word that a batch comes next in its lane.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchHeader {
    /// The lane.
    pub lane: LaneId,
    /// How many batches come before it.
    pub index: u32,
    /// The hash of the previous header.
    pub parent: ChainHash,
    /// Its place and its hash.
    pub batch: Batch,
    /// Whether it closes the lane. A batch that leaves no page free must.
    pub is_last: bool,
}

impl BatchHeader {
    /// The next header's parent.
    pub fn hash(&self) -> ChainHash {
        ChainHash::of(self)
    }

    /// Whether its batch can lie where it says.
    pub fn fits(&self, layout: &Layout) -> bool {
        layout.fits(&self.batch) && (self.is_last || self.batch.end_page() < layout.shared_pages())
    }
}

impl Statement for BatchHeader {
    const KIND: &'static str = "batch header 1";
}

/// A node's word that it has checked and synced its masked copy of a batch, and of all before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    /// The hash of the batch's header.
    pub header: ChainHash,
    /// The hash of this node's [`Committed`] for the previous batch.
    pub parent: ChainHash,
    /// The root over the masked pages.
    pub commitment: Commitment,
}

impl Committed {
    /// The next one's parent.
    pub fn hash(&self) -> ChainHash {
        ChainHash::of(self)
    }
}

impl Statement for Committed {
    const KIND: &'static str = "committed 1";
}

/// A batch with its three commitments: all that it takes to extend a [`Chain`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneBatch {
    /// Its place and its hash.
    pub batch: Batch,
    /// Whether it closes the lane.
    pub is_last: bool,
    /// By seat.
    pub commitments: [Commitment; REPLICAS],
}

/// The head of a lane's chain of headers, and of its three chains of commitments.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain {
    /// Its length, which is also the next header's index.
    pub batches: u32,
    /// Where the next batch starts.
    pub end_page: u32,
    /// Whether its last batch closes the lane.
    pub is_last: bool,
    /// The hash of its last header.
    pub headers: ChainHash,
    /// By seat: the hash of the last [`Committed`].
    pub commitments: [ChainHash; REPLICAS],
}

impl Chain {
    /// That of a new lane.
    pub const EMPTY: Self = Self {
        batches: 0,
        end_page: 0,
        is_last: false,
        headers: ChainHash::START,
        commitments: [ChainHash::START; REPLICAS],
    };

    /// The header that puts a batch next.
    pub fn header(&self, lane: LaneId, batch: Batch, is_last: bool) -> BatchHeader {
        BatchHeader { lane, index: self.batches, parent: self.headers, batch, is_last }
    }

    /// The chain with one more batch, unless that batch cannot come next.
    pub fn then(&self, lane: LaneId, layout: &Layout, next: &LaneBatch) -> Option<Self> {
        let header = self.header(lane, next.batch, next.is_last);
        let follows = !self.is_last && next.batch.first_page == self.end_page;
        let headers = header.hash();
        let committed = |seat: usize| {
            let (parent, commitment) = (self.commitments[seat], next.commitments[seat]);
            Committed { header: headers, parent, commitment }.hash()
        };
        (follows && header.fits(layout)).then(|| Self {
            batches: self.batches + 1,
            end_page: next.batch.end_page(),
            is_last: next.is_last,
            headers,
            commitments: std::array::from_fn(committed),
        })
    }
}

/// The network's signature on this is a *lock certificate*. Any two of one lane lie on one chain,
/// and each is the beacon of its last batch's first challenge.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Locked {
    /// The lane.
    pub lane: LaneId,
    /// The epoch of its committee.
    pub epoch: u32,
    /// Its batches so far.
    pub chain: Chain,
}

impl Statement for Locked {
    const KIND: &'static str = "locked 1";
}

/// A run of batches for the ledger, which skips those that it has already.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockedBatches {
    /// The index of the first. The ledger must have all before it.
    pub first: u32,
    /// At most [`MAX_BATCHES_AHEAD`].
    pub batches: Vec<LaneBatch>,
    /// The lock certificate of the last.
    pub lock: NetworkSignature,
}

impl LockedBatches {
    /// The length of the chain that ends with them.
    pub fn end(&self) -> u32 {
        self.first.saturating_add(self.batches.len() as u32)
    }
}

/// A batch that one node of a stranded lane has on its disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredBatch {
    /// Its place and its hash.
    pub batch: Batch,
    /// That of this node's copy.
    pub commitment: Commitment,
    /// Whether the node is certain that it answered no first challenge, which a receipt needs.
    pub is_unopened: bool,
}
