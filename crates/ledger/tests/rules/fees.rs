//! Nothing that is bounded can be used up for free.

use protocol::*;

use crate::abuse::give_up;
use crate::world::*;

/// A transaction of so many KiB, which is rejected whoever sends it.
fn junk(kib: usize) -> Action {
    Action::GiveUp(vec![ReplicaId { sector: SectorId(99), number: 0 }; kib * 512 - 256])
}

/// Uses up the free room of a fresh slot.
fn crowd(world: &mut World) {
    world.slot();
    world.rejects(&payer(), junk(256), Rejection::Unauthorised);
}

#[test]
fn a_flood_of_transactions_is_paid_for_or_turned_away() {
    let (mut world, penny) = (World::new(3, 3), key("penny", 0));
    world.must(&treasury(), Action::Issue { to: penny.public(), amount: Credits(1) });
    crowd(&mut world);
    world.rejects(&payer(), junk(10), Rejection::Busy);
    let gift = Action::Transfer { to: penny.public(), amount: Credits(1) };
    world.must(&payer(), gift.clone());
    assert_eq!(world.balance(&payer()), FUNDS - Credits(1) - profile().prices.kib_fee);
    for broke in [&penny, &key("node", 0), &key("verifier", 0)] {
        world.rejects(broke, gift.clone(), Rejection::Busy);
    }
    world.ledger.assert_invariants();
    world.slot();
    world.rejects(&penny, junk(1), Rejection::Unauthorised);
}

#[test]
fn a_node_with_no_credit_does_its_duties_in_a_flood_and_nothing_else() {
    let mut world = World::new(4, 4);
    let (lost, sector) = (world.save(1), world.open());
    give_up(&mut world, lost, 0);
    crowd(&mut world);
    world.commit_segments(sector, 1);
    let repairer = (0..4).find(|&node| !world.repairs_for(node).is_empty()).unwrap();
    let RepairTerms { replica, .. } = world.repairs_for(repairer)[0];
    world.commit_repairs();
    let node = key("node", repairer);
    world.rejects(&node, Action::CommitRepair { replica, roots: sealed_roots(1) }, Rejection::Busy);
    world.pass_seal_checks();
    world.pass_checks();
    assert!(world.sector(sector).seats.iter().all(|seat| seat.unsealed == 0));
    assert_eq!((world.sector(sector).segments, world.status().repairs.done), (1, 1));

    let moved = Action::Offer(NodeOffer { address: "new:1".into(), capacity_segments: 1000 });
    world.must(&node, moved.clone());
    world.rejects(&node, moved, Rejection::Busy);
}

#[test]
fn a_gateway_with_no_credit_takes_its_lease_and_closes_its_sectors_in_a_flood() {
    let mut world = World::new(3, 3);
    let sector = world.open();
    let take = |lease| Action::TakeLease { lease: LeaseId(lease), after: Some(LeaseId(lease - 1)) };
    world.must(&payer(), take(1));
    let all = Action::Transfer { to: treasury().public(), amount: world.balance(&payer()) };
    world.must(&payer(), all);
    crowd(&mut world);
    world.rejects(&payer(), take(9), Rejection::Busy);
    world.must(&payer(), take(2));
    world.rejects(&payer(), take(3), Rejection::Busy);
    world.must(&payer(), Action::CloseSector(sector));
    world.rejects(&payer(), Action::CloseSector(sector), Rejection::Busy);
}

#[test]
fn making_a_key_known_costs_a_fee() {
    let mut world = World::new(0, 1);
    let gift = Action::Transfer { to: key("friend", 0).public(), amount: Credits(1) };
    (0..2).for_each(|_| _ = world.must(&payer(), gift.clone()));
    assert_eq!(world.balance(&payer()), FUNDS - Credits(2) - profile().prices.account_fee);
    let onwards = Action::Transfer { to: key("friend", 1).public(), amount: Credits(1) };
    let price = Credits(1) + profile().prices.account_fee;
    let unaffordable = Rejection::Unaffordable { price, balance: Credits(2) };
    world.rejects(&key("friend", 0), onwards, unaffordable);
    world.ledger.assert_invariants();
}

#[test]
fn short_sectors_get_dearer_and_stop_short_of_what_a_node_can_prove() {
    let mut world =
        World::on(Profile { node_replicas: 20, max_reserve_percent: 10, ..profile() }, 3, 3);
    let fees: Vec<_> = (0..18)
        .map(|_| {
            let before = world.balance(&treasury());
            world.save(1);
            (world.balance(&treasury()) - before).0 / profile().prices.open_fee.0
        })
        .collect();
    assert_eq!(fees[13..], [1, 1, 4, 16, 64]);
    world.rejects(&payer(), Action::OpenSector { term_windows: 1 }, Rejection::TooFewNodes);

    // No place is looked for on behalf of one who could not pay for it.
    let (poor, balance) = (key("poor", 0), profile().prices.open_fee);
    world.must(&treasury(), Action::Issue { to: poor.public(), amount: balance });
    let unaffordable = Rejection::Unaffordable { price: balance.times(256u32), balance };
    world.rejects(&poor, Action::OpenSector { term_windows: 1 }, unaffordable);
    world.ledger.assert_invariants();
}

#[test]
fn a_flood_keeps_no_node_from_getting_a_sector_repaired_or_its_collateral_back() {
    let mut world = World::new(4, 4);
    let sector = world.save(1);
    let [old, damaged, _] = world.holders(sector).map(|node| key("node", node));
    // Each is free once, and so makes no flood of its own.
    let only_once = |world: &mut World, author: &SecretKey, action: Action| {
        world.must(author, action.clone());
        world.rejects(author, action, Rejection::Busy);
    };
    crowd(&mut world);
    let replica = ReplicaId { sector, number: 0 };
    world.rejects(&old, Action::GiveUp(vec![replica; 2]), Rejection::Busy);
    only_once(&mut world, &old, Action::GiveUp(vec![replica]));
    crowd(&mut world);
    let repairer = (0..4).find(|&node| !world.repairs_for(node).is_empty()).unwrap();
    only_once(&mut world, &key("node", repairer), Action::Demand { sector, segment: 0 });
    world.commit_repairs();
    world.pass_checks();
    only_once(&mut world, &old, Action::Redeem(vec![replica]));
    let (replica, segments) = (ReplicaId { sector, number: 1 }, SegmentSet::only(0));
    only_once(&mut world, &damaged, Action::ReportDamage { replica, segments });
}

#[test]
fn a_payers_open_demands_do_not_make_repairers_wait() {
    let mut world = World::new(4, 4);
    let sectors = world.save_many(87, 1);
    for &sector in &sectors[1..] {
        world.must(&payer(), Action::Demand { sector, segment: 0 });
    }
    give_up(&mut world, sectors[0], 0);
    world.slot();
    let repairer = (0..4).find(|&node| !world.repairs_for(node).is_empty()).unwrap();
    world.must(&key("node", repairer), Action::Demand { sector: sectors[0], segment: 0 });
}
