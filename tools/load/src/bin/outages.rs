//! How long reads and writes stop when a site's database or its gateways fail.

use std::cell::RefCell;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use client::s3::S3;
use futures::future::{join_all, try_join_all};
use protocol::Profile;
use rig::{BUCKET, Process, Rig, Setup, free_ports, small_profile};
use serde_json::json;
use tokio::time::sleep;

const PAUSE: Duration = Duration::from_millis(50);
const CALM: Duration = Duration::from_secs(8);
const CUT: Duration = Duration::from_secs(15);

/// Harms two gateways on PostgreSQL while clients write and read, and checks every answer. For each
/// fault it prints one JSON object, with the longest time in which a client got no success.
#[derive(Parser)]
struct Options {
    /// Also drop the database's packets for 15 s, with `nft`. That needs root.
    #[arg(long)]
    cut: bool,
}

/// One client's successes.
struct Pulse {
    last: Instant,
    longest_gap: Duration,
    failures: u64,
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    let profile = Profile { slot_ms: Profile::rig().slot_ms, ..small_profile() };
    let rig = Setup { profile, gateways: 2, postgres: true, ..Setup::default() }.start().await;
    let port = move_to_tcp(&rig).await;
    rig.s3().ensure_bucket(BUCKET).await?;
    let new =
        |_| RefCell::new(Pulse { last: Instant::now(), longest_gap: Duration::ZERO, failures: 0 });
    let [reads, writes] = &[[0, 1].map(new), [0, 1].map(new)];
    let clients = (0..2).map(|at| write_and_read(rig.s3_at(at), at, &reads[at], &writes[at]));
    let report = async |fault: &str, began: Instant| {
        let (fault_s, ended) = (began.elapsed().as_secs_f64(), Instant::now());
        sleep(CALM).await;
        while reads.iter().chain(writes).any(|pulse| pulse.borrow().last < ended + CALM) {
            sleep(PAUSE).await;
        }
        let [reads, writes] = [reads, writes].map(|pulses| {
            let gap =
                pulses.iter().map(|it| std::mem::take(&mut it.borrow_mut().longest_gap)).max();
            let failures = pulses.iter().map(|it| std::mem::take(&mut it.borrow_mut().failures));
            json!({ "gap_s": gap.map(|gap| gap.as_secs_f64()), "failures": failures.sum::<u64>() })
        });
        println!(
            "{}",
            json!({ "fault": fault, "fault_s": fault_s, "reads": reads, "writes": writes })
        );
    };
    tokio::select! {
        wrong = try_join_all(clients) => wrong.map(drop),
        done = harm(&rig, options.cut.then_some(port), report) => done,
    }
}

async fn move_to_tcp(rig: &Rig) -> u16 {
    let (port, gateways) = (free_ports(1), rig.gateways());
    join_all(gateways.iter().map(Process::stop)).await;
    rig.postgres().expect("the rig has one").listen_on(port, None);
    for gateway in &gateways {
        let postgres =
            Some(format!("postgresql://gateway@127.0.0.1:{port}/postgres?sslmode=disable"));
        gateway.write_config(&gateway::Config { postgres, ..gateway.config() });
        gateway.restart().await;
    }
    rig.wait_for_gateway().await;
    port
}

async fn harm(
    rig: &Rig,
    port_to_cut: Option<u16>,
    report: impl AsyncFn(&str, Instant),
) -> Result<()> {
    let (postgres, gateways) = (rig.postgres().expect("the rig has one"), rig.gateways());
    report("none", Instant::now()).await;
    if let Some(port) = port_to_cut {
        let began = Instant::now();
        nft(&format!(
            "add table ip outage{port}; add chain ip outage{port} cut {{ type filter hook input priority 0; }}; \
             add rule ip outage{port} cut tcp dport {port} drop; add rule ip outage{port} cut tcp sport {port} drop"
        ))?;
        sleep(CUT).await;
        nft(&format!("delete table ip outage{port}"))?;
        report("PostgreSQL is cut off", began).await;
    }
    for fault in ["PostgreSQL restarts", "the same, with a verifier down"] {
        let began = Instant::now();
        postgres.kill();
        postgres.restart();
        report(fault, began).await;
        if rig.verifiers()[0].pid().is_some() {
            rig.verifiers()[0].kill().await;
            report("a verifier goes down", Instant::now()).await;
        }
    }
    let began = Instant::now();
    join_all(gateways.iter().map(Process::kill)).await;
    postgres.kill();
    postgres.restart();
    join_all(gateways.iter().map(Process::restart)).await;
    report("the site crashes, with a verifier down", began).await;
    Ok(())
}

fn nft(commands: &str) -> Result<()> {
    ensure!(Command::new("nft").arg(commands).status()?.success(), "`nft` failed");
    Ok(())
}

/// Writes rising numbers to one key and reads each back, and meanwhile reads a key that is at rest.
async fn write_and_read(
    s3: S3,
    at: usize,
    reads: &RefCell<Pulse>,
    writes: &RefCell<Pulse>,
) -> Result<()> {
    let (rising, resting) = (format!("rising-{at}"), format!("resting-{at}"));
    while s3.put(BUCKET, &resting, resting.clone().into()).await.is_err() {
        sleep(PAUSE).await;
    }
    let mut acknowledged = 0;
    let write = async {
        for number in 1_u64.. {
            let is_saved = s3.put(BUCKET, &rising, number.to_string().into()).await.is_ok();
            acknowledged = if is_saved { number } else { acknowledged };
            note(writes, is_saved).await;
            let found = match s3.get(BUCKET, &rising).await {
                Ok(bytes) => str::from_utf8(&bytes)?.parse()?,
                Err(error) if error.is_not_found() => 0,
                Err(_) => continue,
            };
            ensure!((acknowledged..=number).contains(&found), "{rising} was stale");
        }
        Ok(())
    };
    let read = async {
        loop {
            let answer = s3.get(BUCKET, &resting).await;
            let is_right = answer
                .as_ref()
                .map_or_else(|it| !it.is_not_found(), |it| *it == resting.as_bytes());
            ensure!(is_right, "{resting} was wrong");
            note(reads, answer.is_ok()).await;
        }
    };
    tokio::try_join!(write, read).map(|((), ())| ())
}

async fn note(pulse: &RefCell<Pulse>, is_success: bool) {
    pulse.replace_with(|it| match is_success {
        true => Pulse {
            last: Instant::now(),
            longest_gap: it.longest_gap.max(it.last.elapsed()),
            ..*it
        },
        false => Pulse { failures: it.failures + 1, ..*it },
    });
    sleep(PAUSE).await;
}
