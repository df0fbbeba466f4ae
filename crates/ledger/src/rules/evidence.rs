//! Dating proofs, so that clients can tell how old they are. No rule reads these dates.

use protocol::{Evidence, Miss, NodeId, ReplicaId, UnixTime, Window};

use super::window::VERDICTS_KEPT_WINDOWS;
use crate::Ledger;
use crate::judging::Judgement;
use crate::state::{Node, WindowDates};

impl Ledger {
    /// Records a slot that counted, given the clocks of the 2f+1 or more verifiers that took part.
    /// The (f+1)th latest lies between two honest ones, whatever the Byzantine verifiers say.
    pub(super) fn date_slot(
        &mut self,
        mut clocks: Vec<UnixTime>,
        nodes: u32,
        judgement: &Judgement,
    ) {
        clocks.sort_unstable();
        let Some(&date) = clocks.iter().rev().nth(self.head.committee.one_honest() - 1) else {
            return;
        };
        let previous = self.latest_slot_at();
        for id in (0..nodes).map(NodeId) {
            let is_silent = judgement.failures.get(&id) == Some(&Miss::Silent);
            let before = self.tables.nodes[id].unanswered_since;
            let after =
                (is_silent || judgement.is_void_for(id)).then(|| before.unwrap_or(previous));
            if after != before {
                self.tables.nodes[id].unanswered_since = after;
            }
        }

        let window = self.head.window;
        let first_slot_at = self.tables.dates.get(window).map_or(date, |it| it.first_slot_at);
        self.tables.dates.insert(window, WindowDates { first_slot_at, last_slot_at: date });
        self.tables.dates.pop_first_if(|oldest| oldest.after(VERDICTS_KEPT_WINDOWS) < window);
    }

    /// Records that the open window sweeps every replica again, from its latest slot on.
    pub(super) fn date_second_sweep(&mut self) {
        if let Some(dates) = self.tables.dates.get_mut(self.head.window) {
            dates.first_slot_at = dates.last_slot_at;
        }
    }

    /// Records that a node went unheard in this window.
    pub(super) fn date_unheard(&mut self, id: NodeId) {
        let window = self.head.window;
        let run = &self.tables.nodes[id].unheard_in;
        let start = if run.is_empty() || run.end < window { window } else { run.start };
        self.tables.nodes[id].unheard_in = start..window.after(1);
    }

    /// When a closed window's last slot was, if the window is still remembered.
    pub fn closed_at(&self, window: Window) -> Option<UnixTime> {
        let dates = self.tables.dates.get(window).filter(|_| window < self.head.window)?;
        Some(dates.last_slot_at)
    }

    /// When any node last answered, and the most recent sweep of any node that holds replicas.
    pub fn evidence(&self) -> Evidence {
        let staying = self.tables.nodes.iter().filter(|(_, node)| !node.has_left());
        let latest = staying.map(|(_, node)| self.answered_at(node)).max();
        let answered_at = latest.unwrap_or_else(|| self.latest_slot_at());
        let holders = self.tables.nodes.iter().filter(|(_, node)| node.held.replicas > 0);
        let latest = holders.map(|(id, _)| self.node_evidence(id).swept_since).max();
        let swept_since = latest.unwrap_or_else(|| self.swept_before(self.head.window));
        Evidence { answered_at, swept_since }
    }

    /// A node that has debts was last swept in full before the first window that it owes.
    pub(crate) fn node_evidence(&self, id: NodeId) -> Evidence {
        self.evidence_owing(id, self.tables.arrears.get(id).map(|arrears| arrears.from))
    }

    pub(crate) fn replica_evidence(&self, id: NodeId, replica: ReplicaId) -> Evidence {
        let owed_from = self.tables.debts.get((id, replica)).and_then(|it| it.first_window());
        self.evidence_owing(id, owed_from)
    }

    /// A window in which a node went unheard is no evidence, since it may have chosen its challenges.
    fn evidence_owing(&self, id: NodeId, owed_from: Option<Window>) -> Evidence {
        let (node, window) = (&self.tables.nodes[id], self.head.window);
        let unheard_from = (node.unheard_in.end >= window).then_some(node.unheard_in.start);
        let unproved_from = owed_from.into_iter().chain(unheard_from).min();
        Evidence {
            answered_at: self.answered_at(node),
            swept_since: self.swept_before(unproved_from.unwrap_or(window)),
        }
    }

    fn answered_at(&self, node: &Node) -> UnixTime {
        node.unanswered_since.unwrap_or_else(|| self.latest_slot_at())
    }

    /// When the window before this one began. Nothing is older than the network's first window.
    fn swept_before(&self, window: Window) -> UnixTime {
        let dates = self.tables.dates.get(Window(window.0.saturating_sub(1)));
        dates.map(|dates| dates.first_slot_at).unwrap_or_default()
    }

    fn latest_slot_at(&self) -> UnixTime {
        let open = self.tables.dates.get(self.head.window).map(|dates| dates.last_slot_at);
        let closed = || self.closed_at(Window(self.head.window.0.checked_sub(1)?));
        open.or_else(closed).unwrap_or_default()
    }
}
