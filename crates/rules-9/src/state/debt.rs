//! What a node still has to prove of windows that have closed.

use std::ops::Range;

use crate::protocol::{PublicKey, Window};
use serde::{Deserialize, Serialize};

/// One replica that was neither proved nor faulty when these windows closed.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Debt {
    /// In order. There is a gap only where it was faulty in a window while it waited for a seal.
    pub windows: Vec<Range<Window>>,
    /// Whether a challenge was void, which its next sweep makes up.
    pub awaits_sweep: bool,
    /// How many segments it must have sealed, if it had some that nothing else vouched for.
    pub awaits_sealed: Option<u32>,
    /// Its length in each of them, added up. Their pay is still in escrow.
    pub segment_windows: u64,
    /// Who gets that back if it fails.
    pub owner: PublicKey,
}

impl Debt {
    pub(crate) fn new(owner: PublicKey) -> Self {
        let windows = Vec::new();
        Self { windows, awaits_sweep: false, awaits_sealed: None, segment_windows: 0, owner }
    }

    pub(crate) fn first_window(&self) -> Option<Window> {
        self.windows.first().map(|run| run.start)
    }

    /// Says whether it was not owed yet. No later window may be.
    pub(crate) fn add_window(&mut self, window: Window) -> bool {
        match self.windows.last_mut() {
            Some(last) if last.contains(&window) => return false,
            Some(last) if last.end == window => last.end = window.after(1),
            _ => self.windows.push(window..window.after(1)),
        }
        true
    }
}

/// A node that had debts when this window opened.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrears {
    /// Its verdicts wait from this window on.
    pub from: Window,
    /// What it has made up since, and is paid for when this window closes.
    pub made_up_segment_windows: u64,
}
