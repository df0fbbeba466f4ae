//! `cargo xtask cheat`: how many windows the nodes that hold too little fail, on real networks.

mod odds;
mod stage;
mod stalls;
mod trials;

use std::ops::Range;

use anyhow::{Result, ensure};
use cheat::{Gang, Kind, Reseals, turn};
use clap::{Parser, ValueEnum};
use protocol::Window;
use protocol::calls::question::Now;
use protocol::calls::report::{Verdict, VerdictsOf};
use rig::{PATIENCE, Process, Rig, Setup};
use serde::Serialize;
use serde_json::json;

use stage::Stage;
use trials::{Plan, Trial};

const PROMISED_RATE: f64 = 0.99;
/// With fewer, a rate under the promised one may well be chance.
const ENOUGH_NODE_WINDOWS: u64 = 1000;

/// Runs gangs of cheaters beside honest nodes, counts the ledger's verdicts on each, and prints one
/// JSON object.
#[derive(Parser)]
#[command(bin_name = "cargo xtask cheat")]
struct Options {
    /// Which networks to run. By default, each in turn.
    trials: Vec<Trial>,
    /// Three nodes of each kind for two windows, as in the tests.
    #[arg(long)]
    brief: bool,
    /// Keep freezing each verifier for up to a deadline and a half, so that slots are void.
    #[arg(long)]
    stalls: bool,
    /// How many windows to count, if not the trial's own number.
    #[arg(long)]
    windows: Option<u32>,
}

/// The verdicts on one group of nodes.
#[derive(Serialize)]
struct Row {
    who: String,
    must_fail: bool,
    nodes: usize,
    node_windows: u64,
    failed: u64,
    /// With 95% confidence.
    failing_rate: [f64; 2],
    #[serde(skip_serializing_if = "Option::is_none")]
    reseals: Option<Reseals>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Options { trials, brief, stalls, windows } = Options::parse();
    daemon::raise_open_files_limit()?;
    let (mut reports, mut held) = (Vec::new(), true);
    for &trial in if trials.is_empty() { Trial::value_variants() } else { &trials } {
        let plan = trial.plan(brief);
        let plan = Plan { windows: windows.unwrap_or(plan.windows), ..plan };
        let (rows, void_slots) = run(trial, &plan, stalls).await;
        held &= rows.iter().all(Row::holds) && (void_slots > 0 || !stalls);
        reports.push(json!({
            "trial": trial,
            "insecure": plan.profile.insecure,
            "deadline_s": plan.profile.deadline().as_secs_f64(),
            "windows": plan.windows,
            "void_slots": void_slots,
            "rows": rows,
        }));
    }
    println!("{}", json!({ "held": held, "trials": reports }));
    ensure!(
        held,
        "a cheater passed too often, an honest node did not, or the stalls voided nothing"
    );
    Ok(())
}

async fn run(trial: Trial, plan: &Plan, stalls: bool) -> (Vec<Row>, u64) {
    let rig = Setup { profile: plan.profile.clone(), nodes: 3, ..Setup::default() }.start().await;
    let (real, stage) = (rig.nodes(), Stage::new(&rig, plan.parts[0].replicas).await);
    let mut gangs = Vec::new();
    for &part in &plan.parts {
        eprintln!("{trial:?}: filling the nodes that will be {:?}", part.kind);
        gangs.push((part.kind, stage.add(part).await));
    }
    for (kind, nodes) in gangs.iter().filter(|(kind, _)| *kind != Kind::Honest) {
        turn(nodes, *kind).await;
    }
    let first_seats = stage.first_seats().await;
    let watched = watch(&rig, plan.windows);
    let (counted, void_slots) =
        if stalls { stalls::during(&rig, watched).await } else { watched.await };
    let verdicts = verdicts_on(&rig, counted).await;

    let mut rows = vec![Row::new("the shipped node", false, &real, &verdicts)];
    for (kind, mut nodes) in gangs {
        nodes[0].stop().await;
        let (who, reseals) = (format!("{kind:?}"), Gang::reseals(&nodes[0].dir));
        if kind == Kind::SealedColluders {
            let keepers: Vec<_> = nodes.extract_if(.., |it| first_seats.contains(&it.id)).collect();
            rows.push(Row::new("the colluder who keeps the copy", false, &keepers, &verdicts));
        }
        let must_fail = kind != Kind::Honest && trial != Trial::Control;
        rows.push(Row { reseals, ..Row::new(&who, must_fail, &nodes, &verdicts) });
    }
    if !rows.iter().all(Row::holds) {
        rig.print_logs();
    }
    rows.iter().for_each(|row| eprintln!("{trial:?}: {row}"));
    (rows, void_slots)
}

/// The next so many whole windows, and about how many of their slots were void or made up.
async fn watch(rig: &Rig, windows: u32) -> (Range<Window>, u64) {
    let network = rig.network();
    let first = rig.wait_for_windows(0).await.after(1);
    let (counted, mut ticks): (Range<Window>, _) = (first..first.after(windows), Vec::new());
    for window in first.0..=counted.end.0 {
        let opened = rig::wait_for_some("a window", async || {
            network.ask(&Now, PATIENCE).await.ok().filter(|now| now.window.0 >= window)
        });
        ticks.push(opened.await.tick.0);
    }
    let slots = u64::from(windows * rig.profile().window_slots);
    (counted, (ticks[ticks.len() - 1] - ticks[0]).saturating_sub(slots))
}

/// Waits for any that are delayed.
async fn verdicts_on(rig: &Rig, windows: Range<Window>) -> Vec<Verdict> {
    let (network, mut verdicts, mut next) = (rig.network(), Vec::new(), Some(windows.start));
    while let Some(from) = next {
        let asked = VerdictsOf { from, until: windows.end };
        let page = rig::wait_for_some("every verdict", async || {
            network.ask(&asked, PATIENCE).await.ok().filter(|page| page.delayed.is_empty())
        })
        .await;
        verdicts.extend(page.verdicts);
        next = page.next;
    }
    verdicts
}

impl Row {
    fn new(who: &str, must_fail: bool, nodes: &[Process], verdicts: &[Verdict]) -> Self {
        let own = verdicts.iter().filter(|it| nodes.iter().any(|node| node.id == it.node));
        let node_windows = own.clone().count() as u64;
        let failed = own.filter(|verdict| !verdict.passed).count() as u64;
        let failing_rate = odds::interval(failed, node_windows, 0.05);
        let (who, nodes) = (who.into(), nodes.len());
        Self { who, must_fail, nodes, node_windows, failed, failing_rate, reseals: None }
    }

    fn holds(&self) -> bool {
        if self.reseals.as_ref().is_some_and(|reseals| reseals.wrong > 0) {
            return false;
        }
        let best_rate = match self.node_windows {
            0 => return false,
            ENOUGH_NODE_WINDOWS.. => self.failed as f64 / self.node_windows as f64,
            _ => odds::interval(self.failed, self.node_windows, 1e-5)[1],
        };
        if self.must_fail { best_rate >= PROMISED_RATE } else { self.failed == 0 }
    }
}

impl std::fmt::Display for Row {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { who, failed, node_windows, failing_rate, .. } = self;
        let [low, high] = failing_rate.map(|rate| rate * 100.0);
        write!(f, "{who} failed {failed} of {node_windows} windows ({low:.2} to {high:.2}%)")
    }
}
