//! `cargo xtask durability`: the yearly chance of losing data.

use std::process::ExitCode;

use clap::Parser;
use sim::durability::Durability;

fn main() -> ExitCode {
    if Durability::parse().run() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
