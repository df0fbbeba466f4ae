//! `cargo xtask`: the test command, and the longer experiments.

mod clients;
mod lint;
mod package;
mod promises;
mod stalls;
mod targets;
mod test;
mod wan;

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use clap::Parser;

#[derive(Parser)]
#[command(bin_name = "cargo xtask", about)]
enum Task {
    /// Check formatting and lints, and run every test. This is what CI runs.
    Test(test::Options),
    /// Build a .deb and a .tar.gz, with the systemd units, the example settings and the manual.
    Package(package::Options),
    /// The standard run: times to receipt and to read, with every answer checked.
    Bench(Options),
    /// Offer more than a network can carry, beside a tenant that asks for little.
    Overload(Options),
    /// The same across regions 80 ms apart, with small files or a real day's. It needs root.
    Wan(Options),
    /// Time how long reads and writes stop when a site's database or its gateways fail.
    Outages(Options),
    /// Destroy a region during the standard run, and time the repair. With `--ledger` first, do
    /// it at full size on virtual time; with `--rounds`, see how many repairs verifiers can admit.
    Flood(Options),
    /// Work out the yearly chance of losing data, from years of failures at full size.
    Durability(Options),
    /// Put verifiers through a whole window of a full-sized network's proofs.
    Storm(Options),
    /// The proof storm at one node's disk, step by step.
    Disk(Options),
    /// Fill a network on many machines, load it, and time the repair of a region that you destroy.
    Fleet(Options),
    /// Hold 10,000 uploads at one gateway, save them, and rebuild its catalogue.
    Crowd(Options),
    /// Compare the cost of requests with 100,000 names in the catalogue, and with 100 million.
    Names(Options),
    /// Keep a diary of traffic against a running network, or hold the network to one.
    Diary(Options),
    /// Attack the seal, and check that each profile keeps its margin on this machine.
    Attack(Options),
    /// Simulate the ledger and the verifiers among faults, cheaters and liars, seed by seed.
    Sim(Options),
    /// Simulate two gateways against the real ledger among faults, seed by seed.
    Storesim(Options),
    /// Harm networks under load, and hold what they say to each promise.
    Chaos(Options),
    /// Run every role as its own process, harm them under load, and judge what clients sent and heard.
    Promises(Options),
    /// Plant a bug against each promise in a scratch copy, and check that `chaos` or a simulation catches it.
    Plant(Options),
    /// Run nodes that hold too little beside honest ones, and count the windows that each fails.
    Cheat(Options),
}

/// Passed on to the experiment, `--help` too.
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
struct Options {
    #[arg(allow_hyphen_values = true)]
    options: Vec<String>,
}

fn main() -> Result<()> {
    std::env::set_current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))?;
    match Task::parse() {
        Task::Test(options) => test::test(&options),
        Task::Package(options) => package::build(options),
        Task::Bench(options) => experiment("bench", options),
        Task::Wan(Options { options }) => wan::time(&options),
        Task::Overload(options) => experiment("overload", options),
        Task::Outages(options) => experiment("outages", options),
        Task::Flood(options) => flood(options),
        Task::Durability(options) => experiment("durability", options),
        Task::Storm(options) => experiment("storm", options),
        Task::Disk(options) => experiment("disk", options),
        Task::Fleet(options) => experiment("fleet", options),
        Task::Crowd(options) => experiment("crowd", options),
        Task::Names(options) => experiment("names", options),
        Task::Cheat(options) => experiment("cheat", options),
        Task::Diary(options) => experiment("diary", options),
        Task::Attack(options) => experiment("attack", options),
        Task::Sim(options) => experiment("sim", options),
        Task::Storesim(options) => experiment("storesim", options),
        Task::Chaos(options) => experiment("chaos", options),
        Task::Promises(Options { options }) => promises::check(&options),
        Task::Plant(options) => experiment("plant", options),
    }
}

fn flood(Options { mut options }: Options) -> Result<()> {
    let kind = options.first().filter(|first| ["--ledger", "--rounds"].contains(&first.as_str()));
    let program =
        if kind.is_some() { format!("flood{}", &options.remove(0)[1..]) } else { "flood".into() };
    experiment(&program, Options { options })
}

/// Builds the whole workspace in release, so that the experiment finds whatever it starts beside it.
fn experiment(program: &str, Options { options }: Options) -> Result<()> {
    cargo(&["build", "--locked", "--release", "--workspace"])?;
    run(Command::new(released(program)).args(options))
}

fn released(program: &str) -> PathBuf {
    let target = std::env::var_os("CARGO_TARGET_DIR").map_or("target".into(), PathBuf::from);
    target.join("release").join(program)
}

fn cargo(args: &[&str]) -> Result<()> {
    run(cargo_command().args(args))
}

/// `cargo run` describes this package in our environment. The build script of `ring` watches those
/// variables, so with them half of the workspace would be built again after each plain `cargo build`.
fn cargo_command() -> Command {
    let mut cargo = Command::new(env!("CARGO"));
    let names = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
    for name in names.filter(|it| it.starts_with("CARGO_PKG_") || it.starts_with("CARGO_MANIFEST_"))
    {
        cargo.env_remove(name);
    }
    cargo
}

fn run(command: &mut Command) -> Result<()> {
    let words = [command.get_program()].into_iter().chain(command.get_args());
    let line = words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ");
    let status = command.status().with_context(|| format!("could not run `{line}`"))?;
    ensure!(status.success(), "`{line}` failed");
    Ok(())
}
