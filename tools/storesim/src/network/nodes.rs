//! Nodes that keep every batch as it came, and commit to a seal as soon as one is due.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ledger::{Answers, Ledger};
use proof::{Batch, CHUNK_BYTES, Commitment, DataRoot, DataTree, SealedRoot};
use protocol::calls::lanes::{
    AwaitEvidence, EndOfLane, ExpectLane, KeepReceipt, LaneEnd, MaskBatch,
};
use protocol::calls::node::{Chunks, ListHeldRoots, ListRoots, NodeError, Read, Roots};
use protocol::calls::question::Locate;
use protocol::calls::tails::{
    BatchList, FreePadsBySeal, ListBatches, ListCertified, ListHeaders, SealSoon, Tails, TailsOf,
};
use protocol::{
    Action, ChainHash, Committed, LaneId, PadId, PadState, PublicKey, ReplicaId, SealCommit,
    SecretKey, SectorId, Signed, Stage,
};
use sim::founding;

use super::{Lanes, Pool, Reply, Request, ask};

/// How long before it is due a late seal is committed.
const LATE_SEAL_TICKS: u32 = 2;

pub(crate) struct Nodes {
    /// While they are, nothing can be read.
    pub(crate) are_away: bool,
    /// No node has these. The ledger knows that only when it is asked where they are.
    pub(crate) lost: Vec<SectorId>,
    keys: Vec<SecretKey>,
    bytes: BTreeMap<DataRoot, Bytes>,
    unclosed: BTreeSet<LaneId>,
    /// All that a lane was sent, and after its close only what it keeps.
    saved: BTreeMap<LaneId, Vec<Batch>>,
    /// The ledger's height at which they last looked for work.
    worked_at: u64,
}

impl Nodes {
    pub(super) fn new(count: usize) -> Self {
        let keys = (0..count).map(|node| founding::key("node", node)).collect();
        let (bytes, unclosed, saved, worked_at) = Default::default();
        Self { are_away: false, lost: Vec::new(), keys, bytes, unclosed, saved, worked_at }
    }

    pub(super) fn work(&mut self, ledger: &Ledger, seals_late: bool, pool: &mut Pool) {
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
            let soon = ledger.time().tick.after(LATE_SEAL_TICKS);
            let complete = complete.filter(|it| !seals_late || it.due <= soon);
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
        self.unclosed.retain(|&lane| {
            let Some(LaneEnd::Kept(kept)) = ledger.answer(&EndOfLane(lane)) else { return true };
            self.saved.remove(&lane);
            self.saved.extend((!kept.is_empty()).then_some((lane, kept)));
            false
        });
    }

    pub(super) fn answer(
        &mut self,
        node: PublicKey,
        ledger: &Ledger,
        lanes: &mut Lanes,
        request: Request,
    ) -> Option<Reply> {
        let key = self.keys.iter().find(|key| key.public() == node).expect("it is a node").clone();
        let free = || vec![(ledger.profile().seal, free_pads(ledger, &key).len() as u32)];
        (request.serve(|FreePadsBySeal| free()))
            .or_else(|| request.serve(|_: ExpectLane| Ok(())))
            .or_else(|| request.hold(|call: AwaitEvidence| lanes.evidence(ledger, call.header)))
            .or_else(|| request.serve(|_: KeepReceipt| Ok(())))
            .or_else(|| request.serve(|_: SealSoon| Ok(())))
            .or_else(|| request.serve(|call| self.mask(ledger, lanes, &key, call)))
            .or_else(|| request.serve(|_: ListHeaders| Ok(Vec::new())))
            .or_else(|| {
                request.serve(|ListCertified { sector, segment }| {
                    Ok(lanes.certified(LaneId { sector, segment }))
                })
            })
            .or_else(|| request.serve(|call| self.read(ledger, call)))
            .or_else(|| request.serve(|call| self.list_roots(ledger, call)))
            .or_else(|| request.serve(|call| self.held_roots(ledger, call)))
            .or_else(|| {
                request.serve(|ListBatches { replica, segment }| {
                    Ok(BatchList::Shared(self.batches(ledger, replica, segment)?.to_vec()))
                })
            })
    }

    fn mask(
        &mut self,
        ledger: &Ledger,
        lanes: &mut Lanes,
        key: &SecretKey,
        call: MaskBatch,
    ) -> Result<Signed<Committed>, NodeError> {
        let header = call.header.statement;
        ledger.lane(header.lane).ok_or(NodeError::Invalid)?;
        assert_eq!(Batch::of(header.batch.first_page, &call.bytes), Ok(header.batch));
        self.bytes.insert(header.batch.hash, call.bytes);
        self.unclosed.insert(header.lane);
        let batches = self.saved.entry(header.lane).or_default();
        if let Err(place) = batches.binary_search(&header.batch) {
            batches.insert(place, header.batch);
        }
        lanes.commit(ledger, key.public(), header);
        // Only real verifiers look at the parent.
        let (parent, commitment) = (ChainHash::START, Commitment(key.public().0));
        let committed = Committed { header: header.hash(), parent, commitment };
        Ok(Signed::new(committed, &ledger.genesis().key, key))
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

    fn held_roots(&self, ledger: &Ledger, call: ListHeldRoots) -> Vec<Option<DataRoot>> {
        let root =
            |at| Some(ledger.layout().data_root(self.batches(ledger, call.replica, at).ok()?));
        (0..ledger.profile().sector_segments).map(root).collect()
    }

    /// A sector that has ended is gone at once.
    fn batches(
        &self,
        ledger: &Ledger,
        ReplicaId { sector, .. }: ReplicaId,
        segment: u32,
    ) -> Result<&[Batch], NodeError> {
        let lasting = ledger.answer(&Locate(sector)).flatten();
        let lasting = lasting.filter(|_| !self.are_away && !self.lost.contains(&sector));
        Ok(lasting.and(self.saved.get(&LaneId { sector, segment })).ok_or(NodeError::NotFound)?)
    }
}

fn tails(ledger: &Ledger, key: &SecretKey) -> Tails {
    ask(ledger, TailsOf { node: key.public(), known: None })
}

fn free_pads(ledger: &Ledger, key: &SecretKey) -> Vec<PadId> {
    let pads = tails(ledger, key).pads.into_iter();
    pads.filter(|pad| pad.state == PadState::Free).map(|pad| pad.id).collect()
}
