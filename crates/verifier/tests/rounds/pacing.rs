//! When beacons come, and when rounds end.

use protocol::threshold::{NetworkSignature, SignatureShare};
use verifier::rounds::Release;

use crate::world::World;

fn let_seat_3_release_early(world: &mut World) {
    world.links = Box::new(|now, from, _, pulse| {
        let share = SignatureShare { index: 3, signature: NetworkSignature([1; 48]) };
        let early = |round| Release { round: protocol::RoundId(round), share, echo: pulse.echo };
        if from == 3 {
            pulse.releases = (0..now / 1000 + 10).map(early).collect();
        }
        Some(20)
    });
}

#[test]
fn a_hundred_slots_take_a_hundred_seconds_across_regions() {
    let mut world = World::settled();
    world.links = Box::new(|now, from, _, _| Some(40 + (now + from as u64) % 17));
    world.run(101_000);
    let total: u64 = world.gaps_between_beacons()[..100].iter().sum();
    assert!(total.abs_diff(100_000) < 50, "{total}");
    world.assert_all_yes(0..4, 100);
}

#[test]
fn clocks_that_run_at_different_rates_stay_together() {
    let mut world = World::settled();
    world.kill(3);
    (world.members[0].gain, world.members[1].gain) = (20, 5);
    world.run(200_000);
    world.assert_all_yes(0..3, 195);
}

#[test]
fn a_verifier_that_comes_back_falls_into_step() {
    let mut world = World::settled();
    world.kill(0);
    world.run(1900);
    world.start(0);
    world.run(4000);
    world.kill(3);
    world.members.iter_mut().for_each(|member| member.judged.clear());
    world.run(5000);
    world.assert_all_yes(0..3, 4);
}

#[test]
fn a_verifier_whose_clock_is_late_is_pulled_along_by_the_others() {
    let mut world = World::settled();
    world.kill(3);
    world.run_to_a_beacon();
    world.run(700);
    world.start(0);
    world.run(5000);
    let gaps = world.gaps_between_beacons();
    assert!(gaps.len() > 3 && gaps.iter().all(|&gap| gap < 1100), "{gaps:?}");
}

#[test]
fn slots_do_not_come_in_a_burst_after_a_halt_or_a_pause() {
    let mut world = World::settled();
    world.halted = true;
    world.run(10_000);
    world.halted = false;
    world.run(3000);
    world.members.iter_mut().for_each(|member| member.paused_until = world.now + 10_000);
    world.run(15_000);
    let gaps = world.gaps_between_beacons();
    assert!(gaps.len() > 8 && gaps.iter().all(|&gap| gap > 850), "{gaps:?}");
}

#[test]
fn a_liar_that_releases_every_share_early_speeds_nothing_up() {
    let mut world = World::settled();
    let_seat_3_release_early(&mut world);
    world.run(20_000);
    let gaps = world.gaps_between_beacons();
    assert!(gaps.iter().all(|&gap| gap > 950), "{gaps:?}");
    world.assert_all_yes(0..3, 19);
}

#[test]
fn a_verifier_that_slept_through_a_whole_slot_does_not_help_a_liar_hurry_the_next() {
    let mut world = World::settled();
    let_seat_3_release_early(&mut world);
    world.halted = true;
    world.run(5000);
    world.awaited.remove(0);
    (world.halted, world.members[0].paused_until) = (false, world.now + 560);
    world.run(3000);
    let gaps = world.gaps_between_beacons();
    assert!(gaps.len() > 4 && gaps.iter().all(|&gap| gap > 700), "{gaps:?}");
}

#[test]
fn a_first_challenge_waits_for_no_clock() {
    let mut world = World::settled();
    let round = world.open_round(false);
    world.run(80);
    assert!(world.closed.contains_key(&round));
    world.assert_all_yes(0..4, 1);
}

#[test]
fn a_round_is_cut_off_only_once_a_slow_verifier_has_had_time() {
    let mut world = World::settled();
    world.kill(3);
    world.awaited.push(3);
    let round = world.run_to_a_beacon();
    world.run(3000);
    let took = world.closed[&round] - world.beacons[&round];
    assert!((2500..2600).contains(&took), "{took}");
}

/// A first challenge that is still open after `before_ms`, because seat 3 keeps quiet and seat 2
/// died after its report. Returns how long it stays open once seat 2 is back.
fn time_to_cut_off_after_a_restart(before_ms: u64) -> u64 {
    let mut world = World::settled();
    let round = world.open_round(false);
    world.kill(3);
    world.awaited.push(3);
    world.run(200);
    assert!(world.open[&round].reports.contains(&2));
    world.kill(2);
    world.run(before_ms);
    world.start(2);
    let restarted = world.now;
    world.run(4000);
    world.closed[&round] - restarted
}

#[test]
fn a_restart_begins_the_wait_for_a_cutoff_again_only_if_no_honest_verifier_has_ended_it() {
    let [early, late] = [500, 2500].map(time_to_cut_off_after_a_restart);
    assert!((2500..2800).contains(&early), "{early}");
    assert!((500..800).contains(&late), "{late}");
}

#[test]
fn votes_are_submitted_until_the_ledger_shows_them() {
    let mut world = World::settled();
    world.votes_to_lose = 10;
    let round = world.run_to_a_beacon();
    world.run(5000);
    assert!(world.votes_to_lose == 0 && world.closed.contains_key(&round));
}
