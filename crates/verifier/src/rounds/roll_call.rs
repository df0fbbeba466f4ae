//! Tells a node's silence in a first challenge from an outage of our own.
//!
//! A slot asks every node, so its other replies show whether we were in touch. A first challenge
//! asks a few, and an outage can fall wholly between two slots. So when one is slow, we send an
//! empty challenge to a sample of the nodes, and blame nobody unless a quarter of those reply.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use protocol::RoundId;

use super::Task;
use super::judge::is_too_few;

/// More roll calls than are made while one first challenge is heard and weighed.
const REMEMBERED: usize = 64;

pub(super) struct RollCalls {
    deadline: Duration,
    called_at: Option<Instant>,
    /// When the latest ones that enough nodes answered were made.
    answered: VecDeque<Instant>,
}

impl RollCalls {
    pub(super) fn new(deadline: Duration) -> Self {
        Self { deadline, called_at: None, answered: VecDeque::new() }
    }

    /// Most proofs have come by this time, so a healthy network needs no roll calls.
    fn due(&self, challenged_at: Instant) -> Instant {
        challenged_at + self.deadline / 4
    }

    fn listen_for(&self) -> Duration {
        self.deadline / 2
    }

    /// A roll call, if one of the first challenges that are `waiting` needs one. They share it.
    pub(super) fn poll(
        &mut self,
        now: Instant,
        mut waiting: impl Iterator<Item = (RoundId, Instant)>,
    ) -> Option<Task> {
        if self.called_at.is_some_and(|at| now < at + self.deadline / 8) {
            return None;
        }
        let needs_one = |due| due <= now && self.called_at < Some(due);
        let (round, _) = waiting.find(|&(_, challenged_at)| needs_one(self.due(challenged_at)))?;
        self.called_at = Some(now);
        Some(Task::RollCall { round, called_at: now, listen_for: self.listen_for() })
    }

    pub(super) fn handle_replies(&mut self, called_at: Instant, replies: &[Option<Instant>]) {
        let in_time = replies.iter().flatten().filter(|&&at| at <= called_at + self.listen_for());
        if !is_too_few(in_time.count(), replies.len()) {
            if self.answered.len() == REMEMBERED {
                self.answered.pop_front();
            }
            self.answered.push_back(called_at);
        }
    }

    /// Whether other nodes reached us within the deadline of a challenge that left at this time.
    pub(super) fn were_in_touch(&self, challenged_at: Instant) -> bool {
        let telling = self.due(challenged_at)..=challenged_at + self.deadline - self.listen_for();
        self.answered.iter().any(|called_at| telling.contains(called_at))
    }
}
