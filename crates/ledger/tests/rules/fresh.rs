//! New bytes are challenged from their receipt on, and not only from the next window.

use std::collections::BTreeSet;

use proof::Layout;
use protocol::calls::faults::Faults;
use protocol::*;

use crate::tail_world::*;
use crate::world::*;

/// The slots that are open when something is saved cannot draw it.
fn pass_open_slots(world: &mut World) {
    let open = world.ledger.rounds().filter(|round| round.is_slot()).count();
    world.slots(open as u32);
}

fn unopened_in_first_window() -> [(Window, Faults); 1] {
    [(Window(0), Faults { unopened: 1, ..Faults::default() })]
}

#[test]
fn a_node_that_drops_its_tail_is_faulty_in_the_first_slot_opened_after_the_receipt() {
    let mut world = World::with_pads(3);
    let (sector, _) = world.save_tail();
    pass_open_slots(&mut world);
    world.slot_lacking(1, |target| target.masked.is_some());
    assert_eq!(world.faults(1), unopened_in_first_window());
    assert!(!world.sector(sector).open);
    assert_eq!(world.status().under_replicated, 1);

    // Sealing clears no fault.
    world.slots_sealing(WINDOW_SLOTS / 4, &[]);
    assert_eq!(world.status().masked_bytes, 0);
    assert_eq!(world.status().under_replicated, 1);
    world.windows(1);
    assert_eq!(world.faults(1), unopened_in_first_window());
    world.assert_no_faults_but(&[1]);
}

#[test]
fn draws_fall_evenly_on_the_filled_pages_and_on_no_other() {
    let mut world = World::with_pads(3);
    let sector = world.open();
    let batches = [1, 70, 9].map(|pages| world.save_batch(sector, pages));
    pass_open_slots(&mut world);
    let round = world.ledger.round(world.next_slot()).unwrap();
    let mut hits = [0; 80];
    for seed in 0..4000u32 {
        let seed = proof::Seed::of(&seed.to_le_bytes());
        let summons = world.ledger.summonses(round, &seed).next().unwrap();
        assert_eq!(summons.ties.len(), summons.challenge.targets.len());
        for (target, commitment) in summons.challenge.targets.iter().zip(summons.commitments) {
            let placed = target.masked.unwrap().placed;
            assert!(
                batches.contains(&placed) && target.leaf < Layout::PAGE.leaves(placed.batch.pages)
            );
            assert_eq!(commitment, masked_commitment(0, &placed));
            let page = target.leaf / Layout::PAGE.leaves_per_segment();
            hits[placed.batch.first_page as usize + page as usize] += 1;
        }
    }
    // Two draws a slot give each page 100 hits, give or take 10.
    assert!(hits.iter().all(|hits| (60..140).contains(hits)), "{hits:?}");
}

#[test]
fn a_segment_is_drawn_in_one_form_or_the_other_in_every_slot_across_its_seal() {
    let mut world = World::with_pads(3);
    world.save_tail();
    pass_open_slots(&mut world);
    let mut forms = BTreeSet::new();
    for _ in 0..2 * WINDOW_SLOTS {
        let targets = world.summonses(world.next_slot()).swap_remove(0).challenge.targets;
        assert!(!targets.is_empty());
        for target in targets {
            assert!(target.masked.is_none() || !world.tails(0).segments.is_empty());
            forms.insert(target.masked.is_some());
        }
        world.slots_sealing(1, &[]);
    }
    assert_eq!(forms.len(), 2);
}

#[test]
fn a_node_that_drops_a_segment_just_after_sealing_it_is_faulty_in_that_window() {
    let mut world = World::with_pads(3);
    let (sector, _) = world.save_tail();
    world.complete(sector, 0);
    world.seal_all_but(&[]);
    pass_open_slots(&mut world);
    world.slot_lacking(2, |target| target.masked.is_none());
    assert_eq!(world.faults(2), unopened_in_first_window());
    world.ledger.assert_invariants();
}

#[test]
fn a_repairer_that_drops_its_new_replica_is_faulty_in_that_window() {
    let mut world = World::with_pads(4);
    let sector = world.save(2);
    world.windows(1);
    let old = world.holders(sector)[0];
    world.must(&key("node", old), Action::GiveUp(vec![ReplicaId { sector, number: 0 }]));
    world.slots_sealing(1, &[]);
    let new = world.holders(sector)[0];
    assert_ne!(new, old);
    pass_open_slots(&mut world);
    world.slot_lacking(new, |_| true);
    assert_eq!(world.faults(new), [(Window(1), Faults { unopened: 1, ..Faults::default() })]);
    world.windows(1);
}

#[test]
fn a_replica_that_is_all_tail_is_swept_on_its_masked_pages() {
    let mut world = World::with_pads(3);
    world.slots(WINDOW_SLOTS - 1);
    world.save_tail();
    world.slots(1);
    let targets = world.summonses(world.next_slot()).swap_remove(0).challenge.targets;
    assert!(targets.len() > 2 && targets.iter().all(|target| target.masked.is_some()));
    world.report(world.next_slot(), Some(vec![(NodeId(0), Miss::Openings(vec![0]))]));
    assert_eq!(world.faults(0), [(Window(1), Faults { unopened: 1, ..Faults::default() })]);
}
