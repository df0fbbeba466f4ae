//! `cargo xtask sim`: runs many seeds, and prints what they reached and what broke.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use rayon::prelude::*;
use serde_json::json;
use sim::Broken;

const FAILURES_SHOWN: usize = 10;

/// Simulates the ledger and the verifiers among faults, cheaters and liars.
#[derive(Parser)]
#[command(bin_name = "cargo xtask sim", args_override_self = true)]
struct Options {
    /// How many seeds.
    #[arg(long, default_value_t = 1000)]
    runs: u64,
    /// The first of them.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many threads. By default, one for each core.
    #[arg(long, default_value_t = 0)]
    threads: usize,
    /// Have verifiers' links to the nodes come and go, and a node lack single leaves.
    #[arg(long)]
    flapping: bool,
    /// Have over three quarters of the nodes fall silent whenever one is asked for what it lacks.
    #[arg(long, conflicts_with = "flapping")]
    gang: bool,
    /// Have that gang go on for several windows, long after the storm.
    #[arg(long, requires = "gang", conflicts_with = "describe")]
    lasting: bool,
    /// Have a node down for long, nodes and cheaters announce maintenance, and all redeem their copies.
    #[arg(long, conflicts_with_all = ["flapping", "gang"])]
    outages: bool,
    /// Instead of a whole network, run an attack on one lane by its owner, its nodes and f verifiers.
    #[arg(long, conflicts_with_all = ["flapping", "gang", "outages", "describe"])]
    lane: bool,
    /// Instead of the usual storm, have stalls excuse one node's late proofs for several windows on end.
    #[arg(long, conflicts_with_all = ["flapping", "gang", "outages", "lane", "describe"])]
    debtor: bool,
    /// Print each seed's faults, liars and cheaters.
    #[arg(long)]
    describe: bool,
}

fn main() -> ExitCode {
    let (options, began) = (Options::parse(), Instant::now());
    let seeds = options.from..options.from + options.runs;
    if options.describe {
        for seed in seeds.clone() {
            println!(
                "seed {seed}: {}",
                sim::describe(seed, options.flapping, options.gang, options.outages)
            );
        }
    }
    let run = if options.flapping { sim::run_with_flapping } else { sim::run };
    let run = if options.gang { sim::run_with_gang } else { run };
    let run = if options.lasting { sim::run_with_lasting_gang } else { run };
    let run = if options.outages { sim::run_with_outages } else { run };
    let run = if options.lane { sim::run_lane_attack } else { run };
    let run = if options.debtor { sim::run_with_debtor } else { run };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(options.threads).build();
    let run_all = || seeds.into_par_iter().map(|seed| (seed, run(seed))).collect();
    let outcomes: Vec<_> = pool.expect("threads can be started").install(run_all);

    let (mut reached, mut broken) = (BTreeMap::<_, u64>::new(), BTreeMap::<_, usize>::new());
    for (seed, outcome) in &outcomes {
        outcome.reached.iter().for_each(|state| *reached.entry(state).or_default() += 1);
        if let Some(Broken { promise, at_ms, how }) = &outcome.broken {
            let count = broken.entry(format!("{promise:?}")).or_default();
            *count += 1;
            if *count <= FAILURES_SHOWN {
                println!("seed {seed} broke {promise:?} at {at_ms} ms: {how}");
            }
        }
    }
    let outcomes = || outcomes.iter().map(|(_, outcome)| outcome);
    let summary = json!({
        "runs": options.runs,
        "broken": broken,
        "virtual_s": outcomes().map(|it| it.lasted_ms).sum::<u64>() / 1000,
        "longest_run_s": outcomes().map(|it| it.lasted_ms / 1000).max(),
        "runs_that_reached": reached,
        "took_s": began.elapsed().as_secs(),
    });
    println!("{summary}");
    if broken.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
