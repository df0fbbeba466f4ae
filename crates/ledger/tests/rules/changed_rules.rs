//! Each rule that differs from release 0.2's, and the state that release computes for the same blocks.

use ledger::Ledger;
use protocol::calls::question::SectorsOf;
use protocol::*;

use crate::tail_world::{self, PADS};
use crate::world::*;

type Start = fn(Genesis) -> Ledger;

/// Plays a scene under both rules, and gives its end under today's. Logs are replayed, so the
/// hashes, which are from release 0.2's rules, must hold for good.
#[track_caller]
fn play(hash_under_rules_10: &str, scene: impl Fn(Start) -> World) -> World {
    let pages = Vec::from_iter(scene(Ledger::founding).ledger.changed_pages(None));
    let hash = proof::DataRoot::of(&codec::encode(&pages)).to_string();
    assert_eq!(&hash[..16], hash_under_rules_10, "rules 10 have changed, or this scene has");
    let world = scene(Ledger::new);
    world.ledger.assert_invariants();
    world
}

fn with_pads(start: Start, nodes: u32, lenders: &[u32]) -> World {
    let mut world = World::starting(start, tail_world::profile(), nodes, 3);
    lenders.iter().for_each(|&node| world.add_pads(node, 0..PADS));
    world
}

const SECTOR: SectorId = SectorId(0);
const FIRST_COPY: ReplicaId = ReplicaId { sector: SECTOR, number: 0 };

#[test]
fn new_sectors_avoid_a_region_that_has_no_pads() {
    const LONE_NODE: u32 = 2;
    let world = play("da9791c48ceb7c61", |start| {
        let mut world = with_pads(start, 5, &[0, 1, 3, 4]);
        let early = world.open();
        assert!(world.holders(early).contains(&LONE_NODE), "it has had no time to make pads");
        world.windows(3);
        (0..8).for_each(|_| _ = world.open());
        world
    });
    let avoids_it = |sector| !world.holders(SectorId(sector)).contains(&LONE_NODE);
    assert!((1..=8).all(avoids_it), "a sector needs the node that has no pad");
}

#[test]
fn a_segment_is_not_rechecked_while_its_lane_is_open() {
    let mut world = play("fc514ad142a85627", |start| {
        let mut world = with_pads(start, 3, &[0, 1, 2]);
        world.save_tail();
        world.gives_tips = false;
        let report = Action::ReportDamage { replica: FIRST_COPY, segments: SegmentSet::only(0) };
        world.must(&key("node", world.holders(SECTOR)[0]), report);
        world
    });
    assert!(world.ledger.lane(LaneId { sector: SECTOR, segment: 0 }).is_some());
    let recheck = world.ledger.inspection(Scope::Recheck, FIRST_COPY);
    assert!(recheck.is_none(), "the recheck has a root that may still change");

    world.advance(SECTOR, world.next_batch(SECTOR, 1)).unwrap();
    world.give_tips();
    let recheck = world.ledger.inspection(Scope::Recheck, FIRST_COPY).unwrap();
    assert_eq!(recheck.data_root, proof::SectorRoot::of(world.ledger.data_roots(SECTOR).unwrap()));
}

const TERM: u32 = 12;

/// A sector whose first replica has been replaced, by one that verifiers have yet to decode.
fn repaired(start: Start) -> World {
    let mut world = World::starting(start, profile(), 4, 4);
    world.top_up_pads();
    world.open_for(TERM);
    world.grow(SECTOR, SECTOR_SEGMENTS);
    let dead = world.holders(SECTOR)[0];
    world.conduct[dead as usize] = Conduct::Dead;
    while world.holders(SECTOR)[0] == dead {
        world.slot();
        world.commit_repairs();
        world.pass_checks();
    }
    world
}

#[test]
fn an_honest_repairer_is_paid_although_the_sector_ends_before_its_decode() {
    let mut prompt = repaired(Ledger::new);
    let repairer = prompt.holders(SECTOR)[0];
    let balance_at_the_end = |world: &mut World| {
        world.windows(TERM + 2);
        assert_eq!(world.status().sectors, 0);
        world.node(repairer).balance
    };
    prompt.inspect(Scope::Backlog, Finding::Sound);
    let full_pay = balance_at_the_end(&mut prompt);
    assert!(full_pay > Credits::ZERO);

    let ended = play("fe43053181df8e2f", |start| {
        let mut world = repaired(start);
        world.windows(TERM + 2);
        world
    });
    let mut late = ended.clone();
    late.inspect(Scope::Backlog, Finding::Sound);
    assert_eq!(balance_at_the_end(&mut late), full_pay, "the verifiers' backlog cost the repairer");
    assert_eq!(late.faults(repairer), []);

    for finding in [Some(Finding::Forged), Some(Finding::Undelivered), None] {
        let mut world = ended.clone();
        finding.into_iter().for_each(|finding| world.inspect(Scope::Backlog, finding));
        assert_eq!(balance_at_the_end(&mut world), Credits::ZERO, "{finding:?}");
    }
}

#[test]
fn a_sector_that_is_kept_after_its_term_is_not_listed_for_a_rebuild() {
    let mut world = repaired(Ledger::new);
    let listed =
        |world: &World| world.ask(SectorsOf { owner: payer().public(), from: SECTOR }).sectors;
    world.windows(world.sector(SECTOR).ends.0 - world.ledger.time().window.0);
    assert_eq!(listed(&world), [SECTOR]);
    world.windows(1);
    assert_eq!((world.status().sectors, listed(&world)), (1, vec![]));
    assert!(!world.ledger.has_ended_for(key("node", 0).public(), SECTOR));
}

#[test]
fn a_repairer_that_is_replaced_before_its_decode_is_paid_if_it_redeems_its_copy() {
    let repairer = repaired(Ledger::new).holders(SECTOR)[0];
    let replaced = |start| {
        let mut world = repaired(start);
        world.add_node(4, 4);
        world.conduct[repairer as usize] = Conduct::Dead;
        while world.holders(SECTOR)[0] == repairer {
            world.slot();
            world.commit_repairs();
            world.pass_checks();
        }
        world.conduct[repairer as usize] = Conduct::Honest;
        world
    };
    let bounty = profile().prices.repair_fee.times(SECTOR_SEGMENTS);
    for (start, finding, pay) in [
        (Ledger::new as Start, Finding::Sound, bounty),
        (Ledger::new, Finding::Forged, Credits::ZERO),
        (Ledger::new, Finding::Undelivered, Credits::ZERO),
        (Ledger::founding, Finding::Sound, Credits::ZERO),
    ] {
        let mut world = replaced(start);
        world.redeem_all(repairer, finding);
        world.windows(TERM + 2);
        assert_eq!(world.node(repairer).balance, pay, "{finding:?}");
    }
}

/// A node has missed two slots, and has passed its latest challenge in the same window.
fn recovering(start: Start) -> World {
    let mut world = with_pads(start, 3, &[0, 1, 2]);
    world.save(2);
    world.windows(1);
    world.conduct[0] = Conduct::Dead;
    world.slots(2);
    assert_eq!(world.status().under_replicated, 1);
    world.conduct[0] = Conduct::Honest;
    world.slots(2);
    assert!(!world.summonses(world.next_slot())[0].challenge.targets.is_empty());
    world.slot();
    world
}

#[test]
fn a_sector_is_not_under_replicated_once_its_node_passes_again() {
    let world = play("3eeaced5671c574f", recovering);
    assert_eq!(world.status().under_replicated, 0, "it has passed its latest challenge");

    // One lucky opening says little of a replica that has failed another.
    let mut damaged = world;
    for conduct in [Conduct::Lacks(SECTOR), Conduct::Dead, Conduct::Honest] {
        damaged.conduct[0] = conduct;
        damaged.slot();
        assert_eq!(damaged.status().under_replicated, 1);
    }

    let mut upgraded = recovering(Ledger::founding);
    crate::new_rules::vote(&mut upgraded.ledger, &[0, 1, 2]);
    upgraded.windows(2);
    assert_eq!(upgraded.status().under_replicated, 0);
}

#[test]
fn a_replica_that_was_given_up_is_dealt_back_if_no_other_operator_can_take_it() {
    let world = play("5a3acb8617702ec1", |start| {
        let mut world = World::starting(start, profile(), 3, 3);
        world.save(2);
        world.windows(1);
        world.must(&key("node", world.holders(SECTOR)[0]), Action::GiveUp(vec![FIRST_COPY]));
        world.windows_with_repair(profile().repair_after + 3);
        world
    });
    assert_eq!(world.status().under_replicated, 0, "it stays with two replicas");
}

#[test]
fn an_undelivered_repair_that_is_dealt_back_earns_nothing_until_it_has_been_decoded() {
    let mut world = play("809c2e88243714d8", |start| {
        let mut world = repaired(start);
        world.inspect(Scope::Backlog, Finding::Undelivered);
        world.windows(profile().repair_after + 3);
        world
    });
    let (status, repairer) = (world.status(), world.holders(SECTOR)[0]);
    assert_eq!((status.under_replicated, status.repairs.unchecked), (0, 1));
    assert_eq!(world.node(repairer).balance, Credits::ZERO);
    world.inspect(Scope::Backlog, Finding::Sound);
    assert!(world.node(repairer).balance > Credits::ZERO);
}
