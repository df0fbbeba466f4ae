//! Nodes that are registered and never answer must not pass for an outage of the verifiers.

use protocol::calls::report::VerdictsOf;
use protocol::*;

use crate::world::*;

const HOLDERS: u32 = 3;
const NEWCOMERS: u32 = 13;

/// Three nodes hold a sector. Then so many more are registered at once, and none of them is started.
fn with_newcomers(slots_into_window: u32) -> World {
    let mut world = World::new(HOLDERS, HOLDERS);
    world.save(SECTOR_SEGMENTS);
    world.windows(3);
    (0..slots_into_window).for_each(|_| world.slot());
    (HOLDERS..HOLDERS + NEWCOMERS).for_each(|node| world.add_node(node, node));
    world.conduct[HOLDERS as usize..].fill(Conduct::Dead);
    world
}

/// Runs slots with verifiers that suspect an outage as real ones do: a present node is unheard, and
/// not silent, if under a quarter of the present nodes reply.
fn run_wary_slots(world: &mut World, count: u32) {
    for _ in 0..count {
        let present = Vec::from_iter(world.ledger.present_nodes());
        let replied = world.conduct.iter().filter(|&&it| it != Conduct::Dead).count();
        let mut misses = world.misses(world.next_slot());
        for (_, miss) in misses.iter_mut().filter(|_| 4 * replied < present.len()) {
            if *miss == Miss::Silent {
                *miss = Miss::Unheard;
            }
        }
        world.report(world.next_slot(), Some(misses));
    }
    world.ledger.assert_invariants();
}

fn present(world: &World) -> u32 {
    world.ledger.present_nodes().count() as u32
}

#[test]
fn nodes_that_are_registered_and_never_started_stop_no_window_and_can_be_evicted() {
    for slots_into_window in 0..profile().window_slots {
        let mut world = with_newcomers(slots_into_window);
        let from = world.ledger.time().window;
        run_wary_slots(&mut world, 5 * profile().window_slots);
        let until = world.ledger.time().window;
        assert!(until >= from.after(3), "windows have stopped closing");
        let verdicts = world.ask(VerdictsOf { from, until }).verdicts;
        assert!(verdicts.iter().all(|it| it.passed) && present(&world) == HOLDERS);
        world.clone().must(&treasury(), Action::Evict { node: key("node", HOLDERS).public() });

        world.conduct.fill(Conduct::Honest);
        run_wary_slots(&mut world, 1);
        assert_eq!(present(&world), HOLDERS + NEWCOMERS);
    }
}

#[test]
fn a_new_network_runs_although_most_of_its_nodes_were_never_started() {
    let mut world = World::new(HOLDERS + NEWCOMERS, HOLDERS);
    world.conduct[HOLDERS as usize..].fill(Conduct::Dead);
    run_wary_slots(&mut world, 5 * profile().window_slots);
    assert!(world.ledger.time().window >= Window(3), "windows have stopped closing");
}

/// If the other newcomers were written off, the two that reply would be a quarter of those left.
#[test]
fn an_outage_that_spares_only_a_few_newcomers_is_still_an_outage() {
    let mut world = with_newcomers(0);
    world.conduct.fill(Conduct::Dead);
    world.conduct[HOLDERS as usize..][..2].fill(Conduct::Honest);
    let window = world.ledger.time().window;
    run_wary_slots(&mut world, 5 * profile().window_slots);
    assert_eq!((world.ledger.time().window, present(&world)), (window, HOLDERS + NEWCOMERS));
}

#[test]
fn newcomers_that_never_answer_do_not_shield_a_holder_from_repair() {
    let mut world = with_newcomers(0);
    world.conduct[0] = Conduct::Dead;
    world.conduct[HOLDERS as usize] = Conduct::Honest;
    run_wary_slots(&mut world, (profile().repair_after + 3) * profile().window_slots);
    assert!(!world.node(0).present);
    world.windows_with_repair(1);
    assert_eq!(world.node(0).replicas, 0);
}
