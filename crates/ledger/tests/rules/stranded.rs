//! Lanes that too few verifiers remember.

use protocol::calls::lanes::{EndOfLane, LaneEnd, StrandedAt};
use protocol::*;

use crate::lanes::{ahead, kept, unused_lane};
use crate::tail_world::{WINDOW_SLOTS, batch_at, masked_commitment, profile};
use crate::world::{Conduct, World, key, payer, treasury, verifier};

fn lose_journal(world: &mut World, voter: u32) {
    world.vote(voter, Vote::Journal { id: 1, replaces: None });
    world.vote(voter, Vote::Journal { id: 2, replaces: Some(1) });
}

fn replace_verifier(world: &mut World, seat: u32) {
    let old = key("verifier", seat).public();
    world.must(&treasury(), Action::ReplaceVerifier { old, new: verifier(4) });
}

fn stranded_lane(nodes: u32) -> (World, LaneId) {
    let (mut world, lane) = unused_lane(nodes);
    (0..2).for_each(|voter| lose_journal(&mut world, voter));
    world.give_tips();
    world.slots(1);
    assert_eq!(world.ask(StrandedAt(lane)), Some(0));
    (world, lane)
}

/// So many single pages, of which this node may have opened the first so many.
fn stored(lane: LaneId, node: u32, (held, opened): (u32, u32)) -> Vec<StoredBatch> {
    let stored = |page| {
        let placed = batch_at(lane.segment, page, 1);
        let commitment = masked_commitment(node, &placed);
        StoredBatch { batch: placed.batch, commitment, is_unopened: page >= opened }
    };
    (0..held).map(stored).collect()
}

fn list(world: &mut World, lane: LaneId, seat: usize, pages: (u32, u32)) {
    let node = world.holders(lane.sector)[seat];
    world.must(&key("node", node), Action::ListStored { lane, batches: stored(lane, node, pages) });
    world.ledger.assert_invariants();
}

/// The lock certificate of a lane's first so many single pages.
fn lock_of(world: &World, lane: LaneId, count: u32) -> Box<Certified<Locked>> {
    let LockedBatches { batches, lock: signature, .. } = ahead(world, lane, count);
    let layout = proof::Layout::new(profile().segment_bytes()).unwrap();
    let chain = batches.iter().try_fold(Chain::EMPTY, |chain, it| chain.then(lane, &layout, it));
    let statement = world.ledger.lane(lane).unwrap().terms.locked(chain.unwrap());
    Certified { statement, signature }.into()
}

/// The owner's list of a lane's first so many single pages, with the receipt of the last.
fn receipted(world: &World, lane: LaneId, count: u32) -> (Vec<LaneBatch>, Box<Certified<Saved>>) {
    let batches = ahead(world, lane, count).batches;
    let statement = world.ledger.lane(lane).unwrap().terms.saved(batches.last().unwrap());
    (batches, Certified { signature: world.network_signature(&statement), statement }.into())
}

#[test]
fn it_closes_on_what_all_three_nodes_hold_unless_one_may_have_opened_more() {
    let cases = [
        ([(0, 0); 3], Some(0)),
        ([(3, 2), (2, 2), (4, 1)], Some(2)),
        ([(3, 3), (2, 2), (2, 2)], None),
        ([(0, 0), (0, 0), (1, 1)], None),
    ];
    for (lists, expected) in cases {
        let (mut world, lane) = stranded_lane(3);
        for (seat, pages) in lists.into_iter().enumerate() {
            assert_eq!(kept(&world, lane), None);
            list(&mut world, lane, seat, pages);
        }
        assert_eq!(kept(&world, lane), expected, "{lists:?}");
        world.slots_sealing(3 * WINDOW_SLOTS, &[]);
        assert_eq!(world.ledger.lane(lane).is_none(), expected.is_some());
        world.assert_no_faults_but(&[]);
    }
}

#[test]
fn nodes_cannot_take_back_what_a_remaining_verifier_has_shown() {
    let (mut world, lane) = unused_lane(3);
    (0..3).for_each(|voter| lose_journal(&mut world, voter));
    world.slots(2 * WINDOW_SLOTS);
    let early = Action::ListStored { lane, batches: Vec::new() };
    world.rejects(&key("node", 0), early, Rejection::NotFound);
    world.rejects(&treasury(), Action::CloseStranded(lane.sector), Rejection::NotFound);

    world.vote(3, Vote::Tip(lane, Some(ahead(&world, lane, 2))));
    world.slots(1);
    (0..3).for_each(|seat| list(&mut world, lane, seat, (0, 0)));
    assert_eq!(kept(&world, lane), Some(2));
}

#[test]
fn a_silent_verifier_is_awaited_until_it_is_replaced_and_its_successor_has_no_tip() {
    let (mut world, lane) = unused_lane(3);
    lose_journal(&mut world, 0);
    (1..3).for_each(|voter| world.vote(voter, Vote::Tip(lane, None)));
    world.slots(2 * WINDOW_SLOTS);
    assert!(world.ledger.needs_committee());

    replace_verifier(&mut world, 3);
    world.slots(1);
    assert!(!world.ledger.needs_committee());
    world.ledger.hand_over(world.ledger.height() + 1, [0; 32], &[]);
    world.vote(4, Vote::Tip(lane, None));
    assert_eq!(kept(&world, lane), None);
    (0..3).for_each(|seat| list(&mut world, lane, seat, (1, 1)));
    assert_eq!(kept(&world, lane), Some(1));
}

#[test]
fn a_dead_node_is_awaited_until_it_is_evicted_and_is_then_repaired() {
    let (mut world, lane) = stranded_lane(4);
    let holders = world.holders(lane.sector);
    let spare = 6 - holders.iter().sum::<u32>();
    world.conduct[holders[2] as usize] = Conduct::Dead;
    (0..2).for_each(|seat| list(&mut world, lane, seat, (2, 2)));
    world.windows(profile().repair_after + 2);
    assert_eq!(kept(&world, lane), None);

    world.must(&treasury(), Action::Evict { node: key("node", holders[2]).public() });
    world.slots(1);
    assert_eq!(kept(&world, lane), Some(2));
    world.slots_sealing((profile().repair_after + 3) * WINDOW_SLOTS, &[]);
    assert!(world.holders(lane.sector).contains(&spare));
    world.assert_no_faults_but(&[holders[2]]);
}

#[test]
fn only_the_treasury_settles_a_dispute_and_keeps_what_two_nodes_hold() {
    let (mut world, lane) = stranded_lane(3);
    let close = Action::CloseStranded(lane.sector);
    list(&mut world, lane, 0, (3, 3));
    let again = Action::ListStored { lane, batches: Vec::new() };
    world.rejects(&key("node", world.holders(lane.sector)[0]), again.clone(), Rejection::Busy);
    world.rejects(&payer(), again, Rejection::Unauthorised);
    world.rejects(&treasury(), close.clone(), Rejection::Busy);
    let mut later = world.clone();
    later.slots(WINDOW_SLOTS);
    later.must(&treasury(), close.clone());
    assert_eq!(kept(&later, lane), Some(0));

    list(&mut world, lane, 1, (0, 0));
    list(&mut world, lane, 2, (2, 2));
    world.rejects(&payer(), close.clone(), Rejection::Unauthorised);
    world.must(&treasury(), close);
    assert_eq!(kept(&world, lane), Some(2));
    world.ledger.assert_invariants();
}

#[test]
fn a_lane_keeps_what_one_honest_node_has_opened_whatever_the_others_list() {
    for invented in [0, 2] {
        let (mut world, lane) = stranded_lane(3);
        let [liars @ .., honest] = world.holders(lane.sector);
        for liar in liars {
            let mut batches = stored(lane, liar, (invented, invented));
            batches.iter_mut().for_each(|it| it.batch.hash.0[0] ^= 1);
            world.must(&key("node", liar), Action::ListStored { lane, batches });
        }
        world.rejects(&treasury(), Action::CloseStranded(lane.sector), Rejection::Busy);
        let (batches, lock) = (stored(lane, honest, (3, 2)), lock_of(&world, lane, 2));
        let opened = LaneEnd::Kept(batches[..2].iter().map(|it| it.batch).collect());
        world.must(&key("node", honest), Action::ListLocked { batches, lock });
        assert_eq!(
            world.ask(EndOfLane(lane)),
            opened,
            "batches that may have receipts were dropped"
        );
        world.ledger.assert_invariants();
    }
}

#[test]
fn one_node_gets_no_batch_kept_that_its_certificate_does_not_cover() {
    let tricks: [fn(&mut [StoredBatch], &mut Locked); 2] =
        [|batches, _| batches[0].batch.hash.0[0] ^= 1, |_, locked| locked.epoch += 1];
    for trick in tricks {
        let (mut world, lane) = stranded_lane(3);
        let liar = world.holders(lane.sector)[0];
        let (mut batches, mut lock) = (stored(lane, liar, (2, 2)), lock_of(&world, lane, 2));
        trick(&mut batches, &mut lock.statement);
        world.must(&key("node", liar), Action::ListLocked { batches, lock });
        (1..3).for_each(|seat| list(&mut world, lane, seat, (0, 0)));
        world.must(&treasury(), Action::CloseStranded(lane.sector));
        assert_eq!(kept(&world, lane), Some(0));
    }
}

#[test]
fn a_lane_keeps_what_its_only_honest_node_has_opened_however_long_that_is_away() {
    let (mut world, lane) = stranded_lane(3);
    let honest = world.holders(lane.sector)[2];
    let (batches, lock) = (stored(lane, honest, (2, 2)), lock_of(&world, lane, 2));
    (0..2).for_each(|seat| list(&mut world, lane, seat, (0, 0)));
    let (listed, receipt) = receipted(&world, lane, 2);
    world.must(&payer(), Action::ListReceipted { lane, batches: listed, receipt });
    world.slots(WINDOW_SLOTS);
    _ = world.send(&treasury(), Action::CloseStranded(lane.sector));
    _ = world.send(&key("node", honest), Action::ListLocked { batches, lock });
    assert_eq!(kept(&world, lane), Some(2), "batches that may have receipts were dropped");
}

#[test]
fn two_nodes_cannot_close_a_lane_on_other_batches_than_its_owner_has_a_receipt_for() {
    for invented in [0, 2] {
        let (mut world, lane) = stranded_lane(3);
        let [liars @ .., honest] = world.holders(lane.sector);
        let (batches, receipt) = receipted(&world, lane, 2);
        let list = Action::ListReceipted { lane, batches: batches.clone(), receipt };
        world.rejects(&key("node", honest), list.clone(), Rejection::Unauthorised);
        world.must(&payer(), list.clone());
        world.rejects(&payer(), list, Rejection::Busy);
        for liar in liars {
            let mut batches = stored(lane, liar, (invented, 0));
            batches.iter_mut().for_each(|it| it.batch.hash.0[0] ^= 1);
            world.must(&key("node", liar), Action::ListStored { lane, batches });
        }
        world.conduct[honest as usize] = Conduct::Dead;
        world.windows(2);
        world.must(&treasury(), Action::Evict { node: key("node", honest).public() });
        world.slots(1);
        assert_eq!(kept(&world, lane), None);

        world.must(&treasury(), Action::CloseStranded(lane.sector));
        assert!(batches.iter().all(|it| world.ledger.keeps_batch(lane, it)));
        world.ledger.assert_invariants();
    }
}

#[test]
fn an_owner_gets_no_batch_kept_without_a_receipt_or_against_its_nodes_evidence() {
    type Trick = fn(&mut Vec<LaneBatch>, &mut Saved);
    let tricks: [Trick; 4] = [
        |batches, _| batches[1].batch.hash.0[0] ^= 1,
        |batches, _| batches[1].commitments[2].0[0] ^= 1,
        |batches, _| _ = batches.remove(0),
        |_, saved| saved.ends.0 += 1,
    ];
    for trick in tricks {
        let (mut world, lane) = stranded_lane(3);
        let (mut batches, mut receipt) = receipted(&world, lane, 2);
        trick(&mut batches, &mut receipt.statement);
        world.must(&payer(), Action::ListReceipted { lane, batches, receipt });
        (0..3).for_each(|seat| list(&mut world, lane, seat, (0, 0)));
        assert_eq!(kept(&world, lane), Some(0));
    }

    for has_lock in [false, true] {
        let (mut world, lane) = stranded_lane(3);
        let (real, receipt) = receipted(&world, lane, 2);
        let mut batches = real.clone();
        batches[0].batch.hash.0[0] ^= 1;
        world.must(&payer(), Action::ListReceipted { lane, batches, receipt });
        if has_lock {
            let node = world.holders(lane.sector)[0];
            let (batches, lock) = (stored(lane, node, (2, 2)), lock_of(&world, lane, 2));
            world.must(&key("node", node), Action::ListLocked { batches, lock });
            world.slots(WINDOW_SLOTS);
            world.must(&treasury(), Action::CloseStranded(lane.sector));
        } else {
            (0..3).for_each(|seat| list(&mut world, lane, seat, (2, 2)));
        }
        assert_eq!(world.ask(EndOfLane(lane)), LaneEnd::Kept(vec![real[0].batch, real[1].batch]));
    }
}

#[test]
fn under_rules_11_an_owner_s_list_is_junk() {
    let (world, lane) = stranded_lane(3);
    let (batches, receipt) = receipted(&world, lane, 1);
    let mut world = World::starting(|genesis| ledger::Ledger::under(11, genesis), profile(), 3, 3);
    let list = world.sign(&payer(), Action::ListReceipted { lane, batches, receipt });
    assert_eq!(world.ledger.screen(&list), Err(Rejection::Malformed));
    let mut unaware = world.clone();
    world.block(&[list]);
    unaware.block(&[]);
    assert!(world.ledger.changed_pages(None).eq(unaware.ledger.changed_pages(None)));
}
