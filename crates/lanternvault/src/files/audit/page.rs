//! The report as one page that needs nothing else, and prints well.

use itertools::Itertools;
use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::report::{Finding, Report};
use crate::files::keyless::LIMITS;
use crate::output::{count, size};

const STYLE: &str = "
body { margin: 2em; font: 14px/1.45 system-ui, sans-serif; }
p { max-width: 60em; }
table { width: 100%; border-collapse: collapse; }
th, td { padding: 6px 12px 6px 0; border-top: 1px solid #ccc; text-align: left; vertical-align: top; }
tr { break-inside: avoid; }
code { font-size: 12px; overflow-wrap: anywhere; }
td div, td:nth-last-child(2), th { white-space: nowrap; }
td:first-child { min-width: 38em; }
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
            @for warning in &report.warnings { p.bad { "Warning: " (warning) "." } }
            @if report.renewal_is_on == Some(false) {
                p.bad { "Renewal is off for this bucket. Its files end on the dates below, with no warning and no grace period." }
            }
            @if report.insecure { p.bad { "This network's profile is insecure, and only for tests." } }
            p {
                "Made on " (report.made.strftime("%F at %R UTC"))
                ", by " code { "lanternvault audit" } ", against the network key " code { (report.network_key) } "."
            }
            p {
                "A file passes if its receipt was signed with that key, and if each of its three replicas passed its latest
                random challenge, that proof is recent, and no failed read of it is outstanding. A repaired replica must also have been decoded in full.
                Replicas, operators and end dates come from the network's verifiers, and not from the gateway.
                Operators' names and regions are assigned by the network's treasury. An end date can only move later.
                “Kept until” is the end of a file's sectors. What has been paid for the file itself, and whether it will be renewed, is the gateway's word.
                Dates of proofs are counted back from today, so they are too late by the length of any outage of the whole network since."
            }
            p {
                "To check the certificates behind this report, with the network's key alone, run "
                code { "lanternvault verify REPORT.json --network-key KEY" } " on the JSON file that came with it.
                Get the key from the network, and not from this page. " (LIMITS)
            }
            @if report.unsealed_files > 0 { p {
                "Not sealed yet: " (report.unsealed_files) " of " (files) ". Their nodes keep them masked, and must seal them within one window of saving."
            } }
            table {
                tr { @for head in ["File", "Result", "Operators", "Regions", "Last proven", "Repairs", "Kept until", "Renewal"] { th { (head) } } }
                @for file in &report.files { (row(file)) }
            }
        }
    } };
    page.into_string()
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
            @if file.sha256_certified { br; "Saved with the file, and covered by its certificate." }
            @if let Some(computed) = file.sha256_computed {
                br; "Computed from the bytes, read in full "
                @if file.was_read { "for this report." } @else { "on " (computed.strftime("%F")) "." }
            } @else if file.checksums_checked && file.sha256_certified {
                br; "The lab has checked it against the bytes."
            } @else if file.sha256_certified { br; "This checksum is only the gateway's word." }
        }
        td {
            @match &file.problem { None => span.good { "passed" }, Some(problem) => span.bad { (problem) } }
            @if file.is_masked() { br; "It is not sealed yet." }
            @if !file.listed { br; "The gateway does not list it." }
        }
        td { @for operator in &file.operators { div title=(operator.key) { (operator.name) } } }
        td { (file.regions.iter().join(", ")) }
        td { @match file.last_proven_date {
            Some(date) => { (date.strftime("%F %R UTC")) },
            None if file.problem.is_none() => "when last saved or repaired",
            None => {},
        }
            @if let Some(time) = file.last_answered { br; "nodes answered " (time.strftime("%F %T UTC")) }
        }
        td { (file.repairs) }
        td { @if let Some(date) = file.end_date { (date.strftime("%F")) } }
        td {
            @if let Some(date) = file.paid_until { "Paid until " (date.strftime("%F")) br; }
            (file.renewal.words())
        }
    } }
}
