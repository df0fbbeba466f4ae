//! Answers for people: status and verdicts.

use protocol::calls::faults::{Faults, FaultsOf};
use protocol::calls::report::{
    Custody, CustodyOf, GetStatus, HistoryOf, Keeper, NodeStatus, PaySlip, RecentWindows, Repairs,
    Standing, Status, StatusOf, Verdict, VerdictPage, VerdictsOf, WindowSummary,
};
use protocol::{NodeId, Window};

use super::Answers;
use crate::Ledger;
use crate::state::{Node, Seat};

/// A page of verdicts ends with the window that takes it past this many.
const VERDICTS_PER_PAGE: usize = 16_384;

fn node_status(ledger: &Ledger, index: NodeId, node: &Node) -> NodeStatus {
    NodeStatus {
        id: node.key,
        index,
        address: node.offer.address.clone(),
        operator: node.operator,
        region: node.region.to_string(),
        standing: node.standing,
        present: node.is_present(),
        evidence: ledger.node_evidence(index),
        replicas: node.held.replicas,
        faulty_replicas: node.failing,
        segments: node.held.segments,
        capacity_segments: node.offer.capacity_segments,
        balance: node.earnings,
        withheld: node.withheld,
        collateral: node.collateral,
        suspended: node.suspended,
        maintenance_until: node.maintenance_until,
    }
}

impl Answers<GetStatus> for Ledger {
    fn answer(&self, _: &GetStatus) -> Option<Status> {
        let (tables, totals) = (&self.tables, &self.head.totals);
        let staying = || tables.nodes.iter().filter(|(_, node)| !node.has_left());
        let segments: u64 = staying().map(|(_, node)| node.held.segments).sum();
        let has_data = |id: &_| tables.sectors.get(*id).is_some_and(|sector| sector.segments > 0);
        Some(Status {
            window: self.head.window,
            evidence: self.evidence(),
            sectors: totals.saved_sectors,
            open_sectors: tables.open.keys().filter(has_data).count() as u64,
            under_replicated: totals.under_replicated,
            void_challenges: totals.void_challenges,
            sealed_bytes: segments * self.profile().segment_bytes() as u64,
            masked_bytes: totals.masked_pages * proof::PAGE_BYTES as u64,
            repairs: Repairs {
                queued: tables.repair_queue.len(),
                without_a_place: totals.repairs_without_a_place,
                running: staying().map(|(_, node)| node.repairs.len() as u64).sum(),
                unchecked: totals.repairs_unchecked,
                done: totals.repairs_done,
                reserve_shortfall_segments: self.reserve_shortfall(),
                lost_segments: tables.damage.iter().map(|(_, it)| u64::from(it.lost.len())).sum(),
            },
            seal: *self.head.seals.last()?,
            committee: self.head.committee.clone(),
            next_committee: self.head.next_committee.clone(),
            treasury: self.treasury(),
            escrow: self.head.escrow,
            nodes: staying().map(|(id, node)| node_status(self, id, node)).collect(),
        })
    }
}

impl Answers<StatusOf> for Ledger {
    fn answer(&self, StatusOf(key): &StatusOf) -> Option<Option<NodeStatus>> {
        Some(
            self.tables.node_ids.get(*key).map(|&id| node_status(self, id, &self.tables.nodes[id])),
        )
    }
}

impl Answers<VerdictsOf> for Ledger {
    fn answer(&self, &VerdictsOf { from, until }: &VerdictsOf) -> Option<VerdictPage> {
        if until > self.head.window {
            return None;
        }
        let mut page = VerdictPage::default();
        let windows =
            self.tables.verdicts.starting_at(from).take_while(|(window, _)| *window < until);
        for (window, _) in windows {
            if page.verdicts.len() + page.delayed.len() >= VERDICTS_PER_PAGE {
                return Some(VerdictPage { next: Some(window), ..page });
            }
            for (id, node) in self.members_in(window) {
                match self.faulty_in(window, id) {
                    Some(faulty) => page.verdicts.push(Verdict {
                        window,
                        node: node.key,
                        passed: faulty == 0,
                        faulty_replicas: faulty,
                        history: self.head.past.history_of_verdict(id, window),
                    }),
                    None => page.delayed.push((window, node.key)),
                }
            }
        }
        Some(page)
    }
}

impl Answers<RecentWindows> for Ledger {
    fn answer(&self, _: &RecentWindows) -> Option<Vec<WindowSummary>> {
        let summaries = self.tables.payroll.iter().map(|(window, paid)| {
            let faulty = &self.tables.verdicts[window];
            let waiting = self
                .tables
                .arrears
                .keys()
                .filter(|&id| self.is_delayed(id, window) && listed(faulty, id).is_none());
            WindowSummary {
                window,
                passed_nodes: (paid.len() - faulty.len() - waiting.count()) as u32,
                failed_nodes: faulty.len() as u32,
                faulty_replicas: faulty.iter().map(|(_, count)| u64::from(*count)).sum(),
            }
        });
        Some(summaries.collect())
    }
}

impl Answers<HistoryOf> for Ledger {
    fn answer(&self, HistoryOf(key): &HistoryOf) -> Option<Vec<PaySlip>> {
        let Some(&id) = self.tables.node_ids.get(*key) else { return Some(Vec::new()) };
        let slips = self.tables.payroll.iter().filter_map(|(window, paid)| {
            let faulty_replicas = self.faulty_in(window, id)?;
            let passed = faulty_replicas == 0;
            let closed_at = self.closed_at(window).unwrap_or_default();
            Some(PaySlip { window, closed_at, passed, faulty_replicas, pay: listed(paid, id)? })
        });
        Some(slips.collect())
    }
}

impl Answers<FaultsOf> for Ledger {
    fn answer(&self, FaultsOf(key): &FaultsOf) -> Option<Vec<(Window, Faults)>> {
        let Some(&id) = self.tables.node_ids.get(*key) else { return Some(Vec::new()) };
        let closed = self.tables.faults.iter();
        let closed = closed.filter_map(|(window, filed)| Some((window, listed(filed, id)?)));
        let open = (self.head.window, self.tables.nodes[id].faults);
        Some(closed.chain([open]).filter(|(_, faults)| *faults != Faults::default()).collect())
    }
}

impl Answers<CustodyOf> for Ledger {
    fn answer(&self, &CustodyOf(id): &CustodyOf) -> Option<Option<Custody>> {
        let Some(sector) = self.tables.sectors.get(id).filter(|sector| sector.segments > 0) else {
            return self.is_closed(id).then_some(None);
        };
        let keeper = |seat: Seat| {
            let node = &self.tables.nodes[seat.node()];
            let replica = seat.replica(id);
            let unreadable = self.damage_of(replica).unreadable | self.missing_segments(replica);
            Keeper {
                number: seat.number,
                node: node.key,
                operator: node.operator,
                operator_name: self.tables.operators[node.operator].name.to_string(),
                region: node.region.to_string(),
                passing: node.is_present() && self.is_healthy(replica, seat.place),
                evidence: self.replica_evidence(seat.node(), seat.replica(id)),
                last_proven: self.last_passed(seat.node(), sector.changed),
                unreadable_segments: unreadable.iter().collect(),
                unsealed_segments: self.unsealed_segments(replica),
            }
        };
        let keepers = sector.seats.map(keeper);
        Some(Some(Custody {
            ends: sector.ends,
            segments: sector.segments,
            data_root: sector.data_root,
            sealed_segments: self.certified_segments(id),
            keepers,
            lost_segments: self.lost_segments(id).iter().collect(),
        }))
    }
}

/// Looks a node up in a list that is in the order of nodes.
fn listed<T: Copy>(list: &[(NodeId, T)], id: NodeId) -> Option<T> {
    list.binary_search_by_key(&id, |(node, _)| *node).ok().map(|row| list[row].1)
}

impl Ledger {
    fn last_passed(&self, node: NodeId, after: Window) -> Option<Window> {
        let recent = (after.0 + 1..self.head.window.0).rev().take(PaySlip::KEPT_WINDOWS as usize);
        recent.map(Window).find(|&window| self.faulty_in(window, node) == Some(0))
    }

    /// How many of a node's replicas were faulty in a window that is remembered, once that is final.
    fn faulty_in(&self, window: Window, node: NodeId) -> Option<u32> {
        let faulty = listed(&self.tables.verdicts[window], node).unwrap_or(0);
        (!self.is_delayed(node, window)).then_some(faulty)
    }

    fn members_in(&self, window: Window) -> impl Iterator<Item = (NodeId, &Node)> {
        self.tables.nodes.iter().filter(move |&(id, node)| {
            let mut gaps = self.tables.membership_gaps.get(id).into_iter().flatten();
            node.joined <= window
                && !gaps.any(|gap| gap.contains(&window))
                && !matches!(node.standing, Standing::Left(last) if last < window)
        })
    }
}
