//! Lost replicas are rebuilt, and being due destroys nothing.

use std::collections::BTreeSet;

use protocol::calls::question::{Fate, FateOf, Keeps, RosterOf};
use protocol::*;

use crate::world::*;

fn kill(world: &mut World, is_hit: impl Fn(u32) -> bool) {
    let nodes = (0..).zip(&mut world.conduct);
    nodes.for_each(|(node, conduct)| {
        *conduct = if is_hit(node) { Conduct::Dead } else { Conduct::Honest }
    });
}

/// One sector of two segments, whose first replica has been given up and assigned to a new node.
fn mid_repair() -> (World, SectorId, u32, u32) {
    let mut world = World::new(6, 6);
    let sector = world.save(2);
    world.windows(1);
    let old = world.holders(sector)[0];
    world.must(&key("node", old), Action::GiveUp(vec![ReplicaId { sector, number: 0 }]));
    world.slot();
    let new = target(&world);
    (world, sector, old, new)
}

fn target(world: &World) -> u32 {
    (0..6).find(|&node| !world.repairs_for(node).is_empty()).expect("a repair was given out")
}

#[test]
fn a_lost_region_is_rebuilt_in_three_other_regions_at_its_own_expense() {
    let mut world = World::new(12, 4);
    let sectors = world.save_many(12, 2);
    world.windows(1);
    let lost_segments = world.node(0).segments;
    kill(&mut world, |node| node % 4 == 0);
    world.windows_with_repair(profile().repair_after - 1);
    assert_eq!(world.status().repairs, Default::default(), "repaired too soon");
    assert!(world.status().under_replicated > 0);

    world.windows_with_repair(2);
    assert_eq!(world.status().under_replicated, 0);
    for sector in sectors {
        let regions: BTreeSet<_> = world.holders(sector).map(|node| node % 4).into();
        assert_eq!(regions, [1, 2, 3].into());
    }
    world.windows(profile().redeem_windows + 1);
    assert_eq!(world.node(0).suspended, Credits::ZERO);
    assert_eq!(
        world.node(0).collateral,
        STAKE - profile().prices.segment_collateral.times(lost_segments)
    );
}

#[test]
fn sectors_with_the_fewest_survivors_go_first() {
    let mut world = World::new(5, 5);
    let mut sectors = world.save_many(16, 1);
    let is_on_both =
        |world: &World, sector| [0, 1].iter().all(|it| world.holders(sector).contains(it));
    while sectors.iter().filter(|&&sector| is_on_both(&world, sector)).count() < 4 {
        sectors.extend(world.save_many(1, 1));
    }
    world.windows(1);
    kill(&mut world, |node| node < 2);
    world.windows(profile().repair_after);
    // The hands that were filled as replicas fell due come free at once, with all in the queue.
    for node in 2..5 {
        for terms in world.repairs_for(node) {
            world.must(&key("node", node), Action::DeclineRepair(terms.replica));
        }
    }
    world.slot();
    let dead_in = |sector| world.holders(sector).iter().filter(|&&node| node < 2).count();
    let urgent: BTreeSet<_> = sectors.into_iter().filter(|&sector| dead_in(sector) == 2).collect();
    assert!(urgent.len() >= 4);
    let mut urgent_started = 0;
    for node in 2..5 {
        let given = world.repairs_for(node).into_iter().map(|terms| terms.replica.sector);
        let (first, later): (Vec<_>, Vec<_>) = given.partition(|sector| urgent.contains(sector));
        // A node cannot repair a sector that it holds, or make two replicas of one.
        let mut left = urgent.iter().filter(|it| !first.contains(it));
        assert!(later.is_empty() || left.all(|&sector| world.holders(sector).contains(&node)));
        urgent_started += first.len();
    }
    assert!(urgent_started >= 5);
}

#[test]
fn a_node_that_comes_back_keeps_whatever_was_only_queued() {
    let mut world = World::new(3, 3);
    world.save_many(4, 1);
    world.windows(1);
    kill(&mut world, |node| node == 0);
    world.windows(profile().repair_after + 1);
    let repairs = world.status().repairs;
    assert_eq!((repairs.queued, repairs.without_a_place), (4, 4));

    kill(&mut world, |_| false);
    world.windows(1);
    assert_eq!((world.status().repairs.queued, world.status().under_replicated), (0, 0));
    assert_eq!(world.node(0).collateral, STAKE);
}

#[test]
fn repair_resumes_when_an_operator_joins() {
    let mut world = World::new(3, 3);
    world.save(1);
    world.windows(1);
    kill(&mut world, |node| node == 0);
    world.add_node(1, 7);
    world.windows_with_repair(profile().repair_after + 1);
    assert_eq!(world.status().repairs.without_a_place, 1, "an operator got a second replica");
    world.add_node(9, 1);
    world.windows_with_repair(2);
    assert_eq!((world.status().under_replicated, world.node(4).replicas), (0, 1));
}

#[test]
fn the_old_replica_is_kept_and_challenged_until_its_window_closes() {
    let (mut world, sector, old, new) = mid_repair();
    let both = FateOf(vec![ReplicaId { sector, number: 0 }, ReplicaId { sector, number: 3 }]);
    let saved = Fate::Closed { segments: 2 };
    assert_eq!(world.ask(both.clone()), [saved, Fate::Keep]);
    assert!(world.ask(Keeps { node: key("node", new).public(), sector }));
    assert_eq!(world.node(old).collateral, STAKE);

    world.commit_repairs();
    world.pass_checks();
    assert_eq!(world.ask(both.clone()), [Fate::Keep, saved]);
    world.inspect(Scope::Backlog, Finding::Sound);
    world.redeem_all(old, Finding::Forged);
    assert_eq!(world.ask(both.clone()), [Fate::Keep, saved]);
    let targets = |world: &World, node: u32| {
        world.summonses(world.next_slot())[node as usize].commitments.len()
    };
    assert!(targets(&world, old) > 0 && targets(&world, new) == 0);

    world.windows(1);
    assert_eq!(world.ask(both), [Fate::Released, saved]);
    assert!(targets(&world, old) == 0 && targets(&world, new) > 0);
    assert_eq!(world.ask(RosterOf { node: key("node", old).public(), from: 0 }).owed, []);
    assert!(!world.ask(Keeps { node: key("node", old).public(), sector }));
}

#[test]
fn a_repair_whose_node_dies_or_dawdles_goes_to_another_under_a_new_number() {
    for (conduct, slots) in [(Conduct::Dead, 9), (Conduct::Honest, profile().repair_ticks + 1)] {
        let (mut world, sector, _, first) = mid_repair();
        world.conduct[first as usize] = conduct;
        (0..slots).for_each(|_| world.slot());
        assert_eq!(world.repairs_for(target(&world))[0].replica.number, 4);
        let unfinished = || FateOf(vec![ReplicaId { sector, number: 3 }]);
        assert_eq!(world.ask(unfinished()), [Fate::Keep]);
        world.windows_with_repair(1);
        assert_eq!(world.ask(unfinished()), [Fate::Released]);
        world.ledger.assert_invariants();
    }
}

#[test]
fn pay_for_a_repair_waits_for_the_full_decode() {
    let (mut world, sector, old, new) = mid_repair();
    world.commit_repairs();
    world.pass_checks();
    let replica = ReplicaId { sector, number: 0 };
    world.must(&key("node", old), Action::Redeem(vec![replica]));
    world.inspect_one(Scope::Backlog, replica, Finding::Forged);
    world.windows(3);
    let owed = profile().prices.segment_collateral.times(2u32) + Credits(2 * 2 * 98);
    assert_eq!((world.node(new).balance, world.node(new).withheld), (Credits(0), owed));
    world.inspect(Scope::Backlog, Finding::Sound);
    assert_eq!((world.node(new).balance, world.node(new).withheld), (owed, Credits(0)));
}

#[test]
fn a_repair_that_proves_fake_costs_the_replica_its_pay_and_its_collateral() {
    let (mut world, sector, _, new) = mid_repair();
    world.commit_repairs();
    world.pass_checks();
    world.windows(2);
    world.inspect(Scope::Backlog, Finding::Forged);
    assert_eq!(world.status().under_replicated, 1);
    world.windows_with_repair(2);
    assert!(!world.holders(sector).contains(&new));
    let forfeit = profile().prices.segment_collateral.times(2u32);
    assert_eq!(
        (world.node(new).balance, world.node(new).collateral),
        (Credits(0), STAKE - forfeit)
    );
    assert_eq!(world.node(new).suspended, Credits::ZERO);
}

#[test]
fn a_node_cannot_give_up_what_is_anothers() {
    let mut world = World::new(3, 3);
    let sector = world.save(1);
    let replicas = vec![ReplicaId { sector, number: 0 }, ReplicaId { sector, number: 1 }];
    world.rejects(
        &key("node", world.holders(sector)[0]),
        Action::GiveUp(replicas),
        Rejection::NotFound,
    );
}
