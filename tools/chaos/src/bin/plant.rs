//! `cargo xtask plant`: shows that the checkers can fail.

use std::collections::BTreeMap;
use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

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
    /// The same for the simulation of the gateways.
    #[arg(long, conflicts_with = "sim")]
    storesim: bool,
    /// How many are run at once, when all have been built.
    #[arg(long, default_value = "1")]
    jobs: NonZeroUsize,
}

fn main() -> Result<()> {
    let Options { name: wanted, sim, storesim, jobs } = Options::parse();
    let (bugs, program) = match (sim, storesim) {
        (true, _) => ("tools/sim/bugs", "sim"),
        (_, true) => ("tools/storesim/bugs", "storesim"),
        _ => ("tools/chaos/bugs", "lanternvault"),
    };
    copy_last_commit()?;
    let patches = fs::read_dir(bugs)?.flatten().map(|entry| entry.path()).sorted();
    let patches = patches.filter(|patch| name_of(patch).contains(&wanted));
    let bugs: Vec<_> = patches.map(|patch| Bug::plant(&patch, program)).try_collect()?;

    let mut caught = BTreeMap::new();
    for batch in bugs.chunks(jobs.get()) {
        let start = |bug: &Bug| if sim || storesim { bug.simulation() } else { bug.storm() };
        let running: Vec<_> = batch.iter().map(start).try_collect()?;
        for (bug, checker) in batch.iter().zip(running) {
            caught.insert(&bug.name, bug.objection(checker)?);
        }
    }
    println!("{}", json!({ "caught": caught }));
    ensure!(!caught.is_empty() && !caught.values().any(Value::is_null), "a bug was not caught");
    Ok(())
}

struct Bug {
    /// Up to any hyphen, it is the name of the checker that must catch it.
    name: String,
    options: Vec<String>,
    program: PathBuf,
}

impl Bug {
    /// Only the files that differ are written again, to spare the compiler.
    fn plant(patch: &Path, program: &str) -> Result<Self> {
        run(in_copy("git").args(["reset", "--quiet", "--hard", "FETCH_HEAD"]))?;
        run(in_copy("git").arg("apply").arg(patch.canonicalize()?))?;
        run(in_copy("cargo").args(["build", "--locked", "--workspace", "--bin", program]))?;
        let (name, text) = (name_of(patch), fs::read_to_string(patch)?);
        let kept = Path::new(SCRATCH).join(&name).join(program);
        fs::create_dir_all(kept.with_file_name(""))?;
        fs::copy(Path::new(SCRATCH).join("target/debug").join(program), &kept)?;
        let options = text.lines().filter_map(|line| line.strip_prefix(OPTIONS_LINE));
        let options = options.flat_map(str::split_whitespace).map(String::from).collect();
        Ok(Self { name, options, program: kept })
    }

    fn storm(&self) -> Result<Child> {
        let mut chaos = Command::new(std::env::current_exe()?.with_file_name("chaos"));
        chaos.args(["--windows=10", "--no-disaster", "--out"]).arg(self.program.with_file_name(""));
        self.start(chaos.env("LANTERNVAULT_BINARY", &self.program))
    }

    fn simulation(&self) -> Result<Child> {
        self.start(Command::new(&self.program).args(["--runs=100", "--threads=1"]))
    }

    fn start(&self, checker: &mut Command) -> Result<Child> {
        Ok(checker.args(&self.options).stdout(Stdio::piped()).spawn()?)
    }

    /// A storm's first breach, or the number of seeds that broke the promise.
    fn objection(&self, checker: Child) -> Result<Value> {
        let printed = String::from_utf8(checker.wait_with_output()?.stdout)?;
        let summary: Value = serde_json::from_str(printed.lines().last().unwrap_or_default())?;
        let promise = self.name.split('-').next().unwrap_or_default();
        let found = &summary.get("report").unwrap_or(&summary)["broken"][promise];
        Ok(found.get(0).unwrap_or(found).clone())
    }
}

fn name_of(patch: &Path) -> String {
    patch.file_stem().unwrap_or_default().to_string_lossy().into_owned()
}

fn copy_last_commit() -> Result<()> {
    fs::create_dir_all(Path::new(SCRATCH).join("tree"))?;
    run(in_copy("git").args(["init", "--quiet"]))?;
    run(in_copy("git").args(["fetch", "--quiet", "../../..", "HEAD"]))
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
