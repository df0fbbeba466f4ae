//! From a seed to a storm.
//!
//! It stays within what the promises assume. Only two nodes ever lose data, so a sound replica of
//! everything survives, and only one verifier of the four does. Gateways share a catalogue, and so
//! lose it together. All else may hit anyone at any time.

use std::ops::Range;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Ailment, Files, Harm, Loss, Member, Trouble};
use crate::record::Harmed;

/// The mean time between harms, in windows, in a mild, a rough and a wild storm.
const GAPS_WINDOWS: [f64; 3] = [1.2, 0.6, 0.3];
/// How long a harm lasts, in windows. Short and long are equally likely.
const LENGTHS_WINDOWS: Range<f64> = 0.1..6.0;
const CLOCK_JUMPS_S: [i32; 8] = [-172_800, -3000, -300, -10, 10, 300, 3000, 172_800];

/// What happens in one run.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Schedule {
    /// The two nodes that may lose data.
    pub doomed_nodes: [usize; 2],
    /// The harms, timed from the start of the storm.
    pub harms: Vec<Harmed>,
}

struct Draw {
    dice: ChaCha8Rng,
    /// Each role in a random order, with the doomed first.
    nodes: Vec<Member>,
    verifiers: Vec<Member>,
    gateways: Vec<Member>,
    deadline_ms: u32,
}

impl Schedule {
    /// The same arguments always give the same schedule.
    pub fn draw(seed: u64, setup: &rig::Setup, storm_ms: u64) -> Self {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let mut shuffled = |count: u16| {
            let mut numbers: Vec<_> = (0..count.into()).collect();
            numbers.shuffle(&mut dice);
            numbers
        };
        let (nodes, verifiers) = (shuffled(setup.nodes), shuffled(setup.verifiers));
        let doomed_nodes = [nodes[0], nodes[1]];
        let mut draw = Draw {
            dice,
            nodes: nodes.into_iter().map(Member::Node).collect(),
            verifiers: verifiers.into_iter().map(Member::Verifier).collect(),
            gateways: (0..setup.gateways.into()).map(Member::Gateway).collect(),
            deadline_ms: setup.profile.deadline_ms,
        };
        let harms = draw.storm(setup.profile.window().as_millis() as f64, storm_ms);
        Self { doomed_nodes, harms }
    }
}

impl Draw {
    fn storm(&mut self, window_ms: f64, storm_ms: u64) -> Vec<Harmed> {
        let gap_ms = self.one_of(&GAPS_WINDOWS) * window_ms;
        let (mut harms, mut at_ms) = (Vec::<Harmed>::new(), 0);
        while at_ms < storm_ms {
            let exponent =
                self.dice.random_range(LENGTHS_WINDOWS.start.ln()..LENGTHS_WINDOWS.end.ln());
            let until_ms = storm_ms.min(at_ms + (exponent.exp() * window_ms) as u64);
            let harm = if self.dice.random_bool(0.7) { self.machines() } else { self.links() };
            let mut going_on = harms.iter().filter(|earlier| earlier.during.end >= at_ms);
            if !going_on.any(|earlier| destroy_the_same_disk(&earlier.harm, &harm)) {
                // A harm that lasted would excuse its victims' faults for as long.
                let is_instant =
                    matches!(harm, Harm::Machines(_, Ailment::Rotten(_) | Ailment::Deleted(_)));
                let until_ms = if is_instant { at_ms + 1 } else { until_ms };
                harms.push(Harmed { during: at_ms..until_ms, harm });
                at_ms += (self.dice.random_range(0.0..2.0) * gap_ms) as u64;
            }
        }
        harms
    }

    fn one_of<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.dice).expect("a choice").clone()
    }

    fn everyone(&self) -> Vec<Member> {
        [&self.nodes[..], &self.verifiers, &self.gateways].concat()
    }

    /// Mostly one member, and else several of a role, all of a role, or all.
    fn victims(&mut self) -> Vec<Member> {
        let (nodes, verifiers) = (self.nodes.clone(), self.verifiers.clone());
        let (pool, count) = match self.dice.random_range(0..20) {
            0..5 => (nodes, 1),
            5..10 => (verifiers, 1),
            10..14 => (self.gateways.clone(), 1),
            14..16 => (nodes, self.dice.random_range(2..=self.nodes.len())),
            16..19 => (verifiers, self.dice.random_range(2..=self.verifiers.len())),
            _ => (self.everyone(), self.everyone().len()),
        };
        pool.sample(&mut self.dice, count).copied().collect()
    }

    /// Any number of nodes may lose their pads, since that must lose no data.
    fn pads_or_tails(&mut self) -> Harm {
        let files = self.one_of(&[Files::Pads, Files::Tails]);
        let pool = if files == Files::Pads { &self.nodes[..] } else { &self.nodes[..2] };
        let count = self.dice.random_range(1..=pool.len());
        let victims = pool.sample(&mut self.dice, count).copied().collect();
        Harm::Machines(victims, self.one_of(&[Ailment::Rotten(files), Ailment::Deleted(files)]))
    }

    fn machines(&mut self) -> Harm {
        if self.dice.random_ratio(1, 5) {
            return self.pads_or_tails();
        }
        let ailment = match self.dice.random_range(0..16) {
            0..3 => Ailment::Killed,
            3 => Ailment::Restarted,
            4..6 => Ailment::Paused,
            6 => Ailment::DiskFull,
            7 => Ailment::SyncFails,
            8 => Ailment::SlowDisk(self.one_of(&[5, 50, 500])),
            9..11 => Ailment::ClockJump(self.one_of(&CLOCK_JUMPS_S)),
            _ => return self.lost_data(),
        };
        Harm::Machines(self.victims(), ailment)
    }

    fn lost_data(&mut self) -> Harm {
        let (node, verifier) = (self.nodes[self.dice.random_range(0..2)], self.verifiers[0]);
        let (victims, loss) = self.one_of(&[
            (vec![node], Loss::Data),
            (self.nodes[..2].to_vec(), Loss::Data),
            (vec![verifier], Loss::Ledger),
            (vec![verifier], Loss::LedgerAndVotes),
            (self.gateways.clone(), Loss::Data),
            (self.gateways.clone(), Loss::Data),
        ]);
        let ailments = [Ailment::Emptied(loss), Ailment::RolledBack(loss), Ailment::Flipped];
        Harm::Machines(victims, self.one_of(&ailments))
    }

    fn links(&mut self) -> Harm {
        let (mut from, mut to) = self.sides();
        if self.dice.random() {
            (from, to) = (to, from);
        }
        let trouble = match self.dice.random_range(0..4) {
            0 => Trouble::Delay(self.deadline_ms / 20 * self.one_of(&[1, 5, 25])),
            1 => Trouble::Lossy(self.one_of(&[5, 20, 50])),
            _ => Trouble::Cut,
        };
        Harm::Links { from, to, both_ways: self.dice.random_bool(0.6), trouble }
    }

    /// The verifiers two and two, alone or each with a part of the rest; or some against all others.
    fn sides(&mut self) -> (Vec<Member>, Vec<Member>) {
        let half =
            self.verifiers.sample(&mut self.dice, self.verifiers.len() / 2).copied().collect();
        let (side, among): (Vec<_>, _) = match self.dice.random_range(0..5) {
            0 => (half, self.verifiers.clone()),
            1 => {
                let others = self.nodes.iter().chain(&self.gateways).copied();
                (others.filter(|_| self.dice.random()).chain(half).collect(), self.everyone())
            }
            _ => (self.victims(), self.everyone()),
        };
        let rest: Vec<_> = among.into_iter().filter(|member| !side.contains(member)).collect();
        if rest.is_empty() { (side.clone(), side) } else { (side, rest) }
    }
}

fn destroy_the_same_disk(one: &Harm, other: &Harm) -> bool {
    let Harm::Machines(victims, ailment) = one else { return false };
    let is_hit = |&victim| other.ailment_of(victim).is_some_and(Ailment::destroys);
    ailment.destroys() && victims.iter().any(is_hit)
}
