//! Recomputes from the records all that the rules keep up step by step.

use std::collections::BTreeSet;

use proof::SectorRoot;
use protocol::{Credits, NodeId, REPLICAS, ReplicaId, Scope};

use crate::Ledger;
use crate::state::{Node, Place, Purpose, RetiredKind, Roster, Urgency};

impl Ledger {
    /// Panics unless credit is conserved, escrow covers exactly what is still owed, and every
    /// count and cross-reference agrees with the records. It reads the whole ledger for each node.
    pub fn assert_invariants(&self) {
        self.assert_money();
        self.assert_sectors();
        self.assert_copysets();
        self.assert_damage();
        self.assert_tails();
        self.assert_suspensions();
        self.tables.nodes.iter().for_each(|(id, node)| self.assert_node(id, node));
    }

    /// Suspended collateral is always settled in the end, and its node may keep the copy until then.
    fn assert_suspensions(&self) {
        let tables = &self.tables;
        for ((node, replica), suspension) in tables.suspensions.iter() {
            let seat =
                self.seat_of(replica).filter(|_| tables.kept_for_proof.contains(replica.sector));
            let holder = tables.retired.get(replica).map(|it| it.node).or(seat.map(|it| it.node()));
            assert_eq!(holder, Some(node), "{replica} was released with its collateral suspended");
            let timer = (suspension.until, replica.sector);
            assert!(tables.suspension_timers.contains(timer), "{replica} is suspended for ever");
        }
        for (id, node) in tables.nodes.iter() {
            let own = tables.suspensions.iter().filter(|((node, _), _)| *node == id);
            let sum: Credits = own.map(|(_, suspension)| suspension.amount).sum();
            assert_eq!(sum, node.suspended, "suspended collateral of node {id}");
            assert!(!node.has_left() || sum == Credits::ZERO, "node {id} left its collateral");
            for &replica in &node.redeeming {
                assert!(tables.suspensions.contains((id, replica)), "{replica} is redeemed twice");
                assert!(self.inspection(Scope::Backlog, replica).is_some(), "{replica} is unasked");
            }
        }
    }

    fn assert_money(&self) {
        let (tables, profile) = (&self.tables, self.profile());
        let nodes = || tables.nodes.iter().map(|(_, node)| node);
        let in_accounts: Credits = tables.accounts.iter().map(|(_, balance)| *balance).sum();
        let with_nodes: Credits =
            nodes().map(|n| n.collateral + n.suspended + n.earnings + n.withheld).sum();
        assert_eq!(in_accounts + with_nodes + self.head.escrow, self.head.supply, "supply");

        let this_window = nodes().map(|node| {
            profile.prices.segment_window.times(node.proving.segments - node.faulty.segments)
        });
        let later_windows = tables.sectors.iter().map(|(_, sector)| {
            profile.price(sector.segments, sector.ends.0.saturating_sub(self.head.window.0))
        });
        let lanes =
            self.lanes().map(|it| it.fees + it.unused.map_or(Credits::ZERO, |it| it.held()));
        let placing =
            self.rounds().filter(|round| matches!(round.purpose, Purpose::Placement { .. }));
        let fees = placing.map(|_| profile.prices.open_fee);
        let debts = tables.debts.iter().map(|(_, debt)| debt.segment_windows);
        let made_up = tables.arrears.iter().map(|(_, arrears)| arrears.made_up_segment_windows);
        let delayed = debts.chain(made_up).map(|it| profile.prices.segment_window.times(it));
        let delayed = delayed.chain(tables.suspended_pay.iter().map(|(_, pay)| *pay));
        let owed: Credits =
            this_window.chain(later_windows).chain(lanes).chain(fees).chain(delayed).sum();
        assert_eq!(owed, self.head.escrow, "escrow");
    }

    fn assert_sectors(&self) {
        let (tables, totals) = (&self.tables, &self.head.totals);
        let saved = || tables.sectors.iter().filter(|(_, sector)| sector.segments > 0);
        assert_eq!(saved().count() as u64, totals.saved_sectors, "sectors");
        let short = saved().filter(|(id, _)| self.is_under_replicated(*id));
        assert_eq!(short.count() as u64, totals.under_replicated, "under-replicated");
        assert_eq!(tables.endings.len(), tables.sectors.len(), "endings");
        for (id, sector) in tables.sectors.iter() {
            let operators = sector.seats.iter().map(|seat| tables.nodes[seat.node()].operator);
            assert_eq!(operators.collect::<BTreeSet<_>>().len(), REPLICAS, "operators of {id}");
            assert!(tables.endings.contains((sector.ends, id)), "end of {id}");
            let is_repaired = self.running_repairs(id).next().is_some();
            assert!(self.head.window <= sector.ends || !is_repaired, "{id} is repaired too late");
            assert!(sector.segments > 0 || tables.open.contains(id), "{id} is closed and empty");
        }
        for (id, roots) in tables.data_roots.iter() {
            let data_root = tables.sectors.get(id).map(|sector| sector.data_root);
            assert_eq!(Some(SectorRoot::of(roots)), data_root, "data roots of {id}");
            assert!(!tables.tails.contains(id), "{id} has its data roots twice");
        }
        for replica in tables.repair_queue.keys().map(|turn| self.replica_with(turn)) {
            assert!(self.attempts(replica).next().is_none(), "{replica} is queued and under way");
        }
        for new in tables.repairs.keys() {
            assert!(!tables.open.contains(new.sector), "{new} is a repair of an open sector");
        }
        let unchecked = tables.inspections.keys().filter(|(scope, _)| *scope == Scope::Backlog);
        let redeeming: usize = tables.nodes.iter().map(|(_, node)| node.redeeming.len()).sum();
        assert_eq!((unchecked.count() - redeeming) as u64, totals.repairs_unchecked, "backlog");
    }

    fn assert_copysets(&self) {
        let tables = &self.tables;
        let rotating = tables.rotations.iter().flat_map(|(_, it)| it.copysets.values().copied());
        let unfinished = tables.copysets.iter().filter(|(_, it)| it.unplaced > 0).map(|it| it.0);
        assert_eq!(rotating.collect::<BTreeSet<_>>(), unfinished.collect(), "rotations");
        let mut members = BTreeSet::new();
        for (id, copyset) in tables.copysets.iter() {
            let size = copyset.sectors.len() as u32 + copyset.unplaced;
            assert!((1..=self.profile().copyset_sectors).contains(&size), "size of {id:?}");
            members.extend(copyset.sectors.iter().map(|&sector| (sector, id)));
        }
        let sectors = tables.sectors.iter().filter_map(|(id, sector)| Some((id, sector.copyset?)));
        assert_eq!(members, sectors.collect(), "members of copysets");

        let succeeding: BTreeSet<_> = tables.successions.keys().map(|(_, id)| id).collect();
        for turn in tables.repair_queue.keys().filter(|it| it.urgency == Urgency::WithSuccessor) {
            let replica = self.replica_with(turn);
            let copyset = tables.sectors.at(replica.sector).copyset;
            assert!(
                copyset.is_some_and(|id| succeeding.contains(&id)),
                "{replica} waits for nobody"
            );
        }
    }

    fn assert_damage(&self) {
        for (id, damage) in self.tables.damage.iter() {
            let holders: Vec<_> = self.holders(id).collect();
            for (&number, damage) in &damage.replicas {
                let holder = holders.iter().find(|holder| holder.replica.number == number);
                let place = holder.expect("damage is recorded only for holders").place;
                let is_passing = place.is_some_and(|it| self.tables.holdings.at(it).is_passing());
                assert!(damage.unreadable.is_empty() || !is_passing, "{id} passes unreadable");
                assert!((damage.confirmed - damage.unreadable).is_empty(), "confirmed in {id}");
            }
        }
        for asked in self.inspections(Scope::Recheck, ReplicaId::FIRST) {
            assert!(
                self.tables.sectors.contains(asked.replica.sector),
                "an offer outlived its sector"
            );
        }
        for replica in self.tables.retired.keys() {
            let sector = self.tables.sectors.at(replica.sector);
            assert!(sector.seat_numbered(replica.number).is_none(), "{replica} is seated");
        }
    }

    fn assert_node(&self, id: NodeId, node: &Node) {
        let tables = &self.tables;
        let (mut held, mut promised, mut failing) = (Roster::default(), 0, 0);
        let mut replicas = node.repairs.len() as u32;
        for (sector_id, sector) in tables.sectors.iter() {
            let Some(seat) = sector.seats.iter().find(|seat| seat.node() == id) else { continue };
            replicas += 1;
            let open = tables.open.contains(sector_id);
            promised +=
                u64::from(if open { self.profile().sector_segments } else { sector.segments });
            if sector.segments > 0 {
                let holding = tables.holdings.at(seat.place);
                assert_eq!(holding.sector, sector_id, "holding of node {id}");
                let is_closing = tables.lanes.get(sector_id).is_some_and(|lane| lane.ends_sector);
                assert!(
                    holding.is_passing() || !open || is_closing,
                    "{sector_id} is open after a fault"
                );
                let unchecked = self.inspection(Scope::Backlog, seat.replica(sector_id)).is_some();
                held.replicas += 1;
                held.segments += u64::from(sector.sealed_at(seat.place));
                held.unchecked_segments += u64::from(if unchecked { sector.segments } else { 0 });
                failing += u32::from(!holding.is_passing());
            }
        }
        promised += node
            .repairs
            .iter()
            .map(|new| u64::from(tables.sectors.at(new.sector).segments))
            .sum::<u64>();
        assert_eq!((held, promised, failing), (node.held, node.promised_segments, node.failing));
        let retired = || tables.retired.iter().filter(|(_, it)| it.node == id);
        assert!(!node.has_left() || retired().next().is_none(), "node {id} left with a copy");
        let (kept, offered): (Vec<_>, Vec<_>) =
            retired().partition(|(_, it)| it.kind == RetiredKind::Replaced);
        let sizes = kept.iter().map(|(it, _)| u64::from(tables.sectors.at(it.sector).segments));
        assert_eq!(sizes.sum::<u64>(), node.retired_segments, "retired on node {id}");
        assert_eq!(offered.len() as u32, node.offered_copies, "offered by node {id}");
        let handed_over = retired().filter(|(_, it)| it.handed_over);
        assert_eq!(handed_over.count() as u32, node.handed_over, "handed over by node {id}");
        assert_eq!(replicas, node.promised_replicas, "replicas promised by node {id}");
        assert!(held.unchecked_segments > 0 || node.withheld == Credits::ZERO, "stranded pay");
        let mut debts = self.debts_of(id);
        assert!(
            debts.all(|(_, it)| it.first_window().is_some_and(|at| self.is_delayed(id, at))),
            "an early verdict"
        );
        for (replica, debt) in self.debts_of(id) {
            let can_be_sealed =
                self.seat_of(replica).is_some() && self.unsealed_segments(replica) > 0;
            let can_end =
                if debt.awaits_sealed.is_some() { can_be_sealed } else { debt.awaits_sweep };
            assert!(can_end, "nothing will settle the debt of {replica}");
        }
        assert!(!node.has_left() || !tables.arrears.contains(id), "node {id} left in debt");

        let departed = tables.departed.keys().filter(|place| place.node == id).count() as u32;
        assert_eq!(node.positions, held.replicas + departed, "positions of node {id}");
        let proving = (0..node.proving.replicas).map(|position| {
            let place = Place { node: id, position };
            let sector = self.as_window_opened(tables.holdings.at(place).sector);
            assert!(sector.seat_at(place).is_some(), "node {id} is challenged on another's seat");
            u64::from(sector.earning_at(place, self.head.window))
        });
        assert_eq!(proving.sum::<u64>(), node.proving.segments, "roster of node {id}");
    }
}
