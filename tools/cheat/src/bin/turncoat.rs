//! The process that a lying verifier runs in.

use clap::Parser;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    cheat::Turncoat::parse().run().await
}
