//! An append is saved on all three nodes or on none.

use std::collections::BTreeSet;

use proof::{Commitment, SectorRoot};
use protocol::calls::question::{EndOfRepair, Fate, FateOf, Locate, SectorsOf};
use protocol::calls::tails::CertifyBatch;
use protocol::calls::verifier::{Certify, Refused};
use protocol::*;

use crate::world::*;
use ledger::Answers;

fn outcome(world: &World, sector: SectorId, segments: u32) -> Option<Result<Saved, Refused>> {
    world.ledger.saved(&Certify { sector, segments })
}

#[test]
fn nothing_is_certified_until_all_three_pass_both_checks() {
    let mut world = World::new(6, 3);
    let sector = world.open();
    world.commit_segments(sector, 2);
    world.inspect(Scope::Seal, Finding::Sound);
    let rounds: Vec<_> =
        world.ledger.rounds().filter(|r| !r.is_slot()).map(|r| r.opened.round).collect();
    assert_eq!(rounds.len(), REPLICAS);
    for round in rounds {
        assert_eq!(outcome(&world, sector, 2), None);
        world.report(round, Some(vec![]));
    }
    let saved = outcome(&world, sector, 2).unwrap().unwrap();
    assert_eq!(saved.data_root(), Some(SectorRoot::of(&data_roots(2))));
    assert_eq!(saved.replicas[0].commitment, Commitment::of(&sealed_roots(2)));
    assert_eq!(saved.replicas.map(|replica| replica.node).iter().collect::<BTreeSet<_>>().len(), 3);

    world.commit_segments(sector, 1);
    world.other_rounds();
    assert_eq!(outcome(&world, sector, 3), None, "certified without a decode");
}

#[test]
fn a_refusal_keeps_what_was_saved_before() {
    let mut world = World::new(3, 3);
    let sector = world.save(1);
    let replica = ReplicaId { sector, number: 0 };
    let lane = world.open_lane(sector);
    assert_eq!(world.ask(FateOf(vec![replica])), [Fate::Keep]);
    world.must(&payer(), Action::Freeze(lane));
    assert_eq!(outcome(&world, sector, 2), Some(Err(Refused)));
    assert!(outcome(&world, sector, 1).unwrap().is_ok());
    assert_eq!(world.ask(FateOf(vec![replica])), [Fate::Closed { segments: 1 }]);
    world.rejects(&payer(), world.opening_lane(sector), Rejection::Closed);
}

#[test]
fn a_ledger_that_is_behind_gives_no_final_answers() {
    let mut world = World::new(3, 3);
    let behind = world.ledger.clone();
    let sector = world.open();
    let placed = world.next_segment(sector);
    let repair = ReplicaId { sector, number: 3 };
    for ledger in [&behind, &world.ledger] {
        assert_eq!(ledger.saved(&Certify { sector, segments: 1 }), None);
        assert_eq!(ledger.answer(&EndOfRepair(repair)), None);
        assert_eq!(ledger.saved_batch(&CertifyBatch { sector, placed }), None);
        let replicas = vec![ReplicaId { sector, number: 0 }, ReplicaId { sector, number: 3 }];
        assert_eq!(ledger.answer(&FateOf(replicas)), Some(vec![Fate::Keep; 2]));
    }
    assert_eq!(behind.answer(&Locate(sector)), None);
}

#[test]
fn a_listing_passes_over_no_sector_that_is_still_being_placed() {
    let mut world = World::new(3, 3);
    world.must(&payer(), Action::OpenSector { term_windows: 1 });
    world.must(&payer(), Action::OpenSector { term_windows: 1 });
    let later = world.ledger.rounds().last().unwrap().opened.round;
    world.report(later, Some(Vec::new()));
    assert_eq!(world.ledger.answer(&Locate(SectorId(0))), None);
    let listed = |owner: SecretKey, from| {
        world.ask(SectorsOf { owner: owner.public(), from: SectorId(from) }).sectors
    };
    assert_eq!(listed(payer(), 0), [SectorId(0), SectorId(1)]);
    assert_eq!(listed(payer(), 1), [SectorId(1)]);
    assert_eq!(listed(treasury(), 0), []);
}

#[test]
fn a_void_first_challenge_is_repeated_with_fresh_randomness() {
    let mut world = World::new(3, 3);
    let sector = world.open();
    world.save_segment(sector);
    let first = |world: &World| world.ledger.rounds().find(|r| !r.is_slot()).unwrap().opened.round;
    world.holders(sector).into_iter().for_each(|node| world.commit_seals(node));
    world.inspect(Scope::Seal, Finding::Sound);
    let old_beacons: Vec<_> = (0..REPLICAS)
        .map(|_| {
            let beacon = world.beacon(first(&world));
            world.report(first(&world), None);
            beacon
        })
        .collect();
    assert_eq!(outcome(&world, sector, 1), None);
    assert!(!old_beacons.contains(&world.beacon(first(&world))));
    world.other_rounds();
    assert!(outcome(&world, sector, 1).unwrap().is_ok());
}

#[test]
fn a_fake_seal_costs_collateral_and_an_undelivered_one_does_not() {
    for (finding, lost) in [(Finding::Forged, 2u32), (Finding::Undelivered, 0)] {
        let mut world = World::new(3, 3);
        let sector = world.open();
        let first = world.holders(sector)[0];
        world.commit_segments(sector, 2);
        world.inspect(Scope::Seal, finding);
        let forfeit = profile().prices.segment_collateral.times(lost);
        assert_eq!(world.node(first).collateral, STAKE - forfeit);
    }
}

#[test]
fn nobody_can_rewrite_saved_segments_or_act_for_another() {
    let mut world = World::new(4, 4);
    let sector = world.save(2);
    let rewrite = Action::OpenLane { lane: LaneId { sector, segment: 1 }, lease: None };
    world.rejects(&payer(), rewrite, Rejection::Misplaced);
    let append = world.opening_lane(sector);
    world.rejects(&treasury(), append, Rejection::Unauthorised);
    world.rejects(&treasury(), Action::CloseSector(sector), Rejection::Unauthorised);
    let holders = world.holders(sector);
    let holder = key("node", holders[0]);
    let replica = ReplicaId { sector, number: 0 };
    let reseal = SealCommit { replica, segment: 1, root: sealed_roots(1)[0] };
    world.rejects(&holder, Action::CommitSeals(vec![reseal]), Rejection::NotFound);

    world.must(&holder, Action::GiveUp(vec![replica]));
    world.slot();
    let spare = 6 - holders.iter().sum::<u32>();
    let repairer = key("node", spare);
    let RepairTerms { replica, .. } = world.repairs_for(spare)[0];
    let commit = |roots| Action::CommitRepair { replica, roots };
    world.rejects(&repairer, commit(sealed_roots(1)), Rejection::WrongRoots);
    world.rejects(&repairer, commit(sealed_roots(3)), Rejection::WrongRoots);
    world.rejects(&holder, commit(sealed_roots(2)), Rejection::Unauthorised);
    world.rejects(&holder, Action::DeclineRepair(replica), Rejection::Unauthorised);

    world.must(&repairer, commit(sealed_roots(2)));
    let second_thoughts = sealed_roots(2).into_iter().rev().collect();
    world.rejects(&repairer, commit(second_thoughts), Rejection::WrongRoots);
}

#[test]
fn placement_spreads_over_three_regions_and_all_live_nodes() {
    let mut world = World::new(12, 4);
    world.conduct[5] = Conduct::Dead;
    world.windows(1);
    let mut used = BTreeSet::new();
    for _ in 0..40 {
        let sector = world.open();
        let holders = world.holders(sector);
        assert_eq!(holders.map(|node| node % 4).iter().collect::<BTreeSet<_>>().len(), 3);
        used.extend(holders);
    }
    assert_eq!(used, (0..12).filter(|&node| node != 5).collect());
}

#[test]
fn it_takes_three_operators_but_not_three_regions() {
    let mut world = World::new(2, 1);
    world.add_node(0, 1);
    world.add_node(1, 2);
    world.rejects(&payer(), Action::OpenSector { term_windows: 1 }, Rejection::TooFewNodes);
    world.add_node(2, 0);
    let sector = world.save(1);
    assert!(world.holders(sector).contains(&4));
    world.ledger.assert_invariants();
}

#[test]
fn a_sector_closes_when_full_or_old_and_every_file_gets_its_term() {
    let mut world = World::new(3, 3);
    let (full, old) = (world.save(SECTOR_SEGMENTS), world.save(1));
    assert!(!world.sector(full).open);
    world.windows(profile().open_windows);
    assert!(world.sector(old).open);
    assert!(world.sector(old).ends >= world.ledger.time().window.after(TERM_WINDOWS));
    world.windows(1);
    assert!(!world.sector(old).open);
}
