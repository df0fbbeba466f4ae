//! Which beacons count as fresh, and who counts as level.

use protocol::RoundId;
use protocol::threshold::NetworkSignature;
use verifier::rounds::Abstention::StaleBeacon;
use verifier::rounds::{Beat, Pulse};

use crate::world::World;

/// Opens a round of which seat 0 learns nothing for a while. The liar in seat 3 always says that
/// its share is fresh, and the shares of one more seat may never arrive.
fn keep_seat_0_in_the_dark(world: &mut World, millis: u64, unheard: Option<usize>) -> RoundId {
    let heals_at = world.now + millis;
    world.links = Box::new(move |now, from, to, pulse| {
        if (to == 0 && now < heals_at) || Some(from) == unheard {
            pulse.releases.clear();
        } else if from == 3 {
            pulse.releases.iter_mut().for_each(|release| release.echo = pulse.echo);
        }
        Some(20)
    });
    world.members[0].lagging_until = heals_at;
    world.open_round(false)
}

#[test]
fn no_lie_in_one_verifiers_pulses_makes_the_others_abstain() {
    let lies: [fn(&mut Pulse); 6] = [
        |pulse| pulse.releases.clear(),
        |pulse| pulse.releases.iter_mut().for_each(|it| it.echo = None),
        |pulse| pulse.releases.iter_mut().flat_map(|it| &mut it.echo).for_each(|it| it.micros = 0),
        |pulse| {
            pulse.releases.iter_mut().for_each(|it| it.share.signature = NetworkSignature([2; 48]))
        },
        |pulse| pulse.height = u64::MAX,
        |pulse| {
            pulse.beat = Beat { run: pulse.beat.micros, micros: u64::MAX };
            pulse.echo.iter_mut().for_each(|it| it.micros = u64::MAX);
        },
    ];
    for lie in lies {
        let mut world = World::settled();
        // The liar is always in the first quorum, and one honest share comes after the proofs.
        world.links = Box::new(move |_, from, _, pulse| {
            if from == 3 {
                lie(pulse);
            }
            Some([20, 20, 150, 1][from])
        });
        world.run(1000);
        world.open_round(false);
        world.run(9000);
        world.assert_all_yes(0..3, 10);
    }
}

#[test]
fn a_verifier_that_learns_the_beacon_late_abstains_however_fresh_a_liar_says_it_is() {
    let mut world = World::settled();
    let round = keep_seat_0_in_the_dark(&mut world, 900, None);
    world.run(2000);
    assert_eq!(world.judgement(0, round), Err(StaleBeacon));
    assert_eq!(world.judgement(1, round), Ok(vec![]));
}

#[test]
fn a_verifier_that_missed_a_slots_shares_gets_them_later_and_abstains_without_challenging() {
    let mut world = World::settled();
    let heals_at = world.now + 900;
    world.links = Box::new(move |now, _, to, _| (to != 0 || now > heals_at).then_some(20));
    let round = world.run_to_a_beacon();
    world.run(1000);
    assert_eq!(world.judgement(0, round), Err(StaleBeacon));
    assert!(world.closed.contains_key(&round) && !world.members[0].challenged.contains(&round));
}

#[test]
fn a_share_released_again_after_a_restart_does_not_look_fresh() {
    let mut world = World::settled();
    // Seats 1 and 2 release, which gives the liar in seat 3 the beacon. Seat 0 hears none of it.
    let round = keep_seat_0_in_the_dark(&mut world, 1500, Some(2));
    world.run(1400);
    world.start(1);
    world.run(1000);
    assert_eq!(world.judgement(0, round), Err(StaleBeacon));
}

#[test]
fn a_share_released_again_does_not_look_fresh_though_the_restart_forgot_its_round() {
    let mut world = World::settled();
    let round = keep_seat_0_in_the_dark(&mut world, 2500, Some(2));
    world.run(1400);
    // Seat 1 comes back with an old disk, and is level with seat 0 and the liar before it has the round.
    world.start(1);
    world.members[1].lagging_until = world.now + 1100;
    let mut links = std::mem::replace(&mut world.links, Box::new(|_, _, _, _| None));
    world.links = Box::new(move |now, from, to, pulse| {
        pulse.height = 0;
        links(now, from, to, pulse)
    });
    world.run(1000);
    assert!(world.is_level(1));
    world.run(1500);
    assert_eq!(world.judgement(0, round), Err(StaleBeacon));
}

#[test]
fn one_restart_makes_nobody_else_abstain() {
    let mut world = World::settled();
    for _ in 0..5 {
        world.start(2);
        world.run(2130);
    }
    world.assert_all_yes([0, 1, 3], 10);
}

#[test]
fn abstaining_from_a_first_challenge_takes_a_deadline_so_that_reopening_cannot_spin() {
    let mut world = World::settled();
    world.links = Box::new(|_, _, _, pulse| {
        pulse.releases.iter_mut().for_each(|release| release.echo = None);
        Some(20)
    });
    let round = world.open_round(false);
    world.run(1000);
    assert_eq!(world.judgement(0, round), Err(StaleBeacon));
    assert!(world.closed[&round] >= world.beacons[&round] + 500);
}

#[test]
fn a_verifier_that_is_behind_is_not_level_even_if_a_liar_says_so() {
    let mut world = World::settled();
    world.awaited.remove(0);
    world.links = Box::new(|_, from, _, pulse| {
        pulse.height *= u64::from(from != 3);
        Some(20)
    });
    world.members[0].lagging_until = world.now + 8000;
    world.run(7000);
    assert!(!world.is_level(0) && world.is_level(1));
    world.run(1200);
    assert!(world.is_level(0));
}

#[test]
fn a_verifier_that_hears_only_a_liar_knows_that_it_may_be_left_behind_and_the_others_do_not() {
    let mut world = World::settled();
    world.members[0].lagging_until = u64::MAX;
    world.awaited = vec![1, 2, 3];
    world.links = Box::new(|_, from, to, pulse| {
        if (from, to) == (1, 0) {
            pulse.height = 0;
        }
        (from + to == 1 || from * to > 0).then_some(20)
    });
    world.run(5000);
    assert!((0..4).all(|seat| world.is_level(seat)));
    assert_eq!([0, 2, 3].map(|seat| world.may_be_left_behind(seat)), [true, false, false]);
}

#[test]
fn two_of_four_stay_level_but_cannot_become_so() {
    let mut world = World::settled();
    world.halted = true;
    world.kill(2);
    world.kill(3);
    world.run(10_000);
    assert!(world.is_level(0) && world.is_level(1));
    world.start(1);
    world.run(10_000);
    assert!(world.is_level(0) && !world.is_level(1));
    world.kill(1);
    world.run(3100);
    assert!(!world.is_level(0));
}
