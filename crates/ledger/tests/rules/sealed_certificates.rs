//! A lab may delete its own copy once it has a sealed certificate. Repair must not provide one for a
//! tail that verifiers have not decoded from three nodes.

use protocol::calls::report::CustodyOf;
use protocol::calls::verifier::Certify;
use protocol::*;

use crate::tail_world::*;
use crate::world::{Conduct, World, key};

/// A sector whose first segment is sealed everywhere, and whose second is a complete tail.
fn with_a_sealed_segment_and_a_tail(world: &mut World) -> (SectorId, PlacedBatch) {
    let (sector, _) = world.save_tail();
    world.complete(sector, 0);
    world.seal_all_but(&[]);
    let placed = world.save_batch(sector, 3);
    world.complete(sector, 1);
    (sector, placed)
}

/// Runs slots until repairs that were saved on a sample have taken these nodes' seats.
fn replace(world: &mut World, sector: SectorId, nodes: &[u32]) {
    for _ in 0..(profile().repair_after + 3) * WINDOW_SLOTS {
        if !world.holders(sector).iter().any(|holder| nodes.contains(holder)) {
            return;
        }
        world.slots(1);
        world.commit_repairs();
        world.pass_checks();
    }
    panic!("{nodes:?} were never replaced");
}

#[track_caller]
fn assert_only_the_first_segment_is_sealed(world: &World, sector: SectorId, tail: PlacedBatch) {
    assert_eq!(world.ledger.saved(&Certify { sector, segments: 2 }), None);
    assert_eq!(
        world.ledger.saved(&Certify { sector, segments: 1 }).unwrap().unwrap().segments(),
        1
    );
    let replicas = world.batch_outcome(sector, tail).unwrap().unwrap().replicas;
    assert!(replicas.iter().any(|replica| replica.form == Form::Masked), "{replicas:?}");
    let [a, b, c] = replicas.map(|replica| replica.node);
    assert!(a != b && b != c && c != a, "{replicas:?}");
    assert_eq!(world.sector(sector).sealed_segments, 1);
    assert_eq!(world.ask(CustodyOf(sector)).unwrap().sealed_segments, 1);
}

#[test]
fn a_tail_that_was_lost_before_anybody_sealed_it_never_gets_a_sealed_certificate() {
    let mut world = World::with_pads(6);
    let (sector, tail) = with_a_sealed_segment_and_a_tail(&mut world);
    let losers = world.holders(sector);
    for (number, node) in (0..).zip(losers) {
        let replica = ReplicaId { sector, number };
        let report = Action::ReportDamage { replica, segments: SegmentSet::only(1) };
        world.must(&key("node", node), report);
    }
    world.inspect(Scope::Recheck, Finding::Undelivered);
    replace(&mut world, sector, &losers);
    world.inspect(Scope::Backlog, Finding::Sound);
    world.windows(2);

    assert_eq!(world.ask(CustodyOf(sector)).unwrap().lost_segments, [1]);
    assert_only_the_first_segment_is_sealed(&world, sector, tail);
}

#[test]
fn a_tail_that_a_repairer_sealed_is_certified_only_once_all_of_it_has_been_decoded() {
    let mut world = World::with_pads(6);
    let (sector, tail) = with_a_sealed_segment_and_a_tail(&mut world);
    let idler = world.holders(sector)[0];
    world.seal_all_but(&[idler]);
    replace(&mut world, sector, &[idler]);
    assert_only_the_first_segment_is_sealed(&world, sector, tail);

    let forger = world.holders(sector)[0];
    world.inspect(Scope::Backlog, Finding::Forged);
    assert_only_the_first_segment_is_sealed(&world, sector, tail);

    replace(&mut world, sector, &[forger]);
    world.inspect(Scope::Backlog, Finding::Sound);
    let saved = world.ledger.saved(&Certify { sector, segments: 2 }).unwrap().unwrap();
    let holders = world.holders(sector).map(|node| key("node", node).public());
    assert_eq!(saved.replicas.map(|replica| replica.node), holders);
}

#[test]
fn an_old_tail_that_is_kept_only_for_its_collateral_withdraws_no_certificate() {
    let mut world = World::with_pads(6);
    let (sector, _) = with_a_sealed_segment_and_a_tail(&mut world);
    let dead = world.holders(sector)[0];
    world.seal_all_but(&[dead]);
    world.conduct[dead as usize] = Conduct::Dead;
    replace(&mut world, sector, &[dead]);
    world.inspect(Scope::Backlog, Finding::Sound);
    assert!(world.node(dead).suspended > Credits::ZERO);

    let heir = world.sector(sector).seats[0].replica;
    world.must(&key("node", world.holders(sector)[0]), Action::GiveUp(vec![heir]));
    assert!(world.ledger.saved(&Certify { sector, segments: 2 }).is_some());
}
