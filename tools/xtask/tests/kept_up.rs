//! The fuzz targets and the planted bugs are seldom run, so these say at once when they fall behind.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use walkdir::WalkDir;

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn files(folder: &str, extension: &str) -> impl Iterator<Item = PathBuf> {
    let entries = WalkDir::new(root().join(folder)).into_iter().map(Result::unwrap);
    let paths = entries.map(walkdir::DirEntry::into_path);
    paths.filter(move |path| path.extension().is_some_and(|it| it == extension))
}

fn read(path: impl AsRef<Path>) -> String {
    fs::read_to_string(root().join(path)).unwrap()
}

fn name_at(text: &str) -> &str {
    text.split(|c: char| !c.is_alphanumeric()).next().unwrap_or_default()
}

#[test]
fn every_call_is_fuzzed() {
    let is_shipped = |path: &PathBuf| path.components().any(|part| part.as_os_str() == "src");
    let shipped: String = files("crates", "rs").filter(is_shipped).map(read).collect();
    let declared = |line| {
        let starts = ["call!(", "asks!(", "impl Call for ", "impl protocol::Call for "];
        starts.iter().find_map(|start| str::strip_prefix(line, start)).map(name_at)
    };
    let calls: Vec<_> = shipped.lines().filter_map(declared).collect();
    assert!(["Challenge", "Now", "Pulse"].iter().all(|known| calls.contains(known)));
    let target = read("fuzz/fuzz_targets/calls.rs");
    let missing: Vec<_> =
        calls.iter().filter(|it| !target.contains(&format!("::<{it}>"))).collect();
    assert!(missing.is_empty(), "add {missing:?} to fuzz/fuzz_targets/calls.rs");
}

#[test]
fn every_action_and_vote_is_fuzzed() {
    let target = read("fuzz/fuzz_targets/transactions.rs");
    for (kind, file) in [("Action", "transaction.rs"), ("Vote", "vote.rs")] {
        let source = read(Path::new("crates/protocol/src").join(file));
        let body = source.lines().skip_while(|line| *line != format!("pub enum {kind} {{"));
        let lines = body.take_while(|line| *line != "}").filter_map(|it| it.strip_prefix("    "));
        let variants: Vec<_> = lines.map(name_at).filter(|name| !name.is_empty()).collect();
        let is_missing = |variant: &&&str| !target.contains(&format!("{kind}::{variant}"));
        let missing: Vec<_> = variants.iter().filter(is_missing).collect();
        assert!(!variants.is_empty());
        assert!(missing.is_empty(), "add {missing:?} to fuzz/fuzz_targets/transactions.rs");
    }
}

#[test]
fn every_planted_bug_still_applies() {
    let applies = |patch: &PathBuf| {
        let mut git = Command::new("git");
        git.current_dir(root()).args(["apply", "--check"]).arg(patch).status().unwrap().success()
    };
    let (sound, rotten): (Vec<_>, Vec<_>) = files("tools", "patch").partition(applies);
    assert!(!sound.is_empty());
    assert!(rotten.is_empty(), "plant the same bug in the new code: {rotten:#?}");
}
