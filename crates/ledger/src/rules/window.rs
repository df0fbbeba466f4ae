//! Closing a window: pay, verdicts, and the roster for the next. The work is for each node and each
//! sector that changed, never for each replica.

use protocol::calls::faults::Faults;
use protocol::calls::report::PaySlip;
use protocol::{Credits, NodeId, SectorId, Window};

use crate::Ledger;
use crate::state::{Lap, Node, Place, Roster};

/// More than two years of `production` windows.
const VERDICTS_KEPT_WINDOWS: u32 = 40_000;

impl Ledger {
    pub(super) fn close_window(&mut self) {
        let window = self.head.window;
        let nodes = self.tables.nodes.iter().filter(|(_, node)| !node.has_left());
        let nodes: Vec<NodeId> = nodes.map(|(id, _)| id).collect();

        self.record_verdicts(&nodes);
        nodes.iter().for_each(|&node| self.write_off_debts(node));
        self.pay_all(&nodes);
        self.retire_sectors();
        self.file_faults(&nodes);
        self.compact_rosters();
        self.tables.frozen = Default::default();
        for id in nodes {
            self.let_go_if_done(id);
            let node = &mut self.tables.nodes[id];
            (node.proving, node.faulty) = (node.held, Roster::default());
        }
        (self.head.window, self.head.lap) = (window.after(1), Lap::default());
    }

    fn record_verdicts(&mut self, nodes: &[NodeId]) {
        let window = self.head.window;
        let failure = |&id: &NodeId| {
            let Node { faulty, owed_parts, .. } = &self.tables.nodes[id];
            (faulty.replicas > 0 || !owed_parts.is_empty()).then_some((id, faulty.replicas))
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

    /// A replica whose sweep stayed void is unproven, so it earns nothing. But it is not faulty: a
    /// void in a slot that counts means that an honest verifier saw the leaves, too soon for a reseal.
    fn write_off_debts(&mut self, id: NodeId) {
        let (window, parts) = (self.head.window, self.profile().window_slots as usize);
        let node = &mut self.tables.nodes[id];
        node.asked_parts.clear();
        let (owed, replicas) = (std::mem::take(&mut node.owed_parts), node.proving.replicas);
        for position in owed.into_iter().flat_map(|part| (part..replicas).step_by(parts)) {
            let place = Place { node: id, position };
            if !self.tables.holdings[place].is_faulty_in(window) {
                self.return_pay(place);
            }
        }
    }

    /// Pays a node for all that was not faulty. What was has gone back to its payers already.
    fn pay(&mut self, id: NodeId) -> Credits {
        let prices = self.profile().prices.clone();
        let node = &mut self.tables.nodes[id];
        let proven = node.proving.segments - node.faulty.segments;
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
        let ended = |(ends, _): (Window, SectorId)| ends <= window;
        while let Some((_, sector)) = self.tables.endings.pop_first_if(ended) {
            self.end_sector(sector);
        }
    }
}
