//! A region is lost, and the real ledger has it rebuilt on virtual time.
//!
//! Every transaction and vote of every repair is applied. The nodes are a model (`crew`), each step
//! of a check takes one slot (`votes`), and uploads go on meanwhile (`uploads`).

mod backlog;
mod blocks;
mod crew;
mod uploads;
mod votes;

use clap::Parser;
use ledger::{Answers, Ledger, synthetic};
use protocol::calls::report::{GetStatus, Status};
use protocol::{NodeId, Profile};
use serde::Serialize;

use crate::founding::genesis;
use blocks::{Blocks, Pace};
use crew::{Crew, Rates};
use uploads::Uploads;
use votes::Votes;

/// The most that a survivor may be given, in even shares.
const MOST_SHARE: f64 = 1.5;

/// Drops one region from a made-up ledger, and runs the real rules until it is rebuilt. The defaults
/// are the full size, which takes 10 GB of memory. It prints one JSON object.
#[derive(Parser)]
#[command(bin_name = "cargo xtask flood --ledger")]
pub struct Flood {
    /// `rig` or `production`.
    #[arg(long, default_value = "production", value_parser = Profile::NAMES)]
    profile: String,
    /// A multiple of the regions.
    #[arg(long, default_value_t = 3000)]
    nodes: u32,
    /// One is lost.
    #[arg(long, default_value_t = synthetic::REGIONS, value_parser = clap::value_parser!(u32).range(4..))]
    regions: u32,
    /// On each node.
    #[arg(long, default_value_t = 20_000)]
    replicas: u32,
    /// In each replica, if not as many as the profile allows.
    #[arg(long)]
    segments: Option<u32>,
    /// How many verifiers.
    #[arg(long, default_value_t = 7)]
    verifiers: usize,
    /// Survivors that take repairs and never make them.
    #[arg(long, default_value_t = 30)]
    idlers: usize,
    /// Of one full segment each, all the while.
    #[arg(long, default_value_t = 4.2)]
    appends_per_s: f64,
    /// The run fails if the repair takes longer.
    #[arg(long, default_value_t = 24.0)]
    within_hours: f64,
    #[command(flatten)]
    rates: Rates,
}

/// What came of a flood.
#[derive(Debug, Serialize)]
pub struct Report {
    lost_replicas: u64,
    lost_tb: f64,
    first_repair_s: f64,
    took_s: f64,
    took_hours: f64,
    /// Of the survivor that made most repairs, in even shares.
    largest_share: f64,
    /// Seals that were finished for a replica that another node had replaced.
    wasted_repairs: u64,
    appends_saved: u64,
    appends_refused: u64,
    /// From the first repair to the last.
    per_s: votes::Load,
    pace: Pace,
    backlog: backlog::Backlog,
    /// The targets that were missed.
    pub misses: Vec<&'static str>,
}

impl Flood {
    /// The same options give the same flood, apart from how long the ledger's steps take.
    pub fn run(&self) -> Report {
        let (ledger, lost) = self.stricken_ledger();
        let profile = ledger.profile().clone();
        let held = |status: &Status| -> u64 {
            lost.iter().map(|node| u64::from(status.nodes[node.0 as usize].replicas)).sum()
        };
        let lost_replicas = held(&status(&ledger));
        let mut crew = Crew::new(&ledger, &lost, self.idlers, self.rates);
        let mut uploads = Uploads::new(&ledger, self.appends_per_s);
        let mut votes = Votes::new(&ledger, &lost);
        let mut blocks = Blocks::new(ledger);

        let (slot_s, mut first_repair_s, mut took_s) = (profile.slot().as_secs_f64(), None, 0.0);
        for slot in 1.. {
            let (ledger, is_signed) = (blocks.ledger(), blocks.is_signed());
            let mut work = votes.on_checks(ledger, is_signed);
            work.extend(crew.work(ledger).into_iter().chain(uploads.step(ledger)));
            votes.count(&work);
            blocks.slot(work, votes.on_the_slot(ledger, is_signed));
            took_s += slot_s;
            if first_repair_s.is_none() && crew.is_busy() {
                first_repair_s = Some(took_s);
                votes.forget_load();
            }
            // Asking costs a pass over the nodes.
            if slot % (1 + self.nodes / 200) == 0 {
                let left = held(&status(blocks.ledger()));
                if left == 0 || took_s > 2.0 * 3600.0 * self.within_hours {
                    break;
                }
                blocks.say_progress(left);
            }
        }

        let (ledger, first_repair_s) = (blocks.ledger(), first_repair_s.unwrap_or(0.0));
        let (made, done) = (crew.repairs_made(), status(ledger).repairs.done);
        let most = made.iter().copied().max().unwrap_or(0);
        let replica_bytes = f64::from(profile.sector_segments) * profile.segment_bytes() as f64;
        let report = Report {
            lost_replicas,
            lost_tb: lost_replicas as f64 * replica_bytes / 1e12,
            first_repair_s,
            took_s,
            took_hours: took_s / 3600.0,
            largest_share: most as f64 * made.len() as f64 / lost_replicas as f64,
            wasted_repairs: made.iter().sum::<u64>().saturating_sub(done),
            appends_saved: uploads.saved,
            appends_refused: uploads.refused,
            per_s: votes.load(ledger, took_s - first_repair_s),
            pace: blocks.pace(),
            backlog: backlog::clear(ledger, &self.rates),
            misses: Vec::new(),
        };
        Report { misses: self.misses(&report, slot_s), ..report }
    }

    fn stricken_ledger(&self) -> (Ledger, Vec<NodeId>) {
        let profile = Profile::named(&self.profile).expect("the name was checked");
        let sector_segments = self.segments.unwrap_or(profile.sector_segments);
        let genesis = genesis(Profile { sector_segments, ..profile }, self.verifiers);
        let mut ledger = synthetic::filled_in(self.regions, genesis, self.nodes, self.replicas);
        let lost: Vec<_> = (0..self.nodes).step_by(self.regions as usize).map(NodeId).collect();
        lost.iter().for_each(|&node| ledger.age_roster(node));
        (0..self.nodes).for_each(|node| ledger.stock_pads(NodeId(node)));
        ledger.apply_unchecked(1, Vec::new());
        (ledger, lost)
    }

    fn misses(&self, report: &Report, slot_s: f64) -> Vec<&'static str> {
        let targets = [
            (report.took_hours <= self.within_hours, "the repair took too long"),
            (report.largest_share <= MOST_SHARE, "a survivor was given too much"),
            (report.appends_refused == 0, "an append was refused"),
            (report.pace.longest_block_s() < slot_s, "a block took longer than a slot"),
        ];
        targets.into_iter().filter(|(is_met, _)| !is_met).map(|(_, miss)| miss).collect()
    }
}

fn status(ledger: &Ledger) -> Status {
    ledger.answer(&GetStatus).expect("there is always a status")
}
