//! Bugs that only new rules can fix. Each test is expected to fail.

use protocol::*;

use crate::tail_world::{self, PADS};
use crate::world::*;

/// The only node of its region, in a network of five nodes in three.
const LONE_NODE: u32 = 2;

fn can_avoid_the_lone_node(world: &mut World) -> bool {
    (0..20).any(|_| {
        let sector = world.open();
        let holders = world.holders(sector);
        world.must(&payer(), Action::CloseSector(sector));
        !holders.contains(&LONE_NODE)
    })
}

#[test]
#[should_panic(expected = "every sector needs the node that has no pad")]
fn new_sectors_avoid_a_region_that_has_no_pads() {
    let mut world = World::on(tail_world::profile(), 5, 3);
    (0..5).filter(|&node| node != LONE_NODE).for_each(|node| world.add_pads(node, 0..PADS));
    world.windows(3);
    assert!(can_avoid_the_lone_node(&mut world), "every sector needs the node that has no pad");
}

/// All that such a payer can tell the ledger is that it closes each of that node's sectors unused.
#[test]
#[should_panic(expected = "every sector needs the node that cannot be reached")]
fn a_payer_that_cannot_reach_a_region_s_only_node_gets_a_sector_without_it() {
    let mut world = World::with_pads(5);
    assert!(
        can_avoid_the_lone_node(&mut world),
        "every sector needs the node that cannot be reached"
    );
}

#[test]
#[should_panic(expected = "unused lanes keep every pad")]
fn a_payer_gets_a_lane_although_another_renews_unused_ones() {
    let (mut world, lab) = (World::with_pads(3), key("payer", 1));
    world.must(&treasury(), Action::Issue { to: lab.public(), amount: FUNDS });
    let mut hoard = Vec::new();
    let gets_a_lane = (0..10 * tail_world::WINDOW_SLOTS).any(|_| {
        hoard.retain(|renewal: &Action| world.send(&payer(), renewal.clone()).is_ok());
        while !world.free_pads(0).is_empty() {
            let sector = world.open();
            hoard.push(world.opening_lane(sector));
            world.open_lane(sector);
        }
        let opened = world.must(&lab, Action::OpenSector { term_windows: TERM_WINDOWS });
        let Effect::Opening(sector) = opened else { panic!("opening names the sector") };
        world.other_rounds();
        let lane = LaneId { sector, segment: 0 };
        let outcome = world.send(&lab, Action::OpenLane { lane, lease: None });
        world.must(&lab, Action::CloseSector(sector));
        world.slot();
        outcome != Err(Rejection::PadUnavailable)
    });
    assert!(gets_a_lane, "unused lanes keep every pad");
}

#[test]
#[should_panic(expected = "the recheck has a root that may still change")]
fn a_segment_is_not_rechecked_while_its_lane_is_open() {
    let mut world = World::with_pads(3);
    let (sector, _) = world.save_tail();
    world.gives_tips = false;
    let (node, replica) = (world.holders(sector)[0], ReplicaId { sector, number: 0 });
    world.must(&key("node", node), Action::ReportDamage { replica, segments: SegmentSet::only(0) });
    assert!(world.ledger.lane(LaneId { sector, segment: 0 }).is_some());
    let recheck = world.ledger.inspection(Scope::Recheck, replica);
    assert!(recheck.is_none(), "the recheck has a root that may still change");
}

#[test]
#[should_panic(expected = "the verifiers' backlog cost the repairer")]
fn an_honest_repairer_is_paid_although_the_sector_ends_before_its_decode() {
    const TERM: u32 = 12;
    let balance_at_the_end = |is_decoded: bool| {
        let mut world = World::new(4, 4);
        world.top_up_pads();
        let sector = world.open_for(TERM);
        world.grow(sector, SECTOR_SEGMENTS);
        let holders = world.holders(sector);
        let repairer = (0..4).find(|node| !holders.contains(node)).unwrap();
        world.conduct[holders[0] as usize] = Conduct::Dead;
        while !world.holders(sector).contains(&repairer) {
            world.slot();
            world.commit_repairs();
            world.pass_checks();
        }
        if is_decoded {
            world.inspect(Scope::Backlog, Finding::Sound);
        }
        world.windows(TERM + 2);
        assert_eq!((world.status().sectors, world.faults(repairer)), (0, vec![]));
        world.node(repairer).balance
    };
    let [late, prompt] = [false, true].map(balance_at_the_end);
    assert_eq!(late, prompt, "the verifiers' backlog cost the repairer");
}

#[test]
#[should_panic(expected = "it has passed its latest challenge")]
fn a_sector_is_not_under_replicated_once_its_node_passes_again() {
    let mut world = World::with_pads(3);
    world.save(2);
    world.windows(1);
    world.conduct[0] = Conduct::Dead;
    world.slots(2);
    assert_eq!(world.status().under_replicated, 1);
    world.conduct[0] = Conduct::Honest;
    world.slots(2);
    assert!(!world.summonses(world.next_slot())[0].challenge.targets.is_empty());
    world.slot();
    assert_eq!(world.status().under_replicated, 0, "it has passed its latest challenge");
}
