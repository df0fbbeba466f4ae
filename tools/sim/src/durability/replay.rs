//! A history, played to the real ledger in slots that are each as long as a batch of repairs.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{Answers, Ledger, synthetic};
use proof::Seed;
use protocol::calls::report::GetStatus;
use protocol::{Credits, NodeId, NodeOffer, Prices, Profile, SectorId, Window};

use super::Network;
use super::history::{Absence, Fleet};
use crate::founding::{genesis, key};

/// The rules make copysets of the full size only on nodes that are well filled.
const ASSUMED_REPLICAS: u32 = 20_000;

pub(super) struct Replay {
    ledger: Ledger,
    slot_hours: f64,
    /// The absences to come, the earliest last.
    coming: Vec<Absence>,
    /// The nodes that are silent, and until when. One that is lost comes back once it holds nothing.
    silent: BTreeMap<NodeId, Option<f64>>,
    /// Those that are not lost.
    sectors: BTreeSet<SectorId>,
    seeds: u64,
    /// How many sectors were lost, for each slot in which any were.
    pub(super) losses: Vec<u64>,
}

impl Replay {
    /// A ledger with so many sectors, all of one long-established owner.
    pub(super) fn new(network: &Network, sectors: u64, mut history: Vec<Absence>) -> Self {
        let Fleet { nodes, regions } = network.fleet();
        let profile = coarse(network.profile(), network.batches_per_window());
        let slot_hours = profile.slot().as_secs_f64() / 3600.0;
        let capacity_segments = u64::from(profile.node_replicas * profile.sector_segments);
        let mut builder = synthetic::Builder::new(genesis(profile, 4));
        for index in 0..nodes {
            let offer = NodeOffer { address: "there:1".into(), capacity_segments };
            builder.node(
                synthetic::node_key(index).public(),
                &format!("region {}", index % regions),
                offer,
            );
        }
        let mut ledger = builder.finish();
        (0..nodes).for_each(|node| ledger.stock_pads(NodeId(node)));
        ledger.assume_replicas(ASSUMED_REPLICAS);
        ledger.assume_old_owner(key("gateway", 0).public());
        history.sort_by(|a, b| b.from.total_cmp(&a.from));
        let mut replay = Self {
            ledger,
            slot_hours,
            coming: history,
            silent: BTreeMap::new(),
            sectors: BTreeSet::new(),
            seeds: network.seed << 32,
            losses: Vec::new(),
        };
        replay.place(sectors);
        replay
    }

    pub(super) fn run_until(&mut self, hours: f64) {
        while self.now() < hours {
            let now = self.now() + self.slot_hours;
            let ledger = &self.ledger;
            self.silent.retain(|&node, until| match until {
                Some(until) => now < *until,
                None => ledger.sectors_on(node).next().is_some(),
            });
            let mut lost = 0;
            while let Some(absence) = self.coming.pop_if(|it| it.from <= now) {
                for &node in &absence.nodes {
                    lost += self.silence(NodeId(node), &absence);
                }
            }
            let seed = self.seed();
            self.ledger.fast_forward(self.silent.keys().copied(), &seed);
            self.losses.extend((lost > 0).then_some(lost));
            self.place(lost);
        }
    }

    /// The trio of each sector, oldest first.
    pub(super) fn trios(&self) -> Vec<[NodeId; 3]> {
        let trio = |&sector: &SectorId| {
            let mut nodes = self.ledger.nodes_of(sector);
            nodes.sort();
            nodes
        };
        self.sectors.iter().map(trio).collect()
    }

    pub(super) fn repairs(&self) -> u64 {
        self.ledger.answer(&GetStatus).expect("there is always a status").repairs.done
    }

    fn now(&self) -> f64 {
        self.ledger.time().tick.0 as f64 * self.slot_hours
    }

    fn seed(&mut self) -> Seed {
        self.seeds += 1;
        Seed::of(&self.seeds.to_le_bytes())
    }

    fn place(&mut self, sectors: u64) {
        let owner = key("gateway", 0).public();
        for _ in 0..sectors {
            let seed = self.seed();
            let placed = self.ledger.place_full_sector(owner, &seed);
            self.sectors.insert(placed.expect("the nodes have room"));
        }
    }

    /// Returns how many sectors have thereby lost their last disk.
    fn silence(&mut self, node: NodeId, absence: &Absence) -> u64 {
        if absence.excused_until > absence.from {
            let window = self.ledger.profile().window().as_secs_f64() / 3600.0;
            self.ledger.assume_maintenance(node, Window((absence.excused_until / window) as u32));
        }
        let until = self.silent.entry(node).or_insert(absence.until);
        *until = until.zip(absence.until).map(|(one, other)| one.max(other));
        if absence.until.is_some() {
            return 0;
        }
        let is_lost = |node: &NodeId| self.silent.get(node) == Some(&None);
        let held = self.ledger.sectors_on(node);
        let mut lost: Vec<_> =
            held.filter(|&sector| self.ledger.nodes_of(sector).iter().all(is_lost)).collect();
        lost.retain(|sector| self.sectors.remove(sector));
        lost.iter().for_each(|&sector| self.ledger.end_with_this_window(sector));
        lost.len() as u64
    }
}

/// The same windows and timeouts in fewer slots, and with no money.
fn coarse(profile: Profile, window_slots: u32) -> Profile {
    let in_long_slots = |ticks: u32| (ticks * window_slots).div_ceil(profile.window_slots);
    let free = Credits::ZERO;
    Profile {
        slot_ms: profile.slot_ms * profile.window_slots / window_slots,
        window_slots,
        hedge_ticks: in_long_slots(profile.hedge_ticks),
        repair_ticks: in_long_slots(profile.repair_ticks),
        max_pads: 1,
        prices: Prices {
            segment_window: free,
            open_fee: free,
            segment_collateral: free,
            ..profile.prices
        },
        ..profile
    }
}
