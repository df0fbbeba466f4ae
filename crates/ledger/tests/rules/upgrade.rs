//! The vote that changes the rules, and nodes that stay on an earlier release.

use bytes::Bytes;
use ledger::upgrade::{Precheck, PreviousLedger, Ready};
use protocol::calls::question::{Fate, FateOf};
use protocol::calls::release::ReleaseOf;
use protocol::calls::tails::Uncertified;
use protocol::{
    Action, FOUNDING_RULES, Form, Profile, Rejection, Release, SectorId, SegmentSet, Signed,
};

use crate::tail_world;
use crate::world::{Conduct, SECTOR_SEGMENTS, World, key, payer, profile, treasury};

fn previous() -> PreviousLedger {
    PreviousLedger::new(World::new(0, 1).ledger.genesis().clone(), 9)
}

/// Whether a block with these transactions carries the vote.
fn block(ledger: &mut PreviousLedger, transactions: &[Bytes]) -> bool {
    let check = |all: Vec<Precheck>| all.iter().flat_map(Precheck::run).collect();
    let height = ledger.height() + 1;
    ledger.apply((height, proof::Seed::of(&height.to_le_bytes()).0), transactions, false, check)
}

fn votes<const N: usize>(ledger: &PreviousLedger, seats: [u32; N]) -> [Bytes; N] {
    seats.map(|seat| ledger.vote(&key("verifier", seat)))
}

#[test]
fn the_third_vote_of_four_carries_once_and_votes_change_no_state() {
    let (mut ledger, mut unaware) = (previous(), previous());
    for (seat, carries) in [(0, false), (0, false), (2, false), (3, true), (1, false)] {
        let vote = votes(&ledger, [seat]);
        assert_eq!(block(&mut ledger, &vote), carries);
        block(&mut unaware, &[]);
        assert_eq!(ledger.digest(), unaware.digest());
    }
    let migrated = ledger.migrate();
    assert_eq!((migrated.height(), migrated.rules_version()), (5, FOUNDING_RULES));
    migrated.assert_invariants();
}

#[test]
fn a_forged_vote_a_strangers_and_one_for_other_rules_do_not_count() {
    let mut ledger = previous();
    let network = World::new(0, 1).ledger.genesis().key;
    let mut forged = Signed::new(ledger.ready(), &network, &payer());
    forged.author = key("verifier", 2).public();
    let later = Ready { rules: FOUNDING_RULES + 1, ..ledger.ready() };
    let later = Signed::new(later, &network, &key("verifier", 3));
    let mut transactions = votes(&ledger, [0, 1]).to_vec();
    transactions.extend([forged, later].map(|vote| codec::encode(&vote).into()));
    transactions.push(ledger.vote(&payer()));
    assert!(!block(&mut ledger, &transactions));
}

#[test]
fn no_vote_counts_across_a_height_at_which_the_previous_release_checkpoints() {
    let mut ledger = previous();
    while ledger.height() < 255 {
        block(&mut ledger, &[]);
    }
    let early = votes(&ledger, [0, 1, 2]);
    assert!(!block(&mut ledger, &early[..2]));
    let third = votes(&ledger, [2]);
    assert!(!block(&mut ledger, &third));
    assert!(!block(&mut ledger, &early));
    let again = votes(&ledger, [0, 1]);
    assert!(block(&mut ledger, &again));
}

/// Runs recorded blocks under the previous rules, and goes on from the migration of the result.
/// Today's rules could not make them, since they have ordered appends.
fn migrated(profile: Profile, nodes: u32, blocks: &[Vec<Bytes>]) -> World {
    let mut world = World::on(profile, nodes, nodes);
    let mut previous = PreviousLedger::new(world.ledger.genesis().clone(), 9);
    for transactions in blocks {
        block(&mut previous, transactions);
    }
    world.ledger = previous.migrate();
    world.ledger.assert_invariants();
    world
}

/// The previous release let one of these nodes delete its copy, and made the other keep its own.
#[test]
fn what_failed_repairs_left_under_the_previous_release_is_kept_and_listed_after_the_upgrade() {
    // Two holders die, the third reports that segment 2 is damaged, and both repairs are abandoned.
    let blocks: Vec<_> = codec::decode(include_bytes!("../blocks/failed-repairs")).unwrap();
    let world = migrated(profile(), 9, &blocks);
    let info = world.sector(SectorId(0));
    assert_eq!(info.seats[2].unreadable, SegmentSet::only(2));
    let held = info.retired.iter().map(|it| SegmentSet::first(SECTOR_SEGMENTS) - it.placeholders);
    let mut held = Vec::from_iter(held.map(|it| Vec::from_iter(it.iter())));
    held.sort();
    assert_eq!(held, [[0], [2]]);
    let replicas = info.retired.iter().map(|it| it.replica).collect();
    assert_eq!(world.ask(FateOf(replicas)), [Fate::Keep; 2]);
}

#[test]
fn the_migration_refuses_an_append_in_flight_at_no_cost_and_the_saved_batch_is_sealed() {
    // A batch of three pages is saved, and the last block appends a whole segment.
    let blocks: Vec<_> = codec::decode(include_bytes!("../blocks/append-in-flight")).unwrap();
    let without = migrated(tail_world::profile(), 3, &blocks[..blocks.len() - 1]);
    let mut world = migrated(tail_world::profile(), 3, &blocks);
    assert!(world.tails(0).version > without.tails(0).version, "the append took no pad");
    let money = |world: &World| {
        (world.balance(&payer()), world.balance(&treasury()), world.status().escrow)
    };
    assert_eq!(money(&world), money(&without));
    assert!(world.ledger.rounds().all(|round| round.is_slot()));

    let (sector, saved) = (SectorId(0), tail_world::batch_at(0, 0, 3));
    let in_flight = world.next_segment(sector);
    assert_eq!(world.batch_outcome(sector, in_flight), Some(Err(Uncertified::Refused)));
    let copies = world.batch_outcome(sector, saved).unwrap().unwrap().replicas;
    let masked = |node| (Form::Masked, tail_world::masked_commitment(node, &saved));
    assert_eq!(copies.map(|it| (it.form, it.commitment)), world.holders(sector).map(masked));
    world.slots_sealing(2 * tail_world::WINDOW_SLOTS, &[]);
    assert_eq!(world.status().masked_bytes, 0);
    world.assert_no_faults_but(&[]);
}

#[test]
fn a_node_on_an_earlier_release_is_paid_but_gets_no_sector_or_repair_until_it_upgrades() {
    let mut world = World::new(4, 4);
    let sector = world.save(1);
    let holders = world.holders(sector);
    let spare = (0..4).find(|node| !holders.contains(node)).unwrap();
    for node in [holders[0], spare] {
        world.must(&key("node", node), Action::AnnounceRelease(Release::previous()));
    }
    world.rejects(&payer(), Action::OpenSector { term_windows: 1 }, Rejection::TooFewNodes);
    world.conduct[holders[1] as usize] = Conduct::Dead;
    world.windows(5);
    assert!(world.node(holders[0]).balance.0 > 0);
    assert_eq!(world.status().repairs.without_a_place, 1);

    world.must(&key("node", spare), Action::AnnounceRelease(Release::current()));
    assert_eq!(world.ask(ReleaseOf(key("node", spare).public())), Some(Release::current()));
    world.windows_with_repair(2);
    assert!(world.holders(sector).contains(&spare));
}

#[test]
fn only_batches_from_before_the_upgrade_may_be_opened_untied_whatever_release_a_node_names() {
    let blocks: Vec<_> = codec::decode(include_bytes!("../blocks/append-in-flight")).unwrap();
    let (mut world, old) = (migrated(tail_world::profile(), 3, &blocks), SectorId(0));
    let announce = |world: &mut World, release: Release| {
        for node in 0..3 {
            world.must(&key("node", node), Action::AnnounceRelease(release.clone()));
        }
    };
    announce(&mut world, Release::current());
    let (new, _) = world.save_tail();
    announce(&mut world, Release::previous());
    world.slots(world.ledger.rounds().count() as u32);

    let mut is_tied = std::collections::BTreeSet::new();
    let slot = world.ledger.round(world.next_slot()).unwrap();
    for seed in 0..100 {
        for summons in world.ledger.summonses(slot, &proof::Seed([seed; 32])) {
            for (place, target) in summons.challenge.targets.iter().enumerate() {
                is_tied.insert((target.replica.sector, summons.ties.contains_key(&place)));
            }
        }
    }
    assert_eq!(Vec::from_iter(is_tied), [(old, false), (new, true)]);
}

/// An upgraded gateway takes a new lease, so one that holds a lease from before has no lanes.
#[test]
#[should_panic(expected = "it has paid for a sector that it cannot write to")]
fn a_gateway_of_release_0_1_pays_for_no_sector_after_the_upgrade() {
    let mut blocks: Vec<Vec<Bytes>> =
        codec::decode(include_bytes!("../blocks/append-in-flight")).unwrap();
    let lease = Action::TakeLease { lease: protocol::LeaseId(1), after: None };
    blocks.push(vec![codec::encode(&World::new(0, 1).sign(&payer(), lease)).into()]);
    let mut world = migrated(tail_world::profile(), 3, &blocks);
    crate::new_rules::vote(&mut world.ledger, &[0, 1, 2]);
    for node in 0..3 {
        world.must(&key("node", node), Action::AnnounceRelease(Release::current()));
    }
    let opened = world.send(&payer(), Action::OpenSector { term_windows: 1 });
    assert!(opened.is_err(), "it has paid for a sector that it cannot write to");
}
