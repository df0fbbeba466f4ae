//! What is void for one node is made up by that node, and holds up nobody else for long.

use ledger::Summons;
use protocol::calls::report::VerdictsOf;
use protocol::*;

use crate::world::*;

type Misses = Option<Vec<(NodeId, Miss)>>;

const SECTORS: usize = 6;
const PARTS: u32 = 4;
const PASSED: (bool, u32) = (true, 0);
const UNPROVEN: (bool, u32) = (false, 0);

/// Three nodes, each with a replica of every sector, as window 1 opens.
fn proving() -> (World, Vec<SectorId>) {
    let mut world = World::new(3, 3);
    let sectors = world.save_many(SECTORS, 1);
    world.windows(1);
    (world, sectors)
}

fn verdicts(world: &World) -> Vec<(bool, u32)> {
    let page = world.ask(VerdictsOf { from: Window(1), until: Window(2) });
    page.verdicts.iter().map(|verdict| (verdict.passed, verdict.faulty_replicas)).collect()
}

fn targets(world: &World) -> Vec<Vec<(ReplicaId, u64)>> {
    let of = |it: Summons| it.challenge.targets.iter().map(|it| (it.replica, it.leaf)).collect();
    world.summonses(world.next_slot()).into_iter().map(of).collect()
}

/// Each of these seats reports, and then calls the cutoff.
fn hear(world: &mut World, reports: &[(u32, Misses)]) {
    let (round, beacon) = (world.next_slot(), world.beacon(world.next_slot()));
    for (seat, misses) in reports.iter().cloned() {
        world.vote(seat, Vote::Report { round, beacon, misses });
    }
    reports.iter().for_each(|(seat, _)| world.vote(*seat, Vote::Cutoff(round)));
    assert!(world.ledger.round(round).is_none());
}

#[test]
fn a_void_part_is_drawn_again_for_that_node_alone() {
    let (mut world, _) = proving();
    let first = targets(&world).remove(1);
    world.conduct[1] = Conduct::JustLate;
    world.slot();
    world.conduct[1] = Conduct::Honest;
    (1..PARTS).for_each(|_| world.slot());
    assert_eq!((world.ledger.time().window, world.status().void_challenges), (Window(1), 1));

    let again = targets(&world);
    assert_eq!(again.iter().map(Vec::len).collect::<Vec<_>>(), [0, first.len(), 0]);
    let swept = |targets: &[(ReplicaId, u64)]| [targets[0].0, targets[1].0];
    assert!(swept(&again[1]) == swept(&first) && again[1] != first);
    world.slot();
    assert_eq!(verdicts(&world), [PASSED; 3]);
}

#[test]
fn a_miss_stands_beside_a_void_and_in_a_make_up() {
    let (mut world, sectors) = proving();
    world.conduct[..2].copy_from_slice(&[Conduct::Dead, Conduct::JustLate]);
    world.slot();
    assert!(world.node(0).faulty_replicas > 0);
    world.conduct[1] = Conduct::Honest;
    (1..PARTS).for_each(|_| world.slot());
    world.conduct[1] = Conduct::Lacks(sectors[0]);
    world.slot();
    assert_eq!(verdicts(&world), [(false, SECTORS as u32), (false, 1), PASSED]);
}

#[test]
fn an_excuse_does_not_cover_the_openings_that_were_wrong() {
    let (mut world, _) = proving();
    world.report(world.next_slot(), Some(vec![(NodeId(2), Miss::Excused(vec![0]))]));
    (1..PARTS).for_each(|_| world.slot());
    assert_eq!((world.ledger.time().window, world.node(2).faulty_replicas), (Window(1), 1));
    world.slot();
    assert_eq!(verdicts(&world), [PASSED, PASSED, (false, 1)]);
}

#[test]
fn a_node_that_is_void_for_ever_is_neither_passed_nor_paid_nor_faulted_nor_long_waited_for() {
    let (mut world, _) = proving();
    let (began, funds) = (world.ledger.time().tick, world.balance(&payer()));
    world.conduct[1] = Conduct::JustLate;
    world.windows(1);
    assert_eq!(world.ledger.time().tick, began.after(PARTS + 4 * 3));
    assert_eq!(verdicts(&world), [PASSED, UNPROVEN, PASSED]);
    let pay = profile().prices.segment_window.times(SECTORS as u32);
    assert_eq!((world.node(1).balance, world.balance(&payer())), (Credits::ZERO, funds + pay));
    assert!(world.node(0).balance > Credits::ZERO);

    world.windows(profile().repair_after + 1);
    let status = world.status();
    assert_eq!((status.under_replicated, status.repairs), Default::default());
}

#[test]
fn while_most_nodes_are_void_the_window_waits() {
    let (mut world, _) = proving();
    world.conduct[..2].fill(Conduct::JustLate);
    (0..20 * PARTS).for_each(|_| world.slot());
    assert_eq!(world.ledger.time().window, Window(1));
    world.conduct.fill(Conduct::Honest);
    world.windows(1);
    assert_eq!(verdicts(&world), [PASSED; 3]);
}

#[test]
fn slots_that_verifiers_sit_out_do_not_use_up_a_nodes_make_ups() {
    let (mut world, _) = proving();
    world.conduct[1] = Conduct::JustLate;
    (0..PARTS).for_each(|_| world.slot());
    (0..20 * PARTS).for_each(|_| world.report(world.next_slot(), None));
    world.conduct[1] = Conduct::Honest;
    world.windows(1);
    assert_eq!(verdicts(&world), [PASSED; 3]);
}

#[test]
fn a_liar_and_one_honest_verifier_cannot_count_only_the_slots_that_a_friend_passes() {
    let (mut world, _) = proving();
    for _ in 0..5 * PARTS {
        hear(&mut world, &[(0, Some(vec![])), (1, Some(vec![])), (2, None)]);
    }
    assert_eq!(world.ledger.time().window, Window(1));
}

#[test]
fn a_failure_stands_in_a_slot_that_does_not_count() {
    let (mut world, _) = proving();
    let silent = Some(vec![(NodeId(1), Miss::Silent)]);
    hear(&mut world, &[(0, silent.clone()), (1, silent), (2, None)]);
    world.windows(1);
    assert_eq!(verdicts(&world).iter().map(|it| it.0).collect::<Vec<_>>(), [true, false, true]);
}
