//! Verifiers lose the nodes, and still hear each other.

use protocol::calls::report::VerdictsOf;
use protocol::*;

use crate::world::*;

/// Three nodes, each with a replica of every sector, as window 1 opens.
fn proving() -> World {
    let mut world = World::new(3, 3);
    world.save_many(6, 1);
    world.windows(1);
    world
}

fn unheard_slot(world: &mut World) {
    let misses = (0..world.conduct.len() as u32).map(|node| (NodeId(node), Miss::Unheard));
    world.report(world.next_slot(), Some(misses.collect()));
}

/// The open window has had its one outage, and that is over.
pub(crate) fn use_up_the_forgiven_outage(world: &mut World) {
    unheard_slot(world);
    (0..world.ledger.profile().slots_ahead()).for_each(|_| world.slot());
}

fn passes(world: &World, window: u32) -> Vec<bool> {
    let page = world.ask(VerdictsOf { from: Window(window), until: Window(window + 1) });
    page.verdicts.iter().map(|verdict| verdict.passed).collect()
}

/// Runs slots until the window closes, and counts them.
fn rest_of_the_window(world: &mut World) -> u32 {
    let began = world.ledger.time().tick;
    world.windows(1);
    (world.ledger.time().tick.0 - began.0) as u32
}

fn slots_after_an_outage() -> u32 {
    2 * profile().window_slots + profile().slots_chosen_in_an_outage()
}

#[test]
fn one_outage_in_each_window_costs_no_node_its_pass_or_its_pay() {
    for (before, length) in [(0, 1), (0, 50), (1, 3), (profile().window_slots - 1, 2)] {
        let (mut world, mut undisturbed) = (proving(), proving());
        for window in 1..4 {
            (0..before).for_each(|_| world.slot());
            (0..length).for_each(|_| unheard_slot(&mut world));
            assert_eq!(before + rest_of_the_window(&mut world), slots_after_an_outage());
            assert_eq!(passes(&world, window), [true; 3], "honest nodes lose their pass");
        }
        undisturbed.windows(3);
        assert_eq!(world.node(0).balance, undisturbed.node(0).balance);
        assert_eq!(rest_of_the_window(&mut world), profile().window_slots);
    }
}

#[test]
fn an_outage_lasts_until_as_many_slots_have_counted_as_are_open_at_a_time() {
    let open = profile().slots_ahead();
    for (between, is_forgiven) in [(open - 1, true), (open, false)] {
        let mut world = proving();
        unheard_slot(&mut world);
        (0..between).for_each(|_| world.slot());
        unheard_slot(&mut world);
        assert_eq!(between + rest_of_the_window(&mut world), slots_after_an_outage());
        assert_eq!(passes(&world, 1), [is_forgiven; 3]);
    }
}

#[test]
fn a_miss_in_any_slot_after_an_outage_fails_the_window() {
    let mut world = proving();
    unheard_slot(&mut world);
    for _ in 0..slots_after_an_outage() {
        let mut cheated = world.clone();
        cheated.conduct[0] = Conduct::DropsLeaves(100);
        cheated.slot();
        cheated.conduct[0] = Conduct::Honest;
        cheated.windows(2);
        assert_eq!(passes(&cheated, 1), [false, true, true]);
        world.slot();
    }
}

#[test]
fn an_outage_while_a_part_is_made_up_brings_a_whole_lap_for_every_node() {
    let mut world = proving();
    world.conduct[1] = Conduct::JustLate;
    world.slot();
    world.conduct[1] = Conduct::Honest;
    (1..profile().window_slots).for_each(|_| world.slot());
    unheard_slot(&mut world);
    world.slot();
    let mut slots = 0;
    while world.ledger.time().window == Window(1) {
        let asked = world.summonses(world.next_slot());
        assert!(asked.iter().all(|it| !it.challenge.targets.is_empty()));
        world.slot();
        slots += 1;
    }
    assert_eq!(profile().window_slots + slots, slots_after_an_outage());
    assert_eq!(passes(&world, 1), [true; 3]);
}

#[test]
fn an_outage_of_nodes_that_hold_nothing_makes_no_window_longer() {
    let mut world = World::new(3, 3);
    world.windows(2);
    unheard_slot(&mut world);
    assert_eq!(rest_of_the_window(&mut world), profile().window_slots);
}

#[test]
fn proofs_are_fresh_once_the_window_of_a_long_outage_has_closed() {
    let mut world = proving();
    world.slot();
    unheard_slot(&mut world);
    world.clock.0 += 1_000_000;
    world.windows(1);
    assert_eq!(world.status().evidence.check(world.clock, &profile()), Ok(()));
}
