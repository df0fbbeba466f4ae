//! Appending masked batches.

use proof::{Commitment, PAGE_BYTES, SectorRoot};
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
    world.inspect(Scope::Batch, Finding::Sound);
    assert_eq!(world.batch_outcome(sector, first), None);
    world.other_rounds();
    let second = world.begin_batch(sector, 2);
    world.other_rounds();
    assert_eq!(world.batch_outcome(sector, second), None);
    world.inspect(Scope::Batch, Finding::Sound);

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
    assert_eq!(world.ask(DataRootsOf(sector)), None);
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
