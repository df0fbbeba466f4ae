//! The survivors, as rates. A repair is fetched, then sealed, then written, and those that are at
//! the same stage on one node share its link, its cores or its disk.

use ledger::{Answers, Ledger, synthetic};
use proof::{Dice, SealedRoot, Seed};
use protocol::calls::question::RepairsFor;
use protocol::{Action, NodeId, ReplicaId};

use super::blocks::{Author, Work};
use super::status;

/// How often a node with no hand free looks whether any of its repairs was called off.
const LOOK_SLOTS: u64 = 16;

/// What a survivor can spare for repair.
#[derive(Clone, Copy, clap::Args)]
pub(super) struct Rates {
    /// One core's rate with its lanes full, as `lanternvault calibrate` gives it.
    #[arg(long, default_value_t = 1.79)]
    seal_mb_s: f64,
    /// How many segments one core seals at once: 16 with AVX-512 IFMA, and otherwise 8.
    #[arg(long, default_value_t = 16)]
    lanes: u32,
    /// One segment's decode, as `lanternvault calibrate` gives it.
    #[arg(long, default_value_t = 120.0)]
    pub(super) decode_ms: f64,
    /// Cores on each node that uploads and reads leave idle.
    #[arg(long, default_value_t = 3.0)]
    cores: f64,
    /// Nodes' cores are evenly spread from so much slower to so much quicker.
    #[arg(long, default_value_t = 0.5)]
    spread: f64,
    /// What proofs leave of a node's disk.
    #[arg(long, default_value_t = 40.0)]
    pub(super) disk_mb_s: f64,
    /// A node's link, each way.
    #[arg(long, default_value_t = 25.0)]
    pub(super) link_mb_s: f64,
}

pub(super) struct Crew {
    survivors: Vec<Survivor>,
    rates: Rates,
}

struct Survivor {
    author: Author,
    /// Of its cores. An idler's is zero.
    speed: f64,
    jobs: Vec<Job>,
    made: u64,
}

struct Job {
    replica: ReplicaId,
    segments: u32,
    /// Which of the three stages, and how much of it is done.
    stage: usize,
    done_mb: f64,
}

impl Crew {
    pub(super) fn new(ledger: &Ledger, lost: &[NodeId], idlers: usize, rates: Rates) -> Self {
        let mut dice = Dice::new(&Seed::of(&[]), "speeds", &[]);
        let ids = status(ledger).nodes.into_iter().map(|node| node.index);
        let survivor = |(count, NodeId(index))| {
            let speed = 1.0 + rates.spread * (dice.below(2001) as f64 / 1000.0 - 1.0);
            let speed = if count < idlers { 0.0 } else { speed };
            Survivor { author: synthetic::node_key(index).into(), speed, jobs: Vec::new(), made: 0 }
        };
        let survivors = ids.filter(|id| !lost.contains(id)).enumerate().map(survivor).collect();
        Self { survivors, rates }
    }

    pub(super) fn is_busy(&self) -> bool {
        self.survivors.iter().any(|survivor| !survivor.jobs.is_empty())
    }

    pub(super) fn repairs_made(&self) -> Vec<u64> {
        self.survivors.iter().map(|survivor| survivor.made).collect()
    }

    /// One slot's work, and the commits that come of it.
    pub(super) fn work(&mut self, ledger: &Ledger) -> Work {
        let (profile, mut commits) = (ledger.profile(), Work::new());
        let segment_mb = profile.segment_bytes() as f64 / 1e6;
        for survivor in &mut self.survivors {
            let has_a_hand = survivor.jobs.len() < profile.repairs_per_node as usize;
            if has_a_hand || ledger.time().tick.0.is_multiple_of(LOOK_SLOTS) {
                survivor.look(ledger);
            }
            survivor.toil(&self.rates, segment_mb, profile.slot().as_secs_f64());
            for Job { replica, segments, .. } in survivor.jobs.extract_if(.., |it| it.stage == 3) {
                let roots = vec![SealedRoot([0; 32]); segments as usize];
                commits.push((survivor.author.clone(), Action::CommitRepair { replica, roots }));
                survivor.made += 1;
            }
        }
        commits
    }
}

impl Survivor {
    fn look(&mut self, ledger: &Ledger) {
        let asked = RepairsFor { node: self.author.1, known: Vec::new() };
        let given = ledger.answer(&asked).unwrap_or_default();
        self.jobs.retain(|job| given.iter().any(|terms| terms.replica == job.replica));
        for terms in given {
            if self.jobs.iter().all(|job| job.replica != terms.replica) {
                let (replica, segments) = (terms.replica, terms.segments);
                self.jobs.push(Job { replica, segments, stage: 0, done_mb: 0.0 });
            }
        }
    }

    /// A node is a source as often as a target, so each byte also costs it a read and a decode.
    fn toil(&mut self, rates: &Rates, segment_mb: f64, seconds: f64) {
        let sharers =
            |stage| self.jobs.iter().filter(|job| job.stage == stage).count().max(1) as f64;
        let [fetching, sealing, writing] = [0, 1, 2].map(sharers);
        let core_mb_s = self.speed / (1.0 / rates.seal_mb_s + rates.decode_ms / 1e3 / segment_mb);
        for job in &mut self.jobs {
            // A batch takes about as long with empty lanes as with full ones.
            let batches = job.segments.div_ceil(rates.lanes);
            let filled = f64::from(job.segments) / f64::from(batches * rates.lanes);
            let seal_mb_s = (rates.cores / sealing).min(batches.into()) * core_mb_s * filled;
            let stages = [rates.link_mb_s / fetching, seal_mb_s, rates.disk_mb_s / 2.0 / writing];
            let (size_mb, mut left_s) = (f64::from(job.segments) * segment_mb, seconds);
            while let Some(mb_s) = stages.get(job.stage).filter(|_| left_s > 0.0) {
                let needed_s = (size_mb - job.done_mb) / mb_s;
                job.done_mb += mb_s * left_s;
                if needed_s <= left_s {
                    (job.stage, job.done_mb) = (job.stage + 1, 0.0);
                }
                left_s -= needed_s;
            }
        }
    }
}
