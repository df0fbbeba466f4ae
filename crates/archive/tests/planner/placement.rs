//! A planner beside a ledger that puts each sector in three regions, unless it is asked not to.

use std::collections::{BTreeMap, BTreeSet};

use archive::planner::{BatchId, Event, MaskFailure};
use protocol::calls::node::NodeError;
use protocol::{Credits, LaneId, Peer, PublicKey, Rejection, SectorId, Tick};

use super::*;

const STEP: Duration = Duration::from_millis(50);
/// The only node of the third region, unless that is given more.
const LONE: u8 = 4;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Flaw {
    /// Only the gateway cannot reach it.
    CutOff,
    /// Other payers hold all its pads.
    Padless,
    Declines,
    /// It says that it cannot keep a certificate.
    Forgetful,
    /// It never says whether it has kept one.
    Hung,
}

struct World {
    planner: Planner,
    now: Duration,
    random: StdRng,
    regions: [Range<u8>; 3],
    pads: usize,
    flaws: BTreeMap<u8, Flaw>,
    /// Each has cost a fee.
    sectors: Vec<[u8; 3]>,
    /// With the number of batches that each has kept.
    lanes: BTreeMap<LaneId, u32>,
    /// Each is paid for.
    kept_batches: usize,
    saved: BTreeSet<BatchId>,
}

fn peer(node: u8) -> Peer {
    Peer { key: PublicKey([node; 32]), address: String::new() }
}

impl World {
    fn new(regions: [Range<u8>; 3], pads: usize) -> Self {
        let mut planner = Planner::new(&Profile::rig());
        planner.handle(Event::MayOpenSectors, START);
        planner.handle(Event::Ledger { balance: Credits::MAX_SUPPLY, tick: Tick(0) }, START);
        let (flaws, sectors, lanes, kept_batches, saved) = Default::default();
        let (now, random) = (START, StdRng::seed_from_u64(1));
        Self { planner, now, random, regions, pads, flaws, sectors, lanes, kept_batches, saved }
    }

    fn with_a_lone_node(pads: usize) -> Self {
        Self::new([0..2, 2..LONE, LONE..LONE + 1], pads)
    }

    fn wait(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.now += STEP;
            for command in self.planner.poll(self.now) {
                self.carry_out(command);
            }
        }
    }

    /// Says whether a small file is saved in that time.
    fn saves_within(&mut self, time: Duration) -> bool {
        let (content, before) = (Content::Record(1000), self.saved.len());
        let upload = Upload { tenant: LAB.into(), content, is_bulk: false };
        self.planner.add(upload, self.now);
        self.wait(time);
        self.saved.len() > before
    }

    fn tell(&mut self, event: Event) {
        self.planner.handle(event, self.now);
    }

    fn free_pads(&self, node: u8) -> usize {
        let has_it = |it: &&LaneId| self.sectors[it.sector.0 as usize].contains(&node);
        match self.flaws.get(&node) {
            Some(Flaw::Padless) => 0,
            _ => self.pads - self.lanes.keys().filter(has_it).count(),
        }
    }

    fn carry_out(&mut self, command: Command) {
        match command {
            Command::Probe(Peer { key, .. }) => {
                let is_reached = self.flaws.get(&key.0[0]) != Some(&Flaw::CutOff);
                let free = vec![(Profile::rig().seal, self.free_pads(key.0[0]) as u32)];
                self.tell(Event::Probed { node: key, free_pads: is_reached.then_some(free) });
            }
            Command::OpenSector => self.open_sector(),
            Command::CloseSector(sector) => self.lanes.retain(|lane, _| lane.sector != sector),
            Command::OpenLane { lane, nodes } => {
                let has_pads = nodes.iter().all(|node| self.free_pads(node.key.0[0]) > 0);
                self.lanes.extend(has_pads.then_some((lane, 0)));
                let outcome = has_pads.then_some(()).ok_or(Rejection::PadUnavailable);
                self.tell(Event::LaneOpened(lane, outcome));
            }
            Command::Freeze(lane) if let Some(kept) = self.lanes.remove(&lane) => {
                self.tell(Event::LaneClosed { lane, kept });
            }
            Command::Send { attempt, batch, to, .. } => {
                let flaws = to.nodes.each_ref().map(|it| self.flaws.get(&it.key.0[0]).copied());
                let answers = flaws.map(|flaw| match flaw {
                    Some(Flaw::CutOff) => Err(MaskFailure::NoAnswer),
                    Some(Flaw::Declines) => Err(MaskFailure::Declined(NodeError::Disk)),
                    _ => Ok(()),
                });
                for (seat, answer) in answers.into_iter().enumerate() {
                    self.tell(Event::Masked { attempt, seat, answer });
                }
                if answers.iter().any(Result::is_err) {
                    return;
                }
                self.lanes.insert(to.lane, to.index + 1);
                self.kept_batches += 1;
                self.tell(Event::Certified(attempt));
                for (seat, flaw) in flaws.into_iter().enumerate() {
                    match flaw {
                        Some(Flaw::Forgetful) => self.tell(Event::Unopened { attempt, seat }),
                        Some(Flaw::Hung) => {}
                        _ => self.tell(Event::Stored { attempt, seat }),
                    }
                }
                if flaws == [None; 3] {
                    self.saved.insert(batch);
                    self.tell(Event::Saved(attempt));
                }
            }
            _ => {}
        }
    }

    fn open_sector(&mut self) {
        let region = |node| self.regions.iter().position(|it| it.contains(&node)).unwrap();
        let all = Vec::from_iter(0..self.regions[2].end);
        let outside = self.planner.silent_region().map(|key| region(key.0[0]));
        let mut named = self.planner.shunned();
        named.truncate(all.len().div_ceil(3));
        let mut usable = all.clone();
        usable.retain(|&node| !named.contains(&peer(node).key) && Some(region(node)) != outside);
        let mut choices = if usable.len() < 3 { all } else { usable };
        let nodes = [0, 1, 2].map(|wanted| {
            let rank = |at: &usize| (region(choices[*at]) == wanted, self.random.random::<u32>());
            choices.remove((0..choices.len()).max_by_key(rank).unwrap())
        });
        let regions = Vec::from(nodes.map(|node| region(node).to_string()));
        let (sector, seal) = (SectorId(self.sectors.len() as u64), Profile::rig().seal);
        self.sectors.push(nodes);
        self.tell(Event::Opened { sector, nodes: nodes.map(peer).into(), seal });
        self.tell(Event::Located { sector, regions });
    }
}

#[test]
fn a_region_s_only_node_that_fails_every_batch_is_left_out_for_a_while() {
    for flaw in [Flaw::Forgetful, Flaw::Hung, Flaw::Declines] {
        let mut world = World::with_a_lone_node(64);
        world.flaws.insert(LONE, flaw);
        (0..30).for_each(|_| _ = world.saves_within(seconds(1)));
        let before = world.kept_batches;
        assert!((0..10).all(|_| world.saves_within(seconds(1))), "{flaw:?}: uploads still wait");
        assert_eq!(world.kept_batches - before, 10, "{flaw:?}: uploads are paid for repeatedly");
        world.wait(Profile::rig().window() * 2);
        assert_eq!(world.planner.shunned(), [], "{flaw:?}: it never gets another chance");
    }
}

#[test]
fn a_batch_is_paid_for_once_if_every_lane_has_a_node_that_keeps_no_certificate() {
    let mut world = World::new([0..1, 1..2, 2..3], 64);
    world.flaws.insert(2, Flaw::Forgetful);
    (0..20).for_each(|_| _ = world.saves_within(seconds(1)));
    let before = world.kept_batches;
    (0..10).for_each(|_| _ = world.saves_within(seconds(1)));
    assert_eq!(world.kept_batches - before, 10);
}

#[test]
fn a_region_s_only_node_is_not_left_out_for_a_moment_s_trouble() {
    let mut world = World::with_a_lone_node(64);
    for _ in 0..3 {
        world.flaws.insert(LONE, Flaw::Forgetful);
        (0..3).for_each(|_| _ = world.saves_within(seconds(1)));
        world.flaws.clear();
        world.wait(seconds(20));
        assert!(world.saves_within(seconds(1)));
    }
    assert!(world.sectors.iter().all(|nodes| nodes.contains(&LONE)));
}

#[test]
fn a_region_s_only_node_is_not_left_out_because_we_have_its_only_pad() {
    let mut world = World::with_a_lone_node(1);
    world.wait(Profile::rig().window() * 3);
    // The second needs a new lane, and so new sectors are drawn.
    assert!(world.saves_within(seconds(1)));
    let content = Content::Piece(Profile::rig().segment_bytes());
    let upload = Upload { tenant: LAB.into(), content, is_bulk: true };
    world.planner.add(upload, world.now);
    world.wait(seconds(10));
    assert!(world.sectors.iter().all(|it| it.contains(&LONE)), "a sector has two regions");
}

#[test]
fn a_node_that_is_slow_to_keep_a_certificate_holds_up_no_batch_for_long() {
    for node in 0..6 {
        let mut world = World::new([0..2, 2..4, 4..6], 64);
        world.flaws.insert(node, Flaw::Hung);
        assert!(world.saves_within(seconds(3)), "a batch waits for node {node}");
        world.wait(seconds(10));
        let has_it = |it: &LaneId| world.sectors[it.sector.0 as usize].contains(&node);
        assert!(!world.lanes.iter().any(|(lane, kept)| has_it(lane) && *kept > 0), "no deadline");
    }
}

#[test]
fn a_lane_on_a_node_that_only_the_gateway_cannot_reach_gives_its_pads_back() {
    let mut world = World::with_a_lone_node(8);
    assert!(world.saves_within(seconds(1)));
    // The sector now has a segment, and a new lane.
    world.wait(Profile::rig().window());
    assert!(world.lanes.keys().any(|lane| lane.segment > 0));
    world.flaws.insert(LONE, Flaw::CutOff);
    world.wait(seconds(30));
    assert_eq!(world.free_pads(LONE), 8, "rent is paid for a lane that is out of reach");
    assert!(world.saves_within(seconds(1)));
}

#[test]
fn an_idle_gateway_soon_stops_paying_for_sectors_that_are_no_better_than_those_it_has() {
    for flaw in [Flaw::Padless, Flaw::CutOff] {
        let mut world = World::new([0..1, 1..2, 2..3], 8);
        world.flaws.insert(2, flaw);
        world.wait(Profile::rig().window() * 6);
        let before = world.sectors.len();
        world.wait(Profile::rig().window() * 3);
        let fees = world.sectors.len() - before;
        assert!(fees <= 3, "{flaw:?}: {fees} fees in three windows");
        world.flaws.clear();
        assert!(world.saves_within(seconds(1)));
    }
}

#[test]
fn a_gateway_that_is_cut_off_from_a_large_region_saves_outside_it_until_it_answers() {
    for nodes in [5, 20, 100] {
        let mut world = World::new([0..2, 2..LONE, LONE..LONE + nodes], 8);
        world.flaws.extend((LONE..LONE + nodes).map(|node| (node, Flaw::CutOff)));
        assert!(world.saves_within(seconds(25)), "nothing is saved beside {nodes} nodes");
        world.flaws.clear();
        world.wait(seconds(1));
        assert_eq!((world.planner.silent_region(), world.planner.shunned()), (None, vec![]));
    }
}

#[test]
fn no_region_is_left_out_if_some_of_its_nodes_answer_or_if_no_node_anywhere_does() {
    for cut in [LONE..LONE + 20, 0..LONE + 40] {
        let mut world = World::new([0..2, 2..LONE, LONE..LONE + 40], 8);
        world.flaws.extend(cut.map(|node| (node, Flaw::CutOff)));
        for _ in 0..30 {
            world.saves_within(seconds(1));
            assert_eq!(world.planner.silent_region(), None);
        }
    }
}

#[test]
fn sectors_with_data_make_way_as_soon_as_a_node_of_them_all_is_out_of_reach() {
    let mut world = World::with_a_lone_node(64);
    let content = Content::Piece(Profile::rig().segment_bytes());
    let upload = Upload { tenant: LAB.into(), content, is_bulk: true };
    (0..40).for_each(|_| _ = world.planner.add(upload.clone(), world.now));
    world.wait(seconds(5));
    for (lane, kept) in Vec::from_iter(world.lanes.extract_if(.., |_, kept| *kept > 0)) {
        world.tell(Event::LaneClosed { lane, kept });
    }
    world.flaws.insert(LONE, Flaw::CutOff);
    assert!(world.saves_within(seconds(15)), "uploads wait for a window");
}
