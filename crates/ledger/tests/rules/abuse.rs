//! What one party sends costs the others no credit, no repairs and little work.

use ledger::Answers;
use protocol::calls::node::MAX_TARGETS;
use protocol::calls::question::{BalanceOf, Locate};
use protocol::*;

use crate::world::*;

const HOLDINGS_TABLE: u8 = 5;

/// Whether a step so much as copied a page of this table.
fn touches(world: &mut World, table: u8, step: impl FnOnce(&mut World)) -> bool {
    let before = world.ledger.clone();
    step(world);
    world.ledger.changed_pages(Some(&before)).any(|(page, _)| page.table == table)
}

pub(crate) fn give_up(world: &mut World, sector: SectorId, number: u32) {
    let node = key("node", world.holders(sector)[number as usize]);
    world.must(&node, Action::GiveUp(vec![ReplicaId { sector, number }]));
}

#[test]
fn a_stranger_who_renews_an_open_sector_does_not_make_its_owner_pay() {
    let mut untouched = World::new(3, 3);
    let (sector, stranger) = (untouched.save(1), key("stranger", 0));
    untouched.must(&treasury(), Action::Issue { to: stranger.public(), amount: FUNDS });
    let mut renewed = untouched.clone();
    renewed
        .must(&stranger, Action::Renew { sector, ends: renewed.sector(sector).ends.after(9000) });
    for world in [&mut untouched, &mut renewed] {
        world.grow(sector, SECTOR_SEGMENTS - 1);
        world.ledger.assert_invariants();
    }
    assert_eq!(renewed.balance(&payer()), untouched.balance(&payer()));
}

#[test]
fn losing_all_three_replicas_costs_each_node_its_collateral() {
    let mut world = World::new(3, 3);
    let sector = world.open_for(1);
    world.grow(sector, 2);
    (0..3).for_each(|number| give_up(&mut world, sector, number));
    world.conduct.fill(Conduct::Lacks(sector));
    world.windows(world.sector(sector).ends.0 + 1 + profile().redeem_windows);
    assert_eq!(world.ledger.answer(&Locate(sector)), Some(None));
    let forfeit = profile().prices.segment_collateral.times(2u32);
    assert_eq!([0, 1, 2].map(|node| world.node(node).collateral), [STAKE - forfeit; 3]);
    assert_eq!(world.balance(&payer()), FUNDS - profile().prices.open_fee + forfeit.times(3u32));
}

#[test]
fn sectors_that_cannot_be_repaired_do_not_starve_one_that_can() {
    let mut world = World::new(6, 6);
    let (hopeless, wounded) = (world.save_many(15, 1), world.save(1));
    for &sector in &hopeless {
        (0..3).for_each(|number| give_up(&mut world, sector, number));
    }
    give_up(&mut world, wounded, 0);
    for _ in 0..40 {
        world.slot();
        for node in 0..6 {
            let failed = world.repairs_for(node).into_iter();
            for terms in failed.filter(|terms| terms.replica.sector != wounded) {
                world.must(&key("node", node), Action::DeclineRepair(terms.replica));
            }
        }
        world.commit_repairs();
        world.pass_checks();
    }
    assert_eq!(world.status().repairs.done, 1);
    world.ledger.assert_invariants();
}

#[test]
fn a_repeated_cutoff_does_not_have_the_round_judged_again() {
    let mut world = World::new(3, 3);
    let round = world.next_slot();
    world.vote(
        0,
        Vote::Report { round, beacon: world.beacon(round), clock: world.clock, misses: None },
    );
    let cutoff = |world: &mut World| world.vote(0, Vote::Cutoff(round));
    assert!(touches(&mut world, ROUNDS_TABLE, cutoff));
    assert!(!touches(&mut world, ROUNDS_TABLE, cutoff));
}

#[test]
fn a_report_of_what_nobody_was_asked_does_not_count() {
    let mut world = World::new(3, 3);
    let sector = world.open();
    world.commit_segments(sector, 1);
    let first = world.ledger.rounds().find(|round| !round.is_slot()).unwrap().opened.round;
    let (slot, bystander) = (world.next_slot(), NodeId(world.holders(sector)[1]));
    let beyond = Miss::Openings(vec![MAX_TARGETS as u32]);
    for (round, miss) in [
        (slot, (NodeId(3), Miss::Silent)),
        (slot, (NodeId(0), beyond)),
        (first, (bystander, Miss::Silent)),
    ] {
        let (beacon, misses) = (world.beacon(round), Some(vec![miss]));
        world.vote(0, Vote::Report { round, beacon, clock: world.clock, misses });
        assert!(!world.ledger.round(round).unwrap().has_report(0));
    }
}

#[test]
fn a_verifier_that_forged_a_beacon_has_no_other_checked_in_that_round() {
    let mut world = World::new(3, 3);
    let round = world.next_slot();
    for beacon in [world.beacon(round.after(1)), world.beacon(round)] {
        world.vote(0, Vote::Report { round, beacon, clock: world.clock, misses: None });
    }
    assert_eq!(world.ledger.round(round).unwrap().beacon(), None);
    world.voters = vec![1, 2, 3];
    world.slot();
    assert!(world.ledger.round(round).is_none());
}

#[test]
fn a_forgery_gains_nothing_by_sharing_a_block_with_what_it_copies() {
    let mut world = World::new(3, 3);
    let to = key("stranger", 0).public();
    let genuine = world.sign(&treasury(), Action::Issue { to, amount: Credits(1) });
    let mut altered = genuine.clone();
    altered.statement.action = Action::Issue { to, amount: FUNDS };
    let mut unsigned = genuine.clone();
    unsigned.statement.salt += 1;
    unsigned.signature = Signature([0; 64]);
    world.block(&[altered, unsigned, genuine]);
    assert_eq!(world.ask(BalanceOf(to)), Credits(1));
}

#[test]
fn giving_up_a_replica_again_is_no_work() {
    let mut world = World::new(3, 3);
    let sector = world.save(1);
    assert!(touches(&mut world, HOLDINGS_TABLE, |world| give_up(world, sector, 0)));
    assert!(!touches(&mut world, HOLDINGS_TABLE, |world| give_up(world, sector, 0)));
}

#[test]
fn nodes_are_not_searched_for_a_sector_that_cannot_be_paid_for() {
    let mut world = World::new(2, 2);
    let broke = Rejection::Unaffordable { price: profile().prices.open_fee, balance: Credits(0) };
    world.rejects(&key("node", 0), Action::OpenSector { term_windows: 1 }, broke);
}
