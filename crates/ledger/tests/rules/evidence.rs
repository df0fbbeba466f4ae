//! The dates that the ledger gives its proofs.

use protocol::calls::report::CustodyOf;
use protocol::*;

use crate::outages::use_up_the_forgiven_outage;
use crate::world::*;

/// Three nodes that have proved one sector for two windows.
fn proving() -> (World, SectorId) {
    let mut world = World::new(3, 3);
    let sector = world.save(1);
    world.windows(2);
    (world, sector)
}

fn replica_on(world: &World, sector: SectorId, node: u32) -> Result<(), Stale> {
    let keepers = world.ask(CustodyOf(sector)).unwrap().keepers;
    let keeper = keepers.iter().find(|keeper| keeper.node == key("node", node).public()).unwrap();
    keeper.evidence.check(world.clock, &profile())
}

#[test]
fn a_byzantine_clock_cannot_date_a_slot() {
    for lie in [UnixTime(1), UnixTime(u64::MAX)] {
        let (mut world, _) = proving();
        let round = world.next_slot();
        let beacon = world.beacon(round);
        let honest = UnixTime(world.clock.0 + 1000);
        for (seat, clock) in [(0, lie), (1, honest), (2, honest)] {
            world.vote(seat, Vote::Report { round, beacon, clock, misses: Some(vec![]) });
        }
        assert_eq!(world.status().evidence.answered_at, honest);
    }
}

#[test]
fn only_a_slot_that_counted_and_was_answered_is_evidence() {
    let (mut world, _) = proving();
    let last_answer = world.clock;
    assert_eq!(world.ledger.closed_at(Window(1)), Some(last_answer));

    world.clock.0 += 1000;
    world.report(world.next_slot(), None);
    world.conduct.fill(Conduct::JustLate);
    world.slot();
    world.conduct.fill(Conduct::Dead);
    world.slot();
    assert_eq!(world.status().evidence.answered_at, last_answer);
    assert_eq!(world.ledger.closed_at(Window(2)), None);
}

#[test]
fn a_node_that_is_only_ever_void_goes_stale_while_its_replica_still_passes() {
    let (mut world, sector) = proving();
    world.conduct[1] = Conduct::JustLate;
    (0..20).for_each(|_| world.slot());
    assert_eq!(world.status().under_replicated, 0);
    assert!(matches!(replica_on(&world, sector, 1), Err(Stale::Unanswered(_))));
    assert_eq!(replica_on(&world, sector, 0), Ok(()));

    world.conduct[1] = Conduct::Honest;
    world.windows(2);
    assert_eq!(replica_on(&world, sector, 1), Ok(()));
}

#[test]
fn after_an_outage_evidence_is_stale_until_every_replica_has_been_swept() {
    let (mut world, sector) = proving();
    world.slot();
    world.clock.0 += 86_400_000;
    world.windows(1);
    assert!(matches!(replica_on(&world, sector, 0), Err(Stale::Unswept(_))));
    world.windows(1);
    assert_eq!(replica_on(&world, sector, 0), Ok(()));
}

#[test]
fn a_node_that_goes_unheard_twice_in_every_window_goes_stale_while_its_replica_still_passes() {
    let (mut world, sector) = proving();
    for _ in 0..8 {
        use_up_the_forgiven_outage(&mut world);
        world.report(world.next_slot(), Some(vec![(NodeId(1), Miss::Unheard)]));
        world.windows(1);
    }
    assert!(matches!(replica_on(&world, sector, 1), Err(Stale::Unswept(_))));
    assert_eq!(replica_on(&world, sector, 0), Ok(()));

    world.windows(1);
    assert_eq!(replica_on(&world, sector, 1), Ok(()));
}

/// `audit` and `status` go by this. See `journal/old-answers.md`.
#[test]
#[should_panic(expected = "a lost replica counts as proven")]
fn no_replica_counts_as_proven_a_slot_after_all_were_lost() {
    let mut world = World::new(3, 3);
    let sectors = world.save_many(90, 1);
    world.windows(2);
    world.conduct.fill(Conduct::DropsSectors(100));
    world.slot();
    for keeper in sectors.into_iter().flat_map(|it| world.ask(CustodyOf(it)).unwrap().keepers) {
        let is_fresh = keeper.evidence.check(world.clock, &profile()).is_ok();
        assert!(!(keeper.passing && is_fresh), "a lost replica counts as proven");
    }
}
