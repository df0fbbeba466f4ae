//! Real gateways below their S3 layer, and the real ledger, on virtual time among faults.
//!
//! Each gateway has its real archive, catalogue and store, on a runtime whose clock moves only when
//! the run steps it. The ledger is behind a sequencer, and its verifiers and nodes are honest models.
//! `journal/gateway-simulation.md` says what is left out.

mod clients;
mod gateway;
mod history;
mod host;
mod keeping;
mod links;
mod network;
mod outage;
mod racing;
mod run;

use std::collections::BTreeMap;
use std::io;
use std::process::{Command, ExitCode};
use std::time::Instant;

use clap::Parser;
use rayon::prelude::*;
use serde_json::json;

/// Virtual time, since the start of the run.
type Millis = u64;

/// Simulates two gateways with one key, and checks what their clients were told.
#[derive(Parser)]
#[command(bin_name = "cargo xtask storesim", args_override_self = true)]
struct Options {
    /// How many seeds.
    #[arg(long, default_value_t = 100)]
    runs: u64,
    /// The first of them.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many at once. By default, one for each core.
    #[arg(long, default_value_t = 0)]
    threads: usize,
    /// Have terms so short that each run outlasts two, in place of a storm of faults.
    #[arg(long)]
    terms: bool,
    /// Have the site crash, or be copied while it runs on, with a verifier down.
    #[arg(long, conflicts_with = "terms")]
    outage: bool,
    /// Also have batches kept without a receipt, verifiers lose their shares, and nodes seal late.
    #[arg(long, conflicts_with = "outage")]
    lanes: bool,
    /// Tell stories of short credit, locks, duplicates, lost sectors and very long outages.
    #[arg(long, conflicts_with_all = ["terms", "outage", "lanes"])]
    keeping: bool,
    /// Race conditional writes, copies and changes of tags at two gateways.
    #[arg(long, conflicts_with_all = ["terms", "outage", "lanes", "keeping"])]
    racing: bool,
    /// Run only this seed, in this process, and print its digest and what it reached.
    #[arg(long)]
    seed: Option<u64>,
    /// With `--seed`, print the faults, the requests and the gateways' logs.
    #[arg(long)]
    trace: bool,
}

fn main() -> ExitCode {
    let options = Options::parse();
    let is_sound = match options.seed {
        Some(seed) => run_one(seed, &options),
        None => run_many(&options),
    };
    if is_sound { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_one(seed: u64, options: &Options) -> bool {
    host::take_over(seed);
    // Logging makes hash maps, which draw on the seed, so it must happen with a trace or without.
    let is_traced = options.trace;
    let writer = move || -> Box<dyn io::Write> {
        if is_traced { Box::new(io::stderr()) } else { Box::new(io::sink()) }
    };
    tracing_subscriber::fmt().with_ansi(false).with_writer(writer).init();
    let outcome = match options.outage {
        true => run::run_outage(seed, options.trace),
        false if options.keeping => keeping::run(seed, options.trace),
        false if options.racing => racing::run(options.trace),
        false => run::run(seed, options.terms, options.lanes, options.trace),
    };
    outcome.inspect(|report| println!("{report}")).inspect_err(|why| eprintln!("{why}")).is_ok()
}

/// Each seed has a process of its own, since libraries keep counters and random keys in statics.
fn run_many(options: &Options) -> bool {
    let (began, program) = (Instant::now(), std::env::current_exe().expect("it is running"));
    let run = |seed: u64| {
        let mut command = Command::new(&program);
        command.arg(format!("--seed={seed}")).args(options.terms.then_some("--terms"));
        command.args(options.outage.then_some("--outage"));
        command.args(options.lanes.then_some("--lanes"));
        command.args(options.keeping.then_some("--keeping"));
        command.args(options.racing.then_some("--racing"));
        (seed, command.output().expect("it can start itself"))
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(options.threads).build();
    let run_all = || (options.from..options.from + options.runs).into_par_iter().map(run).collect();
    let outputs: Vec<_> = pool.expect("threads can be started").install(run_all);

    let (mut reached, mut broken) = (BTreeMap::<_, u64>::new(), BTreeMap::<_, u64>::new());
    for (seed, output) in outputs {
        if !output.status.success() {
            let why = String::from_utf8_lossy(&output.stderr);
            eprintln!("seed {seed}: {}", why.trim());
            // A broken promise is named first, and any other failure is a panic.
            let promise = why.split_once(':').filter(|_| output.status.code() == Some(1));
            *broken.entry(promise.map_or("NoPanic", |it| it.0).to_owned()).or_default() += 1;
        }
        for line in String::from_utf8_lossy(&output.stdout).lines().skip(1) {
            let (count, what) = line.split_once(' ').expect("a count, and then what of");
            *reached.entry(what.to_owned()).or_default() += count.parse::<u64>().expect("a count");
        }
    }
    let (runs, seconds) = (options.runs, began.elapsed().as_secs_f64());
    println!(
        "{}",
        json!({ "runs": runs, "seconds": seconds, "reached": reached, "broken": broken })
    );
    broken.is_empty()
}
