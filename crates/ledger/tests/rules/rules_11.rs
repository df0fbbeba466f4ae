//! What release 0.2.1 computes wherever rules 12 differ. Logs are replayed, so these hashes, which
//! are from that release's rules, must hold for good.

use ledger::Ledger;
use protocol::*;

use crate::tail_world;
use crate::world::*;

const SECTOR: SectorId = SectorId(0);

fn under_rules_11(profile: Profile, nodes: u32) -> World {
    let mut world = World::starting(|genesis| Ledger::under(11, genesis), profile, nodes, nodes);
    world.top_up_pads();
    world
}

#[track_caller]
fn assert_hash(world: &World, expected: &str) {
    let pages = Vec::from_iter(world.ledger.changed_pages(None));
    let hash = proof::DataRoot::of(&codec::encode(&pages)).to_string();
    assert_eq!(&hash[..16], expected, "rules 11 have changed, or this scene has");
}

#[test]
fn a_term_ends_while_every_holder_is_away() {
    let mut world = under_rules_11(profile(), 4);
    world.open_for(7);
    world.grow(SECTOR, SECTOR_SEGMENTS);
    let first = world.holders(SECTOR)[0];
    world.conduct[first as usize] = Conduct::Dead;
    world.windows_with_repair(5);
    world.conduct.fill(Conduct::Dead);
    world.windows(6);
    assert_hash(&world, "fc085af9c7449bab");
}

#[test]
fn a_node_redeems_one_copy_a_window() {
    let mut world = under_rules_11(profile(), 4);
    world.save_many(12, 1);
    world.windows(1);
    world.conduct[0] = Conduct::Dead;
    world.windows_with_repair(profile().redeem_windows);
    world.conduct[0] = Conduct::Honest;
    while let Some(&next) = world.redeemable(0).first() {
        world.must(&key("node", 0), Action::Redeem(vec![next]));
        world.inspect_one(Scope::Backlog, next, Finding::Sound);
        world.windows(1);
    }
    assert_hash(&world, "26d1f0f88eeb8e8f");
}

#[test]
fn verifiers_hear_no_node() {
    let mut world = under_rules_11(profile(), 3);
    world.save_many(3, 1);
    world.windows(1);
    let unheard = (0..3).map(|node| (NodeId(node), Miss::Unheard)).collect();
    world.report(world.next_slot(), Some(unheard));
    world.windows(2);
    assert_hash(&world, "f2821c1da77f01db");
}

#[test]
fn a_node_that_has_left_moves() {
    let mut world = under_rules_11(profile(), 3);
    world.must(&key("operator", 0), Action::Leave { node: key("node", 0).public() });
    world.windows(1);
    let moved = Action::Offer(NodeOffer { address: "new:1".into(), capacity_segments: 1 });
    world.rejects(&key("node", 0), moved, Rejection::Unauthorised);
    assert_hash(&world, "079be21274d66d2d");
}

#[test]
fn a_verifier_loses_its_journal_in_every_window() {
    let mut world = under_rules_11(tail_world::profile(), 3);
    for id in 0..4u64 {
        world.vote(0, Vote::Journal { id, replaces: id.checked_sub(1) });
        world.windows(1);
    }
    assert_hash(&world, "7c846210d2d68615");
}

#[test]
fn verifiers_report_a_false_copy_after_its_lane_has_closed() {
    let mut world = under_rules_11(tail_world::profile(), 3);
    world.open();
    let lane = world.open_lane(SECTOR);
    _ = world.advance(SECTOR, world.next_segment(SECTOR));
    (0..4).for_each(|voter| world.vote(voter, Vote::FalseCopy(lane, 1)));
    world.windows(1);
    assert_hash(&world, "d9281b7415f1075b");
}
