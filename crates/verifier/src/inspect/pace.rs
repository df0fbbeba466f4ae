//! How fast the backlog is fetched: gently after a small loss, and in about three days after any.

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use protocol::{Committee, Profile};

/// About a core and a half of decoding.
const LEAST_MB_PER_S: f64 = 100.0;
/// For the backlog at its longest, which it takes most of a day to reach.
const TIME_TO_CLEAR: Duration = Duration::from_hours(60);
/// What one examination can be expected to bring, from a node with a hard disk.
const MB_PER_S_OF_ONE: f64 = 24.0;
/// Examinations are counted when they end, so the time that they took must not be lost.
const CREDIT: Duration = Duration::from_secs(10);

pub(super) struct BacklogPace {
    segment_mb: f64,
    /// One verifier's part of a full replica.
    share_mb: f64,
    /// The most replicas that have waited since none did.
    longest: u64,
    pub(super) set_mb_per_s: Option<NonZeroU32>,
    pub(super) free_at: Instant,
}

impl BacklogPace {
    pub(super) fn new(profile: &Profile, committee: &Committee, now: Instant) -> Self {
        let segment_mb = profile.segment_bytes() as f64 / 1e6;
        let share = committee.one_honest() as f64 / committee.verifiers.len() as f64;
        let share_mb = share * segment_mb * f64::from(profile.sector_segments);
        Self { segment_mb, share_mb, longest: 0, set_mb_per_s: None, free_at: now }
    }

    pub(super) fn note_backlog(&mut self, replicas: u64) {
        self.longest = if replicas == 0 { 0 } else { self.longest.max(replicas) };
    }

    pub(super) fn note_fetched(&mut self, segments: u32, now: Instant) {
        let time = Duration::from_secs_f64(f64::from(segments) * self.segment_mb / self.mb_per_s());
        self.free_at = (self.free_at + CREDIT).max(now) + time - CREDIT;
    }

    /// How many examinations it takes to keep the pace.
    pub(super) fn at_once(&self) -> usize {
        (self.mb_per_s() / MB_PER_S_OF_ONE).ceil() as usize
    }

    fn mb_per_s(&self) -> f64 {
        let needed = self.longest as f64 * self.share_mb / TIME_TO_CLEAR.as_secs_f64();
        self.set_mb_per_s.map_or(needed.max(LEAST_MB_PER_S), |set| set.get().into())
    }
}
