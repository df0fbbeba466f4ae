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
