//! Every replica is proved in every window, or is faulty in it.

use std::collections::BTreeSet;

use ledger::Answers;
use protocol::calls::report::{Status, VerdictsOf};
use protocol::*;

use crate::world::*;

fn faulty_in(world: &World, window: u32) -> Vec<u32> {
    let page = world.ask(VerdictsOf { from: Window(window), until: Window(window + 1) });
    assert!(page.verdicts.iter().all(|verdict| verdict.passed == (verdict.faulty_replicas == 0)));
    page.verdicts.iter().map(|verdict| verdict.faulty_replicas).collect()
}

fn proving(sectors: usize) -> (World, Vec<SectorId>) {
    let mut world = World::new(3, 3);
    let sectors = world.save_many(sectors, 1);
    world.windows(1);
    (world, sectors)
}

#[test]
fn a_window_opens_every_replica() {
    let (mut world, _) = proving(11);
    let mut opened = BTreeSet::new();
    for _ in 0..profile().window_slots {
        let summonses = world.summonses(world.next_slot());
        opened.extend(summonses.iter().flat_map(|s| &s.challenge.targets).map(|t| t.replica));
        world.slot();
    }
    assert_eq!(opened.len(), 11 * REPLICAS);
    assert_eq!(faulty_in(&world, 1), [0, 0, 0]);
}

#[test]
fn a_challenge_is_the_same_however_the_ledger_moves_on() {
    let (mut world, sectors) = proving(3);
    let slot = world.next_slot();
    let asked = |world: &World| -> Vec<_> {
        world.summonses(slot).into_iter().map(|s| (s.challenge, s.commitments)).collect()
    };
    let before = asked(&world);
    for sector in sectors {
        world.grow(sector, 2);
    }
    world.save(1);
    assert_eq!(asked(&world), before);
}

#[test]
fn only_the_replica_that_was_missed_is_faulty_and_it_gets_no_second_chance() {
    let (mut world, sectors) = proving(5);
    world.conduct[1] = Conduct::Lacks(sectors[3]);
    world.slot();
    assert_eq!((world.node(1).faulty_replicas, world.status().under_replicated), (1, 1));
    assert!(!world.sector(sectors[3]).open && world.sector(sectors[1]).open);
    world.conduct[1] = Conduct::Honest;
    world.windows(1);
    assert_eq!((faulty_in(&world, 1), world.status().under_replicated), (vec![0, 1, 0], 1));
    world.windows(1);
    assert_eq!(faulty_in(&world, 2), [0, 0, 0]);
    assert_eq!(world.status().under_replicated, 0);
}

#[test]
fn a_window_has_no_verdicts_until_it_closes() {
    let (world, _) = proving(1);
    assert_eq!(world.ledger.answer(&VerdictsOf { from: Window(0), until: Window(2) }), None);
}

#[test]
fn when_verifiers_abstain_the_window_waits_and_nobody_is_blamed() {
    let (mut world, _) = proving(3);
    let before = world.status();
    for _ in 0..5 * profile().window_slots {
        world.report(world.next_slot(), None);
    }
    assert_eq!(world.status(), Status { void_challenges: 5 * 4 * 3, ..before });
    world.windows(1);
    assert_eq!(faulty_in(&world, 1), [0, 0, 0]);
}

#[test]
fn one_liar_neither_faults_an_honest_node_nor_saves_a_friend() {
    let (mut world, _) = proving(2);
    world.conduct[2] = Conduct::Dead;
    world.voters = vec![1, 2, 3];
    for _ in 0..profile().window_slots {
        let (round, beacon) = (world.next_slot(), world.beacon(world.next_slot()));
        let lie = Vote::Report {
            round,
            beacon,
            clock: world.clock,
            misses: Some(vec![(NodeId(0), Miss::Silent)]),
        };
        world.vote(0, lie.clone());
        world.vote(0, lie);
        world.slot();
    }
    assert_eq!(faulty_in(&world, 1), [0, 0, 2]);
}

#[test]
fn a_report_with_a_false_beacon_or_a_doubled_no_does_not_count() {
    let (mut world, _) = proving(1);
    let (round, beacon) = (world.next_slot(), world.beacon(world.next_slot()));
    let other = world.beacon(round.after(1));
    let twice = vec![(NodeId(0), Miss::Silent); 2];
    let doubled = vec![(NodeId(0), Miss::Openings(vec![0, 0]))];
    for (beacon, misses) in [(other, vec![]), (beacon, twice), (beacon, doubled)] {
        world.vote(0, Vote::Report { round, beacon, clock: world.clock, misses: Some(misses) });
        assert!(!world.ledger.round(round).unwrap().has_report(0));
    }
    world.vote(1, Vote::Report { round, beacon, clock: world.clock, misses: None });
    world.vote(0, Vote::Report { round, beacon: other, clock: world.clock, misses: None });
    assert!(!world.ledger.round(round).unwrap().has_report(0));
}

#[test]
fn a_split_waits_for_the_cutoff_and_a_failure_in_a_void_slot_stands() {
    let (mut world, _) = proving(1);
    let (round, beacon) = (world.next_slot(), world.beacon(world.next_slot()));
    let silent = |nodes: &[u32]| Some(nodes.iter().map(|&n| (NodeId(n), Miss::Silent)).collect());
    world.vote(2, Vote::Cutoff(round));
    for (voter, misses) in [(0, silent(&[0, 1])), (1, silent(&[1])), (2, None)] {
        world.vote(voter, Vote::Report { round, beacon, clock: world.clock, misses });
    }
    world.vote(0, Vote::Cutoff(round));
    world.vote(1, Vote::Cutoff(round));
    assert!(world.ledger.round(round).is_some(), "a cutoff counted before its report");
    world.vote(2, Vote::Cutoff(round));
    assert!(world.ledger.round(round).is_none());

    (1..profile().window_slots).for_each(|_| world.slot());
    assert_eq!(world.ledger.time().window, Window(1), "the void slot counted");
    world.slot();
    assert_eq!(faulty_in(&world, 1), [0, 1, 0]);
}

#[test]
fn proving_but_not_serving_is_a_fault_and_in_the_end_a_fault_of_everything() {
    let (mut world, _) = proving(6);
    let window_of = |world: &mut World, finding| {
        for _ in 0..profile().window_slots {
            world.slot();
            world.inspect(Scope::Service, finding);
            world.inspect(Scope::Recheck, finding);
        }
        faulty_in(world, world.ledger.time().window.0 - 1)
    };
    assert_eq!(window_of(&mut world, Finding::Sound), [0, 0, 0]);
    assert_eq!(window_of(&mut world, Finding::Undelivered), [1, 1, 1]);
    let last = (0..8).map(|_| window_of(&mut world, Finding::Undelivered)).last();
    assert_eq!(last.unwrap(), [6, 6, 6]);
    window_of(&mut world, Finding::Sound);
    assert_eq!(window_of(&mut world, Finding::Sound), [0, 0, 0]);
}
