//! A region is lost, and the real ledger has it rebuilt on virtual time.
//!
//! Every transaction and vote of every repair is applied. The nodes are rates around their real seal
//! queue (`crew`), each step of a check takes one slot (`votes`), and uploads go on (`uploads`).

mod backlog;
mod blocks;
mod crew;
mod uploads;
mod votes;

use clap::Parser;
use ledger::{Answers, Ledger, synthetic};
use proof::{Dice, Seed};
use protocol::calls::report::{GetStatus, NodeStatus, Status};
use protocol::{NodeId, Profile, REPLICAS};
use serde::Serialize;

use crate::founding::genesis;
use blocks::{Blocks, Pace};
use crew::{Crew, Rates};
use uploads::Uploads;
use votes::Votes;

/// The most that a survivor may be given, in even shares, rounded up to a whole repair.
const MOST_SHARE: f64 = 1.4;
/// Any node may be dealt so many repairs, however small an even share is.
const FEW_REPAIRS: u64 = 16;

/// Drops one region from a made-up ledger, and runs the real rules until it is rebuilt. The defaults
/// are the full size, which takes 4 GB of memory. It prints one JSON object.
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
    /// How many of its nodes are lost, if not all.
    #[arg(long)]
    lost: Option<usize>,
    /// On each node at the outage, on average. So many whole sectors are 4 TB on `production`.
    #[arg(long, default_value_t = 7500.0)]
    replicas: f64,
    /// The mean number of segments in a replica, if the sectors are not all whole.
    #[arg(long)]
    mean_segments: Option<f64>,
    /// Instead of the profile's `repair_after`.
    #[arg(long)]
    repair_after: Option<u32>,
    /// For how long the uploads run before the outage, so that the nodes have tails to seal.
    #[arg(long, default_value_t = 0)]
    warm_up_s: u32,
    /// Decides the sectors' lengths, and whom the ledger deals each repair to.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Instead of the profile's `copyset_sectors`.
    #[arg(long)]
    copyset_sectors: Option<u32>,
    /// How many verifiers.
    #[arg(long, default_value_t = 7)]
    verifiers: usize,
    /// Survivors that take repairs and never make them.
    #[arg(long, default_value_t = 30)]
    idlers: usize,
    /// Of one full segment each, all the while.
    #[arg(long, default_value_t = 4.2)]
    appends_per_s: f64,
    /// How many sectors share the appends. Each takes at most one in three slots.
    #[arg(long, default_value_t = 64)]
    open_sectors: usize,
    /// The run fails if the repair takes longer.
    #[arg(long, default_value_t = 14.0)]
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
    most_repairs: u64,
    /// Seals that were finished for a replica that another node had replaced.
    wasted_repairs: u64,
    appends_saved: u64,
    appends_refused: u64,
    /// Those that no node had room for when the last repair ended.
    appends_waiting: u64,
    /// From the first repair to the last.
    per_s: votes::Load,
    pace: Pace,
    backlog: backlog::Backlog,
    /// The targets that were missed.
    pub misses: Vec<&'static str>,
}

struct World {
    blocks: Blocks,
    crew: Crew,
    uploads: Uploads,
    votes: Votes,
}

impl World {
    fn slot(&mut self) {
        let (ledger, is_signed) = (self.blocks.ledger(), self.blocks.is_signed());
        let mut work = self.votes.on_checks(ledger, is_signed);
        work.extend(self.crew.work(ledger));
        work.extend(self.uploads.step(ledger, &mut self.crew));
        self.votes.count(&work);
        self.blocks.slot(work, self.votes.on_the_slot(ledger, is_signed));
    }

    fn lose(&mut self, lost: &[NodeId]) {
        self.crew.lose(lost);
        self.uploads.lose(lost);
        self.votes.lose(lost);
    }
}

impl Flood {
    /// The same options give the same flood, apart from how long the ledger's steps take.
    pub fn run(&self) -> Report {
        let (ledger, lost) = self.stricken_ledger();
        let profile = ledger.profile().clone();
        let held = |ledger: &Ledger, amount: fn(&NodeStatus) -> u64| -> u64 {
            let nodes = status(ledger).nodes;
            lost.iter().map(|node| amount(&nodes[node.0 as usize])).sum()
        };
        let replicas_left = |ledger: &Ledger| held(ledger, |node| node.replicas.into());
        let mut world = World {
            crew: Crew::new(&ledger, &lost, self.idlers, self.rates),
            uploads: Uploads::new(&ledger, self.appends_per_s, self.open_sectors),
            votes: Votes::new(&ledger, self.seed),
            blocks: Blocks::new(ledger),
        };
        (0..self.warm_up_s * 1000 / profile.slot_ms).for_each(|_| world.slot());
        let lost_replicas = replicas_left(world.blocks.ledger());
        let lost_segments = held(world.blocks.ledger(), |node| node.segments);
        world.lose(&lost);

        let (slot_s, mut first_repair_s, mut took_s) = (profile.slot().as_secs_f64(), None, 0.0);
        for slot in 1.. {
            world.slot();
            took_s += slot_s;
            if first_repair_s.is_none() && world.crew.is_repairing() {
                first_repair_s = Some(took_s);
                world.votes.forget_load();
            }
            // Asking costs a pass over the nodes.
            if slot % (1 + self.nodes / 200) == 0 {
                let left = replicas_left(world.blocks.ledger());
                if left == 0 || took_s > 2.0 * 3600.0 * self.within_hours {
                    break;
                }
                world.blocks.say_progress(left);
            }
        }

        let World { blocks, crew, uploads, votes } = world;
        let (ledger, first_repair_s) = (blocks.ledger(), first_repair_s.unwrap_or(0.0));
        let (made, done) = (crew.repairs_made(), status(ledger).repairs.done);
        let most = made.iter().copied().max().unwrap_or(0);
        let report = Report {
            lost_replicas,
            lost_tb: lost_segments as f64 * profile.segment_bytes() as f64 / 1e12,
            first_repair_s,
            took_s,
            took_hours: took_s / 3600.0,
            largest_share: most as f64 * made.len() as f64 / lost_replicas as f64,
            most_repairs: most,
            wasted_repairs: made.iter().sum::<u64>().saturating_sub(done),
            appends_saved: uploads.saved,
            appends_refused: uploads.refused,
            appends_waiting: uploads.waiting(),
            per_s: votes.load(ledger, took_s - first_repair_s),
            pace: blocks.pace(),
            backlog: backlog::clear(ledger, &self.rates),
            misses: Vec::new(),
        };
        Report { misses: self.misses(&report, slot_s), ..report }
    }

    fn stricken_ledger(&self) -> (Ledger, Vec<NodeId>) {
        let profile = Profile::named(&self.profile).expect("the name was checked");
        let most = profile.sector_segments;
        let mut dice = Dice::new(&Seed::of(&self.seed.to_le_bytes()), "lengths", &[]);
        let length = || self.mean_segments.map_or(most, |mean| draw_length(&mut dice, mean, most));
        let uploaded = f64::from(self.warm_up_s) * self.appends_per_s
            / self.mean_segments.unwrap_or(most.into());
        let sectors = f64::from(self.nodes) * self.replicas / REPLICAS as f64 - uploaded;
        let lengths: Vec<_> = std::iter::repeat_with(length).take(sectors as usize).collect();
        let repair_after = self.repair_after.unwrap_or(profile.repair_after);
        let copyset_sectors = self.copyset_sectors.unwrap_or(profile.copyset_sectors);
        let genesis = genesis(Profile { repair_after, copyset_sectors, ..profile }, self.verifiers);
        let mut ledger = synthetic::filled_in(self.regions, genesis, self.nodes, &lengths);
        let region = (0..self.nodes).step_by(self.regions as usize).map(NodeId);
        let lost: Vec<_> = region.take(self.lost.unwrap_or(usize::MAX)).collect();
        lost.iter().for_each(|&node| ledger.age_roster(node));
        (0..self.nodes).for_each(|node| ledger.stock_pads(NodeId(node)));
        ledger.apply_unchecked(1, Vec::new());
        (ledger, lost)
    }

    fn misses(&self, report: &Report, slot_s: f64) -> Vec<&'static str> {
        let even_share = report.most_repairs as f64 / report.largest_share;
        let most_repairs = ((MOST_SHARE * even_share).ceil() as u64).max(FEW_REPAIRS);
        let targets = [
            (report.took_hours <= self.within_hours, "the repair took too long"),
            (report.most_repairs <= most_repairs, "a survivor was given too much"),
            (report.appends_refused == 0, "an append was refused"),
            (report.appends_waiting <= self.open_sectors as u64, "the uploads fell behind"),
            (report.pace.longest_block_s() < slot_s, "a block took longer than a slot"),
        ];
        targets.into_iter().filter(|(is_met, _)| !is_met).map(|(_, miss)| miss).collect()
    }
}

/// A sector is cut short at a point that is as likely as any other, or else it has the nearer of the
/// two extreme lengths, as often as makes this mean.
fn draw_length(dice: &mut Dice, mean: f64, most: u32) -> u32 {
    let middle = f64::from(most + 1) / 2.0;
    let extreme = if mean < middle { 1 } else { most };
    let extreme_share = (mean - middle) / (f64::from(extreme) - middle);
    match (dice.below(1000) as f64) < 1000.0 * extreme_share {
        true => extreme,
        false => 1 + dice.below(most.into()) as u32,
    }
}

fn status(ledger: &Ledger) -> Status {
    ledger.answer(&GetStatus).expect("there is always a status")
}
