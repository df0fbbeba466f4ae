//! The one test command, which also installs what the tests need.

use std::ffi::{OsStr, OsString};
use std::path::PathBuf;
use std::process::Command;
use std::{env, fs, thread};

use anyhow::{Context, Result};

use crate::{cargo, clients, lint, run, targets};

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
    if cargo(&["nextest", "--version"]).is_err() {
        cargo(&["install", "--locked", NEXTEST])?;
    }
    // The whole workspace is named even for one test, so that dependencies keep their features.
    let mut run_tests = vec!["nextest", "run", "--locked", "--workspace"];
    let is_whole = names.is_empty();
    let targets = if is_whole { <_>::default() } else { targets::with_names(names)? };
    run_tests.extend(targets.iter().map(String::as_str));
    let path = thread::scope(|scope| {
        let linted = scope.spawn(|| if is_whole { lint::rust() } else { Ok(()) });
        let installed = scope.spawn(|| install(is_whole));
        cargo(&[&run_tests[..], &["--no-run"]].concat())?;
        if is_whole {
            cargo(&["test", "--locked", "--workspace", "--doc"])?;
        }
        linted.join().expect("it does not panic")?;
        installed.join().expect("it does not panic")
    })?;
    let mut nextest = Command::new(env!("CARGO"));
    // As many as `.config/pin-cores` has seats.
    let threads = (thread::available_parallelism()?.get() / 2).max(1);
    nextest.args(run_tests).arg(format!("--test-threads={threads}")).args(names);
    let fuse = fs::File::options().write(true).open("/dev/fuse");
    if fuse.is_err() {
        nextest.args(["--", "--skip", "s3fs_"]);
    }
    let outcome = run(nextest.env("PATH", path));
    if let Err(error) = fuse {
        eprintln!("WARNING: S3FS WAS NOT TESTED, because /dev/fuse cannot be opened: {error}");
    }
    outcome
}

/// Installs what the tests run, and returns the `PATH` that finds it.
fn install(lint_python: bool) -> Result<OsString> {
    let inherited = env::var_os("PATH").unwrap_or_default();
    install_programs(PROGRAMS, &inherited)?;
    let python = install_s3_clients()?;
    if lint_python {
        lint::python(&python)?;
    }
    Ok(env::join_paths(
        [python, clients::install(&inherited)?].into_iter().chain(env::split_paths(&inherited)),
    )?)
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
