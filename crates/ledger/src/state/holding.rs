//! A replica as one line of its node's roster, with its record of faults.
//!
//! Faults are kept here and not with the sector, so that a dead node dirties its own few pages and
//! not one for each of its 20,000 sectors.

use std::cmp::Reverse;

use protocol::{NodeId, SectorId, Window};
use serde::{Deserialize, Serialize};

use super::packed::{Owners, Pack};

/// A line of a node's roster. Positions shift only when a window closes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Place {
    pub(crate) node: NodeId,
    pub(crate) position: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holding {
    pub(crate) sector: SectorId,
    /// The last window in which it was faulty.
    last_fault: Window,
    /// Until it has been, `last_fault` means nothing.
    was_ever_faulty: bool,
    /// Bit i: whether it had a strike, which is a fault that counts towards repair, i windows before.
    strikes: u16,
    pub(crate) health: Health,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Health {
    /// It passed its latest sweep, and nothing since has failed.
    Passing,
    /// Its latest opening failed.
    Failing,
    /// It has passed an opening since it failed, but not yet the sweep of a later window.
    Recovering,
    /// Its node gave it up, or did not deliver it for its decode. Its collateral can be redeemed.
    /// It passes again only if it is dealt back, for want of another place.
    GivenUp,
    /// It proved to be a fake. It never passes again.
    Forfeited,
    /// Like `Failing`, but it has missed only by its node's silence since it was `Passing`.
    Absent,
    /// Like `Recovering`, after `Absent`.
    Returned,
}

impl Health {
    /// In the order in which they are declared.
    const ALL: [Self; 7] = [
        Self::Passing,
        Self::Failing,
        Self::Recovering,
        Self::GivenUp,
        Self::Forfeited,
        Self::Absent,
        Self::Returned,
    ];

    pub(crate) fn is_lost(self) -> bool {
        matches!(self, Self::GivenUp | Self::Forfeited)
    }
}

/// Where a due replica stands in the queue for repair.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Urgency {
    NonePassing,
    OnePassing,
    TwoPassing,
    /// It is only being handed over, or seems to be back and will lapse.
    Last,
    /// It is set aside until the successor in its copyset has a hand free.
    WithSuccessor,
}

impl Urgency {
    /// By the number of passing replicas.
    pub(crate) const ALL: [Self; 4] =
        [Self::NonePassing, Self::OnePassing, Self::TwoPassing, Self::Last];
}

/// A due replica's turn. Rosters are emptied from their ends, since filling a gap anywhere else
/// writes to a sector's page, and a window's close has no time for a hundred thousand of those.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Turn {
    pub(crate) urgency: Urgency,
    pub(crate) position: Reverse<u32>,
    node: NodeId,
}

impl Turn {
    pub(crate) fn new(urgency: Urgency, Place { node, position }: Place) -> Self {
        Self { urgency, position: Reverse(position), node }
    }

    pub(crate) fn place(self) -> Place {
        Place { node: self.node, position: self.position.0 }
    }
}

impl Holding {
    pub(crate) fn new(sector: SectorId) -> Self {
        Self {
            sector,
            last_fault: Window(0),
            was_ever_faulty: false,
            strikes: 0,
            health: Health::Passing,
        }
    }

    pub(crate) fn is_passing(&self) -> bool {
        self.health == Health::Passing
    }

    pub(crate) fn is_faulty_in(&self, window: Window) -> bool {
        self.was_ever_faulty && self.last_fault == window
    }

    pub(crate) fn has_strike_in(&self, window: Window) -> bool {
        self.strikes_up_to(window) & 1 == 1
    }

    pub(crate) fn record_fault(&mut self, window: Window) {
        self.strikes = self.strikes_up_to(window);
        self.last_fault = window;
        self.was_ever_faulty = true;
    }

    /// Makes its latest fault count towards repair.
    pub(crate) fn record_strike(&mut self) {
        self.strikes |= 1;
    }

    /// Whether it is to be replaced at its node's expense.
    pub(crate) fn is_due(&self, window: Window, repair_after: u32) -> bool {
        match self.health {
            Health::Passing => false,
            Health::GivenUp | Health::Forfeited => true,
            _ => self.strikes_up_to(window).count_ones() >= repair_after,
        }
    }

    pub(crate) fn strikes_before(&self, window: Window) -> u32 {
        (self.strikes_up_to(window) >> 1).count_ones()
    }

    fn strikes_up_to(&self, window: Window) -> u16 {
        self.strikes.checked_shl(window.0 - self.last_fault.0).unwrap_or(0)
    }
}

pub(super) const HOLDING_NUMBERS: usize = 3;

impl Pack<HOLDING_NUMBERS> for Holding {
    type Hashes = ();

    fn pack(&self, _: &Owners) -> ([u64; HOLDING_NUMBERS], ()) {
        let Self { sector, last_fault, was_ever_faulty, strikes, health } = *self;
        let record = u64::from(strikes) << 5 | u64::from(was_ever_faulty) << 4 | health as u64;
        ([sector.0, last_fault.0.into(), record], ())
    }

    fn unpack([sector, last_fault, record]: [u64; HOLDING_NUMBERS], (): &(), _: &Owners) -> Self {
        Self {
            sector: SectorId(sector),
            last_fault: Window(last_fault as u32),
            was_ever_faulty: record >> 4 & 1 == 1,
            strikes: (record >> 5) as u16,
            health: Health::ALL[record as usize & 0xf],
        }
    }
}
