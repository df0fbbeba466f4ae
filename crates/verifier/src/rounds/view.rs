//! What the rules of rounds need to know of the ledger.

use ledger::Ledger;
use protocol::{RoundOpened, Tick};

/// How far the ledger has come.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Progress {
    /// Blocks executed.
    pub height: u64,
    /// Slots judged.
    pub tick: Tick,
    /// The number that it has for our latest start.
    pub run: Option<u64>,
}

impl Progress {
    /// As it concerns the verifier in `seat`.
    pub fn of(ledger: &Ledger, seat: usize) -> Self {
        Self { height: ledger.height(), tick: ledger.time().tick, run: ledger.run_of(seat) }
    }
}

/// A round that is open on the ledger.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct OpenRound {
    /// What its beacon signs.
    pub opened: RoundOpened,
    /// Whether it is a slot, and so must be paced.
    pub is_slot: bool,
    /// Whether the ledger has our report.
    pub reported: bool,
    /// Whether the ledger has our cutoff.
    pub cut_off: bool,
    /// How many verifiers' cutoffs it has.
    pub cutoffs: usize,
}

impl OpenRound {
    /// A round of the ledger's, as it concerns the verifier in `seat`.
    pub fn of(round: &ledger::Round, seat: usize) -> Self {
        Self {
            opened: round.opened,
            is_slot: round.is_slot(),
            reported: round.has_report(seat),
            cut_off: round.has_cutoff(seat),
            cutoffs: round.cutoffs(),
        }
    }
}
