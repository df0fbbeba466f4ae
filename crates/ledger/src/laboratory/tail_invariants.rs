//! The invariants of pads, tails and fresh bytes.

use std::collections::{BTreeMap, BTreeSet};

use proof::{Commitment, SectorRoot};
use protocol::{NodeId, PadId, ReplicaId, Scope, SectorId};

use crate::Ledger;
use crate::state::{FreshBytes, FreshKey, PadUsage, PoolOf, Purpose, ReplicaTail, Tail};

impl Ledger {
    pub(super) fn assert_tails(&self) {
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

    /// A pad is lent exactly while one segment needs it.
    fn assert_pads(&self) {
        let mut needed = BTreeMap::<(NodeId, PadId), PadUsage>::new();
        let mut need = |node, pad, replica: ReplicaId, segment| {
            let seal = self.head.seals[self.tables.sectors[replica.sector].seal as usize];
            assert_eq!(self.pad(node, pad).map(|pad| pad.seal), Some(seal), "pad of {replica}");
            let earlier = needed.insert((node, pad), PadUsage::Lent { replica, segment });
            assert!(earlier.is_none(), "pad {pad} of node {node} is lent twice");
        };
        for (sector, tail) in self.tables.tails.iter() {
            for (&number, ReplicaTail { node, masked, .. }) in &tail.replicas {
                for (&segment, masked) in masked {
                    need(*node, masked.pad, ReplicaId { sector, number }, segment);
                }
            }
        }
        for (sector, append) in self.tables.batch_appends.iter() {
            assert!(self.tables.open.contains(sector), "{sector} is closed with an append");
            for (number, copy) in (0..).zip(append.copies).filter(|_| append.starts_segment()) {
                need(copy.node, copy.pad, ReplicaId { sector, number }, append.placed.segment);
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

    /// Whatever an append or a seal still waits for has been asked of the verifiers.
    fn assert_checks_can_end(&self) {
        let mut challenged: BTreeSet<_> = self.tables.debuts.keys().map(|(_, it)| it).collect();
        for round in self.rounds() {
            if let Purpose::FirstChallenge(debuts) = &round.purpose {
                challenged.extend(debuts.values().map(|debut| debut.replica));
            }
        }
        let mut checks = Vec::new();
        for (sector, append) in self.tables.batch_appends.iter() {
            for (number, copy) in (0..).zip(append.copies) {
                let replica = ReplicaId { sector, number };
                assert!(copy.has_passed || challenged.contains(&replica), "{replica} has no round");
            }
        }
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
        let sector = &self.tables.sectors[id];
        let is_open = self.tables.open.contains(id);
        assert_eq!(SectorRoot::of(&tail.data_roots), sector.data_root, "data root of {id}");
        assert_eq!(tail.data_roots.len(), sector.segments as usize, "segments of {id}");
        assert!(tail.filling().is_none() || is_open, "{id} is closed and filling");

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
            let is_overdue = replica_tail.is_overdue(self.head.slots);
            assert!(!is_overdue || !self.tables.holdings[place].is_passing(), "{replica} passes");
            needs_timer |= is_overdue || replica_tail.unsealed().any(|it| it.commit.is_none());
        }
        let has_timer = || self.tables.tail_timers.keys().any(|(_, sector)| sector == id);
        assert!(!needs_timer || has_timer(), "{id} will never be reviewed");
    }
}
