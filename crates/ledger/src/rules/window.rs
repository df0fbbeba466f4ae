//! Closing a window: pay, verdicts, and the roster for the next. The work is for each node and each
//! sector that changed, never for each replica.

use protocol::calls::faults::Faults;
use protocol::calls::report::PaySlip;
use protocol::{Credits, NodeId, SectorId, Window};

use crate::Ledger;
use crate::state::{Lap, Roster};

/// More than two years of `production` windows.
pub(super) const VERDICTS_KEPT_WINDOWS: u32 = 40_000;

impl Ledger {
    pub(super) fn close_window(&mut self) {
        let window = self.head.window;
        let nodes = self.tables.nodes.iter().filter(|(_, node)| !node.has_left());
        let nodes: Vec<NodeId> = nodes.map(|(id, _)| id).collect();

        self.record_verdicts(&nodes);
        self.owe_unproved_seals();
        self.pay_all(&nodes);
        self.retire_sectors();
        self.return_pay_for_tails();
        self.keep_only_masked_fresh();
        self.refill_offer_quotas();
        self.review_damage();
        self.file_faults(&nodes);
        self.compact_rosters();
        self.tables.frozen = Default::default();
        self.tables.outages.remove(window);
        for id in nodes {
            self.end_maintenance_if_over(id);
            self.let_go_if_done(id);
            let node = &mut self.tables.nodes[id];
            (node.proving, node.faulty) = (node.held, Roster::default());
        }
        (self.head.window, self.head.lap) = (window.after(1), Lap::default());
        self.sectors_ending_by(window).into_iter().for_each(|it| self.keep_after_term(it));
    }

    fn record_verdicts(&mut self, nodes: &[NodeId]) {
        let window = self.head.window;
        let failure = |&id: &NodeId| {
            let faulty = self.tables.nodes[id].faulty.replicas;
            (faulty > 0).then_some((id, faulty))
        };
        self.tables.verdicts.insert(window, nodes.iter().filter_map(failure).collect());
        self.tables.verdicts.pop_first_if(|oldest| oldest.after(VERDICTS_KEPT_WINDOWS) <= window);
    }

    fn file_faults(&mut self, nodes: &[NodeId]) {
        let window = self.head.window;
        let take = |&id: &NodeId| (id, std::mem::take(&mut self.tables.nodes[id].faults));
        let filed = nodes.iter().map(take).filter(|(_, it)| *it != Faults::default()).collect();
        self.tables.faults.insert(window, filed);
        self.tables.faults.pop_first_if(|oldest| oldest.after(PaySlip::KEPT_WINDOWS) <= window);
    }

    fn pay_all(&mut self, nodes: &[NodeId]) {
        let (window, paid) =
            (self.head.window, nodes.iter().map(|&id| (id, self.pay(id))).collect());
        self.tables.payroll.insert(window, paid);
        self.tables.payroll.pop_first_if(|oldest| oldest.after(PaySlip::KEPT_WINDOWS) <= window);
    }

    /// Pays a node for all that it proved. The rest has gone back to its payers, or waits as a debt.
    fn pay(&mut self, id: NodeId) -> Credits {
        let made_up = self.carry_debts(id);
        let prices = self.profile().prices.clone();
        let node = &mut self.tables.nodes[id];
        let proven = node.proving.segments - node.faulty.segments + made_up;
        let gross = prices.segment_window.times(proven);
        let fee = gross.share(prices.fee_percent.into(), 100);
        let unchecked = node.proving.unchecked_segments.min(node.held.unchecked_segments);
        let withheld = (gross - fee).share(unchecked, proven);
        node.withheld += withheld;
        node.earnings += gross - fee - withheld;
        self.head.escrow -= gross;
        self.credit_treasury(fee);
        gross - fee
    }

    fn retire_sectors(&mut self) {
        let window = self.head.window;
        let stale = self.tables.open.iter().filter(|(_, closes)| **closes <= window);
        for sector in stale.map(|(sector, _)| sector).collect::<Vec<_>>() {
            self.close_sector(sector);
        }
        for sector in self.sectors_ending_by(window) {
            self.end_term(sector);
            let awaits_verifiers = self.awaits_a_seal(sector) || self.awaits_a_decode(sector);
            let awaits_nodes = !self.suspensions_in(sector).is_empty();
            if !awaits_verifiers && !awaits_nodes && !self.tables.lanes.contains(sector) {
                self.free_sector(sector);
            }
        }
    }

    /// One whose first lane has yet to close has no replicas to settle.
    fn sectors_ending_by(&self, window: Window) -> Vec<SectorId> {
        let ended = self.tables.endings.keys().take_while(|(ends, _)| *ends <= window);
        ended.map(|(_, id)| id).filter(|&id| self.tables.sectors.at(id).segments > 0).collect()
    }
}
