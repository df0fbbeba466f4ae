//! Numbers as a person would say them.

use std::time::Duration;

use protocol::UnixTime;

/// A size, to three or four figures.
pub fn size(bytes: u64) -> String {
    let units = [(1e15, "PB"), (1e12, "TB"), (1e9, "GB"), (1e6, "MB"), (1e3, "kB")];
    match units.iter().find(|(unit, _)| bytes as f64 >= *unit) {
        Some((unit, name)) => format!("{:.1} {name}", bytes as f64 / unit),
        None => format!("{bytes} B"),
    }
}

/// A length of time, in the largest unit of which it has two.
pub fn span(time: Duration) -> String {
    let units = [(86_400, "day"), (3600, "hour"), (60, "minute")];
    let unit = units.into_iter().find(|(unit_s, _)| time.as_secs() >= 2 * unit_s);
    let (unit_s, name) = unit.unwrap_or((1, "second"));
    count((time.as_secs_f64() / unit_s as f64).round() as u64, name)
}

/// The day of a moment, in UTC. Credit can last for longer than any calendar does.
pub fn date(time: UnixTime) -> String {
    match time.0.try_into().map(jiff::Timestamp::from_millisecond) {
        Ok(Ok(time)) => time.strftime("%F").to_string(),
        _ => "beyond 9999".into(),
    }
}

/// A moment, to the second.
pub fn clock_time(time: UnixTime) -> String {
    let time = i64::try_from(time.0).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    time.unwrap_or(jiff::Timestamp::MAX).strftime("%F %T UTC").to_string()
}

/// A number with its noun.
pub fn count(number: u64, noun: &str) -> String {
    format!("{} {noun}{}", grouped(number), if number == 1 { "" } else { "s" })
}

/// A number with commas between its thousands.
pub fn grouped(number: u64) -> String {
    match number / 1000 {
        0 => number.to_string(),
        thousands => format!("{},{:03}", grouped(thousands), number % 1000),
    }
}

/// The same for a number that may be negative.
pub fn signed(number: i64) -> String {
    format!("{}{}", if number < 0 { "-" } else { "" }, grouped(number.unsigned_abs()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_read_as_they_are_said() {
        assert_eq!(count(4_000_050, "replica"), "4,000,050 replicas");
        assert_eq!(size(12_300_000), "12.3 MB");
        assert_eq!([86_400_000, u64::MAX].map(UnixTime).map(date), ["1970-01-02", "beyond 9999"]);
        assert_eq!(clock_time(UnixTime(1_000_000_000_500)), "2001-09-09 01:46:40 UTC");
        let spans = [1, 119, 1800, 90_000].map(Duration::from_secs).map(span);
        assert_eq!(spans, ["1 second", "119 seconds", "30 minutes", "25 hours"]);
    }
}
