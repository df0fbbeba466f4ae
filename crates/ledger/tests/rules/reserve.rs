//! A network that refuses new sectors can still rebuild its largest region.

use ledger::synthetic;
use protocol::*;

use crate::world::*;

fn offer(world: &mut World, node: u32, sectors: u64) {
    let capacity_segments = sectors * u64::from(SECTOR_SEGMENTS);
    let offer = NodeOffer { address: "there:1".into(), capacity_segments };
    world.must(&key("node", node), Action::Offer(offer));
}

/// Saves full sectors until the ledger refuses to open another, and returns how many.
fn fill(world: &mut World) -> u32 {
    world.must(&treasury(), Action::Issue { to: payer().public(), amount: FUNDS.times(100u32) });
    world.slot();
    let open = Action::OpenSector { term_windows: TERM_WINDOWS };
    let mut saved = 0;
    while let Ok(Effect::Opening(sector)) = world.send(&payer(), open.clone()) {
        world.other_rounds();
        world.grow(sector, SECTOR_SEGMENTS);
        saved += 1;
    }
    // The uploads may have used up the free room of this slot.
    world.slot();
    world.rejects(&payer(), open, Rejection::TooFewNodes);
    assert_eq!(world.status().repairs.warnings().next(), None);
    saved
}

fn assert_rebuilt_after_losing(world: &mut World, nodes: impl IntoIterator<Item = usize>) {
    nodes.into_iter().for_each(|node| world.conduct[node] = Conduct::Dead);
    world.windows_with_repair(12);
    let status = world.status();
    assert_eq!((status.under_replicated, status.repairs.without_a_place), (0, 0));
    assert!(status.repairs.done > 0);
}

#[test]
fn a_network_with_full_disks_rebuilds_a_region_and_then_warns_that_the_reserve_is_used() {
    let mut world = World::new(12, 4);
    (0..12).for_each(|node| offer(&mut world, node, 20));
    let saved = fill(&mut world);
    assert!(saved >= 50, "only {saved} of 80 sectors were accepted");
    assert_rebuilt_after_losing(&mut world, [0, 4, 8]);
    assert!(world.status().repairs.warnings().any(|it| it.contains("reserve is short")));
}

#[test]
fn the_reserve_follows_the_largest_region() {
    let mut world = World::new(10, 5);
    (0..10).for_each(|node| offer(&mut world, node, if node % 5 == 0 { 32 } else { 16 }));
    fill(&mut world);
    assert_rebuilt_after_losing(&mut world, [0, 5]);
}

#[test]
fn collateral_is_reserved_as_well_as_room() {
    let segment_collateral = Credits(STAKE.0 / u64::from(20 * SECTOR_SEGMENTS));
    let prices = Prices { segment_collateral, ..profile().prices };
    let mut world = World::on(Profile { prices, ..profile() }, 8, 4);
    fill(&mut world);
    assert_rebuilt_after_losing(&mut world, [1, 5]);
}

#[test]
fn replicas_are_reserved_as_well_as_segments() {
    let mut world = World::on(Profile { node_replicas: 20, ..profile() }, 8, 4);
    fill(&mut world);
    assert_rebuilt_after_losing(&mut world, [2, 6]);
}

#[test]
fn a_network_in_one_region_keeps_a_reserve_for_its_largest_operator() {
    let mut world = World::new(6, 1);
    (0..6).for_each(|node| offer(&mut world, node, 20));
    fill(&mut world);
    assert_rebuilt_after_losing(&mut world, [3]);
}

#[test]
fn nodes_that_hold_12_tb_on_production_take_new_sectors_and_could_still_rebuild_a_region() {
    let profile = Profile::production();
    let sector_bytes = profile.segment_bytes() as u64 * u64::from(profile.sector_segments);
    let replicas = 12_000_000_000_000_u64.div_ceil(sector_bytes) as u32;
    let mut world = World::on(profile.clone(), 0, 1);
    world.ledger = synthetic::filled(world.ledger.genesis().clone(), synthetic::REGIONS, replicas);
    world.conduct = vec![Conduct::Honest; synthetic::REGIONS as usize];
    world.must(&treasury(), Action::Issue { to: payer().public(), amount: FUNDS });
    world.open();
    assert_eq!(world.status().repairs.warnings().next(), None);

    // One hard disk makes about 120 random reads a second, and proofs may take two thirds of them.
    let most_openings = 80 * profile.slot().as_secs() as usize;
    let summonses = world.summonses(world.next_slot());
    let openings = summonses.iter().map(|summons| summons.challenge.targets.len()).max();
    assert!(openings.is_some_and(|it| (1..=most_openings).contains(&it)), "{openings:?}");
}
