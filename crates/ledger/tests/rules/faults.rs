//! Each fault is on record with its cause.

use protocol::calls::faults::{Faults, FaultsOf};
use protocol::calls::report::PaySlip;
use protocol::*;

use crate::world::*;

fn faults(world: &World, node: u32) -> Vec<(Window, Faults)> {
    world.ask(FaultsOf(key("node", node).public()))
}

#[test]
fn each_faulty_replica_counts_once_under_its_first_cause_until_the_window_is_forgotten() {
    let mut world = World::new(3, 3);
    let (sectors, none) = (world.save_many(4, 1), Faults::default());
    world.windows(1);
    world.conduct = vec![Conduct::Honest, Conduct::Dead, Conduct::Lacks(sectors[2])];
    world.windows(1);
    assert_eq!(faults(&world, 0), []);
    assert_eq!(faults(&world, 1), [(Window(1), Faults { silent: 4, ..none })]);
    assert_eq!(faults(&world, 2), [(Window(1), Faults { unopened: 1, ..none })]);

    world.conduct = vec![Conduct::Honest; 3];
    world.inspect(Scope::Service, Finding::Undelivered);
    assert_eq!(faults(&world, 0), [(Window(2), Faults { unserved: 1, ..none })]);
    world.conduct[0] = Conduct::Dead;
    world.windows(1);
    assert_eq!(faults(&world, 0), [(Window(2), Faults { unserved: 1, silent: 3, ..none })]);

    world.conduct[0] = Conduct::Honest;
    world.inspect(Scope::Recheck, Finding::Sound);
    world.windows(PaySlip::KEPT_WINDOWS);
    assert_eq!(faults(&world, 0), []);
}

#[test]
fn every_credit_of_collateral_that_is_taken_has_its_reason() {
    let mut world = World::new(4, 4);
    let (sector, none) = (world.save(2), Faults::default());
    world.windows(1);
    let [forger, loser, _] = world.holders(sector);
    let stake = profile().prices.segment_collateral;

    world.must(&key("node", forger), world.offering(forger, 100));
    world.inspect(Scope::Pad, Finding::Forged);
    assert_eq!(
        faults(&world, forger),
        [(Window(1), Faults { forfeit_for_forgery: stake, ..none })]
    );
    world.windows(1);

    let before = world.node(loser).collateral;
    world.must(&key("node", loser), Action::GiveUp(vec![ReplicaId { sector, number: 1 }]));
    world.windows_with_repair(1);
    assert_eq!(before - world.node(loser).collateral, stake.times(2u32));
    let repair_fees = profile().prices.repair_fee.times(2u32);
    let suspended = stake.times(2u32) - repair_fees;
    let latest = |world: &World| faults(world, loser).pop().unwrap().1;
    assert_eq!(latest(&world), Faults { lost: 1, repair_fees, suspended, ..none });
    world.redeem_all(loser, Finding::Forged);
    world.windows(1);
    assert_eq!(latest(&world), Faults { forfeit_for_loss: suspended, ..none });
}
