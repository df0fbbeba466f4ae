//! A lab may delete its own copy once it has a sealed certificate. Repair must not provide one for a
//! tail that verifiers have not decoded from three nodes, nor name a replica that they have not.

use protocol::calls::question::IsDecoded;
use protocol::calls::report::CustodyOf;
use protocol::calls::verifier::Certify;
use protocol::*;

use crate::tail_world::*;
use crate::world::{Conduct, World, key, payer};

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
    assert_eq!(world.batch_outcome(sector, tail), None);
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

/// The numbers of the replicas in the certificate for a whole sector, which are on three nodes.
#[track_caller]
fn certified_numbers(world: &World, sector: SectorId) -> Option<[u32; REPLICAS]> {
    let segments = world.sector(sector).segments;
    let saved = world.ledger.saved(&Certify { sector, segments })?.unwrap();
    let [a, b, c] = saved.replicas.map(|replica| replica.node);
    assert!(a != b && b != c && c != a, "{saved:?}");
    assert_eq!(world.sector(sector).sealed_segments, segments);
    Some(saved.replicas.map(|replica| replica.number))
}

/// Has a seat's node give its replica up, and returns the repair that takes the seat on a sample.
fn replace_seat(world: &mut World, sector: SectorId, seat: usize) -> ReplicaId {
    let (old, node) = (world.sector(sector).seats[seat].replica, world.holders(sector)[seat]);
    _ = world.send(&key("node", node), Action::GiveUp(vec![old]));
    for _ in 0..4 * WINDOW_SLOTS {
        world.slots(1);
        world.commit_repairs();
        world.pass_checks();
        let new = world.sector(sector).seats[seat].replica;
        if new != old {
            return new;
        }
    }
    panic!("{old} was never replaced");
}

fn with_a_sealed_sector(nodes: u32) -> (World, SectorId) {
    let mut world = World::new(nodes, nodes);
    let sector = world.save(3);
    world.must(&payer(), Action::CloseSector(sector));
    (world, sector)
}

#[test]
fn a_certificate_names_the_old_copy_until_its_repair_has_been_decoded() {
    let (mut world, sector) = with_a_sealed_sector(8);
    world.windows(2);
    let forged = replace_seat(&mut world, sector, 0);
    assert_eq!(certified_numbers(&world, sector), Some([0, 1, 2]));
    assert!(!world.ask(IsDecoded(forged)));
    world.inspect(Scope::Backlog, Finding::Forged);
    assert_eq!(certified_numbers(&world, sector), Some([0, 1, 2]));
    assert!(!world.ask(IsDecoded(forged)));

    let sound = replace_seat(&mut world, sector, 0);
    assert_eq!(certified_numbers(&world, sector), Some([0, 1, 2]));
    world.inspect(Scope::Backlog, Finding::Sound);
    assert!(world.ask(IsDecoded(sound)));
    assert_eq!(certified_numbers(&world, sector), Some([sound.number, 1, 2]));

    // Repairs of a repair, the first of which is never decoded.
    for _ in 0..2 {
        replace_seat(&mut world, sector, 0);
        assert_eq!(certified_numbers(&world, sector), Some([sound.number, 1, 2]));
    }
}

#[test]
fn a_batch_is_not_certified_on_a_repair_that_was_only_sampled() {
    let mut world = World::with_pads(6);
    let (sector, tail) = with_a_sealed_segment_and_a_tail(&mut world);
    world.seal_all_but(&[world.holders(sector)[2]]);
    replace_seat(&mut world, sector, 0);
    assert_eq!(world.batch_outcome(sector, tail), None);
}

#[test]
fn no_certificate_names_a_placeholder() {
    let (mut world, sector) = with_a_sealed_sector(8);
    world.windows(2);
    let losers = world.holders(sector);
    for (number, node) in (0..).zip(losers) {
        let replica = ReplicaId { sector, number };
        let report = Action::ReportDamage { replica, segments: SegmentSet::only(1) };
        world.must(&key("node", node), report);
    }
    world.inspect(Scope::Recheck, Finding::Undelivered);
    replace(&mut world, sector, &losers);
    world.inspect(Scope::Backlog, Finding::Sound);
    assert!(world.sector(sector).seats.iter().all(|seat| seat.placeholders.contains(1)));
    assert_eq!(certified_numbers(&world, sector), Some([0, 1, 2]));
}

#[test]
fn a_node_that_has_moved_to_another_seat_is_not_named_twice() {
    let (mut world, sector) = with_a_sealed_sector(4);
    world.windows(2);
    let [mover, second, _] = world.holders(sector);
    let sampled = replace_seat(&mut world, sector, 0);
    let moved = replace_seat(&mut world, sector, 1);
    assert_eq!(world.holders(sector)[1], mover);
    world.inspect_one(Scope::Backlog, moved, Finding::Sound);
    let old = ReplicaId { sector, number: 1 };
    world.must(&key("node", second), Action::Redeem(vec![old]));
    world.inspect_one(Scope::Backlog, old, Finding::Sound);
    world.must(&key("operator", second), Action::Leave { node: key("node", second).public() });
    world.windows(2);
    assert_eq!(certified_numbers(&world, sector), Some([0, 1, 2]));

    world.inspect_one(Scope::Backlog, sampled, Finding::Sound);
    assert_eq!(certified_numbers(&world, sector), Some([sampled.number, moved.number, 2]));
    assert!(world.sector(sector).holders().all(|it| it.replica != old));
}

#[test]
fn a_repair_that_the_migration_left_in_doubt_is_not_named() {
    let mut world = World::with_pads(8);
    let (sector, _) = with_a_sealed_segment_and_a_tail(&mut world);
    let holders = world.holders(sector);
    world.seal_all_but(&holders[..1]);
    let sampled = replace_seat(&mut world, sector, 0);
    world.conduct[holders[0] as usize] = Conduct::Dead;
    world.slots(2 * WINDOW_SLOTS);
    let losers = world.holders(sector);
    for (seat, node) in world.sector(sector).seats.into_iter().zip(losers) {
        let report = Action::ReportDamage { replica: seat.replica, segments: SegmentSet::only(0) };
        world.must(&key("node", node), report);
    }
    (0..2).for_each(|_| world.inspect(Scope::Recheck, Finding::Undelivered));
    replace(&mut world, sector, &losers[..1]);
    let heir = world.sector(sector).seats[0].clone();
    assert!(heir.placeholders.contains(0));
    world.inspect_one(Scope::Backlog, heir.replica, Finding::Sound);
    // As rules 8 and then the migration would have left them.
    let segments = world.sector(sector).segments;
    world.ledger.assume_confirmed(ReplicaId { sector, number: 0 }, segments);
    world.ledger.assume_confirmed(sampled, u32::MAX);
    let saved = world.ledger.saved(&Certify { sector, segments: 1 }).unwrap().unwrap();
    assert_eq!((saved.segments(), saved.replicas[0].number), (1, 0), "{sampled} is in doubt");
}
