//! How soon a sector with a useless node makes way for another. Each costs a fee, and the ledger may
//! have no place without that node.

use std::time::Duration;

/// So many sectors in a row may have a node that we had asked to be left out, before there is any pause.
const FREE_DRAWS: u32 = 24;
/// It doubles with every second further one, up to a window.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE_FOR_AN_UPLOAD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Redraws {
    futile_draws: u32,
    pauses: u32,
    paused_at: Duration,
    is_wanted: bool,
}

impl Redraws {
    pub(super) fn drawn(&mut self, is_futile: bool) {
        match is_futile {
            true => self.futile_draws = self.futile_draws.saturating_add(1),
            false => *self = Self::default(),
        }
    }

    pub(super) fn note_upload(&mut self) {
        self.is_wanted = true;
    }

    pub(super) fn are_futile(&self) -> bool {
        self.futile_draws >= FREE_DRAWS
    }

    /// Says whether a sector may make way now, and if so starts the next pause.
    pub(super) fn begin(&mut self, window: Duration, now: Duration) -> bool {
        if !self.are_futile() {
            return true;
        }
        let longest = if self.is_wanted { LONGEST_PAUSE_FOR_AN_UPLOAD.min(window) } else { window };
        let pause = FIRST_PAUSE * 2_u32.saturating_pow(self.pauses / 2);
        let is_due = self.paused_at + pause.min(longest) <= now;
        if is_due {
            (self.pauses, self.paused_at, self.is_wanted) = (self.pauses + 1, now, false);
        }
        is_due
    }
}
