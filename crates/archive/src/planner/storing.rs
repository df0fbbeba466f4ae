//! A certificate on its way to a batch's three nodes, which must all sync it before the receipt.

use std::time::Duration;

use protocol::REPLICAS;

/// A node that has not kept a certificate by then has failed, whatever it says.
pub(crate) const STORE_TIMEOUT: Duration = Duration::from_secs(10);
/// It is late once it has taken this many times as long as the quickest, and then some. The batch is
/// paid for already, so a disk's ordinary hiccup must not send it to a second lane.
const LATE_FACTOR: u32 = 3;
const SLACK: Duration = Duration::from_secs(1);

pub(super) struct Storing {
    began: Duration,
    /// By seat.
    took: [Option<Duration>; REPLICAS],
}

impl Storing {
    pub(super) fn new(began: Duration) -> Self {
        Self { began, took: [None; REPLICAS] }
    }

    pub(super) fn stored(&mut self, seat: usize, now: Duration) {
        self.took[seat].get_or_insert(now - self.began);
    }

    pub(super) fn awaited_seats(&self) -> impl Iterator<Item = usize> {
        (0..REPLICAS).filter(|seat| self.took[*seat].is_none())
    }

    pub(super) fn is_late(&self, now: Duration) -> bool {
        let quickest = self.took.iter().flatten().min();
        self.took.contains(&None)
            && quickest.is_some_and(|took| self.began + *took * LATE_FACTOR + SLACK <= now)
    }

    pub(super) fn has_failed(&self, now: Duration) -> bool {
        self.took.contains(&None) && self.began + STORE_TIMEOUT <= now
    }
}
