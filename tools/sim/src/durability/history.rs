//! What happens to the nodes, whatever they hold. Times are in hours.

use std::ops::Range;
use std::str::FromStr;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::index::sample;
use rand_distr::{Distribution, Exp1, LogNormal};

pub(super) const YEAR: f64 = 8760.0;

/// How often things go wrong. Every rate is for a year.
#[derive(Clone, clap::Args)]
pub(super) struct Hazards {
    /// Each node's rate of being lost for good, with no notice. An empty one takes its place.
    #[arg(long, default_value_t = 0.25)]
    pub(super) losses: f64,
    /// The share of those that happen behind announced maintenance, with up to a day of it to go.
    #[arg(long, default_value_t = 0.1)]
    pub(super) hidden_share: f64,
    /// Each node's unannounced outages, which last a median of 30 minutes, and a tenth of them 6 hours.
    #[arg(long, default_value_t = 6.0)]
    pub(super) outages: f64,
    /// Each node's announced maintenance, of up to a day.
    #[arg(long, default_value_t = 4.0)]
    pub(super) maintenance: f64,
    /// Outages of a whole region, which last a median of 4 hours, and a tenth of them 14.
    #[arg(long, default_value_t = 2.0)]
    pub(super) region_outages: f64,
    /// Whole regions that are lost for good.
    #[arg(long, default_value_t = 0.1)]
    pub(super) region_losses: f64,
    /// The segments on each node that become unreadable with nobody noticing.
    #[arg(long, default_value_t = 1.0)]
    pub(super) latent_errors: f64,
    /// NODES:RATE, for so many random nodes being lost in the same instant. It may be repeated.
    #[arg(long = "burst")]
    pub(super) bursts: Vec<Burst>,
}

#[derive(Clone, Copy)]
pub(super) struct Burst {
    pub(super) nodes: u32,
    pub(super) rate: f64,
}

impl FromStr for Burst {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (nodes, rate) = text.split_once(':').unwrap_or_default();
        let both = nodes.parse().ok().zip(rate.parse().ok());
        both.map(|(nodes, rate)| Self { nodes, rate }).ok_or("expected NODES:RATE".into())
    }
}

/// Some nodes fall silent together.
#[derive(Clone)]
pub(super) struct Absence {
    pub(super) nodes: Vec<u32>,
    pub(super) from: f64,
    /// `None` if their disks are lost.
    pub(super) until: Option<f64>,
    /// When their announced maintenance ends. Without any, this is `from`.
    pub(super) excused_until: f64,
}

/// Node `index` is in region `index % regions`.
#[derive(Clone, Copy)]
pub(super) struct Fleet {
    pub(super) nodes: u32,
    pub(super) regions: u32,
}

impl Hazards {
    /// Losses, and outages of whole regions, in order of time.
    pub(super) fn disasters(&self, fleet: Fleet, hours: f64, rng: &mut StdRng) -> Vec<Absence> {
        let mut all = Vec::new();
        let lost = |nodes, from| Absence { nodes, from, until: None, excused_until: from };
        let region = |rng: &mut StdRng| {
            let first = rng.random_range(0..fleet.regions);
            (first..fleet.nodes).step_by(fleet.regions as usize).collect()
        };
        for from in arrivals(self.losses * f64::from(fleet.nodes), hours, rng) {
            let is_hidden = rng.random_bool(self.hidden_share);
            let excused_until = from + if is_hidden { rng.random_range(A_DAY) } else { 0.0 };
            let nodes = vec![rng.random_range(0..fleet.nodes)];
            all.push(Absence { excused_until, ..lost(nodes, from) });
        }
        for from in arrivals(self.region_losses, hours, rng) {
            all.push(lost(region(rng), from));
        }
        for from in arrivals(self.region_outages, hours, rng) {
            let until = Some(from + log_normal(4.0, 1.0, rng));
            all.push(Absence { until, ..lost(region(rng), from) });
        }
        for burst in &self.bursts {
            for from in arrivals(burst.rate, hours, rng) {
                let nodes = sample(rng, fleet.nodes as usize, burst.nodes as usize);
                all.push(lost(nodes.into_iter().map(|node| node as u32).collect(), from));
            }
        }
        all.sort_by(|a, b| a.from.total_cmp(&b.from));
        all
    }

    /// Single nodes' outages and maintenance, in no order.
    pub(super) fn interruptions(&self, fleet: Fleet, hours: f64, rng: &mut StdRng) -> Vec<Absence> {
        let mut all = Vec::new();
        for (rate, is_announced) in [(self.outages, false), (self.maintenance, true)] {
            for from in arrivals(rate * f64::from(fleet.nodes), hours, rng) {
                let length =
                    if is_announced { rng.random_range(A_DAY) } else { log_normal(0.5, 2.0, rng) };
                all.push(Absence {
                    nodes: vec![rng.random_range(0..fleet.nodes)],
                    from,
                    until: Some(from + length),
                    excused_until: if is_announced { from + length } else { from },
                });
            }
        }
        all
    }
}

const A_DAY: Range<f64> = 0.0..24.0;

/// A Poisson process.
fn arrivals(per_year: f64, hours: f64, rng: &mut StdRng) -> Vec<f64> {
    let mut now = 0.0;
    let next = || {
        let gap: f64 = Exp1.sample(rng);
        now += gap * YEAR / per_year;
        (now < hours).then_some(now)
    };
    std::iter::from_fn(next).collect()
}

fn log_normal(median: f64, sigma: f64, rng: &mut StdRng) -> f64 {
    LogNormal::new(median.ln(), sigma).expect("the parameters are constants").sample(rng)
}
