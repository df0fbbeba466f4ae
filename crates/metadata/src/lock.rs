//! S3's Object Lock, as it is saved. `journal/object-lock.md` has the design.

use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan};
use protocol::{Retention, RetentionMode, UnixTime, Window};
use serde::{Deserialize, Serialize};

use crate::names::Serial;

/// What keeps one version. The default is no lock.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    pub retention: Option<Retention>,
    /// A window that closes no earlier than the retention's date. Renewals go by this, so no clock
    /// can end them early.
    pub last_window: Window,
    /// Whether the retention is the bucket's default, whose date differs between a write and its retry.
    /// With no retention, see [`Lock::awaits_default`].
    pub is_default: bool,
    pub legal_hold: bool,
}

/// A version's lock and paid time, as an entry found or left them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockRecord {
    pub file: Serial,
    pub lock: Lock,
    pub paid: Window,
    /// Whether it was sure to be its key's newest version.
    pub was_listed: bool,
}

/// The settings of a bucket that has Object Lock on.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketLock {
    /// For new files that come with no retention.
    pub default: Option<(RetentionMode, Period)>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Period {
    Days(i32),
    Years(i32),
}

impl Lock {
    /// Adds a bucket's default, counted from when the file was saved, unless there is a retention.
    pub fn with_default(self, default: Option<(RetentionMode, Period)>, saved_ms: i64) -> Self {
        let (Some((mode, period)), None) = (default, self.retention) else { return self };
        let span = match period {
            Period::Days(days) => days.days(),
            Period::Years(years) => years.years(),
        };
        let saved = Timestamp::from_millisecond(saved_ms).unwrap_or(Timestamp::MAX);
        let until = TimeZone::UTC.to_datetime(saved).saturating_add(span);
        let until = TimeZone::UTC.to_timestamp(until).unwrap_or(Timestamp::MAX);
        let until = UnixTime(until.as_millisecond().max(0).cast_unsigned());
        Self { retention: Some(Retention { mode, until }), is_default: true, ..self }
    }

    /// Whether its retention lasts as long as another's, and is as hard to end.
    pub fn covers(&self, other: &Self) -> bool {
        let covers = |ours: Retention, theirs: Retention| {
            ours.until >= theirs.until
                && (ours.mode == theirs.mode || ours.mode == RetentionMode::Compliance)
        };
        other.retention.is_none_or(|theirs| self.retention.is_some_and(|ours| covers(ours, theirs)))
    }

    /// Whether its file was saved while its bucket's default was unknown, and is to get that later.
    pub fn awaits_default(&self) -> bool {
        self.is_default && self.retention.is_none()
    }

    /// When it stops keeping its version, in milliseconds since 1970.
    pub fn until_ms(&self) -> i64 {
        match self.retention {
            _ if self.legal_hold => i64::MAX,
            retention => retention.map_or(0, |it| it.until.0.cast_signed()),
        }
    }

    /// The retention in force that `new` would shorten, remove or give another mode.
    pub fn overridden_by(&self, new: Option<Retention>, now: UnixTime) -> Option<Retention> {
        let is_kept =
            |old: &Retention| new.is_some_and(|it| it.mode == old.mode && it.until >= old.until);
        self.retention.filter(|old| old.until > now && !is_kept(old))
    }

    /// Whether it is in force, and an access key could end or shorten it.
    pub fn is_removable(&self, now: UnixTime) -> bool {
        self.legal_hold
            || self
                .retention
                .is_some_and(|it| it.mode == RetentionMode::Governance && it.until > now)
    }

    /// Only what its client asked for, which is equal for a write and its retry.
    pub fn as_requested(self) -> Self {
        let retention = self.retention.filter(|_| !self.is_default);
        Self { retention, legal_hold: self.legal_hold, ..Self::default() }
    }
}
