//! Nodes that keep every batch as it came, and commit to a seal as soon as one is due.

use std::collections::BTreeMap;

use bytes::Bytes;
use ledger::{Answers, Ledger};
use proof::{Batch, CHUNK_BYTES, Commitment, DataRoot, DataTree, SealedRoot};
use protocol::calls::node::{Chunks, ListRoots, NodeError, Read, Roots};
use protocol::calls::question::Locate;
use protocol::calls::tails::{
    BatchList, CertifyBatch, ExpectBatches, FreePadsBySeal, ListBatches, MaskBatch, SealSoon,
    Tails, TailsOf,
};
use protocol::{
    Action, Masked, PadId, PadState, PlacedBatch, PublicKey, ReplicaId, SealCommit, SecretKey,
    SectorId, Signed, Stage,
};
use sim::founding;

use super::{Pool, Reply, Request, ask};

pub(super) struct Nodes {
    keys: Vec<SecretKey>,
    bytes: BTreeMap<DataRoot, Bytes>,
    /// Those that were masked, and that the ledger has neither saved nor refused.
    undecided: Vec<(SectorId, PlacedBatch)>,
    saved: BTreeMap<(SectorId, u32), Vec<Batch>>,
    /// The ledger's height at which they last looked for work.
    worked_at: u64,
}

impl Nodes {
    pub(super) fn new(count: usize) -> Self {
        let keys = (0..count).map(|node| founding::key("node", node)).collect();
        let (bytes, undecided, saved, worked_at) = Default::default();
        Self { keys, bytes, undecided, saved, worked_at }
    }

    pub(super) fn work(&mut self, ledger: &Ledger, pool: &mut Pool) {
        if std::mem::replace(&mut self.worked_at, ledger.height()) == ledger.height() {
            return;
        }
        for key in &self.keys {
            let Tails { pads, segments, seal, .. } = tails(ledger, key);
            let next = Some(PadId(pads.len() as u32)).filter(|it| it.0 < ledger.profile().max_pads);
            if let Some((pad, seal)) = next.zip(seal) {
                let root = DataRoot::of(&codec::encode(&(key.public(), pad)));
                pool.add(ledger, key, Action::OfferPad { pad, seal, root });
            }
            let complete = segments.into_iter().filter(|it| matches!(it.stage, Stage::Complete(_)));
            let root = SealedRoot([0; 32]);
            let commits = Vec::from_iter(complete.map(|it| SealCommit {
                replica: it.replica,
                segment: it.segment,
                root,
            }));
            if !commits.is_empty() {
                pool.add(ledger, key, Action::CommitSeals(commits));
            }
        }
    }

    /// Comes after each block, since the ledger forgets a segment's batches once it is sealed.
    pub(super) fn learn(&mut self, ledger: &Ledger) {
        self.undecided.retain(|&(sector, placed)| {
            let outcome = ledger.saved_batch(&CertifyBatch { sector, placed });
            if let Some(Ok(_)) = outcome {
                let batches = self.saved.entry((sector, placed.segment)).or_default();
                batches.extend(Some(placed.batch).filter(|it| !batches.contains(it)));
            }
            outcome.is_none()
        });
    }

    pub(super) fn answer(
        &mut self,
        node: PublicKey,
        ledger: &Ledger,
        request: Request,
    ) -> Option<Reply> {
        let key = self.keys.iter().find(|key| key.public() == node).expect("it is a node").clone();
        let free = || vec![(ledger.profile().seal, free_pads(ledger, &key).len() as u32)];
        (request.serve(|FreePadsBySeal| free()))
            .or_else(|| request.serve(|_: ExpectBatches| Ok(())))
            .or_else(|| request.serve(|_: SealSoon| Ok(())))
            .or_else(|| request.serve(|call| self.mask(ledger, &key, call)))
            .or_else(|| request.serve(|call| self.read(ledger, call)))
            .or_else(|| request.serve(|call| self.list_roots(ledger, call)))
            .or_else(|| {
                request.serve(|ListBatches { replica, segment }| {
                    Ok(BatchList::Shared(self.batches(ledger, replica, segment)?.to_vec()))
                })
            })
    }

    fn mask(
        &mut self,
        ledger: &Ledger,
        key: &SecretKey,
        call: MaskBatch,
    ) -> Result<Signed<Masked>, NodeError> {
        let info = ledger.answer(&Locate(call.sector)).flatten().ok_or(NodeError::NotFound)?;
        let seat = info.seats.iter().find(|seat| seat.node.key == key.public());
        let replica = seat.ok_or(NodeError::NotFound)?.replica;
        let free = free_pads(ledger, key);
        let any = || free.get(rand::random_range(0..free.len().max(1))).copied();
        let pad = call.pad.or_else(any).ok_or(NodeError::NoPad)?;
        let batch = Batch::of(call.first_page, &call.bytes).map_err(|_| NodeError::Invalid)?;
        let placed = PlacedBatch { segment: call.segment, batch };
        self.bytes.insert(batch.hash, call.bytes);
        self.undecided.push((call.sector, placed));
        let expires = ledger.time().tick.after(Masked::MAX_LIFE_TICKS / 2);
        let masked =
            Masked { replica, placed, pad, commitment: Commitment(key.public().0), expires };
        Ok(Signed::new(masked, &ledger.genesis().key, key))
    }

    fn read(&self, ledger: &Ledger, call: Read) -> Result<Chunks, NodeError> {
        let batches = self.batches(ledger, call.replica, call.segment)?;
        let bytes_of = |batch: &Batch| self.bytes[&batch.hash].clone();
        let bytes = match call.batch {
            Some(batch) if batches.contains(&batch) => bytes_of(&batch),
            Some(_) => return Err(NodeError::NotFound),
            None => {
                let each = Vec::from_iter(batches.iter().map(bytes_of));
                ledger.layout().compose(&each).expect("the ledger saved them").into()
            }
        };
        let tree = DataTree::build(&bytes).expect("it is whole pages");
        let proof = tree.prove(call.chunks.clone()).map_err(|_| NodeError::Invalid)?;
        let start = call.chunks.start as usize * CHUNK_BYTES;
        Ok(Chunks { bytes: bytes.slice(start..start + call.chunks.len() * CHUNK_BYTES), proof })
    }

    fn list_roots(&self, ledger: &Ledger, call: ListRoots) -> Result<Roots, NodeError> {
        let root =
            |at| self.batches(ledger, call.replica, at).map(|it| ledger.layout().data_root(it));
        let data = (0..call.segments).map(root).collect::<Result<_, _>>()?;
        Ok(Roots { data, sealed: Vec::new() })
    }

    /// A sector that has ended is gone at once.
    fn batches(
        &self,
        ledger: &Ledger,
        ReplicaId { sector, .. }: ReplicaId,
        segment: u32,
    ) -> Result<&[Batch], NodeError> {
        let lasting = ledger.answer(&Locate(sector)).flatten();
        Ok(lasting.and(self.saved.get(&(sector, segment))).ok_or(NodeError::NotFound)?)
    }
}

fn tails(ledger: &Ledger, key: &SecretKey) -> Tails {
    ask(ledger, TailsOf { node: key.public(), known: None })
}

fn free_pads(ledger: &Ledger, key: &SecretKey) -> Vec<PadId> {
    let pads = tails(ledger, key).pads.into_iter();
    pads.filter(|pad| pad.state == PadState::Free).map(|pad| pad.id).collect()
}
