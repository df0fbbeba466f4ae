//! A queue on our own link is our stall. Nobody else's trouble, and no liar, can pass for one.

use protocol::{Miss, NodeId};
use verifier::rounds::Abstention::Stalled;
use verifier::rounds::Judgement;

use crate::world::World;

const USUAL: u64 = 20;

/// What seat 0 makes of a slot in which node 0 takes so long, and these peers' pulses wait so long.
fn judge_with_a_queue(
    world: &mut World,
    peers: &'static [usize],
    wait: u64,
    proof: u64,
) -> Judgement {
    let queued = move |from, to| u64::from(to == 0 && peers.contains(&from));
    world.links = Box::new(move |_, from, to, _| Some(USUAL + wait * queued(from, to)));
    world.run(3000);
    world.nodes[0] = Some(proof);
    let round = world.run_to_a_beacon();
    world.run(1800);
    world.judgement(0, round)
}

fn late() -> Judgement {
    Ok(vec![(NodeId(0), Miss::Silent)])
}

fn unheard() -> Judgement {
    Ok(vec![(NodeId(0), Miss::Unheard)])
}

#[test]
fn a_short_queue_excuses_a_proof_that_it_may_have_made_late_and_no_other() {
    let judge = |proof| judge_with_a_queue(&mut World::settled(), &[1, 2, 3], 45, proof);
    assert_eq!(judge(600), Ok(vec![(NodeId(0), Miss::Excused(vec![]))]));
    assert_eq!(judge(900), late());
}

#[test]
fn a_verifier_whose_link_is_full_blames_nobody_until_it_clears() {
    let mut world = World::settled();
    assert_eq!(judge_with_a_queue(&mut world, &[1, 2, 3], 150, 5000), Err(Stalled));
    assert!(world.is_troubled(0));
    assert_eq!(judge_with_a_queue(&mut world, &[], 0, 5000), late());
}

/// What seat 0 makes of such a proof while its pulses to these peers wait 300 ms.
fn judge_with_a_queue_outward(
    world: &mut World,
    peers: &'static [usize],
    proof: Option<u64>,
) -> Judgement {
    let queued = move |from, to| u64::from(from == 0 && peers.contains(&to));
    world.links = Box::new(move |_, from, to, _| Some(USUAL + 300 * queued(from, to)));
    world.run(3000);
    world.nodes[0] = proof;
    let round = world.run_to_a_beacon();
    world.run(1800);
    world.judgement(0, round)
}

#[test]
fn a_queue_on_the_way_out_excuses_a_late_proof_but_never_a_missing_one() {
    let judge = |proof| judge_with_a_queue_outward(&mut World::settled(), &[1, 2, 3], proof);
    assert_eq!(judge(Some(750)), Ok(vec![(NodeId(0), Miss::Excused(vec![]))]));
    assert_eq!(judge(None), unheard());
}

/// We cannot tell this node from the silent one above. Both fail the window, and neither gets a strike.
#[test]
fn a_queue_on_the_way_out_that_outlasts_our_listening_is_no_strike() {
    let judgement = judge_with_a_queue_outward(&mut World::settled(), &[1, 2, 3], Some(1200));
    assert_eq!(judgement, unheard());
}

#[test]
fn a_silent_node_gets_its_strike_if_a_queue_on_the_way_out_left_it_a_whole_deadline() {
    let mut world = World::settled();
    world.links = Box::new(|_, from, _, _| Some(USUAL + 120 * u64::from(from == 0)));
    world.run(3000);
    world.nodes[0] = None;
    let round = world.run_to_a_beacon();
    world.run(1800);
    assert_eq!(world.judgement(0, round), late());
}

#[test]
fn a_liar_cannot_spare_a_silent_node_its_strike_by_reporting_a_queue_on_the_way_out() {
    assert_eq!(judge_with_a_queue_outward(&mut World::settled(), &[1, 2], None), late());
}

#[test]
fn a_liar_cannot_fake_a_queue_on_the_way_out_even_beside_a_slow_or_dead_peer() {
    assert_eq!(judge_with_a_queue_outward(&mut World::settled(), &[1, 2], Some(600)), late());
    let mut world = World::settled();
    world.kill(2);
    assert_eq!(judge_with_a_queue_outward(&mut world, &[1], Some(600)), late());
}

#[test]
fn a_link_that_has_lately_lost_a_pulse_from_each_peer_is_full() {
    let mut world = World::settled();
    let began = world.now;
    let is_lost = move |now, from: usize| (now - began) / 100 == 5 * from as u64;
    world.links = Box::new(move |now, from, to, _| {
        Some(USUAL + 200 * u64::from(to == 0 && is_lost(now, from)))
    });
    world.run(1900);
    world.nodes[0] = None;
    let round = world.run_to_a_beacon();
    world.run(1800);
    assert_eq!(world.judgement(0, round), Err(Stalled));
}

#[test]
fn a_full_link_is_noticed_while_a_peer_is_down() {
    let mut world = World::settled();
    world.kill(3);
    assert_eq!(judge_with_a_queue(&mut world, &[1, 2], 150, 5000), Err(Stalled));
}

#[test]
fn a_liar_cannot_fake_a_full_link_even_beside_a_slow_or_dead_peer() {
    assert_eq!(judge_with_a_queue(&mut World::settled(), &[1, 2], 150, 600), late());
    let mut world = World::settled();
    world.kill(2);
    assert_eq!(judge_with_a_queue(&mut world, &[1], 150, 600), late());
}

#[test]
fn peers_that_stall_and_clocks_that_drift_are_no_queue() {
    let mut world = World::settled();
    world.members[0].gain = 1;
    world.run(60_000);
    world.nodes[0] = Some(560);
    let round = world.run_to_a_beacon();
    world.run(100);
    (1..4).for_each(|seat| world.members[seat].paused_until = world.now + 300);
    world.run(1500);
    assert_eq!(world.judgement(0, round), late());
}

#[test]
fn a_route_that_has_grown_longer_for_good_is_not_sat_out_for_good() {
    let mut world = World::settled();
    assert_eq!(judge_with_a_queue(&mut world, &[1, 2, 3], 80, 5000), Err(Stalled));
    world.run(60_000);
    assert_eq!(judge_with_a_queue(&mut world, &[1, 2, 3], 80, 600), late());
}

/// What each verifier makes of a slot, if an outage of this length begins so long after its beacon.
/// It cuts the verifiers off from the nodes, and from those `peers` too.
fn judge_with_a_cut(start: u64, length: u64, peers: &'static [usize]) -> [Judgement; 4] {
    let mut world = World::settled();
    world.nodes.fill(Some(300));
    world.empty_takes = Some(20);
    let slot = world.run_to_a_beacon().after(1);
    let cut = world.now + 1000 + start..world.now + 1000 + start + length;
    world.outage = cut.clone();
    world.links = Box::new(move |now, from, to, _| {
        let is_cut = peers.contains(&from) || peers.contains(&to);
        (!is_cut || !cut.contains(&now)).then_some(USUAL)
    });
    world.run(1000 + start + length + 3000);
    [0, 1, 2, 3].map(|seat| world.judgement(seat, slot))
}

#[test]
fn a_verifier_that_hears_neither_nodes_nor_peers_blames_nobody() {
    for (start, length) in [(50, 1000), (200, 1000), (50, 10_000)] {
        let judgements = judge_with_a_cut(start, length, &[0, 1, 2, 3]);
        assert!(judgements.iter().all(|it| *it == Err(Stalled)), "{start} ms: {judgements:?}");
    }
}

#[test]
fn a_liar_and_a_dead_peer_that_fall_silent_with_all_the_nodes_cannot_make_us_abstain() {
    let all_unheard = Ok((0..8).map(|node| (NodeId(node), Miss::Unheard)).collect());
    let [first, second, ..] = judge_with_a_cut(50, 1000, &[2, 3]);
    assert_eq!([&first, &second], [&all_unheard; 2]);
}
