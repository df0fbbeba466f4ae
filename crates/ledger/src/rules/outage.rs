//! The one outage in each window that costs no node anything.
//!
//! Verifiers that are cut off from the nodes see just what they would of a gang that fell silent to
//! hide a miss. So the window then gets a second lap, with a whole window's draws. A node that lacks a
//! replica escapes the draws of one window with probability e^-5, and those of both with e^-10, so
//! this second chance takes it only from 0.67% to 0.70%. `tools/odds` plays such a gang.
//!
//! Later outages in the window are faults, or a gang could keep it open for ever.

use protocol::RoundId;

use crate::Ledger;
use crate::judging::Judgement;
use crate::state::{Lap, Outage};

impl Ledger {
    /// Whether the nodes that went unheard in this slot are spared. Slots are decided out of order, so
    /// an outage is over only once as many have counted as are open at a time.
    pub(super) fn forgives_outage(&mut self, round: RoundId, judgement: &Judgement) -> bool {
        let window = self.head.window;
        if judgement.counts {
            if let Some(outage) = self.tables.outages.get_mut(window) {
                outage.counted_slots += 1;
            }
            return false;
        }
        if let Some(outage) = self.tables.outages.get(window) {
            return outage.counted_slots < self.profile().slots_ahead();
        }
        let holds_something =
            |&id: &_| self.tables.nodes[id].proving.replicas > 0 || self.has_fresh_bytes(id, round);
        let begins = self.has_rules_12() && judgement.unheard.iter().any(holds_something);
        if begins {
            self.tables.outages.insert(window, Outage::default());
        }
        begins
    }

    /// The second lap, if the window owes one.
    pub(super) fn take_lap_for_outage(&mut self) -> Option<Lap> {
        let outage = self.tables.outages.get_mut(self.head.window).filter(|it| !it.has_lap)?;
        outage.has_lap = true;
        self.date_second_sweep();
        let parts = self.profile().window_slots;
        let repeats = (0..self.profile().slots_chosen_in_an_outage()).map(|it| it % parts);
        let for_stragglers = self.head.lap.for_stragglers;
        Some(Lap { repeats: repeats.collect(), for_stragglers, ..Lap::default() })
    }
}
