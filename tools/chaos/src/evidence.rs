//! What a test says of a run that failed. CI keeps its words, and none of its files.

use std::fs;
use std::path::{Path, PathBuf};

use itertools::Itertools;

use crate::{Record, check};

/// From a folder that [`Run::perform`](crate::Run::perform) has written: the members' logs, what was
/// done to them, and last what each checker objects to.
pub fn evidence(out: &Path) -> String {
    let files = fs::read_dir(out).into_iter().flatten().flatten().map(|it| it.path()).sorted();
    let log = |path: PathBuf| {
        let name = path.file_name()?.to_str()?.strip_suffix(".log")?.to_owned();
        Some((name, fs::read_to_string(path).ok()?))
    };
    let findings = match Record::load(&out.join("record.json")) {
        Ok(record) => findings(&record),
        Err(error) => format!("{error:#}"),
    };
    let timeline = rig::timeline(files.filter_map(log));
    format!("{timeline}\nThe record and the logs are in {}\n{findings}", out.display())
}

fn findings(record: &Record) -> String {
    let Record { began, harms, exits, waits, .. } = record;
    let nodes = record.nodes.iter().join(" ");
    let failed = record.verdicts().filter(|(_, verdict)| !verdict.passed).collect_vec();
    let report = check(record);
    let objection = |(checker, breaches): (_, &Vec<String>)| {
        format!("The checker {checker} objects:\n  {}", breaches.join("\n  "))
    };
    format!(
        "Times are milliseconds after {began}.\nNodes: {nodes}\nHarms: {harms:?}\nExits: {exits:?}\n\
         Waits: {waits:?}\nFailed windows: {failed:?}\nCounts: {:?}\n{}",
        report.counts,
        report.broken.iter().map(objection).join("\n")
    )
}
