//! An outage of our link may cost nodes their pass, but never a strike. Nodes that pretend to be cut
//! off get no pass, and unless over three quarters of them join in they get their strikes too.

use std::ops::Range;

use protocol::{Miss, NodeId};
use verifier::rounds::Judgement;

use crate::world::World;

/// Nodes that take from a tenth to nine tenths of the deadline over a proof.
fn uneven() -> World {
    let mut world = World::settled();
    world.nodes = [50, 50, 50, 100, 200, 300, 400, 450].map(Some).into();
    world.empty_takes = Some(20);
    world
}

/// All that any verifier says against the nodes in the next seconds.
fn misses(world: &mut World) -> Vec<(NodeId, Miss)> {
    world.run(3000);
    let judged = world.members.iter().flat_map(|member| member.judged.values());
    judged.flat_map(|(_, judgement)| judgement.clone().expect("nobody stalled")).collect()
}

/// The outage is counted from a second after a slot's beacon, which is when the next one comes.
fn misses_around(outage: Range<i64>, with_first_challenges: bool) -> Vec<(NodeId, Miss)> {
    let mut world = uneven();
    world.nodes.reverse();
    world.run_to_a_beacon();
    let at = |millis| (world.now + 1000).strict_add_signed(millis);
    world.outage = at(outage.start)..at(outage.end);
    for _ in 0..if with_first_challenges { 20 } else { 0 } {
        world.open_round(false);
        world.run(110);
    }
    misses(&mut world)
}

fn assert_no_strike(outage: Range<i64>, with_first_challenges: bool) {
    let misses = misses_around(outage.clone(), with_first_challenges);
    assert!(misses.iter().all(|(_, miss)| *miss == Miss::Unheard), "{outage:?}: {misses:?}");
}

#[test]
fn an_outage_that_ends_during_a_slot_or_just_after_its_deadline_is_no_strike() {
    for end in (250..700).step_by(25) {
        assert_no_strike(-200..end, false);
    }
}

#[test]
fn an_outage_that_begins_during_a_slot_is_no_strike() {
    for start in (25..500).step_by(25) {
        for length in [250, 400, 1000] {
            assert_no_strike(start..start + length, false);
        }
    }
}

#[test]
fn an_outage_at_any_point_of_a_first_challenge_is_no_miss() {
    for start in (0..500).step_by(50) {
        assert_no_strike(start..start + 400, true);
    }
}

/// The judge excuses only nodes that are believed present, and no slot meets this outage. So it rests
/// on the first challenge's own check of the roll calls.
#[test]
fn a_first_challenge_that_no_roll_call_bears_out_blames_not_even_a_node_that_was_absent() {
    let mut world = World::settled();
    world.believed_present = false;
    world.run_to_a_beacon();
    world.run(100);
    world.outage = world.now..world.now + 800;
    let round = world.open_round(false);
    world.run(2000);
    assert_eq!(world.judgement(0, round), Ok(vec![(NodeId(0), Miss::Unheard)]));
}

/// The next test is the same to the verifiers. The ledger forgives one such outage in each window.
#[test]
fn an_outage_that_spares_the_links_between_verifiers_leaves_nodes_only_unheard() {
    assert_no_strike(-200..1500, false);
}

#[test]
fn nodes_that_are_all_late_together_get_no_yes() {
    let mut world = uneven();
    let slot = world.run_to_a_beacon().after(1);
    world.run(500);
    world.nodes.fill(Some(550));
    world.run(1500);
    let unheard = (0..8).map(|node| (NodeId(node), Miss::Unheard)).collect();
    assert_eq!(world.judgement(0, slot), Ok(unheard));
}

#[test]
fn three_quarters_of_the_nodes_cannot_pass_their_lateness_off_as_an_outage() {
    for gang in [Some(550), None] {
        let mut world = World::settled();
        world.nodes[..6].fill(gang);
        let misses = misses(&mut world);
        assert!(!misses.is_empty() && misses.iter().all(|(_, miss)| *miss == Miss::Silent));
    }
}

#[test]
fn a_dead_node_gets_its_strike_on_a_network_that_is_always_slow() {
    let mut world = World::settled();
    world.nodes.fill(Some(230));
    world.nodes[0] = None;
    let misses = misses(&mut world);
    assert!(!misses.is_empty() && misses.iter().all(|it| *it == (NodeId(0), Miss::Silent)));
}

/// What seat 0 makes of a slot whose challenges leave as an outage of this length begins.
fn after_a_break_of(length: u64, proof: Option<u64>) -> Judgement {
    let mut world = World::settled();
    (world.nodes[0], world.empty_takes) = (proof, Some(20));
    let slot = world.run_to_a_beacon().after(1);
    world.run(900);
    while !world.members[0].challenged.contains(&slot) {
        world.outage = world.now + 1..world.now + 1 + length;
        world.run(1);
    }
    world.run(1800);
    world.judgement(0, slot)
}

fn is_strike(judgement: &Judgement) -> bool {
    *judgement == Ok(vec![(NodeId(0), Miss::Silent)])
}

#[test]
fn a_break_of_any_length_is_no_strike_for_a_node_that_needs_four_fifths_of_its_deadline() {
    for length in (10..300).step_by(10) {
        assert!(!is_strike(&after_a_break_of(length, Some(400))), "{length} ms");
    }
}

#[test]
fn a_short_break_earns_no_yes_and_excuses_no_proof_that_is_missing_or_later_than_it_explains() {
    assert_eq!(after_a_break_of(120, Some(400)), Ok(vec![(NodeId(0), Miss::Excused(vec![]))]));
    assert!(is_strike(&after_a_break_of(120, None)));
    assert!(is_strike(&after_a_break_of(110, Some(510))));
}

/// A break can hide between two roll calls. See `journal/checking-the-limits.md`.
#[test]
fn a_hidden_break_is_a_strike_only_for_a_node_that_needs_over_thirteen_sixteenths_of_its_deadline()
{
    for length in (5..150).step_by(5) {
        assert!(!is_strike(&after_a_break_of(length, Some(406))), "{length} ms");
    }
    assert_eq!(after_a_break_of(40, Some(460)), Ok(vec![]));
    assert!(is_strike(&after_a_break_of(50, Some(460))));
    assert!(is_strike(&after_a_break_of(0, Some(510))));
}

#[test]
fn an_outage_that_begins_while_we_are_paused_is_no_strike() {
    let mut world = World::settled();
    (world.nodes[0], world.empty_takes) = (Some(400), Some(20));
    // After this pause the verifier listens for two deadlines.
    world.members[0].paused_until = world.now + 200;
    world.run(3000);
    let slot = world.run_to_a_beacon().after(1);
    world.run(900);
    while !world.members[0].challenged.contains(&slot) {
        world.outage = world.now + 370..world.now + 940;
        world.run(1);
    }
    world.run(200);
    world.members[0].paused_until = world.now + 400;
    world.run(1800);
    assert_eq!(world.judgement(0, slot), Ok(vec![(NodeId(0), Miss::Unheard)]));
}

/// What seat 0, which has lately stalled, makes of a slot with this pause and this outage. Both are
/// counted from when its challenges leave.
fn with_a_pause(mut world: World, pause: Range<u64>, outage: Range<u64>) -> Judgement {
    let slow = world.nodes[0].replace(50);
    world.empty_takes = Some(20);
    world.members[0].paused_until = world.now + 200;
    world.run(3000);
    let slot = world.run_to_a_beacon().after(1);
    world.run(900);
    world.nodes[0] = slow;
    while !world.members[0].challenged.contains(&slot) {
        world.outage = world.now + 1 + outage.start..world.now + 1 + outage.end;
        world.run(1);
    }
    world.run(pause.start);
    world.members[0].paused_until = world.now + pause.end - pause.start;
    world.run(2000);
    world.judgement(0, slot)
}

fn with_a_node_that_takes(proof: Option<u64>) -> World {
    let mut world = World::settled();
    world.nodes[0] = proof;
    world
}

#[test]
fn an_outage_that_a_pause_hides_in_part_or_in_whole_is_no_strike_and_no_yes() {
    for outage in [0..250, 100..350, 240..520, 440..690] {
        for start in (70..600).step_by(60) {
            for length in [100, 170, 300, 450] {
                let (world, pause) = (with_a_node_that_takes(Some(450)), start..start + length);
                let meets_it = outage.contains(&0) || outage.contains(&450);
                let judgement = with_a_pause(world, pause.clone(), outage.clone());
                assert!(!is_strike(&judgement), "paused for {pause:?}, cut off for {outage:?}");
                assert!(!meets_it || judgement != Ok(vec![]));
            }
        }
    }
}

#[test]
fn a_pause_that_is_short_or_comes_after_the_deadline_spares_no_silent_node_its_strike() {
    let short = (0..700).step_by(20).map(|start| start..start + 140);
    for pause in short.chain([600..800, 600..1000]) {
        let judgement = with_a_pause(with_a_node_that_takes(None), pause.clone(), 0..0);
        assert!(is_strike(&judgement), "{pause:?}: {judgement:?}");
    }
}

#[test]
fn a_node_that_ends_the_roll_calls_by_refusing_its_challenge_gets_its_strike() {
    for refuses_after in (0..600).step_by(40) {
        let mut world = with_a_node_that_takes(None);
        world.refuses_after = Some(refuses_after);
        assert!(is_strike(&with_a_pause(world, 150..200, 0..0)), "{refuses_after} ms");
    }
}

/// Such an outage costs a node the time before the pause. See `journal/checking-the-limits.md`.
#[test]
fn an_outage_in_an_early_pause_is_a_strike_only_for_a_node_that_needs_the_rest_of_its_deadline() {
    let judge =
        |proof, start| with_a_pause(with_a_node_that_takes(Some(proof)), start..300, 0..300);
    for start in (0..=60).step_by(10) {
        assert_eq!(judge(406, start), Ok(vec![(NodeId(0), Miss::Excused(vec![]))]), "{start} ms");
    }
    assert!(is_strike(&judge(480, 30)));
}

#[test]
fn one_unsteady_node_does_not_excuse_the_two_others_that_are_always_late() {
    let mut world = World::settled();
    world.nodes = vec![Some(20), Some(550), Some(550)];
    let slot = world.run_to_a_beacon().after(1);
    world.run(900);
    world.nodes[0] = Some(100);
    world.run(1800);
    let late = [1, 2].map(|node| (NodeId(node), Miss::Silent));
    assert_eq!(world.judgement(0, slot), Ok(late.into()));
}
