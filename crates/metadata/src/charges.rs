//! What entries cost, summed by month and bucket for a tenant's statement.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};

use crate::{Kind, Metadata, now_ms};

/// A calendar month in UTC, counted from January of the year 0.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Month(pub u32);

/// The months that a statement covers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Period {
    Month(Month),
    Year(u32),
    All,
}

/// What one bucket was charged in one month. All but the first two are in credits.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charges {
    pub files_saved: u64,
    pub bytes_saved: u64,
    pub uploads: u64,
    pub renewals: u64,
    /// For making the bucket, its settings, tags, changes to locks, and aborted uploads.
    pub other: u64,
    pub refunds: u64,
}

/// A month, a bucket's name and its charges. The name is empty for refunds, which have no bucket.
pub type Line = (Month, String, Charges);

/// A tenant's charges in some period.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Itemised {
    /// In the order of their months and buckets.
    pub lines: Vec<Line>,
    /// What was charged before the gateway kept such lines, if any of it may fall in the period.
    pub earlier: u64,
}

impl Charges {
    pub fn add(&mut self, entry: &Metadata) {
        if let Some(file) = entry.kind.file() {
            self.files_saved += 1;
            self.bytes_saved += file.size_bytes;
        }
        *match entry.kind {
            Kind::File(_) => &mut self.uploads,
            Kind::Renewal(_) | Kind::LockedRenewal(_) => &mut self.renewals,
            _ => &mut self.other,
        } += entry.charge.0;
    }

    pub fn credits(&self) -> i64 {
        (self.uploads + self.renewals + self.other).cast_signed() - self.refunds.cast_signed()
    }
}

impl Month {
    pub fn of(unix_ms: i64) -> Self {
        let time = Timestamp::from_millisecond(unix_ms.max(0)).unwrap_or(Timestamp::MAX);
        let date = TimeZone::UTC.to_datetime(time);
        Self(date.year() as u32 * 12 + date.month() as u32 - 1)
    }

    /// The time nearest to `wanted_ms` that is in no month before that of `unix_ms`.
    pub fn clamp_time(wanted_ms: i64, unix_ms: i64) -> i64 {
        const DAY_MS: i64 = 24 * 3600 * 1000;
        let time = Timestamp::from_millisecond(unix_ms).unwrap_or(Timestamp::MAX);
        let days = i64::from(TimeZone::UTC.to_datetime(time).day()) - 1;
        wanted_ms.max((unix_ms / DAY_MS - days) * DAY_MS)
    }

    pub fn now() -> Self {
        Self::of(now_ms())
    }
}

impl Period {
    pub fn months(self) -> RangeInclusive<Month> {
        match self {
            Self::Month(month) => month..=month,
            Self::Year(year) => Month(year * 12)..=Month(year * 12 + 11),
            Self::All => Month(0)..=Month(u32::MAX),
        }
    }
}

fn number(text: &str, digits: usize) -> Option<u32> {
    let is_plain = text.len() == digits && text.bytes().all(|it| it.is_ascii_digit());
    text.parse().ok().filter(|_| is_plain)
}

impl FromStr for Month {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split_once('-').map(|(year, month)| (number(year, 4), number(month, 2))) {
            Some((Some(year), Some(month @ 1..=12))) => Ok(Self(year * 12 + month - 1)),
            _ => Err("write the month as 2030-01"),
        }
    }
}

impl FromStr for Period {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let period = text.parse().ok().map(Self::Month).or(number(text, 4).map(Self::Year));
        let period = period.or((text == "all").then_some(Self::All));
        period.ok_or("give a month such as 2030-01, a year such as 2030, or `all`")
    }
}

impl fmt::Display for Month {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:04}-{:02}", self.0 / 12, self.0 % 12 + 1)
    }
}

impl fmt::Display for Period {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Month(month) => month.fmt(f),
            Self::Year(year) => write!(f, "{year:04}"),
            Self::All => f.write_str("all"),
        }
    }
}

impl From<Month> for String {
    fn from(month: Month) -> Self {
        month.to_string()
    }
}

impl TryFrom<String> for Month {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_moved_back_no_further_than_the_start_of_its_month() {
        let february_ms = 31 * 24 * 3600 * 1000;
        let clamp = |wanted_ms: i64| Month::clamp_time(wanted_ms, february_ms + 200_000_000);
        assert_eq!([5, february_ms + 5].map(clamp), [february_ms, february_ms + 5]);
    }

    #[test]
    fn a_month_ends_at_midnight_in_utc_and_is_written_in_one_way() {
        let midnight = "2031-01-01T00:00:00Z".parse::<Timestamp>().unwrap().as_millisecond();
        let [december, january] = [midnight - 1, midnight].map(Month::of);
        assert_eq!([december, january].map(String::from), ["2030-12", "2031-01"]);
        assert_eq!(
            "2030".parse::<Period>().unwrap().months(),
            "2030-01".parse().unwrap()..=december
        );
        for text in ["", "2030-13", "2030-00", "2030-1", "30-01", "01/2030", "2030-01-31", "+030"] {
            assert!(text.parse::<Period>().is_err(), "{text}");
        }
    }
}
