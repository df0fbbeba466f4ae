//! Members come and go.

use ledger::Answers;
use protocol::calls::question::ConfirmLease;
use protocol::calls::report::{Standing, VerdictsOf};
use protocol::*;

use crate::world::*;

#[test]
fn only_an_admitted_operator_registers_a_node_and_only_with_its_consent() {
    let mut world = World::new(1, 1);
    let (operator, node) = (payer(), key("node", 1));
    let registration = world.registration(&node, operator.public(), 0);
    world.rejects(&operator, registration.clone(), Rejection::Unauthorised);
    let admit = admission(operator.public(), 0, 1);
    world.rejects(&operator, admit.clone(), Rejection::Unauthorised);
    world.must(&treasury(), admit);
    world.rejects(&operator, world.registration(&node, treasury().public(), 0), Rejection::Forged);
    world.rejects(
        &operator,
        world.registration(&key("node", 0), operator.public(), 0),
        Rejection::KeyInUse,
    );
    world.must(&operator, registration);
    world.rejects(
        &operator,
        world.registration(&key("node", 2), operator.public(), 0),
        Rejection::TooManyNodes,
    );
}

#[test]
fn a_node_can_register_only_in_a_region_that_the_treasury_assigned() {
    let mut world = World::new(2, 2);
    let operator = key("operator", 0);
    world.must(&treasury(), Action::Issue { to: operator.public(), amount: STAKE });
    for region in [1, 999] {
        let registration = world.registration(&key("node", 2), operator.public(), region);
        world.rejects(&operator, registration, Rejection::RegionNotAssigned);
    }
    world.must(&treasury(), admission(operator.public(), 1, 1));
    world.must(&operator, world.registration(&key("node", 2), operator.public(), 1));
    // Its quota in region 0 cannot be spent in region 1.
    let another = world.registration(&key("node", 3), operator.public(), 1);
    world.rejects(&operator, another, Rejection::TooManyNodes);
}

#[test]
fn the_treasury_passes_to_a_named_key_only_once_that_key_accepts() {
    let mut world = World::new(3, 3);
    world.save(1);
    let fees = world.balance(&treasury());
    let successor = key("treasury", 1);
    let issue = Action::Issue { to: payer().public(), amount: Credits(1) };
    world.rejects(&payer(), Action::NameTreasury(payer().public()), Rejection::Unauthorised);
    world.must(&treasury(), Action::NameTreasury(payer().public()));
    world.must(&treasury(), Action::NameTreasury(treasury().public()));
    world.rejects(&payer(), Action::AcceptTreasury, Rejection::Unauthorised);

    world.must(&treasury(), Action::NameTreasury(successor.public()));
    world.rejects(&successor, issue.clone(), Rejection::Unauthorised);
    world.must(&treasury(), issue.clone());
    world.must(&successor, Action::AcceptTreasury);
    world.must(&successor, issue.clone());
    world.rejects(&treasury(), issue, Rejection::UnknownAuthor);

    world.save(1);
    assert_eq!(world.status().treasury, successor.public());
    assert_eq!(world.balance(&successor), fees.times(2u32));
    assert_eq!(world.balance(&treasury()), Credits::ZERO);
    world.ledger.assert_invariants();
}

#[test]
fn a_node_that_gives_notice_hands_everything_over_and_keeps_its_collateral() {
    let mut world = World::new(5, 5);
    world.save_many(8, 2);
    world.windows(1);
    let leave = Action::Leave { node: key("node", 0).public() };
    world.rejects(&key("operator", 1), leave.clone(), Rejection::Unauthorised);
    world.must(&key("operator", 0), leave);
    world.windows(2);
    assert_eq!(world.node(0).standing, Standing::Leaving, "it left with replicas in hand");

    for _ in 0..3 {
        world.windows_with_repair(1);
        assert_eq!(world.status().under_replicated, 0);
    }
    let Standing::Left(last) = world.node(0).standing else { panic!("it never left") };
    assert!(world.balance(&key("operator", 0)) > STAKE);
    assert_eq!(world.status().nodes.iter().map(|node| node.replicas).sum::<u32>(), 8 * 3);
    let judged = |window: Window| {
        world.ask(VerdictsOf { from: window, until: window.after(1) }).verdicts.len()
    };
    assert_eq!((judged(last), judged(last.after(1))), (5, 4));
}

#[test]
fn giving_notice_does_not_save_the_collateral_on_lost_data() {
    let mut world = World::new(4, 4);
    let sector = world.save(2);
    world.windows(1);
    let node = world.holders(sector)[0];
    world.conduct[node as usize] = Conduct::Lacks(sector);
    world.must(&key("operator", node), Action::Leave { node: key("node", node).public() });
    world.windows_with_repair(profile().repair_after + 1);
    world.windows(profile().redeem_windows + 1);
    let forfeit = profile().prices.segment_collateral.times(2u32);
    assert_eq!(world.balance(&key("operator", node)), STAKE - forfeit);
}

#[test]
fn one_missed_opening_costs_a_leaving_node_no_collateral() {
    for slots_before_the_miss in [0, profile().window_slots] {
        let mut world = World::new(4, 4);
        let sector = world.save(2);
        world.windows(1);
        let node = world.holders(sector)[0];
        world.must(&key("operator", node), Action::Leave { node: key("node", node).public() });
        (0..slots_before_the_miss).for_each(|_| world.slot());
        world.conduct[node as usize] = Conduct::Lacks(sector);
        world.slot();
        world.conduct[node as usize] = Conduct::Honest;
        world.commit_repairs();
        world.pass_checks();
        world.windows_with_repair(3);
        assert!(world.balance(&key("operator", node)) >= STAKE);
    }
}

fn replace(old: u32, new: u32) -> Action {
    Action::ReplaceVerifier { old: verifier(old).peer.key, new: verifier(new) }
}

/// In a block that has these actions of the treasury's.
fn hand_over(world: &mut World, actions: &[Action]) {
    let sign = |action: &Action| codec::encode(&world.sign(&treasury(), action.clone())).into();
    let transactions: Vec<_> = actions.iter().map(sign).collect();
    world.ledger.hand_over(world.ledger.height() + 1, [0; 32], &transactions);
}

#[test]
fn a_replacement_is_cancelled_or_overruled_until_the_block_that_hands_over() {
    let mut world = World::new(0, 1);
    world.must(&treasury(), replace(2, 4));
    world.rejects(&payer(), Action::CancelReplacement, Rejection::Unauthorised);
    world.must(&treasury(), Action::CancelReplacement);
    world.rejects(&treasury(), Action::CancelReplacement, Rejection::NotFound);
    world.must(&treasury(), replace(1, 4));
    world.must(&treasury(), replace(1, 5));

    hand_over(&mut world, &[Action::CancelReplacement, replace(1, 6)]);
    let seated = Committee { epoch: 1, verifiers: [0, 5, 2, 3].map(verifier).into() };
    assert_eq!((world.ledger.committee(), world.ledger.next_committee()), (&seated, None));
}

#[test]
fn verifiers_on_either_side_of_a_hand_over_do_not_agree_about_a_lease() {
    let mut world = World::new(0, 1);
    let question = ConfirmLease(payer().public());
    world.must(&treasury(), replace(0, 4));
    let before = world.ledger.answer(&question).unwrap();
    hand_over(&mut world, &[]);
    let after = world.ledger.answer(&question).unwrap();
    assert_eq!((after.lease, after.window), (before.lease, before.window));
    assert_ne!(after, before);
}

#[test]
fn a_new_verifier_votes_from_the_hand_over_on_and_the_old_one_no_longer() {
    let mut world = World::new(0, 1);
    world.rejects(&payer(), replace(1, 4), Rejection::Unauthorised);
    world.rejects(&treasury(), replace(1, 2), Rejection::KeyInUse);
    world.must(&treasury(), replace(1, 4));
    world.rejects(&treasury(), replace(2, 5), Rejection::Busy);
    let counts = |world: &mut World, voter| {
        let (round, beacon) = (world.next_slot(), world.beacon(world.next_slot()));
        world.vote(voter, Vote::Report { round, beacon, clock: world.clock, misses: None });
        world.ledger.round(round).unwrap().has_report(1)
    };
    assert!(!counts(&mut world, 4));
    hand_over(&mut world, &[]);
    assert!(!counts(&mut world, 1));
    assert!(counts(&mut world, 4));
}

#[test]
fn a_new_seal_is_for_new_sectors_only() {
    let mut world = World::new(3, 3);
    let (old_seal, old) = (profile().seal, world.save(1));
    let slower = seal::Params::new(old_seal.segment_bytes(), old_seal.rounds() + 1).unwrap();
    world.rejects(&payer(), Action::ChangeSeal(slower), Rejection::Unauthorised);
    world.rejects(&treasury(), Action::ChangeSeal(seal::Params::PRODUCTION), Rejection::UnsafeSeal);
    world.must(&treasury(), Action::ChangeSeal(slower));
    let new = world.save(1);
    assert_eq!((world.sector(old).seal, world.sector(new).seal), (old_seal, slower));
}

#[test]
fn a_node_that_has_left_can_say_where_it_is_and_gets_no_work_by_that() {
    let mut world = World::new(3, 3);
    world.must(&key("operator", 0), Action::Leave { node: key("node", 0).public() });
    world.windows(1);
    let moved = || Action::Offer(NodeOffer { address: "new:1".into(), capacity_segments: 1000 });
    world.must(&key("node", 0), moved());
    assert_eq!(world.ledger.peer(NodeId(0)).address, "new:1");
    assert_eq!(world.status().nodes.len(), 2);
    world.rejects(&payer(), Action::OpenSector { term_windows: 1 }, Rejection::TooFewNodes);
    world.rejects(&payer(), moved(), Rejection::Unauthorised);
}
