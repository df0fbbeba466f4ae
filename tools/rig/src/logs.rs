//! What a failing test shows of its processes' logs. In CI, that is all that is left of them.

use std::collections::HashMap;

use itertools::Itertools;
use serde_json::{Map, Value};

/// Of the lines in which one process says the same thing, so many are shown from each end.
const FIRST_LINES: usize = 3;
const LAST_LINES: usize = 6;
const MAX_LINE_CHARS: usize = 500;

struct Line {
    time: String,
    message: String,
    text: String,
}

/// Merges some named logs in order of time. Every different message of every process is there, so one
/// that is repeated cannot push out the cause.
pub fn timeline(logs: impl IntoIterator<Item = (String, String)>) -> String {
    let mut shown = Vec::new();
    for (name, log) in logs {
        let mut time = String::new();
        let lines = log.lines().map(|line| parse(line, &mut time)).collect_vec();
        let totals = lines.iter().counts_by(|line| &line.message);
        let mut seen = HashMap::<_, usize>::new();
        for Line { time, message, text } in &lines {
            let (number, total) = (seen.entry(message).or_default(), totals[message]);
            *number += 1;
            if *number <= FIRST_LINES || *number + LAST_LINES > total {
                shown.push((time.clone(), format!("{time} {name} {text} ({number} of {total})")));
            }
        }
    }
    shown.sort_by(|a, b| a.0.cmp(&b.0));
    shown.into_iter().map(|(_, line)| line).join("\n")
}

/// A line that is not JSON, such as a panic's, has the `time` of the one before.
fn parse(line: &str, time: &mut String) -> Line {
    let (message, text) = match serde_json::from_str::<Map<String, Value>>(line) {
        Ok(mut fields) => {
            let [timestamp, level, _, message] = ["timestamp", "level", "target", "message"]
                .map(|name| fields.remove(name).as_ref().map(plain).unwrap_or_default());
            *time = timestamp;
            let mut rest = fields.iter().map(|(name, value)| format!(" {name}={}", plain(value)));
            let text = format!("{level} {message}{}", rest.join(""));
            (message, text)
        }
        Err(_) => (line.to_owned(), line.to_owned()),
    };
    Line {
        time: time.clone(),
        message: message.replace(|it: char| it.is_ascii_hexdigit(), ""),
        text: text.chars().take(MAX_LINE_CHARS).collect(),
    }
}

fn plain(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn line(second: u32, message: &str) -> String {
        json!({ "timestamp": format!("{second:04}"), "level": "WARN", "message": message, "n": 7 })
            .to_string()
    }

    #[test]
    fn a_cause_shows_in_its_place_among_any_number_of_repeated_lines() {
        let says = |second| if second == 500 { "the disk is full" } else { "trying again" };
        let node = (0..1000).map(|second| line(second, says(second))).join("\n");
        let gateway = line(501, "giving up") + "\nthread 'main' panicked";
        let shown = timeline([("gateway".into(), gateway), ("node".into(), node)]);
        assert_eq!(
            shown.lines().skip(FIRST_LINES).take(4).collect_vec(),
            [
                "0500 node WARN the disk is full n=7 (1 of 1)",
                "0501 gateway WARN giving up n=7 (1 of 1)",
                "0501 gateway thread 'main' panicked (1 of 1)",
                "0994 node WARN trying again n=7 (994 of 999)",
            ]
        );
    }
}
