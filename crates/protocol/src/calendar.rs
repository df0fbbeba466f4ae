//! Windows as dates, and how long a tenant's credit keeps its files.

use serde::{Deserialize, Serialize};

use crate::{Credits, Profile, UnixTime, Window};

/// Turns windows into dates, from one moment at which a window was known to be open.
///
/// The ledger has no clock. A window closes once enough slots have counted, so an outage makes
/// every later date later, and nothing makes one earlier.
#[derive(Debug, Clone, Copy)]
pub struct Calendar {
    open: Window,
    at: UnixTime,
    window_ms: u64,
}

/// What a gateway's renewals will cost a tenant, if it saves and deletes nothing more.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outlook {
    /// The price of renewing each of its files once.
    pub renewal_price: Credits,
    /// How much longer a renewal keeps a file.
    pub renewal_s: u64,
    /// The credit that would keep every file for that long from now. Uploads cannot spend it.
    pub reserve: Credits,
    /// Where the credit runs out. `None` if there is nothing to renew.
    pub limit: Option<CreditLimit>,
    /// Until when the earliest file is paid for, if the gateway should have renewed it long ago and the
    /// tenant has the credit. The tenant is to be warned.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub overdue: Option<UnixTime>,
}

/// The first renewal that a tenant's balance does not cover.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreditLimit {
    /// All its files are paid for, or will be, until then.
    pub lasts_until: UnixTime,
    /// The end of the grace period that follows. Credit that comes before then loses no file.
    pub grace_until: UnixTime,
    /// The further credit that would keep every file for one renewal's length from now. The tenant
    /// is to be warned unless this is zero.
    pub shortfall: Credits,
}

/// Whether a gateway renews a bucket's files from their tenant's credit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewal {
    /// It is, unless the tenant has switched it off.
    pub is_on: bool,
}

/// A page of a bucket's listing, which unlike S3's says when each file ends.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatedPage {
    /// In the order of their keys.
    pub files: Vec<DatedFile>,
    /// The prefixes that a delimiter rolled up.
    pub folders: Vec<String>,
    /// What the next page starts after, if there is one.
    pub next: Option<String>,
}

/// One file of a [`DatedPage`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatedFile {
    /// Its name in the bucket.
    pub key: String,
    /// Its size.
    pub size_bytes: u64,
    /// Its version, as its receipt has it.
    pub version: Option<u64>,
    /// When it was saved.
    pub modified: UnixTime,
    /// When it ends, unless it is renewed first. A gateway in read-only mode cannot tell.
    pub ends: Option<UnixTime>,
}

impl Calendar {
    /// For a network on which the window `open` was open at the time `at`.
    pub fn new(profile: &Profile, open: Window, at: UnixTime) -> Self {
        Self { open, at, window_ms: u64::from(profile.slot_ms) * u64::from(profile.window_slots) }
    }

    /// The first window that cannot close before this time.
    pub fn window_outlasting(&self, time: UnixTime) -> Window {
        let windows = time.0.saturating_sub(self.at.0).div_ceil(self.window_ms);
        Window(self.open.0.saturating_add(windows.try_into().unwrap_or(u32::MAX)))
    }

    /// The earliest that a window can close, which is up to one window before it will. For a window
    /// that has closed, this is an estimate that ignores any outage since.
    pub fn end_of(&self, window: Window) -> UnixTime {
        let span_ms = u64::from(window.0.abs_diff(self.open.0)).saturating_mul(self.window_ms);
        UnixTime(match window >= self.open {
            true => self.at.0.saturating_add(span_ms),
            false => self.at.0.saturating_sub(span_ms),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_term_on_production_is_two_years() {
        let (profile, day_ms) = (Profile::production(), 24 * 3600 * 1000);
        let calendar = Calendar::new(&profile, Window(100), UnixTime(day_ms));
        let dates = [52, 100, 100 + profile.term_windows].map(|it| calendar.end_of(Window(it)).0);
        assert_eq!(dates, [0, day_ms, 731 * day_ms]);
    }
}
