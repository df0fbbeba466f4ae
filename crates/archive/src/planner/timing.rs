//! How long batches of one kind take, and so when one is late.
//!
//! A late batch is sent to a second lane, and may be paid for twice. So it is left for as long as a
//! second try could still give a prompt receipt, and for longer if times vary much.

use std::time::Duration;

const FIRST_GUESS: Duration = Duration::from_millis(200);
/// What a batch may take in all, if its first lane fails.
const PROMPT_RECEIPT: Duration = Duration::from_millis(425);
/// As for TCP's retransmissions, a time is unusual this many mean deviations above the typical one.
const DEVIATIONS: u32 = 4;

#[derive(Clone, Copy)]
pub(super) struct Timing {
    /// From sending until the last node has signed.
    pub(super) mask: Estimate,
    /// The least of those times, which had no queue in it.
    pub(super) least_mask: Duration,
    /// From sending until the receipt.
    pub(super) whole: Estimate,
}

#[derive(Clone, Copy)]
pub(super) struct Estimate {
    pub(super) typical: Duration,
    deviation: Duration,
}

impl Timing {
    pub(super) fn new() -> Self {
        let guess = Estimate { typical: FIRST_GUESS, deviation: FIRST_GUESS / 2 };
        Self { mask: guess, least_mask: FIRST_GUESS, whole: guess }
    }

    pub(super) fn masked(&mut self, took: Duration) {
        self.mask.observe(took);
        self.least_mask = self.least_mask.min(took);
    }

    /// How long a node has to sign, if another has signed in the `quickest` time.
    pub(super) fn hedge_after(&self, quickest: Duration) -> Duration {
        let to_spare = PROMPT_RECEIPT.saturating_sub(self.whole.typical);
        to_spare.max(self.mask.unusual()).max(self.mask.typical.max(quickest) * 7 / 4)
    }
}

impl Estimate {
    pub(super) fn observe(&mut self, took: Duration) {
        let deviation = self.typical.abs_diff(took.min(longest_counted(self.typical)));
        self.deviation = (self.deviation * 7 + deviation) / 8;
        observe(&mut self.typical, took);
    }

    /// Few take longer than this.
    pub(super) fn unusual(&self) -> Duration {
        self.typical + self.deviation * DEVIATIONS
    }
}

/// Updates a moving average, which one stall does not throw far off.
pub(super) fn observe(typical: &mut Duration, took: Duration) {
    *typical = (*typical * 7 + took.min(longest_counted(*typical))) / 8;
}

fn longest_counted(typical: Duration) -> Duration {
    typical * 4 + Duration::from_millis(40)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hedge_after_ms(mask_ms: [u64; 2], rest_ms: u64) -> u128 {
        let mut timing = Timing::new();
        for took_ms in mask_ms.into_iter().cycle().take(200) {
            timing.masked(Duration::from_millis(took_ms));
            timing.whole.observe(Duration::from_millis(took_ms + rest_ms));
        }
        timing.hedge_after(Duration::ZERO).as_millis()
    }

    #[test]
    fn a_batch_is_hedged_early_only_where_receipts_are_slow_and_times_are_steady() {
        assert!(hedge_after_ms([85, 85], 130) <= 210, "across regions");
        assert!(hedge_after_ms([5, 5], 10) >= 400, "in one building");
        assert!(hedge_after_ms([85, 300], 130) >= 600, "on busy machines");
    }
}
