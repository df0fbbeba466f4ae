//! Leases on a key.

use protocol::calls::question::{
    ConfirmLease, LeaseConfirmation, LeaseOf, SeatBits, Unheeded, UnheededBefore,
};
use protocol::{Action, LEASE_TICKS, LeaseId, Rejection};

use crate::world::{World, payer};

#[test]
fn a_lease_passes_to_whoever_knows_it_or_waits_it_out_and_never_comes_back() {
    let mut world = World::new(3, 3);
    let take = |lease, after: Option<u64>| Action::TakeLease {
        lease: LeaseId(lease),
        after: after.map(LeaseId),
    };
    world.must(&payer(), take(1, None));
    world.must(&payer(), take(2, Some(1)));
    for _ in 0..2 {
        world.must(&payer(), Action::KeepLease(LeaseId(2)));
        (0..LEASE_TICKS).for_each(|_| world.slot());
        world.rejects(&payer(), take(3, Some(1)), Rejection::KeyInUse);
    }
    world.slot();
    world.must(&payer(), take(3, None));
    (0..=LEASE_TICKS).for_each(|_| world.slot());
    world.rejects(&payer(), take(4, Some(2)), Rejection::KeyInUse);
    world.rejects(&payer(), Action::KeepLease(LeaseId(2)), Rejection::KeyInUse);
    assert_eq!(world.ask(LeaseOf(payer().public())), Some(LeaseId(3)));
}

fn confirmation(world: &World) -> LeaseConfirmation {
    world.ask(ConfirmLease(payer().public()))
}

fn take_and_keep(world: &mut World, lease: u64) {
    let (lease, after) = (LeaseId(lease), Some(LeaseId(lease - 1)));
    world.must(&payer(), Action::TakeLease { lease, after });
    world.must(&payer(), Action::KeepLease(lease));
}

#[test]
fn leeway_passes_to_each_successor_until_the_holder_renounces_that_very_grant() {
    let mut world = World::new(3, 3);
    take_and_keep(&mut world, 1);
    let first = confirmation(&world).leeway.unwrap();
    let renounce = |lease| Action::RenounceLeeway { lease: LeaseId(lease), since: first.since };
    world.slot();
    take_and_keep(&mut world, 2);
    world.rejects(&payer(), renounce(1), Rejection::KeyInUse);
    assert_eq!(confirmation(&world).leeway, Some(first));

    world.must(&payer(), renounce(2));
    assert_eq!(confirmation(&world).leeway, None);
    world.must(&payer(), Action::KeepLease(LeaseId(2)));
    world.must(&payer(), renounce(2));
    assert!(confirmation(&world).leeway.unwrap().since > first.since);
}

#[test]
fn no_leeway_is_granted_for_a_while_after_two_catalogues_were_alive() {
    let mut world = World::new(3, 3);
    take_and_keep(&mut world, 1);
    world.must(&payer(), Action::AwaitLease);
    take_and_keep(&mut world, 2);
    assert!(!confirmation(&world).has_rival, "the first had died");

    world.must(&payer(), Action::AwaitLease);
    let since = confirmation(&world).leeway.unwrap().since;
    world.must(&payer(), Action::RenounceLeeway { lease: LeaseId(2), since });
    take_and_keep(&mut world, 3);
    assert!(confirmation(&world).has_rival);
    assert_eq!(confirmation(&world).leeway, None);

    (0..600).for_each(|_| world.slot());
    world.must(&payer(), Action::KeepLease(LeaseId(3)));
    assert!(confirmation(&world).leeway.is_some());
}

#[test]
fn only_the_next_lease_learns_which_verifiers_a_holder_had_stopped_heeding() {
    let mut world = World::new(3, 3);
    take_and_keep(&mut world, 1);
    let unheeded =
        Unheeded { since: confirmation(&world).leeway.unwrap().since, seats: SeatBits(2) };
    let stop = |lease| Action::StopHeeding { lease: LeaseId(lease), unheeded };
    let before = |lease| UnheededBefore(payer().public(), LeaseId(lease));
    world.must(&payer(), stop(1));
    assert_eq!(world.ask(before(1)), None);
    take_and_keep(&mut world, 2);
    world.rejects(&payer(), stop(1), Rejection::KeyInUse);
    assert_eq!(world.ask(before(2)), Some(unheeded));
    take_and_keep(&mut world, 3);
    assert_eq!(world.ask(before(3)), None, "the second holder may heed them all");
}
