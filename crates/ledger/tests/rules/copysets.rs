//! An owner's sectors share trios of nodes, and repair keeps them together.

use std::collections::BTreeSet;

use proof::Seed;
use protocol::*;

use crate::world::*;

const NODES: u32 = 25;
const REGIONS: u32 = 5;
const SIZE: u64 = 4;
const ROTATION: u64 = 64;
/// Enough that the nodes are full enough for copysets of that size.
const SECTORS: u64 = 8600;

fn empty() -> World {
    let free = Credits::ZERO;
    let prices = Prices { segment_window: free, open_fee: free, ..profile().prices };
    let copyset_sectors = SIZE as u32;
    let profile = Profile { sector_segments: 1, max_pads: 1, copyset_sectors, prices, ..profile() };
    let mut world = World::on(profile, NODES, REGIONS);
    for node in 0..NODES {
        let offer = NodeOffer { address: "there:1".into(), capacity_segments: 3000 };
        world.must(&key("node", node), Action::Offer(offer));
        world.ledger.stock_pads(NodeId(node));
    }
    world
}

fn filled() -> World {
    let mut world = empty();
    place(&mut world, &key("founder", 0), SECTORS);
    world.windows(1);
    world
}

fn place(world: &mut World, owner: &SecretKey, count: u64) -> Vec<SectorId> {
    let first = world.status().sectors;
    let place = |number: u64| {
        let seed = Seed::of(&number.to_le_bytes());
        world.ledger.place_full_sector(owner.public(), &seed).expect("there is room")
    };
    (first..first + count).map(place).collect()
}

/// The groups of a copyset's full size that are a rotation apart and have the same nodes.
fn copysets(world: &World, sectors: &[SectorId]) -> Vec<Vec<SectorId>> {
    let from = |first: usize| sectors[first..].iter().copied().step_by(ROTATION as usize);
    let groups = (0..sectors.len()).map(|first| Vec::from_iter(from(first).take(SIZE as usize)));
    groups.filter(|group| group.len() == SIZE as usize && trios(world, group) == 1).collect()
}

fn trios(world: &World, sectors: &[SectorId]) -> usize {
    sectors.iter().map(|&sector| world.holders(sector)).collect::<BTreeSet<_>>().len()
}

/// A filled network, and a payer that has just begun a rotation of full-sized copysets.
fn with_a_rotation() -> (World, Vec<SectorId>) {
    let mut world = filled();
    world.ledger.assume_old_owner(payer().public());
    let first = place(&mut world, &payer(), ROTATION);
    (world, first)
}

#[test]
fn an_owners_sectors_go_round_many_trios_and_each_gets_a_limited_number() {
    let (mut world, mut sectors) = with_a_rotation();
    assert!(trios(&world, &sectors) > 56, "an upload reaches too few nodes");
    sectors.extend(place(&mut world, &payer(), (2 * SIZE - 1) * ROTATION));
    let (earlier, later) = sectors.split_at((SIZE * ROTATION) as usize);
    for half in [earlier, later] {
        assert_eq!(copysets(&world, half).len() as u64, ROTATION);
    }
    assert!(trios(&world, &sectors) > 112, "a full copyset was given more");
    world.windows(1);

    let even = 3 * world.status().sectors as u32 / NODES;
    for replicas in (0..NODES).map(|node| world.node(node).replicas) {
        assert!(replicas.abs_diff(even) < even / 4, "a node has {replicas}, and not {even}");
    }
}

#[test]
fn a_new_key_or_a_nearly_empty_network_gets_a_draw_for_every_sector() {
    let mut nearly_empty = empty();
    nearly_empty.ledger.assume_old_owner(payer().public());
    for mut world in [filled(), nearly_empty] {
        let sectors = place(&mut world, &payer(), 2 * ROTATION);
        assert!(trios(&world, &sectors) > 112);
    }
}

#[test]
fn closing_an_empty_sector_brings_no_new_draw() {
    let mut world = filled();
    world.ledger.assume_old_owner(payer().public());
    let disliked = world.open();
    let nodes = world.holders(disliked);
    world.must(&payer(), Action::CloseSector(disliked));
    place(&mut world, &payer(), ROTATION - 1);
    let next = world.open();
    assert_eq!(world.holders(next), nodes);
    world.ledger.assert_invariants();
}

#[test]
fn a_copyset_gets_no_more_sectors_once_a_node_is_silent_or_down_to_its_reserve() {
    let fall_silent = |world: &mut World| world.conduct[0] = Conduct::Dead;
    let fill_up = |world: &mut World| {
        let capacity_segments = world.node(0).segments + 10;
        let offer = NodeOffer { address: "there:1".into(), capacity_segments };
        world.must(&key("node", 0), Action::Offer(offer));
    };
    for harm in [fall_silent, fill_up] {
        let (mut world, first) = with_a_rotation();
        assert!(first.iter().any(|&sector| world.holders(sector).contains(&0)));
        harm(&mut world);
        world.slot();
        let second = place(&mut world, &payer(), ROTATION);
        let third = place(&mut world, &payer(), ROTATION);
        for (&second, third) in second.iter().zip(third) {
            assert!(!world.holders(second).contains(&0));
            assert_eq!(world.holders(second), world.holders(third));
        }
        world.ledger.assert_invariants();
    }
}

/// Node 0 is dead and not yet due. Returns the copysets that it is in.
fn after_a_death() -> (World, Vec<Vec<SectorId>>) {
    let (mut world, mut sectors) = with_a_rotation();
    sectors.extend(place(&mut world, &payer(), (SIZE - 1) * ROTATION));
    let mut hit = copysets(&world, &sectors);
    hit.retain(|sectors| world.holders(sectors[0]).contains(&0));
    assert!(hit.len() > 4);
    world.windows(1);
    world.conduct[0] = Conduct::Dead;
    world.windows(profile().repair_after - 1);
    (world, hit)
}

/// The invariants hold in every slot until all is repaired.
fn repair_all(world: &mut World, mut meddle: impl FnMut(&mut World)) {
    for slot in 0u32..400 {
        let dead = (0..NODES).filter(|&node| world.conduct[node as usize] == Conduct::Dead);
        world.ledger.fast_forward(dead.map(NodeId), &Seed::of(&slot.to_le_bytes()));
        meddle(world);
        world.ledger.assert_invariants();
        if world.status().under_replicated == 0 {
            return;
        }
    }
    panic!("{:?} are left", world.status().repairs);
}

#[test]
fn the_sectors_of_a_copyset_are_repaired_onto_one_node() {
    let (mut world, hit) = after_a_death();
    repair_all(&mut world, |_| ());
    for sectors in &hit {
        assert_eq!(trios(&world, sectors), 1);
        let regions = BTreeSet::from(world.holders(sectors[0]).map(|node| node % REGIONS));
        assert_eq!(regions.len(), REPLICAS);
    }
}

#[test]
fn a_successor_that_declines_dies_or_fills_up_holds_nothing_back() {
    let (mut world, _) = after_a_death();
    repair_all(&mut world, |world| {
        for RepairTerms { replica, .. } in world.repairs_for(1) {
            world.must(&key("node", 1), Action::DeclineRepair(replica));
        }
        if world.status().repairs.done > 50 && world.conduct[5] != Conduct::Dead {
            world.conduct[5] = Conduct::Dead;
            let offer = NodeOffer { address: "there:1".into(), capacity_segments: 0 };
            world.must(&key("node", 2), Action::Offer(offer));
        }
    });
    assert_eq!(world.conduct[5], Conduct::Dead);
}
