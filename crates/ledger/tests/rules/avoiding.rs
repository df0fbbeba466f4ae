//! Payers that cannot upload to some nodes.

use std::collections::BTreeSet;

use protocol::*;

use crate::world::*;

/// The nodes that forty sectors are on, if their payer asks to avoid these.
fn drawn(world: &mut World, avoided: &[u32]) -> Vec<u32> {
    drawn_outside(world, avoided, None)
}

/// The same, if it also asks to avoid the whole region of one node.
fn drawn_outside(world: &mut World, avoided: &[u32], region_of: Option<u32>) -> Vec<u32> {
    let region_of = region_of.map(|node| key("node", node).public());
    let nodes = avoided.iter().map(|&node| key("node", node).public()).collect();
    let action = Action::OpenSectorAvoiding { term_windows: TERM_WINDOWS, nodes, region_of };
    let holders = (0..40).flat_map(|_| {
        let Effect::Opening(sector) = world.must(&payer(), action.clone()) else { panic!() };
        world.other_rounds();
        world.holders(sector)
    });
    let holders = BTreeSet::from_iter(holders);
    world.ledger.assert_invariants();
    Vec::from_iter(holders)
}

#[test]
fn a_payer_that_cannot_reach_a_region_s_only_node_gets_a_sector_without_it() {
    assert_eq!(drawn(&mut World::with_pads(5), &[2]), [0, 1, 3, 4]);
    assert_eq!(drawn(&mut World::with_pads(3), &[2]), [0, 1, 2]);
}

#[test]
fn a_payer_cannot_choose_its_nodes_by_avoiding_the_others() {
    assert_eq!(drawn(&mut World::with_pads(9), &[0, 1, 2, 3, 4, 5]), [3, 4, 5, 6, 7, 8]);
}

#[test]
fn a_payer_that_cannot_reach_a_whole_region_gets_a_sector_outside_it_and_no_further_choice() {
    assert_eq!(drawn_outside(&mut World::with_pads(9), &[], Some(2)), [0, 1, 3, 4, 6, 7]);
    assert_eq!(drawn_outside(&mut World::with_pads(9), &[0, 1], Some(2)), [0, 1, 3, 4, 6, 7]);
    assert_eq!(drawn_outside(&mut World::with_pads(8), &[5, 0], Some(2)), [1, 3, 4, 6, 7]);
    assert_eq!(drawn_outside(&mut World::with_pads(3), &[], Some(2)), [0, 1, 2]);
}
