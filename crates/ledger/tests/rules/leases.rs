//! Leases on a key.

use protocol::calls::question::LeaseOf;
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
