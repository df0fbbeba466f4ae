//! Demands: a node can tell labs from verifiers, so an owner whom it refuses has verifiers fetch
//! the segment. Whatever passes that inspection is in an honest verifier's hands, for collection.

use protocol::{PublicKey, Rejection, ReplicaId, Scope, SectorId};

use super::require;
use super::roster::Cause;
use crate::Ledger;
use crate::state::{Health, Seat};

/// Verifiers look at every open demand, so the fee doubles with each so many of them.
const DEMANDS_PER_DOUBLING: usize = 256;
const MAX_DOUBLINGS: usize = 40;

impl Ledger {
    /// Each replica is asked for one segment at a time.
    pub(super) fn demand(
        &mut self,
        owner: PublicKey,
        id: SectorId,
        segment: u32,
    ) -> Result<(), Rejection> {
        let sector = self.own_sector(owner, id)?;
        require(segment < sector.segments, Rejection::NotFound)?;
        let could_serve = |seat: &&Seat| {
            self.is_present(seat.node()) && self.tables.holdings[seat.place].health != Health::Lost
        };
        let mut replicas: Vec<_> =
            sector.seats.iter().filter(could_serve).map(|seat| seat.replica(id)).collect();
        require(!replicas.is_empty(), Rejection::NotFound)?;
        replicas.retain(|&replica| self.inspection(Scope::Demand, replica).is_none());
        require(!replicas.is_empty(), Rejection::Busy)?;

        let open = self.inspections(Scope::Demand, ReplicaId::FIRST);
        let doublings = (open.count() / DEMANDS_PER_DOUBLING).min(MAX_DOUBLINGS);
        let fee = self.profile().prices.refusal_fee.times((replicas.len() as u64) << doublings);
        self.debit(owner, fee)?;
        self.credit_treasury(fee);
        for replica in replicas {
            self.request(self.inspection_of(Scope::Demand, replica, segment..segment + 1));
        }
        Ok(())
    }

    /// The owner chose the segment, and may know that it has rotted. So this says nothing of the
    /// node's other replicas. One that is new in this window has no pay to lose yet.
    pub(super) fn settle_demand(&mut self, seat: Seat, served: bool) {
        if !served && seat.place.position < self.tables.nodes[seat.node()].proving.replicas {
            self.record_miss(seat.place, Cause::Unserved);
        }
    }
}
