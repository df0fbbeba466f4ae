//! Lanes. A batch is kept as soon as its three nodes have signed, and has its receipt once they have
//! all opened it. A lane closes the moment that it is frozen.

use std::collections::{BTreeMap, BTreeSet};

use proof::{Commitment, DataRoot, Layout};
use protocol::calls::lanes::LaneEnd;
use protocol::{
    BatchHeader, Chain, Effect, LaneBatch, LaneId, LaneNode, LaneTerms, Locked, PadId, PublicKey,
    REPLICAS, Rejection, SectorId,
};

use crate::{Conduct, Sector, World};

/// A sector's unclosed lane.
#[derive(Clone)]
pub(crate) struct Lane {
    pub(crate) segment: u32,
    /// By index, each batch that is not kept yet, and the nodes that have signed for it.
    pending: BTreeMap<u32, (BatchHeader, BTreeSet<PublicKey>)>,
}

impl World {
    pub(crate) fn open_lane(&mut self, id: LaneId) -> Result<Effect, Rejection> {
        let sector = self.sectors.get_mut(&id.sector).filter(|sector| sector.open);
        let sector = sector.ok_or(Rejection::Closed)?;
        match &sector.lane {
            Some(lane) if lane.segment == id.segment => {}
            Some(_) => return Err(Rejection::Busy),
            None if id.segment as usize != sector.roots.len() => return Err(Rejection::Misplaced),
            None if self.free_pads == 0 => return Err(Rejection::PadUnavailable),
            None => sector.lane = Some(Lane { segment: id.segment, pending: BTreeMap::new() }),
        }
        Ok(Effect::Done)
    }

    /// Closes a lane, and its sector too if that is full or the lane is empty.
    pub fn close_lane(&mut self, id: LaneId) {
        if let Some(sector) = self.sectors.get_mut(&id.sector)
            && sector.lane.take_if(|lane| lane.segment == id.segment).is_some()
        {
            let segments = sector.roots.len() as u32;
            sector.open &= id.segment < segments && segments < self.profile.sector_segments;
        }
    }

    /// Adds a closed sector with the same batches as this one, as if each had been sent twice.
    pub fn keep_again(&mut self, id: SectorId) -> SectorId {
        let copy = SectorId(self.sectors.len() as u64);
        self.sectors.insert(copy, Sector { open: false, lane: None, ..self.sectors[&id].clone() });
        copy
    }

    /// Refuses the batches that have stalled, and every later one that fills its segment.
    pub fn refuse_full_batches(&mut self) {
        self.refuses_full_batches = true;
        for sector in self.sectors.values_mut() {
            sector.open &= sector.lane.as_ref().is_none_or(|lane| lane.pending.is_empty());
        }
    }

    /// Takes one node's signature for a batch.
    pub(crate) fn commit(&mut self, node: PublicKey, header: BatchHeader) {
        let BatchHeader { lane: id, index, batch, .. } = header;
        assert!(header.fits(&self.layout()), "a batch overruns its segment");
        if !self.needs_relay && self.conduct_of(&node) != Conduct::Evasive {
            self.opened.entry((id, index)).or_default().insert(node);
        }
        let is_full = batch.pages == self.layout().pages();
        let Some(lane) = self.sectors.get_mut(&id.sector).and_then(|it| it.lane_mut(id)) else {
            return;
        };
        let (first, signers) = lane.pending.entry(index).or_insert((header, BTreeSet::new()));
        assert_eq!(*first, header, "the owner has forked its lane");
        signers.insert(node);
        if is_full && self.refuses_full_batches {
            self.close_lane(id);
        } else if !(is_full && self.stalls_full_batches) {
            while self.keep_next(id).is_some() {}
        }
    }

    fn keep_next(&mut self, id: LaneId) -> Option<()> {
        let (layout, chain) = (self.layout(), self.chain(id, u32::MAX));
        let sector = self.sectors.get_mut(&id.sector)?;
        let pending = &mut sector.lane_mut(id)?.pending;
        pending.get(&chain.batches).filter(|(_, signers)| signers.len() == REPLICAS)?;
        let (header, _) = pending.remove(&chain.batches)?;
        assert_eq!(header, chain.header(id, header.batch, header.is_last), "a broken chain");
        assert_eq!(header.batch.first_page, chain.end_page, "the wrong page");

        let segment = id.segment as usize;
        sector.batches.resize(segment + 1, Vec::new());
        sector.batches[segment].push(header.batch);
        let batches = &sector.batches[segment];
        let bytes: Vec<_> = batches.iter().map(|batch| &self.masked[&batch.hash]).collect();
        sector.roots.truncate(segment);
        sector.roots.push(layout.data_root(batches));
        sector.segments.truncate(segment);
        sector.segments.push(layout.compose(&bytes).expect("they fit").into());
        if header.is_last {
            self.close_lane(id);
        }
        Some(())
    }

    /// The chain of a lane's first batches, up to so many.
    fn chain(&self, id: LaneId, most: u32) -> Chain {
        let (sector, layout) = (&self.sectors[&id.sector], self.layout());
        let commitments = sector.nodes.each_ref().map(|node| Commitment(node.key.0));
        let kept = sector.batches.get(id.segment as usize).into_iter().flatten();
        kept.take(most as usize).fold(Chain::EMPTY, |chain, &batch| {
            let is_last = batch.end_page() >= layout.shared_pages();
            chain
                .then(id, &layout, &LaneBatch { batch, is_last, commitments })
                .expect("it was kept")
        })
    }

    /// What the verifiers lock for the batch with this index, once it is kept.
    pub(crate) fn locked(&self, lane: LaneId, index: u32) -> Option<Locked> {
        let chain = Some(self.chain(lane, index + 1)).filter(|chain| chain.batches > index)?;
        Some(Locked { lane, epoch: self.committee.epoch, chain })
    }

    pub(crate) fn terms_of(&self, id: LaneId) -> Option<LaneTerms> {
        let sector = self.sectors.get(&id.sector).filter(|_| self.end_of(id).is_none())?;
        let pad = |peer| LaneNode { peer, pad: PadId(id.segment), pad_root: DataRoot([0; 32]) };
        Some(LaneTerms {
            id,
            owner: sector.owner,
            lease: self.leases.get(&sector.owner).copied(),
            committee: self.committee.clone(),
            nodes: sector.nodes.clone().map(pad),
            seal: self.profile.seal,
            ends: sector.ends,
            contacts: sector.nodes.to_vec(),
        })
    }

    pub(crate) fn end_of(&self, id: LaneId) -> Option<LaneEnd> {
        let sector = self.sectors.get(&id.sector)?;
        match self.batches_of(id.sector, id.segment) {
            Some(kept) => kept.is_complete.then_some(LaneEnd::Kept(kept.batches)),
            None if (id.segment as usize) < sector.batches.len() => Some(LaneEnd::Forgotten),
            None => (!sector.open).then_some(LaneEnd::Kept(Vec::new())),
        }
    }

    fn layout(&self) -> Layout {
        Layout::new(self.profile.segment_bytes()).expect("the profile is valid")
    }
}

impl Sector {
    /// Whether the last segment may get more.
    pub(crate) fn is_filling(&self) -> bool {
        self.open && self.lane.as_ref().is_some_and(|it| (it.segment as usize) < self.roots.len())
    }

    fn lane_mut(&mut self, id: LaneId) -> Option<&mut Lane> {
        self.lane.as_mut().filter(|lane| self.open && lane.segment == id.segment)
    }
}
