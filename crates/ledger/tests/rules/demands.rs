//! An owner has verifiers fetch what the nodes will not give it.

use protocol::*;

use crate::world::*;

fn demand(sector: SectorId, segment: u32) -> Action {
    Action::Demand { sector, segment }
}

#[test]
fn only_the_owner_demands_one_segment_at_a_time_and_pays_for_each_node_that_is_asked() {
    let mut world = World::new(3, 3);
    let sector = world.save(2);
    world.conduct[0] = Conduct::Dead;
    world.windows(1);
    let before = world.balance(&payer());
    world.rejects(&key("operator", 0), demand(sector, 0), Rejection::Unauthorised);
    world.rejects(&payer(), demand(sector, 2), Rejection::NotFound);
    world.must(&payer(), demand(sector, 0));
    world.rejects(&payer(), demand(sector, 1), Rejection::Busy);
    world.inspect(Scope::Demand, Finding::Sound);
    world.must(&payer(), demand(sector, 1));
    assert_eq!(world.balance(&payer()), before - profile().prices.refusal_fee.times(4u32));
    world.ledger.assert_invariants();
}

#[test]
fn a_refused_demand_faults_that_replica_and_no_other_however_often_it_is_made() {
    let mut world = World::new(3, 3);
    let sector = world.save_many(2, 1)[0];
    let faulty_after = |world: &mut World, finding| {
        for _ in 0..2 * profile().repair_after {
            world.must(&payer(), demand(sector, 0));
            world.inspect(Scope::Demand, finding);
        }
        world.windows(1);
        world.node(0).faulty_replicas
    };
    assert_eq!(faulty_after(&mut world, Finding::Undelivered), 1, "even before it is paid for");
    assert_eq!(faulty_after(&mut world, Finding::Sound), 0);
    let earned = world.node(0).balance;
    assert_eq!(faulty_after(&mut world, Finding::Undelivered), 1);
    assert_eq!(world.node(0).balance, earned + earned.share(1, 2));
}

#[test]
fn demands_get_dearer_while_many_are_open() {
    let mut world = World::new(3, 3);
    let fees: Vec<_> = (world.save_many(90, 1).into_iter())
        .map(|sector| {
            world.slot();
            let before = world.balance(&treasury());
            world.must(&payer(), demand(sector, 0));
            (world.balance(&treasury()) - before).0 / profile().prices.refusal_fee.0
        })
        .collect();
    assert_eq!(fees[85..87], [3, 6]);
}
