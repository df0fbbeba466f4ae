//! Operators earn only what payers pay, less a fee, and cheating never pays.

use protocol::calls::question::{Fate, FateOf, Locate, Outcome, OutcomeOf};
use protocol::*;

use crate::world::*;

#[test]
fn a_term_costs_its_price_and_pays_each_node_a_third_less_the_fee() {
    let mut world = World::new(3, 3);
    let sector = world.open_for(3);
    // A window closes while the first lane is unused, so that window costs only rent.
    world.top_up_pads();
    world.open_lane(sector);
    world.windows(1);
    world.advance(sector, world.next_segment(sector));
    world.grow(sector, 1);
    let paid_windows = world.sector(sector).ends.0 - 1;
    world.windows(paid_windows);
    assert!(world.ask(Locate(sector)).is_some(), "it ended early");
    world.windows(1);

    assert_eq!(world.ask(Locate(sector)), None);
    assert_eq!(world.ask(FateOf(vec![ReplicaId { sector, number: 1 }])), [Fate::Released]);
    let price = profile().price(2, paid_windows);
    let fees = profile().prices.open_fee + profile().lane_rent().share(1, 2);
    assert_eq!(world.balance(&payer()), FUNDS - fees - price);
    assert_eq!(world.node(0).balance, price.share(98, 300));
    assert_eq!((world.status().escrow, world.status().sealed_bytes), (Credits(0), 0));

    world.rejects(
        &payer(),
        Action::Withdraw { node: key("node", 0).public() },
        Rejection::Unauthorised,
    );
    world.must(&key("operator", 0), Action::Withdraw { node: key("node", 0).public() });
    assert_eq!(world.balance(&key("operator", 0)), price.share(98, 300));
}

#[test]
fn a_faulty_replicas_pay_goes_back_to_the_payer() {
    let mut world = World::new(3, 3);
    world.save(2);
    world.windows(1);
    let before = world.balance(&payer());
    world.conduct[1] = Conduct::Dead;
    world.windows(1);
    assert_eq!(world.balance(&payer()), before + Credits(200));
    assert_eq!([0, 1].map(|node| world.node(node).balance), [Credits(196), Credits(0)]);
}

#[test]
fn renewal_keeps_a_sector_for_what_it_costs() {
    let mut world = World::new(3, 3);
    let sector = world.open_for(1);
    world.grow(sector, 2);
    let ends = world.sector(sector).ends;
    world.rejects(&payer(), Action::Renew { sector, ends }, Rejection::Malformed);
    let before = world.balance(&payer());
    let effect = world.must(&payer(), Action::Renew { sector, ends: ends.after(2) });
    assert_eq!(effect, Effect::Paid(profile().price(2, 2)));
    assert_eq!(world.balance(&payer()), before - profile().price(2, 2));
    world.windows(ends.0 + 2);
    assert!(world.ask(Locate(sector)).is_some());
    world.windows(1);
    assert_eq!(world.ask(Locate(sector)), None);
}

/// Dropping data pays only if it earns more for each byte that is still kept. There is no spare
/// operator here, so the cheater is never replaced and keeps its collateral: its best case.
#[test]
fn dropping_any_share_of_the_data_earns_no_more_for_each_byte_kept() {
    let mut honest = World::new(3, 3);
    honest.save_many(100, 1);
    honest.windows(1);
    for percent in [1, 5, 25, 50, 90, 100] {
        for conduct in [Conduct::DropsLeaves(percent), Conduct::DropsSectors(percent)] {
            let mut world = honest.clone();
            world.conduct[0] = conduct;
            world.windows(10);
            let (cheated, fair) = (world.node(0).balance, world.node(1).balance);
            println!(
                "{conduct:?} earns {:.1}% of honest pay",
                100.0 * cheated.0 as f64 / fair.0 as f64
            );
            assert!(cheated <= fair.share(100 - percent, 100), "{conduct:?}");
        }
    }
}

/// SEALSTACK: an operator uploads its own sealed replica as a file, to keep only the outer seal. At
/// best all three nodes are its own, and still it only gets back part of what it paid.
#[test]
fn storing_ones_own_file_on_ones_own_nodes_loses_money() {
    let mut world = World::new(3, 3);
    let wealth = |world: &World| {
        let nodes = world.status().nodes.into_iter().map(|node| node.balance + node.collateral);
        world.balance(&payer()) + world.status().escrow + nodes.sum()
    };
    world.save(SECTOR_SEGMENTS);
    world.windows(1);
    for _ in 0..5 {
        let before = wealth(&world);
        world.windows(1);
        assert!(wealth(&world) < before);
    }
}

#[test]
fn what_cannot_be_paid_for_is_rejected_with_the_price() {
    let mut world = World::new(3, 3);
    let sector = world.open();
    let balance = Credits(5);
    let all_but_five = world.balance(&payer()) - balance;
    world.must(&payer(), Action::Transfer { to: treasury().public(), amount: all_but_five });
    let fees = profile().batch_fee().times(world.ledger.layout().shared_pages());
    let price = profile().price(1, world.sector(sector).ends.0) + profile().lane_rent() + fees;
    world.top_up_pads();
    let append = world.opening_lane(sector);
    world.rejects(&payer(), append, Rejection::Unaffordable { price, balance });
    let price = Credits(u64::MAX);
    let transfer = Action::Transfer { to: treasury().public(), amount: price };
    world.rejects(&payer(), transfer, Rejection::Unaffordable { price, balance });
}

#[test]
fn only_the_treasury_issues_and_only_so_much() {
    let mut world = World::new(0, 1);
    let issue = |amount| Action::Issue { to: payer().public(), amount };
    world.rejects(&payer(), issue(Credits(1)), Rejection::Unauthorised);
    world.rejects(&key("stranger", 0), issue(Credits(1)), Rejection::UnknownAuthor);
    world.rejects(&treasury(), issue(Credits(u64::MAX)), Rejection::Malformed);
    world.rejects(&payer(), Action::Vote(Vote::Cutoff(RoundId(0))), Rejection::Unauthorised);
}

#[test]
fn a_forged_transaction_changes_nothing() {
    let mut world = World::new(0, 1);
    let genuine =
        world.sign(&payer(), Action::Transfer { to: treasury().public(), amount: Credits(1) });
    let mut altered = genuine.clone();
    altered.statement.action = Action::Transfer { to: treasury().public(), amount: FUNDS };
    let borrowed = Signed { author: treasury().public(), ..genuine.clone() };
    let foreign = Signed::new(genuine.statement, &NetworkKey([7; 96]), &payer());
    for forged in [altered, borrowed, foreign] {
        assert_eq!(world.ledger.screen(&forged), Err(Rejection::Forged));
        let before = world.records();
        world.block(&[forged]);
        assert!(world.records() == before);
    }
}

#[test]
fn a_transaction_applies_once_however_late_it_comes_again() {
    let mut world = World::new(0, 1);
    let transfer = Action::Transfer { to: treasury().public(), amount: Credits(1) };
    let (sent, held_back) =
        (world.sign(&payer(), transfer.clone()), world.sign(&payer(), transfer));
    let asked = |t: &Signed<Transaction>| OutcomeOf { id: t.id(), expires: t.statement.expires };
    world.block(&[sent.clone(), sent.clone()]);
    assert_eq!(world.ledger.screen(&sent), Err(Rejection::Replayed));
    while world.ledger.time().tick <= held_back.statement.expires {
        world.block(std::slice::from_ref(&sent));
        world.slot();
    }
    assert_eq!(world.ask(asked(&held_back)), Outcome::Rejected(Rejection::Expired));
    while world.ask(asked(&sent)) != Outcome::Forgotten {
        assert_eq!(world.ask(asked(&sent)), Outcome::Applied(Effect::Done));
        world.slot();
    }
    world.block(&[sent, held_back]);
    assert_eq!(world.balance(&treasury()), Credits(1));
}
