//! Promises that the rules do not keep, and for which no fix is known. Each test states the promise,
//! and is expected to fail. `journal/limits-of-verdicts.md` says why.

use protocol::calls::report::VerdictsOf;
use protocol::*;

use crate::tail_world::WINDOW_SLOTS;
use crate::world::*;

/// Node 0 holds the only sector, and one node is spare.
fn with_a_sector() -> (World, SectorId) {
    let mut world = World::new(3, 3);
    let sector = world.save(SECTOR_SEGMENTS);
    world.add_node(3, 3);
    world.windows(1);
    (world, sector)
}

/// What verifiers report when they are cut off, and also when every node agrees to stay silent.
fn hear_nobody(world: &mut World) {
    let misses = (0..4).map(|node| (NodeId(node), Miss::Unheard)).collect();
    world.report(world.next_slot(), Some(misses));
}

fn windows_passed(world: &World, from: Window) -> usize {
    let verdicts = world.ask(VerdictsOf { from, until: world.ledger.time().window }).verdicts;
    verdicts.iter().filter(|it| it.node == key("node", 0).public() && it.passed).count()
}

#[test]
#[should_panic(expected = "an outage of the verifiers failed an honest node")]
fn an_outage_of_the_verifiers_only_delays_verdicts() {
    let (mut world, _) = with_a_sector();
    hear_nobody(&mut world);
    world.windows(1);
    assert!(
        windows_passed(&world, Window(1)) == 1,
        "an outage of the verifiers failed an honest node"
    );
}

#[test]
#[should_panic(expected = "what a gang lacks is never repaired")]
fn a_hole_is_repaired_although_all_nodes_fall_silent_whenever_it_is_drawn() {
    let (mut world, sector) = with_a_sector();
    world.conduct[0] = Conduct::DropsLeaves(10);
    while world.ledger.time().window < Window(20) {
        if world.misses(world.next_slot()).is_empty() {
            world.slot();
        } else {
            hear_nobody(&mut world);
        }
        world.commit_repairs();
        world.pass_checks();
    }
    assert!(!world.holders(sector).contains(&0), "what a gang lacks is never repaired");
}

/// `cheating_tails` has real conspirators pass such a window with their pads and one copy.
#[test]
#[should_panic(expected = "masked copies passed a window")]
fn no_window_passes_on_copies_that_are_not_proved_to_be_distinct() {
    let mut world = World::with_pads(3);
    world.slots(WINDOW_SLOTS / 2);
    world.save_tail();
    world.windows(3);
    assert!(windows_passed(&world, Window(0)) == 0, "masked copies passed a window");
}

#[test]
#[should_panic(expected = "a small hole passed")]
fn a_node_that_lacks_part_of_a_replica_fails_99_percent_of_windows() {
    let (mut world, _) = with_a_sector();
    world.conduct[0] = Conduct::DropsLeaves(1);
    world.windows(100);
    assert!(windows_passed(&world, Window(1)) <= 1, "a small hole passed");
}

#[test]
#[should_panic(expected = "a late node has no verdict")]
fn a_node_whose_proofs_are_always_just_late_is_judged_within_a_window() {
    let (mut world, _) = with_a_sector();
    world.conduct[0] = Conduct::JustLate;
    world.windows(3);
    let verdicts = world.ask(VerdictsOf { from: Window(1), until: Window(2) }).verdicts;
    let is_judged = |node| verdicts.iter().any(|it| it.node == key("node", node).public());
    assert!(is_judged(1));
    assert!(is_judged(0), "a late node has no verdict");
}

/// `redemption` has an honest node whose disk will not sync do just the same, and pay only the fee.
/// See `journal/bug-unsealed-tail-forfeits.md`.
#[test]
#[should_panic(expected = "a node that never sealed got collateral back")]
fn a_node_that_never_commits_a_seal_forfeits() {
    let mut world = World::with_pads(4);
    let (sector, _) = world.save_tail();
    let idler = world.holders(sector)[0];
    world.slots_sealing((profile().repair_after + 2) * WINDOW_SLOTS, &[idler]);
    world.redeem_all(idler, Finding::Sound);
    let (status, prices) = (world.node(idler), profile().prices);
    assert_eq!(status.balance, Credits::ZERO);
    assert!(status.collateral <= STAKE - prices.repair_fee);
    assert!(
        status.collateral == STAKE - prices.segment_collateral,
        "a node that never sealed got collateral back"
    );
}

/// See `journal/bug-busy-node-seals-late.md`.
#[test]
#[should_panic(expected = "a node that was only slow failed a window")]
fn a_node_that_is_short_of_cores_and_seals_late_fails_no_window() {
    let mut world = World::with_pads(4);
    let (sector, _) = world.save_tail();
    let slow = world.holders(sector)[0];
    world.slots_sealing(WINDOW_SLOTS + 1, &[slow]);
    world.slots_sealing(2 * WINDOW_SLOTS, &[]);
    assert!(world.faults(slow).is_empty(), "a node that was only slow failed a window");
}
