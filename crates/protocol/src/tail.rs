//! Pads and tails: how a batch is saved before it is sealed.
//!
//! A *pad* is a segment of zeros that a node has sealed in advance. A node stores a new batch masked
//! with a pad, which takes no time, and seals it later. A replica's masked segments are its *tail*.

use proof::{Batch, DataRoot, Mask};
use serde::{Deserialize, Serialize};

use crate::{NetworkKey, PadId, PublicKey, ReplicaId, Tick};

/// A batch, and the segment of its sector that it lies in.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlacedBatch {
    /// The segment's index.
    pub segment: u32,
    /// The batch.
    pub batch: Batch,
}

impl PadId {
    /// The key that seals this pad. It can be no replica's key.
    pub fn seal_key(
        self,
        seal: &seal::Params,
        network: &NetworkKey,
        node: &PublicKey,
    ) -> seal::Key {
        seal::Key::for_pad(seal, &codec::encode(&(network, node, self)))
    }

    /// The keys with which this node masks a batch with this pad.
    pub fn mask(
        self,
        network: &NetworkKey,
        node: &PublicKey,
        replica: ReplicaId,
        placed: &PlacedBatch,
    ) -> Mask {
        Mask::new(&codec::encode(&(network, node, self, replica, placed.segment)), &placed.batch)
    }
}

/// A pad, as the ledger knows it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PadInfo {
    /// Its number on its node.
    pub id: PadId,
    /// How it is sealed. It can be lent only to a sector with the same seal.
    pub seal: seal::Params,
    /// The BLAKE3 hash of its sealed bytes.
    pub root: DataRoot,
    /// Whether it can be used.
    pub state: PadState,
}

/// Whether a pad can be used.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PadState {
    /// Verifiers have yet to decode it.
    Unchecked,
    /// It can be lent.
    Free,
    /// It masks a segment, or is about to.
    Lent,
}

/// A segment that a node must keep in masked form.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TailSegment {
    /// The node's copy.
    pub replica: ReplicaId,
    /// The segment's index.
    pub segment: u32,
    /// Who owns the sector.
    pub owner: PublicKey,
    /// How to seal it.
    pub seal: seal::Params,
    /// The pad that masks it.
    pub pad: PadId,
    /// The seal must be committed by this tick. Slots that do not count give the node longer.
    pub due: Tick,
    /// How far it has come.
    pub stage: Stage,
}

/// How far one node's copy of a masked segment has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// It may get more batches, or its replica has been replaced. It is to be kept as it is.
    Filling,
    /// It has all of its batches and this data root, and is to be sealed and committed.
    Complete(DataRoot),
    /// Its seal is committed, and has yet to pass its check.
    Committed,
    /// Its seal has passed, and its pad may be lent again. Open rounds may challenge the masked pages.
    Sealed,
    /// Its lane is open or frozen, and the ledger knows of no batch in it. The node may hold some.
    Unused,
}
