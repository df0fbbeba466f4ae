//! The report as one page that needs nothing else, and prints well.

use itertools::Itertools;
use jiff::Timestamp;
use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::report::{Finding, Report};
use crate::keyless::LIMITS;
use crate::output::{count, proved_at, size};

const STYLE: &str = "
body { margin: 2em; font: 14px/1.45 system-ui, sans-serif; }
p, dl { max-width: 60em; }
dt { font-weight: 600; } dd { margin: 0 0 8px; }
table { width: 100%; border-collapse: collapse; }
th, td { padding: 6px 12px 6px 0; border-top: 1px solid #ccc; text-align: left; vertical-align: top; }
tr { break-inside: avoid; }
code { font-size: 12px; overflow-wrap: anywhere; }
td div, td:nth-last-child(2), th { white-space: nowrap; }
td:first-child { min-width: 38em; width: 38em; }
td:last-child { min-width: 11em; }
.good { color: #1b6e55; } .bad { color: #b3261e; }
";

pub(super) fn of(report: &Report) -> String {
    let files = count(report.files.len() as u64, "file");
    let bytes = size(report.files.iter().filter_map(|file| file.size_bytes).sum());
    let page = html! { (DOCTYPE) html lang="en" {
        head { meta charset="utf-8"; title { "Fixity of " (report.url) } style { (PreEscaped(STYLE)) } }
        body {
            h1 { "Fixity report for " (report.url) }
            @match report.unsound_files {
                0 if !report.warnings.is_empty() => h2.bad { "This audit is incomplete" },
                0 => h2.good { "All passed: " (files) ", " (bytes) },
                unsound => h2.bad { (unsound) " of " (files) " did not pass" },
            }
            @if let Some(time) = report.proved_since { p { "The files that passed were " (proved_at(time)) "." } }
            @for warning in &report.warnings { p.bad { "Warning: " (warning) "." } }
            @if report.renewal_is_on == Some(false) {
                p.bad { "Renewal is off for this bucket. Its files end on the dates below, with no warning and no grace period." }
            }
            @if report.insecure { p.bad { "This network's profile is insecure, and only for tests." } }
            p {
                "This report was made on " (moment(report.made)) ". The Lanternvault network keeps three copies of each file, on three storage nodes,
                and challenges those nodes at random to prove that they still have them. The table shows how each file's copies did."
            }
            @if report.unsealed_files > 0 { p {
                "Not sealed yet: " (report.unsealed_files) " of " (files) ". That is normal for new files. Their three copies are stored and challenged,
                and the nodes must soon seal them, which shows that no copy depends on another."
            } }
            table {
                tr { @for head in ["File", "Result", "Kept by", "Regions", "Latest proof", "Repairs", "Kept until", "Renewal"] { th { (head) } } }
                @for file in &report.files { (row(file)) }
            }
            @match report.hidden_locks.as_deref() {
                None => p { "The gateway did not say which versions are locked." },
                Some([]) => {},
                Some(hidden) => {
                    h2 { "Locked versions that were overwritten or deleted" }
                    p { "The gateway says that it keeps these. They were not audited." }
                    ul { @for it in hidden { li { (it.url) ", version " code { (it.version) } ". " (it.lock) "." } } }
                },
            }
            (explanation(report))
        }
    } };
    page.into_string()
}

fn explanation(report: &Report) -> Markup {
    html! {
        h2 { "How to read this report" }
        dl {
            dt { "Result" }
            dd {
                "A file passes if the network signed its receipt, each of its three copies passed a recent challenge, and no failed read
                of it is outstanding. A copy that was rebuilt must also have been checked in full."
            }
            dt { "Kept by, and regions" }
            dd { "Who runs the three nodes, and where. The network's treasury, which admits operators, assigns these names." }
            dt { "Latest proof" }
            dd {
                "It comes from the verifiers, a committee that checks the nodes' proofs. Its date is counted back from today,
                so if the whole network has been down since, the date is too late by that long."
            }
            dt { "Repairs" }
            dd { "How many of the copies in the file's receipt have since been replaced." }
            dt { "Kept until" }
            dd { "The nodes are paid to keep the file until this date. It can only move later." }
            dt { "Renewal" }
            dd {
                "How long the lab itself has paid for, and whether it will pay again. This is the word of its gateway,
                the service through which it saves files. The gateway renews a locked file until the lock ends, even if someone deletes it."
            }
        }
        h2 { "How to check it yourself" }
        p {
            "Run " code { "lanternvault verify REPORT.json --network-key KEY" } " on the JSON file that came with this page.
            Get the key from the network, and not from the lab. This report was made with the key " code { (report.network_key) } "."
        }
        p { "What that check shows: " (LIMITS) }
    }
}

pub(super) fn day(time: Timestamp) -> String {
    time.strftime("%-d %B %Y").to_string()
}

fn moment(time: Timestamp) -> String {
    format!("{}, at {}", day(time), time.strftime("%R UTC"))
}

fn row(file: &Finding) -> Markup {
    html! { tr {
        td {
            strong { (file.url) }
            @if let Some(bytes) = file.size_bytes { " (" (size(bytes)) ")" }
            @match file.sha256 {
                Some(hash) => { br; code { "SHA-256 " (hash) } },
                None => @if file.problem.is_none() { br; "It has no SHA-256, since no audit has read it." },
            }
            @if file.needs_lab_key { br; "It is encrypted with the lab's own key, and its checksums are of the encrypted bytes." }
            @if file.sha256_certified { br; "The network certified this checksum when the file was saved." }
            @if let Some(computed) = file.sha256_computed {
                br; "Computed from the bytes, read in full "
                @if file.was_read { "for this report." } @else { "on " (day(computed)) "." }
            } @else if file.checksums_checked && file.sha256_certified {
                br; "The lab has checked it against the bytes."
            } @else if file.sha256_certified { br; "That it matches the file's bytes is only the gateway's word." }
        }
        td {
            @match &file.problem { None => span.good { "passed" }, Some(problem) => span.bad { (problem) } }
            @if file.is_masked() { br; "It is not sealed yet." }
            @if !file.listed { br; "The gateway does not list it." }
        }
        td { @for operator in &file.operators { div title=(operator.key) { (operator.name) } } }
        td { (file.regions.iter().join(", ")) }
        td {
            @match (file.last_proven_date, &file.problem) {
                (Some(time), None) => { "All three copies were last proved on " (moment(time)) ". " },
                (Some(time), Some(_)) => { "The oldest of the three proofs is from " (moment(time)) ". " },
                (None, None) => "Each copy was checked when it was saved or repaired. ",
                (None, Some(_)) => {},
            }
            @if let Some(time) = file.last_answered { "The nodes last answered on " (moment(time)) "." }
        }
        td { (file.repairs) }
        td { @if let Some(date) = file.end_date { (day(date)) } }
        td {
            @if let Some(date) = file.paid_until { "Paid until " (day(date)) br; }
            (file.renewal.words())
            @if let Some(lock) = &file.lock { br; (lock) }
        }
    } }
}
