//! Taking pads back from unused lanes, for payers that have none.
//!
//! Rent alone lets idle payers keep every pad of a node for good. So a payer that they shut out may
//! join a queue. Each slot closes as many of the oldest unused lanes as the queue lacks pads, and a
//! free pad is lent only if enough are left for those further ahead.

use std::collections::BTreeMap;

use protocol::{LaneId, NodeId, PadId, PublicKey, Rejection, SectorId};

use super::require;
use crate::state::{Pad, PadUsage, PadWait, Sector};
use crate::{Lane, Ledger};

/// How long pads are kept for a payer. A gateway tries to open a lane every few seconds.
const CLAIM_MS: u32 = 10_000;

impl Ledger {
    /// A payer has one place, and asking again changes nothing.
    pub(super) fn await_pads(&mut self, owner: PublicKey, id: SectorId) -> Result<(), Rejection> {
        let sector = self.own_sector(owner, id)?;
        require(self.tables.open.contains(id), Rejection::Closed)?;
        if self.tables.pad_waits.contains(owner) {
            return Ok(());
        }
        // Pads that mask bytes come back by themselves.
        let is_shut_out = |node| {
            self.pad_for(&sector, node).is_none()
                && (self.waiting_ahead(&sector, node) > 0
                    || self.unused_lanes(node, sector.seal).any(|it| it.terms.owner != owner))
        };
        require(!self.tables.lanes.contains(id), Rejection::Busy)?;
        require(sector.seats.iter().any(|seat| is_shut_out(seat.node())), Rejection::NotFound)?;
        require(self.may_get_pads(id), Rejection::PadUnavailable)?;
        let wait = PadWait { sector: id, since: self.head.height, lapses: None };
        self.tables.pad_waits.insert(owner, wait);
        Ok(())
    }

    /// Whether a sector is open, and each of its nodes has pads to lend. Otherwise its place would keep
    /// those of its other nodes for good.
    fn may_get_pads(&self, id: SectorId) -> bool {
        let lends = |node, seal: u32| {
            let is_fit = |pad: &Pad| {
                pad.usage != PadUsage::Unchecked && pad.seal == self.head.seals[seal as usize]
            };
            !self.is_given_up_on(node) && self.pads_of(node).any(|(_, pad)| is_fit(pad))
        };
        let sector = self.tables.sectors.get(id).filter(|_| self.tables.open.contains(id));
        sector.is_some_and(|it| it.seats.iter().all(|seat| lends(seat.node(), it.seal)))
    }

    /// A free pad of this node that the sector may have.
    pub(super) fn pad_for(&self, sector: &Sector, node: NodeId) -> Option<(PadId, &Pad)> {
        self.free_pads(node, sector.seal).nth(self.waiting_ahead(sector, node))
    }

    fn free_pads(&self, node: NodeId, seal: u32) -> impl Iterator<Item = (PadId, &Pad)> {
        self.pads_of(node).filter(move |(_, pad)| pad.is_free_for(&self.head.seals[seal as usize]))
    }

    /// How many payers are owed such a pad before this sector's owner.
    fn waiting_ahead(&self, sector: &Sector, node: NodeId) -> usize {
        let own = self.tables.pad_waits.get(sector.owner).map(|it| (it.since, sector.owner));
        let waits = self.tables.pad_waits.iter();
        let ahead = waits.filter(|&(payer, it)| own.is_none_or(|own| (it.since, payer) < own));
        let theirs = ahead.filter_map(|(_, wait)| self.tables.sectors.get(wait.sector));
        let is_rival =
            |it: &Sector| it.seal == sector.seal && it.seats.iter().any(|seat| seat.node() == node);
        theirs.filter(is_rival).count()
    }

    fn unused_lanes(&self, node: NodeId, seal: u32) -> impl Iterator<Item = &Lane> {
        let lanes = self.pads_of(node).filter_map(|(_, pad)| match pad.usage {
            PadUsage::Lent { replica, segment } => {
                self.lane(LaneId { sector: replica.sector, segment })
            }
            _ => None,
        });
        lanes.filter(move |it| {
            it.unused.is_some() && it.terms.seal == self.head.seals[seal as usize]
        })
    }

    /// Once a slot. Pads that are kept earn no rent, so a payer that leaves them loses its sector.
    pub(super) fn serve_pad_queue(&mut self) {
        let mut queue = Vec::from_iter(self.tables.pad_waits.iter().map(|(key, it)| (key, *it)));
        queue.sort_unstable_by_key(|&(payer, wait)| (wait.since, payer));
        let (now, mut wanted) = (self.head.tick, BTreeMap::<_, usize>::new());
        for (payer, PadWait { sector: id, lapses, .. }) in queue {
            if !self.may_get_pads(id) || lapses.is_some_and(|at| at <= now) {
                self.tables.pad_waits.remove(payer);
                self.close_sector(id);
                continue;
            }
            let (Sector { seats, seal, .. }, mut is_served) = (self.tables.sectors.at(id), true);
            for node in seats.map(|seat| seat.node()) {
                let wanted = wanted.entry((node, seal)).or_default();
                *wanted += 1;
                let lacking = wanted.saturating_sub(self.free_pads(node, seal).count());
                self.take_back_a_pad(node, seal, lacking);
                is_served &= lacking == 0;
            }
            if is_served && lapses.is_none() {
                let lapses = now.after(CLAIM_MS.div_ceil(self.profile().slot_ms) + 1);
                self.tables.pad_waits[payer].lapses = Some(lapses);
            }
        }
    }

    /// Freezes a node's oldest unused lane, unless enough are frozen. A lane is first left as long as
    /// one may fill, since the ledger cannot see that its first batch is on the way.
    fn take_back_a_pad(&mut self, node: NodeId, seal: u32, lacking: usize) {
        let (frozen, open): (Vec<_>, Vec<_>) =
            self.unused_lanes(node, seal).partition(|lane| lane.is_frozen);
        let sectors = open.iter().map(|lane| lane.terms.id.sector);
        let oldest = sectors.map(|id| (self.tables.lanes_opened.get(id).copied(), id)).min();
        if let Some((opened, sector)) = oldest
            && frozen.len() < lacking
            && opened.is_none_or(|at| at.after(self.profile().filling_slots()) <= self.head.tick)
        {
            self.freeze_lane(sector);
        }
    }
}
