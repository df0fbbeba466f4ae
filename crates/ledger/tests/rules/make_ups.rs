//! What is void for one node is made up by that node, and holds up nobody else for long.

use std::collections::BTreeSet;

use ledger::Summons;
use protocol::calls::faults::FaultsOf;
use protocol::calls::report::{HistoryOf, RecentWindows, VerdictsOf};
use protocol::*;

use crate::outages::use_up_the_forgiven_outage;
use crate::world::*;

type Misses = Option<Vec<(NodeId, Miss)>>;

const SECTORS: usize = 6;
const PARTS: u32 = 4;
const PASSED: (bool, u32) = (true, 0);

/// Three nodes, each with a replica of every sector, as window 1 opens.
fn proving() -> (World, Vec<SectorId>) {
    let mut world = World::new(3, 3);
    let sectors = world.save_many(SECTORS, 1);
    world.windows(1);
    (world, sectors)
}

fn verdicts(world: &World) -> Vec<(bool, u32)> {
    verdicts_on(world, 1)
}

fn verdicts_on(world: &World, window: u32) -> Vec<(bool, u32)> {
    let page = world.ask(VerdictsOf { from: Window(window), until: Window(window + 1) });
    page.verdicts.iter().map(|verdict| (verdict.passed, verdict.faulty_replicas)).collect()
}

/// The windows whose verdict on node 1 is yet to come. No other node's ever is.
fn delayed(world: &World) -> Vec<u32> {
    let page = world.ask(VerdictsOf { from: Window(0), until: world.ledger.time().window });
    assert!(page.delayed.iter().all(|(_, node)| *node == key("node", 1).public()));
    page.delayed.iter().map(|(window, _)| window.0).collect()
}

/// Node 1 has been void throughout windows 1 and 2.
fn in_debt() -> (World, Vec<SectorId>) {
    let (mut world, sectors) = proving();
    world.conduct[1] = Conduct::JustLate;
    world.windows(2);
    (world, sectors)
}

fn targets(world: &World) -> Vec<Vec<(ReplicaId, u64)>> {
    let of = |it: Summons| it.challenge.targets.iter().map(|it| (it.replica, it.leaf)).collect();
    world.summonses(world.next_slot()).into_iter().map(of).collect()
}

/// Each of these seats reports, and then calls the cutoff.
fn hear(world: &mut World, reports: &[(u32, Misses)]) {
    let (round, beacon) = (world.next_slot(), world.beacon(world.next_slot()));
    for (seat, misses) in reports.iter().cloned() {
        world.vote(seat, Vote::Report { round, beacon, clock: world.clock, misses });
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
fn a_node_that_is_void_for_ever_delays_its_own_verdicts_and_pay_and_nobody_elses() {
    let (mut world, _) = proving();
    let (began, funds) = (world.ledger.time().tick, world.balance(&payer()));
    world.conduct[1] = Conduct::JustLate;
    world.windows(1);
    assert_eq!(world.ledger.time().tick, began.after(PARTS + 4 * 3));
    assert_eq!((verdicts(&world), delayed(&world)), (vec![PASSED; 2], vec![1]));
    assert_eq!((world.node(1).balance, world.balance(&payer())), (Credits::ZERO, funds));
    assert!(world.node(0).balance > Credits::ZERO);

    world.windows(profile().repair_after + 1);
    let status = world.status();
    assert_eq!((status.under_replicated, status.repairs), Default::default());
    assert_eq!(delayed(&world), [1, 2, 3, 4, 5]);
    assert_eq!(world.ask(HistoryOf(key("node", 1).public())).len(), 1);
    assert_eq!(world.ask(RecentWindows)[1].passed_nodes, 2);
}

#[test]
fn a_timely_sweep_makes_up_the_debt_and_earns_its_pay() {
    let (mut world, _) = in_debt();
    world.conduct[1] = Conduct::Honest;
    world.windows(1);
    assert!((1..=3).all(|window| verdicts_on(&world, window) == [PASSED; 3]));
    assert_eq!(world.node(1).balance, world.node(0).balance);
}

#[test]
fn a_replica_that_misses_its_make_up_is_faulty_in_each_window_that_it_owed() {
    let (mut world, sectors) = in_debt();
    let funds = world.balance(&payer());
    world.conduct[1] = Conduct::Lacks(sectors[2]);
    world.windows(1);
    assert!((1..=3).all(|window| verdicts_on(&world, window) == [PASSED, (false, 1), PASSED]));
    assert_eq!(world.balance(&payer()), funds + profile().prices.segment_window.times(3u32));
    assert_eq!(world.ask(FaultsOf(key("node", 1).public())).len(), 3);
}

#[test]
fn a_miss_after_the_make_up_is_only_of_its_own_window() {
    let (mut world, _) = in_debt();
    world.conduct[1] = Conduct::Honest;
    (1..PARTS).for_each(|_| world.slot());
    world.conduct[1] = Conduct::Dead;
    world.windows(1);
    let [owed, own] = [1, 3].map(|window| verdicts_on(&world, window)[1].1);
    assert!(owed == 1 && own > 1, "{owed} and {own}");
}

#[test]
fn a_void_part_that_sweeps_no_replica_delays_the_verdict_too() {
    let mut world = World::new(3, 3);
    world.save(1);
    world.windows(1);
    (1..PARTS).for_each(|_| world.slot());
    world.conduct[1] = Conduct::JustLate;
    world.windows(1);
    assert_eq!(delayed(&world), [1]);
}

#[test]
fn the_debt_of_a_sector_that_has_ended_goes_by_whether_its_node_then_answers_in_time() {
    for (conduct, verdict) in [(Conduct::Honest, PASSED), (Conduct::Dead, (false, 1))] {
        let mut world = World::new(3, 3);
        let sector = world.open_for(1);
        world.grow(sector, 1);
        world.conduct[1] = Conduct::JustLate;
        while world.status().sectors > 0 {
            world.windows(1);
        }
        world.must(&key("operator", 1), Action::Leave { node: key("node", 1).public() });
        assert!(delayed(&world).contains(&1) && world.node(1).collateral == STAKE);
        world.conduct[1] = conduct;
        world.windows(1);
        assert_eq!((verdicts(&world)[1], world.node(1).collateral), (verdict, Credits::ZERO));
    }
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

/// Every verifier reports these nodes as unheard in the next slot.
fn outage(world: &mut World, nodes: std::ops::Range<u32>) {
    let misses = nodes.map(|node| (NodeId(node), Miss::Unheard)).collect();
    world.report(world.next_slot(), Some(misses));
}

#[test]
fn a_node_that_went_unheard_again_neither_passes_nor_is_paid_for_what_it_was_asked() {
    let (mut world, _) = proving();
    use_up_the_forgiven_outage(&mut world);
    let funds = world.balance(&payer());
    let asked: BTreeSet<_> = targets(&world)[1].iter().map(|(replica, _)| *replica).collect();
    let asked = asked.len() as u32;
    outage(&mut world, 1..2);
    let left = 2 * PARTS + profile().slots_chosen_in_an_outage() - profile().slots_ahead();
    (1..left).for_each(|_| world.slot());
    assert_eq!(world.ledger.time().window, Window(1), "the slot is drawn again");

    world.windows(1);
    assert_eq!(verdicts(&world), [PASSED, (false, asked), PASSED]);
    assert_eq!(world.balance(&payer()), funds + profile().prices.segment_window.times(asked));
    assert_eq!(world.ask(FaultsOf(key("node", 1).public()))[0].1.unheard, asked);
}

#[test]
fn outages_in_every_window_cost_no_collateral_and_start_no_repair() {
    let (mut world, _) = proving();
    world.add_node(3, 3);
    for _ in 0..20 {
        use_up_the_forgiven_outage(&mut world);
        (0..5 * PARTS).for_each(|_| outage(&mut world, 0..4));
        let status = world.status();
        assert_eq!((status.under_replicated, status.repairs), Default::default());
        assert!(status.nodes.iter().all(|node| node.present && node.collateral == STAKE));
        world.windows(1);
    }
    // Nor have they left strikes behind, which one real miss would turn into a repair.
    world.conduct[1] = Conduct::Dead;
    world.windows(1);
    assert_eq!(world.status().repairs, Default::default());
}

#[test]
fn going_unheard_first_does_not_spare_a_node_the_strike_for_a_later_miss() {
    let (mut world, _) = proving();
    world.add_node(3, 3);
    for _ in 0..profile().repair_after {
        world.conduct[1] = Conduct::Honest;
        use_up_the_forgiven_outage(&mut world);
        (0..5 * PARTS).for_each(|_| outage(&mut world, 0..4));
        world.conduct[1] = Conduct::Dead;
        let window = world.ledger.time().window;
        while world.ledger.time().window == window {
            world.slot();
            world.commit_repairs();
            world.pass_checks();
        }
    }
    assert_eq!(verdicts(&world)[1], (false, SECTORS as u32));
    assert!(world.status().repairs.done > 0);
}

#[test]
fn a_node_cannot_escape_by_owning_up_to_one_verifier_and_being_unheard_by_another() {
    let (mut world, _) = proving();
    use_up_the_forgiven_outage(&mut world);
    let about_node_1 = |miss| Some(vec![(NodeId(1), miss)]);
    let reports = [Miss::Openings(vec![0]), Miss::Unheard].map(about_node_1);
    let [owned_up, unheard] = reports;
    hear(&mut world, &[(0, owned_up), (1, unheard), (2, None)]);
    world.windows(1);
    assert_eq!(verdicts(&world).iter().map(|it| it.0).collect::<Vec<_>>(), [true, false, true]);
}

#[test]
fn being_unheard_by_one_verifier_or_heard_by_two_costs_a_node_nothing() {
    let (mut world, _) = proving();
    use_up_the_forgiven_outage(&mut world);
    let unheard = || Some(vec![(NodeId(1), Miss::Unheard)]);
    hear(&mut world, &[(0, unheard()), (1, None), (2, None)]);
    hear(&mut world, &[(0, unheard()), (1, unheard()), (2, Some(vec![])), (3, Some(vec![]))]);
    world.windows(1);
    assert_eq!(verdicts(&world), [PASSED; 3]);
}

#[test]
fn a_debtor_cannot_put_off_the_verdicts_that_it_owes_by_going_unheard() {
    let (mut world, _) = in_debt();
    use_up_the_forgiven_outage(&mut world);
    world.conduct[1] = Conduct::Honest;
    outage(&mut world, 0..3);
    world.windows(1);
    assert!((1..=3).all(|window| !verdicts_on(&world, window)[1].0));
}

/// Verifiers call the roll of the nodes that are present. If that is only a dead one, they report it
/// as unheard in every slot, and none counts.
#[test]
fn nodes_that_return_are_present_again_although_the_slot_does_not_count() {
    let mut world = World::new(4, 3);
    world.save(1);
    world.windows(1);
    world.conduct[..3].fill(Conduct::Dead);
    world.slot();
    let present = |world: &World| Vec::from_iter(world.ledger.present_nodes().map(|it| it.0));
    world.report(world.next_slot(), None);
    assert_eq!(present(&world), [3]);
    let unheard = [2, 3].map(|node| (NodeId(node), Miss::Unheard));
    world.report(world.next_slot(), Some(unheard.into()));
    assert_eq!(present(&world), [0, 1, 3]);
}
