//! Our slowness is never a node's fault, and a node's slowness is never excused.

use protocol::{Miss, NodeId};
use verifier::rounds::Abstention::Stalled;
use verifier::rounds::Judgement;

use crate::world::World;

/// What seat 0 makes of a slot in which it is paused so long, and node 0 takes so long.
fn judge_with_a_pause(pause: u64, proof: Option<u64>) -> Judgement {
    let mut world = World::settled();
    world.nodes[0] = proof;
    judge_next_slot(&mut world, pause)
}

fn judge_next_slot(world: &mut World, pause: u64) -> Judgement {
    let round = world.run_to_a_beacon();
    world.run(10);
    world.members[0].paused_until = world.now + pause;
    world.run(1400);
    world.judgement(0, round)
}

fn silent(nodes: std::ops::Range<u32>) -> Judgement {
    Ok(nodes.map(|node| (NodeId(node), Miss::Silent)).collect())
}

fn unheard(nodes: std::ops::Range<u32>) -> Judgement {
    Ok(nodes.map(|node| (NodeId(node), Miss::Unheard)).collect())
}

fn excused() -> (NodeId, Miss) {
    (NodeId(0), Miss::Excused(vec![]))
}

/// Seat 0 has lately stalled.
fn wary() -> World {
    let mut world = World::settled();
    judge_next_slot(&mut world, 100).expect("every proof was in time");
    world
}

#[test]
fn a_proof_counts_until_the_deadline_and_no_later() {
    assert_eq!(judge_with_a_pause(0, Some(500)), silent(0..0));
    assert_eq!(judge_with_a_pause(0, Some(501)), silent(0..1));
    assert_eq!(judge_with_a_pause(0, None), silent(0..1));
}

#[test]
fn a_sudden_long_stall_matters_only_if_a_proof_is_missing() {
    assert_eq!(judge_with_a_pause(400, Some(450)), silent(0..0));
    assert_eq!(judge_with_a_pause(400, None), Err(Stalled));
}

/// How many verifiers abstain from a slot in which so many of them stall. The others must say no to
/// node 0 if it is silent, and to nobody else.
fn abstentions_with_stalls_at(seats: usize, proof: Option<u64>) -> usize {
    let mut world = World::settled();
    world.nodes[0] = proof;
    let round = world.run_to_a_beacon();
    world.run(10);
    (0..seats).for_each(|seat| world.members[seat].paused_until = world.now + 400);
    world.run(1400);
    let (abstained, took_part): (Vec<_>, Vec<_>) =
        (0..4).map(|seat| world.judgement(seat, round)).partition(|it| *it == Err(Stalled));
    assert!(took_part.iter().all(|it| *it == silent(0..proof.is_none().into())), "{took_part:?}");
    abstained.len()
}

/// Two noes fail a node, as the ledger's `limits` tests show, so a miss is lost only if three stall.
/// The fourth then hears no peer, and abstains too.
#[test]
fn a_miss_is_reported_by_two_verifiers_unless_three_stall_and_is_passed_by_none() {
    let abstentions = |proof| [0, 1, 2, 3, 4].map(|seats| abstentions_with_stalls_at(seats, proof));
    assert_eq!(abstentions(None), [0, 1, 2, 4, 4]);
    assert_eq!(abstentions(Some(50)), [0; 5]);
}

#[test]
fn a_short_stall_excuses_only_a_proof_that_is_late_by_no_more() {
    assert_eq!(judge_with_a_pause(70, Some(540)), Ok(vec![excused()]));
    assert_eq!(judge_with_a_pause(70, Some(600)), silent(0..1));
    assert_eq!(judge_with_a_pause(70, None), silent(0..1));
}

#[test]
fn a_node_that_is_late_by_a_tenth_is_faulted_although_the_verifier_is_overloaded() {
    let mut world = wary();
    world.members[0].is_only_busy = true;
    world.nodes[..2].copy_from_slice(&[Some(550), Some(500)]);
    assert_eq!(judge_next_slot(&mut world, 100), silent(0..1));
}

#[test]
fn but_it_is_excused_if_the_whole_machine_may_have_stopped() {
    let mut world = wary();
    world.nodes[0] = Some(550);
    assert_eq!(judge_next_slot(&mut world, 100), Ok(vec![excused()]));
}

#[test]
fn a_proof_that_our_stall_made_late_is_always_excused_and_shields_no_other_node() {
    let mut world = World::settled();
    world.nodes[..2].copy_from_slice(&[Some(501), None]);
    for _ in 0..5 {
        assert_eq!(judge_next_slot(&mut world, 30), Ok(vec![excused(), (NodeId(1), Miss::Silent)]));
    }
}

#[test]
fn a_verifier_that_keeps_stalling_listens_longer_and_still_says_no() {
    let mut world = wary();
    world.nodes[..3].copy_from_slice(&[Some(850), Some(950), None]);
    let misses = judge_next_slot(&mut world, 400).expect("each had a full deadline");
    assert_eq!((&misses[0], Ok(misses[1..].to_vec())), (&excused(), silent(1..3)));
}

#[test]
fn many_short_stalls_cost_a_node_no_more_than_one_exchange_can_wait() {
    let mut world = wary();
    world.nodes[0] = None;
    let round = world.run_to_a_beacon();
    for _ in 0..30 {
        world.members[0].paused_until = world.now + 35;
        world.run(35);
    }
    world.run(100);
    assert_eq!(world.judgement(0, round), silent(0..1));
}

#[test]
fn a_verifier_that_keeps_stalling_says_no_yes_where_it_could_not_have_said_no() {
    let mut world = wary();
    let round = world.run_to_a_beacon();
    world.run(100);
    world.members[0].paused_until = world.now + 600;
    world.awaited = vec![0];
    world.run(1000);
    assert_eq!(world.judgement(0, round), Err(Stalled));
}

#[test]
fn a_verifier_that_hears_under_a_quarter_of_the_nodes_reports_the_rest_as_only_unheard() {
    let mut world = World::settled();
    world.nodes[..6].fill(None);
    let slot = world.run_to_a_beacon();
    world.run(900);
    assert_eq!(world.judgement(0, slot), silent(0..6));

    world.nodes[6] = None;
    let slot = world.run_to_a_beacon();
    world.run(700);
    let first_challenge = world.open_round(false);
    world.run(700);
    assert_eq!(world.judgement(0, slot), unheard(0..7));
    assert_eq!(world.judgement(0, first_challenge), unheard(0..1));
}

/// What seat 0 makes of a first challenge that comes just after a slot, while the nodes take so long.
fn judge_between_slots(nodes: &[Option<u64>]) -> Judgement {
    let mut world = World::settled();
    world.run_to_a_beacon();
    world.run(100);
    let prompt = std::mem::replace(&mut world.nodes, nodes.to_vec());
    let first_challenge = world.open_round(false);
    world.run(700);
    world.nodes = prompt;
    world.run(2000);
    world.judgement(0, first_challenge)
}

#[test]
fn an_outage_that_falls_between_two_slots_blames_no_node_for_a_first_challenge() {
    assert_eq!(judge_between_slots(&[None; 8]), unheard(0..1));
    assert_eq!(judge_between_slots(&[Some(550); 8]), unheard(0..1));
}

#[test]
fn a_node_misses_its_first_challenge_if_a_quarter_of_the_nodes_can_be_reached_meanwhile() {
    let mut nodes = [None; 8];
    nodes[6..].fill(Some(50));
    assert_eq!(judge_between_slots(&nodes), silent(0..1));
    nodes[0] = Some(550);
    assert_eq!(judge_between_slots(&nodes), silent(0..1));
}

#[test]
fn only_slow_proofs_bring_roll_calls_and_they_share_them() {
    let mut world = World::settled();
    // However many rounds are waiting, there are at most eight in a deadline of 500 ms.
    for (proof, most_roll_calls) in [(Some(50), 0), (None, 1100 * 8 / 500)] {
        world.nodes[0] = proof;
        for _ in 0..100 {
            world.open_round(false);
            world.run(1);
        }
        world.run(1000);
        assert!(world.members[0].roll_calls <= most_roll_calls);
    }
}

#[test]
fn a_verifier_that_hears_no_node_because_it_was_paused_reports_nothing() {
    let mut world = World::settled();
    world.nodes.fill(None);
    assert_eq!(judge_next_slot(&mut world, 400), Err(Stalled));
}

#[test]
fn a_verifier_that_has_had_no_slot_lately_does_not_trust_its_links_to_the_nodes() {
    let mut world = World::settled();
    world.run(1000);
    assert!(!world.is_troubled(0));
    world.halted = true;
    world.run(6000);
    assert!(world.is_level(0) && world.is_troubled(0));
    world.halted = false;
    world.run(1500);
    assert!(!world.is_troubled(0));
}

#[test]
fn a_verifier_that_hears_no_node_blames_none_even_if_all_were_thought_absent() {
    let mut world = World::settled();
    world.believed_present = false;
    world.nodes.fill(None);
    let slot = world.run_to_a_beacon();
    world.run(900);
    assert_eq!(world.judgement(0, slot), unheard(0..8));
}

#[test]
fn proofs_that_are_late_just_after_an_outage_are_only_unheard_and_later_ones_are_faults() {
    let mut world = World::settled();
    let prompt = world.nodes.clone();
    world.nodes.fill(None);
    judge_next_slot(&mut world, 0).expect("it did not stall");

    world.nodes = prompt;
    world.nodes[..3].fill(Some(600));
    assert_eq!(judge_next_slot(&mut world, 0), unheard(0..3));
    world.run(5000);
    assert_eq!(judge_next_slot(&mut world, 0), silent(0..3));
}
