//! Demands: a node can tell labs and repairers from verifiers, so whoever it refuses has verifiers
//! fetch the segment. Whatever passes that inspection is in an honest verifier's hands, for collection.

use protocol::{LaneId, PublicKey, REPLICAS, Rejection, ReplicaId, Scope, SectorId};

use super::require;
use super::retired::Holder;
use crate::Ledger;
use crate::state::{Inspection, Requester};

/// Verifiers look at every open demand, so an owner's fee doubles with each so many of them, and
/// repairers wait while so many of theirs are open.
const DEMANDS_PER_DOUBLING: usize = 256;
const MAX_DOUBLINGS: usize = 40;
/// A repairer pays nothing, so it has a quota. This leaves room to ask again for what went astray.
const DEMANDS_PER_REPAIRED_SEGMENT: u32 = 3;

impl Ledger {
    /// Each holder is asked for one segment at a time.
    pub(super) fn demand(
        &mut self,
        author: PublicKey,
        id: SectorId,
        segment: u32,
    ) -> Result<(), Rejection> {
        let repair = self.repair_by(author, id);
        if repair.is_none() {
            self.own_sector(author, id)?;
        }
        let lane = self.lane(LaneId { sector: id, segment });
        require(lane.is_none_or(|lane| lane.demand.is_none()), Rejection::Busy)?;
        let has_lane = lane.is_some();
        // A receipt may have run ahead of the ledger.
        let holders = match lane.is_some_and(|lane| lane.unused.is_some()) {
            true => REPLICAS,
            false => self.holders_to_ask(id, segment, repair.is_some())?.len(),
        };
        if let Some(repair) = repair {
            self.check_demand_quota(repair)?;
            self.tables.repairs[repair].demands += 1;
        } else {
            let doublings = self.demand_doublings();
            let fee = self.profile().prices.refusal_fee.times((holders as u64) << doublings);
            self.debit(author, fee)?;
            self.credit_treasury(fee);
        }
        let requester =
            Requester { key: author, since: self.head.tick, is_repairer: repair.is_some() };
        // Verifiers read whole segments, so this one's contents must be final.
        match has_lane {
            true => self.freeze_lane(id).demand = Some(requester),
            false => self.ask_holders(id, segment, requester),
        }
        Ok(())
    }

    pub(super) fn ask_holders(&mut self, id: SectorId, segment: u32, requester: Requester) {
        for replica in self.holders_to_ask(id, segment, requester.is_repairer).unwrap_or_default() {
            let inspection = self.inspection_of(Scope::Demand, replica, segment..segment + 1);
            self.request(Inspection { requester: Some(requester), ..inspection });
        }
    }

    fn holders_to_ask(
        &self,
        id: SectorId,
        segment: u32,
        is_repairer: bool,
    ) -> Result<Vec<ReplicaId>, Rejection> {
        // Rechecks keep asking a holder that has failed, so a repairer need not wait for it again.
        let could_serve = |holder: &Holder| {
            let has_failed = self.damage_of(holder.replica).confirmed.contains(segment);
            self.is_present(holder.node)
                && self.real_segments(holder.replica).contains(segment)
                && !(has_failed && is_repairer)
        };
        let holders = self.holders(id).filter(could_serve);
        let mut replicas: Vec<_> = holders.map(|holder| holder.replica).collect();
        require(!replicas.is_empty(), Rejection::NotFound)?;
        replicas.retain(|&replica| self.inspection(Scope::Demand, replica).is_none());
        require(!replicas.is_empty(), Rejection::Busy)?;
        Ok(replicas)
    }

    fn demand_doublings(&self) -> usize {
        let open = self.inspections(Scope::Demand, ReplicaId::FIRST).count();
        (open / DEMANDS_PER_DOUBLING).min(MAX_DOUBLINGS)
    }

    /// Whether this is a repairer's demand that will apply.
    pub(super) fn is_repairers_demand(&self, key: PublicKey, id: SectorId, segment: u32) -> bool {
        self.repair_by(key, id).is_some_and(|new| {
            self.holders_to_ask(id, segment, true).is_ok() && self.check_demand_quota(new).is_ok()
        })
    }

    /// The repair of this sector that the node with this key has yet to commit.
    fn repair_by(&self, key: PublicKey, sector: SectorId) -> Option<ReplicaId> {
        let node = self.as_node(key).ok()?;
        let mut repairs = self.running_repairs(sector);
        repairs.find(|(_, it)| it.node == node && it.progress.is_none()).map(|(new, _)| new)
    }

    /// Only repairers' own demands make them wait, or a payer could hold up every repair with its own.
    fn check_demand_quota(&self, new: ReplicaId) -> Result<(), Rejection> {
        let open = self.inspections(Scope::Demand, ReplicaId::FIRST).filter_map(|it| it.requester);
        let of_repairers = open.filter(|requester| requester.is_repairer).count();
        require(of_repairers < DEMANDS_PER_DOUBLING, Rejection::Busy)?;
        let quota = DEMANDS_PER_REPAIRED_SEGMENT * self.tables.sectors.at(new.sector).segments;
        require(self.tables.repairs[new].demands < quota, Rejection::Unauthorised)
    }

    /// The last holder could serve each segment just in time, and so outlast every repair. The time
    /// that it takes is therefore not counted against the repairer.
    pub(super) fn extend_waiting_repair(&mut self, sector: SectorId, requester: Requester) {
        if self.passing_replicas(sector) <= 1
            && let Some(repair) = self.repair_by(requester.key, sector)
        {
            let waited =
                (self.head.tick.0 - requester.since.0).min(self.profile().window_slots.into());
            let expires = &mut self.tables.repairs[repair].expires;
            *expires = expires.after(waited as u32);
        }
    }
}
