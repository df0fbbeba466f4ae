//! The invariants of pads, tails and fresh bytes.

use std::collections::{BTreeMap, BTreeSet};

use proof::{Commitment, SectorRoot};
use protocol::{Chain, LaneBatch, LaneId, NodeId, PadId, ReplicaId, Scope, SectorId};

use crate::state::{
    BatchKey, FreshBytes, FreshKey, MaskedSegment, PadUsage, PoolOf, Purpose, ReplicaTail, Tail,
};
use crate::{Lane, Ledger};

impl Ledger {
    pub(super) fn assert_tails(&self) {
        self.lanes().for_each(|lane| self.assert_lane(lane));
        self.assert_pads();
        self.assert_fresh();
        self.assert_checks_can_end();
        let mut masked_pages = 0;
        for (id, sector) in self.tables.sectors.iter() {
            for (index, seat) in sector.seats.iter().enumerate() {
                let unsealed = self.unsealed_segments(seat.replica(id));
                assert_eq!(unsealed, sector.unsealed[index].into(), "unsealed in {id}");
                let segments = sector.sealed_segments(index)..sector.segments;
                let batches = segments.flat_map(|segment| self.batches(id, segment));
                masked_pages += batches.map(|batch| u64::from(batch.pages)).sum::<u64>();
            }
        }
        assert_eq!(masked_pages, self.head.totals.masked_pages, "masked pages");
        self.tables.tails.iter().for_each(|(id, tail)| self.assert_tail(id, tail));

        let expiring: BTreeSet<_> = self.tables.batch_timers.keys().map(|(_, id)| id).collect();
        for id in self.tables.batches.keys().map(|key| key.sector) {
            assert!(self.tables.sectors.contains(id), "batches outlived {id}");
            assert!(
                self.tables.tails.contains(id) || expiring.contains(&id),
                "batches of {id} leak"
            );
        }
    }

    /// A lane's chain is the batches that are listed, and all that it could still get is paid for.
    fn assert_lane(&self, lane: &Lane) {
        let id @ LaneId { sector: sector_id, segment } = lane.terms.id;
        let (sector, is_used) = (self.tables.sectors.at(sector_id), lane.chain.batches > 0);
        assert!(self.tables.open.contains(sector_id), "{id:?} is in a closed sector");
        assert_eq!(sector.segments, segment + u32::from(is_used), "{id:?} is not the last segment");
        assert_eq!(self.filling(sector_id), is_used.then_some(segment), "{id:?} may be sealed");
        let takes_no_tip =
            lane.stranded.is_some() && lane.excluded.len() == self.committee().verifiers.len();
        assert!(
            lane.terms.committee == *self.committee() || takes_no_tip,
            "{id:?} outlived its committee"
        );
        let nodes = sector.seats.map(|seat| self.tables.nodes[seat.node()].key);
        assert_eq!(lane.terms.nodes.each_ref().map(|it| it.peer.key), nodes, "nodes of {id:?}");

        let link = |chain: Chain, batch: proof::Batch| {
            let key = BatchKey { sector: sector_id, segment, first_page: batch.first_page };
            let commitments = self.tables.batches[key].commitments;
            chain.then(id, &self.layout(), &LaneBatch { batch, is_last: false, commitments })
        };
        let listed = self.batches(sector_id, segment).into_iter().try_fold(Chain::EMPTY, link);
        assert_eq!(listed, Some(lane.chain), "chain of {id:?}");

        let is_awaited = lane.ends_sector
            || lane.demand.is_some()
            || !lane.tips.is_empty()
            || !lane.excluded.is_empty()
            || self.head.is_handover_due
            || self.tables.leases.get(sector.owner).map(|lease| lease.id) != lane.terms.lease;
        assert!(lane.is_frozen || !is_awaited, "{id:?} should be frozen");
        assert!(lane.tips.len() < self.committee().quorum(), "{id:?} should be closed");

        let free_pages = self.layout().shared_pages() - lane.chain.end_page;
        assert!(lane.fees >= self.profile().batch_fee().times(free_pages), "fees of {id:?}");
        let price = self.profile().price(1, sector.ends.0.saturating_sub(self.head.window.0));
        let is_prepaid = lane.unused.map(|unused| unused.price >= price);
        assert_eq!(is_prepaid, (!is_used).then_some(true), "price of {id:?}");
    }

    /// A pad is lent exactly while one segment needs it.
    fn assert_pads(&self) {
        let mut needed = BTreeMap::<(NodeId, PadId), PadUsage>::new();
        let mut need = |node, pad, replica: ReplicaId, segment| {
            let seal = self.head.seals[self.tables.sectors.at(replica.sector).seal as usize];
            assert_eq!(self.pad(node, pad).map(|pad| pad.seal), Some(seal), "pad of {replica}");
            let earlier = needed.insert((node, pad), PadUsage::Lent { replica, segment });
            assert!(earlier.is_none(), "pad {pad} of node {node} is lent twice");
        };
        for (sector, tail) in self.tables.tails.iter() {
            for (&number, ReplicaTail { node, masked, sealed, .. }) in &tail.replicas {
                for (&segment, masked) in masked {
                    let replica = ReplicaId { sector, number };
                    let usage = self.pad(*node, masked.pad).map(|pad| pad.usage);
                    let may_return = self.has_rules_12() && (segment as usize) < sealed.len();
                    if !may_return || usage == Some(PadUsage::Lent { replica, segment }) {
                        need(*node, masked.pad, replica, segment);
                    }
                    let is_drawn =
                        self.tables.fresh.contains(FreshKey::masked(*node, replica, segment));
                    let is_checked = usage.is_some_and(|it| it != PadUsage::Unchecked);
                    assert!(is_checked || !is_drawn, "{replica} is drawn without its pad");
                }
            }
        }
        for Lane { terms, .. } in self.lanes().filter(|lane| lane.unused.is_some()) {
            for (index, seat) in self.tables.sectors.at(terms.id.sector).seats.iter().enumerate() {
                need(
                    seat.node(),
                    terms.nodes[index].pad,
                    terms.id.replica(index),
                    terms.id.segment,
                );
            }
        }

        let mut lent = BTreeMap::new();
        let mut unchecked = 0;
        for (PoolOf(node), pool) in self.tables.pads.iter() {
            assert!(pool.pads.len() <= self.profile().max_pads as usize, "pads of node {node}");
            for (&id, pad) in &pool.pads {
                lent.extend(pad.is_lent().then_some(((node, id), pad.usage)));
                unchecked += usize::from(pad.usage == PadUsage::Unchecked);
            }
        }
        assert_eq!(lent, needed, "lent pads");
        assert_eq!(unchecked, self.inspections(Scope::Pad, ReplicaId::FIRST).count(), "unchecked");
    }

    /// Every segment of every seated replica is in the roster or is fresh.
    fn assert_fresh(&self) {
        let tables = &self.tables;
        for (id, sector) in tables.sectors.iter().filter(|(_, sector)| sector.segments > 0) {
            for (index, seat) in sector.seats.iter().enumerate() {
                let (node, replica) = (seat.node(), seat.replica(id));
                let mut covered = self.as_window_opened(id).sealed_at(seat.place);
                while let Some(entry) = tables.fresh.get(FreshKey::sealed(node, replica, covered))
                    && let FreshBytes::Sealed { end, .. } = entry.bytes
                {
                    covered = end;
                }
                assert_eq!(covered, sector.sealed_segments(index), "{replica} is unchallenged");
                for segment in covered..sector.segments {
                    let entry = tables.fresh.get(FreshKey::masked(node, replica, segment));
                    assert!(entry.is_some_and(|it| it.until.is_none()), "tail of {replica}");
                }
            }
        }
        for FreshKey { replica, first_segment, is_masked, .. } in tables.fresh.keys() {
            let tail = self.replica_tail(replica);
            let is_kept = tail.is_some_and(|tail| tail.masked.contains_key(&first_segment));
            assert!(is_kept || !is_masked, "{replica} is drawn for what it may delete");
        }
    }

    /// Whatever a seal still waits for has been asked of the verifiers.
    fn assert_checks_can_end(&self) {
        let mut challenged: BTreeSet<_> = self.tables.debuts.keys().map(|(_, it)| it).collect();
        for round in self.rounds() {
            if let Purpose::FirstChallenge(debuts) = &round.purpose {
                challenged.extend(debuts.values().map(|debut| debut.replica));
            }
        }
        let mut checks = Vec::new();
        for (sector, tail) in self.tables.tails.iter() {
            for (&number, replica) in &tail.replicas {
                checks.extend(
                    replica.check.as_ref().map(|it| (Scope::Seal, sector, number, it.progress)),
                );
            }
        }
        let mut inspected = BTreeSet::new();
        for (scope, sector, number, progress) in checks {
            let replica = ReplicaId { sector, number };
            assert!(progress.challenged || challenged.contains(&replica), "{replica} has no round");
            inspected.extend((!progress.inspected).then_some((scope, replica)));
        }
        let asked = self.tables.inspections.keys();
        let asked = asked.filter(|(scope, _)| *scope == Scope::Seal);
        assert_eq!(asked.collect::<BTreeSet<_>>(), inspected, "inspections of tails");
    }

    fn assert_tail(&self, id: SectorId, tail: &Tail) {
        let sector = self.tables.sectors.at(id);
        let is_open = self.tables.open.contains(id);
        assert_eq!(SectorRoot::of(&tail.data_roots), sector.data_root, "data root of {id}");
        assert_eq!(tail.data_roots.len(), sector.segments as usize, "segments of {id}");
        assert!(tail.filling().is_none() || self.tables.lanes.contains(id), "{id} fills no lane");

        let mut needs_timer = !is_open && tail.replicas.values().all(|it| it.masked.is_empty());
        for (&number, replica_tail) in &tail.replicas {
            let replica = ReplicaId { sector: id, number };
            for &segment in replica_tail.masked.keys() {
                let root = self.layout().data_root(&self.batches(id, segment));
                assert_eq!(root, tail.data_roots[segment as usize], "batches of {replica}");
            }
            let Some(holder) = self.holder(replica) else {
                needs_timer |= !replica_tail.masked.is_empty();
                continue;
            };
            let kept = replica_tail.sealed_segments() + self.unsealed_segments(replica);
            assert_eq!(kept, sector.segments, "{replica} may delete a segment");
            assert_eq!(Commitment::of(&replica_tail.sealed), holder.commitment, "{replica}");
            needs_timer |= replica_tail.masked.len() > replica_tail.unsealed().count();

            let Some(place) = holder.place else { continue };
            let is_committed = replica_tail.unsealed().next().is_some_and(|it| it.commit.is_some());
            let is_paused = self.head.slots < replica_tail.retry_from;
            let is_checked = replica_tail.check.is_some();
            assert_eq!(is_committed && !is_paused, is_checked, "check of {replica}");
            needs_timer |= is_committed && is_paused;
            let is_overdue = replica_tail.is_overdue(self.head.slots, tail.filling());
            assert!(
                !is_overdue || !self.tables.holdings.at(place).is_passing(),
                "{replica} passes"
            );
            let is_running =
                |it: &MaskedSegment| it.commit.is_none() && self.head.slots < it.overdue_from;
            needs_timer |= is_overdue || replica_tail.unsealed().any(is_running);
        }
        let has_timer = || self.tables.tail_timers.keys().any(|(_, sector)| sector == id);
        assert!(!needs_timer || has_timer(), "{id} will never be reviewed");
    }
}
