//! Inspections: verifiers fetch whole segments and say what they found.

use std::ops::Range;

use proof::{Dice, Seed};
use protocol::{Credits, Finding, NodeId, ReplicaId, Scope, SectorId, SegmentSet};

use super::damage::draw_segment;
use super::retired::Holder;
use crate::state::{Health, Inspection, Place, Seat, Subject};
use crate::{Ledger, judging};

/// A service inspection that verifiers cannot agree on makes way for a fresh one after this long.
const SERVICE_WINDOWS: u32 = 3;
/// However short windows are, verifiers need the time to try a node that never answers, and retry.
const LEAST_SERVICE_MS: u128 = 40_000;

impl Ledger {
    /// How many slots verifiers are given to agree on an inspection: a window, or more if it is short.
    pub(super) fn inspection_patience_slots(&self) -> u32 {
        let least = LEAST_SERVICE_MS.div_ceil(self.profile().slot_ms.into()) as u32;
        self.profile().window_slots.max(least)
    }

    /// Asks for all of a repaired replica. Its pay, and the bounty for making it, wait for that.
    pub(super) fn inspect_later(&mut self, replica: ReplicaId, bounty: Credits) {
        let segments = self.tables.sectors.at(replica.sector).segments;
        let inspection = self.inspection_of(Scope::Backlog, replica, 0..segments);
        let node = &mut self.tables.nodes[inspection.node];
        node.withheld += bounty;
        node.held.unchecked_segments += u64::from(segments);
        self.head.totals.repairs_unchecked += 1;
        self.request(inspection);
    }

    /// Whether a sector that has ended is kept for the decode of a repair, on which its node's
    /// pay depends. Verifiers have as long for that as for a redemption.
    pub(super) fn awaits_a_decode(&self, id: SectorId) -> bool {
        let sector = self.tables.sectors.at(id);
        let is_awaited = |seat: &Seat| {
            self.inspection(Scope::Backlog, seat.replica(id)).is_some()
                && !self
                    .tables
                    .holdings
                    .at(seat.place)
                    .is_due(self.head.window, self.profile().repair_after)
        };
        self.has_rules_11()
            && self.head.window < sector.ends.after(self.profile().redeem_windows)
            && sector.seats.iter().any(is_awaited)
    }

    /// Asks for one random segment from each node whose turn it is: every node once a window.
    pub(super) fn inspect_service(&mut self, part: u32, nodes: u32, seed: &Seed) {
        let (window, window_ms) = (self.head.window, self.profile().window().as_millis());
        let life = SERVICE_WINDOWS.max(LEAST_SERVICE_MS.div_ceil(window_ms) as u32);
        for id in (part..nodes).step_by(self.profile().window_slots as usize).map(NodeId) {
            if let Some((replica, since)) = self.tables.nodes[id].serving {
                let under_way = self.inspection(Scope::Service, replica).is_some();
                if under_way && window < since.after(life) {
                    continue;
                }
                self.tables.inspections.remove((Scope::Service, replica));
            }
            self.readmit_if_untestable(id);
            let inspection =
                self.pick_service(id, &mut Dice::new(seed, "service", &id.0.to_le_bytes()));
            self.tables.nodes[id].serving =
                inspection.as_ref().map(|asked| (asked.replica, window));
            inspection.into_iter().for_each(|inspection| self.request(inspection));
        }
    }

    /// A node that has stopped serving, and has no replica left to serve, could never show that it is
    /// mended. So it may be given work again, but its next failure shuts it out once more.
    fn readmit_if_untestable(&mut self, id: NodeId) {
        let node = &self.tables.nodes[id];
        let mut places = (0..node.positions).map(|position| Place { node: id, position });
        if node.refuses_to_serve(self.profile())
            && node.is_present()
            && places.all(|place| self.tables.holdings.at(place).health.is_lost())
        {
            self.tables.nodes[id].unserved = self.profile().repair_after.saturating_sub(1);
        }
    }

    fn pick_service(&self, id: NodeId, dice: &mut Dice) -> Option<Inspection> {
        let node = Some(&self.tables.nodes[id])
            .filter(|node| node.is_present() && node.proving.replicas > 0)?;
        let place = Place { node: id, position: dice.below(node.proving.replicas.into()) as u32 };
        let holding = self.tables.holdings.at(place);
        // A replica that is known to be damaged says nothing about the node's will to serve.
        let telling = holding.is_passing() || node.refuses_to_serve(self.profile());
        let sector = self.tables.sectors.at(holding.sector);
        let replica = sector.seat_at(place).filter(|_| telling)?.replica(holding.sector);
        let filling: SegmentSet = self.filling(holding.sector).into_iter().collect();
        let segment = draw_segment(dice, self.real_segments(replica) - filling)?;
        Some(self.inspection_of(Scope::Service, replica, segment..segment + 1))
    }

    /// An inspection of a replica as it is saved. The check of new bytes overrides what they change.
    pub(super) fn inspection_of(
        &self,
        scope: Scope,
        replica: ReplicaId,
        segments: Range<u32>,
    ) -> Inspection {
        let sector = self.tables.sectors.at(replica.sector);
        let holder =
            self.holder(replica).unwrap_or(Holder::seated(replica.sector, sector.seats[0]));
        // A replaced copy's tail is not sealed any further, so its node redeems that part by serving
        // it. But a seal that it committed and never showed must be decoded.
        let is_read = Scope::READS.contains(&scope) || scope == Scope::Backlog;
        let subject = if self.unsealed_segments(replica) > 0 && is_read {
            let tail = &self.tables.tails[replica.sector];
            let own = &tail.replicas[&replica.number];
            let mut sealed = own.sealed.clone();
            if scope == Scope::Backlog {
                sealed.extend(&own.unshown);
            }
            Subject::Unsealed { data: tail.data_roots.clone(), sealed }
        } else {
            Subject::Sealed
        };
        Inspection {
            scope,
            replica,
            serial: self.head.next_inspection,
            node: holder.node,
            seal: self.head.seals[sector.seal as usize],
            segments,
            sector_segments: sector.segments,
            data_root: sector.data_root,
            commitment: holder.commitment,
            placeholders: self.damage_of(replica).placeholders,
            requester: None,
            subject,
            findings: Vec::new(),
            stalemate_at: None,
            retries: 0,
        }
    }

    pub(super) fn request(&mut self, inspection: Inspection) {
        self.head.next_inspection += 1;
        self.tables.inspections.insert((inspection.scope, inspection.replica), inspection);
    }

    pub(super) fn cancel_reads_of(&mut self, replica: ReplicaId) {
        for scope in Scope::READS {
            self.tables.inspections.remove((scope, replica));
        }
    }

    pub(super) fn inspected(
        &mut self,
        seat: usize,
        key: (Scope, ReplicaId),
        serial: u64,
        finding: Finding,
    ) {
        let inspection = self.tables.inspections.get(key);
        if !inspection.is_some_and(|asked| asked.serial == serial && !asked.has_vote(seat)) {
            return;
        }
        let findings = &mut self.tables.inspections[key].findings;
        findings.push((seat, finding));
        let findings: Vec<_> = findings.iter().map(|(_, finding)| *finding).collect();
        let Some(finding) = judging::conclude(&findings, self.head.committee.one_honest()) else {
            return self.watch_for_stalemate(key);
        };
        let Some(inspection) = self.tables.inspections.remove(key) else { return };
        let sound = finding == Finding::Sound;
        let replica = inspection.replica;
        match inspection.scope {
            Scope::Repair => self.repair_inspected(replica, inspection.node, finding),
            Scope::Backlog => self.settle_backlog(&inspection, finding),
            Scope::Service => {
                let node = &mut self.tables.nodes[inspection.node];
                node.unserved = if sound { 0 } else { node.unserved.saturating_add(1) };
                self.settle_read(replica, inspection.segments.start, sound);
            }
            Scope::Recheck if self.holder(replica).is_none() => {
                if sound {
                    self.accept_offer(&inspection);
                }
            }
            // These segments were not drawn at random, so they say nothing of the node's others.
            Scope::Demand | Scope::Recheck => {
                self.settle_read(replica, inspection.segments.start, sound);
            }
            Scope::Retired => {}
            Scope::Seal => self.seal_inspected(&inspection, finding),
            Scope::Pad => self.pad_inspected(&inspection, finding),
        }
        if let Some(requester) = inspection.requester {
            self.extend_waiting_repair(replica.sector, requester);
        }
    }

    /// A replica that does not come may be behind a choked link, so its node can still redeem it.
    fn settle_backlog(&mut self, inspection: &Inspection, finding: Finding) {
        let Some(seat) = self.seat_of(inspection.replica) else {
            return self.settle_redemption(inspection, finding);
        };
        self.settle_unchecked(inspection, finding == Finding::Sound);
        match finding {
            Finding::Sound => self.release_superseded(inspection.replica.sector),
            Finding::Undelivered => self.set_health(seat.place, Health::GivenUp),
            Finding::Forged => self.set_health(seat.place, Health::Forfeited),
        }
    }

    /// Gives this replica's part of what its node had withheld to the node, or to the treasury.
    pub(super) fn settle_unchecked(&mut self, inspection: &Inspection, sound: bool) {
        let pay = self.take_withheld(inspection);
        self.settle_pay(inspection.node, pay, sound);
    }

    pub(super) fn settle_pay(&mut self, node: NodeId, pay: Credits, sound: bool) {
        if sound { self.tables.nodes[node].earnings += pay } else { self.credit_treasury(pay) }
    }

    /// A repair has lost its seat before its decode. If it can be redeemed, that decode settles its pay.
    pub(super) fn suspend_pay(&mut self, inspection: &Inspection) {
        let key = (inspection.node, inspection.replica);
        if !self.has_rules_11() || !self.tables.suspensions.contains(key) {
            return self.settle_unchecked(inspection, false);
        }
        let pay = self.take_withheld(inspection);
        self.head.escrow += pay;
        self.tables.suspended_pay.insert(key, pay);
    }

    fn take_withheld(&mut self, inspection: &Inspection) -> Credits {
        let node = &mut self.tables.nodes[inspection.node];
        let segments = u64::from(inspection.sector_segments);
        let pay = node.withheld.share(segments, node.held.unchecked_segments);
        node.withheld -= pay;
        node.held.unchecked_segments -= segments;
        self.head.totals.repairs_unchecked -= 1;
        pay
    }
}
