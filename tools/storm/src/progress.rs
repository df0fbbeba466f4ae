//! A line every few seconds, so that a storm that is going wrong can be stopped early.

use std::convert::Infallible;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Result;
use client::Network;
use load::Latency;
use protocol::calls::faults::{Faults, FaultsOf};
use protocol::calls::question::Now;
use protocol::calls::report::GetStatus;
use tokio::time::{sleep, timeout};

use crate::figures::Cost;
use crate::news;
use crate::plan::Plan;

const INTERVAL: Duration = Duration::from_secs(15);

pub(crate) async fn print(plan: &Plan, network: &Network) -> Infallible {
    let began = Instant::now();
    loop {
        sleep(INTERVAL).await;
        let lines = [
            timeout(INTERVAL, of_ledger(plan, network)).await,
            timeout(INTERVAL, of_tails(plan)).await,
            timeout(INTERVAL, of_verifiers(plan)).await,
        ];
        let lines = lines.map(|line| line.ok().and_then(Result::ok).unwrap_or("no answer".into()));
        eprintln!("{:4} s: {}", began.elapsed().as_secs(), lines.join("; "));
    }
}

async fn of_ledger(plan: &Plan, network: &Network) -> Result<String> {
    let tick = network.ask(&Now, INTERVAL).await?.tick;
    let status = network.ask(&GetStatus, INTERVAL).await?;
    let faulty = status.nodes.iter().filter(|node| node.faulty_replicas > 0);
    let (cheaters, failing): (Vec<_>, Vec<_>) = faulty.partition(|it| it.index.0 < plan.cheaters);
    let mut line = format!(
        "slot {}, {} void challenges, {} cheaters and {} honest nodes failing",
        tick.0,
        status.void_challenges,
        cheaters.len(),
        failing.len()
    );
    if let Some(node) = failing.first()
        && let Some((_, faults)) = network.ask(&FaultsOf(node.id), INTERVAL).await?.pop()
    {
        let Faults { silent, unheard, unopened, unserved, overdue, .. } = faults;
        line += &format!(
            " (node {}: {silent} silent, {unheard} unheard, {unopened} unopened, \
             {unserved} unserved, {overdue} overdue)",
            node.index.0
        );
    }
    Ok(line)
}

async fn of_tails(plan: &Plan) -> Result<String> {
    let news = news::of_swarms(plan).await?;
    let since = UNIX_EPOCH.elapsed()? - INTERVAL;
    let appends = news.appends.iter().map(|append| append.sample(UNIX_EPOCH));
    let recent: Vec<_> = appends.filter(|append| append.at + append.took >= since).collect();
    let Latency { requests, p50_s, p99_s, refused, failed, .. } = Latency::of(&recent);
    Ok(format!(
        "{:.0} saved/s, p50 {p50_s:.2} s, p99 {p99_s:.2} s, {} not saved, {} tails drawn, {} seals, \
         {} sectors ended; {} late proofs, the slowest {:.2} s, the longest stall {:.2} s",
        (requests - refused - failed) as f64 / INTERVAL.as_secs_f64(),
        refused + failed,
        news.tails.slots_drawn.len(),
        news.tails.seals_checked,
        news.tails.sectors_ended,
        news.proofs.late,
        news.proofs.slowest_s,
        news.proofs.longest_stall_s,
    ))
}

async fn of_verifiers(plan: &Plan) -> Result<String> {
    let costs = news::wait_for(plan, plan.keepers(), |news| Some(news.lately)).await?;
    let each = |decimals: usize, of: fn(&Cost) -> f64| {
        let figure = |cost: &Option<Cost>| match cost {
            Some(cost) => format!("{:.decimals$}", of(cost)),
            None => "-".into(),
        };
        costs.iter().map(figure).collect::<Vec<_>>().join(" ")
    };
    Ok(format!(
        "cores {}, GiB {}, Mbit/s {}, abstentions {}",
        each(1, |cost| cost.mean_cores),
        each(1, |cost| cost.peak_gib),
        each(0, |cost| cost.proofs_mbit_s),
        each(0, |cost| cost.abstentions.values().sum::<f64>().abs()),
    ))
}
