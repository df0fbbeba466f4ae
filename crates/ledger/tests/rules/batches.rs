//! Appending masked batches.

use proof::{Commitment, DataRoot, PAGE_BYTES, SectorRoot};
use protocol::calls::question::Locate;
use protocol::calls::tails::{BatchesOf, DataRootsOf, Uncertified};
use protocol::calls::verifier::Certify;
use protocol::*;

use crate::tail_world::*;
use crate::world::*;

#[test]
fn a_batch_is_certified_masked_then_sealed_and_at_last_forgotten() {
    let mut world = World::with_pads(3);
    let sector = world.open();
    let first = world.begin_batch(sector, 3);
    assert_eq!(world.batch_outcome(sector, first), None);
    world.other_rounds();
    let second = world.begin_batch(sector, 2);
    assert_eq!(world.batch_outcome(sector, second), None);
    world.other_rounds();

    let saved = world.batch_outcome(sector, second).unwrap().unwrap();
    assert_eq!(saved.contents, Contents::Batch(second));
    for (replica, node) in saved.replicas.iter().zip(world.holders(sector)) {
        assert_eq!(replica.form, Form::Masked);
        assert_eq!(replica.commitment, masked_commitment(node, &second));
    }
    let root = world.ledger.layout().data_root(&[first.batch, second.batch]);
    assert_eq!(world.ask(DataRootsOf(sector)), Some(vec![root]));
    assert_eq!(world.sector(sector).data_root, SectorRoot::of(&[root]));
    assert_eq!(world.status().masked_bytes, 3 * 5 * PAGE_BYTES as u64);
    assert_eq!(world.status().sealed_bytes, 0);
    assert_eq!(world.stages(0), [Stage::Filling]);

    world.must(&payer(), Action::CloseSector(sector));
    assert_eq!(world.stages(0), [Stage::Complete(root)]);
    let whole = Certify { sector, segments: 1 };
    world.seal_all_but(&[2]);
    assert_eq!(world.ledger.saved(&whole), None);
    world.seal_all_but(&[]);
    let sealed = world.ledger.saved(&whole).unwrap().unwrap();
    assert_eq!(sealed.data_root(), Some(SectorRoot::of(&[root])));
    assert_eq!(sealed.replicas[0].commitment, Commitment::of(&sealed_roots(1)));
    assert_eq!(world.batch_outcome(sector, first).unwrap().unwrap().replicas, sealed.replicas);
    assert_eq!(world.status().masked_bytes, 0);

    world.slots(WINDOW_SLOTS);
    assert_eq!(world.free_pads(0).len() as u32, PADS);
    assert_eq!(world.ask(DataRootsOf(sector)), Some(vec![root]));
    assert!(world.ask(BatchesOf { sector, segment: 0 }).is_some());
    world.slots(WINDOW_SLOTS / 2);
    assert_eq!(world.ask(BatchesOf { sector, segment: 0 }), None);
    assert_eq!(world.batch_outcome(sector, first), Some(Err(Uncertified::Forgotten)));
    world.assert_no_faults_but(&[]);
}

#[test]
fn a_segment_is_complete_when_full_followed_declared_or_half_a_window_old() {
    let mut world = World::with_pads(3);
    let is_complete = |world: &World, sector, segment| {
        world.ask(BatchesOf { sector, segment }).unwrap().is_complete
    };
    let layout = world.ledger.layout();
    let (sector, _) = world.save_tail();
    assert!(!is_complete(&world, sector, 0));
    world.save_batch(sector, layout.shared_pages() - 3);
    assert!(is_complete(&world, sector, 0));

    world.save_batch(sector, 1);
    world.must(&payer(), world.appending_batch(sector, batch_at(2, 0, 1)));
    assert!(is_complete(&world, sector, 1));
    world.complete(sector, 2);
    world.pass_batch_checks();
    assert!(is_complete(&world, sector, 2));

    world.save_batch(sector, 1);
    world.slots_sealing(WINDOW_SLOTS / 2 - 1, &[]);
    assert!(!is_complete(&world, sector, 3) && world.sector(sector).open);
    world.slots_sealing(1, &[]);
    assert!(is_complete(&world, sector, 3) && !world.sector(sector).open);

    let whole = world.open();
    let placed = world.save_batch(whole, layout.pages());
    assert_eq!(world.ask(DataRootsOf(whole)), Some(vec![placed.batch.hash]));
    assert!(is_complete(&world, whole, 0));
    world.slots_sealing(2 * WINDOW_SLOTS, &[]);
    world.assert_no_faults_but(&[]);
}

#[test]
fn a_batch_must_be_signed_in_date_by_the_sectors_three_nodes_for_one_place() {
    let mut world = World::with_pads(4);
    let sector = world.open();
    let holders = world.holders(sector);
    let good = world.masking(sector, batch_at(0, 0, 3));
    let now = world.ledger.time().tick;
    let changed = |change: &dyn Fn(&mut Masked)| {
        let mut masked = good;
        change(&mut masked[1]);
        masked
    };
    let cases = [
        (changed(&|it| it.placed = batch_at(0, 0, 2)), Rejection::Malformed),
        (changed(&|it| it.replica.number = 0), Rejection::Unauthorised),
        (changed(&|it| it.replica.sector = SectorId(9)), Rejection::Unauthorised),
        (changed(&|it| it.expires = now.after(Masked::MAX_LIFE_TICKS + 1)), Rejection::Expired),
    ];
    for (masked, reason) in cases {
        world.rejects(&payer(), world.signed_by(holders, masked), reason);
    }
    let outsider = (0..4).find(|node| !holders.contains(node)).unwrap();
    let by_outsider = world.signed_by([holders[0], outsider, holders[2]], good);
    world.rejects(&payer(), by_outsider, Rejection::Unauthorised);

    let genuine = world.signed_by(holders, good);
    let Action::AppendBatch(mut altered) = genuine.clone() else { unreachable!() };
    altered[2].statement.commitment = Commitment([7; 32]);
    world.rejects(&payer(), Action::AppendBatch(altered), Rejection::Forged);
    world.rejects(&key("node", holders[0]), genuine.clone(), Rejection::Unauthorised);

    // A hoarded signature has reserved nothing, and lapses.
    world.slots(11);
    assert_eq!(world.free_pads(holders[0]).len() as u32, PADS);
    world.rejects(&payer(), genuine, Rejection::Expired);
    assert!(world.sector(sector).open);
}

#[test]
fn a_batch_can_neither_alter_what_came_before_nor_leave_a_gap() {
    let mut world = World::with_pads(3);
    let (sector, first) = world.save_tail();
    let pages = world.ledger.layout().pages();
    let misplaced =
        [first, batch_at(0, 2, 1), batch_at(0, 4, 1), batch_at(1, 1, 1), batch_at(2, 0, 1)];
    for placed in misplaced {
        world.rejects(&payer(), world.appending_batch(sector, placed), Rejection::Misplaced);
    }
    for placed in [batch_at(0, 3, 0), batch_at(0, 3, pages - 3), batch_at(0, 3, u32::MAX)] {
        world.rejects(&payer(), world.appending_batch(sector, placed), Rejection::Malformed);
    }
    world.complete(sector, 0);
    world.rejects(&payer(), world.appending_batch(sector, batch_at(0, 3, 1)), Rejection::Misplaced);

    for segment in 1..SECTOR_SEGMENTS {
        world.must(&payer(), world.appending_batch(sector, batch_at(segment, 0, 1)));
        world.pass_batch_checks();
    }
    let beyond = world.appending_batch(sector, batch_at(SECTOR_SEGMENTS, 0, 1));
    world.rejects(&payer(), beyond, Rejection::Misplaced);
}

#[test]
fn of_two_batches_for_one_place_one_is_saved_and_the_other_refused_with_nobody_faulted() {
    let mut world = World::with_pads(3);
    let (sector, _) = world.save_tail();
    let winner = world.next_batch(sector, 2);
    let mut loser = winner;
    loser.batch.hash = DataRoot([1; 32]);
    let [winning, losing] = [winner, loser].map(|placed| world.appending_batch(sector, placed));
    world.must(&payer(), winning.clone());
    world.rejects(&payer(), losing.clone(), Rejection::Busy);
    assert_eq!(world.batch_outcome(sector, loser), None);
    world.pass_batch_checks();
    world.rejects(&payer(), losing, Rejection::Misplaced);
    world.rejects(&payer(), winning, Rejection::Misplaced);

    assert!(world.batch_outcome(sector, winner).unwrap().is_ok());
    assert_eq!(world.batch_outcome(sector, loser), Some(Err(Uncertified::Refused)));
    assert_eq!(world.batch_outcome(sector, world.next_batch(sector, 1)), None);
    world.slots_sealing(2 * WINDOW_SLOTS, &[]);
    world.assert_no_faults_but(&[]);
}

#[test]
fn a_batch_with_one_wrong_opening_is_in_no_certificate_and_faults_no_other_node() {
    let mut world = World::with_pads(3);
    let (sector, first) = world.save_tail();
    let second = world.begin_batch(sector, 2);
    let forger = world.holders(sector)[1];
    world.fail_first_challenge(forger, Miss::Openings(vec![2]));
    assert_eq!(world.batch_outcome(sector, second), Some(Err(Uncertified::Refused)));
    assert!(world.batch_outcome(sector, first).unwrap().is_ok());
    assert!(!world.sector(sector).open);
    world.slots_sealing(2 * WINDOW_SLOTS, &[]);
    world.assert_no_faults_but(&[forger]);
}

#[test]
fn a_refused_first_batch_frees_its_pads_and_costs_only_the_fee() {
    let mut world = World::with_pads(3);
    let sector = world.open();
    let before = world.balance(&payer());
    let placed = world.begin_batch(sector, 1);
    assert_eq!(world.stages(0), [Stage::Filling]);
    world.conduct[1] = Conduct::DropsLeaves(100);
    world.pass_batch_checks();
    assert_eq!(world.batch_outcome(sector, placed), Some(Err(Uncertified::Refused)));
    assert_eq!(world.ask(Locate(sector)), None);
    assert_eq!(world.balance(&payer()), before - world.ledger.profile().prices.refusal_fee);
    assert!((0..3).all(|node| world.free_pads(node).len() as u32 == PADS));
    world.ledger.assert_invariants();
}

#[test]
fn an_append_that_hangs_cannot_use_up_the_time_to_seal() {
    let mut world = World::on(Profile { append_ticks: 100, ..crate::tail_world::profile() }, 3, 3);
    (0..3).for_each(|node| world.add_pads(node, 0..1));
    let (sector, _) = world.save_tail();
    world.slots(WINDOW_SLOTS / 2 - 1);
    let hanging = world.begin_batch(sector, 1);
    world.slots(WINDOW_SLOTS / 8);
    assert_eq!(world.stages(0), [Stage::Filling]);

    let mut decided_in_time = world.clone();
    decided_in_time.pass_batch_checks();
    assert!(decided_in_time.batch_outcome(sector, hanging).unwrap().is_ok());
    assert!(matches!(decided_in_time.stages(0)[..], [Stage::Complete(_)]));

    world.slots(1);
    assert_eq!(world.batch_outcome(sector, hanging), Some(Err(Uncertified::Refused)));
    assert!(matches!(world.stages(0)[..], [Stage::Complete(_)]));
}
