//! Places the ledger's windows on the recorder's clock, as far as the statuses allow.

use std::ops::Range;
use std::time::Duration;

use itertools::Itertools;
use protocol::Window;
use protocol::calls::report::Verdict;

use crate::Record;
use crate::harm::Member;
use crate::record::Status;

/// A verifier that is behind falls silent within this time, so no status is older.
pub(super) const STALENESS_MS: u64 = 3000;

impl Record {
    /// What the ledger said and the members did while the faults were within the assumptions.
    pub(super) fn before_disaster(&self) -> Self {
        let end_ms = self.disaster.map_or(u64::MAX, |(_, began_ms)| began_ms);
        let mut record = self.clone();
        record.statuses.retain(|status| status.during.end <= end_ms);
        record.announcements.retain(|said| said.at_ms < end_ms);
        record.harms.retain(|harmed| harmed.during.start < end_ms);
        record
    }

    /// Whether a window surely opened and closed within this time.
    pub(super) fn lies_within(&self, window: Window, time: &Range<u64>) -> bool {
        self.before(window).zip(self.after(window)).is_some_and(|(before, after)| {
            time.start + STALENESS_MS <= before.during.start && after.during.end <= time.end
        })
    }

    /// How long a lab may still be told that a file is safe after that has ceased to be so. The
    /// latest proof can be a window old, and the next has a window and the grace to be missed.
    pub(crate) fn time_to_notice(&self) -> Duration {
        self.profile.window() * 2 + self.profile.grace() + Duration::from_millis(STALENESS_MS)
    }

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
    pub(crate) fn verdicts(&self) -> impl Iterator<Item = (usize, &Verdict)> {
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
