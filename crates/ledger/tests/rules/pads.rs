//! Offering, lending and withdrawing pads.

use ledger::Answers;
use protocol::calls::tails::TailsOf;
use protocol::*;

use crate::tail_world::{profile, *};
use crate::world::{STAKE, World, key, payer, treasury};

fn slower_seal() -> seal::Params {
    let rig = seal::Params::RIG;
    seal::Params::new(rig.segment_bytes(), rig.rounds() + 1).unwrap()
}

#[test]
fn a_lane_is_lent_only_pads_that_are_checked_and_free() {
    let mut world = World::on(profile(), 3, 3);
    world.add_pads(0, 0..1);
    (1..3).for_each(|node| world.add_pads(node, 0..2));
    world.must(&key("node", 0), world.offering(0, 1));
    let [taken, sector] = [(); 2].map(|()| world.open());
    world.open_lane(taken);
    world.rejects(&payer(), world.opening_lane(sector), Rejection::PadUnavailable);
    world.rejects(&key("node", 0), Action::WithdrawPad(PadId(0)), Rejection::PadUnavailable);

    world.inspect(Scope::Pad, Finding::Sound);
    let lane = world.open_lane(sector);
    let lent =
        world.ledger.lane(lane).unwrap().terms.nodes.each_ref().map(|it| (it.pad, it.pad_root));
    assert_eq!(lent, world.holders(sector).map(|node| (PadId(1), pad_root(node, PadId(1)))));
    world.ledger.assert_invariants();
}

#[test]
fn a_pad_is_lent_again_once_its_segment_is_sealed_and_stays_while_open_slots_draw_that_masked() {
    let mut world = World::on(Profile { max_pads: 1, ..profile() }, 3, 3);
    (0..3).for_each(|node| world.add_pads(node, 0..1));
    let sector = world.open();
    world.commit_segments(sector, 1);
    world.slots(profile().slots_ahead());
    world.rejects(&payer(), world.opening_lane(sector), Rejection::PadUnavailable);
    world.pass_seal_checks();
    assert_eq!((world.free_pads(0), world.stages(0)), (vec![PadId(0)], vec![Stage::Sealed]));
    world.rejects(&key("node", 0), Action::WithdrawPad(PadId(0)), Rejection::PadUnavailable);

    world.save_segment(sector);
    let mut draws_of_the_first = 0;
    while world.stages(0).contains(&Stage::Sealed) {
        let summons = world.summonses(world.next_slot()).swap_remove(0);
        let masked = summons.challenge.targets.iter().filter_map(|it| it.masked);
        assert_eq!(summons.ties.len(), masked.clone().count());
        draws_of_the_first += masked.filter(|it| it.placed.segment == 0).count();
        world.slots(1);
    }
    assert!(draws_of_the_first > 0);
    assert_eq!(world.free_pads(0), [], "the end of the first segment took the second's pad");
    world.assert_no_faults_but(&[]);
}

#[test]
fn a_pad_with_a_false_label_is_dropped_and_costs_collateral() {
    let mut world = World::on(profile(), 3, 3);
    world.must(&key("node", 0), world.offering(0, 0));
    world.inspect(Scope::Pad, Finding::Forged);
    world.must(&key("node", 1), world.offering(1, 0));
    world.inspect(Scope::Pad, Finding::Undelivered);
    assert!(world.tails(0).pads.is_empty() && world.tails(1).pads.is_empty());
    assert_eq!(world.node(0).collateral, STAKE - profile().prices.segment_collateral);
    assert_eq!(world.node(1).collateral, STAKE);
}

#[test]
fn votes_on_a_withdrawn_pad_do_not_vouch_for_the_next_with_its_number() {
    let mut world = World::on(profile(), 3, 3);
    world.must(&key("node", 0), world.offering(0, 0));
    let asked = world.ledger.inspections(Scope::Pad, ReplicaId::FIRST).next().unwrap();
    let (scope, replica, serial) = (asked.scope, asked.replica, asked.serial);
    let other =
        Action::OfferPad { pad: PadId(0), seal: profile().seal, root: pad_root(9, PadId(9)) };
    world.rejects(&key("node", 0), other.clone(), Rejection::WrongRoots);
    world.must(&key("node", 0), Action::WithdrawPad(PadId(0)));
    world.must(&key("node", 0), other);
    for voter in 0..4 {
        world.vote(voter, Vote::Inspected { scope, replica, serial, finding: Finding::Sound });
    }
    assert_eq!(world.free_pads(0), []);
}

#[test]
fn a_node_can_cause_only_so_many_decodes() {
    let mut world = World::with_pads(3);
    let node = key("node", 0);
    world.rejects(&node, world.offering(0, PADS), Rejection::Unauthorised);
    world.rejects(&payer(), world.offering(0, PADS), Rejection::Unauthorised);
    let churn = |world: &mut World| {
        let again = |_: &u32| {
            _ = world.send(&node, Action::WithdrawPad(PadId(0)));
            world.send(&node, world.offering(0, 0)).is_ok()
        };
        (0..10 * PADS).take_while(again).count() as u32
    };
    assert_eq!(churn(&mut world), PADS);
    world.windows(1);
    assert_eq!(churn(&mut world), PADS / 4);
}

#[test]
fn new_sectors_go_to_nodes_with_free_pads_but_never_lose_a_region_for_it() {
    let mut world = World::on(profile(), 9, 3);
    [0, 3, 4].into_iter().for_each(|node| world.add_pads(node, 0..1));
    for _ in 0..20 {
        let sector = world.open();
        let mut holders = world.holders(sector);
        holders.sort_by_key(|node| node % 3);
        assert!([0, 3].contains(&holders[0]) && holders[1] == 4 && holders[2] % 3 == 2);
    }
}

#[test]
fn a_new_seal_is_used_once_nodes_have_pads_for_it_or_have_had_their_time() {
    let mut world = World::on(profile(), 3, 3);
    (0..3).for_each(|node| world.add_pads(node, 0..1));
    let unknown =
        Action::OfferPad { pad: PadId(1), seal: slower_seal(), root: pad_root(0, PadId(1)) };
    world.rejects(&key("node", 0), unknown, Rejection::UnsafeSeal);
    let asked = TailsOf { node: key("node", 0).public(), known: Some(world.tails(0).version) };
    assert_eq!(world.ledger.answer(&asked), None);
    world.must(&treasury(), Action::ChangeSeal(slower_seal()));
    assert_eq!(world.ask(asked).seal, Some(slower_seal()));
    let early = world.open();
    assert_eq!(world.sector(early).seal, profile().seal);

    let mut idle = world.clone();
    idle.windows(2);
    let late = idle.open();
    assert_eq!(idle.sector(late).seal, slower_seal());
    let with_old_pads = idle.opening_lane(late);
    idle.rejects(&payer(), with_old_pads, Rejection::PadUnavailable);

    (0..3).for_each(|node| world.add_pads(node, 1..2));
    let ready = world.open();
    assert_eq!(world.sector(ready).seal, slower_seal());
}

#[test]
fn pinning_a_pad_costs_a_whole_segment_and_more_as_pads_run_short() {
    let mut world = World::with_pads(3);
    let mut prices = Vec::new();
    for _ in 0..PADS {
        let sector = world.open_for(1);
        let before = world.balance(&payer());
        world.save_batch(sector, 1);
        world.save_batch(sector, 1);
        world.complete(sector, 0);
        prices.push(before - world.balance(&payer()));
        world.ledger.assert_invariants();
    }
    let (plentiful, short) = prices.split_at(PADS as usize / 2 + 1);
    let one_segment = profile().price(1, profile().open_windows + 1) + profile().batch_fee();
    assert!(plentiful.iter().all(|&price| price == one_segment), "{prices:?}");
    assert!(one_segment < short[0] && short.is_sorted_by(|a, b| a < b), "{prices:?}");

    // With every pad lent, more is rejected at once and nobody is faulted.
    let excess = world.open();
    let action = world.opening_lane(excess);
    world.rejects(&payer(), action, Rejection::PadUnavailable);
    world.slots_sealing(2 * WINDOW_SLOTS, &[]);
    world.assert_no_faults_but(&[]);
}

#[test]
fn a_node_with_no_credit_can_offer_and_commit_while_blocks_are_full() {
    let mut world = World::on(profile(), 3, 3);
    (0..3).for_each(|node| world.add_pads(node, 0..1));
    let (sector, _) = world.save_tail();
    world.complete(sector, 0);
    let node = key("node", 0);
    while world.send(&node, Action::GiveUp(vec![])).is_ok() {}

    world.must(&node, world.offering(0, 1));
    assert_eq!(world.send(&node, world.offering(0, 1)), Err(Rejection::Busy));
    world.must(&node, Action::WithdrawPad(PadId(1)));
    let replica = world.tails(0).segments[0].replica;
    let commit =
        Action::CommitSeals(vec![SealCommit { replica, segment: 0, root: sealed_root(0) }]);
    world.must(&node, commit.clone());
    assert_eq!(world.send(&node, commit), Err(Rejection::Busy));
}
