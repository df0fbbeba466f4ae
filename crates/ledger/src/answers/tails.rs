//! Answers about pads, batches and tails.

use proof::DataRoot;
use protocol::calls::tails::{
    BatchesOf, CertifyBatch, DataRootsOf, SegmentBatches, Tails, TailsOf, Uncertified,
};
use protocol::{
    Contents, Form, LaneId, NodeId, PadId, PadInfo, PadState, PlacedBatch, PublicKey, REPLICAS,
    ReplicaId, Saved, SavedReplica, SectorId, Stage, TailSegment,
};

use super::Answers;
use crate::Ledger;
use crate::rules::Holder;
use crate::state::{BatchKey, PadUsage, PoolOf, SavedBatch};

impl Ledger {
    /// What the network certifies for a batch: nothing yet, saved, or never. The ledger does not know
    /// whether a lane's batch passed its first challenge, so it names only sealed copies of it.
    pub fn saved_batch(&self, asked: &CertifyBatch) -> Option<Result<Saved, Uncertified>> {
        let CertifyBatch { sector: id, placed: PlacedBatch { segment, batch } } = *asked;
        if self.tables.sectors.get(id).is_none_or(|sector| sector.segments <= segment) {
            return self.is_closed(id).then_some(Err(Uncertified::Refused));
        }
        let key = BatchKey { sector: id, segment, first_page: batch.first_page };
        if let Some(saved) = self.tables.batches.get(key).filter(|saved| saved.batch == batch) {
            return self.certify_batch(asked, saved).map(Ok);
        }
        if !self.tables.batches.contains(BatchKey { first_page: 0, ..key }) {
            return Some(Err(Uncertified::Forgotten));
        }
        let lane = self.lane(LaneId { sector: id, segment });
        let may_come = lane.is_some_and(|lane| lane.chain.end_page <= batch.first_page);
        (!may_come).then_some(Err(Uncertified::Refused))
    }

    fn certify_batch(&self, asked: &CertifyBatch, saved: &SavedBatch) -> Option<Saved> {
        let (id, segment) = (asked.sector, asked.placed.segment);
        let contents = Contents::Batch(asked.placed);
        let count = self.certified_segments(id);
        if segment < count {
            return Some(self.certify(id, contents, self.checked_copies(id, count)?));
        }
        let sector = self.tables.sectors.at(id);
        let mut certificate =
            self.certify(id, contents, sector.seats.map(|it| Holder::seated(id, it)));
        let is_unchecked_repair = |seat: usize| {
            sector.seats[seat].replica(id).is_repair()
                && !self.is_seat_checked(id, seat, segment + 1)
        };
        // A repairer never had the masked pages, so then only the first three nodes can be named.
        let rests_on_a_repair = self.unconfirmed_from(id).is_some_and(|it| it <= segment)
            || (0..REPLICAS).any(is_unchecked_repair);
        for (seat, replica) in certificate.replicas.iter_mut().enumerate() {
            if rests_on_a_repair || sector.sealed_segments(seat) <= segment {
                // Only the previous rules challenged a batch before they listed it.
                if saved.from > self.head.sampled_after {
                    return None;
                }
                let number = seat as u32;
                let node = self.tables.tails.get(id)?.replicas[&number].node;
                *replica = SavedReplica {
                    node: self.tables.nodes[node].key,
                    number,
                    commitment: saved.commitments[seat],
                    form: Form::Masked,
                };
            }
        }
        Some(certificate)
    }

    /// How many of a sector's first segments verifiers have decoded from a copy in each seat, on
    /// three nodes.
    pub(super) fn certified_segments(&self, id: SectorId) -> u32 {
        let sector = self.tables.sectors.at(id);
        let sealed = (0..REPLICAS).map(|seat| sector.sealed_segments(seat));
        let most = sealed.chain(self.unconfirmed_from(id)).min().unwrap_or(0);
        (1..=most).rfind(|&count| self.checked_copies(id, count).is_some()).unwrap_or(0)
    }

    /// The first segment of a replaced tail that the repair is not known to have sealed. A repair is
    /// saved on a sample, and has placeholders for what was lost. The old replica is retired for as
    /// long as either matters, and its record says how far it had sealed.
    fn unconfirmed_from(&self, id: SectorId) -> Option<u32> {
        let in_seat = |number: u32| {
            let first = ReplicaId { sector: id, number };
            let confirmed = self.tables.retired.get(first)?.confirmed_segments;
            Some(confirmed.max(self.replica_tail(first)?.sealed_segments()))
        };
        (0..REPLICAS as u32).filter_map(in_seat).min()
    }

    /// The version of a node's [`Tails`].
    pub fn tails_version(&self, node: PublicKey) -> u64 {
        let pool = self.node_id(node).and_then(|node| self.tables.pads.get(PoolOf(node)));
        // Each of these only grows.
        pool.map_or(0, |pool| pool.version) + self.head.seals.len() as u64 + self.head.past.first_id
    }

    fn tail_segment(&self, replica: ReplicaId, segment: u32, pad: PadId) -> TailSegment {
        let id = replica.sector;
        let sector = self.tables.sectors.at(id);
        let tail = self.replica_tail(replica);
        let masked = tail.and_then(|tail| tail.masked.get(&segment));
        let stage = match masked.filter(|_| self.seat_of(replica).is_some()) {
            Some(_) if tail.is_some_and(|it| it.sealed.len() > segment as usize) => Stage::Sealed,
            Some(masked) if masked.commit.is_some() => Stage::Committed,
            Some(_) if !self.is_filling(id, segment) => {
                Stage::Complete(self.tables.tails[id].data_roots[segment as usize])
            }
            _ if masked.is_none() => Stage::Unused,
            _ => Stage::Filling,
        };
        let unused = self.tables.lanes.get(id).and_then(|lane| lane.unused);
        let latest = unused.map(|unused| self.seal_due(unused.expires));
        let due = masked.map(|it| it.due).or(latest).expect("a pad is lent to a tail or a lane");
        let seal = self.head.seals[sector.seal as usize];
        TailSegment { replica, segment, owner: sector.owner, seal, pad, due, stage }
    }

    fn list_pads(&self, node: NodeId, tails: &mut Tails) {
        for (id, pad) in self.pads_of(node) {
            let state = match pad.usage {
                PadUsage::Unchecked => PadState::Unchecked,
                PadUsage::Free => PadState::Free,
                PadUsage::Lent { replica, segment } => {
                    tails.segments.push(self.tail_segment(replica, segment, id));
                    PadState::Lent
                }
            };
            tails.pads.push(PadInfo { id, seal: pad.seal, root: pad.root, state });
        }
        let sealed = self.drawn_after_their_loans(node);
        tails.segments.extend(sealed.map(|(it, segment, pad)| self.tail_segment(it, segment, pad)));
        tails.segments.sort_unstable_by_key(|listed| (listed.replica, listed.segment));
    }
}

impl Answers<TailsOf> for Ledger {
    fn answer(&self, asked: &TailsOf) -> Option<Tails> {
        let node = self.node_id(asked.node);
        let version = self.tails_version(asked.node);
        if asked.known == Some(version) {
            return None;
        }
        let mut tails =
            Tails { version, seal: self.head.seals.last().copied(), ..Tails::default() };
        node.into_iter().for_each(|node| self.list_pads(node, &mut tails));
        Some(tails)
    }
}

impl Answers<BatchesOf> for Ledger {
    fn answer(&self, &BatchesOf { sector, segment }: &BatchesOf) -> Option<Option<SegmentBatches>> {
        let batches = Some(self.batches(sector, segment)).filter(|batches| !batches.is_empty());
        let is_complete = !self.is_filling(sector, segment);
        Some(batches.map(|batches| SegmentBatches { batches, is_complete }))
    }
}

impl Answers<DataRootsOf> for Ledger {
    fn answer(&self, &DataRootsOf(id): &DataRootsOf) -> Option<Option<Vec<DataRoot>>> {
        self.page_needed_for(id).is_none().then(|| self.data_roots(id).map(<[_]>::to_vec))
    }
}
