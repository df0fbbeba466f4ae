//! What the documents point to exists: pages, headings, source files, tests and checkers.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// The options of `cargo` whose value names a folder or a file.
const TARGET_OPTIONS: [&str; 4] = ["-p", "--test", "--example", "--bench"];

struct File {
    /// From the top of the repository.
    path: String,
    text: String,
}

impl File {
    fn read(path: impl AsRef<Path>) -> Self {
        let text = fs::read_to_string(Path::new(ROOT).join(&path)).unwrap();
        Self { path: path.as_ref().display().to_string(), text }
    }

    /// What stands between backticks, and each indented line up to its comment.
    fn code(&self) -> impl Iterator<Item = &str> {
        let quoted = self.text.lines().flat_map(|line| line.split('`').skip(1).step_by(2));
        let indented = self.text.lines().filter(|line| line.starts_with("    "));
        quoted.chain(indented.filter_map(|line| line.trim().split("  ").next()))
    }

    fn links(&self) -> impl Iterator<Item = &str> {
        let targets = self.text.split("](").skip(1).filter_map(|rest| rest.split(')').next());
        targets.filter(|target| !target.contains("://"))
    }

    fn has_heading(&self, anchor: &str) -> bool {
        let is_kept = |letter: &char| letter.is_alphanumeric() || " -_".contains(*letter);
        self.text.lines().filter(|line| line.starts_with('#')).any(|line| {
            let title: String = line.chars().filter(is_kept).collect();
            title.trim().to_lowercase().replace(' ', "-") == anchor
        })
    }
}

fn paths(folders: &[&str]) -> Vec<PathBuf> {
    let entries = folders.iter().flat_map(|folder| WalkDir::new(Path::new(ROOT).join(folder)));
    entries.map(|entry| entry.unwrap().path().strip_prefix(ROOT).unwrap().to_owned()).collect()
}

fn files(folders: &[&str], extension: &str) -> Vec<File> {
    let is_wanted = |path: &PathBuf| path.extension().is_some_and(|it| it == extension);
    paths(folders).into_iter().filter(is_wanted).map(File::read).collect()
}

fn documents() -> Vec<File> {
    files(&["README.md", "docs", "journal", "fuzz/README.md"], "md")
}

/// The journal keeps pages about code that has been removed. Such a page says so in a line that
/// begins with these words, and only its links are checked.
const ABOUT_REMOVED_CODE: &str = "\n*This page describes the code at ";

fn documents_of_todays_code() -> Vec<File> {
    let is_past =
        |it: &File| it.path.starts_with("journal") && it.text.contains(ABOUT_REMOVED_CODE);
    documents().into_iter().filter(|it| !is_past(it)).collect()
}

fn sources() -> Vec<File> {
    files(&["crates", "tools", "tests"], "rs")
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter: char| !letter.is_alphanumeric() && letter != '_')
}

/// Fails with everything that `missing` finds in any of the documents.
fn assert_none(documents: &[File], missing: impl Fn(&File) -> Vec<&str>) {
    let found = documents.iter().map(|document| (&document.path, missing(document)));
    let found: Vec<_> = found.filter(|(_, names)| !names.is_empty()).collect();
    assert!(found.is_empty(), "these are named but do not exist: {found:#?}");
}

#[test]
fn every_link_leads_to_a_file_and_a_heading() {
    let is_broken = |document: &File, link: &str| {
        let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
        let here = Path::new(ROOT).join(&document.path);
        let there = if file.is_empty() { here } else { here.with_file_name(file) };
        !there.exists() || !anchor.is_empty() && !File::read(there).has_heading(anchor)
    };
    assert_none(&documents(), |it| it.links().filter(|link| is_broken(it, link)).collect());
}

#[test]
fn the_index_of_the_journal_has_every_page() {
    let index = File::read("journal/README.md");
    let listed: BTreeSet<_> = index.links().map(|link| format!("journal/{link}")).collect();
    for page in files(&["journal"], "md").iter().filter(|page| page.path != index.path) {
        assert!(listed.contains(&page.path), "{} lacks {}", index.path, page.path);
    }
}

#[test]
fn every_source_file_that_is_named_exists() {
    let paths = paths(&["crates", "tools", "tests", "fuzz/fuzz_targets"]);
    let is_source = |word: &&str| {
        [".rs", ".py"].iter().any(|end| word.ends_with(end))
            || ["crates/", "tools/", "tests/", "/src/"].iter().any(|part| word.contains(part))
    };
    let is_missing = |word: &&str| !paths.iter().any(|path| path.ends_with(word));
    assert_none(&documents_of_todays_code(), |it| {
        it.code().flat_map(str::split_whitespace).filter(is_source).filter(is_missing).collect()
    });
}

#[test]
fn every_test_and_target_in_a_cargo_command_exists() {
    let sources = sources();
    let in_paths: BTreeSet<_> = sources.iter().flat_map(|file| words(&file.path)).collect();
    let tests = sources.iter().flat_map(|file| file.text.split("test]").skip(1));
    let tests: Vec<_> = tests.filter_map(|it| words(it.split_once("fn ")?.1).next()).collect();
    let selects_a_test = |filter: &str| {
        words(filter).all(|part| tests.iter().chain(&in_paths).any(|it| it.contains(part)))
    };
    assert_none(&documents_of_todays_code(), |document| {
        let mut missing = Vec::new();
        for command in document.code().filter(|code| code.starts_with("cargo ")) {
            let is_test =
                ["cargo test", "cargo xtask test"].iter().any(|it| command.starts_with(it));
            let mut words = command.split_whitespace();
            while let Some(word) = words.next() {
                if TARGET_OPTIONS.contains(&word) {
                    // The journal runs trials that have since been removed, at their commits.
                    let is_trial = word == "--example" && document.path.starts_with("journal");
                    missing.extend(words.next().filter(|it| !is_trial && !in_paths.contains(it)));
                } else if is_test && !is_not_a_filter(word) && !selects_a_test(word) {
                    missing.push(word);
                }
            }
        }
        missing
    });
}

fn is_not_a_filter(word: &str) -> bool {
    word.starts_with('-') || ["cargo", "xtask", "test", "NAME"].contains(&word)
}

#[test]
fn whatever_is_said_to_hold_a_promise_is_in_the_source() {
    let sources = sources();
    let known = sources.iter().flat_map(|file| words(&file.path).chain(words(&file.text)));
    let known: BTreeSet<_> = known.collect();
    let is_missing = |code: &&str| words(code).count() == 1 && !known.contains(code);
    assert_none(&[File::read("docs/reference/promises.md")], |it| {
        it.code().filter(is_missing).collect()
    });
}
