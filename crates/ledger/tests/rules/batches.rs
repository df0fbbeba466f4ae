//! Batches, from their lane until they are sealed and forgotten.

use proof::{Commitment, DataRoot, PAGE_BYTES, SectorRoot};
use protocol::calls::tails::{BatchesOf, DataRootsOf, Uncertified};
use protocol::calls::verifier::Certify;
use protocol::*;

use crate::tail_world::*;
use crate::world::*;

#[test]
fn a_batch_is_certified_only_once_it_is_sealed_and_is_at_last_forgotten() {
    let mut world = World::with_pads(3);
    let sector = world.open();
    let [first, second] = [3, 2].map(|pages| world.save_batch(sector, pages));
    assert_eq!(world.batch_outcome(sector, first), None);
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
    assert_eq!(world.batch_outcome(sector, first), None);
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
fn a_segment_is_complete_when_full_marked_last_frozen_or_half_a_window_old() {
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
    let lane = LaneId { sector, segment: 1 };
    let last = LaneBatch { is_last: true, ..world.committed(sector, batch_at(1, 1, 1)) };
    world.vote(0, Vote::Advance(lane, world.locked(lane, &[last]).unwrap()));
    assert!(is_complete(&world, sector, 1));
    world.save_batch(sector, 1);
    world.complete(sector, 2);
    assert!(is_complete(&world, sector, 2));

    world.save_batch(sector, 1);
    // Windows of 16 slots are a slot short of leaving time to seal and to commit after half of one.
    for built_in in [Profile::rig(), Profile::production()] {
        assert_eq!(built_in.filling_slots(), built_in.window_slots / 2);
    }
    world.slots_sealing(WINDOW_SLOTS / 2 - 2, &[]);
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

/// No honest verifier would lock these, so the certificates stand for more than f liars.
#[test]
fn a_batch_can_neither_alter_what_came_before_nor_leave_a_gap() {
    let mut world = World::with_pads(3);
    let (sector, first) = world.save_tail();
    let (id, pages) = (LaneId { sector, segment: 0 }, world.ledger.layout().pages());
    let lane = world.ledger.lane(id).unwrap().clone();
    for (first_page, pages) in [(0, 3), (2, 1), (4, 1), (3, 0), (3, pages - 3), (3, u32::MAX)] {
        let next = world.committed(sector, batch_at(0, first_page, pages));
        assert_eq!(lane.chain.then(id, &world.ledger.layout(), &next), None);
    }
    let rival = [batch_at(0, 0, 1), batch_at(0, 1, 5)].map(|it| world.committed(sector, it));
    let link = |chain: Chain, next| chain.then(id, &world.ledger.layout(), next).unwrap();
    let lock = world.network_signature(&lane.terms.locked(rival.iter().fold(Chain::EMPTY, link)));
    world.vote(0, Vote::Advance(id, LockedBatches { first: 0, batches: rival.into(), lock }));
    assert_eq!(world.ask(BatchesOf { sector, segment: 0 }).unwrap().batches, [first.batch]);
}

#[test]
fn of_two_batches_for_one_place_one_is_kept_and_the_other_refused_with_nobody_faulted() {
    let mut world = World::with_pads(3);
    let (sector, _) = world.save_tail();
    let winner = world.next_batch(sector, 2);
    let mut loser = winner;
    loser.batch.hash = DataRoot([1; 32]);
    assert_eq!(world.batch_outcome(sector, loser), None);
    world.advance(sector, winner);

    assert!(world.is_kept(sector, winner));
    assert_eq!(world.batch_outcome(sector, loser), Some(Err(Uncertified::Refused)));
    assert_eq!(world.batch_outcome(sector, world.next_batch(sector, 1)), None);
    world.slots_sealing(2 * WINDOW_SLOTS, &[]);
    world.assert_no_faults_but(&[]);
}
