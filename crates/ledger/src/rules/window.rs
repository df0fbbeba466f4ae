//! Closing a window: pay, verdicts, and the roster for the next. The work is for each node and each
//! sector that changed, never for each replica.

use protocol::calls::report::PaySlip;
use protocol::{Credits, NodeId, SectorId, Window};

use crate::Ledger;
use crate::state::{Roster, Schedule};

/// More than two years of `production` windows.
const VERDICTS_KEPT_WINDOWS: u32 = 40_000;

impl Ledger {
    pub(super) fn close_window(&mut self) {
        let window = self.head.window;
        let nodes = self.tables.nodes.iter().filter(|(_, node)| !node.has_left());
        let nodes: Vec<NodeId> = nodes.map(|(id, _)| id).collect();

        self.record_verdicts(&nodes);
        self.pay_all(&nodes);
        self.retire_sectors();
        self.compact_rosters();
        self.tables.frozen = Default::default();
        for id in nodes {
            self.let_go_if_done(id);
            let node = &mut self.tables.nodes[id];
            (node.proving, node.faulty) = (node.held, Roster::default());
        }
        (self.head.window, self.head.schedule) = (window.after(1), Schedule::default());
    }

    fn record_verdicts(&mut self, nodes: &[NodeId]) {
        let window = self.head.window;
        let faulty = nodes.iter().map(|&id| (id, self.tables.nodes[id].faulty.replicas));
        self.tables.verdicts.insert(window, faulty.filter(|(_, count)| *count > 0).collect());
        self.tables.verdicts.pop_first_if(|oldest| oldest.after(VERDICTS_KEPT_WINDOWS) <= window);
    }

    fn pay_all(&mut self, nodes: &[NodeId]) {
        let (window, paid) =
            (self.head.window, nodes.iter().map(|&id| (id, self.pay(id))).collect());
        self.tables.payroll.insert(window, paid);
        self.tables.payroll.pop_first_if(|oldest| oldest.after(PaySlip::KEPT_WINDOWS) <= window);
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
