//! Inspections that 2f+1 verifiers have voted on without deciding, while the others stay silent.
//!
//! Some verifiers got the bytes and some did not. The node may have chosen that, but one bad link
//! and f liars look the same. So a stalemate is ended without a fault, and without a pass.

use crate::protocol::{Finding, ReplicaId, Scope};

use crate::Ledger;
use crate::state::{Health, Inspection};

/// Inspections in the other scopes end with their append, seal or repair, or give way to the next.
const SCOPES: [Scope; 4] = [Scope::Demand, Scope::Recheck, Scope::Pad, Scope::Backlog];
/// How often a repaired replica is asked for again before it is replaced. Each wait is twice the last.
const BACKLOG_RETRIES: u32 = 3;

impl Ledger {
    pub(super) fn watch_for_stalemate(&mut self, key @ (scope, replica): (Scope, ReplicaId)) {
        let patience = self.inspection_patience_slots();
        let inspection = &mut self.tables.inspections[key];
        let at = self.head.slots.after(patience << inspection.retries.min(BACKLOG_RETRIES));
        if SCOPES.contains(&scope) && inspection.findings.len() == self.head.committee.quorum() {
            inspection.stalemate_at = Some(at);
            self.tables.stalemate_timers.insert((at, replica.sector), ());
        }
    }

    pub(super) fn end_stalemates(&mut self) {
        let now = self.head.slots;
        for ((_, sector), ()) in self.tables.stalemate_timers.remove_while(|(at, _)| at <= now) {
            let in_sector = SCOPES.into_iter().flat_map(|scope| {
                let onwards = self.inspections(scope, ReplicaId { sector, number: 0 });
                onwards.take_while(move |it| it.replica.sector == sector)
            });
            let stale = in_sector.filter(|it| it.stalemate_at.is_some_and(|at| at <= now));
            for key in stale.map(|it| (it.scope, it.replica)).collect::<Vec<_>>() {
                if let Some(inspection) = self.tables.inspections.remove(key) {
                    self.end_stalemate(inspection);
                }
            }
        }
    }

    /// A read is simply dropped, so that the next demand or recheck can be made.
    fn end_stalemate(&mut self, inspection: Inspection) {
        match inspection.scope {
            Scope::Backlog => self.retry_decode(inspection),
            Scope::Pad => self.pad_inspected(&inspection, Finding::Undelivered),
            _ => {
                if let Some(requester) = inspection.requester {
                    self.extend_waiting_repair(inspection.replica.sector, requester);
                }
            }
        }
    }

    /// A redemption is retried until its suspension ends. A repaired replica is at last treated as
    /// given up, so that the sector gets one that can be checked, and its node can still redeem it.
    fn retry_decode(&mut self, mut inspection: Inspection) {
        match self.seat_of(inspection.replica) {
            Some(seat) if inspection.retries >= BACKLOG_RETRIES => {
                self.settle_unchecked(&inspection, false);
                self.set_health(seat.place, Health::GivenUp);
            }
            _ => {
                inspection.findings.retain(|(_, finding)| *finding != Finding::Undelivered);
                inspection.retries += 1;
                inspection.stalemate_at = None;
                // It keeps its serial, so that a slow verifier goes on with its decode.
                self.tables.inspections.insert((inspection.scope, inspection.replica), inspection);
            }
        }
    }
}
