//! Answers for nodes: what to seal, what is owed, and what may be deleted.

use protocol::calls::question::{
    EndOf, Fate, FateOf, Keeps, Owed, PAGE_ITEMS, RepairsFor, RosterOf, RosterPage, TermsOf,
};
use protocol::{AdmissionId, NodeId, PublicKey, ReplicaId, Terms};

use super::Answers;
use crate::Ledger;
use crate::state::{Health, Place, Sector};

impl Ledger {
    pub(super) fn node_id(&self, key: PublicKey) -> Option<NodeId> {
        self.tables.node_ids.get(key).copied()
    }

    fn terms(&self, id: AdmissionId, node: NodeId) -> Option<Terms> {
        let admission = self.tables.admissions.get(id)?;
        let sector = &self.tables.sectors[id.sector()];
        Some(Terms {
            admission: id,
            replica: admission.candidate_on(node)?.replica,
            owner: sector.owner,
            seal: self.head.seals[sector.seal as usize],
            segments: admission.segments.clone(),
            data_root: admission.data_root,
            placeholders: admission.placeholders,
            expires: admission.expires,
        })
    }

    /// Over, as opposed to under way or yet to come.
    fn is_over(&self, id: AdmissionId) -> bool {
        let Some(sector) = self.tables.sectors.get(id.sector()) else {
            return self.is_closed(id.sector());
        };
        match id {
            AdmissionId::Append { first, .. } => {
                first < sector.segments || self.is_closed(id.sector())
            }
            AdmissionId::Repair(new) => {
                new.number < sector.next_number && !self.tables.admissions.contains(id)
            }
        }
    }

    fn owed(&self, place: Place) -> Option<Owed> {
        let holding =
            Some(&self.tables.holdings[place]).filter(|held| held.health != Health::Lost)?;
        let sector = &self.tables.sectors[holding.sector];
        let seat = sector.seat_at(place)?;
        let replica = seat.replica(holding.sector);
        let segments = Some(sector.sealed_at(place)).filter(|&sealed| sealed > 0)?;
        Some(Owed { replica, segments, commitment: seat.commitment, ends: sector.ends })
    }

    fn fate(&self, replica: ReplicaId) -> Fate {
        if self.may_hold_lost_data(replica.sector) {
            return Fate::Keep;
        }
        let seated = |sector: &&Sector| sector.seat_numbered(replica.number).is_some();
        if let Some(sector) = self.tables.sectors.get(replica.sector).filter(seated) {
            let closed = self.is_closed(replica.sector);
            return if closed { Fate::Closed { segments: sector.segments } } else { Fate::Keep };
        }
        let still_challenged = self.tables.frozen.get(replica.sector).filter(seated).is_some()
            || self.tables.fresh_departed.contains(replica);
        let is_retired = self.tables.retired.contains(replica);
        let released =
            !still_challenged && !is_retired && self.is_over(AdmissionId::Repair(replica));
        if released { Fate::Released } else { Fate::Keep }
    }
}

impl Answers<TermsOf> for Ledger {
    fn answer(&self, &TermsOf { admission, node }: &TermsOf) -> Option<Option<Terms>> {
        let is_known = self.tables.admissions.contains(admission) || self.is_over(admission);
        is_known.then(|| self.terms(admission, self.node_id(node)?))
    }
}

impl Answers<EndOf> for Ledger {
    fn answer(&self, &EndOf(admission): &EndOf) -> Option<()> {
        self.is_over(admission).then_some(())
    }
}

impl Answers<RepairsFor> for Ledger {
    fn answer(&self, asked: &RepairsFor) -> Option<Vec<Terms>> {
        let node = self.node_id(asked.node)?;
        let repairs = self.tables.nodes[node].repairs.iter().map(|&new| AdmissionId::Repair(new));
        let to_commit =
            repairs.filter(|&id| self.tables.admissions[id].candidates[0].progress.is_none());
        let terms: Vec<_> = to_commit.filter_map(|id| self.terms(id, node)).collect();
        terms.iter().any(|terms| !asked.known.contains(&terms.replica)).then_some(terms)
    }
}

impl Answers<Keeps> for Ledger {
    fn answer(&self, &Keeps { node, sector }: &Keeps) -> Option<bool> {
        let seats = self.tables.sectors.get(sector).into_iter().flat_map(|sector| sector.seats);
        let coming = self.running_repairs(sector).map(|repair| repair.candidates[0].node);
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

impl Answers<FateOf> for Ledger {
    fn answer(&self, FateOf(replicas): &FateOf) -> Option<Vec<Fate>> {
        Some(replicas.iter().take(PAGE_ITEMS).map(|&replica| self.fate(replica)).collect())
    }
}
