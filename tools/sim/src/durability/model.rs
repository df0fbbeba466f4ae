//! What a history loses, on average over every placement.
//!
//! A loss is too rare to wait for. So for every three nodes that are lost close together, this works
//! out how many sectors they can be expected to share, and draws when each would have been rebuilt.

use proof::challenge::DRAWS_PER_REPLICA;
use protocol::Profile;
use rand::RngExt;
use rand::rngs::StdRng;
use rand_distr::{Distribution, Exp1};

use super::Network;
use super::history::{Absence, YEAR};

/// A node's scrubber reads one segment in so many slots.
const SCRUB_SLOTS: f64 = 2.0;

/// What is expected to be lost.
#[derive(Clone, Copy, Default)]
pub(super) struct Loss {
    /// In sectors' worth of bytes.
    pub(super) sectors: f64,
    /// The share of all trios that lose one sector or more.
    pub(super) share_of_trios: f64,
    /// Single segments, whose last copy had a latent error.
    pub(super) segments: f64,
}

pub(super) struct Model {
    network: Network,
    profile: Profile,
    window: f64,
    /// How long a node takes to make as many repairs as it is given at once.
    batch: f64,
    /// How many trios of nodes there are in three regions.
    possible_trios: f64,
    /// The chance that a copy of a segment has a latent error.
    latent: f64,
}

/// Nodes that were lost in the same instant.
struct Group {
    by_region: Vec<f64>,
    nodes: f64,
    at: f64,
    excused_until: f64,
    /// How long the network needs for all that is queued, once this group's replicas are.
    backlog: f64,
}

impl Model {
    pub(super) fn new(network: &Network, latent_errors: f64) -> Self {
        let profile = network.profile();
        let window = profile.window().as_secs_f64() / 3600.0;
        let segments = f64::from(network.replicas) * f64::from(profile.sector_segments);
        let scrub = segments * SCRUB_SLOTS * profile.slot().as_secs_f64() / 3600.0;
        let everyone = vec![f64::from(network.nodes / network.regions); network.regions as usize];
        Self {
            network: network.clone(),
            window,
            batch: window / f64::from(network.batches_per_window()),
            possible_trios: in_three_regions(&everyone, &everyone, &everyone) / 6.0,
            latent: latent_errors / segments * scrub / 2.0 / YEAR,
            profile,
        }
    }

    /// The loss in each of so many years.
    pub(super) fn losses(&self, history: &[Absence], years: usize, rng: &mut StdRng) -> Vec<Loss> {
        let mut losses = vec![Loss::default(); years];
        let mut exposed: Vec<Group> = Vec::new();
        let mut busy_until = 0.0f64;
        for absence in history {
            let nodes = absence.nodes.len() as f64;
            let due = absence.from + f64::from(self.profile.repair_after - 1) * self.window;
            let work = self.hours_to_rebuild(nodes * f64::from(self.network.replicas), nodes);
            let start = busy_until.max(due);
            busy_until = start + absence.until.map_or(work, |it| (it - due).clamp(0.0, work));
            if absence.until.is_none() {
                exposed.retain(|group| absence.from < self.surely_rebuilt(group));
                exposed.push(self.group(absence, busy_until - due));
                self.add_losses(&exposed, &mut losses[(absence.from / YEAR) as usize], rng);
            }
        }
        losses
    }

    fn group(&self, absence: &Absence, backlog: f64) -> Group {
        let mut by_region = vec![0.0; self.network.regions as usize];
        for node in &absence.nodes {
            by_region[(node % self.network.regions) as usize] += 1.0;
        }
        let Absence { from: at, excused_until, .. } = *absence;
        Group { by_region, nodes: absence.nodes.len() as f64, at, excused_until, backlog }
    }

    /// Adds what is lost with the last of these groups, which are in order of time.
    fn add_losses(&self, exposed: &[Group], loss: &mut Loss, rng: &mut StdRng) {
        let last = exposed.len() - 1;
        let third = &exposed[last];
        let sectors = self.network.sectors();
        let segments = sectors * f64::from(self.profile.sector_segments);
        let nodes = f64::from(self.network.nodes);
        loss.segments += 3.0 * third.nodes / nodes * segments * self.latent.powi(2);

        for (i, first) in exposed.iter().enumerate() {
            let pairs = in_two_regions(&first.by_region, &third.by_region);
            let pairs = pairs / if i == last { 2.0 } else { 1.0 };
            if pairs > 0.0 {
                let others = nodes * (1.0 - 2.0 / f64::from(self.network.regions));
                let shared = segments * pairs * others / self.possible_trios;
                loss.segments +=
                    shared * self.unrepaired(first, third, third.at, rng) * self.latent;
            }
            for (j, second) in exposed.iter().enumerate().skip(i) {
                let orders = [1.0, 2.0, 6.0][usize::from(i == j) + usize::from(j == last)];
                let trios = in_three_regions(&first.by_region, &second.by_region, &third.by_region);
                let share = trios / orders / self.possible_trios;
                if share > 0.0 {
                    let unrepaired = self.unrepaired(first, second, third.at, rng);
                    loss.sectors += share * sectors * unrepaired;
                    loss.share_of_trios += if unrepaired > 0.0 { share } else { 0.0 };
                }
            }
        }
    }

    /// Of one copyset that has lost a node in each of two groups, the share that has no new replica
    /// at this time. Its first seat to be repaired saves a sector.
    fn unrepaired(&self, first: &Group, second: &Group, at: f64, rng: &mut StdRng) -> f64 {
        // Maintenance excuses a node only while the sector's other two pass.
        let striking_from = first.excused_until.min(second.at);
        let size = self.profile.copyset_sectors as usize;
        let earlier_due = |_| self.due(striking_from, rng).min(self.due(second.at, rng));
        let mut due: Vec<f64> = (0..size).map(earlier_due).collect();
        due.sort_by(f64::total_cmp);

        // With two replicas failing it goes to the front of the queue, with the others like it.
        let shared = 2.0 * f64::from(self.network.replicas) / f64::from(self.network.nodes);
        let gone = first.nodes + second.nodes;
        let urgent = self.hours_to_rebuild(2.0 * first.nodes * second.nodes * shared, gone);
        let in_turn = due[0] + rng.random::<f64>() * first.backlog;
        let as_urgent = due[0].max(second.at + self.first_miss(rng)) + rng.random::<f64>() * urgent;

        let mut hands = vec![in_turn.min(as_urgent); self.profile.repairs_per_node as usize];
        let mut late = 0;
        for (index, due) in due.into_iter().enumerate() {
            let hand = index % hands.len();
            hands[hand] = hands[hand].max(due) + self.batch;
            late += u32::from(hands[hand] > at);
        }
        f64::from(late) / size as f64
    }

    /// When a replica that is silent from this time on has its last strike.
    fn due(&self, from: f64, rng: &mut StdRng) -> f64 {
        let left = (from / self.window).ceil() - from / self.window;
        let escapes = rng.random_bool((1.0 - left) * (-(DRAWS_PER_REPLICA as f64) * left).exp());
        let whole_windows = self.profile.repair_after - 2 + u32::from(escapes);
        from + (left + f64::from(whole_windows)) * self.window + self.first_miss(rng)
    }

    /// How long it is until the sweep or a random draw comes to a replica.
    fn first_miss(&self, rng: &mut StdRng) -> f64 {
        let drawn: f64 = Exp1.sample(rng);
        (drawn / DRAWS_PER_REPLICA as f64).min(rng.random()) * self.window
    }

    fn hours_to_rebuild(&self, replicas: f64, nodes_gone: f64) -> f64 {
        let survivors = (f64::from(self.network.nodes) - nodes_gone).max(1.0);
        replicas / survivors / f64::from(self.profile.repairs_per_node) * self.batch
    }

    fn surely_rebuilt(&self, group: &Group) -> f64 {
        let Profile { repair_after, copyset_sectors, repairs_per_node, .. } = self.profile;
        group.excused_until
            + f64::from(repair_after + 1) * self.window
            + group.backlog
            + f64::from(copyset_sectors.div_ceil(repairs_per_node)) * self.batch
    }
}

/// In how many ways one node can be taken from each set, in different regions. A set is given as its
/// number of nodes in each region.
fn in_two_regions(a: &[f64], b: &[f64]) -> f64 {
    a.iter().sum::<f64>() * b.iter().sum::<f64>() - same_region(a, b)
}

fn in_three_regions(a: &[f64], b: &[f64], c: &[f64]) -> f64 {
    let [all_a, all_b, all_c] = [a, b, c].map(|set| set.iter().sum::<f64>());
    let all_same: f64 = a.iter().zip(b).zip(c).map(|((a, b), c)| a * b * c).sum();
    let two_same =
        same_region(a, b) * all_c + same_region(a, c) * all_b + same_region(b, c) * all_a;
    all_a * all_b * all_c - two_same + 2.0 * all_same
}

fn same_region(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}
