//! What the slots have shown of whether we can reach the nodes.

use std::time::{Duration, Instant};

use protocol::Profile;

use super::judge::{Hearing, is_isolated, time_to_notice_isolation};

pub(super) struct Reach {
    /// When the latest challenges left, and for how long they show that we reach the nodes.
    asked_at: Option<Instant>,
    in_touch_for: Duration,
    isolated: bool,
}

impl Reach {
    pub(super) fn new(profile: &Profile) -> Self {
        Self { asked_at: None, in_touch_for: time_to_notice_isolation(profile), isolated: false }
    }

    /// Slots overlap, so one may end after a later one, which then has the newer news.
    pub(super) fn handle_slot(&mut self, hearings: &[Hearing]) {
        let asked_at = hearings.first().map(|hearing| hearing.left);
        if asked_at >= self.asked_at {
            self.asked_at = asked_at;
            self.isolated = is_isolated(hearings);
        }
    }

    pub(super) fn is_isolated(&self) -> bool {
        self.isolated
    }

    pub(super) fn is_in_touch(&self, now: Instant) -> bool {
        !self.isolated && self.asked_at.is_some_and(|at| now < at + self.in_touch_for)
    }
}
