//! The stated limits of verdicts. Each test asserts exactly what holds at one of them, and
//! `journal/checking-the-limits.md` says why no rule does better.

use protocol::calls::faults::Faults;
use protocol::calls::report::VerdictsOf;
use protocol::*;

use crate::outages::use_up_the_forgiven_outage;
use crate::tail_world::{WINDOW_SLOTS, batch_at};
use crate::world::*;

/// Node 0 holds the only sector, and one node is spare.
fn with_a_sector() -> (World, SectorId) {
    let mut world = World::new(3, 3);
    let sector = world.save(SECTOR_SEGMENTS);
    world.add_node(3, 3);
    world.windows(1);
    (world, sector)
}

/// What a verifier reports when it is cut off, and also when every node agrees to stay silent.
fn all_unheard() -> Option<Vec<(NodeId, Miss)>> {
    Some((0..4).map(|node| (NodeId(node), Miss::Unheard)).collect())
}

/// Runs a slot in which so many verifiers report `troubled`, and the others what the nodes did.
fn slot_with(world: &mut World, verifiers: u32, troubled: Option<Vec<(NodeId, Miss)>>) {
    let round = world.next_slot();
    let (beacon, clock, usual) = (world.beacon(round), world.clock, Some(world.misses(round)));
    for verifier in 0..4 {
        let misses = if verifier < verifiers { &troubled } else { &usual }.clone();
        world.vote(verifier, Vote::Report { round, beacon, clock, misses });
    }
}

/// Whether a node passed each window from this one on, as far as it has verdicts.
fn passes(world: &World, node: u32, from: u32) -> Vec<bool> {
    let asked = VerdictsOf { from: Window(from), until: world.ledger.time().window };
    let verdicts = world.ask(asked).verdicts.into_iter();
    verdicts.filter(|it| it.node == key("node", node).public()).map(|it| it.passed).collect()
}

#[test]
fn a_second_outage_costs_only_one_windows_pay_and_only_if_at_most_f_verifiers_hear_the_node() {
    let after_an_outage_of = |verifiers| {
        let (mut world, sector) = with_a_sector();
        use_up_the_forgiven_outage(&mut world);
        (0..20).for_each(|_| slot_with(&mut world, verifiers, all_unheard()));
        let holders = world.holders(sector);
        while world.ledger.time().window < Window(10) {
            world.windows_with_repair(1);
        }
        assert_eq!((world.holders(sector), world.node(0).collateral), (holders, STAKE));
        let failed = passes(&world, 0, 1).iter().filter(|&&passed| !passed).count();
        (failed, world.node(0).balance)
    };
    let outcomes = [0, 1, 2, 3, 4].map(after_an_outage_of);
    assert_eq!(outcomes.map(|(failed, _)| failed), [0, 0, 0, 1, 1]);
    let (earned, pay) = (outcomes[0].1, profile().prices.segment_window.times(SECTOR_SEGMENTS));
    assert!(outcomes[..3].iter().all(|it| it.1 == earned));
    assert!(outcomes[3..].iter().all(|it| it.1 < earned && earned - it.1 <= pay));
}

#[test]
fn a_gang_that_hides_a_hole_fails_each_window_that_draws_it_after_one_outage_but_is_not_repaired_or_charged()
 {
    let (mut world, sector) = with_a_sector();
    world.conduct[0] = Conduct::DropsLeaves(10);
    let mut expected = vec![true; 19];
    // By window: how many slots have counted since the gang first fell silent.
    let mut counted = [None; 19];
    while let window @ ..20 = world.ledger.time().window.0 {
        let is_hit = !world.misses(world.next_slot()).is_empty();
        let counted = &mut counted[window as usize - 1];
        expected[window as usize - 1] &= !is_hit || *counted < Some(profile().slots_ahead());
        *counted = if is_hit { counted.or(Some(0)) } else { counted.map(|it| it + 1) };
        slot_with(&mut world, if is_hit { 4 } else { 0 }, all_unheard());
        world.commit_repairs();
        world.pass_checks();
    }
    assert!(expected.iter().filter(|&&passed| !passed).count() > profile().repair_after as usize);
    assert_eq!(passes(&world, 0, 1), expected);
    assert!(world.holders(sector).contains(&0));
    assert_eq!(world.node(0).collateral, STAKE);
}

#[test]
fn a_miss_is_forgotten_only_if_at_most_f_verifiers_report_it_and_its_slot_is_then_drawn_again() {
    let passes_with_stalls_at = |verifiers, later| {
        let (mut world, _) = with_a_sector();
        world.conduct[0] = Conduct::Dead;
        slot_with(&mut world, verifiers, None);
        world.conduct[0] = Conduct::Honest;
        (1..profile().window_slots).for_each(|_| world.slot());
        if world.ledger.time().window == Window(1) {
            world.conduct[0] = later;
            world.windows(1);
        }
        passes(&world, 0, 1)[0]
    };
    let with = |later| [0, 1, 2, 3, 4].map(|verifiers| passes_with_stalls_at(verifiers, later));
    assert_eq!(with(Conduct::Honest), [false, false, false, true, true]);
    assert_eq!(with(Conduct::Dead), [false; 5]);
}

#[test]
fn a_node_that_is_always_just_late_has_no_verdict_or_pay_until_it_answers_clearly() {
    for (later, is_passed) in [(Conduct::Honest, true), (Conduct::Dead, false)] {
        let (mut world, _) = with_a_sector();
        let earned = world.node(0).balance;
        world.conduct[0] = Conduct::JustLate;
        world.windows(3);
        assert_eq!((passes(&world, 0, 1), passes(&world, 1, 1)), (vec![], vec![true; 3]));
        assert_eq!(world.node(0).balance, earned);

        world.conduct[0] = later;
        world.windows(1);
        assert_eq!(passes(&world, 0, 1), [is_passed; 4]);
        assert_eq!(world.node(0).balance > earned, is_passed);
    }
}

/// `cheating_tails` has real conspirators pass such a window with their pads and one copy.
#[test]
fn masked_copies_pass_only_the_window_that_closes_before_their_seal_is_due_and_earn_nothing() {
    let mut world = World::with_pads(3);
    world.slots(WINDOW_SLOTS / 2);
    world.save_tail();
    world.windows(3);
    for node in 0..3 {
        assert_eq!(passes(&world, node, 0), [true, false, false]);
        assert_eq!(world.node(node).balance, Credits::ZERO);
    }
}

/// The node has one replica, so each window draws six of its leaves. Each window starts from a ledger
/// without faults, since a replica that keeps failing is replaced.
#[test]
fn a_hole_fails_just_the_windows_that_draw_it_which_is_all_of_them_only_for_a_whole_replica() {
    const WINDOWS: u32 = 90;
    let (mut sound, _) = with_a_sector();
    let (percents, mut failed) = ([1, 10, 50, 100], [0; 4]);
    for window in 1..=WINDOWS {
        for (percent, failed) in percents.into_iter().zip(&mut failed) {
            let (mut world, mut is_hit) = (sound.clone(), false);
            world.conduct[0] = Conduct::DropsLeaves(percent);
            while world.ledger.time().window == Window(window) {
                is_hit |= !world.misses(world.next_slot()).is_empty();
                world.slot();
            }
            assert_eq!(passes(&world, 0, window), [!is_hit]);
            *failed += u32::from(is_hit);
        }
        sound.windows(1);
    }
    for (percent, failed) in percents.into_iter().zip(failed) {
        let chance = 1.0 - (1.0 - percent as f64 / 100.0).powi(6);
        let mean = chance * f64::from(WINDOWS);
        let deviation = (mean * (1.0 - chance)).sqrt();
        assert!((f64::from(failed) - mean).abs() <= 4.0 * deviation, "{percent}%: {failed}");
    }
}

/// `redemption` has an honest node whose disk will not sync do just the same.
#[test]
fn a_node_that_never_commits_a_seal_is_unpaid_and_replaced_and_loses_just_the_repair_fee() {
    let mut world = World::with_pads(4);
    let (sector, _) = world.save_tail();
    let idler = world.holders(sector)[0];
    world.slots_sealing((profile().repair_after + 2) * WINDOW_SLOTS, &[idler]);
    world.redeem_all(idler, Finding::Sound);
    assert!(!world.holders(sector).contains(&idler));
    let status = world.node(idler);
    assert_eq!(status.balance, Credits::ZERO);
    assert_eq!(status.collateral, STAKE - profile().prices.repair_fee);
}

#[test]
fn a_late_seal_fails_only_the_windows_in_which_it_is_overdue_and_costs_no_collateral() {
    // The second is due as a window closes, and comes in the next.
    for (saved_after, windows) in [(WINDOW_SLOTS / 2, vec![1]), (0, vec![0, 1])] {
        let mut world = World::with_pads(4);
        world.slots(saved_after);
        let (sector, _) = world.save_tail();
        let holders = world.holders(sector);
        let slow = holders[0];
        world.slots_sealing(WINDOW_SLOTS + 1, &[slow]);
        world.slots_sealing(3 * WINDOW_SLOTS, &[]);
        let overdue = |window| (Window(window), Faults { overdue: 1, ..Faults::default() });
        assert_eq!(world.faults(slow), windows.into_iter().map(overdue).collect::<Vec<_>>());
        assert_eq!((world.holders(sector), world.node(slow).collateral), (holders, STAKE));
        world.assert_no_faults_but(&[slow]);
    }
}

/// Until they seal, three nodes can answer with their pads and one copy.
#[test]
#[should_panic(expected = "it has passed on a masked copy")]
fn no_window_is_passed_on_a_copy_that_three_nodes_could_share() {
    let mut world = World::with_pads(3);
    world.slots(WINDOW_SLOTS / 2);
    world.save_tail();
    world.windows(1);
    assert_ne!(passes(&world, 0, 0), [true], "it has passed on a masked copy");
}

#[test]
#[should_panic(expected = "no false page is drawn")]
fn a_copy_of_which_a_tenth_is_false_gets_no_receipt() {
    let (world, lane) = crate::lanes::unused_lane(3);
    let terms = &world.ledger.lane(lane).unwrap().terms;
    for pages in (10..=100).step_by(10) {
        let batch = world.committed(lane.sector, batch_at(lane.segment, 0, pages));
        let lock = world.locked(lane, &[batch]).unwrap().lock;
        let mut drawn = terms.first_challenge(0, batch.batch, &lock).into_iter();
        let is_false = |leaf| proof::PageRoots::page_of(leaf).is_multiple_of(10);
        assert!(drawn.any(|it| is_false(it.leaf)), "no false page is drawn");
    }
}

#[test]
#[should_panic(expected = "it has passed with a hole")]
fn a_node_that_lacks_a_hundredth_of_its_replica_fails_every_window() {
    let (mut world, _) = with_a_sector();
    world.conduct[0] = Conduct::DropsLeaves(1);
    world.windows(3);
    assert_eq!(passes(&world, 0, 1), [false; 3], "it has passed with a hole");
}

#[test]
#[should_panic(expected = "it has no verdicts")]
fn a_node_that_is_always_just_late_is_judged_all_the_same() {
    let (mut world, _) = with_a_sector();
    world.conduct[0] = Conduct::JustLate;
    world.windows(3);
    assert!(!passes(&world, 0, 1).is_empty(), "it has no verdicts");
}

/// See `journal/fake-outages.md`.
#[test]
#[should_panic(expected = "the hole is not repaired")]
fn a_hole_is_repaired_although_every_node_falls_silent_when_it_is_drawn() {
    for (cut_off, why) in [(0, "it stays with no gang"), (4, "the hole is not repaired")] {
        let (mut world, sector) = with_a_sector();
        world.conduct[0] = Conduct::DropsLeaves(30);
        while world.ledger.time().window < Window(20) && world.holders(sector).contains(&0) {
            let is_hit = !world.misses(world.next_slot()).is_empty();
            slot_with(&mut world, if is_hit { cut_off } else { 0 }, all_unheard());
            world.commit_repairs();
            world.pass_checks();
        }
        assert!(!world.holders(sector).contains(&0), "{why}");
    }
}
