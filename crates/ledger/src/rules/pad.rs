//! Pads: offered by a node, decoded once by verifiers, and then lent to one segment at a time.

use proof::DataRoot;
use protocol::{
    Credits, Finding, NodeId, PadId, PublicKey, Rejection, ReplicaId, Scope, SectorId, SegmentSet,
};

use super::require;
use crate::Ledger;
use crate::state::{Inspection, Pad, PadPool, PadUsage, PoolOf, Sector, Subject};

/// Each offer costs verifiers a decode, so a node has a quota: this many times `max_pads` at once.
const POOLS_OFFERED_AT_ONCE: u32 = 2;
/// In this many windows a node gets back the quota for one whole pool.
const WINDOWS_PER_POOL: u32 = 4;
/// How often the least price of a pad doubles between half of a node's pads being lent and all.
const SCARCITY_DOUBLINGS: usize = 6;

/// A pad belongs to no replica, so its inspection goes by a name that is unique within its scope.
fn inspection_name(node: NodeId, pad: PadId) -> ReplicaId {
    ReplicaId { sector: SectorId(node.0.into()), number: pad.0 }
}

impl Ledger {
    pub(crate) fn pads_of(&self, node: NodeId) -> impl Iterator<Item = (PadId, &Pad)> {
        let pool = self.tables.pads.get(PoolOf(node));
        pool.into_iter().flat_map(|pool| &pool.pads).map(|(id, pad)| (*id, pad))
    }

    pub(crate) fn pad(&self, node: NodeId, id: PadId) -> Option<&Pad> {
        self.tables.pads.get(PoolOf(node))?.pads.get(&id)
    }

    pub(super) fn has_free_pad(&self, node: NodeId, seal: &seal::Params) -> bool {
        self.pads_of(node).any(|(_, pad)| pad.is_free_for(seal))
    }

    /// Gives a node's pool a new version, which wakes the node if it is waiting for a change.
    pub(super) fn change_pool(&mut self, node: NodeId) -> &mut PadPool {
        if !self.tables.pads.contains(PoolOf(node)) {
            self.tables.pads.insert(PoolOf(node), PadPool::default());
        }
        let pool = &mut self.tables.pads[PoolOf(node)];
        pool.version += 1;
        pool
    }

    pub(super) fn set_pad_usage(&mut self, node: NodeId, id: PadId, usage: PadUsage) {
        if let Some(pad) = self.change_pool(node).pads.get_mut(&id) {
            pad.usage = usage;
        }
    }

    /// Ends a segment's loan of a pad, unless that has ended already and another may have begun.
    pub(super) fn return_pad(&mut self, node: NodeId, id: PadId, replica: ReplicaId, segment: u32) {
        let pad = self.change_pool(node).pads.get_mut(&id);
        if let Some(pad) = pad.filter(|it| it.usage == PadUsage::Lent { replica, segment }) {
            pad.usage = PadUsage::Free;
        }
    }

    /// Whether a round may need the pad's root.
    fn is_pad_needed(&self, node: NodeId, id: PadId, pad: &Pad) -> bool {
        pad.is_lent() || self.drawn_after_their_loans(node).any(|(.., drawn)| drawn == id)
    }

    /// Offering a pad again changes nothing, so a node may repeat itself after a restart.
    pub(super) fn offer_pad(
        &mut self,
        author: PublicKey,
        id: PadId,
        seal: seal::Params,
        root: DataRoot,
    ) -> Result<(), Rejection> {
        if let Some(pad) = self.pad(self.as_node(author)?, id) {
            return require(pad.seal == seal && pad.root == root, Rejection::WrongRoots);
        }
        let node = self.check_new_pad(author, id, &seal)?;
        let pool = self.change_pool(node);
        pool.pads.insert(id, Pad { seal, root, usage: PadUsage::Unchecked });
        pool.recent_offers += 1;
        self.request(Inspection {
            scope: Scope::Pad,
            replica: inspection_name(node, id),
            serial: self.head.next_inspection,
            node,
            seal,
            segments: 0..1,
            sector_segments: 0,
            data_root: proof::SectorRoot::of(&[]),
            commitment: proof::Commitment::of(&[]),
            placeholders: SegmentSet::EMPTY,
            requester: None,
            subject: Subject::Pad { pad: id, root },
            findings: Vec::new(),
            stalemate_at: None,
            retries: 0,
        });
        Ok(())
    }

    pub(super) fn check_new_pad(
        &self,
        author: PublicKey,
        id: PadId,
        seal: &seal::Params,
    ) -> Result<NodeId, Rejection> {
        let node = self.as_node(author)?;
        let max_pads = self.profile().max_pads;
        let pool = self.tables.pads.get(PoolOf(node));
        require(self.pad(node, id).is_none(), Rejection::WrongRoots)?;
        require(self.head.seals.contains(seal), Rejection::UnsafeSeal)?;
        let pads = pool.map_or(0, |pool| pool.pads.len());
        require(pads < max_pads as usize, Rejection::Unauthorised)?;
        let offers = pool.map_or(0, |pool| pool.recent_offers);
        require(offers < POOLS_OFFERED_AT_ONCE * max_pads, Rejection::Busy)?;
        Ok(node)
    }

    pub(super) fn withdraw_pad(&mut self, author: PublicKey, id: PadId) -> Result<(), Rejection> {
        let node = self.check_withdrawal(author, id)?;
        self.remove_pad(node, id);
        Ok(())
    }

    pub(super) fn check_withdrawal(
        &self,
        author: PublicKey,
        id: PadId,
    ) -> Result<NodeId, Rejection> {
        let node = self.as_node(author)?;
        let pad = self.pad(node, id).ok_or(Rejection::NotFound)?;
        require(!self.is_pad_needed(node, id, pad), Rejection::PadUnavailable)?;
        Ok(node)
    }

    /// Forgets the pads of a node that has left, except those that mask a retired copy.
    pub(super) fn remove_unlent_pads(&mut self, node: NodeId) {
        let unlent = self.pads_of(node).filter(|&(id, pad)| !self.is_pad_needed(node, id, pad));
        for id in unlent.map(|(id, _)| id).collect::<Vec<_>>() {
            self.remove_pad(node, id);
        }
    }

    fn remove_pad(&mut self, node: NodeId, id: PadId) {
        self.change_pool(node).pads.remove(&id);
        self.tables.inspections.remove((Scope::Pad, inspection_name(node, id)));
    }

    pub(super) fn pad_inspected(&mut self, inspection: &Inspection, finding: Finding) {
        let (node, id) = (inspection.node, PadId(inspection.replica.number));
        if finding == Finding::Forged {
            self.forfeit_for_forgery(node, 1);
        }
        match finding {
            Finding::Sound => self.set_pad_usage(node, id, PadUsage::Free),
            Finding::Forged | Finding::Undelivered => self.remove_pad(node, id),
        }
    }

    pub(super) fn refill_offer_quotas(&mut self) {
        let refill = self.profile().max_pads.div_ceil(WINDOWS_PER_POOL);
        let used = self.tables.pads.iter().filter(|(_, pool)| pool.recent_offers > 0);
        for key in used.map(|(key, _)| key).collect::<Vec<_>>() {
            let offers = &mut self.tables.pads[key].recent_offers;
            *offers = offers.saturating_sub(refill);
        }
    }

    /// The least that a new segment of this sector costs, however short its term. Otherwise short
    /// terms would be a cheap way to pin every pad. It is nothing while at most half are lent.
    pub(super) fn scarcity_price(&self, sector: &Sector) -> Credits {
        let price_on = |node: NodeId| {
            let checked = self.pads_of(node).filter(|(_, pad)| pad.usage != PadUsage::Unchecked);
            let (lent, all) = checked
                .fold((0, 0), |(lent, all), (_, pad)| (lent + usize::from(pad.is_lent()), all + 1));
            if 2 * lent <= all {
                return Credits::ZERO;
            }
            let doublings = (SCARCITY_DOUBLINGS * (2 * lent - all)).div_ceil(all);
            self.profile().prices.refusal_fee.times(1u64 << doublings)
        };
        sector.seats.iter().map(|seat| price_on(seat.node())).sum()
    }
}
