//! Announced maintenance costs that time's pay and nothing else, and hides nothing from a lab.

use protocol::calls::faults::Faults;
use protocol::calls::report::{CustodyOf, VerdictsOf};
use protocol::*;

use crate::abuse::give_up;
use crate::redemption::{priced, stocked};
use crate::world::*;

fn announcement(node: u32, windows: u32) -> Action {
    Action::AnnounceMaintenance { node: key("node", node).public(), windows }
}

fn go_down_for_maintenance(world: &mut World, node: u32, windows: u32) {
    world.must(&key("operator", node), announcement(node, windows));
    world.conduct[node as usize] = Conduct::Dead;
}

/// One sector, and its holders.
fn proving() -> (World, SectorId, [u32; REPLICAS]) {
    let (world, sectors) = stocked(priced(), 6, 1);
    let holders = world.holders(sectors[0]);
    (world, sectors[0], holders)
}

#[test]
fn a_day_of_maintenance_is_faulty_and_unpaid_and_costs_nothing_else() {
    let (mut world, sector, [node, ..]) = proving();
    let (before, from) = (world.node(node), world.status().window);
    go_down_for_maintenance(&mut world, node, 48);
    for _ in 0..49 {
        world.windows_with_repair(1);
        assert!(!world.ask(CustodyOf(sector)).unwrap().keepers[0].passing);
        assert_eq!((world.status().under_replicated, world.status().repairs), (1, <_>::default()));
    }
    let page = world.ask(VerdictsOf { from, until: from.after(49) });
    let failed = page.verdicts.iter().filter(|it| it.node == before.id && !it.passed);
    assert_eq!(failed.count(), 49);
    assert_eq!(world.faults(node)[48].1, Faults { maintenance: 1, ..Faults::default() });
    assert_eq!((world.node(node).balance, world.node(node).collateral), (before.balance, STAKE));

    // It has no strikes to its name, so it is no nearer to repair than before.
    world.windows_with_repair(priced().repair_after - 1);
    world.conduct[node as usize] = Conduct::Honest;
    world.windows_with_repair(1);
    assert_eq!((world.status().under_replicated, world.status().repairs), (0, <_>::default()));
    assert!(world.node(node).balance > before.balance);
}

#[test]
fn a_node_that_overstays_is_repaired_as_promptly_as_any_and_pays_the_fee() {
    let (mut world, _, [node, ..]) = proving();
    go_down_for_maintenance(&mut world, node, 5);
    world.windows_with_repair(6 + priced().repair_after);
    assert_eq!(world.node(node).replicas, 0);
    world.redeem_all(node, Finding::Sound);
    let fee = priced().prices.repair_fee.times(SECTOR_SEGMENTS);
    assert_eq!(world.node(node).collateral, STAKE - fee);
}

#[test]
fn when_a_second_replica_fails_both_are_repaired_and_the_one_in_maintenance_pays_no_fee() {
    let (mut world, sector, [node, second, _]) = proving();
    go_down_for_maintenance(&mut world, node, 48);
    world.windows_with_repair(10);
    world.conduct[second as usize] = Conduct::Dead;
    world.windows_with_repair(priced().repair_after + 1);
    assert_eq!(world.status().under_replicated, 0);
    assert!(!world.holders(sector).contains(&node));
    assert!(world.node(node).collateral < STAKE, "it need not prove its copy");
    world.redeem_all(node, Finding::Sound);
    assert_eq!(world.node(node).collateral, STAKE);
}

#[test]
fn maintenance_stops_the_repair_of_a_replica_that_is_only_queued() {
    let (mut world, _) = stocked(priced(), 3, 1);
    world.conduct[0] = Conduct::Dead;
    world.windows(priced().repair_after);
    assert_eq!(world.status().repairs.queued, 1);
    go_down_for_maintenance(&mut world, 0, 3);
    world.add_node(3, 3);
    world.windows_with_repair(4);
    assert_eq!(world.status().repairs.done, 0);
    world.windows_with_repair(1);
    assert_eq!(world.status().repairs.done, 1);
}

#[test]
fn maintenance_spares_no_fee_for_a_repair_that_began_before_it() {
    let (mut world, _, [node, ..]) = proving();
    world.conduct[node as usize] = Conduct::Dead;
    while world.status().repairs.running == 0 {
        world.slot();
    }
    go_down_for_maintenance(&mut world, node, 3);
    world.windows_with_repair(1);
    world.redeem_all(node, Finding::Sound);
    assert!(world.node(node).collateral < STAKE);
}

#[test]
fn maintenance_does_not_delay_the_repair_of_a_copy_that_is_known_to_be_lost() {
    let (mut world, sector, [node, ..]) = proving();
    world.must(&key("operator", node), announcement(node, 48));
    give_up(&mut world, sector, 0);
    world.windows_with_repair(1);
    let stake = priced().prices.segment_collateral.times(SECTOR_SEGMENTS);
    assert_eq!((world.node(node).replicas, world.node(node).collateral), (0, STAKE - stake));
}

#[test]
fn a_replica_that_missed_in_maintenance_does_not_pass_again_in_the_same_window() {
    for missed_slot in 0..priced().window_slots {
        let (mut world, _) = stocked(priced(), 3, 4);
        world.must(&key("operator", 0), announcement(0, 2));
        for slot in 0..priced().window_slots {
            world.conduct[0] = if slot == missed_slot { Conduct::Dead } else { Conduct::Honest };
            world.slot();
        }
        assert_eq!(world.node(0).faulty_replicas, world.faults(0)[0].1.maintenance);
    }
}

#[test]
fn a_node_in_maintenance_is_given_nothing_new() {
    let mut world = World::new(3, 3);
    let sector = world.save(1);
    world.must(&key("operator", 0), announcement(0, 1));
    assert!(!world.sector(sector).open);
    world.rejects(&payer(), Action::OpenSector { term_windows: 1 }, Rejection::TooFewNodes);
    world.windows(2);
    assert_eq!(world.node(0).maintenance_until, None);
    world.save(1);
}

#[test]
fn maintenance_that_is_too_long_too_soon_or_anothers_changes_nothing() {
    let (mut world, operator) = (World::new(3, 3), key("operator", 0));
    for windows in [0, 49, u32::MAX] {
        let reason = Rejection::MaintenanceOutOfRange { most_windows: 48 };
        world.rejects(&operator, announcement(0, windows), reason);
    }
    for author in [key("operator", 1), key("node", 0), treasury()] {
        world.rejects(&author, announcement(0, 1), Rejection::Unauthorised);
    }
    go_down_for_maintenance(&mut world, 0, 2);
    world.rejects(&operator, announcement(0, 1), Rejection::MaintenanceTooSoon { windows: 61 });
    world.windows(2);
    let evict = Action::Evict { node: key("node", 0).public() };
    world.rejects(&treasury(), evict, Rejection::NotDead);
    world.windows(58);
    world.rejects(&operator, announcement(0, 1), Rejection::MaintenanceTooSoon { windows: 1 });
    world.windows(1);
    world.must(&operator, announcement(0, 48));
}
