//! Trips 2 to 5 at once: a batch has its receipt as soon as all three nodes have masked it. The ledger
//! hears of it only with the next slot, or when its lane is frozen.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledger::Ledger;
use proof::Commitment;
use protocol::calls::node::NodeError;
use protocol::calls::tails::CertifyBatch;
use protocol::{
    BatchHeader, Certified, Chain, LaneBatch, LaneId, LaneTerms, LockedBatches, PublicKey,
    REPLICAS, Saved, SectorId, Vote,
};
use sim::founding::network_signature;

#[derive(Default)]
pub(crate) struct Lanes {
    all: BTreeMap<LaneId, Lane>,
    /// The chance that a batch is locked, and then misses its first challenge.
    pub(crate) misses: f64,
    /// What has happened since the run last looked.
    pub(crate) news: Vec<&'static str>,
}

/// Who can certify a batch that is not sealed.
#[derive(Clone, Copy, PartialEq)]
enum Proof {
    Verifiers,
    /// Too few of its signers are left, but its nodes have fetched the certificate.
    Nodes,
    Nobody,
}

struct Lane {
    terms: Arc<LaneTerms>,
    /// By index, with the nodes that have signed.
    masked: BTreeMap<u32, (BatchHeader, BTreeSet<PublicKey>)>,
    locked: Vec<LaneBatch>,
    /// For each of those.
    proofs: Vec<Proof>,
    chain: Chain,
}

impl Lanes {
    pub(super) fn commit(&mut self, ledger: &Ledger, node: PublicKey, header: BatchHeader) {
        let Some(open) = ledger.lane(header.lane).filter(|lane| !lane.is_frozen) else { return };
        let has_it = |lane: &&Lane| lane.locked.iter().any(|it| it.batch.hash == header.batch.hash);
        let is_news =
            self.all.get(&header.lane).is_none_or(|it| !it.masked.contains_key(&header.index));
        if let Some(first) = self.all.values().find(has_it).filter(|_| is_news) {
            let is_hedge = first.terms.lease == open.terms.lease;
            self.news.push(if is_hedge {
                "batches sent twice"
            } else {
                "batches saved again by a successor"
            });
        }
        let lane = self.all.entry(header.lane).or_insert_with(|| Lane {
            terms: open.terms.clone(),
            masked: BTreeMap::new(),
            locked: Vec::new(),
            proofs: Vec::new(),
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
            let has_missed = self.misses > 0.0 && rand::random_bool(self.misses);
            lane.proofs.push(if has_missed { Proof::Nobody } else { Proof::Verifiers });
        }
    }

    pub(super) fn saved(&self, &CertifyBatch { sector, placed }: &CertifyBatch) -> Option<Saved> {
        let lane = self.all.get(&LaneId { sector, segment: placed.segment })?;
        let index = lane.locked.iter().position(|it| it.batch == placed.batch)?;
        (lane.proofs[index] == Proof::Verifiers).then(|| lane.terms.saved(&lane.locked[index]))
    }

    /// What a node says of a batch's evidence, once it knows.
    pub(super) fn evidence(
        &self,
        ledger: &Ledger,
        BatchHeader { lane, batch, .. }: BatchHeader,
    ) -> Option<Result<(), NodeError>> {
        match self.saved(&CertifyBatch { sector: lane.sector, placed: lane.place(batch) }) {
            Some(_) => Some(Ok(())),
            None => ledger.lane(lane).is_none().then_some(Err(NodeError::NotFound)),
        }
    }

    pub(super) fn certified(&self, id: LaneId) -> Vec<Certified<Saved>> {
        let Some(lane) = self.all.get(&id) else { return Vec::new() };
        let held = lane.locked.iter().zip(&lane.proofs).filter(|(_, it)| **it != Proof::Nobody);
        let statements = held.map(|(batch, _)| lane.terms.saved(batch));
        statements
            .map(|it| Certified { signature: network_signature(&it), statement: it })
            .collect()
    }

    /// Of every receipt so far, f signers are gone. Then only the lab may have its certificate.
    pub(crate) fn lose_shares(&mut self) {
        let proofs = self.all.values_mut().flat_map(|lane| &mut lane.proofs);
        for proof in proofs.filter(|it| **it == Proof::Verifiers) {
            *proof = if rand::random() { Proof::Nodes } else { Proof::Nobody };
        }
    }

    /// Whether it has a batch that is likely to have been saved elsewhere too.
    pub(super) fn has_unproven(&self, sector: SectorId) -> bool {
        self.all
            .iter()
            .any(|(id, lane)| id.sector == sector && lane.proofs.contains(&Proof::Nobody))
    }

    /// What every verifier tells the ledger in this block.
    pub(super) fn votes(&self, ledger: &Ledger, is_slot: bool) -> Vec<Vote> {
        let vote = |open: &ledger::Lane| {
            let (id, first) = (open.terms.id, open.chain.batches);
            let is_due = |lane: &&Lane| is_slot || open.is_frozen || lane.chain.is_last;
            let ahead = self.all.get(&id).filter(|lane| lane.chain.batches > first).filter(is_due);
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
