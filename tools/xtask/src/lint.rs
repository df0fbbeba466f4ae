//! Formatting, lints and type checks.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};

use crate::{cargo, run};

/// A folder of its own lets clippy run beside the tests' build.
const TARGET_DIR: &str = "--target-dir=target/lint";

pub(crate) fn rust() -> Result<()> {
    let clippy = |options: &[&str]| {
        cargo(&[&["clippy", "--quiet", TARGET_DIR], options, &["--", "--deny=warnings"]].concat())
    };
    cargo(&["fmt", "--all", "--check"])?;
    clippy(&["--locked", "--workspace", "--all-targets"])?;
    // The fuzz targets are a workspace of their own. With this one's versions they share its work.
    fs::copy("Cargo.lock", "fuzz/Cargo.lock")?;
    cargo(&["fmt", "--check", "--manifest-path=fuzz/Cargo.toml"])?;
    clippy(&["--manifest-path=fuzz/Cargo.toml", "--no-default-features"])
}

/// Lints the files that `ruff.toml` does not exclude, and type-checks those that are not tests.
pub(crate) fn python(programs: &Path) -> Result<()> {
    let ruff = || Command::new(programs.join("ruff"));
    run(ruff().arg("check"))?;
    let listed = ruff().args(["check", "--show-files", "tools"]).output()?;
    ensure!(listed.status.success(), "ruff could not list the tools' files");
    let files = String::from_utf8(listed.stdout)?;
    let files: Vec<_> = files.lines().filter(|it| it.ends_with(".py")).map(Path::new).collect();
    // Each folder is a program of its own, and its older modules have no annotations.
    for program in files.chunk_by(|one, other| one.parent() == other.parent()) {
        let mut mypy = Command::new(programs.join("mypy"));
        mypy.args(["--disallow-untyped-defs", "--follow-imports=silent"]);
        run(mypy.arg("--ignore-missing-imports").args(program))?;
    }
    Ok(())
}
