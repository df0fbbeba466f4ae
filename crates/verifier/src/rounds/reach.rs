//! What the slots have shown of whether we can reach the nodes.

use std::time::{Duration, Instant};

use protocol::Profile;

use super::judge::{Heard, Hearing, is_isolated, time_to_notice_isolation};
use super::watchdog::READING_DEADLINES;

pub(super) struct Reach {
    /// When the latest challenges left, and for how long they show that we reach the nodes.
    asked_at: Option<Instant>,
    in_touch_for: Duration,
    isolated: bool,
    /// When a recall last found us cut off, and for how long we then read.
    surprised_at: Option<Instant>,
    reading_for: Duration,
}

impl Reach {
    pub(super) fn new(profile: &Profile) -> Self {
        Self {
            asked_at: None,
            in_touch_for: time_to_notice_isolation(profile),
            isolated: false,
            surprised_at: None,
            reading_for: READING_DEADLINES * profile.deadline(),
        }
    }

    /// A witness may end a slot after it has read a later one, which then has the newer news.
    pub(super) fn handle_slot(&mut self, hearings: &[Hearing]) {
        let surprised_at = hearings.iter().find_map(|hearing| match hearing.heard {
            Heard::Withheld { recalled, isolated: true } => Some(recalled),
            _ => None,
        });
        self.surprised_at = self.surprised_at.max(surprised_at);
        let asked_at = surprised_at.or(hearings.first().map(|hearing| hearing.left));
        if asked_at >= self.asked_at {
            self.asked_at = asked_at;
            self.isolated = surprised_at.is_some() || is_isolated(hearings);
        }
    }

    pub(super) fn is_isolated(&self) -> bool {
        self.isolated
    }

    pub(super) fn is_in_touch(&self, now: Instant) -> bool {
        !self.isolated && self.asked_at.is_some_and(|at| now < at + self.in_touch_for)
    }

    /// A witness that is cut off before its recall abstains, where it would have said yes to a node
    /// that had the leaves. On a link that comes and goes, that would be a second chance each time.
    pub(super) fn may_witness(&self, now: Instant) -> bool {
        self.surprised_at.is_none_or(|at| at + self.reading_for <= now)
    }
}
