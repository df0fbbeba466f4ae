//! Finds the test programs that a name can select, so that no others are built.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use walkdir::WalkDir;

/// Cargo builds a package's binaries with its tests. The networks run those of these two.
const NETWORK: [&str; 3] = ["--test=network", "--test=calibrate", "--test=brief"];

/// Cargo's options for every program with a function or a file that has one of these in its name.
pub(crate) fn with_names(names: &[String]) -> Result<BTreeSet<String>> {
    let words: Vec<_> =
        names.iter().filter_map(|name| name.rsplit("::").find(|it| !it.is_empty())).collect();
    let mut options = BTreeSet::new();
    for entry in ["crates", "tests", "tools"].into_iter().flat_map(WalkDir::new) {
        let path = entry?.into_path();
        if path.extension().is_some_and(|it| it == "rs") {
            let text = fs::read_to_string(&path)?;
            let tests = text.split("test]").skip(1).chain(text.split("::test(").skip(1));
            let mut names = tests.filter_map(|it| it.split_once("fn ")?.1.split('(').next());
            let is_named = |name: &str| words.iter().any(|word| name.contains(word));
            if names.any(|name| is_named(name) || is_named(&path.to_string_lossy())) {
                options.extend(of_file(&path));
            }
        }
    }
    ensure!(!options.is_empty(), "no test has such a name");
    Ok(options)
}

fn of_file(path: &Path) -> Vec<String> {
    let parts: Vec<_> = path.iter().filter_map(|part| part.to_str()).collect();
    let own = |name: &str| format!("--test={}", name.trim_end_matches(".rs"));
    match parts[..] {
        ["tests", ..] => NETWORK.map(String::from).into(),
        ["tools", _, "tests", name, ..] => {
            NETWORK[1..].iter().map(ToString::to_string).chain([own(name)]).collect()
        }
        [_, _, "tests", name, ..] => vec![own(name)],
        _ => vec!["--lib".into(), "--bins".into()],
    }
}
