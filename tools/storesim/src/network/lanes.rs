//! Trips 2 to 5 at once: a batch has its receipt as soon as all three nodes have masked it. The ledger
//! hears of it only with the next slot, or when its lane is frozen.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledger::Ledger;
use proof::Commitment;
use protocol::calls::tails::CertifyBatch;
use protocol::{
    BatchHeader, Chain, LaneBatch, LaneId, LaneTerms, LockedBatches, PublicKey, REPLICAS, Saved,
    Vote,
};
use sim::founding::network_signature;

#[derive(Default)]
pub(super) struct Lanes(BTreeMap<LaneId, Lane>);

struct Lane {
    terms: Arc<LaneTerms>,
    /// By index, with the nodes that have signed.
    masked: BTreeMap<u32, (BatchHeader, BTreeSet<PublicKey>)>,
    locked: Vec<LaneBatch>,
    chain: Chain,
}

impl Lanes {
    pub(super) fn commit(&mut self, ledger: &Ledger, node: PublicKey, header: BatchHeader) {
        let Some(open) = ledger.lane(header.lane).filter(|lane| !lane.is_frozen) else { return };
        let lane = self.0.entry(header.lane).or_insert_with(|| Lane {
            terms: open.terms.clone(),
            masked: BTreeMap::new(),
            locked: Vec::new(),
            chain: Chain::EMPTY,
        });
        let (first, signers) = lane.masked.entry(header.index).or_insert((header, BTreeSet::new()));
        assert_eq!(*first, header, "a gateway has forked a lane");
        signers.insert(node);
        while let Some(&(header @ BatchHeader { batch, is_last, .. }, ref signers)) =
            lane.masked.get(&lane.chain.batches)
            && signers.len() == REPLICAS
        {
            assert_eq!(header.parent, lane.chain.headers, "a gateway has broken a chain");
            let commitments = lane.terms.nodes.each_ref().map(|it| Commitment(it.peer.key.0));
            let next = LaneBatch { batch, is_last, commitments };
            lane.chain = lane.chain.then(header.lane, &ledger.layout(), &next).expect("it fits");
            lane.locked.push(next);
        }
    }

    pub(super) fn saved(&self, &CertifyBatch { sector, placed }: &CertifyBatch) -> Option<Saved> {
        let lane = self.0.get(&LaneId { sector, segment: placed.segment })?;
        Some(lane.terms.saved(lane.locked.iter().find(|it| it.batch == placed.batch)?))
    }

    /// What every verifier tells the ledger in this block.
    pub(super) fn votes(&self, ledger: &Ledger, is_slot: bool) -> Vec<Vote> {
        let vote = |open: &ledger::Lane| {
            let (id, first) = (open.terms.id, open.chain.batches);
            let is_due = |lane: &&Lane| is_slot || open.is_frozen || lane.chain.is_last;
            let ahead = self.0.get(&id).filter(|lane| lane.chain.batches > first).filter(is_due);
            let news = ahead.map(|lane| LockedBatches {
                first,
                batches: lane.locked[first as usize..].to_vec(),
                lock: network_signature(&lane.terms.locked(lane.chain)),
            });
            if open.is_frozen { Some(Vote::Tip(id, news)) } else { Some(Vote::Advance(id, news?)) }
        };
        ledger.lanes().filter_map(vote).collect()
    }
}
