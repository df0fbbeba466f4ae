//! Answers for nodes: what to seal, what is owed, and what may be deleted.

use protocol::calls::question::{
    EndOfRepair, Fate, FateOf, Keeps, Owed, PAGE_ITEMS, Redeemable, RedeemableBy, RepairsFor, Role,
    RolesOf, RosterOf, RosterPage, WantedFrom,
};
use protocol::{NodeId, PublicKey, RepairTerms, ReplicaId, SegmentSet};

use super::Answers;
use crate::Ledger;
use crate::state::{Place, Sector};

/// A node redeems only a few at a time, but must be able to skip those that it has lost.
const REDEEMABLE_PER_PAGE: usize = 64;

impl Ledger {
    pub(super) fn node_id(&self, key: PublicKey) -> Option<NodeId> {
        self.tables.node_ids.get(key).copied()
    }

    /// Whether a node is making any new replica.
    pub fn has_repairs(&self, node: PublicKey) -> bool {
        self.node_id(node).is_some_and(|id| !self.tables.nodes[id].repairs.is_empty())
    }

    fn terms(&self, new: ReplicaId) -> RepairTerms {
        let (repair, sector) = (&self.tables.repairs[new], self.tables.sectors.at(new.sector));
        RepairTerms {
            replica: new,
            owner: sector.owner,
            seal: self.head.seals[sector.seal as usize],
            segments: sector.segments,
            data_root: sector.data_root,
            placeholders: repair.placeholders,
            expires: repair.expires,
        }
    }

    /// Over, as opposed to under way or yet to come.
    pub(crate) fn is_repair_over(&self, new: ReplicaId) -> bool {
        if !self.tables.sectors.contains(new.sector) {
            return self.is_closed(new.sector);
        }
        new.number < self.tables.sectors.at(new.sector).next_number
            && !self.tables.repairs.contains(new)
    }

    fn owed(&self, place: Place) -> Option<Owed> {
        let holding = Some(self.tables.holdings.at(place)).filter(|held| !held.health.is_lost())?;
        let sector = self.tables.sectors.at(holding.sector);
        let seat = sector.seat_at(place)?;
        let replica = seat.replica(holding.sector);
        let segments = Some(sector.sealed_at(place)).filter(|&sealed| sealed > 0)?;
        Some(Owed { replica, segments, commitment: seat.commitment, ends: sector.ends })
    }

    fn redeemable(&self, replica: ReplicaId) -> Redeemable {
        let segments = self.tables.sectors.at(replica.sector).segments;
        let sealed = self.replica_tail(replica).map(|it| it.sealed.len() + it.unshown.len());
        Redeemable { replica, segments, sealed_segments: sealed.map_or(segments, |it| it as u32) }
    }

    fn fate(&self, replica: ReplicaId) -> Fate {
        if self.may_hold_lost_data(replica.sector) {
            return Fate::Keep;
        }
        let seated = |sector: &Sector| sector.seat_numbered(replica.number).is_some();
        if let Some(sector) = self.tables.sectors.get(replica.sector).filter(seated) {
            let closed = self.is_closed(replica.sector);
            return if closed { Fate::Closed { segments: sector.segments } } else { Fate::Keep };
        }
        if self.role(replica) == Role::Released { Fate::Released } else { Fate::Keep }
    }
}

impl Answers<EndOfRepair> for Ledger {
    fn answer(&self, &EndOfRepair(new): &EndOfRepair) -> Option<()> {
        self.is_repair_over(new).then_some(())
    }
}

impl Answers<RepairsFor> for Ledger {
    fn answer(&self, asked: &RepairsFor) -> Option<Vec<RepairTerms>> {
        let repairs = self.tables.nodes[self.node_id(asked.node)?].repairs.iter();
        let to_commit = repairs.filter(|&&new| self.tables.repairs[new].progress.is_none());
        let terms: Vec<_> = to_commit.map(|&new| self.terms(new)).collect();
        terms.iter().any(|terms| !asked.known.contains(&terms.replica)).then_some(terms)
    }
}

impl Answers<Keeps> for Ledger {
    fn answer(&self, &Keeps { node, sector }: &Keeps) -> Option<bool> {
        let seats = self.tables.sectors.get(sector).into_iter().flat_map(|sector| sector.seats);
        let coming = self.running_repairs(sector).map(|(_, repair)| repair.node);
        let node = self.node_id(node);
        Some(seats.map(|seat| seat.node()).chain(coming).any(|keeper| Some(keeper) == node))
    }
}

impl Answers<RosterOf> for Ledger {
    fn answer(&self, &RosterOf { node, from }: &RosterOf) -> Option<RosterPage> {
        let node = self.node_id(node)?;
        let positions = self.tables.nodes[node].positions;
        let end = positions.min(from.saturating_add(PAGE_ITEMS as u32));
        let owed = (from..end).filter_map(|position| self.owed(Place { node, position })).collect();
        Some(RosterPage { window: self.head.window, owed, next: (end < positions).then_some(end) })
    }
}

impl Answers<RedeemableBy> for Ledger {
    fn answer(&self, &RedeemableBy { node, from }: &RedeemableBy) -> Option<Vec<Redeemable>> {
        let Some(id) = self.node_id(node) else { return Some(Vec::new()) };
        let suspended = self.tables.suspensions.starting_at((id, from)).map(|(key, _)| key);
        let own = suspended.take_while(|(node, _)| *node == id).map(|(_, replica)| replica);
        let page = own.filter(|&replica| self.may_redeem(id, replica)).take(REDEEMABLE_PER_PAGE);
        let page = page.map(|replica| self.redeemable(replica));
        self.has_room_to_redeem(id).then(|| page.collect())
    }
}

impl Answers<FateOf> for Ledger {
    fn answer(&self, FateOf(replicas): &FateOf) -> Option<Vec<Fate>> {
        Some(replicas.iter().take(PAGE_ITEMS).map(|&replica| self.fate(replica)).collect())
    }
}

impl Answers<RolesOf> for Ledger {
    fn answer(&self, RolesOf(copies): &RolesOf) -> Option<Vec<Role>> {
        Some(copies.iter().take(PAGE_ITEMS).map(|&copy| self.role(copy)).collect())
    }
}

impl Answers<WantedFrom> for Ledger {
    fn answer(&self, &WantedFrom { node, sector }: &WantedFrom) -> Option<SegmentSet> {
        let Some(node) = self.node_id(node) else { return Some(SegmentSet::EMPTY) };
        let wanted = self.wanted_segments(node, sector);
        (wanted.is_empty() || self.has_room_to_offer(node)).then_some(wanted)
    }
}
