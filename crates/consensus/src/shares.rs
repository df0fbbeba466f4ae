//! Each peer's share of the thread that reads our own messages, which also moves votes and blocks.
//!
//! A message can take a thousand times longer to decode or check than to send, so a count of
//! messages is no bound. What comes from a peer that has had its share of the time is dropped
//! unread. That costs an honest peer only a delay, since every message is repeated while it matters.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::types::Key;

/// One peer may take one part in so many of the time, on each channel.
const PARTS: u32 = 25;
/// How far ahead of its share a peer may get.
const BURST: Duration = Duration::from_secs(2);
/// A longer time was most likely a pause of ours, or a wait for the disk. It is within one burst.
const LONGEST_MESSAGE: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(crate) struct Shares {
    paid_until: BTreeMap<Key, Instant>,
    /// Whose message is being handled, and since when.
    current: Option<(Key, Instant)>,
}

impl Shares {
    /// Whether to handle a message from this peer. If so, the time until [`Self::end`] is its own.
    pub(crate) fn begin(&mut self, from: &Key, now: Instant) -> bool {
        let is_within = self.paid_until.get(from).is_none_or(|&until| until < now + BURST);
        self.current = is_within.then(|| (from.clone(), now));
        is_within
    }

    pub(crate) fn end(&mut self, now: Instant) {
        if let Some((from, began)) = self.current.take() {
            let paid_until = self.paid_until.entry(from).or_insert(began);
            *paid_until = began.max(*paid_until) + (now - began).min(LONGEST_MESSAGE) * PARTS;
        }
    }
}
