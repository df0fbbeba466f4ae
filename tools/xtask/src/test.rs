//! The one test command, which also installs what the tests need.

use std::ffi::{OsStr, OsString};
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;
use std::{env, fs, thread};

use anyhow::{Context, Result};

use crate::stalls::run_with_stalls;
use crate::{cargo, cargo_command, clients, lint, run, targets};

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

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Run only the tests that have one of these in their name.
    names: Vec<String>,
    /// Run only the tests that start no network and no PostgreSQL. Nothing is linted, and only
    /// cargo-nextest is installed.
    #[arg(long)]
    quick: bool,
    /// Stop the tests' processes for 3 s once in so many seconds, as a busy host would. The few tests
    /// that race a real seal are spared.
    // It shows that a stall fails no test. It is off because it adds a twentieth to the time. Turn it
    // on after changing the test clock, or adding a client. See journal/the-test-clock.md.
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(5..))]
    stall_every: Option<u64>,
}

pub(crate) fn test(Options { names, quick, stall_every }: &Options) -> Result<()> {
    if cargo(&["nextest", "--version"]).is_err() {
        cargo(&["install", "--locked", NEXTEST])?;
    }
    // The whole workspace is named even for one test, so that dependencies keep their features.
    let mut run_tests = vec!["nextest", "run", "--locked", "--workspace"];
    // Clippy checks the examples, so they need no build.
    let all = || Ok(["--tests".into()].into());
    let targets = if names.is_empty() { all() } else { targets::with_names(names) }?;
    run_tests.extend(targets.iter().map(String::as_str));

    let mut nextest = cargo_command();
    // `.config/nextest.toml` counts six seats to four cores. With all six taken, slots run late.
    let threads = thread::available_parallelism()?.get() * 5 / 4;
    nextest.args(&run_tests).arg(format!("--test-threads={threads}")).args(names);
    let mut fuse = Ok(());
    if *quick {
        nextest.arg("--profile=quick");
    } else {
        nextest.env("PATH", prepare(&run_tests, names.is_empty())?);
        fuse = fs::File::options().write(true).open("/dev/fuse").map(drop);
    }
    if fuse.is_err() {
        nextest.args(["--", "--skip", "s3fs_"]);
    }
    let outcome = match stall_every {
        Some(seconds) => run_with_stalls(&mut nextest, Duration::from_secs(*seconds)),
        None => run(&mut nextest),
    };
    if let Err(error) = fuse {
        eprintln!("WARNING: S3FS WAS NOT TESTED, because /dev/fuse cannot be opened: {error}");
    }
    outcome
}

/// Builds, installs and, for a whole run, lints, all at once. Returns the `PATH` for the tests.
fn prepare(run_tests: &[&str], is_whole: bool) -> Result<OsString> {
    thread::scope(|scope| {
        let linted = scope.spawn(|| if is_whole { lint::rust() } else { Ok(()) });
        let installed = scope.spawn(|| install(is_whole));
        cargo(&[run_tests, &["--no-run"]].concat())?;
        if is_whole {
            cargo(&["test", "--locked", "--workspace", "--doc"])?;
        }
        linted.join().expect("it does not panic")?;
        installed.join().expect("it does not panic")
    })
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
