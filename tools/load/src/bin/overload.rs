//! `cargo xtask overload`: more than a network can carry, beside a tenant that asks for little.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use daemon::SideRuntime;
use futures::future::{join_all, try_join_all};
use load::Outcome;
use load::overload::{Exchange, Requests, Tenant, latency};
use load::standard::{Shape, until_pads_are_made};
use rig::{Ran, Rig};
use rustix::thread::{CpuSet, sched_getaffinity};
use serde_json::{Value, json};
use tokio::join;
use tokio::process::Command;
use tokio::time::sleep;

const LEAST_BYTES: usize = 16_000;
const MOST_BYTES: usize = 6_000_000;
const CALM_S: f64 = 25.0;
const AFTER_S: f64 = 10.0;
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
    /// Instead, one tenant reads a file of 1 kB this many times a second.
    #[arg(long, conflicts_with_all = ["mb_s", "small_per_s"])]
    reads_per_s: Option<f64>,
    /// Each of those tenants keeps this many requests open, as a stock client does, whatever the rate.
    #[arg(long)]
    open: Option<u64>,
    /// Give the clients and the gateway a quarter of the cores each, and the network the rest.
    #[arg(long)]
    apart: bool,
    /// For how long.
    #[arg(long, default_value_t = 120)]
    seconds: u32,
    /// Write every request and its answer to this file, as JSON.
    #[arg(long)]
    record: Option<PathBuf>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Options { shape, mb_s, small_per_s, reads_per_s, open, apart, seconds, record: path } =
        Options::parse();
    let rate = mb_s.or(small_per_s).or(reads_per_s);
    ensure!(rate.is_none_or(|rate| rate > 0.0), "a rate must be positive");
    daemon::raise_open_files_limit()?;
    let seconds = f64::from(seconds);
    let (names, requests, per_s) = match (small_per_s, reads_per_s, mb_s) {
        (Some(per_s), ..) => (&["flood"][..], Requests::Puts(1000, 1000), per_s),
        (_, Some(per_s), _) => (&["flood"][..], Requests::Gets, per_s),
        (.., Some(mb_s)) => mixed(mb_s),
        _ => mixed(3.0 * shape.ceiling_mb_s().await?),
    };
    let rig = shape.start().await;
    until_pads_are_made(&rig).await;
    if apart {
        set_apart(&rig).await?;
    }
    // On the flood's threads, the light tenant would wait in this program and not at the gateway.
    let quiet = SideRuntime::start("light", 1)?;
    let light = Arc::new(quiet.spawn(Tenant::add(&rig, "light")).await??);
    let heavy = try_join_all(names.iter().map(|name| Tenant::add(&rig, name))).await?;

    let probe = async |seconds| {
        let light = light.clone();
        let probe = quiet.spawn(async move {
            let puts = light.send(Requests::Puts(1000, 20_000), 4.0, seconds, 0);
            let (puts, gets) = join!(puts, light.send(Requests::Gets, 16.0, seconds, 1));
            [puts, gets].concat()
        });
        probe.await.expect("no request panics")
    };
    let calm = probe(CALM_S).await;
    let load = heavy.iter().zip(2..).map(async |(tenant, seed)| match open {
        Some(count) => tenant.keep_open(requests, count, seconds, seed).await,
        None => tenant.send(requests, per_s, seconds, seed).await,
    });
    let recovery = async {
        sleep(Duration::from_secs_f64(seconds + RECOVERY_S)).await;
        probe(AFTER_S).await
    };
    let sealed_at = async |at_s| {
        sleep(Duration::from_secs_f64(at_s)).await;
        rig.status().await.sealed_bytes as f64 / protocol::REPLICAS as f64 / 1e6
    };
    let (load, during, after, half_mb, end_mb) = join!(
        join_all(load),
        probe(seconds),
        recovery,
        sealed_at(seconds / 2.0),
        sealed_at(seconds)
    );
    let (load, sealed_mb_s) = (load.concat(), (end_mb - half_mb) / (seconds / 2.0));
    let phases =
        json!({ "calm": by_kind(&calm), "during": by_kind(&during), "after": by_kind(&after) });
    let summary = summary(&load, seconds);
    println!(
        "{}",
        json!({ "second_half_sealed_mb_s": sealed_mb_s, "heavy": summary, "light": phases })
    );

    let record = [calm, load, during, after].concat();
    if let Some(path) = path {
        std::fs::write(path, serde_json::to_vec(&record)?)?;
    }
    let mut broken = record.iter().filter(|it| it.outcome == Outcome::Wrong).count();
    for tenant in heavy.iter().chain([&*light]) {
        broken += tenant.count_broken(&record).await?;
    }
    ensure!(broken == 0, "{broken} files were wrong, unreadable, or saved although refused");
    Ok(())
}

/// Stands in for separate machines.
async fn set_apart(rig: &Rig) -> Result<()> {
    let allowed = sched_getaffinity(None)?;
    let cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
    let cores = Vec::from_iter(cores.map(|core| core.to_string()));
    ensure!(cores.len() >= 4, "--apart needs four cores");
    let (clients, rest) = cores.split_at(cores.len() / 4);
    let (gateway, network) = rest.split_at(clients.len());
    let roles = [(rig.gateways(), gateway), (rig.nodes(), network), (rig.verifiers(), network)];
    let processes = roles.iter().flat_map(|(all, cores)| all.iter().map(|it| (it.pid(), *cores)));
    for (pid, cores) in processes.chain([(Some(rustix::process::getpid()), clients)]) {
        let pid = pid.expect("no process has stopped").as_raw_nonzero().to_string();
        Ran::of(Command::new("taskset").args(["-apc", &cores.join(","), &pid])).await.ok();
    }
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
