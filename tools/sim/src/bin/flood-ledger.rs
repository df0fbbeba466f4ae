//! `cargo xtask flood --ledger`: a region's loss, on virtual time.

use std::process::ExitCode;

use clap::Parser;
use sim::flood::Flood;

fn main() -> ExitCode {
    let report = Flood::parse().run();
    println!("{}", serde_json::json!(report));
    report.misses.iter().for_each(|miss| eprintln!("{miss}"));
    if report.misses.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
