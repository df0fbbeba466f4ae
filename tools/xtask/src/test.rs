//! The one test command, which also installs what the tests need.

use std::ffi::OsStr;
use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result};

use crate::{cargo, run};

/// Pinned, because a later one may need a later Rust.
const NEXTEST: &str = "cargo-nextest@0.9.143";
/// Programs that the tests run, each with the Debian package that has it.
const PROGRAMS: &[(&str, &str)] = &[
    ("chromedriver", "chromium-driver"),
    ("chromium", "chromium"),
    ("openssl", "openssl"),
    ("promtool", "prometheus"),
    ("rclone", "rclone"),
    ("restic", "restic"),
    ("s3fs", "s3fs"),
    ("systemd-analyze", "systemd"),
];
const REQUIREMENTS: &str = "tests/requirements.txt";

/// Runs everything, or with `names` only the tests that have one of them in their name.
pub(crate) fn test(names: &[String]) -> Result<()> {
    if names.is_empty() {
        cargo(&["fmt", "--all", "--check"])?;
        cargo(&["clippy", "--locked", "--workspace", "--all-targets", "--", "--deny", "warnings"])?;
        cargo(&["test", "--locked", "--workspace", "--doc"])?;
        check_fuzz_targets()?;
    }
    if cargo(&["nextest", "--version"]).is_err() {
        cargo(&["install", "--locked", NEXTEST])?;
    }
    let inherited = env::var_os("PATH").unwrap_or_default();
    install_programs(PROGRAMS, &inherited)?;
    let path = [install_s3_clients()?].into_iter().chain(env::split_paths(&inherited));
    // With the whole workspace, cargo also builds the binary that the networks run.
    let mut nextest = Command::new(env!("CARGO"));
    nextest.args(["nextest", "run", "--locked", "--workspace"]).args(names);
    let fuse = fs::File::options().write(true).open("/dev/fuse");
    if fuse.is_err() {
        nextest.args(["--", "--skip", "s3fs_"]);
    }
    let outcome = run(nextest.env("PATH", env::join_paths(path)?));
    if let Err(error) = fuse {
        eprintln!("WARNING: S3FS WAS NOT TESTED, because /dev/fuse cannot be opened: {error}");
    }
    outcome
}

/// Installs PostgreSQL too.
pub(crate) fn install_programs(programs: &[(&str, &str)], path: &OsStr) -> Result<()> {
    let is_there = |program| env::split_paths(path).any(|folder| folder.join(program).is_file());
    let missing = programs.iter().filter(|(program, _)| !is_there(program));
    // Debian keeps the database server's programs off the path.
    let postgres = database::programs().is_none().then_some("postgresql");
    let packages: Vec<_> = missing.map(|(_, package)| *package).chain(postgres).collect();
    if packages.is_empty() {
        return Ok(());
    }
    let apt = |arguments: &[&str]| {
        run(Command::new("apt-get").env("DEBIAN_FRONTEND", "noninteractive").args(arguments))
    };
    let install = [&["install", "--yes", "--no-install-recommends"], &packages[..]].concat();
    let installed = apt(&["update"]).and_then(|()| apt(&install));
    installed.with_context(|| format!("install these as root: {}", packages.join(" ")))
}

/// They are a workspace of their own, which is given this one's versions and so shares its work.
fn check_fuzz_targets() -> Result<()> {
    fs::copy("Cargo.lock", "fuzz/Cargo.lock")?;
    cargo(&["fmt", "--check", "--manifest-path=fuzz/Cargo.toml"])?;
    let clippy = ["clippy", "--manifest-path=fuzz/Cargo.toml", "--target-dir=target"];
    cargo(&[&clippy[..], &["--no-default-features", "--", "--deny", "warnings"]].concat())
}

/// Returns the folder with `aws`, and a `python3` that has boto3.
fn install_s3_clients() -> Result<PathBuf> {
    let venv = std::path::absolute("target/venv")?;
    let (wanted, installed) = (fs::read(REQUIREMENTS)?, venv.join("installed.txt"));
    if fs::read(&installed).ok().as_ref() != Some(&wanted) {
        run(Command::new("python3").args(["-m", "venv", "--clear"]).arg(&venv))?;
        run(Command::new(venv.join("bin/pip")).args(["install", "--quiet", "-r", REQUIREMENTS]))?;
        fs::write(installed, wanted)?;
    }
    Ok(venv.join("bin"))
}
