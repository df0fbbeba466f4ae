//! How old the proofs behind a statement of health are, and when they are too old to rely on.
//!
//! The ledger records how each replica did in its latest challenge, and that record stays as it is
//! when nothing is being proved. So whatever reports health must also check the record's age, and
//! [`Evidence::check`] is the only place that does. No rule of the ledger depends on these times.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use crate::Profile;

/// Slots in a row that may fail to count before the evidence is stale.
const MISSED_SLOTS: u32 = 3;
/// A slot with an absent verifier may stay open for this many deadlines after its beacon.
const JUDGING_DEADLINES: u32 = 5;
/// A replica's latest sweep is normally up to two windows old. The third allows for slow windows.
const SWEEP_WINDOWS: u32 = 3;

/// Wall-clock time, in milliseconds since 1970. The default stands for "never".
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UnixTime(pub u64);

impl From<SystemTime> for UnixTime {
    fn from(time: SystemTime) -> Self {
        let since_1970 = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Self(since_1970.as_millis().try_into().unwrap_or(u64::MAX))
    }
}

/// When a replica, a node or the whole network was last proved, by the verifiers' clocks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// The latest slot that counted and that was answered in time.
    pub answered_at: UnixTime,
    /// The start of the latest complete sweep. Each replica has been challenged since then.
    pub swept_since: UnixTime,
}

/// Why evidence cannot be relied on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stale {
    /// No challenge has ever been answered.
    NeverAnswered,
    /// No challenge has been answered for this long.
    Unanswered(Duration),
    /// Challenges are being answered, but the latest complete sweep began this long ago.
    Unswept(Duration),
    /// It is dated this far in the future, so clocks were set back and its age is unknown.
    Postdated(Duration),
}

impl Evidence {
    /// Checks that it is fresh. `now` must come from the verifiers' clocks, and be read after the
    /// evidence, so that a client's own clock plays no part.
    pub fn check(self, now: UnixTime, profile: &Profile) -> Result<(), Stale> {
        let elapsed =
            |from: UnixTime, to: UnixTime| Duration::from_millis(to.0.saturating_sub(from.0));
        let max_age = Self::max_age(profile);
        if self.answered_at == UnixTime::default() {
            Err(Stale::NeverAnswered)
        } else if elapsed(self.answered_at, now) > max_age {
            Err(Stale::Unanswered(elapsed(self.answered_at, now)))
        } else if elapsed(now, self.answered_at) > max_age {
            Err(Stale::Postdated(elapsed(now, self.answered_at)))
        } else if elapsed(self.swept_since, now) > profile.window() * SWEEP_WINDOWS + max_age {
            Err(Stale::Unswept(elapsed(self.swept_since, now)))
        } else {
            Ok(())
        }
    }

    /// How long an answer to a challenge stays fresh. It is never longer than a lost replica may
    /// take to be marked faulty, which matters only where deadlines are long beside windows.
    pub fn max_age(profile: &Profile) -> Duration {
        let slow_slots = profile.slot() * MISSED_SLOTS + profile.deadline() * JUDGING_DEADLINES;
        slow_slots.min(2 * profile.window()) + profile.grace()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_S: u64 = 86_400;

    fn check(answered_s: u64, swept_s: u64, now_s: u64) -> Result<(), Stale> {
        let time = |seconds| UnixTime(seconds * 1000);
        let evidence = Evidence { answered_at: time(answered_s), swept_since: time(swept_s) };
        evidence.check(time(now_s), &Profile::production())
    }

    #[test]
    fn silence_is_noticed_long_before_a_window_ends() {
        assert_eq!(check(DAY_S, DAY_S - 3600, DAY_S + 91), Ok(()));
        let stale = Stale::Unanswered(Duration::from_secs(92));
        assert_eq!(check(DAY_S, DAY_S - 3600, DAY_S + 92), Err(stale));
    }

    #[test]
    fn one_slot_after_an_outage_does_not_vouch_for_every_replica() {
        let stale = Stale::Unswept(Duration::from_secs(DAY_S));
        assert_eq!(check(2 * DAY_S, DAY_S, 2 * DAY_S), Err(stale));
    }

    #[test]
    fn setting_clocks_back_does_not_make_evidence_fresh() {
        let stale = Stale::Postdated(Duration::from_secs(DAY_S));
        assert_eq!(check(2 * DAY_S, 2 * DAY_S, DAY_S), Err(stale));
        assert_eq!(check(0, 0, 0), Err(Stale::NeverAnswered));
    }
}
