//! One verifier that does not vote must not let a node keep its bytes from those who demand them,
//! or leave any other inspection undecided for good.

use protocol::calls::report::CustodyOf;
use protocol::*;

use crate::world::*;

const WINDOWS: u32 = 30;

/// Each holder serves the first verifier and refuses the others. These verifiers vote on what they
/// found, once.
fn serve_one_verifier(world: &mut World, voters: &[u32]) {
    let open: Vec<_> = world.ledger.inspections(Scope::Demand, ReplicaId::FIRST).cloned().collect();
    for asked in open {
        for &voter in voters {
            let finding = if voter == 0 { Finding::Sound } else { Finding::Undelivered };
            let (scope, replica, serial) = (asked.scope, asked.replica, asked.serial);
            world.vote(voter, Vote::Inspected { scope, replica, serial, finding });
        }
    }
}

/// Either the next segment can be demanded in the end, or the holder has been marked faulty.
#[track_caller]
fn assert_no_holder_escapes(mut world: World, sector: SectorId, voters: &[u32]) {
    let demand = |segment| Action::Demand { sector, segment };
    world.must(&payer(), demand(0));
    serve_one_verifier(&mut world, voters);
    for _ in 0..WINDOWS {
        world.windows(1);
        world.inspect(Scope::Service, Finding::Sound);
        let keepers = world.ask(CustodyOf(sector)).unwrap().keepers;
        if keepers.iter().all(|it| !it.passing) || world.send(&payer(), demand(1)).is_ok() {
            return;
        }
    }
    let earned = world.holders(sector).map(|node| world.node(node).balance);
    panic!("every demand was Busy for {WINDOWS} windows, and the holders earned {earned:?}");
}

fn with_a_sector() -> (World, SectorId) {
    let mut world = World::new(3, 3);
    let sector = world.save(SECTOR_SEGMENTS);
    world.windows(1);
    (world, sector)
}

#[test]
fn with_every_verifier_voting_a_node_that_serves_only_one_is_faulty() {
    let (world, sector) = with_a_sector();
    assert_no_holder_escapes(world, sector, &[0, 1, 2, 3]);
}

#[test]
fn a_demand_that_is_never_decided_does_not_block_every_later_one() {
    let (world, sector) = with_a_sector();
    assert_no_holder_escapes(world, sector, &[0, 1, 2]);
}

/// One verifier finds it sound, two get nothing, and the fourth never votes.
fn split(world: &mut World, scope: Scope, replica: ReplicaId) {
    world.inspect_by(&[0], scope, replica, Finding::Sound);
    world.inspect_by(&[1, 2], scope, replica, Finding::Undelivered);
    assert!(world.ledger.inspection(scope, replica).is_some(), "it was decided");
}

/// Runs until the votes against an inspection are set aside.
fn outwait(world: &mut World, scope: Scope, replica: ReplicaId) {
    split(world, scope, replica);
    let limit = world.ledger.time().window.after(81);
    while world.ledger.inspection(scope, replica).is_some_and(|it| it.has_vote(1)) {
        assert!(world.ledger.time().window < limit, "the {scope:?} waits for a silent verifier");
        world.windows(1);
    }
}

#[test]
fn a_demand_that_is_never_decided_costs_its_holders_nothing() {
    let (mut world, sector) = with_a_sector();
    world.must(&payer(), Action::Demand { sector, segment: 0 });
    outwait(&mut world, Scope::Demand, ReplicaId { sector, number: 0 });
    world.assert_no_faults_but(&[]);
}

#[test]
fn a_slow_verifier_still_has_a_window_in_which_to_decide_a_demand() {
    let (mut world, sector) = with_a_sector();
    let replica = ReplicaId { sector, number: 0 };
    world.must(&payer(), Action::Demand { sector, segment: 0 });
    split(&mut world, Scope::Demand, replica);
    world.windows(1);
    world.rejects(&payer(), Action::Demand { sector, segment: 1 }, Rejection::Busy);
    world.inspect_by(&[3], Scope::Demand, replica, Finding::Undelivered);
    assert!(!world.sector(sector).seats[0].passing);
}

#[test]
fn a_recheck_that_is_never_decided_is_made_again() {
    let (mut world, sector) = with_a_sector();
    let (replica, segments) = (ReplicaId { sector, number: 0 }, SegmentSet::only(0));
    world.must(&key("node", world.holders(sector)[0]), Action::ReportDamage { replica, segments });
    outwait(&mut world, Scope::Recheck, replica);
    world.inspect_one(Scope::Recheck, replica, Finding::Sound);
    world.windows(2);
    assert!(world.sector(sector).seats[0].passing);
}

#[test]
fn a_pad_whose_check_is_never_decided_can_be_offered_again() {
    let mut world = World::new(1, 1);
    world.must(&key("node", 0), world.offering(0, 0));
    outwait(&mut world, Scope::Pad, ReplicaId::FIRST);
    world.add_pads(0, 0..1);
    assert_eq!(world.free_pads(0), [PadId(0)]);
}

fn with_an_unchecked_repair() -> (World, ReplicaId) {
    let mut world = World::new(6, 6);
    let sector = world.save(SECTOR_SEGMENTS);
    world.windows(1);
    crate::abuse::give_up(&mut world, sector, 0);
    world.slot();
    world.commit_repairs();
    world.pass_checks();
    let replica = world.sector(sector).seats[0].replica;
    (world, replica)
}

#[test]
fn the_decode_of_a_repair_that_is_never_decided_is_tried_again() {
    let (mut world, replica) = with_an_unchecked_repair();
    outwait(&mut world, Scope::Backlog, replica);
    world.inspect_by(&[1], Scope::Backlog, replica, Finding::Sound);
    assert_eq!((world.status().repairs.unchecked, world.status().under_replicated), (0, 0));
}

#[test]
fn a_repair_that_can_never_be_decoded_is_made_again_and_its_collateral_can_be_redeemed() {
    let (mut world, replica) = with_an_unchecked_repair();
    let node = world.holders(replica.sector)[0];
    world.must(&payer(), Action::Renew { sector: replica.sector, ends: Window(200) });
    for _ in 0..4 {
        outwait(&mut world, Scope::Backlog, replica);
    }
    world.windows_with_repair(1);
    assert!(!world.holders(replica.sector).contains(&node));
    assert_eq!(world.redeemable(node), [replica]);
}
