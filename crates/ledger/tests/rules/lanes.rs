//! Opening, freezing and closing lanes, while verifiers hold batches that the ledger lacks.

use ledger::Answers;
use protocol::calls::lanes::{EndOfLane, LaneEnd, TermsOf};
use protocol::calls::question::{Fate, FateOf, Locate};
use protocol::calls::report::VerdictsOf;
use protocol::calls::tails::Uncertified;
use protocol::*;

use crate::tail_world::{PADS, WINDOW_SLOTS, batch_at, profile};
use crate::world::{Conduct, FUNDS, TERM_WINDOWS, World, key, payer, treasury, verifier};

/// An unused lane, in a world whose verifiers give tips only when a test says so.
pub(crate) fn unused_lane(nodes: u32) -> (World, LaneId) {
    let mut world = World::with_pads(nodes);
    world.gives_tips = false;
    let sector = world.open();
    let lane = world.open_lane(sector);
    (world, lane)
}

/// So many single pages after what the ledger has, under a lock certificate.
pub(crate) fn ahead(world: &World, lane: LaneId, count: u32) -> LockedBatches {
    let end_page = world.ledger.lane(lane).unwrap().chain.end_page;
    let batch = |page| world.committed(lane.sector, batch_at(lane.segment, end_page + page, 1));
    world.locked(lane, &Vec::from_iter((0..count).map(batch))).unwrap()
}

/// How many batches the lane has closed with.
pub(crate) fn kept(world: &World, lane: LaneId) -> Option<usize> {
    match world.ledger.answer(&EndOfLane(lane))? {
        LaneEnd::Kept(batches) => Some(batches.len()),
        LaneEnd::Forgotten => panic!("forgotten too soon"),
    }
}

const WAYS_TO_FREEZE: [fn(&mut World, LaneId); 10] = [
    |world, lane| _ = world.must(&payer(), Action::Freeze(lane)),
    |world, lane| _ = world.must(&key("node", 1), Action::Freeze(lane)),
    |world, lane| _ = world.must(&payer(), Action::CloseSector(lane.sector)),
    |world, LaneId { sector, segment }| {
        _ = world.must(&payer(), Action::Demand { sector, segment })
    },
    |world, _| _ = world.must(&payer(), Action::TakeLease { lease: LeaseId(1), after: None }),
    |world, _| _ = world.must(&key("operator", 0), Action::Leave { node: key("node", 0).public() }),
    |world, _| world.ledger.expect_handover(),
    |world, _| world.slots(profile().lane_rent_ticks()),
    |world, _| {
        world.conduct[2] = Conduct::Dead;
        world.slots(12);
    },
    |world, _| {
        world.vote(3, Vote::Journal { id: 1, replaces: None });
        world.vote(3, Vote::Journal { id: 2, replaces: Some(1) });
    },
];

#[test]
fn whatever_ends_a_lane_waits_for_three_tips_and_keeps_the_longest() {
    for (way, freeze) in WAYS_TO_FREEZE.into_iter().enumerate() {
        let (mut world, lane) = unused_lane(3);
        let mut tips = [None, Some(ahead(&world, lane, 3)), Some(ahead(&world, lane, 1))];
        tips.rotate_left(way % 3);
        freeze(&mut world, lane);
        for (voter, tip) in (0..).zip(tips) {
            assert!(kept(&world, lane).is_none() && world.sector(lane.sector).open, "way {way}");
            assert!(matches!(world.stages(0)[..], [Stage::Unused | Stage::Filling]));
            (0..2).for_each(|_| world.vote(voter, Vote::Tip(lane, tip.clone())));
            world.ledger.assert_invariants();
        }
        assert_eq!(kept(&world, lane), Some(3), "way {way}");
        assert!(matches!(world.stages(0)[..], [Stage::Complete(_)]));
    }
}

#[test]
fn a_lane_that_closes_empty_ends_its_sector_and_frees_its_pads_and_its_escrow() {
    for freeze in WAYS_TO_FREEZE {
        let (mut world, lane) = unused_lane(3);
        let late = ahead(&world, lane, 1);
        freeze(&mut world, lane);
        world.give_tips();
        world.vote(0, Vote::Advance(lane, late));
        assert_eq!((kept(&world, lane), world.ask(TermsOf(lane))), (Some(0), None));
        let outcome = world.batch_outcome(lane.sector, batch_at(0, 0, 1));
        assert_eq!(outcome, Some(Err(Uncertified::Refused)));
        assert_eq!(world.ask(FateOf(vec![lane.replica(0)])), [Fate::Released]);
        assert_eq!(world.free_pads(1).len() as u32, PADS);
        assert_eq!(world.status().escrow, Credits::ZERO);
        world.ledger.assert_invariants();
    }
}

#[test]
fn no_tip_counts_before_the_freeze_and_no_stranger_can_order_one() {
    let (mut world, lane) = unused_lane(4);
    let outsider = 6 - world.holders(lane.sector).iter().sum::<u32>();
    for stranger in [treasury(), key("node", outsider), key("verifier", 0)] {
        world.rejects(&stranger, Action::Freeze(lane), Rejection::Unauthorised);
    }
    (0..4).for_each(|voter| world.vote(voter, Vote::Tip(lane, None)));
    world.must(&payer(), Action::Freeze(lane));
    world.vote(0, Vote::Tip(lane, None));
    assert_eq!(kept(&world, lane), None);
}

#[test]
fn batches_without_their_own_lock_certificate_are_neither_taken_nor_counted_as_a_tip() {
    let lies: [fn(&mut LockedBatches); 5] = [
        |it| it.lock.0[5] ^= 1,
        |it| it.batches[0].commitments[2].0[0] ^= 1,
        |it| it.batches[1].is_last = true,
        |it| it.batches.truncate(1),
        |it| (it.first, _) = (1, it.batches.remove(0)),
    ];
    for lie in lies {
        let (mut world, lane) = unused_lane(3);
        let mut shown = ahead(&world, lane, 2);
        lie(&mut shown);
        world.must(&payer(), Action::Freeze(lane));
        for vote in [Vote::Advance(lane, shown.clone()), Vote::Tip(lane, Some(shown))] {
            let mut world = world.clone();
            world.vote(3, vote);
            (0..2).for_each(|voter| world.vote(voter, Vote::Tip(lane, None)));
            assert_eq!(kept(&world, lane), None);
            world.vote(2, Vote::Tip(lane, None));
            assert_eq!(kept(&world, lane), Some(0));
        }
    }
}

#[test]
fn a_withheld_tip_delays_verdicts_but_makes_nobody_overdue() {
    let (mut world, lane) = unused_lane(3);
    world.vote(0, Vote::Advance(lane, ahead(&world, lane, 1)));
    world.windows(4);
    let verdicts = |world: &World| world.ask(VerdictsOf { from: Window(1), until: Window(4) });
    assert!(kept(&world, lane).is_none() && !verdicts(&world).delayed.is_empty());

    world.give_tips();
    world.slots(WINDOW_SLOTS / 4);
    world.assert_no_faults_but(&[]);
    world.slots_sealing(WINDOW_SLOTS, &[2]);
    world.assert_no_faults_but(&[2]);
    assert!(world.faults(2).iter().any(|(_, faults)| faults.overdue > 0));
    assert!(verdicts(&world).delayed.is_empty());
}

#[test]
fn an_unclosed_lane_does_not_excuse_an_earlier_segment() {
    let (mut world, first) = unused_lane(3);
    world.advance(first.sector, world.next_segment(first.sector));
    world.save_batch(first.sector, 1);
    world.slots_sealing(WINDOW_SLOTS, &[2]);
    world.assert_no_faults_but(&[2]);
    assert_eq!(world.faults(2)[0].1.overdue, 1);
}

#[test]
fn a_fault_is_marked_at_once_but_repair_waits_for_the_close_and_copies_all_that_is_kept() {
    let (mut world, first) = unused_lane(4);
    let (sector, [dead, ..]) = (first.sector, world.holders(first.sector));
    let spare = 6 - world.holders(sector).iter().sum::<u32>();
    world.advance(sector, world.next_segment(sector));
    world.seal_all_but(&[]);
    let lane = world.open_lane(sector);
    world.conduct[dead as usize] = Conduct::Dead;
    world.windows(profile().repair_after + 2);
    assert!(!world.faults(dead).is_empty() && world.repairs_for(spare).is_empty());

    world.vote(0, Vote::Tip(lane, Some(ahead(&world, lane, 1))));
    world.give_tips();
    world.slots(1);
    assert_eq!(world.repairs_for(spare)[0].segments, 2);
}

#[test]
fn a_sector_outlives_its_term_until_its_lane_has_closed() {
    for batches_known in [0, 1] {
        let mut world = World::with_pads(3);
        world.gives_tips = false;
        let sector = world.open_for(1);
        let lane = world.open_lane(sector);
        world.vote(0, Vote::Advance(lane, ahead(&world, lane, batches_known)));
        world.windows(profile().open_windows + 3);
        world.vote(0, Vote::Tip(lane, Some(ahead(&world, lane, 1))));
        world.give_tips();
        world.slots_sealing(2 * WINDOW_SLOTS, &[]);
        assert_eq!((world.ask(Locate(sector)), world.status().escrow), (None, Credits::ZERO));
        world.assert_no_faults_but(&[]);
    }
}

#[test]
fn taking_the_lease_closes_earlier_lanes_and_the_predecessor_opens_no_more() {
    let (mut world, old) = unused_lane(3);
    let other = world.open();
    let stale = world.opening_lane(other);
    world.must(&payer(), Action::TakeLease { lease: LeaseId(1), after: None });
    world.rejects(&payer(), stale, Rejection::KeyInUse);
    let new = world.open_lane(other);
    assert!(world.sector(old.sector).open);
    world.give_tips();
    assert_eq!((kept(&world, old), kept(&world, new)), (Some(0), None));
}

#[test]
fn lanes_open_while_a_newcomer_is_awaited_and_stop_only_when_the_handover_is_due() {
    let (mut world, lane) = unused_lane(3);
    let [early, late] = [(); 2].map(|()| world.open());
    let old = key("verifier", 3).public();
    world.must(&treasury(), Action::ReplaceVerifier { old, new: verifier(4) });
    world.open_lane(early);
    assert!(!world.ledger.lane(lane).unwrap().is_frozen);

    world.ledger.expect_handover();
    world.give_tips();
    world.rejects(&payer(), world.opening_lane(late), Rejection::Busy);
    let mut cancelled = world.clone();
    cancelled.must(&treasury(), Action::CancelReplacement);
    cancelled.open_lane(late);

    world.ledger.hand_over(world.ledger.height() + 1, [0; 32], &[]);
    let lane = world.open_lane(late);
    assert_eq!(world.ask(TermsOf(lane)).unwrap().committee.epoch, 1);
    world.ledger.assert_invariants();
}

#[test]
fn a_verifier_that_has_lost_its_journal_gives_no_tip_in_older_lanes() {
    let (mut world, older) = unused_lane(3);
    let first = Vote::Journal { id: 1, replaces: None };
    world.vote(0, first.clone());
    assert!(!world.ledger.lane(older).unwrap().is_frozen);
    world.vote(0, Vote::Journal { id: 2, replaces: Some(1) });
    (0..3).for_each(|voter| world.vote(voter, Vote::Tip(older, None)));
    assert_eq!(kept(&world, older), None);
    world.vote(3, Vote::Tip(older, None));
    assert_eq!(kept(&world, older), Some(0));

    // Neither a replay nor a liar's next journal freezes lanes again within the window.
    let sector = world.open();
    let newer = world.open_lane(sector);
    let third = Vote::Journal { id: 3, replaces: Some(2) };
    [first, third.clone()].into_iter().for_each(|vote| world.vote(0, vote));
    assert!(world.ledger.lane(newer).is_some_and(|it| !it.is_frozen && !it.excludes(0)));
    world.slots(WINDOW_SLOTS);
    world.vote(0, third);
    assert_eq!(world.ledger.journal_of(key("verifier", 0).public()), Some(3));
}

#[test]
fn a_verifier_that_keeps_losing_its_journal_waits_longer_each_time_until_that_is_forgotten() {
    let mut world = World::new(3, 3);
    let mut id = 0;
    world.vote(0, Vote::Journal { id, replaces: None });
    let mut windows_until_replaced = |world: &mut World| {
        id += 1;
        let is_replaced = |_: &u32| {
            world.vote(0, Vote::Journal { id, replaces: Some(id - 1) });
            let is_replaced = world.ledger.journal_of(key("verifier", 0).public()) == Some(id);
            world.windows((!is_replaced).into());
            is_replaced
        };
        (0..100).find(is_replaced).unwrap()
    };
    let waits = [(); 12].map(|()| windows_until_replaced(&mut world));
    assert_eq!(waits, [0, 1, 1, 1, 1, 2, 4, 8, 16, 32, 64, 64]);
    world.windows(7 * 48);
    assert_eq!([(); 3].map(|()| windows_until_replaced(&mut world)), [0, 1, 2]);
}

/// See `journal/bug-liar-freezes-every-lane.md`.
#[test]
#[should_panic(expected = "one verifier has frozen the lane")]
fn one_verifier_cannot_freeze_a_lane_by_claiming_a_lost_journal() {
    let (mut world, lane) = unused_lane(3);
    world.vote(0, Vote::Journal { id: 1, replaces: None });
    world.vote(0, Vote::Journal { id: 2, replaces: Some(1) });
    assert!(!world.ledger.lane(lane).unwrap().is_frozen, "one verifier has frozen the lane");
}

#[test]
fn an_unused_lane_pays_rent_for_its_time_and_can_be_renewed_in_place() {
    let mut world = World::with_pads(3);
    let sector = world.open();
    let before = world.balance(&payer());
    let lane = world.open_lane(sector);
    let terms = world.ask(TermsOf(lane));
    world.slots(WINDOW_SLOTS);
    world.open_lane(sector);
    world.slots(WINDOW_SLOTS + WINDOW_SLOTS / 2);
    assert_eq!(world.ask(TermsOf(lane)), terms);
    world.must(&payer(), Action::Freeze(lane));
    assert_eq!(before - world.balance(&payer()), profile().lane_rent().times(5u32).share(1, 4));
}

#[test]
fn a_hoarder_pays_more_for_each_lane_once_half_of_the_pads_are_lent() {
    let cost_of = |lanes: u32| {
        let mut world = World::with_pads(3);
        let sectors = Vec::from_iter((0..lanes).map(|_| world.open()));
        let before = world.balance(&payer());
        sectors.into_iter().for_each(|sector| _ = world.open_lane(sector));
        world.slots(profile().lane_rent_ticks());
        assert_eq!(world.free_pads(0).len() as u32, PADS);
        before - world.balance(&payer())
    };
    assert_eq!(cost_of(PADS / 2), profile().lane_rent().times(PADS / 2));
    assert!(cost_of(PADS) > profile().lane_rent().times(10 * PADS));
}

#[test]
fn a_flood_of_single_pages_is_prepaid_and_comes_256_at_a_time() {
    let mut world = World::on(Profile { seal: seal::Params::PRODUCTION, ..profile() }, 3, 3);
    world.top_up_pads();
    let sector = world.open();
    let lane = world.open_lane(sector);
    let (before, pages) = (world.balance(&treasury()), world.ledger.layout().shared_pages());
    world.vote(3, Vote::Advance(lane, ahead(&world, lane, MAX_BATCHES_AHEAD + 1)));
    assert_eq!(world.stages(0), [Stage::Unused]);
    for done in (0..pages).step_by(MAX_BATCHES_AHEAD as usize) {
        let count = MAX_BATCHES_AHEAD.min(pages - done);
        world.vote(0, Vote::Advance(lane, ahead(&world, lane, count)));
    }
    assert_eq!(kept(&world, lane), Some(pages as usize));
    assert_eq!(world.balance(&treasury()) - before, profile().batch_fee().times(pages - 1));
    world.ledger.assert_invariants();
}

#[test]
fn a_false_copy_costs_collateral_once_when_two_verifiers_have_seen_it() {
    let (mut world, lane) = unused_lane(3);
    let node = world.holders(lane.sector)[1];
    for (voter, seat) in [(0, 1), (0, 1), (1, 2), (2, 3), (3, 3)] {
        world.vote(voter, Vote::FalseCopy(lane, seat));
    }
    let mut unproved = world.clone();
    unproved.windows(1);
    unproved.assert_no_faults_but(&[]);

    (1..4).for_each(|voter| world.vote(voter, Vote::FalseCopy(lane, 1)));
    world.windows(1);
    world.assert_no_faults_but(&[node]);
    assert_eq!(world.faults(node)[0].1.forfeit_for_forgery, profile().prices.segment_collateral);
}

#[test]
fn a_sector_can_be_renewed_before_the_ledger_hears_of_its_first_receipt() {
    let (mut world, lane) = unused_lane(3);
    let (sector, ends) = (lane.sector, world.sector(lane.sector).ends.after(5));
    let paid = world.must(&payer(), Action::Renew { sector, ends });
    assert_eq!(paid, Effect::Paid(profile().price(1, 5)));
    let mut unused = world.clone();
    unused.must(&payer(), Action::Freeze(lane));
    unused.give_tips();
    assert_eq!(unused.status().escrow, Credits::ZERO);

    world.vote(0, Vote::Advance(lane, ahead(&world, lane, 1)));
    assert_eq!(world.sector(sector).ends, ends);
    world.ledger.assert_invariants();
}

#[test]
fn a_handover_needs_only_the_tips_of_an_unused_lane_whose_nodes_are_all_away() {
    let (mut world, lane) = unused_lane(3);
    world.conduct.fill(Conduct::Dead);
    let old = key("verifier", 3).public();
    world.must(&treasury(), Action::ReplaceVerifier { old, new: verifier(4) });
    world.ledger.expect_handover();
    world.slots(2 * WINDOW_SLOTS);
    assert!(world.ledger.needs_committee(), "no timeout may close a lane");
    (0..3).for_each(|voter| world.vote(voter, Vote::Tip(lane, None)));
    assert!(!world.ledger.needs_committee(), "the lane holds up the handover");
}

/// The ledger hears an accusation only while the lane is open. See `journal/voting-in-lanes.md`.
#[test]
#[should_panic(expected = "the false copy is only a fault")]
fn a_false_copy_that_a_later_slot_draws_costs_collateral_too() {
    let (mut world, lane) = unused_lane(3);
    let node = world.holders(lane.sector)[1];
    world.advance(lane.sector, world.next_segment(lane.sector));
    world.conduct[node as usize] = Conduct::Lacks(lane.sector);
    for _ in 0..2 * WINDOW_SLOTS {
        let is_drawn = !world.misses(world.next_slot()).is_empty();
        world.slot();
        if is_drawn {
            (0..4).for_each(|voter| world.vote(voter, Vote::FalseCopy(lane, 1)));
        }
    }
    let faults = world.faults(node);
    assert!(faults.iter().any(|(_, it)| it.unopened > 0), "{faults:?}");
    let has_forfeited = faults.iter().any(|(_, it)| it.forfeit_for_forgery > Credits::ZERO);
    assert!(has_forfeited, "the false copy is only a fault");
}

/// A gateway freezes the lane of a batch that fails. See
/// `journal/bug-storm-faulted-honest-nodes.md`.
#[test]
#[should_panic(expected = "it has paid for another segment")]
fn a_failed_batch_between_two_small_ones_costs_less_than_half_a_segment() {
    let [plain, after_a_failure] = [false, true].map(|fails| {
        let mut world = World::with_pads(3);
        let (sector, first) = world.save_tail();
        if fails {
            world.complete(sector, first.segment);
        }
        let second = world.save_batch(sector, 3);
        world.complete(sector, second.segment);
        FUNDS - world.balance(&payer())
    });
    let half = profile().price(1, TERM_WINDOWS).share(1, 2);
    assert!(after_a_failure < plain + half, "it has paid for another segment");
}
