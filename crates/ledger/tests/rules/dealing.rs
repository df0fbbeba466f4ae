//! A node that leaves repairs undone delays little, picks nothing, and loses nothing.

use protocol::*;

use crate::abuse::give_up;
use crate::world::*;

const IDLER: u32 = 0;
const HEDGE_TICKS: u32 = 5;

/// So many sectors that each lack a replica, and three new nodes to take them. The first of those
/// is alone in having a region that the sectors lack, so all repairs would rather go to it.
fn wounded(sectors: usize) -> World {
    let mut world =
        World::on(Profile { hedge_ticks: HEDGE_TICKS, repair_ticks: 600, ..profile() }, 1, 1);
    let offer = |capacity_segments| NodeOffer { address: "there:1".into(), capacity_segments };
    world.must(&key("node", IDLER), Action::Offer(offer(0)));
    (1..4).for_each(|node| world.add_node(node, 1 + node % 2));
    let sectors = world.save_many(sectors, 1);
    world.must(&key("node", IDLER), Action::Offer(offer(1000)));
    world.must(&key("node", 1), Action::Offer(offer(0)));
    (4..6).for_each(|node| world.add_node(node, 1));
    for sector in sectors {
        let seat = world.holders(sector).iter().position(|&node| node == 1).unwrap();
        give_up(&mut world, sector, seat as u32);
    }
    world
}

fn commit(world: &mut World, node: u32) {
    for RepairTerms { replica, .. } in world.repairs_for(node) {
        world.must(&key("node", node), Action::CommitRepair { replica, roots: sealed_roots(1) });
    }
}

/// How many slots the repairs take, when the others make theirs at once.
fn slots_to_repair(world: &mut World, mut idle: impl FnMut(&mut World)) -> u32 {
    let began = world.ledger.time().tick;
    while world.status().under_replicated > 0 && world.ledger.time().tick < began.after(100) {
        world.slot();
        (1..6).for_each(|node| commit(world, node));
        world.pass_checks();
        idle(world);
        world.ledger.assert_invariants();
    }
    (world.ledger.time().tick.0 - began.0) as u32
}

#[test]
fn a_node_that_sits_on_repairs_is_overtaken_and_loses_nothing() {
    let mut world = wounded(4);
    let slots = slots_to_repair(&mut world, |_| ());
    assert!(slots <= HEDGE_TICKS + 3, "it took {slots} slots");
    let idler = world.node(IDLER);
    assert_eq!((idler.collateral, idler.faulty_replicas, idler.replicas), (STAKE, 0, 0));
    assert_eq!((world.status().repairs.done, world.status().repairs.running), (4, 0));
}

#[test]
fn a_slow_node_that_finishes_first_keeps_the_seat() {
    let mut world = wounded(1);
    (0..=HEDGE_TICKS).for_each(|_| world.slot());
    assert_eq!(world.status().repairs.running, 2);
    (0..6).for_each(|node| commit(&mut world, node));
    world.pass_checks();
    let repairs = world.status().repairs;
    assert_eq!((world.node(IDLER).replicas, repairs.done, repairs.running), (1, 1, 0));
    world.ledger.assert_invariants();
}

#[test]
fn declining_or_withholding_a_sample_brings_no_more_draws() {
    let decline = |world: &mut World, replica| {
        world.must(&key("node", IDLER), Action::DeclineRepair(replica));
    };
    let withhold = |world: &mut World, _| {
        commit(world, IDLER);
        world.other_rounds();
        world.inspect(Scope::Repair, Finding::Undelivered);
    };
    for shirk in [decline as fn(&mut World, ReplicaId), withhold] {
        let (mut world, mut draws) = (wounded(12), 0);
        let slots = slots_to_repair(&mut world, |world| {
            for RepairTerms { replica, .. } in world.repairs_for(IDLER) {
                draws += 1;
                shirk(world, replica);
            }
        });
        assert_eq!((draws, slots), (profile().repairs_per_node, 4));
        assert_eq!(world.node(IDLER).collateral, STAKE);
    }
}

#[test]
fn a_crowd_of_repairs_shares_a_few_rounds_and_one_that_fails_fails_alone() {
    let mut world = World::new(24, 4);
    for sector in world.save_many(40, 1) {
        give_up(&mut world, sector, 0);
    }
    world.slot();
    let running = world.status().repairs.running;
    let late = (0..24).rev().find(|&node| !world.repairs_for(node).is_empty()).unwrap();
    let its_own = world.repairs_for(late).len() as u64;
    world.commit_repairs();
    assert_eq!(world.ledger.rounds().filter(|round| !round.is_slot()).count(), 4);
    world.conduct[late as usize] = Conduct::Dead;
    world.pass_checks();
    assert!(running > 20 && world.status().repairs.done == running - its_own);
    world.ledger.assert_invariants();
}

#[test]
fn a_lost_roster_is_emptied_from_its_end_so_that_closing_a_window_moves_nothing() {
    let mut world = World::new(3, 3);
    let sectors = world.save_many(12, 1);
    world.windows(1);
    world.conduct[0] = Conduct::Dead;
    world.windows(profile().repair_after);
    world.add_node(3, 3);
    world.slot();
    let dealt: Vec<_> = world.repairs_for(3).iter().map(|terms| terms.replica.sector).collect();
    assert_eq!(dealt, [sectors[11], sectors[10]]);
}

#[test]
fn the_more_nodes_there_are_the_more_of_the_last_repairs_get_a_second_attempt() {
    let attempts = |more_nodes: u32| {
        let mut world = wounded(6);
        (6..6 + more_nodes).for_each(|node| world.add_node(node, 3));
        (0..=2 * HEDGE_TICKS).for_each(|_| world.slot());
        world.status().repairs.running
    };
    assert_eq!([attempts(4), attempts(20)], [6, 12]);
}

#[test]
fn no_node_gets_a_second_repair_while_another_that_suits_has_none() {
    let mut world = wounded(12);
    (6..17).for_each(|node| world.add_node(node, 0));
    world.slot();
    let dealt: Vec<_> = (6..17).chain([IDLER]).map(|node| world.repairs_for(node).len()).collect();
    assert_eq!(dealt, [1; 12]);
}
