//! Dating proofs, so that clients can tell how old they are. No rule reads these dates.

use crate::protocol::{Miss, NodeId, UnixTime, Window};

use super::window::VERDICTS_KEPT_WINDOWS;
use crate::Ledger;
use crate::judging::Judgement;
use crate::state::WindowDates;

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

    /// Records that a node went unheard in this window.
    pub(super) fn date_unheard(&mut self, id: NodeId) {
        let window = self.head.window;
        let run = &self.tables.nodes[id].unheard_in;
        let start = if run.is_empty() || run.end < window { window } else { run.start };
        self.tables.nodes[id].unheard_in = start..window.after(1);
    }

    /// When a closed window's last slot was, if the window is still remembered.
    pub(crate) fn closed_at(&self, window: Window) -> Option<UnixTime> {
        let dates = self.tables.dates.get(window).filter(|_| window < self.head.window)?;
        Some(dates.last_slot_at)
    }

    fn latest_slot_at(&self) -> UnixTime {
        let open = self.tables.dates.get(self.head.window).map(|dates| dates.last_slot_at);
        let closed = || self.closed_at(Window(self.head.window.0.checked_sub(1)?));
        open.or_else(closed).unwrap_or_default()
    }
}
