//! `cargo xtask overload`: more than a network can carry, beside a tenant that asks for little.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use futures::future::{join_all, try_join_all};
use load::Outcome;
use load::overload::{Exchange, Requests, Tenant, latency};
use load::standard::{Shape, until_pads_are_made};
use serde_json::{Value, json};
use tokio::join;
use tokio::time::sleep;

const LEAST_BYTES: usize = 16_000;
const MOST_BYTES: usize = 6_000_000;
const CALM_S: f64 = 15.0;
const RECOVERY_S: f64 = 5.0;

/// Overloads a fresh network, checks every answer, and prints one JSON object.
#[derive(Parser)]
#[command(bin_name = "cargo xtask overload")]
struct Options {
    #[command(flatten)]
    shape: Shape,
    /// What three tenants offer together, in files of 16 kB to 6 MB. The default is three times
    /// what the machine's cores could seal.
    #[arg(long)]
    mb_s: Option<f64>,
    /// Instead, one tenant uploads this many files of 1 kB a second.
    #[arg(long, conflicts_with = "mb_s")]
    small_per_s: Option<f64>,
    /// For how long.
    #[arg(long, default_value_t = 120)]
    seconds: u32,
    /// Write every request and its answer to this file, as JSON.
    #[arg(long)]
    record: Option<PathBuf>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Options { shape, mb_s, small_per_s, seconds, record: path } = Options::parse();
    ensure!(mb_s.or(small_per_s).is_none_or(|rate| rate > 0.0), "a rate must be positive");
    daemon::raise_open_files_limit()?;
    let seconds = f64::from(seconds);
    let (names, requests, per_s) = match (small_per_s, mb_s) {
        (Some(per_s), _) => (&["flood"][..], Requests::Puts(1000, 1000), per_s),
        (None, Some(mb_s)) => mixed(mb_s),
        (None, None) => mixed(3.0 * shape.ceiling_mb_s().await?),
    };
    let rig = shape.start().await;
    until_pads_are_made(&rig).await;
    let light = Tenant::add(&rig, "light").await?;
    let heavy = try_join_all(names.iter().map(|name| Tenant::add(&rig, name))).await?;

    let probe = async |seconds| {
        let puts = light.send(Requests::Puts(1000, 100_000), 1.0, seconds, 0);
        let (puts, gets) = join!(puts, light.send(Requests::Gets, 2.0, seconds, 1));
        [puts, gets].concat()
    };
    let calm = probe(CALM_S).await;
    let load = heavy.iter().zip(2..).map(|(it, seed)| it.send(requests, per_s, seconds, seed));
    let recovery = async {
        sleep(Duration::from_secs_f64(seconds + RECOVERY_S)).await;
        probe(CALM_S).await
    };
    let (load, during, after) = join!(join_all(load), probe(seconds), recovery);
    let load = load.concat();
    let phases =
        json!({ "calm": by_kind(&calm), "during": by_kind(&during), "after": by_kind(&after) });
    println!("{}", json!({ "heavy": summary(&load, seconds), "light": phases }));

    let record = [calm, load, during, after].concat();
    if let Some(path) = path {
        std::fs::write(path, serde_json::to_vec(&record)?)?;
    }
    let mut broken = record.iter().filter(|it| it.outcome == Outcome::Wrong).count();
    for tenant in heavy.iter().chain([&light]) {
        broken += tenant.count_broken(&record).await?;
    }
    ensure!(broken == 0, "{broken} files were wrong, unreadable, or saved although refused");
    Ok(())
}

/// The tenants, what each sends, and how many a second.
fn mixed(mb_s: f64) -> (&'static [&'static str], Requests, f64) {
    let names = &["first", "second", "third"];
    let (least, most) = (LEAST_BYTES as f64, MOST_BYTES as f64);
    let mean_bytes = (most - least) / (most / least).ln();
    (names, Requests::Puts(LEAST_BYTES, MOST_BYTES), mb_s * 1e6 / mean_bytes / names.len() as f64)
}

/// The first half uses up the nodes' stock of pads, so only the second shows the steady state.
fn summary(load: &[Exchange], seconds: f64) -> Value {
    let half = seconds / 2.0;
    let mb = |counts: &dyn Fn(&Exchange) -> bool| {
        load.iter().filter(|it| counts(it)).map(|it| it.size_bytes).sum::<usize>() as f64 / 1e6
    };
    let ends_late = |it: &Exchange| (half..seconds).contains(&(it.at_s + it.took_s));
    let slowest_s = |outcome| {
        load.iter().filter(|it| it.outcome == outcome).map(|it| it.took_s).reduce(f64::max)
    };
    json!({
        "uploads": latency(load),
        "offered_mb_s": mb(&|_| true) / seconds,
        "second_half_acknowledged_mb_s": mb(&|it| it.outcome == Outcome::Right && ends_late(it)) / half,
        "unanswered_mb": mb(&|it| it.outcome == Outcome::Failed),
        "slowest_receipt_s": slowest_s(Outcome::Right),
        "slowest_refusal_s": slowest_s(Outcome::Refused),
        "last_answer_after_load_s": load.iter().map(|it| it.at_s + it.took_s - seconds).reduce(f64::max),
    })
}

fn by_kind(exchanges: &[Exchange]) -> Value {
    let of = |is_put| latency(exchanges.iter().filter(|it| it.is_put == is_put));
    json!({ "writes": of(true), "reads": of(false) })
}
