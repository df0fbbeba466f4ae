//! The yearly chance of losing data. `docs/design/durability.md` has the method and the results.
//!
//! `history` draws what happens to the nodes. `replay` plays one history to the real ledger, which
//! shows how many trios of nodes the sectors end up on. `model` takes that number, and works out what
//! many histories lose at full size. `--check` compares the two on a network that loses data often.

mod history;
mod model;
mod replay;

use std::collections::BTreeSet;

use clap::Parser;
use protocol::Profile;
use rand::{SeedableRng, rngs::StdRng};
use rayon::prelude::*;

use history::{Burst, Fleet, Hazards, YEAR};
use model::{Loss, Model};
use replay::Replay;

const DATA_SET_BYTES: f64 = 1e12;
/// The bounds that are printed hold the mean with 95% confidence.
const STANDARD_ERRORS: f64 = 1.96;

/// The correlated losses that are added one after another, unless `--burst` names others.
const BURSTS: [Burst; 3] = [
    Burst { nodes: 11, rate: 1.0 },
    Burst { nodes: 30, rate: 0.1 },
    Burst { nodes: 150, rate: 0.01 },
];

/// Works out the yearly chance of losing a file, part of a data set, or anything, on `production`.
#[derive(Parser)]
#[command(bin_name = "cargo xtask durability")]
pub struct Durability {
    #[command(flatten)]
    network: Network,
    #[command(flatten)]
    hazards: Hazards,
    /// The length of a history.
    #[arg(long, default_value_t = 2)]
    years: usize,
    /// How many histories the model is given.
    #[arg(long, default_value_t = 50_000)]
    histories: u64,
    /// How many data sets of 1 TB the real ledger holds. They stand for all the others.
    #[arg(long, default_value_t = 2)]
    data_sets: usize,
    /// Give the real ledger every sector instead, and fail unless it loses what the model predicts.
    /// This needs a small network with a high rate of losses.
    #[arg(long)]
    check: bool,
}

#[derive(Clone, clap::Args)]
struct Network {
    /// A multiple of the regions.
    #[arg(long, default_value_t = 3000)]
    nodes: u32,
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u32).range(4..))]
    regions: u32,
    /// On each node.
    #[arg(long, default_value_t = 20_000)]
    replicas: u32,
    /// In each replica.
    #[arg(long, default_value_t = 12)]
    segments: u32,
    /// How fast one node repairs. This is rounded, so that a window has a whole number of batches.
    #[arg(long, default_value_t = 6.7)]
    repair_mb_s: f64,
    /// The most sectors on one trio of nodes. With 1, placement is random.
    #[arg(long, default_value_t = Profile::production().copyset_sectors)]
    copyset_sectors: u32,
    /// The same seed gives the same figures.
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

impl Network {
    fn fleet(&self) -> Fleet {
        Fleet { nodes: self.nodes, regions: self.regions }
    }

    fn profile(&self) -> Profile {
        let Self { copyset_sectors, segments: sector_segments, .. } = *self;
        Profile { copyset_sectors, sector_segments, ..Profile::production() }
    }

    fn sector_bytes(&self) -> f64 {
        self.profile().segment_bytes() as f64 * f64::from(self.segments)
    }

    /// A batch is as many repairs as one node is given at a time.
    fn batches_per_window(&self) -> u32 {
        let profile = self.profile();
        let batch_mb = f64::from(profile.repairs_per_node) * self.sector_bytes() / 1e6;
        (profile.window().as_secs_f64() * self.repair_mb_s / batch_mb).round().max(1.0) as u32
    }

    fn sectors(&self) -> f64 {
        f64::from(self.nodes) * f64::from(self.replicas) / 3.0
    }

    fn sectors_per_data_set(&self) -> usize {
        (DATA_SET_BYTES / self.sector_bytes()).ceil() as usize
    }

    fn rng(&self, history: u64) -> StdRng {
        StdRng::seed_from_u64(self.seed << 32 | history)
    }
}

/// How many different trios hold the sectors.
#[derive(Clone, Copy)]
struct Scatter {
    in_network: f64,
    in_data_set: f64,
}

impl Durability {
    /// Prints the results, and says whether the check passed, if there was one.
    pub fn run(&self) -> bool {
        if self.check {
            return self.compare();
        }
        let scatter = self.measure_scatter();
        let bursts =
            if self.hazards.bursts.is_empty() { &BURSTS[..] } else { &self.hazards.bursts };
        println!("\n| in a year | a given file | a hole in 1 TB | anything |\n|---|---|---|---|");
        for count in 0..=bursts.len() {
            let hazards = Hazards { bursts: bursts[..count].to_vec(), ..self.hazards.clone() };
            let name = hazards.bursts.last().map_or("no bursts".into(), |burst| {
                format!("and {} nodes at once, {} times a year", burst.nodes, burst.rate)
            });
            let [file, data_set, anything] = self.chances(&hazards, scatter);
            println!("| {name} | {file} | {data_set} | {anything} |");
        }
        true
    }

    /// Returns the scatter at the end of the history, when repair has had longest to add to it.
    fn measure_scatter(&self) -> Scatter {
        let (network, hours) = (&self.network, self.years as f64 * YEAR);
        let mut rng = network.rng(0);
        let mut history = self.hazards.disasters(network.fleet(), hours, &mut rng);
        history.extend(self.hazards.interruptions(network.fleet(), hours, &mut rng));
        let per_data_set = network.sectors_per_data_set();
        let sample = per_data_set * self.data_sets;
        let mut replay = Replay::new(network, sample as u64, history);

        println!(
            "| months | repairs of each replica | trios in all | of 1 TB |\n|---|---|---|---|"
        );
        let measure = |quarter: usize| {
            replay.run_until(quarter as f64 * YEAR / 4.0);
            let trios = replay.trios();
            let count = |trios: &[_]| trios.iter().collect::<BTreeSet<_>>().len() as f64;
            let in_data_sets: f64 = trios.chunks(per_data_set).map(count).sum();
            let scatter = Scatter {
                in_network: count(&trios) / sample as f64 * network.sectors(),
                in_data_set: in_data_sets / self.data_sets as f64,
            };
            let repairs = replay.repairs() as f64 / (3 * sample) as f64;
            let Scatter { in_network, in_data_set } = scatter;
            println!("| {} | {repairs:.2} | {in_network:.0} | {in_data_set:.0} |", 3 * quarter);
            scatter
        };
        (0..=4 * self.years)
            .map(measure)
            .fold(None, |_, last| Some(last))
            .expect("there is a start")
    }

    /// Of losing a given file, part of a given data set, and anything.
    fn chances(&self, hazards: &Hazards, scatter: Scatter) -> [Estimate; 3] {
        let network = &self.network;
        let model = Model::new(network, hazards.latent_errors);
        let history = |index| {
            let mut rng = network.rng(index);
            let history = hazards.disasters(network.fleet(), self.years as f64 * YEAR, &mut rng);
            model.losses(&history, self.years, &mut rng)
        };
        let years: Vec<Loss> = (0..self.histories).into_par_iter().flat_map(history).collect();

        let segments_per_sector = f64::from(network.segments);
        let data_set_share = network.sectors_per_data_set() as f64 / network.sectors();
        let at_least_one = |expected: f64| -(-expected).exp_m1();
        let chances = |loss: &Loss| {
            let Loss { sectors, share_of_trios, segments } = *loss;
            [
                (sectors + segments / segments_per_sector) / network.sectors(),
                at_least_one(share_of_trios * scatter.in_data_set + segments * data_set_share),
                at_least_one(share_of_trios * scatter.in_network + segments),
            ]
        };
        std::array::from_fn(|which| Estimate::of(years.iter().map(|loss| chances(loss)[which])))
    }

    /// Plays the same losses to the real ledger and to the model, which have no latent errors here.
    fn compare(&self) -> bool {
        let (network, hours) = (&self.network, self.years as f64 * YEAR);
        let mut rng = network.rng(0);
        let mut history = self.hazards.disasters(network.fleet(), hours, &mut rng);
        let expected = Model::new(network, 0.0).losses(&history, self.years, &mut rng);
        let predicted: f64 = expected.iter().map(|loss| loss.sectors).sum();

        history.extend(self.hazards.interruptions(network.fleet(), hours, &mut rng));
        let mut replay = Replay::new(network, network.sectors() as u64, history);
        replay.run_until(hours);
        let lost = replay.losses.iter().sum::<u64>() as f64;
        // Sectors are lost in clumps, which arrive independently of each other.
        let variance = replay.losses.iter().map(|clump| clump.pow(2)).sum::<u64>() as f64;
        let margin = STANDARD_ERRORS * variance.sqrt();
        println!(
            "The ledger made {} repairs, and lost {lost} ± {margin:.0} sectors on {} occasions. \
             The model predicted {predicted:.0}.",
            replay.repairs(),
            replay.losses.len(),
        );
        lost > 0.0 && (lost - predicted).abs() <= margin
    }
}

/// A mean, and how far the true one may be from it.
struct Estimate {
    mean: f64,
    margin: f64,
}

impl Estimate {
    fn of(samples: impl ExactSizeIterator<Item = f64> + Clone) -> Self {
        let count = samples.len() as f64;
        let mean = samples.clone().sum::<f64>() / count;
        let variance = samples.map(|sample| (sample - mean).powi(2)).sum::<f64>() / (count - 1.0);
        Self { mean, margin: STANDARD_ERRORS * (variance / count).sqrt() }
    }
}

impl std::fmt::Display for Estimate {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{:.2e} ± {:.1}%", self.mean, 100.0 * self.margin / self.mean)
    }
}
