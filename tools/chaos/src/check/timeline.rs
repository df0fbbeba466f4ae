//! Places the ledger's windows on the recorder's clock, as far as the statuses allow.

use std::ops::Range;

use itertools::Itertools;
use protocol::Window;
use protocol::calls::report::Verdict;

use crate::Record;
use crate::harm::Member;
use crate::record::Status;

/// A verifier that is behind falls silent within this time, so no status is older.
pub(super) const STALENESS_MS: u64 = 3000;

impl Record {
    /// The last status from before a window opened.
    pub(super) fn before(&self, window: Window) -> Option<&Status> {
        self.statuses.iter().take_while(|status| status.window < window).last()
    }

    /// The first status from after it closed.
    pub(super) fn after(&self, window: Window) -> Option<&Status> {
        self.statuses.iter().find(|status| status.window > window)
    }

    /// Holds every challenge that counts in a window. Its first were sent before it opened.
    pub(super) fn challenges_of(&self, window: Window) -> Range<u64> {
        let before = self.before(Window(window.0.saturating_sub(1)));
        let from_ms = before.map_or(0, |status| status.during.start.saturating_sub(STALENESS_MS));
        from_ms..self.after(window).map_or(u64::MAX, |status| status.during.end)
    }

    /// Each verdict once, as it was first announced, with its node's number.
    pub(super) fn verdicts(&self) -> impl Iterator<Item = (usize, &Verdict)> {
        let announced = self.announcements.iter().flat_map(|said| &said.verdicts);
        let all = announced.flat_map(|(_, verdicts)| verdicts);
        all.unique_by(|verdict| (verdict.window, verdict.node)).filter_map(|verdict| {
            Some((self.nodes.iter().position(|&node| node == verdict.node)?, verdict))
        })
    }

    pub(super) fn all_verifiers(&self) -> impl Iterator<Item = Member> + use<> {
        (0..self.verifiers).map(Member::Verifier)
    }

    pub(super) fn grace_ms(&self) -> u64 {
        self.profile.grace_ms.into()
    }
}
