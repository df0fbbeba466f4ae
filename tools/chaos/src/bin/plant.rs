//! `cargo xtask plant`: shows that the checkers can fail.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use itertools::Itertools;
use serde_json::{Value, json};

const SCRATCH: &str = "target/planted";
/// A patch may have such a line before its diff, for the storm or the simulation.
const OPTIONS_LINE: &str = "Options:";

/// Plants each bug in a copy of the last commit, runs a storm on that, and prints one JSON object.
#[derive(Parser)]
#[command(bin_name = "cargo xtask plant")]
struct Options {
    /// Only the bugs whose names have this in them, such as `3`.
    #[arg(default_value = "")]
    name: String,
    /// Plant the simulation's bugs and run that, and count the seeds that object.
    #[arg(long)]
    sim: bool,
}

fn main() -> Result<()> {
    let Options { name: wanted, sim } = Options::parse();
    let bugs = if sim { "tools/sim/bugs" } else { "tools/chaos/bugs" };
    copy_last_commit()?;
    let mut caught = BTreeMap::new();
    for patch in fs::read_dir(bugs)?.flatten().map(|entry| entry.path()).sorted() {
        let name = patch.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        if name.contains(&wanted) {
            // Up to any hyphen, it is named for the checker that must catch it.
            let checker = name.split('-').next().unwrap_or_default();
            let objection = if sim { simulate(&patch, checker) } else { storm(&patch, checker) }?;
            eprintln!("{name}: {objection}");
            caught.insert(name, objection);
        }
    }
    println!("{}", json!({ "caught": caught }));
    ensure!(!caught.is_empty() && !caught.values().any(Value::is_null), "a bug was not caught");
    Ok(())
}

fn storm(patch: &Path, checker: &str) -> Result<Value> {
    let mut chaos = Command::new(std::env::current_exe()?.with_file_name("chaos"));
    chaos.env("LANTERNVAULT_BINARY", build_with(patch, "lanternvault")?);
    chaos.args(["--windows=10", "--out", SCRATCH]);
    Ok(report(chaos, patch)?["report"]["broken"][checker][0].clone())
}

fn simulate(patch: &Path, checker: &str) -> Result<Value> {
    let mut sim = Command::new(build_with(patch, "sim")?);
    sim.arg("--runs=300");
    Ok(report(sim, patch)?["broken"][checker].clone())
}

/// Runs a checker with the patch's options, and reads the last line that it prints.
fn report(mut checker: Command, patch: &Path) -> Result<Value> {
    let patch = fs::read_to_string(patch)?;
    let options = patch.lines().filter_map(|line| line.strip_prefix(OPTIONS_LINE));
    checker.args(options.flat_map(str::split_whitespace)).stderr(Stdio::inherit());
    let printed = String::from_utf8(checker.output()?.stdout)?;
    Ok(serde_json::from_str(printed.lines().last().context("the checker printed nothing")?)?)
}

fn copy_last_commit() -> Result<()> {
    fs::create_dir_all(Path::new(SCRATCH).join("tree"))?;
    run(in_copy("git").args(["init", "--quiet"]))?;
    run(in_copy("git").args(["fetch", "--quiet", "../../..", "HEAD"]))
}

/// Returns the program. Only the files that differ are written again, to spare the compiler.
fn build_with(patch: &Path, program: &str) -> Result<PathBuf> {
    run(in_copy("git").args(["reset", "--quiet", "--hard", "FETCH_HEAD"]))?;
    run(in_copy("git").arg("apply").arg(patch.canonicalize()?))?;
    run(in_copy("cargo").args(["build", "--locked", "--workspace", "--bin", program]))?;
    Ok(Path::new(SCRATCH).join("target/debug").join(program))
}

fn in_copy(program: &str) -> Command {
    let mut command = Command::new(program);
    command.current_dir(Path::new(SCRATCH).join("tree")).env("CARGO_TARGET_DIR", "../target");
    command
}

fn run(command: &mut Command) -> Result<()> {
    let status = command.status().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(status.success(), "{command:?} failed");
    Ok(())
}
